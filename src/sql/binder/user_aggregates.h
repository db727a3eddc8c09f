#pragma once

#include "sql/binder/routine_resolution.h"
#include "sql/parser/ast_schema_change.h"

// A user-defined aggregate is a function of array_agg(ROW(arguments)), which workers compute in
// parts.
namespace tessera {

// Adds the columns of the state and of the result to `entry`, which has its parameters.
void bind_aggregate_definition(const ast::AggregateDefinition& aggregate,
                               const BindingContext& context, RelationDescriptor& entry);

// Gives each untyped parameter among the arguments of `call` the type on which all `candidates`
// agree. ROW would make it text.
void infer_aggregate_parameters(StatementState& state, const ast::Expression& call,
                                RoutineList candidates);
// Returns the call of array_agg for `call`.
ast::Expression make_row_collection(const ast::Expression& call);
// `rows` is that call. Selects among `candidates` like bind_routine_call.
BoundRoutineCall bind_user_aggregate(StatementState& state, const ast::Expression& call,
                                     ExpressionPtr rows, RoutineList candidates);

}  // namespace tessera
