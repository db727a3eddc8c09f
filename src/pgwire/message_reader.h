#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/sql_error.h"

namespace tessera {

// Reads the fields of one frontend message. Every method throws SqlError 08P01 if the payload does
// not hold the field.
class MessageReader {
 public:
  explicit MessageReader(std::string_view payload) : remaining_(payload) {}

  std::string_view read_bytes(size_t size) {
    if (size > remaining_.size()) {
      throw SqlError(SqlState::kProtocolViolation, "insufficient data left in message");
    }
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }
  // Reads a big-endian integer.
  template <typename Integer>
  Integer read_integer() {
    uint64_t value = 0;
    for (const char byte : read_bytes(sizeof(Integer))) {
      value = (value << 8) | static_cast<uint8_t>(byte);
    }
    return static_cast<Integer>(value);
  }
  // Reads a null-terminated string.
  std::string_view read_string() {
    const size_t size = remaining_.find('\0');
    if (size == std::string_view::npos) {
      throw SqlError(SqlState::kProtocolViolation, "invalid string in message");
    }
    return read_bytes(size + 1).substr(0, size);
  }
  void require_end() const {
    if (!remaining_.empty()) throw SqlError(SqlState::kProtocolViolation, "invalid message format");
  }

 private:
  std::string_view remaining_;
};

}  // namespace tessera
