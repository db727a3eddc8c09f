#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "sql/functions/internal_functions.h"
#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "sql/functions/substring_search.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kNotFound = string_view::npos;

void append_checked(string_view text, std::string& output) {
  check_value_size(output.size() + text.size());
  output += text;
}

Value concatenate_pair(string_view left, string_view right) {
  check_value_size(left.size() + right.size());
  std::string result;
  result.reserve(left.size() + right.size());
  return Value::from_string(result.append(left).append(right));
}

std::string join_strings(string_view separator, std::span<const Value> values) {
  std::string result;
  bool is_first = true;
  for (const Value& value : values) {
    if (value.is_null()) continue;
    if (!std::exchange(is_first, false)) append_checked(separator, result);
    append_checked(value.get_string(), result);
  }
  return result;
}

// Positions count characters in text, and bytes in bytea.
template <TypeId kType>
size_t get_byte_offset(string_view text, int64_t position) {
  const size_t count = std::max<int64_t>(position, 0);
  return kType == kText ? get_character_offset(text, count) : std::min(count, text.size());
}

template <TypeId kType>
string_view get_suffix(string_view text, int64_t start) {
  return text.substr(get_byte_offset<kType>(text, start - 1));
}

template <TypeId kType>
string_view get_substring(string_view text, int64_t start, int64_t length) {
  if (length < 0)
    throw SqlError(SqlState::kSubstringError, "negative substring length not allowed");
  return get_suffix<kType>(text.substr(0, get_byte_offset<kType>(text, start + length - 1)), start);
}

template <TypeId kType>
size_t find_position(string_view text, string_view pattern) {
  const size_t offset = find_substring(text, pattern);
  if (offset == kNotFound) return 0;
  return 1 + (kType == kText ? count_characters(text.substr(0, offset)) : offset);
}

int64_t get_length(string_view text) { return static_cast<int64_t>(count_characters(text)); }

string_view get_left(string_view text, int64_t count) {
  return text.substr(0, get_byte_offset<kText>(text, count < 0 ? get_length(text) + count : count));
}

string_view get_right(string_view text, int64_t count) {
  return text.substr(get_byte_offset<kText>(text, count < 0 ? -count : get_length(text) - count));
}

string_view get_last_character(string_view text) {
  size_t offset = text.size() - 1;
  while (offset > 0 && is_continuation_byte(text[offset])) --offset;
  return text.substr(offset);
}

template <bool kTrimsStart, bool kTrimsEnd>
string_view trim_characters(string_view text, std::span<const Value> optional_characters) {
  // A UTF-8 character can only match at a character boundary.
  const string_view characters =
      optional_characters.empty() ? " " : optional_characters[0].get_string();
  while (kTrimsStart && !text.empty()) {
    string_view remainder = text;
    if (characters.find(consume_first_character(remainder)) == kNotFound) break;
    text = remainder;
  }
  while (kTrimsEnd && !text.empty() && characters.find(get_last_character(text)) != kNotFound) {
    text.remove_suffix(get_last_character(text).size());
  }
  return text;
}

std::string repeat_string(string_view text, int64_t count) {
  std::string result;
  if (count <= 0 || text.empty()) return result;
  check_value_size(Int128{count} * text.size());
  result.reserve(count * text.size());
  while (count-- > 0) result += text;
  return result;
}

template <bool kPadsStart>
std::string pad_string(string_view text, int64_t length, std::span<const Value> optional_fill) {
  const string_view fill = optional_fill.empty() ? " " : optional_fill[0].get_string();
  text = text.substr(0, get_byte_offset<kText>(text, length));
  const int64_t missing_count = length - get_length(text);
  if (missing_count <= 0 || fill.empty()) return std::string(text);
  std::string padding = repeat_string(fill, missing_count / get_length(fill));
  padding += get_left(fill, missing_count % get_length(fill));
  check_value_size(padding.size() + text.size());
  return std::move(padding.insert(kPadsStart ? padding.size() : 0, text));
}

