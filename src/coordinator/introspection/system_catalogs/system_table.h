#pragma once

#include <absl/container/flat_hash_map.h>

#include <concepts>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/plan/session_services.h"

// The tables and views of pg_catalog and information_schema, whose rows the coordinator computes.
namespace tessera {

class CatalogReader;
class SystemRows;
struct SessionContext;

inline constexpr std::string_view kSystemSchemaName = "pg_catalog";
inline constexpr std::string_view kInformationSchemaName = "information_schema";

// Writes rows that depend only on the snapshot and the search path of `catalog`, and are cached.
using CatalogRowWriter = void (*)(const CatalogReader& catalog, SystemRows& rows);
// Writes rows that depend on the session or the cluster.
using SessionRowWriter = Task<> (*)(SessionContext& session, SystemRows& rows);

// Without a writer, the table is empty.
struct SystemTable {
  std::shared_ptr<const RelationDescriptor> descriptor;
  bool is_view = false;
  Row default_row;
  // The keys point into `descriptor`.
  absl::flat_hash_map<std::string_view, uint32_t> column_indexes;
  CatalogRowWriter write_catalog_rows = nullptr;
  SessionRowWriter write_session_rows = nullptr;
  // A column with the OID or name of a relation, if the writer calls SystemRows::needs_relation.
  std::optional<uint32_t> relation_column;
  // The CatalogRowWriter also calls CatalogReader::find_statistics.
  bool shows_statistics = false;
};

// `columns` has the form "name type, name type=default". The default of a column without one is
// NULL, except that in a catalog table it is zero or false if the type has such a value.
class SystemTableList {
 public:
  // Adds a table of pg_catalog, with the hidden last column tableoid.
  void add_catalog(uint32_t oid, std::string_view name, std::string_view columns,
                   CatalogRowWriter writer = nullptr);
  void add_view(std::string_view schema, std::string_view name, std::string_view columns,
                CatalogRowWriter writer = nullptr);
  void add_session_view(std::string_view name, std::string_view columns, SessionRowWriter writer);

  // Sets SystemTable::relation_column of the last table.
  void set_relation_column(std::string_view name) {
    tables.back().relation_column = tables.back().column_indexes.at(name);
  }

  // An index in both is the descriptor's id minus kFirstId.
  static constexpr RelationId kFirstId = 1000;
  std::vector<SystemTable> tables;
  std::vector<std::shared_ptr<const RelationDescriptor>> descriptors;

 private:
  SystemTable& add_table(RelationDescriptor descriptor, std::string_view columns, bool is_view);
};

void add_cluster_views(SystemTableList& list);
void add_citus_views(SystemTableList& list);
void add_control_node_view(SystemTableList& list);
void add_health_views(SystemTableList& list);
void add_activity_view(SystemTableList& list);
void add_statistics_views(SystemTableList& list);
void add_lock_views(SystemTableList& list);
void add_column_statistics_view(SystemTableList& list);
void add_hot_key_view(SystemTableList& list);
void add_empty_catalogs(SystemTableList& list);
void add_text_search_catalogs(SystemTableList& list);
void add_relation_catalogs(SystemTableList& list);
void add_constraint_catalogs(SystemTableList& list);
void add_policy_catalogs(SystemTableList& list);
void add_partition_catalogs(SystemTableList& list);
void add_trigger_catalogs(SystemTableList& list);
void add_dependency_catalogs(SystemTableList& list);
void add_type_catalogs(SystemTableList& list);
void add_type_views(SystemTableList& list);
void add_routine_views(SystemTableList& list);
void add_replication_catalogs(SystemTableList& list);
void add_subscription_catalogs(SystemTableList& list);
void add_role_catalogs(SystemTableList& list);
void add_server_catalogs(SystemTableList& list);
void add_system_views(SystemTableList& list);
void add_information_schema(SystemTableList& list);

const SystemTableList& get_system_tables();
// Whether `name` means a system table. Those of information_schema need their schema.
bool is_system_table(const ast::TableName& name);
// `relation` is one of its descriptors.
inline const SystemTable& get_system_table(const RelationDescriptor& relation) {
  return get_system_tables().tables[relation.id - SystemTableList::kFirstId];
}

// Converts a C++ value to the Value of a column or a function result.
struct SystemValue : Value {
  SystemValue() = default;
  SystemValue(Value value) : Value(std::move(value)) {}
  template <std::integral Integer>
  SystemValue(Integer number) : Value(from_integer(static_cast<int64_t>(number))) {}
  SystemValue(bool flag) : Value(from_bool(flag)) {}
  // A "char", which is empty for 0.
  SystemValue(char byte) : Value(from_string({&byte, byte == 0 ? 0U : 1U})) {}
  SystemValue(double number) : Value(from_float(number)) {}
  SystemValue(const char* text) : Value(from_string(text)) {}
  SystemValue(std::string_view text) : Value(from_string(text)) {}
  SystemValue(const std::string& text) : Value(from_string(text)) {}
  template <typename Type>
  SystemValue(const std::optional<Type>& value)
      : SystemValue(value ? SystemValue(*value) : SystemValue()) {}
};

// Returns NULL for an empty `text`.
inline Value make_optional_text(std::string_view text) {
  return text.empty() ? Value() : Value::from_string(text);
}

// The rows of one system table. Not thread-safe.
class SystemRows {
 public:
  struct Field {
    std::string_view column_name;
    SystemValue value;
  };

  // If `relation_keys` is not empty, only the rows with one of them in SystemTable::relation_column
  // are needed.
  explicit SystemRows(const SystemTable& table, Row relation_keys = {})
      : table_(table), relation_keys_(std::move(relation_keys)) {}

  [[nodiscard]] bool needs_relation(uint32_t oid, std::string_view name) const;
  // Adds a row in which the other columns have their defaults.
  void add_row(std::initializer_list<Field> fields);
  // Changes the last row.
  void set_fields(std::initializer_list<Field> fields);
  // Adds a row with `values` as its first columns.
  void add_values(std::initializer_list<SystemValue> values);

  [[nodiscard]] size_t get_row_count() const { return values_.size() / get_column_count(); }
  [[nodiscard]] std::span<const Value> get_row(size_t index) const {
    return std::span(values_).subspan(index * get_column_count(), get_column_count());
  }
  // Returns, in ascending order, the indexes of the rows that satisfy the most selective of
  // `lookups`, or all if there is none. Sorts a column at its first use.
  [[nodiscard]] std::vector<uint32_t> find_rows(std::span<const ColumnLookup> lookups) const;

 private:
  [[nodiscard]] size_t get_column_count() const { return table_.default_row.size(); }
  [[nodiscard]] std::vector<std::span<const uint32_t>> find_ranges(
      const ColumnLookup& lookup) const;

  const SystemTable& table_;
  const Row relation_keys_;
  Row values_;
  // By column: the row indexes in the order of its values.
  mutable absl::flat_hash_map<uint32_t, std::vector<uint32_t>> sorted_indexes_;
};

// Runs the CatalogRowWriter of `table`. Any thread can call it while the session waits.
std::shared_ptr<const SystemRows> compute_rows(const CatalogReader& catalog,
                                               const SystemTable& table, Row relation_keys = {});

}  // namespace tessera
