#pragma once

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"

namespace tessera {

// A stored routine with the actual types of one call.
struct UserFunction : SessionFunction {
  static constexpr uint32_t kId = UINT32_MAX;

  std::shared_ptr<const RelationDescriptor> routine;
  // With those of the output parameters.
  std::vector<DataType> parameter_types;
  // That of the result, or of each element of a set. A call returns a set as an array.
  DataType value_type;
  // The call has two more arguments: the LIMIT and the OFFSET of the reader of its set.
  bool has_row_limit = false;

  // A call of an aggregate gets an array with one record of arguments for each row. The parameters
  // of these expressions are the state and the fields of a record.
  struct Aggregation {
    ExpressionPtr initial_state;
    ExpressionPtr transition{};
    // Set if the transition function is strict, and the first row then gives the initial state.
    ExpressionPtr first_state{};
    // Rows with a NULL field are skipped.
    bool is_strict = false;
    ExpressionPtr result{};
  };
  std::optional<Aggregation> aggregation;
};

inline const UserFunction* find_user_function(const SessionFunction& function) {
  return function.id == UserFunction::kId ? static_cast<const UserFunction*>(&function) : nullptr;
}

// Whether `node` calls a volatile SQL function that returns a set. In a select list, PostgreSQL
// runs the last query of such a function only as far as the caller reads.
inline bool is_volatile_sql_set(const Expression& node) {
  if (!node.user_function || node.user_function->volatility != Volatility::kVolatile) return false;
  const RoutineDefinition& definition = node.user_function->routine->get_routine();
  return definition.returns_set && definition.language == RoutineDefinition::Language::kSql;
}

// Returns one of the stored functions that `root` calls, or null.
inline const UserFunction* find_user_call(const Expression& root) {
  const UserFunction* function = nullptr;
  visit_expression(root, [&](const Expression& node) {
    if (node.user_function) function = node.user_function.get();
  });
  return function;
}

}  // namespace tessera
