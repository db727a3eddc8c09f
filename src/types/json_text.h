#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "types/jsonb.h"

// JSON as text, which is also the representation of the type json.
namespace tessera {

// Accepts any depth, which functions such as json_build_array can produce, and unpaired surrogates.
// Implemented in json_validator.cpp.
bool is_valid_json_text(std::string_view text);
// Throws the error of parse_jsonb_text unless is_valid_json_text holds.
void validate_json_text(std::string_view text);
// Throws 22P02, or 54001 beyond kMaxJsonDepth. Both are implemented in json_parser.cpp.
Value parse_jsonb_text(std::string_view text);

// Appends `text` in quotes.
void append_json_string(std::string_view text, std::string& output);
// `is_pretty` gives each item its own indented line.
void append_jsonb_text(JsonbView document, std::string& output, bool is_pretty = false);
// The same with append_short_numeric_text for numbers.
void append_short_jsonb_text(JsonbView document, std::string& output);

// Finds the parts of valid JSON text, with the interface of JsonbView. The parts keep their
// spelling, and an object keeps the order of its members and repeated keys.
class JsonTextView {
 public:
  explicit JsonTextView(std::string_view text);
  explicit JsonTextView(const Value& document) : JsonTextView(document.get_string()) {}

  [[nodiscard]] JsonType get_type() const;
  [[nodiscard]] std::string_view get_text() const { return text_; }
  [[nodiscard]] Value to_value() const { return Value::from_string(text_); }
  [[nodiscard]] std::string get_string() const;
  // These take linear time.
  [[nodiscard]] size_t get_size() const;
  [[nodiscard]] JsonTextView get_item(size_t index) const;
  [[nodiscard]] std::optional<JsonTextView> find_member(std::string_view key) const;
  void visit_items(absl::FunctionRef<void(std::string_view, JsonTextView)> visit) const;

 private:
  std::string_view text_;
};

}  // namespace tessera
