#include "types/lsn_io.h"

#include <fmt/core.h>

#include <charconv>

#include "types/byte_order.h"
#include "types/text_scanning.h"

namespace tessera {

std::string format_lsn(uint64_t lsn) {
  return fmt::format("{:X}/{:X}", lsn >> 32, lsn & UINT32_MAX);
}

Value make_lsn_value(uint64_t lsn) {
  std::string bytes;
  append_big_endian(lsn, sizeof(lsn), bytes);
  return Value::from_string(bytes);
}

Value parse_lsn_text(std::string_view text) {
  const size_t separator = text.find('/');
  const auto parse_word = [&](std::string_view digits) {
    uint32_t word = 0;
    const char* end = digits.data() + digits.size();
    if (separator == std::string_view::npos || digits.empty() || digits.size() > 8 ||
        std::from_chars(digits.data(), end, word, 16).ptr != end)
      throw_invalid_syntax("pg_lsn", text);
    return uint64_t{word};
  };
  return make_lsn_value(parse_word(text.substr(0, separator)) << 32 |
                        parse_word(text.substr(separator + 1)));
}

}  // namespace tessera
