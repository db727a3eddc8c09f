#pragma once

#include "changes/change_reader.h"
#include "coordinator/logical/transaction_segments.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Receives whole transactions in the order of their commit timestamps.
class TableChangeConsumer : public TableSelector {
 public:
  virtual Task<> write_change(const SelectedTable& table, const StreamTarget& target,
                              const proto::RowChange& change) = 0;
  virtual void write_truncation(Timestamp commit_timestamp,
                                std::span<const StreamTargetPtr> targets) = 0;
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
  // Returns the highest resolved timestamp that the stream has found for its tables.
  [[nodiscard]] Timestamp get_resolved_timestamp() const { return resolved_timestamp_; }
  // Delivers the next transactions, or waits briefly for the resolved timestamp.
  Task<> deliver_changes();

 private:
  // What one transaction does to the catalog.
  struct CatalogChanges {
    std::vector<DefinitionChange> logged_changes;
    StreamCatalog old_entries;
    StreamCatalog new_entries;
  };

  [[nodiscard]] std::vector<ShardId> list_shards(const Selection& selection) const;
  Task<> load_catalog();
  // Returns the entry of a row of the catalog if it belongs into a StreamCatalog, or else null.
  [[nodiscard]] DescriptorPtr decode_entry(std::string_view stored_row) const;
  [[nodiscard]] bool changes_catalog(const proto::RowChange& change) const;
  // Delivers the transaction at `position_`, which can be large or change the catalog.
  Task<> deliver_transaction();
  Task<> collect_catalog_changes(std::span<const proto::RowChange> changes,
                                 CatalogChanges& result) const;
  // Returns those of the transaction at `position_`, in their order.
  Task<std::vector<DefinitionChange>> read_definition_changes();
  Task<> deliver_segment(const TransactionSegmenter& segmenter, size_t segment_index);
  // `segmenter`, which can be null, has the changes in its segment `segment_index`.
  Task<> write_changes(const Selection& selection, std::span<const proto::RowChange> changes,
                       const TransactionSegmenter* segmenter = nullptr, size_t segment_index = 0);
  Task<> write_change(const SelectedTable& table, const StreamTarget& target,
                      const proto::RowChange& change);

  SessionContext& session_;
  TableChangeConsumer& consumer_;
  ChangeReader reader_;
  Timestamp position_;
  Timestamp resolved_timestamp_ = 0;
  // These two are as of `position_` - 1.
  std::optional<StreamCatalog> catalog_;
  Selection selection_;
  // Starts at `position_`. It has been read during the delivery of a batch without a change of the
  // catalog.
  std::optional<ChangeReader::Batch> next_batch_;
};

}  // namespace tessera
