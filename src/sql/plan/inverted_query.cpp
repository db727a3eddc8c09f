#include "sql/plan/inverted_query.h"

#include <algorithm>

#include "sql/plan/operator_queries.h"
#include "types/array.h"

namespace tessera {
namespace {

const Expression& remove_identity_casts(const Expression& expression) {
  return expression.kind == ExpressionKind::kCast && expression.cast.is_identity()
             ? remove_identity_casts(*expression.children[0])
             : expression;
}

// An operator that an index supports, with the indexed operand and a row-independent one.
struct IndexedOperator {
  IndexedOperand key;
  OperatorQuery make_query;
  // The operator holds for one of these, or with `has_array` for an element of the only one.
  std::span<const ExpressionPtr> values;
  bool has_array;
};

std::optional<IndexedOperator> match_operator(const Expression& condition,
                                              const BoundIndex& index) {
  const bool has_array = condition.kind == ExpressionKind::kArrayComparison && condition.index == 0;
  const bool is_list = condition.kind == ExpressionKind::kInList;
  const std::span<const ExpressionPtr> operands = condition.children;
  const bool is_binary = condition.kind == ExpressionKind::kCall && operands.size() == 2;
  if (!has_array && !is_list && !is_binary) return std::nullopt;
  const bool is_key_left = !is_binary || !operands[0]->is_row_independent();
  const auto values = is_key_left ? operands.subspan(1) : operands.first(1);
  if (!std::ranges::all_of(values, &Expression::is_row_independent)) return std::nullopt;
  const Expression& operand = remove_identity_casts(*operands[is_key_left ? 0 : 1]);
  for (size_t position = 0; position < index.keys.size(); ++position) {
    const Expression& key = *index.keys[position];
    if (!are_expressions_equal(operand, remove_identity_casts(key))) continue;
    const OperatorClass operator_class =
        get_operator_class(index.descriptor.keys[position].operator_class, key.type.id);
    // Operands of different types have different tokens.
    if (operator_class == OperatorClass::kScalar && !is_list && !condition.function->comparison)
      continue;
    const std::string_view symbol = is_list ? std::string_view("=") : condition.function->name;
    if (const OperatorQuery make_query = find_operator_query(operator_class, symbol, is_key_left)) {
      return IndexedOperator{{index.descriptor.id, TokenEncoder(position), operator_class},
                             make_query,
                             values,
                             has_array};
    }
  }
  return std::nullopt;
}

InvertedQuery make_operator_query(const IndexedOperator& test, EvaluationContext& context) {
  Row values;
  try {
    for (const ExpressionPtr& value : test.values)
      values.push_back(evaluate_expression(*value, {}, context));
  } catch (const SqlError&) {
    return {};
  }
  if (test.has_array && !values[0].is_null()) values = ArrayView(values[0]).list_elements();
  std::vector<InvertedQuery> alternatives;
  for (const Value& value : values) {
    if (!value.is_null())
      alternatives.push_back(test.make_query(test.key, value, context.functions.search_settings));
  }
  return require_any(std::move(alternatives));
}

bool is_searchable(const Expression& condition, const IndexList& indexes) {
  const auto is_child_searchable = [&](const ExpressionPtr& child) {
    return is_searchable(*child, indexes);
  };
  if (condition.kind == ExpressionKind::kAnd)
    return std::ranges::any_of(condition.children, is_child_searchable);
  if (condition.kind == ExpressionKind::kOr)
    return std::ranges::all_of(condition.children, is_child_searchable);
  // It can be false, as in `$1 IS NULL OR tags @> $1`.
  return condition.is_row_independent() ||
         std::ranges::any_of(indexes, [&](const BoundIndex& index) {
           return match_operator(condition, index).has_value();
         });
}

}  // namespace

bool is_index_searchable(const Expression& condition, const BoundIndex& index,
                         const IndexList& indexes) {
  if (condition.kind != ExpressionKind::kAnd && condition.kind != ExpressionKind::kOr)
    return match_operator(condition, index).has_value();
  return is_searchable(condition, indexes) &&
         std::ranges::any_of(condition.children, [&](const ExpressionPtr& child) {
           return is_index_searchable(*child, index, indexes);
         });
}

InvertedQuery derive_inverted_query(const Expression& condition, const IndexList& indexes,
                                    EvaluationContext& context) {
  if (condition.is_row_independent()) {
    try {
      return evaluate_expression(condition, {}, context).is_true() ? InvertedQuery{}
                                                                   : require_any({});
    } catch (const SqlError&) {
      return {};
    }
  }
  if (condition.kind == ExpressionKind::kAnd || condition.kind == ExpressionKind::kOr) {
    std::vector<InvertedQuery> children;
    children.reserve(condition.children.size());
    for (const ExpressionPtr& child : condition.children)
      children.push_back(derive_inverted_query(*child, indexes, context));
    return condition.kind == ExpressionKind::kAnd ? require_all(std::move(children))
                                                  : require_any(std::move(children));
  }
  for (const BoundIndex& index : indexes) {
    if (const auto test = match_operator(condition, index))
      return make_operator_query(*test, context);
  }
  return {};
}

}  // namespace tessera
