#include "sql/functions/bit_functions.h"

#include <algorithm>

#include "sql/functions/registry_builder.h"

namespace tessera {
namespace {

using enum TypeId;

// A negative `count` shifts to the right.
std::string shift_bits(std::string_view bits, int64_t count) {
  const size_t distance = std::min<uint64_t>(std::abs(count), bits.size());
  const std::string zeros(distance, '0');
  return count > 0 ? std::string(bits.substr(distance)) + zeros
                   : zeros + std::string(bits.substr(0, bits.size() - distance));
}

size_t check_bit_index(std::string_view bits, int64_t index) {
  if (index >= 0 && index < std::ssize(bits)) return index;
  throw SqlError(SqlState::kArraySubscriptError, "bit index {} out of valid range (0..{})", index,
                 std::ssize(bits) - 1);
}

std::string replace_bit(std::string_view bits, int64_t index, int64_t bit) {
  const size_t position = check_bit_index(bits, index);
  if (bit != 0 && bit != 1)
    throw SqlError(SqlState::kInvalidParameterValue, "new bit must be 0 or 1");
  return std::string(bits).replace(position, 1, bit == 0 ? "0" : "1");
}

// Bits are stored as ASCII characters, so the text overload `name`(`types`) serves them too.
void add_text_overload(RegistryBuilder& builder, std::string_view name, std::vector<TypeId> types,
                       TypeId bit_type = kBit) {
  const ScalarFunction model = *std::ranges::find_if(builder.functions, [&](const auto& function) {
    return function.name == name && function.argument_types == types;
  });
  std::ranges::replace(types, kText, bit_type);
  builder.add_implementation(name, std::move(types),
                             model.result_type == kText ? bit_type : model.result_type,
                             model.implementation);
}

}  // namespace

void register_bit_functions(RegistryBuilder& builder) {
  builder.add_function("&", {kBit, kBit}, kBit, kFunction<combine_bit_strings<std::bit_and<>>>);
  builder.add_function("|", {kBit, kBit}, kBit, kFunction<combine_bit_strings<std::bit_or<>>>);
  builder.add_function("#", {kBit, kBit}, kBit, kFunction<combine_bit_strings<std::bit_xor<>>>);
  builder.add_function("~", {kBit}, kBit, [](std::string_view bits) {
    std::string inverted(bits);
    for (char& bit : inverted) bit = bit == '0' ? '1' : '0';
    return inverted;
  });
  builder.add_function("<<", {kBit, kInt4}, kBit, kFunction<shift_bits>);
  builder.add_function(">>", {kBit, kInt4}, kBit, [](std::string_view bits, int64_t count) {
    return shift_bits(bits, -count);
  });
  for (const char* name : {"length", "bit_length"})
    builder.add_function(name, {kBit}, kInt4, [](std::string_view bits) { return bits.size(); });
  builder.add_function("octet_length", {kBit}, kInt4,
                       [](std::string_view bits) { return (bits.size() + 7) / 8; });
  builder.add_function("bit_count", {kBit}, kInt8,
                       [](std::string_view bits) { return std::ranges::count(bits, '1'); });
  builder.add_function("get_bit", {kBit, kInt4}, kInt4, [](std::string_view bits, int64_t index) {
    return bits[check_bit_index(bits, index)] - '0';
  });
  builder.add_function("set_bit", {kBit, kInt4, kInt4}, kBit, kFunction<replace_bit>);
  add_text_overload(builder, "||", {kText, kText}, kVarbit);
  add_text_overload(builder, "position", {kText, kText});
  add_text_overload(builder, "substring", {kText, kInt4});
  add_text_overload(builder, "substring", {kText, kInt4, kInt4});
  add_text_overload(builder, "overlay", {kText, kText, kInt4});
  add_text_overload(builder, "overlay", {kText, kText, kInt4, kInt4});
}

}  // namespace tessera
