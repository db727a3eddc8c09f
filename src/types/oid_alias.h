#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/byte_order.h"
#include "types/value.h"

// A value of regclass or a similar type is an OID followed by the name of its object, so that
// output needs no catalog. Until the coordinator has looked up the other part, the name is empty
// or the OID is 0.
namespace tessera {

inline Value make_oid_alias(uint32_t oid, std::string_view name = {}) {
  std::string bytes;
  append_big_endian(oid, sizeof(oid), bytes);
  return Value::from_parts(ValueKind::kString, bytes, name);
}

inline uint32_t get_alias_oid(const Value& alias) {
  return read_big_endian(alias.get_string().substr(0, sizeof(uint32_t)));
}

inline std::string_view get_alias_name(const Value& alias) {
  return alias.get_string().substr(sizeof(uint32_t));
}

}  // namespace tessera
