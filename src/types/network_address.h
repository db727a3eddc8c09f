#pragma once

#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

// inet and cidr. A value is a string whose byte order is PostgreSQL's order of addresses.
namespace tessera {

struct NetworkAddress {
  // 4 or 16 bytes.
  std::string bytes;
  size_t prefix_length = 0;

  static NetworkAddress from_value(const Value& value);
  [[nodiscard]] Value to_value() const;
  [[nodiscard]] size_t get_bit_count() const { return 8 * bytes.size(); }
  // Returns the address with all bits after the prefix cleared, or with `bit` set.
  [[nodiscard]] NetworkAddress fill_host_bits(bool bit) const;
  [[nodiscard]] std::string format_text(bool has_prefix_length) const;
};

// `type_id` is kInet or kCidr.
Value parse_address_text(std::string_view text, TypeId type_id);
Value parse_address_binary(std::string_view bytes, TypeId type_id);
void append_address_text(const Value& value, TypeId type_id, std::string& output);
void append_address_binary(const Value& value, TypeId type_id, std::string& output);

}  // namespace tessera