int64_t count_parts(string_view text, string_view delimiter) {
  int64_t count = 0;
  visit_parts(text, delimiter, [&](string_view, bool) { ++count; });
  return count;
}

std::string replace_substrings(string_view text, string_view pattern, string_view replacement) {
  check_value_size(std::ssize(text) + Int128{count_parts(text, pattern) - 1} *
                                          (std::ssize(replacement) - std::ssize(pattern)));
  std::string result;
  visit_parts(text, pattern, [&](string_view part, bool is_last) {
    result.append(part).append(is_last ? "" : replacement);
  });
  return result;
}

string_view get_part(string_view text, string_view delimiter, int64_t position) {
  if (position == 0) {
    throw SqlError(SqlState::kInvalidParameterValue, "field position must not be zero");
  }
  if (position < 0) position += count_parts(text, delimiter) + 1;
  string_view result;
  visit_parts(text, delimiter, [&](string_view part, bool) {
    if (--position == 0) result = part;
  });
  return result;
}

std::string reverse_string(string_view text) {
  std::string result;
  while (!text.empty()) {
    result += get_last_character(text);
    text.remove_suffix(get_last_character(text).size());
  }
  return result;
}

std::string translate_characters(string_view text, string_view from, string_view to) {
  absl::flat_hash_map<int32_t, string_view> replacements;
  while (!from.empty()) replacements.emplace(consume_code_point(from), consume_first_character(to));
  std::string result;
  while (!text.empty()) {
    const int32_t code_point = consume_code_point(text);
    if (const auto entry = replacements.find(code_point); entry != replacements.end()) {
      append_checked(entry->second, result);
    } else {
      append_code_point(code_point, result);
    }
  }
  return result;
}

Value overlay_string(string_view text, string_view replacement, int64_t start,
                     std::span<const Value> optional_length) {
  const string_view prefix = get_substring<kText>(text, 1, start - 1);
  const int64_t length =
      optional_length.empty() ? get_length(replacement) : optional_length[0].get_integer();
  return concatenate_pair(std::string(prefix).append(replacement),
                          get_suffix<kText>(text, check_integer_range(start + length, kInt4)));
}

std::string make_character(int64_t code_point) {
  if (code_point < 0) {
    throw SqlError(SqlState::kInvalidParameterValue, "character number must be positive");
  }
  if (code_point == 0 || code_point > 0x10FFFF || (code_point >= 0xD800 && code_point <= 0xDFFF)) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "requested character not valid for encoding: {}", code_point);
  }
  std::string result;
  append_code_point(static_cast<int32_t>(code_point), result);
  return result;
}

template <TypeId kType>
void add_text_and_bytea_functions(RegistryBuilder& builder) {
  builder.add_function("||", {kType, kType}, kType, kFunction<concatenate_pair>);
  builder.add_function("substring", {kType, kInt4}, kType, kFunction<get_suffix<kType>>);
  builder.add_function("substring", {kType, kInt4, kInt4}, kType, kFunction<get_substring<kType>>);
  builder.add_function("position", {kType, kType}, kInt4, kFunction<find_position<kType>>);
  builder.add_function("octet_length", {kType}, kInt4,
                       [](string_view text) { return text.size(); });
  builder.add_function("bit_length", {kType}, kInt4, [](string_view text) {
    return check_integer_range(8 * text.size(), kInt4);
  });
}

void add_concatenation_functions(RegistryBuilder& builder) {
  builder.add_function("||", {kText, kAny}, kText, kFunction<concatenate_pair>);
  builder.add_function("||", {kAny, kText}, kText, kFunction<concatenate_pair>);
  // The operator casts to text, which differs from the output function only for booleans.
  builder.add_function("||", {kText, kBool}, kText, [](string_view left, bool right) {
    return concatenate_pair(left, right ? "true" : "false");
  });
  builder.add_function("||", {kBool, kText}, kText, [](bool left, string_view right) {
    return concatenate_pair(left ? "true" : "false", right);
  });
  const auto make_variadic = [](ScalarFunction& function) {
    function.is_variadic = true;
    function.is_strict = false;
  };
  make_variadic(builder.add_function("concat", {kAny}, kText, [](std::span<const Value> values) {
    return join_strings("", values);
  }));
  make_variadic(builder.add_function(
      "concat_ws", {kText, kAny}, kText, [](const Value& separator, std::span<const Value> values) {
        return separator.is_null()
                   ? Value()
                   : Value::from_string(join_strings(separator.get_string(), values));
      }));
}

}  // namespace

