#pragma once

#include <set>
#include <vector>

#include "coordinator/logical/table_selection.h"

namespace tessera {

// The changes of the tables that get a definition, or become published, at one point of a
// transaction, up to each table's next such point. The members are in the order of their delivery.
struct TransactionSegment {
  // By OID.
  std::map<uint32_t, StreamTargetPtr> truncated_targets{};
  // New relations, whose first rows can come from a load.
  Selection loaded_tables{};
  Selection written_tables{};
};

// Divides a transaction so that each write is sent with the definition and the publications that
// held when it was made.
class TransactionSegmenter {
 public:
  // `catalog` and `selection` are from before the transaction, and follow the calls of add_change.
  TransactionSegmenter(StreamCatalog& catalog, Selection& selection, TableSelector& selector)
      : catalog_(catalog),
        selection_(selection),
        selector_(selector),
        segments_{{.written_tables = selection}} {}

  // Call it in the order of the changes' numbers.
  void add_change(const DefinitionChange& change);
  [[nodiscard]] const std::vector<TransactionSegment>& get_segments() const { return segments_; }
  // Whether a later truncation replaces the changes of `target` in the segment `segment_index`.
  [[nodiscard]] bool is_replaced(const StreamTarget& target, size_t segment_index) const;

 private:
  void change_publication(uint32_t number);
  void change_table(const DescriptorPtr& old_table, const DefinitionChange& change);
  void record_removed_partitions(const RelationDescriptor& old_table,
                                 const RelationDescriptor& table);
  void start_selection(SelectedTable table, uint32_t first_count);
  void end_selection(RelationId id, std::optional<uint32_t> end_count);
  // `oid` is `table` or one of its partitions.
  void add_truncation(const SelectedTable& table, uint32_t oid);

  StreamCatalog& catalog_;
  Selection& selection_;
  TableSelector& selector_;
  std::vector<TransactionSegment> segments_;
  // The last segment that has selected each relation, unless that is the first one.
  std::map<RelationId, size_t> segment_indexes_;
  // By the OID and the qualified name of a target, the segment that begins at its last truncation.
  std::map<std::pair<uint32_t, QualifiedName>, size_t> last_truncation_indexes_;
  // A new table with one of these OIDs comes from DETACH, which sends no rows.
  std::set<uint32_t> removed_partition_oids_;
  // The segment to which further truncations are added.
  std::optional<size_t> truncation_index_;
};

// Returns changes that lead from `old_entries` to `new_entries`, for a transaction without a
// definition log, as in release 0.4. All of its writes have the `definition_count` 0.
std::vector<DefinitionChange> infer_definition_changes(const StreamCatalog& old_entries,
                                                       const StreamCatalog& new_entries);

}  // namespace tessera
