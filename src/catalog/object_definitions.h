#pragma once

#include <cstdint>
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

// A relation in a FROM clause of a view. The names that it and its columns had when the view was
// defined remain their names within the query, which therefore never changes.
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

  bool operator==(const ViewDefinition&) const = default;
};

// A secondary index or a primary key. Its IndexDescriptor is in the table, whose writers need it.
struct IndexLocation {
  uint32_t table_oid = 0;

  bool operator==(const IndexLocation&) const = default;
};

// A user's type. The registry of types/defined_types.h has its details.
struct TypeEntry {
  TypeId type = TypeId::kNone;

  bool operator==(const TypeEntry&) const = default;
};

// The `columns` of its descriptor are the parameters, whose names can be empty.
struct RoutineDefinition {
  // The characters of pg_proc.proargmodes.
  static constexpr char kInMode = 'i';
  static constexpr char kOutMode = 'o';
  static constexpr char kInOutMode = 'b';

  // pg_proc.prokind.
  char kind = 'p';
  // One character for each parameter.
  std::string parameter_modes{};
  // This many parameters at the end have a default. An empty default expression is NULL.
  uint32_t default_count = 0;
  // PL/pgSQL.
  std::string body{};

  bool operator==(const RoutineDefinition&) const = default;

  [[nodiscard]] bool is_input(size_t index) const { return parameter_modes[index] != kOutMode; }
  [[nodiscard]] bool is_output(size_t index) const { return parameter_modes[index] != kInMode; }
  [[nodiscard]] bool has_default(size_t index) const {
    return index + default_count >= parameter_modes.size();
  }
};

struct RoleListDefinition {
  // A proto::RoleList.
  std::string encoded_roles;

  bool operator==(const RoleListDefinition&) const = default;
};

using ObjectDefinition =
    std::variant<std::monostate, SequenceDefinition, ViewDefinition, IndexLocation, TypeEntry,
                 RoutineDefinition, RoleListDefinition>;

}  // namespace tessera
