#include <numeric>

#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/numeric.h"

namespace tessera {
namespace {

using enum TypeId;

template <TypeId kType, typename Operation>
int64_t apply_checked(int64_t left, int64_t right) {
  return check_integer_range(Operation()(Int128{left}, Int128{right}), kType);
}

template <TypeId kType>
int64_t negate_integer(int64_t number) {
  return check_integer_range(-Int128{number}, kType);
}

template <TypeId kType>
int64_t divide_integers(int64_t left, int64_t right) {
  if (right == 0) throw_division_by_zero();
  return right == -1 ? negate_integer<kType>(left) : left / right;
}

int64_t compute_remainder(int64_t left, int64_t right) {
  if (right == 0) throw_division_by_zero();
  return right == -1 ? 0 : left % right;
}

Int128 compute_greatest_common_divisor(int64_t left, int64_t right) {
  const auto get_magnitude = [](int64_t number) {
    return number < 0 ? -static_cast<uint64_t>(number) : static_cast<uint64_t>(number);
  };
  return std::gcd(get_magnitude(left), get_magnitude(right));
}

template <TypeId kType>
void add_arithmetic_operators(RegistryBuilder& builder, const std::vector<TypeId>& operands) {
  builder.add_function("+", operands, kType, kFunction<apply_checked<kType, std::plus<>>>);
  builder.add_function("-", operands, kType, kFunction<apply_checked<kType, std::minus<>>>);
  builder.add_function("*", operands, kType, kFunction<apply_checked<kType, std::multiplies<>>>);
  builder.add_function("/", operands, kType, kFunction<divide_integers<kType>>);
}

template <TypeId kType, typename Integer>
void add_functions(RegistryBuilder& builder, std::initializer_list<TypeId> narrower_types) {
  const std::vector<TypeId> pair = {kType, kType};
  add_arithmetic_operators<kType>(builder, pair);
  for (const TypeId narrower_type : narrower_types) {
    add_arithmetic_operators<kType>(builder, {kType, narrower_type});
    add_arithmetic_operators<kType>(builder, {narrower_type, kType});
  }
  builder.add_function("%", pair, kType, kFunction<compute_remainder>);
  builder.add_function("mod", pair, kType, kFunction<compute_remainder>);
  builder.add_function("+", {kType}, kType, [](int64_t number) { return number; });
  builder.add_function("-", {kType}, kType, kFunction<negate_integer<kType>>);
  builder.add_function("abs", {kType}, kType, [](int64_t number) {
    return number < 0 ? negate_integer<kType>(number) : number;
  });

  builder.add_function("~", {kType}, kType, [](int64_t number) { return ~number; });
  builder.add_function("&", pair, kType, [](int64_t left, int64_t right) { return left & right; });
  builder.add_function("|", pair, kType, [](int64_t left, int64_t right) { return left | right; });
  builder.add_function("#", pair, kType, [](int64_t left, int64_t right) { return left ^ right; });
  // As in PostgreSQL on x86-64 and AArch64, the shift count wraps around.
  constexpr int kCountMask = kType == kInt8 ? 63 : 31;
  builder.add_function("<<", {kType, kInt4}, kType, [](int64_t number, int64_t count) {
    return static_cast<Integer>(number << (count & kCountMask));
  });
  builder.add_function(">>", {kType, kInt4}, kType, [](int64_t number, int64_t count) {
    return number >> (count & kCountMask);
  });
  if (kType == kInt2) return;

  builder.add_function("gcd", pair, kType, [](int64_t left, int64_t right) {
    return check_integer_range(compute_greatest_common_divisor(left, right), kType);
  });
  builder.add_function("lcm", pair, kType, [](int64_t left, int64_t right) -> int64_t {
    if (left == 0 || right == 0) return 0;
    const Int128 multiple = left / compute_greatest_common_divisor(left, right) * right;
    return check_integer_range(multiple < 0 ? -multiple : multiple, kType);
  });
  builder.add_function("to_hex", {kType}, kText, [](int64_t number) {
    return fmt::format("{:x}", static_cast<std::make_unsigned_t<Integer>>(number));
  });
}

}  // namespace

void register_integer_functions(RegistryBuilder& builder) {
  add_functions<kInt2, int16_t>(builder, {});
  add_functions<kInt4, int32_t>(builder, {kInt2});
  add_functions<kInt8, int64_t>(builder, {kInt2, kInt4});
}

}  // namespace tessera
