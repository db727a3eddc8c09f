#include "coordinator/logical/transaction_segments.h"

namespace tessera {
namespace {

DescriptorPtr find_catalog_entry(const StreamCatalog& catalog, uint32_t oid) {
  const auto found = catalog.find(oid);
  return found != catalog.end() ? found->second : nullptr;
}

// Subscribers know a table or a partition by its name.
bool has_same_names(const RelationDescriptor& left, const RelationDescriptor& right) {
  const auto get_name = [](const Partition& partition) {
    return std::tie(partition.oid, partition.properties.schema, partition.properties.name);
  };
  return left.get_qualified_name() == right.get_qualified_name() &&
         std::ranges::equal(left.partitioning.get_tree().partitions,
                            right.partitioning.get_tree().partitions, {}, get_name, get_name);
}

// Returns the OIDs of `table` and its partitions that have been truncated since `old_table`.
std::vector<uint32_t> list_truncated_oids(const RelationDescriptor& old_table,
                                          const RelationDescriptor& table) {
  const bool is_total = old_table.id != table.id && old_table.id != table.origin.predecessor_id;
  std::vector<uint32_t> oids;
  if (is_total && !table.partitioning) oids.push_back(table.oid);
  for (const Partition& partition : table.partitioning.get_tree().partitions) {
    const Partition* old_partition = old_table.partitioning.find_partition(partition.oid);
    if (is_total || (old_partition != nullptr && old_partition->properties.truncation_count !=
                                                     partition.properties.truncation_count))
      oids.push_back(partition.oid);
  }
  return oids;
}

// Returns `publication` with the tables and actions of `other` added.
DescriptorPtr merge_publications(RelationDescriptor publication, const RelationDescriptor& other) {
  auto& definition = std::get<PublicationDefinition>(publication.definition);
  const auto& other_definition = other.get_definition<PublicationDefinition>();
  definition.actions |= other_definition.actions;
  definition.has_all_tables |= other_definition.has_all_tables;
  std::ranges::copy(other_definition.table_oids, std::back_inserter(definition.table_oids));
  return std::make_shared<RelationDescriptor>(std::move(publication));
}

}  // namespace

void TransactionSegmenter::add_change(const DefinitionChange& change) {
  const DescriptorPtr old_entry = find_catalog_entry(catalog_, change.oid);
  if (change.entry) {
    catalog_[change.oid] = change.entry;
  } else if (catalog_.erase(change.oid) == 0) {
    return;
  }
  segments_.emplace_back();
  if ((change.entry ? change.entry : old_entry)->kind == RelationKind::kPublication)
    return change_publication(change.number);
  change_table(old_entry, change);
}

void TransactionSegmenter::change_publication(uint32_t number) {
  selector_.set_publications(catalog_);
  for (const auto& [oid, entry] : catalog_) {
    std::optional<SelectedTable> table = select_table(selector_, entry);
    const auto previous = selection_.find(entry->id);
    if (table && previous != selection_.end() &&
        table->published->has_same_targets(*previous->second.published))
      continue;
    // The partitions' earlier changes can have other targets than their later truncations.
    if (entry->partitioning) truncation_index_.reset();
    end_selection(entry->id, number);
    if (table) start_selection(std::move(*table), number);
  }
}

void TransactionSegmenter::change_table(const DescriptorPtr& old_table,
                                        const DefinitionChange& change) {
  const DescriptorPtr& table = change.entry;
  const bool is_inferred = change.number == 0;
  const bool keeps_relation = old_table && table && old_table->id == table->id;
  // No truncation can precede a change of names.
  if (!is_inferred && (!old_table || !table || !has_same_names(*old_table, *table)))
    truncation_index_.reset();
  if (old_table)
    end_selection(old_table->id, keeps_relation ? std::optional(change.number) : std::nullopt);
  if (old_table && table) record_removed_partitions(*old_table, *table);
  std::optional<SelectedTable> selected = select_table(selector_, table);
  if (!selected || change.hides_writes) return;
  if (old_table) {
    for (const uint32_t oid : list_truncated_oids(*old_table, *table))
      add_truncation(*selected, oid);
  }
  if (!keeps_relation) {
    const bool is_successor = old_table && old_table->id == table->origin.predecessor_id;
    const bool is_truncation = old_table && !is_successor;
    const bool is_copy =
        is_successor ? table->origin.is_rewrite : removed_partition_oids_.contains(table->oid);
    // An inferred truncation can also stand for several rewrites.
    if (is_truncation ? is_inferred : !is_copy)
      segments_.back().loaded_tables.emplace(table->id, *selected);
  }
  start_selection(std::move(*selected), change.number);
}

void TransactionSegmenter::record_removed_partitions(const RelationDescriptor& old_table,
                                                     const RelationDescriptor& table) {
  for (const Partition& partition : old_table.partitioning.get_tree().partitions) {
    if (table.partitioning.find_partition(partition.oid) == nullptr)
      removed_partition_oids_.insert(partition.oid);
  }
}

void TransactionSegmenter::start_selection(SelectedTable table, uint32_t first_count) {
  const RelationId id = table.descriptor->id;
  segment_indexes_[id] = segments_.size() - 1;
  selection_.emplace(id, table);
  table.first_definition_count = first_count;
  segments_.back().written_tables.emplace(id, std::move(table));
}

void TransactionSegmenter::end_selection(RelationId id, std::optional<uint32_t> end_count) {
  if (selection_.erase(id) > 0)
    segments_[segment_indexes_[id]].written_tables.at(id).end_definition_count = end_count;
}

// A subscriber can truncate a referenced table only together with the referencing ones. So the
// truncations share a message, and replace their targets' earlier changes.
void TransactionSegmenter::add_truncation(const SelectedTable& table, uint32_t oid) {
  const StreamTargetPtr& target = table.published->find_target(oid);
  // As in PostgreSQL, the truncation of a part of a target is not sent.
  if (!target || target->table->oid != oid) return;
  last_truncation_indexes_[{oid, target->table->get_qualified_name()}] = segments_.size() - 1;
  if (!truncation_index_) truncation_index_ = segments_.size() - 1;
  segments_[*truncation_index_].truncated_targets[oid] = target;
}

bool TransactionSegmenter::is_replaced(const StreamTarget& target, size_t segment_index) const {
  if (last_truncation_indexes_.empty()) return false;
  const auto found =
      last_truncation_indexes_.find({target.table->oid, target.table->get_qualified_name()});
  return found != last_truncation_indexes_.end() && found->second > segment_index;
}

// The order of writes and publication changes is unknown, so a write is sent if its table is
// published before or after the transaction.
std::vector<DefinitionChange> infer_definition_changes(const StreamCatalog& old_entries,
                                                       const StreamCatalog& new_entries) {
  std::vector<DefinitionChange> changes;
  std::vector<DefinitionChange> table_changes;
  std::vector<DefinitionChange> final_changes;
  StreamCatalog entries = old_entries;
  entries.insert(new_entries.begin(), new_entries.end());
  for (const auto& [oid, first_entry] : entries) {
    const DescriptorPtr new_entry = find_catalog_entry(new_entries, oid);
    if (first_entry->kind != RelationKind::kPublication) {
      table_changes.push_back({oid, 0, new_entry});
      continue;
    }
    // A stream finds a publication by its name, which can pass to another OID.
    DescriptorPtr merged = first_entry;
    for (const auto& [other_oid, other] : new_entries) {
      if (other && other->kind == RelationKind::kPublication &&
          (other_oid == oid || other->name == first_entry->name))
        merged = merge_publications(*merged, *other);
    }
    if (new_entry || merged != first_entry) changes.push_back({oid, 0, merged});
    final_changes.push_back({oid, 1, new_entry});
  }
  std::ranges::move(table_changes, std::back_inserter(changes));
  std::ranges::move(final_changes, std::back_inserter(changes));
  return changes;
}

}  // namespace tessera
