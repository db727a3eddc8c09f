#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace tessera {

class WindowBinder;

// What the expressions of one clause can contain.
struct ClauseRules {
  // The clause in error messages, such as "WHERE".
  std::string_view name;
  // Receives the calls that kAggregate nodes refer to. Null if aggregates are not allowed.
  std::vector<AggregateCall>* aggregates = nullptr;
  // Receives the calls that kSetReturningCall nodes refer to. Null if they are not allowed.
  std::vector<FunctionScanNode>* set_returning_calls = nullptr;
  // Null if window functions are not allowed.
  WindowBinder* windows = nullptr;
  bool allows_columns = true;
  bool allows_subqueries = true;
  // The result of a function such as json_to_record, from the column definition list.
  TypeId record_type = TypeId::kRecord;
  // The whole condition, if the clause is WHERE.
  const ast::Expression* condition = nullptr;
};

inline constexpr std::string_view kFromFunctionClause = "functions in FROM";

inline SqlError make_untyped_record_error(const ClauseRules& rules) {
  return {
      rules.name == kFromFunctionClause ? SqlState::kSyntaxError : SqlState::kFeatureNotSupported,
      R"(a column definition list is required for functions returning "record")"};
}

// Resolves the names and types in the expressions of one clause. All methods throw SqlError.
class ExpressionBinder {
 public:
  ExpressionBinder(StatementState& state, const Scope& scope, ClauseRules rules)
      : state_(state),
        builder_(state.builder),
        scope_(scope),
        rules_(rules),
        clause_conditional_depth_(state.builder.get_conditional_depth()) {}

  // The type of the result is kUnknown for a string literal, NULL or an untyped parameter.
  ExpressionPtr bind_expression(const ast::Expression& expression);
  ExpressionList bind_expressions(std::span<const ast::Expression> expressions);
  // The same, but `alias.*` and `(record).*` stand for their columns.
  ExpressionList bind_row_fields(std::span<const ast::Expression> expressions);
  // Returns the values of `arguments`, which can have names.
  ExpressionList bind_routine_arguments(std::span<const ast::Expression> arguments);
  // Binds the boolean argument of `construct`.
  ExpressionPtr bind_condition(const ast::Expression& expression, std::string_view construct);
  // Returns `container`, without its domain, after the partial `assignment`. If `value` is not
  // null, it replaces the value in `assignment`.
  ExpressionPtr bind_partial_assignment(const ast::Expression& assignment,
                                        const ExpressionPtr& container,
                                        const ExpressionPtr& value = nullptr);
  // Like list_field_names, for a `node` whose first argument has been bound to `record`.
  std::vector<std::string> list_operand_fields(const ast::Expression& node,
                                               const Expression& record);

 private:
  // Returns the field of `record` that is called `node.text`, or null.
  ExpressionPtr find_field(const ast::Expression& node, const ExpressionPtr& record);
  // Binds the qualified column `reference`, which is written as `node`, or else a function of its
  // row.
  ExpressionPtr bind_qualified_name(const ast::Expression& reference, const ast::Expression& node);
  // Binds `node` as a call of the function `node.text` with `argument`. Throws `error` if none
  // fits.
  ExpressionPtr bind_field_call(const ast::Expression& node, const ast::Expression& argument,
                                const SqlError& error);
  // A side of a comparison: the fields of a row constructor, or one scalar.
  struct Operand {
    ExpressionList fields;
    bool is_row = false;
  };

  // expression_binder.cpp
  ExpressionPtr bind_node(const ast::Expression& expression);
  ExpressionPtr bind_column(const ast::Expression& reference);
  ExpressionPtr bind_cast(const ast::Expression& cast);
  ExpressionPtr bind_connective(const ast::Expression& expression, ExpressionKind kind);
  ExpressionPtr bind_case(const ast::Expression& expression);
  ExpressionPtr bind_unified_list(const ast::Expression& expression, ExpressionKind kind,
                                  std::string_view construct);
  ExpressionPtr bind_nullif(const ast::Expression& expression);