void register_string_functions(RegistryBuilder& builder) {
  add_text_and_bytea_functions<kText>(builder);
  add_text_and_bytea_functions<kBytea>(builder);
  add_concatenation_functions(builder);
  builder.add_alias("substr", "substring");

  builder.add_function("length", {kText}, kInt4, kFunction<get_length>);
  builder.add_function("length", {kBpchar}, kInt4,
                       [](string_view text) { return get_length(remove_trailing_spaces(text)); });
  builder.add_alias("char_length", "length");
  builder.add_alias("character_length", "length");
  builder.add_function("length", {kBytea}, kInt4, [](string_view bytes) { return bytes.size(); });
  builder.add_function("octet_length", {kBpchar}, kInt4,
                       [](string_view text) { return text.size(); });

  builder.add_function("lower", {kText}, kText, kFunction<convert_to_lowercase>);
  builder.add_function("upper", {kText}, kText, kFunction<convert_to_uppercase>);
  builder.add_function("initcap", {kText}, kText, kFunction<convert_to_title_case>);
  const std::string ascii(kAsciiFunctionPrefix);
  builder.add_function(ascii + "lower", {kText}, kText,
                       kFunction<convert_ascii_letters<convert_to_lowercase>>);
  builder.add_function(ascii + "upper", {kText}, kText,
                       kFunction<convert_ascii_letters<convert_to_uppercase>>);
  builder.add_function(ascii + "initcap", {kText}, kText,
                       kFunction<convert_ascii_letters<convert_to_title_case>>);
  builder.add_function("reverse", {kText}, kText, kFunction<reverse_string>);
  builder.add_function("left", {kText, kInt4}, kText, kFunction<get_left>);
  builder.add_function("right", {kText, kInt4}, kText, kFunction<get_right>);
  builder.add_function("repeat", {kText, kInt4}, kText, kFunction<repeat_string>);
  builder.add_function("strpos", {kText, kText}, kInt4, kFunction<find_position<kText>>);
  builder.add_function("replace", {kText, kText, kText}, kText, kFunction<replace_substrings>);
  builder.add_function("translate", {kText, kText, kText}, kText, kFunction<translate_characters>);
  builder.add_function("split_part", {kText, kText, kInt4}, kText, kFunction<get_part>);
  builder.add_function("overlay", {kText, kText, kInt4}, kText, kFunction<overlay_string>);
  builder.add_function("overlay", {kText, kText, kInt4, kInt4}, kText, kFunction<overlay_string>);
  for (const auto& types : {std::vector{kText}, {kText, kText}}) {
    builder.add_function("btrim", types, kText, kFunction<trim_characters<true, true>>);
    builder.add_function("ltrim", types, kText, kFunction<trim_characters<true, false>>);
    builder.add_function("rtrim", types, kText, kFunction<trim_characters<false, true>>);
  }
  for (const auto& types : {std::vector{kText, kInt4}, {kText, kInt4, kText}}) {
    builder.add_function("lpad", types, kText, kFunction<pad_string<true>>);
    builder.add_function("rpad", types, kText, kFunction<pad_string<false>>);
  }
  builder.add_function(
      "starts_with", {kText, kText}, kBool,
      [](string_view text, string_view prefix) { return text.starts_with(prefix); });
  builder.add_alias("^@", "starts_with");
  builder.add_function("chr", {kInt4}, kText, kFunction<make_character>);
  builder.add_function("ascii", {kText}, kInt4, [](string_view text) {
    return text.empty() ? 0 : consume_code_point(text);
  });
}

}  // namespace tessera
