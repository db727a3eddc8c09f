#include "coordinator/schema/catalog/column_numbering.h"

#include "catalog/column_order.h"
#include "common/sql_error.h"
#include "sql/plan/stored_text.h"

namespace tessera {

ColumnNumbering::ColumnNumbering(const RelationDescriptor& table)
    : new_indexes_(table.columns.size()), new_columns_(table.columns.size()) {
  uint32_t position = 0;
  for (const uint32_t index : list_ordered_columns(table)) new_indexes_[index] = position++;
}

bool ColumnNumbering::is_identity() const {
  for (uint32_t index = 0; index < new_indexes_.size(); ++index) {
    if (new_indexes_[index].value_or(index) != index) return false;
  }
  return new_indexes_.size() == new_columns_.size();
}

void ColumnNumbering::renumber_indexes(std::vector<uint32_t>& indexes) const {
  std::erase_if(indexes, [this](uint32_t index) { return !new_indexes_[index]; });
  for (uint32_t& index : indexes) index = new_indexes_[index].value_or(0);
}

void ColumnNumbering::renumber_text(std::string& text) const {
  text = replace_placeholders(text, [&](Placeholder placeholder) {
    if (placeholder.kind == Placeholder::Kind::kColumn)
      placeholder.id = new_indexes_[placeholder.id].value_or(0);
    return format_placeholder(placeholder);
  });
}

std::vector<uint32_t> ColumnNumbering::renumber_order(const std::vector<uint32_t>& indexes) const {
  std::vector<uint32_t> order = indexes;
  renumber_indexes(order);
  if (std::ranges::is_sorted(order)) return {};
  for (uint32_t index = 0; index < new_columns_.size(); ++index) {
    if (std::ranges::count(new_indexes_, index) == 0) order.push_back(index);
  }
  return order;
}

void ColumnNumbering::renumber_partitions(RelationDescriptor& table) const {
  for (auto& [key, text] : std::exchange(table.partition_defaults, {})) {
    if (const std::optional<uint32_t> index = new_indexes_[key.second])
      table.partition_defaults[{key.first, *index}] = std::move(text);
  }
  PartitionTree tree = table.partitioning.get_tree();
  for (Partition& partition : tree.partitions) {
    PartitionProperties& properties = partition.properties;
    renumber_indexes(partition.key_columns);
    renumber_indexes(partition.not_null_columns);
    properties.column_order = renumber_order(list_ordered_columns(table, partition.oid));
    for (auto& [old_index, text] : std::exchange(properties.column_comments, {})) {
      if (const std::optional<uint32_t> index = new_indexes_[old_index])
        properties.column_comments[*index] = std::move(text);
    }
  }
  table.partitioning = Partitioning(std::move(tree));
}

RelationDescriptor ColumnNumbering::renumber_table(RelationDescriptor table) const {
  const auto get_new_index = [this](uint32_t index) { return new_indexes_[index].value_or(0); };
  for (std::string* text : list_stored_texts(table)) renumber_text(*text);
  if (table.partitioning) renumber_partitions(table);
  std::vector<ColumnDescriptor> columns = new_columns_;
  for (size_t old_index = 0; old_index < table.columns.size(); ++old_index) {
    if (const std::optional<uint32_t> index = new_indexes_[old_index])
      columns[*index] = std::move(table.columns[old_index]);
  }
  table.columns = std::move(columns);
  if (table.is_hash_distributed())
    table.placement.distribution_column = get_new_index(table.placement.distribution_column);
  renumber_indexes(table.primary_key);
  for (IndexDescriptor& index : table.indexes) {
    renumber_indexes(index.included_columns);
    for (IndexKey& key : index.keys) {
      if (key.column) key.column = get_new_index(*key.column);
    }
  }
  for (ForeignKey& key : table.foreign_keys) {
    renumber_indexes(key.columns);
    renumber_indexes(key.delete_set_columns);
  }
  for (TriggerDescriptor& trigger : table.triggers) renumber_indexes(trigger.columns);
  return table;
}

bool ColumnNumbering::can_renumber_source(const ViewSource& source) const {
  // A query must not see a later column, and one that was dropped later still takes an alias.
  return std::ranges::equal(source.local_column_names, new_indexes_,
                            [](const std::string& name, std::optional<uint32_t> index) {
                              return name.empty() == !index;
                            });
}

void ColumnNumbering::renumber_source(ViewSource& source) const {
  // Otherwise the numbering is a permutation that leaves the later columns where they are.
  if (source.column_count == new_indexes_.size()) source.column_count = new_columns_.size();
  std::vector<std::string> names(source.column_count);
  for (size_t old_index = 0; old_index < source.local_column_names.size(); ++old_index) {
    if (const std::optional<uint32_t> index = new_indexes_[old_index])
      names.at(*index) = std::move(source.local_column_names[old_index]);
  }
  source.local_column_names = std::move(names);
  renumber_indexes(source.used_columns);
  std::ranges::sort(source.used_columns);
}

void ColumnNumbering::renumber_user(uint32_t oid, RelationDescriptor& user) const {
  const auto renumber_sources = [&](std::vector<ViewSource>& sources) {
    for (ViewSource& source : sources) {
      if (source.oid == oid) renumber_source(source);
    }
  };
  if (auto* view = std::get_if<ViewDefinition>(&user.definition)) renumber_sources(view->sources);
  if (auto* routine = std::get_if<RoutineDefinition>(&user.definition))
    renumber_sources(routine->sources);
  for (PolicyDescriptor& policy : user.policies) {
    renumber_sources(policy.using_condition.sources);
    renumber_sources(policy.check_condition.sources);
  }
  auto* publication = std::get_if<PublicationDefinition>(&user.definition);
  if (publication != nullptr && publication->subsets.contains(oid)) {
    PublishedSubset& subset = publication->subsets.at(oid);
    renumber_indexes(subset.columns);
    std::ranges::sort(subset.columns);
    renumber_text(subset.row_filter);
  }
  auto* sequence = std::get_if<SequenceDefinition>(&user.definition);
  if (sequence != nullptr && sequence->owner_table_oid == oid)
    sequence->owner_column_index = new_indexes_[sequence->owner_column_index].value_or(0);
}

void validate_column_orders(const RelationDescriptor& root) {
  const std::vector<Partition>& partitions = root.partitioning.get_tree().partitions;
  const auto reordered = std::ranges::find_if(partitions, [](const Partition& partition) {
    return !partition.properties.column_order.empty();
  });
  if (reordered == partitions.end()) return;
  RelationDescriptor expressions{.check_constraints = root.check_constraints,
                                 .indexes = root.indexes};
  for (const std::string* text : list_stored_texts(expressions)) {
    if (!mentions_whole_row(*text)) continue;
    throw SqlError(
        SqlState::kFeatureNotSupported,
        R"(a check or an index on the whole row is not supported, because partition "{}" )"
        "has its columns in another order",
        reordered->properties.name);
  }
}

}  // namespace tessera
