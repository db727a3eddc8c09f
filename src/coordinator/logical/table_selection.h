#pragma once

#include <map>
#include <optional>

#include "changes/change_messages.pb.h"
#include "common/sql_error.h"
#include "coordinator/schema/catalog/definition_log.h"

namespace tessera {

// The publications and non-temporary tables of one database at one time, by OID.
using StreamCatalog = std::map<uint32_t, DescriptorPtr>;

// Decides which tables a stream has.
class TableSelector {
 public:
  struct Interest {
    // For updates. A deletion always has its old row.
    bool needs_old_rows = false;
    // If it is set, a change of the table ends the stream with this error.
    std::optional<SqlError> error{};
  };

  virtual ~TableSelector() = default;
  // Precedes the first call of get_interest, and follows each change of a publication.
  virtual void set_publications(const StreamCatalog& catalog) = 0;
  // Returns nothing to omit the table.
  [[nodiscard]] virtual std::optional<Interest> get_interest(
      const RelationDescriptor& table) const = 0;
};

struct SelectedTable {
  DescriptorPtr descriptor;
  TableSelector::Interest interest;
  // An update of one of these becomes a deletion and an insertion. No order of the updates could
  // pass two rows' values to each other without a duplicate.
  std::vector<uint32_t> unique_columns{};
  // The range of the selected writes, as in proto::ChangeFilter.
  uint32_t first_definition_count = 0;
  std::optional<uint32_t> end_definition_count{};
};
using Selection = std::map<RelationId, SelectedTable>;

// Returns nothing if `selector` omits `table`.
std::optional<SelectedTable> select_table(const TableSelector& selector,
                                          const DescriptorPtr& table);
proto::ChangeFilter make_change_filter(const Selection& selection);
// Returns the shards of `selection` and shard 0, which has the catalog, in ascending order.
std::vector<ShardId> list_streamed_shards(const Selection& selection, uint32_t shard_count);

}  // namespace tessera
