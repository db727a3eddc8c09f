#include "sql/plan/membership_index.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "sql/plan/evaluator.h"

namespace tessera {
namespace {

// Each combination of NULL operands needs its own sort order.
constexpr size_t kMaxOperandCount = 8;

const Expression& skip_implicit_casts(const Expression& expression) {
  const bool is_implicit =
      expression.kind == ExpressionKind::kCast &&
      (expression.cast.is_identity() || expression.cast.context == CastContext::kImplicit);
  return is_implicit ? skip_implicit_casts(*expression.children[0]) : expression;
}

bool is_fixed_value(const ExpressionPtr& expression) {
  const ExpressionKind kind = skip_implicit_casts(*expression).kind;
  return kind == ExpressionKind::kConstant || kind == ExpressionKind::kParameter;
}

// The comparisons of one branch of a kOr.
std::span<const ExpressionPtr> list_comparisons(const ExpressionPtr& branch) {
  return branch->kind == ExpressionKind::kAnd ? std::span(branch->children) : std::span(&branch, 1);
}

bool is_equality_with_value(const ExpressionPtr& comparison) {
  return comparison->kind == ExpressionKind::kCall &&
         comparison->function->comparison == ComparisonKind::kEqual &&
         is_fixed_value(comparison->children[1]);
}

// Returns nothing unless all branches compare the same operands with fixed values.
ExpressionList list_common_operands(const Expression& disjunction) {
  const std::span<const ExpressionPtr> first_comparisons =
      list_comparisons(disjunction.children[0]);
  const auto has_same_operand = [](const ExpressionPtr& comparison, const ExpressionPtr& first) {
    return is_equality_with_value(comparison) &&
           are_expressions_equal(*comparison->children[0], *first->children[0]);
  };
  if (disjunction.volatility == Volatility::kVolatile || disjunction.can_suspend() ||
      first_comparisons.size() > kMaxOperandCount ||
      !std::ranges::all_of(disjunction.children, [&](const ExpressionPtr& branch) {
        return std::ranges::equal(list_comparisons(branch), first_comparisons, has_same_operand);
      })) {
    return {};
  }
  ExpressionList operands;
  for (const ExpressionPtr& comparison : first_comparisons) {
    const ExpressionPtr& operand = comparison->children[0];
    // An earlier comparison can guard a later operand against errors.
    if (!operands.empty() && !skip_implicit_casts(*operand).children.empty()) return {};
    operands.push_back(operand);
  }
  return operands;
}

uint32_t get_null_fields(std::span<const Value> fields) {
  uint32_t mask = 0;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (fields[index].is_null()) mask |= 1U << index;
  }
  return mask;
}

int compare_fields(std::span<const Value> left, std::span<const Value> right,
                   uint32_t ignored_fields) {
  for (size_t index = 0; index < left.size(); ++index) {
    if (((ignored_fields >> index) & 1) != 0) continue;
    if (const int order = compare_values(left[index], right[index]); order != 0) return order;
  }
  return 0;
}

}  // namespace

MembershipIndex::MembershipIndex(const Expression& list, EvaluationContext& context) {
  const auto add_element = [&](Row fields) {
    const FieldMask null_fields = get_null_fields(fields);
    groups_[null_fields].elements.push_back(std::move(fields));
  };
  if (list.kind == ExpressionKind::kInList) {
    const std::span<const ExpressionPtr> values = std::span(list.children).subspan(1);
    if (!std::ranges::all_of(values, is_fixed_value)) return;
    operands_ = {list.children[0]};
    for (const ExpressionPtr& value : values)
      add_element({evaluate_expression(*value, {}, context)});
    return;
  }
  operands_ = list_common_operands(list);
  if (operands_.empty()) return;
  for (const ExpressionPtr& branch : list.children) {
    Row fields;
    for (const ExpressionPtr& comparison : list_comparisons(branch)) {
      fields.push_back(evaluate_expression(*comparison->children[1], {}, context));
    }
    add_element(std::move(fields));
  }
}

// The group without NULLs comes first, and only it can give TRUE.
Value MembershipIndex::test_membership(std::span<const Value> operand_values) {
  const FieldMask null_operands = get_null_fields(operand_values);
  for (auto& [null_fields, group] : groups_) {
    const FieldMask unknown_fields = null_fields | null_operands;
    if (has_match(group, operand_values, unknown_fields)) {
      return unknown_fields == 0 ? Value::from_bool(true) : Value();
    }
  }
  return Value::from_bool(false);
}

bool MembershipIndex::has_match(ElementGroup& group, std::span<const Value> operand_values,
                                FieldMask ignored_fields) {
  const auto is_less = [&](std::span<const Value> left, std::span<const Value> right) {
    return compare_fields(left, right, ignored_fields) < 0;
  };
  const auto get_element = [&](uint32_t index) {
    return std::span<const Value>(group.elements[index]);
  };
  std::vector<uint32_t>& indexes = group.sorted_indexes[ignored_fields];
  if (indexes.empty()) {
    indexes.resize(group.elements.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::sort(indexes, is_less, get_element);
  }
  return std::ranges::binary_search(indexes, operand_values, is_less, get_element);
}

}  // namespace tessera
