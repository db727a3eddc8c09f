// The text and binary formats of ranges.

#include <absl/strings/match.h>

#include "common/sql_error.h"
#include "types/array_io.h"
#include "types/range.h"
#include "types/record_io.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

// The first byte of the binary format.
constexpr uint8_t kEmptyFlag = 1;
constexpr uint8_t kInclusiveLowerFlag = 2;
constexpr uint8_t kInclusiveUpperFlag = 4;
constexpr uint8_t kInfiniteLowerFlag = 8;
constexpr uint8_t kInfiniteUpperFlag = 16;

}  // namespace

Value parse_range_text(std::string_view text, TypeId type_id, const FormatContext& context) {
  std::string_view input = trim_whitespace(text);
  if (absl::EqualsIgnoreCase(std::string(input), "empty")) return Range().to_value();
  const auto make_error = [&](std::string detail) {
    return SqlError(SqlState::kInvalidTextRepresentation, R"(malformed range literal: "{}")", text)
        .with_detail(std::move(detail));
  };
  const auto consume_symbol = [&](std::string_view symbols) {
    if (input.empty() || symbols.find(input[0]) == std::string_view::npos)
      throw make_error(fmt::format(R"(Expected one of "{}".)", symbols));
    return std::exchange(input, input.substr(1))[0];
  };
  const auto consume_bound = [&]() -> std::optional<std::string> {
    if (input.find_first_of(",)]") == 0) return std::nullopt;
    std::string field;
    if (!consume_field(input, ",)]", field)) throw make_error("Unexpected end of input.");
    return field;
  };
  const bool has_inclusive_lower = consume_symbol("[(") == '[';
  const std::optional<std::string> lower = consume_bound();
  consume_symbol(",");
  const std::optional<std::string> upper = consume_bound();
  const bool has_inclusive_upper = consume_symbol("])") == ']';
  if (!input.empty()) throw make_error("Junk after right parenthesis or bracket.");
  const auto parse_bound = [&](const std::optional<std::string>& bound) {
    return bound ? parse_text_value(*bound, get_range_subtype(type_id), context) : Value();
  };
  return make_range({RangeBound::make_lower(parse_bound(lower), has_inclusive_lower),
                     RangeBound::make_upper(parse_bound(upper), has_inclusive_upper)},
                    type_id);
}

Value parse_range_binary(std::string_view bytes, TypeId type_id) {
  if (bytes.empty()) throw_invalid_binary("incorrect binary data format");
  const auto flags = static_cast<uint8_t>(bytes[0]);
  bytes.remove_prefix(1);
  const auto consume_bound = [&](uint8_t infinite_flag) {
    if ((flags & infinite_flag) != 0) return Value();
    Value bound = consume_sized_binary(bytes, get_range_subtype(type_id));
    if (bound.is_null()) throw_invalid_binary("a range bound has the size -1");
    return bound;
  };
  Range range;
  if ((flags & kEmptyFlag) == 0) {
    range = {RangeBound::make_lower(consume_bound(kInfiniteLowerFlag),
                                    (flags & kInclusiveLowerFlag) != 0),
             RangeBound::make_upper(consume_bound(kInfiniteUpperFlag),
                                    (flags & kInclusiveUpperFlag) != 0)};
  }
  if (!bytes.empty()) throw_invalid_binary("incorrect binary data format");
  return make_range(std::move(range), type_id);
}

void append_range_text(const Value& value, TypeId type_id, const FormatContext& context,
                       std::string& output) {
  const Range range = Range::from_value(value);
  if (range.is_empty()) {
    output += "empty";
    return;
  }
  // No subtype has a quote, a backslash, a comma or a bracket in its text.
  const auto format_bound = [&](const RangeBound& bound) -> std::string {
    if (bound.value.is_null()) return "";
    const std::string text = format_value(bound.value, get_range_subtype(type_id), context);
    return text.find(' ') != std::string::npos ? '"' + text + '"' : text;
  };
  output +=
      fmt::format("{}{},{}{}", range.has_inclusive_lower() ? '[' : '(', format_bound(range.lower),
                  format_bound(range.upper), range.upper.follows_value ? ']' : ')');
}

void append_range_binary(const Value& value, TypeId type_id, std::string& output) {
  const Range range = Range::from_value(value);
  if (range.is_empty()) {
    output += static_cast<char>(kEmptyFlag);
    return;
  }
  output += static_cast<char>((range.has_inclusive_lower() ? kInclusiveLowerFlag : 0) |
                              (range.upper.follows_value ? kInclusiveUpperFlag : 0) |
                              (range.lower.value.is_null() ? kInfiniteLowerFlag : 0) |
                              (range.upper.value.is_null() ? kInfiniteUpperFlag : 0));
  for (const Value& bound : {range.lower.value, range.upper.value}) {
    if (!bound.is_null()) append_sized_binary(bound, get_range_subtype(type_id), output);
  }
}

}  // namespace tessera
