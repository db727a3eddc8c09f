#pragma once

#include <span>
#include <vector>

#include "sql/binder/binding_context.h"
#include "sql/binder/bound_statement.h"
#include "sql/binder/type_binder.h"
#include "sql/parser/ast.h"

// Resolves names and types. All functions throw SqlError. See sql/planner/planner.h for the
// meaning of the arguments.
namespace tessera {

BoundStatement bind_statement(const ast::Statement& statement, const BindingContext& context,
                              std::span<const DataType> declared_parameter_types,
                              bool allows_undeclared_parameters);

struct BoundCopy {
  BoundInsert insert;
  // The relation's column for each column of the CopySourceNode.
  std::vector<uint32_t> column_indexes;
};

BoundCopy bind_copy_from(const ast::CopyStatement& copy, const BindingContext& context);

BoundStatement bind_execute_arguments(const ast::ExecuteStatement& statement,
                                      std::span<const DataType> parameter_types,
                                      const BindingContext& context);

struct BoundCall {
  std::shared_ptr<const UserFunction> procedure;
  // A query whose only row has a value for each input parameter of the procedure.
  BoundStatement arguments;
  // For each parameter of the procedure, its argument without the name. Null for a default.
  std::vector<const ast::Expression*> argument_syntax;
};

// `candidates` are as for bind_routine_call.
BoundCall bind_call(const ast::CallStatement& call,
                    std::span<const std::shared_ptr<const RelationDescriptor>> candidates,
                    const BindingContext& context,
                    std::span<const DataType> declared_parameter_types,
                    bool allows_undeclared_parameters);

// Whether a call of `name` can have a meaning without a stored function.
bool is_builtin_function_name(std::span<const SessionFunctionDefinition> session_functions,
                              std::string_view name);

// Returns table[_column]_label. As in PostgreSQL, the longer name is shortened until it fits.
std::string join_name(std::string_view table, std::string_view column, std::string_view label);

}  // namespace tessera
