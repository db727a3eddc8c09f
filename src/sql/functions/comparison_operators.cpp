#include "sql/functions/registry_builder.h"
#include "types/comparison.h"

namespace tessera {
namespace {

using enum TypeId;

template <typename Predicate>
bool test_order(const Value& left, const Value& right) {
  return Predicate()(compare_values(left, right), 0);
}

// The other types are compared as text, oid, inet or anyarray.
bool has_own_comparisons(TypeId type) {
  if (type == kAnyArray || type == kAnyEnum || type == kRecord) return true;
  return is_column_type(type) && is_comparable_type(type) && !is_array_type(type) &&
         !is_oid_alias_type(type) && type != kVarchar && type != kPgNodeTree && type != kCidr &&
         type != kRegconfig && type != kRegdictionary;
}

template <typename Predicate>
void add_comparisons(RegistryBuilder& builder, std::string_view symbol, ComparisonKind kind) {
  constexpr auto kTest = kFunction<test_order<Predicate>>;
  for (const TypeInfo& left : get_all_types()) {
    if (!has_own_comparisons(left.id)) continue;
    if (left.id == kXid && kind != ComparisonKind::kEqual && kind != ComparisonKind::kNotEqual)
      continue;
    for (const TypeInfo& right : get_all_types()) {
      if (left.id == right.id || (is_integer_type(left.id) && is_integer_type(right.id))) {
        builder.add_function(symbol, {left.id, right.id}, kBool, kTest).comparison = kind;
      }
    }
  }
  // With these, a float4 is compared with an integer or a numeric in double precision.
  builder.add_function(symbol, {kFloat4, kFloat8}, kBool, kTest);
  builder.add_function(symbol, {kFloat8, kFloat4}, kBool, kTest);
}

}  // namespace

void register_comparison_operators(RegistryBuilder& builder) {
  add_comparisons<std::equal_to<>>(builder, "=", ComparisonKind::kEqual);
  add_comparisons<std::not_equal_to<>>(builder, "<>", ComparisonKind::kNotEqual);
  add_comparisons<std::less<>>(builder, "<", ComparisonKind::kLess);
  add_comparisons<std::less_equal<>>(builder, "<=", ComparisonKind::kLessOrEqual);
  add_comparisons<std::greater<>>(builder, ">", ComparisonKind::kGreater);
  add_comparisons<std::greater_equal<>>(builder, ">=", ComparisonKind::kGreaterOrEqual);
  builder.add_function("=", {kXid, kInt4}, kBool, kFunction<test_order<std::equal_to<>>>);
  builder.add_function("<>", {kXid, kInt4}, kBool, kFunction<test_order<std::not_equal_to<>>>);
}

}  // namespace tessera
