#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/functions/casts.h"
#include "sql/functions/function.h"
#include "types/data_type.h"
#include "types/value.h"

namespace tessera {

// How a session function uses the state through which the calls of one statement can affect each
// other.
enum class StateAccess : uint8_t {
  // It can read any sequence, setting or table, and if it is volatile, change them.
  kOpaque,
  // It uses no sequence and changes no setting. If it is stable, it can read settings.
  kNone,
  kReadsSequence,
  // nextval, whose calls for many rows can be batched.
  kAdvancesSequence,
  kSetsSequence,
  // set_config. The first argument is the name of the setting.
  kChangesSetting,
};

// A function that needs the session or the cluster, such as pg_sleep. The coordinator defines the
// instances, which live as long as the process, and runs them in SessionServices::call_function.
struct SessionFunction : FunctionSignature {
  // Chosen by the coordinator, for its own dispatch.
  uint32_t id = 0;
  // If an argument is NULL, the result is NULL and the function is not called.
  bool is_strict = true;
  // kStable or kVolatile.
  Volatility volatility = Volatility::kVolatile;
  StateAccess state_access = StateAccess::kOpaque;
  // A call leaves work that must precede the commit.
  bool has_commit_work = false;
};

// The numbers are stored (expression.proto). Operands that are "comparable" have the same type, or
// all have integer types, and are compared with compare_values.
enum class ExpressionKind : uint8_t {
  // `value`.
  kConstant = 0,
  // Column `index` of the input row.
  kColumn = 1,
  // Statement parameter `index`, from 0.
  kParameter = 2,
  // `function`(children...), which includes operators.
  kCall = 3,
  // `cast` of children[0].
  kCast = 4,
  // Any number of children, evaluated lazily from left to right.
  kAnd = 5,
  kOr = 6,
  kNot = 7,
  // children[0] IS NULL, IS TRUE, IS FALSE. Wrap in kNot for IS NOT.
  kIsNull = 8,
  kIsTrue = 9,
  kIsFalse = 10,
  // children[0] IS DISTINCT FROM children[1]; comparable.
  kIsDistinct = 11,
  // Pairs of condition and result, then the ELSE result (a NULL constant if omitted). Lazy.
  kCase = 12,
  // Lazy.
  kCoalesce = 13,
  // children[0] IN (the other children); comparable. Wrap in kNot for NOT IN.
  kInList = 14,
  // Comparable children.
  kGreatest = 15,
  kLeast = 16,
  // Evaluates children[0] once and returns children[1], in which kLetValue is that value (of the
  // innermost kLet). CASE x WHEN 1 ... is let(x, case(let_value = 1, ...)), and NULLIF(a, b) is
  // let(a, case(let_value = b, NULL, let_value)).
  kLet = 17,
  // `index` is the number of enclosing kLets to skip.
  kLetValue = 18,
  // The result of the scalar or EXISTS subquery StatementDefinition::subqueries[index].
  kSubquery = 19,
  // children[0] IN (StatementDefinition::subqueries[index]); comparable with its only column.
  kInSubquery = 20,
  // `session_function`(children...).
  kSessionCall = 21,
  // The binder's reference to its aggregate call `index`. The planner replaces it with a kColumn.
  kAggregate = 22,
  // EvaluationContext::variables[index]: a value from the current row of an enclosing query.
  kVariable = 23,
  // The result of the correlated subquery StatementDefinition::subqueries[index], with one child
  // for each of its variables. Like a session call, it suspends the evaluation.
  kSubplan = 24,
  // The binder's references to its window call `index` and to its set-returning call `index`. The
  // planner replaces them with kColumns.
  kWindowCall = 25,
  kSetReturningCall = 26,
  // children[0] `function` ANY (the array children[1]), or ALL if `index` is 1.
  kArrayComparison = 27,
  // The array children[0] with each element replaced by children[1], which is like the body of a
  // kLet of that element.
  kMapArray = 28,
};

struct Expression;
struct UserFunction;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;

// Limits of one expression, with a shared subtree counted once per use. The height allows for the
// casts and rewrites that the binder adds to each level that the parser accepts.
inline constexpr uint32_t kMaxExpressionHeight = 5000;
inline constexpr uint32_t kMaxExpressionNodeCount = 1U << 22;

// An immutable, typed expression node. Subtrees can be shared. Create nodes with the functions
// below, which throw 54001 beyond the limits.
struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  DataType type;
  uint32_t index = 0;
  ExpressionList children;
  Value value;
  const ScalarFunction* function = nullptr;
  const SessionFunction* session_function = nullptr;
  // Owns `session_function` if that is a stored function: see user_function.h.
  std::shared_ptr<const UserFunction> user_function{};
  Cast cast;
  // The binder has folded or expanded a construct that PostgreSQL keeps until the execution; see
  // constant_operands.h.
  bool is_runtime_result = false;

