#include "types/json_text.h"

#include "types/data_type.h"
#include "types/numeric.h"
#include "types/short_numeric_text.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

constexpr size_t kIndentationWidth = 4;

// `level` is negative for output on one line.
template <auto kAppendNumber>
void append_nested_text(JsonbView document, int level, size_t start, std::string& output) {
  switch (document.get_type()) {
    case JsonType::kNull:
      output += "null";
      return;
    case JsonType::kBool:
      output += document.get_bool() ? "true" : "false";
      return;
    case JsonType::kString:
      return append_json_string(document.get_string(), output);
    case JsonType::kNumber:
      return kAppendNumber(document.get_number(), output);
    default:
      break;
  }
  const bool is_object = document.get_type() == JsonType::kObject;
  output += is_object ? '{' : '[';
  bool is_first = true;
  document.visit_items([&](std::string_view key, JsonbView item) {
    if (!std::exchange(is_first, false)) output += level < 0 ? ", " : ",";
    if (level >= 0) output.append("\n").append((level + 1) * kIndentationWidth, ' ');
    if (is_object) {
      append_json_string(key, output);
      output += ": ";
    }
    append_nested_text<kAppendNumber>(item, level < 0 ? level : level + 1, start, output);
    check_value_size(output.size() - start);
  });
  if (level >= 0) output.append("\n").append(level * kIndentationWidth, ' ');
  output += is_object ? '}' : ']';
}

// Returns the offset after the string whose opening quote is at `offset`.
size_t skip_string(std::string_view text, size_t offset) {
  for (++offset; offset < text.size() && text[offset] != '"'; ++offset)
    offset += text[offset] == '\\';
  return std::min(offset + 1, text.size());
}

// Consumes a key or a value, and the punctuation after it.
std::string_view consume_part(std::string_view& input) {
  size_t offset = 0;
  for (int depth = 0; offset < input.size();) {
    const char character = input[offset];
    if (depth == 0 && (character == ',' || character == ':')) break;
    depth += (character == '[' || character == '{') - (character == ']' || character == '}');
    offset = character == '"' ? skip_string(input, offset) : offset + 1;
  }
  const std::string_view part = input.substr(0, offset);
  input.remove_prefix(std::min(offset + 1, input.size()));
  return part;
}

}  // namespace

void append_json_string(std::string_view text, std::string& output) {
  constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t";
  constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
  output += '"';
  while (true) {
    output += consume_while(text, [](char character) {
      return static_cast<uint8_t>(character) >= ' ' && character != '"' && character != '\\';
    });
    if (text.empty()) break;
    if (const size_t index = kEscapedCharacters.find(text[0]); index != std::string_view::npos) {
      output.append("\\") += kEscapeLetters[index];
    } else {
      output += fmt::format("\\u{:04x}", static_cast<int>(text[0]));
    }
    text.remove_prefix(1);
  }
  output += '"';
}

void append_jsonb_text(JsonbView document, std::string& output, bool is_pretty) {
  append_nested_text<append_numeric_text>(document, is_pretty ? 0 : -1, output.size(), output);
}

void append_short_jsonb_text(JsonbView document, std::string& output) {
  append_nested_text<append_short_numeric_text>(document, -1, output.size(), output);
}

JsonTextView::JsonTextView(std::string_view text) : text_(trim_whitespace(text)) {}

JsonType JsonTextView::get_type() const {
  switch (text_.empty() ? 'n' : text_[0]) {
    case '{':
      return JsonType::kObject;
    case '[':
      return JsonType::kArray;
    case '"':
      return JsonType::kString;
    case 'n':
      return JsonType::kNull;
    case 't':
    case 'f':
      return JsonType::kBool;
    default:
      return JsonType::kNumber;
  }
}

std::string JsonTextView::get_string() const {
  if (text_.find('\\') == std::string_view::npos)
    return std::string(text_.substr(1, text_.size() - 2));
  return std::string(JsonbView(parse_jsonb_text(text_)).get_string());
}

void JsonTextView::visit_items(
    absl::FunctionRef<void(std::string_view, JsonTextView)> visit) const {
  if (get_type() < JsonType::kArray) return;
  const bool is_object = get_type() == JsonType::kObject;
  std::string_view input = trim_whitespace(text_.substr(1, text_.size() - 2));
  while (!input.empty()) {
    const std::string key = is_object ? JsonTextView(consume_part(input)).get_string() : "";
    visit(key, JsonTextView(consume_part(input)));
  }
}

size_t JsonTextView::get_size() const {
  size_t size = 0;
  visit_items([&](std::string_view, JsonTextView) { ++size; });
  return size;
}

JsonTextView JsonTextView::get_item(size_t index) const {
  std::string_view input = text_.substr(1, text_.size() - 2);
  for (; index > 0; --index) consume_part(input);
  return JsonTextView(consume_part(input));
}

std::optional<JsonTextView> JsonTextView::find_member(std::string_view key) const {
  std::optional<JsonTextView> member;
  visit_items([&](std::string_view name, JsonTextView item) {
    if (name == key) member = item;
  });
  return member;
}

}  // namespace tessera
