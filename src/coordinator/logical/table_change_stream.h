#pragma once

#include <map>

#include "changes/change_reader.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// The publications and non-temporary tables of one database at one timestamp, by OID.
using StreamCatalog = std::map<uint32_t, DescriptorPtr>;

// Receives whole transactions in the order of their commit timestamps.
class TableChangeConsumer {
 public:
  struct Interest {
    // For updates. A deletion always has its old row.
    bool needs_old_rows = false;
  };

  virtual ~TableChangeConsumer() = default;
  // Precedes the first change, and each transaction that changes `catalog`.
  virtual void set_catalog(const StreamCatalog& catalog) = 0;
  // Returns nothing to omit the table.
  [[nodiscard]] virtual std::optional<Interest> get_interest(
      const RelationDescriptor& table) const = 0;
  virtual void write_change(const DescriptorPtr& table, const proto::RowChange& change) = 0;
  virtual void write_truncation(Timestamp commit_timestamp,
                                std::span<const DescriptorPtr> tables) = 0;
  // Can also follow a transaction without any of those two calls.
  virtual void end_transaction() = 0;
  // Called frequently, also within a transaction. It applies backpressure, and can throw.
  virtual Task<> flush_changes() = 0;
};

// The committed changes of one database's tables, with the definitions that they had at the time.
class TableChangeStream {
 public:
  // Starts with the commits at `position`. The workers must retain the changes from there on.
  TableChangeStream(SessionContext& session, Timestamp position, TableChangeConsumer& consumer);

  // The consumer has received all commits below it.
  [[nodiscard]] Timestamp get_position() const { return position_; }
  // Delivers the next transactions, or waits briefly for the resolved timestamp.
  Task<> deliver_changes();

 private:
  struct SelectedTable {
    DescriptorPtr descriptor;
    bool needs_old_rows = false;
    // An update of one of these becomes a deletion and an insertion. No order of the updates could
    // pass two rows' values to each other without a duplicate.
    std::vector<uint32_t> unique_columns{};
  };
  using Selection = std::map<RelationId, SelectedTable>;

  static proto::ChangeFilter make_filter(const Selection& selection);
  Task<> load_catalog();
  void select_tables();
  // Returns the entry of a row of the catalog if it belongs into a StreamCatalog, or else null.
  [[nodiscard]] DescriptorPtr decode_entry(std::string_view stored_row) const;
  [[nodiscard]] bool changes_catalog(const proto::RowChange& change) const;
  // Delivers the transaction at `position_`, which can be large or change the catalog.
  Task<> deliver_transaction();
  Task<> update_catalog(std::span<const proto::RowChange> changes);
  Task<> apply_catalog_changes();
  Task<> deliver_indexed_changes(const Selection& selection);
  Task<> write_changes(const Selection& selection, std::span<const proto::RowChange> changes);
  void write_change(const SelectedTable& table, const proto::RowChange& change);

  SessionContext& session_;
  TableChangeConsumer& consumer_;
  ChangeReader reader_;
  Timestamp position_;
  // These two are as of `position_` - 1.
  std::optional<StreamCatalog> catalog_;
  Selection selection_;
};

}  // namespace tessera