  // make_expression derives the rest from the whole subtree.
  // Bit k is set if a node has ExpressionKind k.
  uint32_t kind_mask = 0;
  uint32_t height = 0;
  uint32_t node_count = 0;
  // The maximum over all nodes. Parameters and subqueries are kStable; columns are kImmutable.
  Volatility volatility = Volatility::kImmutable;
  // The number of kLets around the subtree that its kLetValues require.
  uint16_t free_let_depth = 0;
  // For a kInList of constants only: the constants in compare_values order.
  Row sorted_constants;

  [[nodiscard]] bool is_let_body(size_t child_index) const {
    return child_index == 1 && (kind == ExpressionKind::kLet || kind == ExpressionKind::kMapArray);
  }
  [[nodiscard]] bool contains_kind(ExpressionKind node_kind) const {
    return ((kind_mask >> static_cast<int>(node_kind)) & 1) != 0;
  }
  // Whether it needs evaluate_session_expression.
  [[nodiscard]] bool can_suspend() const {
    return contains_kind(ExpressionKind::kSessionCall) || contains_kind(ExpressionKind::kSubplan);
  }
  // Whether every evaluation within one execution of an operator has the same result.
  [[nodiscard]] bool is_row_independent() const {
    return volatility != Volatility::kVolatile && !contains_kind(ExpressionKind::kColumn) &&
           !contains_kind(ExpressionKind::kAggregate) && !contains_kind(ExpressionKind::kSubplan) &&
           !contains_kind(ExpressionKind::kWindowCall) &&
           !contains_kind(ExpressionKind::kSetReturningCall) && free_let_depth == 0;
  }
};

// Computes the derived fields of `node`.
ExpressionPtr make_expression(Expression node);
// For the kinds that need nothing but `children` and `index`.
ExpressionPtr make_expression(ExpressionKind kind, DataType type, ExpressionList children = {},
                              uint32_t index = 0);
ExpressionPtr make_constant(Value value, DataType type);
ExpressionPtr make_column(uint32_t index, DataType type);
ExpressionPtr make_parameter(uint32_t index, DataType type);
ExpressionPtr make_call(const ScalarFunction& function, ExpressionList arguments);
// For a polymorphic or internal function.
ExpressionPtr make_call(const ScalarFunction& function, ExpressionList arguments, DataType type);
ExpressionPtr make_session_call(const SessionFunction& function, ExpressionList arguments);
// Always returns a kCast node, also for an identity cast, which costs almost nothing to evaluate.
ExpressionPtr make_cast(const Cast& cast, ExpressionPtr operand);
// Returns null for no conditions, the condition for one, and otherwise their kAnd.
ExpressionPtr make_conjunction(ExpressionList conditions);

// Structural equality, as for matching an expression with a GROUP BY key.
bool are_expressions_equal(const Expression& left, const Expression& right);

// Calls `visitor` for every node, parents first.
void visit_expression(const Expression& root, absl::FunctionRef<void(const Expression&)> visitor);

// Calls `rewriter` for each node, parents first. A result other than null replaces that subtree,
// whose children are then not visited. Unchanged subtrees are shared with `root`.
ExpressionPtr rewrite_expression(const ExpressionPtr& root,
                                 absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> rewriter);

// Evaluates an expression without columns, parameters, subqueries, session calls and aggregates,
// for constant folding. Throws SqlError.
Value evaluate_constant_expression(const Expression& expression, FunctionContext& context);

}  // namespace tessera
