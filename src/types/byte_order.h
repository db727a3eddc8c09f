#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace tessera {

// Appends the low `byte_count` (0 to 8) bytes of `number`, most significant first.
inline void append_big_endian(uint64_t number, size_t byte_count, std::string& output) {
  char bytes[8];
  for (size_t index = 0; index < 8; ++index) {
    bytes[index] = static_cast<char>(number >> (56 - 8 * index));
  }
  output.append(bytes + 8 - byte_count, byte_count);
}

// Reads at most 8 `bytes`, most significant first.
inline uint64_t read_big_endian(std::string_view bytes) {
  uint64_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

}  // namespace tessera
