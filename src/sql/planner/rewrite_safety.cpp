#include "sql/planner/rewrite_safety.h"

#include <absl/algorithm/container.h>

#include "sql/functions/internal_functions.h"
#include "sql/plan/plan_traversal.h"
#include "sql/planner/conditions.h"

namespace tessera {
namespace {

// Whether the function of `call` has a result for all arguments that it can get.
bool is_total_function(const Expression& call) {
  const std::string_view name = call.function->name;
  if (call.kind == ExpressionKind::kCall && (name.starts_with("~~") || name.starts_with("!~~"))) {
    const Expression& pattern = *call.children[1];
    return pattern.kind == ExpressionKind::kConstant &&
           (pattern.value.is_null() || !pattern.value.get_string().ends_with('\\'));
  }
  return call.function->comparison || name == kDateAsTimestamp || name == kDateAsTimestamptz ||
         name == "lower" || name == "upper";
}

bool is_total_cast(const Cast& cast) {
  return cast.is_identity() ||
         (is_integer_type(cast.source.id) && cast.target.typmod == kNoTypmod &&
          (cast.target.id == TypeId::kNumeric || cast.target.id == TypeId::kText));
}

bool is_unordered_source(const BoundSource& source, const PlanningContext& context) {
  const auto test_select = [&](const BoundSelect& select) { return is_unordered(select, context); };
  return std::visit(
      Overloaded{
          [](const BoundTable& /*table*/) { return true; },
          [](const VirtualTableNode& /*table*/) { return true; },
          [&](const std::unique_ptr<BoundSelect>& select) { return test_select(*select); },
          [&](const std::unique_ptr<BoundJoin>& join) {
            return is_unordered_source(join->left.source, context) &&
                   is_unordered_source(join->right.source, context);
          },
          [&](const CteScanNode& scan) { return context.cte_uses[scan.cte_index].is_unordered; },
          [](const auto& /*other*/) { return false; },
      },
      source);
}

// Whether it is irrelevant which of several equal values of `expression` an operator keeps.
bool has_identical_ties(const ExpressionPtr& expression) {
  const DataType type = expression->type;
  return has_unique_representation(type.id) ||
         ((type.id == TypeId::kNumeric || type.id == TypeId::kBpchar) && type.typmod != kNoTypmod);
}

// The rounding of a sum of floats depends on the order too.
bool is_order_independent(const AggregateFunction& function, const ExpressionList& arguments) {
  if (function.name == "min" || function.name == "max")
    return absl::c_all_of(arguments, has_identical_ties);
  const auto is_float = [](TypeId type) {
    return type == TypeId::kFloat4 || type == TypeId::kFloat8;
  };
  return !function.depends_on_order && absl::c_none_of(function.state_types, is_float);
}

// Whether the result of `call` is the same for every order of the peers in `window`.
bool ignores_peer_order(const WindowNode& window, const WindowCall& call) {
  using enum WindowFunction;
  if (call.function != kAggregate)
    return absl::c_linear_search(std::array{kRank, kDenseRank, kPercentRank, kCumeDist},
                                 call.function);
  return window.frame.mode != WindowFrame::Mode::kRows &&
         is_order_independent(*call.aggregate, call.arguments);
}

bool is_order_independent(const PlanOperation& operation) {
  if (const auto* window = std::get_if<WindowNode>(&operation)) {
    return absl::c_all_of(
        window->calls, [&](const WindowCall& call) { return ignores_peer_order(*window, call); });
  }
  const auto* grouping = std::get_if<AggregateNode>(&operation);
  if (grouping == nullptr) return !std::holds_alternative<LimitNode>(operation);
  if (!absl::c_all_of(grouping->group_keys, has_identical_ties)) return false;
  return absl::c_all_of(grouping->aggregates, [](const AggregateCall& call) {
    return call.function == nullptr || is_order_independent(*call.function, call.arguments);
  });
}

}  // namespace

bool ignores_input_order(const AggregateCall& call) {
  constexpr std::string_view kNames[] = {"count", "sum",      "avg",    "min",
                                         "max",   "bool_and", "bool_or"};
  return absl::c_linear_search(kNames, call.function->name);
}

bool has_unique_representation(TypeId type) {
  const ValueKind kind = get_value_kind(type);
  return kind == ValueKind::kBool || kind == ValueKind::kInteger || kind == ValueKind::kString;
}

bool has_repeatable_rows(const PlanNode& node, const PlanningContext& context) {
  bool is_repeatable = is_order_independent(node.operation);
  // DISTINCT ON keeps any one of the rows that tie.
  if (const auto* distinct = std::get_if<DistinctNode>(&node.operation)) {
    is_repeatable = distinct->keys.size() >= count_output_columns(node) &&
                    absl::c_all_of(distinct->keys, has_identical_ties);
  }
  PlanOperation operation = node.operation;
  for_each_expression(operation, [&](const ExpressionPtr& expression) {
    is_repeatable &= expression->volatility != Volatility::kVolatile;
    visit_expression(*expression, [&](const Expression& operand) {
      if (operand.kind == ExpressionKind::kSubplan)
        is_repeatable &= !context.subqueries[operand.index].is_volatile;
    });
  });
  return is_repeatable && absl::c_all_of(node.inputs, [&](const PlanNodePtr& input) {
           return has_repeatable_rows(*input, context);
         });
}

bool cannot_fail(const ExpressionPtr& expression) {
  using enum ExpressionKind;
  switch (expression->kind) {
    case kCall:
    case kArrayComparison:
      if (!is_total_function(*expression)) return false;
      break;
    case kCast:
      if (!is_total_cast(expression->cast)) return false;
      break;
    case kColumn:
    case kConstant:
    case kParameter:
    case kVariable:
    case kAnd:
    case kOr:
    case kNot:
    case kIsNull:
    case kIsTrue:
    case kIsFalse:
    case kIsDistinct:
    case kInList:
    case kCase:
    case kCoalesce:
    case kGreatest:
    case kLeast:
      break;
    default:
      return false;
  }
  return absl::c_all_of(expression->children, cannot_fail);
}

bool is_safe_filter(const ExpressionPtr& condition) {
  return is_movable(*condition) && !condition->contains_kind(ExpressionKind::kVariable) &&
         cannot_fail(rewrite_expression(condition, [](const ExpressionPtr& node) -> ExpressionPtr {
           const bool is_time = node->type.id == TypeId::kTimestamptz ||
                                node->type.id == TypeId::kTimestamp ||
                                node->type.id == TypeId::kDate;
           return is_time && node->is_row_independent() ? make_constant({}, node->type) : nullptr;
         }));
}

bool is_unordered(const BoundSelect& select, const PlanningContext& context) {
  return select.order_by.empty() && select.windows.empty() && select.set_returning_calls.empty() &&
         absl::c_none_of(select.outputs,
                         [](const ExpressionPtr& output) {
                           return output->volatility == Volatility::kVolatile;
                         }) &&
         is_unordered_source(select.source, context);
}

bool can_reorder_rows(const BoundSelect& select, const BoundSource& source,
                      const PlanningContext& context) {
  if (is_unordered_source(source, context)) return true;
  if (select.presorted_key_count > 0 || select.streams_sorted_source) return false;
  if (!select.grouping) return has_row_per_source_row(select) && !select.order_by.empty();
  return (select.grouping->group_keys.empty() || !select.order_by.empty()) &&
         absl::c_all_of(select.grouping->aggregates, ignores_input_order);
}

}  // namespace tessera
