#pragma once

#include <memory>
#include <span>

#include "sql/binder/binding_context.h"
#include "sql/binder/stored_expressions.h"
#include "sql/parser/ast.h"
#include "sql/plan/plan.h"

// The entry points from syntax trees to plans. All functions are synchronous and throw SqlError.
// Results keep no reference to the syntax tree.
namespace tessera {

struct PlannedStatement {
  // Valid while the descriptors in StatementPlan::relations are current.
  std::shared_ptr<const StatementPlan> plan;
  // False if the plan contains a date or time literal that was interpreted with
  // BindingContext::format_context. The prepared statement that it was planned for can keep it, as
  // in PostgreSQL, but it must not enter a cache that is keyed by statement text.
  bool is_cacheable = true;
  // The result of derive_max_row_count for a query.
  uint64_t max_row_count = UINT64_MAX;
  // It is a query with a row for each selected row of one table, and an output can raise an error.
  bool has_fallible_outputs = false;
};

// Whether a statement can use parameters beyond the declared ones.
enum class ParameterPolicy : uint8_t {
  // For the simple query protocol: they give 42P02.
  kDeclaredOnly,
  // For Parse and PREPARE: their types are inferred.
  kInferUndeclared,
};

// Plans DECLARE CURSOR, or a statement for which is_plannable() holds. A parameter type of kUnknown
// is inferred. With `locks_on_demand`, a query locks rows and makes calls as they are read, like a
// cursor. `is_cursor` is as in StatementDefinition, and DECLARE CURSOR implies it.
PlannedStatement plan_statement(
    const ast::Statement& statement, const BindingContext& context,
    std::span<const DataType> declared_parameter_types = {},
    ParameterPolicy parameter_policy = ParameterPolicy::kInferUndeclared,
    bool locks_on_demand = false, bool is_cursor = false);

struct PlannedCopy {
  std::shared_ptr<const StatementPlan> plan;
  std::shared_ptr<const RelationDescriptor> relation;
  // For each value in a row of SessionServices::open_copy_source, its index in the relation's
  // columns. The value must have that column's type, typmod included.
  std::vector<uint32_t> column_indexes;
};

// Plans COPY FROM. Columns that are not listed get their defaults. Options are not examined.
// With `is_restore`, rows can have kMaxRestoredRowSize bytes.
PlannedCopy plan_copy_from(const ast::CopyStatement& statement, const BindingContext& context,
                           bool is_restore = false);

// Plans the arguments of EXECUTE as a query without parameters. Its only row has the values for
// `parameter_types`.
std::shared_ptr<const StatementPlan> plan_execute_arguments(
    const ast::ExecuteStatement& statement, std::span<const DataType> parameter_types,
    const BindingContext& context);

// Plans BoundCall::arguments.
std::shared_ptr<const StatementPlan> plan_call_arguments(BoundStatement arguments,
                                                         const BindingContext& context);

// Validates CREATE TABLE, except that the name is unused, and returns the descriptor. The caller
// sets `id`, `version` and `placement`.
RelationDescriptor build_relation_descriptor(const ast::CreateTableStatement& statement,
                                             const BindingContext& context);

// Resolves a type name, as for the parameters of PREPARE.
DataType resolve_type(const ast::TypeName& type_name);

}  // namespace tessera
