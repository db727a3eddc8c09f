#include "sql/plan/expression.h"

#include <algorithm>
#include <utility>

#include "common/allocation_tracking.h"
#include "common/sql_error.h"
#include "common/stack_depth.h"
#include "sql/plan/evaluator.h"
#include "sql/plan/user_function.h"
#include "types/defined_types.h"

namespace tessera {

namespace {

// Whether `node` is a kSubplan whose `value` identifies the copies of its subquery.
bool has_subquery_identity(const Expression& node) {
  return node.kind == ExpressionKind::kSubplan && !node.value.is_null() &&
         node.value.get_kind() != ValueKind::kBool;
}

Volatility get_node_volatility(const Expression& node) {
  switch (node.kind) {
    case ExpressionKind::kSubplan:
      // `value` is TRUE if the subquery has side effects.
      return !has_subquery_identity(node) && node.value.is_true() ? Volatility::kVolatile
                                                                  : Volatility::kStable;
    case ExpressionKind::kParameter:
    case ExpressionKind::kVariable:
    case ExpressionKind::kSubquery:
    case ExpressionKind::kInSubquery:
      return Volatility::kStable;
    case ExpressionKind::kCall:
    case ExpressionKind::kArrayComparison:
      return node.function->volatility;
    case ExpressionKind::kCast:
      return node.cast.volatility;
    case ExpressionKind::kSessionCall:
      return std::max(node.session_function->volatility, Volatility::kStable);
    default:
      return Volatility::kImmutable;
  }
}

Row sort_list_constants(const Expression& node) {
  Row constants;
  for (const ExpressionPtr& child : std::span(node.children).subspan(1)) {
    const Expression* element = child.get();
    while (element->kind == ExpressionKind::kCast && element->cast.is_identity()) {
      element = element->children[0].get();
    }
    if (element->kind != ExpressionKind::kConstant) return {};
    constants.push_back(element->value);
  }
  std::ranges::sort(constants, is_value_less);
  return constants;
}

}  // namespace

ExpressionPtr make_expression(Expression node) {
  check_stack_depth();
  check_allocations();
  node.kind_mask = 1U << static_cast<int>(node.kind);
  node.height = 1;
  node.volatility = get_node_volatility(node);
  node.free_let_depth = node.kind == ExpressionKind::kLetValue ? node.index + 1 : 0;
  uint64_t node_count = 1;
  for (size_t index = 0; index < node.children.size(); ++index) {
    const Expression& child = *node.children[index];
    node.kind_mask |= child.kind_mask;
    node.height = std::max(node.height, child.height + 1);
    node.volatility = std::max(node.volatility, child.volatility);
    const bool is_let_body = node.is_let_body(index);
    node.free_let_depth =
        std::max<int>(node.free_let_depth, child.free_let_depth - (is_let_body ? 1 : 0));
    if (node.kind == ExpressionKind::kLet ? is_let_body : node.kind != ExpressionKind::kSubplan)
      node.type = inherit_collation(node.type, child.type);
    node_count += child.node_count;
  }
  if (node.height > kMaxExpressionHeight || node_count > kMaxExpressionNodeCount) {
    throw SqlError(SqlState::kStatementTooComplex, "expression is too complex")
        .with_detail(fmt::format("It has {} levels and {} nodes; the limits are {} and {}.",
                                 node.height, node_count, kMaxExpressionHeight,
                                 kMaxExpressionNodeCount));
  }
  node.node_count = node_count;
  if (node.kind == ExpressionKind::kInList) node.sorted_constants = sort_list_constants(node);
  return std::make_shared<const Expression>(std::move(node));
}

ExpressionPtr make_expression(ExpressionKind kind, DataType type, ExpressionList children,
                              uint32_t index) {
  return make_expression(
      {.kind = kind, .type = type, .index = index, .children = std::move(children)});
}

ExpressionPtr make_constant(Value value, DataType type) {
  return make_expression(
      {.kind = ExpressionKind::kConstant, .type = type, .value = std::move(value)});
}

ExpressionPtr make_column(uint32_t index, DataType type) {
  return make_expression(ExpressionKind::kColumn, type, {}, index);
}

ExpressionPtr make_parameter(uint32_t index, DataType type) {
  return make_expression(ExpressionKind::kParameter, type, {}, index);
}

ExpressionPtr make_call(const ScalarFunction& function, ExpressionList arguments) {
  return make_call(function, std::move(arguments), function.result_type);
}

ExpressionPtr make_call(const ScalarFunction& function, ExpressionList arguments, DataType type) {
  return make_expression({.kind = ExpressionKind::kCall,
                          .type = type,
                          .children = std::move(arguments),
                          .function = &function});
}

ExpressionPtr make_session_call(const SessionFunction& function, ExpressionList arguments) {
  return make_expression({.kind = ExpressionKind::kSessionCall,
                          .type = function.result_fields.empty()
                                      ? function.result_type
                                      : intern_record_type(function.result_fields),
                          .children = std::move(arguments),
                          .session_function = &function});
}

ExpressionPtr make_cast(const Cast& cast, ExpressionPtr operand) {
  return make_expression({.kind = ExpressionKind::kCast,
                          .type = cast.target,
                          .children = {std::move(operand)},
                          .cast = cast});
}

ExpressionPtr make_conjunction(ExpressionList conditions) {
  if (conditions.empty()) return nullptr;
  if (conditions.size() == 1) return std::move(conditions[0]);
  return make_expression(ExpressionKind::kAnd, TypeId::kBool, std::move(conditions));
}

bool are_expressions_equal(const Expression& left, const Expression& right) {
  if (&left == &right) return true;
  // An explicit cast truncates to its type modifier, and any other cast fails instead.
  const auto is_truncating = [](const Cast& cast) {
    return cast.context == CastContext::kExplicit && cast.target.typmod != kNoTypmod;
  };
  return left.kind == right.kind && left.node_count == right.node_count &&
         left.type == right.type && (left.index == right.index || has_subquery_identity(left)) &&
         left.value == right.value && left.function == right.function &&
         (left.session_function == right.session_function ||
          (left.user_function && right.user_function &&
           left.user_function->routine->oid == right.user_function->routine->oid)) &&
         is_truncating(left.cast) == is_truncating(right.cast) &&
         std::ranges::equal(left.children, right.children,
                            [](const ExpressionPtr& left_child, const ExpressionPtr& right_child) {
                              return are_expressions_equal(*left_child, *right_child);
                            });
}

void visit_expression(const Expression& root, absl::FunctionRef<void(const Expression&)> visitor) {
  visitor(root);
  for (const ExpressionPtr& child : root.children) visit_expression(*child, visitor);
}

ExpressionPtr rewrite_expression(const ExpressionPtr& root,
                                 absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> rewriter) {
  if (ExpressionPtr replacement = rewriter(root)) return replacement;
  ExpressionList children;
  children.reserve(root->children.size());
  for (const ExpressionPtr& child : root->children) {
    children.push_back(rewrite_expression(child, rewriter));
  }
  if (children == root->children) return root;
  // On the heap, to keep the frames of this recursion small.
  auto copy = std::make_unique<Expression>(*root);
  copy->children = std::move(children);
  return make_expression(std::move(*copy));
}

}  // namespace tessera
