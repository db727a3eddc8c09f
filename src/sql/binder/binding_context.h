#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"
#include "types/value_io.h"

namespace tessera {

// One overload of a session function. An argument of type kAny is passed without a cast, and a
// string literal is then a string of type kUnknown. CURRENT_USER, SESSION_USER, CURRENT_CATALOG
// and CURRENT_SCHEMA call "current_user", "session_user", "current_database" and "current_schema".
struct SessionFunctionDefinition : SessionFunction {
  // The overload of a sequence function for an OID. The other overload takes a name.
  bool takes_sequence_oid = false;
  // The nextval of an identity column, which needs no privilege. No statement can name it.
  bool is_identity_default = false;
};

// The session function that completes a value of an OID alias type or of its array; see
// types/oid_alias.h. The binder applies it to each such value that does not come from a catalog.
inline constexpr std::string_view kAliasResolverName = "tessera_resolve_oid_alias";

// The key under which a row is stored, and its shard. No column of a table can have these names.
inline constexpr std::string_view kRowKeyColumnName = "ctid";
inline constexpr std::string_view kRowShardColumnName = "cmin";

// A session function whose name has this prefix computes the array of results for the built-in
// set-returning function with the remaining name.
inline constexpr std::string_view kCatalogSetPrefix = "rows of ";

class StoredExpressionCache;
struct RelationUse;
struct RowSecurityRules;
class StatisticsSource;

inline std::span<const std::string> get_default_search_path() {
  static const std::string kSchemas[] = {"public"};
  return kSchemas;
}

// Everything that the meaning of a statement depends on.
struct BindingContext {
  // Those of ast::Statement::referenced_tables that exist, in any order. Null elements are
  // ignored.
  std::span<const std::shared_ptr<const RelationDescriptor>> tables;
  // The tables of schema pg_catalog. Only their names and columns matter.
  std::span<const std::shared_ptr<const RelationDescriptor>> virtual_tables;
  // They hide built-in functions of the same name. Plans point to the elements.
  std::span<const SessionFunctionDefinition> session_functions;
  // The session's settings, for date and time literals.
  FormatContext format_context;
  // Optional; see stored_expressions.h. Saves parsing and binding defaults and checks again.
  StoredExpressionCache* stored_expression_cache = nullptr;
  // The schemas for unqualified names, after pg_catalog.
  std::span<const std::string> search_path = get_default_search_path();
  // Optional; see relation_uses.h.
  std::vector<RelationUse>* relation_uses = nullptr;
  // Binds each subquery that would get BoundSubquery::is_joinable as a correlated one, which the
  // planner turns into a semi-join.
  bool joins_in_subqueries = false;
  // Optional; see planner/table_statistics.h. It affects only the speed of the plan.
  StatisticsSource* statistics = nullptr;
  // The statement restores a dump: see RoutedInsertNode::is_restore.
  bool is_restore = false;
  // Those of the running trigger. They hide tables, and are read like `virtual_tables`.
  std::span<const std::shared_ptr<const RelationDescriptor>> transition_tables{};
  // The indexes whose entries are newer than the transaction's snapshot. Only writes use them.
  std::span<const RelationId> unreadable_index_ids{};
  // Earlier versions of enums, whose labels the literals in the statement's own text have.
  std::span<const TypeId> literal_enum_types{};
  // For the statements that DDL composes: tables have the hidden columns kRowKeyColumnName and
  // kRowShardColumnName.
  bool exposes_row_keys = false;
  // The last value of INSERT ... SELECT is the row's key. The table has no primary key.
  bool assigns_row_keys = false;
  // Null if no policy applies; see row_security.h. The planner refuses a table with row security
  // unless this has been set.
  std::optional<const RowSecurityRules*> row_security{};
  // That of the database. kDefault sorts by bytes.
  Collation default_collation = Collation::kDefault;
};

}  // namespace tessera
