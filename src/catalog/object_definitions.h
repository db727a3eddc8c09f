#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "types/data_type.h"

// What each kind of catalog object other than a table stores beside its name, owner and privileges.
// A definition refers to other objects only by OID: see list_dependencies.
namespace tessera {

struct QualifiedName {
  std::string schema;
  std::string name;

  auto operator<=>(const QualifiedName&) const = default;
};

struct SequenceDefinition {
  int64_t start_value = 1;
  int64_t increment = 1;
  int64_t min_value = 1;
  int64_t max_value = 1;
  int64_t cache_size = 1;
  bool is_cyclic = false;
  // The table whose column the sequence is dropped with, or 0.
  uint32_t owner_table_oid = 0;
  uint32_t owner_column_index = 0;
  TypeId type = TypeId::kInt8;

  bool operator==(const SequenceDefinition&) const = default;
};

// A relation that a view or a bound body names. The names that it and its columns had when the view
// was defined remain their names within the query, which therefore never changes.
struct ViewSource {
  uint32_t oid = 0;
  // The size of its `columns` when the view was defined. The query does not see later columns.
  uint32_t column_count = 0;
  std::vector<uint32_t> used_columns;
  QualifiedName local_name{};
  // By column index. The name of a column that had been dropped is empty.
  std::vector<std::string> local_column_names{};

  bool operator==(const ViewSource&) const = default;
};

struct ViewDefinition {
  // Stored text (sql/plan/stored_text.h).
  std::string query;
  std::vector<ViewSource> sources{};
  // The view is not stored: it is the form in which a query reads a sequence.
  bool is_sequence = false;
  // It belongs to a table, which has the query's result if `is_populated`.
  bool is_materialized = false;
  bool is_populated = true;

  bool operator==(const ViewDefinition&) const = default;
};

// A secondary index, a primary key or a partition. Its definition is in the table, whose writers
// need it.
struct IndexLocation {
  uint32_t table_oid = 0;

  bool operator==(const IndexLocation&) const = default;
};

// A user's type. The registry of types/defined_types.h has its details.
struct TypeEntry {
  TypeId type = TypeId::kNone;

  bool operator==(const TypeEntry&) const = default;
};

// The `columns` of its descriptor are the parameters, whose names can be empty. A function has one
// more, with the type of its result. An aggregate has one for its state before that. Instead of
// defaults, these two have the stored names of its transition and final functions, and its `body`
// is
// "=" and the initial state, or empty.
// What the copy of a function in a table or a domain needs in order to run without the catalog, as
// a pure routine (journal/pure-routines.md).
struct RoutineLinks {
  // The schemas of the unqualified names in the body.
  std::vector<std::string> search_path{};
  // The functions that the body can reach, each with links that have only a `search_path`.
  std::vector<std::string> encoded_callees{};
  // Parallel to `encoded_callees`.
  std::vector<uint32_t> callee_oids{};
  // Why the function needs a session, or empty.
  std::string rejection{};
  // The result can depend on the time, on random numbers or on a setting such as TimeZone.
  bool depends_on_context = false;

  bool operator==(const RoutineLinks&) const = default;
};

struct RoutineDefinition {
  // The characters of pg_proc.proargmodes.
  static constexpr char kInMode = 'i';
  static constexpr char kOutMode = 'o';
  static constexpr char kInOutMode = 'b';
  static constexpr char kVariadicMode = 'v';
  static constexpr char kTableMode = 't';
  // The numbers of both are stored.
  enum class Language : uint8_t { kProcedural = 0, kSql = 1 };
  // The `body` of kReturn has SELECT for RETURN, and that of kAtomic only the statements.
  enum class BodyForm : uint8_t { kString = 0, kReturn = 1, kAtomic = 2 };

  // pg_proc.prokind.
  char kind = 'p';
  // One character for each parameter.
  std::string parameter_modes{};
  // This many input parameters at the end have a default. An empty default expression is NULL.
  uint32_t default_count = 0;
  std::string body{};
  Language language = Language::kProcedural;
  BodyForm body_form = BodyForm::kString;
  // The `body` is stored text (sql/binder/body_binder.h). One other than kString lacks this only
  // while it is being created, or if release 0.4 stored it and it no longer binds.
  bool has_bound_body = false;
  std::vector<ViewSource> sources{};
  // The primary keys and unique constraints that a bound body needs, by the OID of their index.
  std::vector<uint32_t> key_oids{};
  // The objects that an unbound body of release 0.4 names.
  std::vector<uint32_t> body_oids{};
  // pg_proc.provolatile and proparallel.
  char volatility = 'v';
  char parallel_safety = 'u';
  bool returns_set = false;
  bool is_strict = false;
  bool is_security_definer = false;
  bool is_leakproof = false;
  float cost = 100;
  float row_estimate = 0;
  // The SET clauses, each as name=value.
  std::vector<std::string> settings{};
  // Never set in the routine's own entry.
  std::optional<RoutineLinks> links{};

  bool operator==(const RoutineDefinition&) const = default;

  [[nodiscard]] bool is_function() const { return kind != 'p'; }
  [[nodiscard]] bool is_aggregate() const { return kind == 'a'; }
  [[nodiscard]] size_t get_parameter_count() const { return parameter_modes.size(); }
  [[nodiscard]] bool is_input(size_t index) const {
    return parameter_modes[index] != kOutMode && parameter_modes[index] != kTableMode;
  }
  [[nodiscard]] bool is_output(size_t index) const {
    return parameter_modes[index] != kInMode && parameter_modes[index] != kVariadicMode;
  }
  [[nodiscard]] bool has_default(size_t index) const {
    size_t later_input_count = 0;
    for (size_t later = index + 1; later < parameter_modes.size(); ++later)
      later_input_count += is_input(later) ? 1 : 0;
    return is_input(index) && later_input_count < default_count;
  }
};

// The part of a table that a publication has.
struct PublishedSubset {
  // Ascending indexes in the table's columns. Empty for all columns.
  std::vector<uint32_t> columns{};
  // Stored text over the table's columns, or empty.
  std::string row_filter{};

  bool operator==(const PublishedSubset&) const = default;
};

struct PublicationDefinition {
  // The bits of `actions`, which are stored.
  enum Action : uint8_t { kInsert = 1, kUpdate = 2, kDelete = 4, kTruncate = 8 };

  uint32_t actions = kInsert | kUpdate | kDelete | kTruncate;
  bool has_all_tables = false;
  // Can include dropped tables, whose OIDs are never reused.
  std::vector<uint32_t> table_oids{};
  // publish_via_partition_root.
  bool publishes_via_root = false;
  // By table OID. A table that is published whole has none.
  std::map<uint32_t, PublishedSubset> subsets{};

  bool operator==(const PublicationDefinition&) const = default;
};

// Its progress, and whether it is enabled, are in a proto::SubscriptionState, which no backup has.
struct SubscriptionDefinition {
  // Can contain a password.
  std::string connection_string;
  std::vector<std::string> publications{};
  // Empty for NONE.
  std::string slot_name{};
  bool disables_on_error = false;

  bool operator==(const SubscriptionDefinition&) const = default;
};

struct RoleListDefinition {
  // A proto::RoleList.
  std::string encoded_roles;

  bool operator==(const RoleListDefinition&) const = default;
};

using ObjectDefinition =
    std::variant<std::monostate, SequenceDefinition, ViewDefinition, IndexLocation, TypeEntry,
                 RoutineDefinition, RoleListDefinition, PublicationDefinition,
                 SubscriptionDefinition>;

}  // namespace tessera
