#include "sql/binder/returned_xmax.h"

#include "common/sql_error.h"

namespace tessera {
namespace {

bool is_zero(const Expression& expression) {
  if (expression.kind == ExpressionKind::kCast) return is_zero(*expression.children[0]);
  return expression.kind == ExpressionKind::kConstant &&
         (expression.value == Value::from_integer(0) ||
          expression.value == Value::from_string("0"));
}

bool is_cast_column(const Expression& expression, uint32_t column_index) {
  if (expression.kind == ExpressionKind::kCast)
    return is_cast_column(*expression.children[0], column_index);
  return expression.kind == ExpressionKind::kColumn && expression.index == column_index;
}

// Whether `expression` uses the column only as an operand whose counterpart is zero.
bool has_only_zero_tests(const Expression& expression, uint32_t column_index) {
  if (is_cast_column(expression, column_index)) return false;
  const ExpressionList& children = expression.children;
  constexpr std::string_view kComparisons[] = {"=", "<>", "<", "<=", ">", ">="};
  if (expression.kind == ExpressionKind::kCall &&
      std::ranges::count(kComparisons, expression.function->name) > 0 &&
      ((is_cast_column(*children[0], column_index) && is_zero(*children[1])) ||
       (is_cast_column(*children[1], column_index) && is_zero(*children[0])))) {
    return true;
  }
  return std::ranges::all_of(children, [&](const ExpressionPtr& child) {
    return has_only_zero_tests(*child, column_index);
  });
}

}  // namespace

ExpressionPtr make_xmax_column(const RelationDescriptor& relation) {
  return make_column(relation.columns.size() + 1, TypeId::kXid);
}

void validate_xmax_uses(const RelationDescriptor& relation, const ExpressionList& returning) {
  const uint32_t column_index = make_xmax_column(relation)->index;
  for (const ExpressionPtr& output : returning) {
    if (has_only_zero_tests(*output, column_index)) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(system column "xmax" is supported only in a comparison with zero)");
  }
}

}  // namespace tessera
