#include "coordinator/logical/transaction_segments.h"

namespace tessera {
namespace {

DescriptorPtr find_catalog_entry(const StreamCatalog& catalog, uint32_t oid) {
  const auto found = catalog.find(oid);
  return found != catalog.end() ? found->second : nullptr;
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
        table->interest.error.has_value() == previous->second.interest.error.has_value())
      continue;
    end_selection(entry->id, number);
    if (table) start_selection(std::move(*table), number);
  }
}

void TransactionSegmenter::change_table(const DescriptorPtr& old_table,
                                        const DefinitionChange& change) {
  const DescriptorPtr& table = change.entry;
  const bool is_inferred = change.number == 0;
  const bool keeps_relation = old_table && table && old_table->id == table->id;
  // Subscribers know a table by its name, so no truncation can precede a change of names.
  if (!is_inferred &&
      (!old_table || !table || old_table->get_qualified_name() != table->get_qualified_name()))
    truncation_index_.reset();
  if (old_table)
    end_selection(old_table->id, keeps_relation ? std::optional(change.number) : std::nullopt);
  std::optional<SelectedTable> selected = select_table(selector_, table);
  if (!selected) return;
  if (!keeps_relation) {
    const bool is_successor = old_table && old_table->id == table->origin.predecessor_id;
    const bool is_truncation = old_table && !is_successor;
    if (is_truncation) add_truncation(*selected);
    // An inferred truncation can also stand for several rewrites.
    if (is_truncation ? is_inferred : !(is_successor && table->origin.is_rewrite))
      segments_.back().loaded_tables.emplace(table->id, *selected);
  }
  start_selection(std::move(*selected), change.number);
}

void TransactionSegmenter::start_selection(SelectedTable table, uint32_t first_count) {
  const RelationId id = table.descriptor->id;
  segment_indexes_[table.descriptor->oid].push_back(segments_.size() - 1);
  selection_.emplace(id, table);
  table.first_definition_count = first_count;
  segments_.back().written_tables.emplace(id, std::move(table));
}

void TransactionSegmenter::end_selection(RelationId id, std::optional<uint32_t> end_count) {
  const auto selected = selection_.extract(id);
  if (!selected) return;
  const std::vector<size_t>& indexes = segment_indexes_[selected.mapped().descriptor->oid];
  segments_[indexes.empty() ? 0 : indexes.back()].written_tables.at(id).end_definition_count =
      end_count;
}

// A subscriber can truncate a referenced table only together with the referencing ones. So the
// truncations share a message, and replace their tables' earlier changes.
void TransactionSegmenter::add_truncation(const SelectedTable& table) {
  const RelationDescriptor& descriptor = *table.descriptor;
  const auto is_replaced = [&](const Selection::value_type& other) {
    return other.second.descriptor->oid == descriptor.oid &&
           other.second.descriptor->get_qualified_name() == descriptor.get_qualified_name();
  };
  std::erase_if(segments_.front().written_tables, is_replaced);
  for (const size_t index : std::exchange(segment_indexes_[descriptor.oid], {})) {
    std::erase_if(segments_[index].loaded_tables, is_replaced);
    std::erase_if(segments_[index].written_tables, is_replaced);
  }
  if (!truncation_index_) truncation_index_ = segments_.size() - 1;
  Selection& truncated_tables = segments_[*truncation_index_].truncated_tables;
  std::erase_if(truncated_tables, is_replaced);
  truncated_tables.emplace(descriptor.id, table);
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
