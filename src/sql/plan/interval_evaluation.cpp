#include "sql/plan/interval_evaluation.h"

#include <algorithm>
#include <array>
#include <optional>

#include "types/numeric.h"

namespace tessera {
namespace {

// Bounds the recursion, and the repeated searches for variable columns.
constexpr uint32_t kMaxConditionHeight = 32;

bool is_exact_number(TypeId type) { return is_integer_type(type) || type == TypeId::kNumeric; }

// These are linear in each argument, so their extremes are at the ends of the arguments' intervals.
bool is_linear_operator(const ScalarFunction& function) {
  return (function.name == "+" || function.name == "-" || function.name == "*") &&
         is_exact_number(function.result_type);
}

bool is_supported(const Expression& node, const std::vector<bool>& is_variable) {
  if (!uses_marked_column(node, is_variable)) return true;
  switch (node.kind) {
    case ExpressionKind::kColumn:
      return true;
    case ExpressionKind::kCast:
      if (!is_exact_number(node.cast.source.id)) return false;
      if (!is_exact_number(node.cast.target.id)) return false;
      break;
    case ExpressionKind::kCall:
      if (!is_linear_operator(*node.function) &&
          !(node.function->comparison && is_exact_number(node.function->argument_types[0]))) {
        return false;
      }
      break;
    case ExpressionKind::kIsNull:
      if (!is_exact_number(node.children[0]->type.id)) return false;
      break;
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
    case ExpressionKind::kNot:
      break;
    default:
      return false;
  }
  return std::ranges::all_of(
      node.children, [&](const ExpressionPtr& child) { return is_supported(*child, is_variable); });
}

// In this order, AND is the minimum and OR is the maximum.
enum Truth : uint8_t { kFalse, kNull, kTrue };

struct TruthInterval {
  Truth lowest;
  Truth highest;
};

// Both ends are NULL, or neither is.
struct NumberInterval {
  Value lowest;
  Value highest;
};

class IntervalEvaluator {
 public:
  IntervalEvaluator(const std::vector<bool>& is_variable, std::span<const Value> lowest,
                    std::span<const Value> highest, EvaluationContext& context)
      : is_variable_(is_variable), lowest_(lowest), highest_(highest), context_(context) {}

  TruthInterval evaluate_truth(const Expression& node) {
    if (!uses_marked_column(node, is_variable_)) {
      return make_certain_truth(evaluate_expression(node, lowest_, context_));
    }
    if (node.kind == ExpressionKind::kCall) return evaluate_comparison(node);
    if (node.kind == ExpressionKind::kIsNull) {
      return make_certain_truth(
          Value::from_bool(evaluate_number(*node.children[0]).lowest.is_null()));
    }
    TruthInterval result = evaluate_truth(*node.children[0]);
    if (node.kind == ExpressionKind::kNot) {
      return {static_cast<Truth>(kTrue - result.highest),
              static_cast<Truth>(kTrue - result.lowest)};
    }
    const bool is_conjunction = node.kind == ExpressionKind::kAnd;
    for (const ExpressionPtr& child : std::span(node.children).subspan(1)) {
      if (is_conjunction ? result.highest == kFalse : result.lowest == kTrue) break;
      const TruthInterval next = evaluate_truth(*child);
      result = is_conjunction ? TruthInterval{std::min(result.lowest, next.lowest),
                                              std::min(result.highest, next.highest)}
                              : TruthInterval{std::max(result.lowest, next.lowest),
                                              std::max(result.highest, next.highest)};
    }
    return result;
  }

  // An arithmetic operator had an infinite operand, for which the ends prove nothing.
  [[nodiscard]] bool is_inconclusive() const { return is_inconclusive_; }

 private:
  static TruthInterval make_certain_truth(const Value& value) {
    if (value.is_null()) return {kNull, kNull};
    const Truth truth = value.get_bool() ? kTrue : kFalse;
    return {truth, truth};
  }

