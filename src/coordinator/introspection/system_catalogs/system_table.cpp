#include "coordinator/introspection/system_catalogs/system_table.h"

#include <absl/strings/str_split.h>
#include "coordinator/introspection/progress/progress_views.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"
#include "sql/binder/collation.h"
#include "sql/plan/evaluator.h"

namespace tessera {
namespace {

constexpr uint32_t kFirstViewOid = 12000;

std::optional<std::string_view> find_zero_text(TypeId type) {
  const TypeCategory category = get_type_info(type).category;
  const bool has_zero = category == TypeCategory::kBoolean || category == TypeCategory::kNumeric ||
                        type == TypeId::kXid;
  return has_zero ? std::optional<std::string_view>("0") : std::nullopt;
}

}  // namespace

SystemTable& SystemTableList::add_table(RelationDescriptor descriptor, std::string_view columns,
                                        bool is_view) {
  SystemTable table{.is_view = is_view};
  for (const auto column : absl::StrSplit(std::string(columns), ", ")) {
    const std::vector<std::string> words = absl::StrSplit(column, absl::ByAnyChar(" ="));
    DataType type = apply_type_collation(resolve_type_name(words[1]));
    // PostgreSQL declares these with COLLATE "C": the strings of catalog tables and of
    // information_schema.
    if (is_collatable_type(type.id) && (!is_view || descriptor.schema != kSystemSchemaName))
      type.collation = Collation::kC;
    std::optional<std::string_view> text = is_view ? std::nullopt : find_zero_text(type.id);
    if (words.size() > 2) text = words[2];
    const bool is_not_null = !is_view && (text || type.id == TypeId::kName);
    descriptor.columns.push_back({.name = words[0], .type = type, .is_not_null = is_not_null});
    table.default_row.push_back(text ? parse_text_value(*text, type, {}) : Value());
  }
  descriptor.id = kFirstId + tables.size();
  table.descriptor =
      descriptors.emplace_back(std::make_shared<RelationDescriptor>(std::move(descriptor)));
  for (const ColumnDescriptor& column : table.descriptor->columns) {
    table.column_indexes.emplace(column.name, table.column_indexes.size());
  }
  return tables.emplace_back(std::move(table));
}

void SystemTableList::add_catalog(uint32_t oid, std::string_view name, std::string_view columns,
                                  CatalogRowWriter writer) {
  add_table({.name = std::string(name), .schema = std::string(kSystemSchemaName), .oid = oid},
            fmt::format("{}, tableoid oid={}", columns, oid), /*is_view=*/false)
      .write_catalog_rows = writer;
}

void SystemTableList::add_view(std::string_view schema, std::string_view name,
                               std::string_view columns, CatalogRowWriter writer) {
  const auto oid = static_cast<uint32_t>(kFirstViewOid + tables.size());
  add_table({.name = std::string(name), .schema = std::string(schema), .oid = oid}, columns,
            /*is_view=*/true)
      .write_catalog_rows = writer;
}

void SystemTableList::add_session_view(std::string_view name, std::string_view columns,
                                       SessionRowWriter writer) {
  add_view(kSystemSchemaName, name, columns);
  tables.back().write_session_rows = writer;
}

const SystemTableList& get_system_tables() {
  static const SystemTableList kList = [] {
    SystemTableList list;
    for (const auto add_tables :
         {add_cluster_views,          add_activity_view,        add_progress_views,
          add_relation_catalogs,      add_constraint_catalogs,  add_trigger_catalogs,
          add_dependency_catalogs,    add_type_catalogs,        add_server_catalogs,
          add_role_catalogs,          add_replication_catalogs, add_empty_catalogs,
          add_column_statistics_view, add_system_views,         add_information_schema,
          add_statistics_views,       add_lock_views,           add_hot_key_view,
          add_control_node_view,      add_type_views,           add_routine_views,
          add_health_views,           add_policy_catalogs,      add_partition_catalogs,
          add_text_search_catalogs,   add_citus_views}) {
      add_tables(list);
    }
    return list;
  }();
  return kList;
}

bool is_system_table(const ast::TableName& name) {
  const std::string_view schema = name.schema.empty() ? kSystemSchemaName : name.schema;
  return std::ranges::any_of(get_system_tables().descriptors, [&](const auto& table) {
    return table->name == name.name && table->schema == schema;
  });
}

std::shared_ptr<const SystemRows> compute_rows(const CatalogReader& catalog,
                                               const SystemTable& table, Row relation_keys) {
  const auto rows = std::make_shared<SystemRows>(table, std::move(relation_keys));
  table.write_catalog_rows(catalog, *rows);
  return rows;
}

bool SystemRows::needs_relation(uint32_t oid, std::string_view name) const {
  return relation_keys_.empty() || std::ranges::any_of(relation_keys_, [&](const Value& key) {
           if (key.is_null()) return false;
           return key.get_kind() == ValueKind::kInteger ? key.get_integer() == oid
                                                        : key.get_string() == name;
         });
}

void SystemRows::add_row(std::initializer_list<Field> fields) {
  values_.insert(values_.end(), table_.default_row.begin(), table_.default_row.end());
  set_fields(fields);
}

void SystemRows::set_fields(std::initializer_list<Field> fields) {
  const std::span<Value> row = std::span(values_).last(get_column_count());
  for (const Field& field : fields) {
    const auto index = table_.column_indexes.find(field.column_name);
    TESSERA_CHECK(index != table_.column_indexes.end(), "{} has no column {}",
                  table_.descriptor->name, field.column_name);
    row[index->second] = field.value;
  }
}

void SystemRows::add_values(std::initializer_list<SystemValue> values) {
  TESSERA_CHECK(values.size() <= get_column_count(), "too many values for {}",
                table_.descriptor->name);
  add_row({});
  std::ranges::copy(values, std::span(values_).last(get_column_count()).begin());
}

std::vector<std::span<const uint32_t>> SystemRows::find_ranges(const ColumnLookup& lookup) const {
  const auto get_key = [&](uint32_t index) -> const Value& {
    return get_row(index)[lookup.column_index];
  };
  const auto [entry, is_new] = sorted_indexes_.try_emplace(lookup.column_index);
  if (is_new) {
    entry->second = find_rows({});
    std::ranges::sort(entry->second, is_value_less, get_key);
  }
  std::vector<std::span<const uint32_t>> ranges;
  for (const Value& value : lookup.values) {
    if (value.is_null()) continue;
    const auto begin =
        std::partition_point(entry->second.begin(), entry->second.end(),
                             [&](uint32_t index) { return is_value_less(get_key(index), value); });
    ranges.emplace_back(begin,
                        std::partition_point(begin, entry->second.end(), [&](uint32_t index) {
                          return !is_value_less(value, get_key(index));
                        }));
  }
  return ranges;
}

std::vector<uint32_t> SystemRows::find_rows(std::span<const ColumnLookup> lookups) const {
  std::optional<std::vector<std::span<const uint32_t>>> best_ranges;
  size_t best_row_count = get_row_count();
  for (const ColumnLookup& lookup : lookups) {
    auto ranges = find_ranges(lookup);
    size_t row_count = 0;
    for (const auto& range : ranges) row_count += range.size();
    if (row_count >= best_row_count) continue;
    best_row_count = row_count;
    best_ranges = std::move(ranges);
  }
  std::vector<uint32_t> indexes;
  if (!best_ranges) {
    indexes.resize(get_row_count());
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  for (const auto& range : *best_ranges) indexes.insert(indexes.end(), range.begin(), range.end());
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  return indexes;
}

}  // namespace tessera
