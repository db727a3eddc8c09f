#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/state/session_context.h"
#include "sql/plan/evaluator.h"

namespace tessera {

// A publication that the client of a stream has named.
struct RequestedPublication {
  std::string name;
  // Its definition at the stream's position. If it does not exist there, the last one that it had,
  // or the one at the start of the command.
  DescriptorPtr entry;
  bool exists = false;
};

// A table or a partition under whose name a stream sends rows, and what it sends of them.
struct StreamTarget {
  [[nodiscard]] bool includes_row(std::string_view stored_row, EvaluationContext& context) const;

  DescriptorPtr table;
  std::vector<uint32_t> columns;
  // A row must satisfy one of them. Empty for all rows.
  ExpressionList row_filters{};
  // Whether an update must identify its row by the old values.
  bool sends_old_rows = false;
};
using StreamTargetPtr = std::shared_ptr<const StreamTarget>;

// What the publications of a stream send of one definition of a table and of its partitions.
class PublishedTable {
 public:
  // `table` is not a partition. Each of `publications` sends some of its rows.
  PublishedTable(const SessionContext& session, DescriptorPtr table,
                 std::vector<RequestedPublication> publications)
      : session_(session), table_(std::move(table)), publications_(std::move(publications)) {}

  // Whether find_target can need the old row of an update.
  [[nodiscard]] bool needs_old_rows() const;
  // `other` must have the same table.
  [[nodiscard]] bool has_same_targets(const PublishedTable& other) const;

  // Returns the target for the rows of `oid`, which is the table or one of its partitions, or null.
  // Throws 0A000 if the column lists differ, and 42704 if a publication that does not exist would
  // send further rows.
  const StreamTargetPtr& find_target(uint32_t oid);
  // The same for the stored row with `row_key`, which only a partitioned table needs.
  const StreamTargetPtr& find_row_target(std::string_view row_key);

 private:
  // Returns the highest table or partition under whose name a publication sends `oid`, or 0.
  [[nodiscard]] uint32_t find_target_oid(uint32_t oid) const;
  [[nodiscard]] StreamTargetPtr create_target(uint32_t target_oid) const;

  const SessionContext& session_;
  const DescriptorPtr table_;
  const std::vector<RequestedPublication> publications_;
  // The results of find_target.
  std::map<uint32_t, StreamTargetPtr> targets_;
};

}  // namespace tessera
