#include "common/sql_error.h"
#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/network_address.h"

namespace tessera {
namespace {

using enum TypeId;

// Whether the prefix of `inner` starts with that of `outer` and has `kExtraBitCount` more bits.
template <size_t kExtraBitCount>
bool contains_network(const Value& outer, const Value& inner) {
  const NetworkAddress network = NetworkAddress::from_value(outer);
  NetworkAddress address = NetworkAddress::from_value(inner);
  if (std::exchange(address.prefix_length, network.prefix_length) <
      network.prefix_length + kExtraBitCount)
    return false;
  return address.fill_host_bits(false).bytes == network.fill_host_bits(false).bytes;
}

template <size_t kExtraBitCount>
bool is_in_network(const Value& inner, const Value& outer) {
  return contains_network<kExtraBitCount>(outer, inner);
}

template <bool kBit>
Value fill_host_bits(const Value& value) {
  return NetworkAddress::from_value(value).fill_host_bits(kBit).to_value();
}

// Returns the address whose prefix has only `kPrefixBit`, and whose other bits are the opposite.
template <bool kPrefixBit>
Value make_mask(const Value& value) {
  NetworkAddress mask = NetworkAddress::from_value(value);
  mask.bytes.assign(mask.bytes.size(), kPrefixBit ? '\xFF' : '\0');
  return NetworkAddress{mask.fill_host_bits(!kPrefixBit).bytes, mask.get_bit_count()}.to_value();
}

Value set_prefix_length(const Value& value, int64_t length) {
  NetworkAddress address = NetworkAddress::from_value(value);
  address.prefix_length = length == -1 ? address.get_bit_count() : length;
  if (address.prefix_length > address.get_bit_count()) {
    throw SqlError(SqlState::kInvalidParameterValue, "invalid mask length: {}", length);
  }
  return address.to_value();
}

Value add_to_address(const Value& value, Int128 addend) {
  NetworkAddress address = NetworkAddress::from_value(value);
  for (size_t index = address.bytes.size(); index-- > 0; addend >>= 8) {
    addend += static_cast<uint8_t>(address.bytes[index]);
    address.bytes[index] = static_cast<char>(addend);
  }
  if (addend != 0) throw_integer_overflow(kInet);
  return address.to_value();
}

int64_t subtract_addresses(const Value& left, const Value& right) {
  const std::string minuend = NetworkAddress::from_value(left).bytes;
  const std::string subtrahend = NetworkAddress::from_value(right).bytes;
  if (minuend.size() != subtrahend.size()) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "cannot subtract inet values of different sizes");
  }
  int64_t difference = 0;
  for (size_t index = 0; index < minuend.size(); ++index) {
    difference =
        check_integer_range(Int128{difference} * 256 + static_cast<uint8_t>(minuend[index]) -
                                static_cast<uint8_t>(subtrahend[index]),
                            kInt8);
  }
  return difference;
}

}  // namespace

void register_network_functions(RegistryBuilder& builder) {
  builder.add_function(">>", {kInet, kInet}, kBool, kFunction<contains_network<1>>);
  builder.add_function(">>=", {kInet, kInet}, kBool, kFunction<contains_network<0>>);
  builder.add_function("<<", {kInet, kInet}, kBool, kFunction<is_in_network<1>>);
  builder.add_function("<<=", {kInet, kInet}, kBool, kFunction<is_in_network<0>>);
  builder.add_function("&&", {kInet, kInet}, kBool, [](const Value& first, const Value& second) {
    return contains_network<0>(first, second) || is_in_network<0>(first, second);
  });
  builder.add_function("+", {kInet, kInt8}, kInet, [](const Value& value, int64_t addend) {
    return add_to_address(value, addend);
  });
  builder.add_function("+", {kInt8, kInet}, kInet, [](int64_t addend, const Value& value) {
    return add_to_address(value, addend);
  });
  builder.add_function("-", {kInet, kInt8}, kInet, [](const Value& value, int64_t number) {
    return add_to_address(value, -Int128{number});
  });
  builder.add_function("-", {kInet, kInet}, kInt8, kFunction<subtract_addresses>);
  builder.add_function("host", {kInet}, kText, [](const Value& value) {
    return NetworkAddress::from_value(value).format_text(false);
  });
  builder.add_function("masklen", {kInet}, kInt4, [](const Value& value) {
    return NetworkAddress::from_value(value).prefix_length;
  });
  builder.add_function("family", {kInet}, kInt4, [](const Value& value) {
    return NetworkAddress::from_value(value).bytes.size() == 4 ? 4 : 6;
  });
  builder.add_function("network", {kInet}, kCidr, kFunction<fill_host_bits<false>>);
  builder.add_function("broadcast", {kInet}, kInet, kFunction<fill_host_bits<true>>);
  builder.add_function("netmask", {kInet}, kInet, kFunction<make_mask<true>>);
  builder.add_function("hostmask", {kInet}, kInet, kFunction<make_mask<false>>);
  builder.add_function("set_masklen", {kInet, kInt4}, kInet, kFunction<set_prefix_length>);
  builder.add_function("set_masklen", {kCidr, kInt4}, kCidr,
                       [](const Value& value, int64_t length) {
                         return fill_host_bits<false>(set_prefix_length(value, length));
                       });
}

}  // namespace tessera