  TruthInterval evaluate_comparison(const Expression& node) {
    const NumberInterval left = evaluate_number(*node.children[0]);
    const NumberInterval right = evaluate_number(*node.children[1]);
    if (left.lowest.is_null() || right.lowest.is_null()) return {kNull, kNull};
    const int min_order = std::clamp(compare_values(left.lowest, right.highest), -1, 1);
    const int max_order = std::clamp(compare_values(left.highest, right.lowest), -1, 1);
    TruthInterval result{kTrue, kFalse};
    for (int order = min_order; order <= max_order; ++order) {
      const Truth truth = test_comparison(*node.function->comparison, order) ? kTrue : kFalse;
      result = {std::min(result.lowest, truth), std::max(result.highest, truth)};
    }
    return result;
  }

  NumberInterval evaluate_number(const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) return {lowest_[node.index], highest_[node.index]};
    if (!uses_marked_column(node, is_variable_)) {
      const Value value = evaluate_expression(node, lowest_, context_);
      return {value, value};
    }
    const NumberInterval left = evaluate_number(*node.children[0]);
    if (node.kind == ExpressionKind::kCast) {
      return {apply_cast(node.cast, left.lowest, context_.functions),
              apply_cast(node.cast, left.highest, context_.functions)};
    }
    const NumberInterval right =
        node.children.size() == 2 ? evaluate_number(*node.children[1]) : left;
    if (left.lowest.is_null() || right.lowest.is_null()) return {};
    std::array<Value, 4> results;
    for (size_t index = 0; index < results.size(); ++index) {
      const Value arguments[] = {index % 2 == 0 ? left.lowest : left.highest,
                                 index / 2 == 0 ? right.lowest : right.highest};
      results[index] = node.function->implementation(
          std::span(arguments).first(node.children.size()), context_.functions);
      is_inconclusive_ |=
          results[index].get_kind() == ValueKind::kNumeric && !is_finite_numeric(results[index]);
    }
    const auto [lowest, highest] = std::ranges::minmax(results, is_value_less);
    return {lowest, highest};
  }

  const std::vector<bool>& is_variable_;
  std::span<const Value> lowest_;
  std::span<const Value> highest_;
  EvaluationContext& context_;
  bool is_inconclusive_ = false;
};

TruthInterval evaluate_condition(const Expression& condition, const std::vector<bool>& is_variable,
                                 std::span<const Value> lowest, std::span<const Value> highest,
                                 EvaluationContext& context) {
  constexpr TruthInterval kAnyResult{kFalse, kTrue};
  IntervalEvaluator evaluator(is_variable, lowest, highest, context);
  try {
    const TruthInterval result = evaluator.evaluate_truth(condition);
    return evaluator.is_inconclusive() ? kAnyResult : result;
  } catch (const SqlError&) {
    // The row that raises the error need not be a possible outcome.
    return kAnyResult;
  }
}

}  // namespace

bool uses_marked_column(const Expression& expression, const std::vector<bool>& is_marked) {
  if (!expression.contains_kind(ExpressionKind::kColumn)) return false;
  bool is_used = false;
  visit_expression(expression, [&](const Expression& node) {
    is_used |= node.kind == ExpressionKind::kColumn && node.index < is_marked.size() &&
               is_marked[node.index];
  });
  return is_used;
}

bool can_evaluate_intervals(const Expression& condition, const std::vector<bool>& is_variable) {
  return condition.height <= kMaxConditionHeight && condition.volatility != Volatility::kVolatile &&
         is_supported(condition, is_variable);
}

CheckOutcome evaluate_check_intervals(const Expression& condition,
                                      const std::vector<bool>& is_variable,
                                      std::span<const Value> lowest, std::span<const Value> highest,
                                      EvaluationContext& context) {
  const TruthInterval result = evaluate_condition(condition, is_variable, lowest, highest, context);
  if (result.lowest != kFalse) return CheckOutcome::kAlwaysPasses;
  return result.highest == kFalse ? CheckOutcome::kAlwaysFails : CheckOutcome::kAmbiguous;
}

bool is_true_for_intervals(const Expression& condition, const std::vector<bool>& is_variable,
                           std::span<const Value> lowest, std::span<const Value> highest,
                           EvaluationContext& context) {
  return evaluate_condition(condition, is_variable, lowest, highest, context).lowest == kTrue;
}

}  // namespace tessera
