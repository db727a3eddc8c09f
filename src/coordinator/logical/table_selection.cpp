#include "coordinator/logical/table_selection.h"

#include <set>

#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// False for a type such as citext or numeric, whose equal values can have different texts.
bool has_canonical_values(TypeId type) {
  using enum TypeId;
  constexpr TypeId kTypes[] = {kBool,    kBytea, kInt2, kInt4,      kInt8,        kOid, kText,
                               kVarchar, kDate,  kTime, kTimestamp, kTimestamptz, kUuid};
  return is_enum_type(type) || std::ranges::count(kTypes, type) > 0;
}

// Returns the columns on which the entries of unique secondary indexes depend, and those of the
// primary key that an update can change without changing the row's key.
std::vector<uint32_t> list_unique_columns(const RelationDescriptor& table) {
  std::vector<uint32_t> columns;
  for (uint32_t column = 0; column < table.columns.size(); ++column) {
    const auto is_in_key = [&](const IndexKey& key) {
      return key.column == column || mentions_column(key.expression, column);
    };
    const auto is_in_index = [&](const IndexDescriptor& index) {
      return index.is_unique && (std::ranges::any_of(index.keys, is_in_key) ||
                                 mentions_column(index.predicate, column));
    };
    if (std::ranges::any_of(table.indexes, is_in_index) ||
        (std::ranges::count(table.primary_key, column) > 0 &&
         !has_canonical_values(table.columns[column].type.id)))
      columns.push_back(column);
  }
  return columns;
}

}  // namespace

std::optional<SelectedTable> select_table(const TableSelector& selector,
                                          const DescriptorPtr& table) {
  if (!table || table->kind != RelationKind::kTable) return std::nullopt;
  std::shared_ptr<PublishedTable> published = selector.find_published_table(table);
  if (!published) return std::nullopt;
  return SelectedTable{table, std::move(published), list_unique_columns(*table)};
}

proto::ChangeFilter make_change_filter(const Selection& selection) {
  proto::ChangeFilter filter;
  for (const auto& [id, table] : selection) {
    auto& relation = *filter.add_relations();
    relation.set_id(id);
    relation.set_needs_old_rows(table.published->needs_old_rows());
    relation.set_needs_row_keys(static_cast<bool>(table.descriptor->partitioning));
    relation.set_splits_updates(!table.unique_columns.empty());
    relation.set_first_definition_count(table.first_definition_count);
    if (table.end_definition_count) relation.set_end_definition_count(*table.end_definition_count);
  }
  return filter;
}

std::vector<ShardId> list_streamed_shards(const Selection& selection, uint32_t shard_count) {
  std::set<ShardId> shard_ids{0};
  for (const auto& [id, table] : selection) {
    std::vector<ShardId> table_shard_ids = list_relation_shards(*table.descriptor, shard_count);
    if (table_shard_ids.size() == shard_count) return table_shard_ids;
    shard_ids.insert(table_shard_ids.begin(), table_shard_ids.end());
  }
  return {shard_ids.begin(), shard_ids.end()};
}

}  // namespace tessera