  // bind_subquery.cpp
  ExpressionPtr bind_subquery(const ast::Expression& expression);
  // Returns the boolean that `select` must output for its test with IN, ANY or ALL.
  ExpressionPtr compare_with_subquery(const ast::Expression& expression, const BoundSelect& select,
                                      Correlation& correlation);

  // bind_predicate.cpp
  Operand bind_operand(const ast::Expression& expression);
  Operand convert_to_scalar(const Operand& operand);
  ExpressionPtr bind_operator(const ast::Expression& expression);
  ExpressionPtr compare_operands(std::string_view symbol, const Operand& left,
                                 const Operand& right);
  ExpressionPtr bind_null_test(const ast::Expression& expression);
  ExpressionPtr bind_boolean_test(const ast::Expression& expression);
  ExpressionPtr bind_distinct_test(const ast::Expression& expression);
  ExpressionPtr bind_between(const ast::Expression& expression);
  ExpressionPtr bind_in_list(const ast::Expression& expression);
  ExpressionPtr try_build_in_list(const ExpressionPtr& value, const ExpressionList& elements);
  // Returns the operator `=`, whose argument types are comparable with compare_values.
  static ResolvedFunction resolve_equality(DataType left, DataType right);

  // bind_function.cpp
  ExpressionPtr bind_function(const ast::Expression& call);
  ExpressionPtr bind_builtin_function(const ast::Expression& call);
  ExpressionList bind_builtin_arguments(const ast::Expression& call);
  ExpressionPtr bind_session_function(const ast::Expression& call);
  ExpressionPtr bind_value_function(const ast::Expression& function);

  // bind_user_function.cpp. Returns null if no stored routine has the name.
  ExpressionPtr try_bind_user_function(const ast::Expression& call);

  // bind_aggregate.cpp
  ExpressionPtr bind_aggregate(const ast::Expression& call);
  ExpressionPtr bind_grouping_call(const ast::Expression& call);
  ExpressionPtr bind_window_call(const ast::Expression& call);
  // `add_call` returns a reference to the result, of the given type, of an aggregate.
  ExpressionPtr bind_aggregate_call(
      const ast::Expression& call,
      absl::FunctionRef<ExpressionPtr(AggregateCall, DataType)> add_call);

  // bind_set_function.cpp
  ExpressionPtr bind_series(const ast::Expression& call);
  ExpressionPtr add_set_returning_call(FunctionScanNode call, TypeId result_type);

  // bind_array.cpp
  // `target` is the type that the constructor is cast to.
  ExpressionPtr bind_array(const ast::Expression& array, std::optional<DataType> target);
  ExpressionPtr bind_subscript(const ast::Expression& subscript);
  ExpressionList bind_subscripts(const ast::Expression& subscript, TypeId container_type);
  ExpressionList bind_jsonb_subscripts(const ast::Expression& subscript);
  ExpressionPtr bind_subscript_assignment(const ast::Expression& assignment,
                                          const ExpressionPtr& container,
                                          const ExpressionPtr& value);
  ExpressionPtr bind_array_comparison(const ast::Expression& comparison);

  // bind_assignment.cpp. Returns the replacement for the field or element `old_part`.
  ExpressionPtr bind_assigned_part(const ast::Expression& assignment, const ExpressionPtr& old_part,
                                   ExpressionPtr value);

  // bind_record.cpp
  ExpressionPtr bind_whole_row(std::string_view relation_name);
  ExpressionPtr bind_field(const ast::Expression& selection);

  StatementState& state_;
  ExpressionBuilder& builder_;
  const Scope& scope_;
  ClauseRules rules_;
  // Not 0 in a subquery of a CASE branch, for example.
  int clause_conditional_depth_;
  // The current expression is within an operand of OR.
  bool is_in_disjunction_ = false;
  // The latest scalar subquery that is compared with a row constructor.
  const ast::Expression* compared_subquery_ = nullptr;
};

// Whether `expression` is (record).*
inline bool is_field_expansion(const ast::Expression& expression) {
  return expression.kind == ast::ExpressionKind::kField && expression.text.empty();
}

// Returns the bound WHERE clause, or null without one.
ExpressionPtr bind_where(StatementState& state, const Scope& scope,
                         const std::optional<ast::Expression>& where);

}  // namespace tessera
