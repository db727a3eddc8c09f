#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "types/jsonb.h"

// JSON as text, which is also the representation of the type json.
namespace tessera {

// Throws 22P02, or 54001 beyond kMaxJsonDepth. Implemented in json_parser.cpp.
void validate_json_text(std::string_view text);
Value parse_jsonb_text(std::string_view text);

// Appends `text` in quotes.
void append_json_string(std::string_view text, std::string& output);
// `is_pretty` gives each item its own indented line.
void append_jsonb_text(JsonbView document, std::string& output, bool is_pretty = false);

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
