#include "types/lsn_value.h"

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "common/sql_error.h"
#include "types/byte_order.h"

namespace tessera {
namespace {

std::optional<uint32_t> parse_lsn_half(std::string_view digits) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
  if (digits.size() > 8 || error != std::errc() || end != digits.end()) return std::nullopt;
  return number;
}

}  // namespace

Value make_lsn_value(Lsn lsn) {
  std::string bytes;
  append_big_endian(lsn, sizeof(Lsn), bytes);
  return Value::from_string(bytes);
}

Lsn get_lsn(const Value& value) { return read_big_endian(value.get_string()); }

std::string format_lsn(Lsn lsn) { return fmt::format("{:X}/{:X}", lsn >> 32, lsn & UINT32_MAX); }

Lsn parse_lsn(std::string_view text) {
  if (const size_t offset = text.find('/'); offset != std::string_view::npos) {
    const std::optional<uint32_t> high = parse_lsn_half(text.substr(0, offset));
    const std::optional<uint32_t> low = parse_lsn_half(text.substr(offset + 1));
    if (high && low) return Lsn{*high} << 32 | *low;
  }
  throw SqlError(SqlState::kInvalidTextRepresentation,
                 R"(invalid input syntax for type pg_lsn: "{}")", text);
}

}  // namespace tessera
