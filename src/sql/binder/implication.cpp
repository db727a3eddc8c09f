#include "sql/binder/implication.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "types/comparison.h"

namespace tessera {
namespace {

// Bounds the proof for long AND and OR lists, whose elements are compared pairwise.
constexpr uint64_t kMaxNodeCountProduct = uint64_t{1} << 22;

// The comparisons `operand` `kind` c, for one of `constants`.
struct ConstantTest {
  const Expression* operand = nullptr;
  ComparisonKind kind = ComparisonKind::kEqual;
  std::span<const ExpressionPtr> constants;
};

bool is_value(const ExpressionPtr& node) {
  return node->kind == ExpressionKind::kConstant && !node->value.is_null();
}

std::optional<ConstantTest> find_constant_test(const Expression& node) {
  const std::span<const ExpressionPtr> children = node.children;
  if (node.kind == ExpressionKind::kInList && absl::c_all_of(children.subspan(1), is_value)) {
    return ConstantTest{children[0].get(), ComparisonKind::kEqual, children.subspan(1)};
  }
  if (node.kind != ExpressionKind::kCall || !node.function->comparison) return std::nullopt;
  const ComparisonKind kind = *node.function->comparison;
  const TypeId left_type = children[0]->type.id;
  const TypeId right_type = children[1]->type.id;
  if (left_type != right_type && !(is_integer_type(left_type) && is_integer_type(right_type))) {
    return std::nullopt;
  }
  if (is_value(children[1])) return ConstantTest{children[0].get(), kind, children.last(1)};
  if (!is_value(children[0])) return std::nullopt;
  return ConstantTest{children[1].get(), swap_operands(kind), children.first(1)};
}

// Whether `kind` holds for a left operand that is less than, equal to or greater than the right.
bool accepts_order(ComparisonKind kind, int order) {
  using enum ComparisonKind;
  if (order == 0) return kind == kEqual || kind == kLessOrEqual || kind == kGreaterOrEqual;
  return kind == kNotEqual || (order < 0 ? kind == kLess || kind == kLessOrEqual
                                         : kind == kGreater || kind == kGreaterOrEqual);
}

// Whether x `known` a implies x `required` b, where `order` compares a with b.
bool implies_comparison(ComparisonKind known, ComparisonKind required, int order) {
  for (const int known_order : {-1, 0, 1}) {
    if (!accepts_order(known, known_order)) continue;
    // If x and b are on the same side of a, they can be in any order.
    if (known_order * order < 0) return false;
    if (!accepts_order(required, known_order + order)) return false;
  }
  return true;
}

bool implies_test(const ConstantTest& known, const ConstantTest& required) {
  return are_expressions_equal(*known.operand, *required.operand) &&
         absl::c_all_of(known.constants, [&](const ExpressionPtr& left) {
           return absl::c_any_of(required.constants, [&](const ExpressionPtr& right) {
             const auto order = compare_values(left->value, right->value);
             return implies_comparison(known.kind, required.kind, (order > 0) - (order < 0));
           });
         });
}

// Whether `node` is not TRUE if `operand` is NULL.
bool rejects_null(const Expression& node, const Expression& operand) {
  const auto is_operand = [&](const ExpressionPtr& child) {
    const Expression* inner = child.get();
    while (inner->kind == ExpressionKind::kCast && !are_expressions_equal(*inner, operand)) {
      inner = inner->children[0].get();
    }
    return are_expressions_equal(*inner, operand);
  };
  if (node.kind == ExpressionKind::kInList) return is_operand(node.children[0]);
  return node.kind == ExpressionKind::kCall && node.function->comparison &&
         absl::c_any_of(node.children, is_operand);
}

// Returns x and the value that `node` requires of it, for the forms x, NOT x, x = c and x <> c.
std::pair<const Expression*, bool> split_boolean_test(const Expression& node) {
  if (node.kind == ExpressionKind::kNot) {
    const auto [operand, value] = split_boolean_test(*node.children[0]);
    return {operand, !value};
  }
  const auto test = node.kind == ExpressionKind::kCall ? find_constant_test(node) : std::nullopt;
  if (!test || test->operand->type.id != TypeId::kBool ||
      (test->kind != ComparisonKind::kEqual && test->kind != ComparisonKind::kNotEqual)) {
    return {&node, true};
  }
  return {test->operand,
          test->constants[0]->value.get_bool() == (test->kind == ComparisonKind::kEqual)};
}

bool implies_node(const Expression& condition, const Expression& predicate) {
  const auto is_implied = [&](const ExpressionPtr& part) { return implies_node(condition, *part); };
  const auto implies = [&](const ExpressionPtr& part) { return implies_node(*part, predicate); };
  if (are_expressions_equal(condition, predicate)) return true;
  if (predicate.kind == ExpressionKind::kAnd) return absl::c_all_of(predicate.children, is_implied);
  if (condition.kind == ExpressionKind::kOr) return absl::c_all_of(condition.children, implies);
  if (condition.kind == ExpressionKind::kAnd) return absl::c_any_of(condition.children, implies);
  if (predicate.kind == ExpressionKind::kOr) return absl::c_any_of(predicate.children, is_implied);
  if (predicate.kind == ExpressionKind::kNot &&
      predicate.children[0]->kind == ExpressionKind::kIsNull) {
    return rejects_null(condition, *predicate.children[0]->children[0]);
  }
  const auto [known_operand, known_value] = split_boolean_test(condition);
  const auto [required_operand, required_value] = split_boolean_test(predicate);
  if (known_value == required_value && are_expressions_equal(*known_operand, *required_operand))
    return true;
  const auto known = find_constant_test(condition);
  const auto required = find_constant_test(predicate);
  return known && required && implies_test(*known, *required);
}

// Returns the constant that a conjunct of `predicate` equates with `operand`, or null.
ExpressionPtr find_required_constant(const Expression& predicate, const Expression& operand) {
  if (predicate.kind == ExpressionKind::kAnd) {
    for (const ExpressionPtr& conjunct : predicate.children) {
      if (ExpressionPtr constant = find_required_constant(*conjunct, operand)) return constant;
    }
  }
  if (const auto [tested, value] = split_boolean_test(predicate);
      are_expressions_equal(*tested, operand))
    return make_constant(Value::from_bool(value), TypeId::kBool);
  const auto test = find_constant_test(predicate);
  const bool is_match = test && test->kind == ComparisonKind::kEqual &&
                        test->constants.size() == 1 &&
                        are_expressions_equal(*test->operand, operand);
  return is_match ? test->constants[0] : nullptr;
}

bool is_parameter(const Expression& node) {
  return node.kind == ExpressionKind::kParameter ||
         (node.kind == ExpressionKind::kCast && is_parameter(*node.children[0]));
}

}  // namespace

ComparisonKind swap_operands(ComparisonKind comparison) {
  switch (comparison) {
    case ComparisonKind::kLess:
      return ComparisonKind::kGreater;
    case ComparisonKind::kLessOrEqual:
      return ComparisonKind::kGreaterOrEqual;
    case ComparisonKind::kGreater:
      return ComparisonKind::kLess;
    case ComparisonKind::kGreaterOrEqual:
      return ComparisonKind::kLessOrEqual;
    default:
      return comparison;
  }
}

bool implies_predicate(const ExpressionPtr& condition, const ExpressionPtr& predicate) {
  if (!predicate) return true;
  return condition &&
         uint64_t{condition->node_count} * predicate->node_count <= kMaxNodeCountProduct &&
         implies_node(*condition, *predicate);
}

ExpressionPtr substitute_parameters(const ExpressionPtr& condition, const Expression& predicate,
                                    std::vector<ExpressionList>& assumptions) {
  ExpressionList children = condition->children;
  if (condition->kind == ExpressionKind::kAnd) {
    for (ExpressionPtr& child : children)
      child = substitute_parameters(child, predicate, assumptions);
    return make_expression(ExpressionKind::kAnd, TypeId::kBool, std::move(children));
  }
  if (condition->kind != ExpressionKind::kCall ||
      condition->function->comparison != ComparisonKind::kEqual)
    return condition;
  const size_t index = is_parameter(*children[0]) ? 0 : 1;
  const ExpressionPtr constant = find_required_constant(predicate, *children[1 - index]);
  if (!constant || !is_parameter(*children[index])) return condition;
  assumptions.push_back({std::exchange(children[index], constant), constant});
  return make_call(*condition->function, std::move(children), TypeId::kBool);
}

}  // namespace tessera
