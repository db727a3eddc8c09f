// Boost.JSON's event parser, which passes on the text of each number, so that it stays exact.

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>

#include "common/sql_error.h"
#include "types/json_text.h"
#include "types/numeric.h"

namespace tessera {
namespace {

using boost::json::error_code;
using Text = boost::json::string_view;

// Passes the events to `builder`, unless that is null.
class EventHandler {
 public:
  // NOLINTBEGIN(readability-identifier-naming): Boost.JSON defines the names.
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  explicit EventHandler(JsonbBuilder* builder) : builder_(builder) {}

  static bool on_document_begin(error_code&) { return true; }
  static bool on_document_end(error_code&) { return true; }
  static bool on_comment_part(Text, error_code&) { return true; }
  static bool on_comment(Text, error_code&) { return true; }
  bool on_array_begin(error_code&) {
    return call_builder(&JsonbBuilder::begin_container, JsonType::kArray);
  }
  bool on_object_begin(error_code&) {
    return call_builder(&JsonbBuilder::begin_container, JsonType::kObject);
  }
  bool on_array_end(size_t, error_code&) { return call_builder(&JsonbBuilder::end_container); }
  bool on_object_end(size_t, error_code&) { return call_builder(&JsonbBuilder::end_container); }
  bool on_bool(bool value, error_code&) { return call_builder(&JsonbBuilder::add_bool, value); }
  bool on_null(error_code&) { return call_builder(&JsonbBuilder::add_null); }
  bool on_string_part(Text text, size_t, error_code&) { return add_part(text); }
  bool on_key_part(Text text, size_t, error_code&) { return add_part(text); }
  bool on_number_part(Text text, error_code&) { return add_part(text); }
  bool on_string(Text text, size_t, error_code&) {
    return add_text(&JsonbBuilder::add_string, text);
  }
  bool on_key(Text text, size_t, error_code&) { return add_text(&JsonbBuilder::add_key, text); }
  bool on_uint64(uint64_t, Text text, error_code&) { return add_number(text); }
  bool on_double(double, Text text, error_code&) { return add_number(text); }
  bool on_int64(int64_t number, Text, error_code&) {
    parts_.clear();
    return call_builder(&JsonbBuilder::add_number, Value::from_numeric(number));
  }

 private:
  template <typename Method, typename... Arguments>
  bool call_builder(Method method, const Arguments&... arguments) {
    if (builder_ != nullptr) (builder_->*method)(arguments...);
    return true;
  }

  bool add_part(Text text) {
    if (builder_ != nullptr) parts_.append(text.data(), text.size());
    return true;
  }

  std::string_view join_parts(Text last_part) {
    if (parts_.empty()) return {last_part.data(), last_part.size()};
    return parts_.append(last_part.data(), last_part.size());
  }

  bool add_text(void (JsonbBuilder::*method)(std::string_view), Text last_part) {
    if (builder_ == nullptr) return true;
    const std::string_view text = join_parts(last_part);
    if (text.find('\0') != std::string_view::npos) {
      throw SqlError(SqlState::kUntranslatableCharacter, "unsupported Unicode escape sequence")
          .with_detail("\\u0000 cannot be converted to text.");
    }
    (builder_->*method)(text);
    parts_.clear();
    return true;
  }

  bool add_number(Text last_part) {
    if (builder_ != nullptr) builder_->add_number(parse_numeric_text(join_parts(last_part)));
    parts_.clear();
    return true;
  }

  JsonbBuilder* builder_;
  std::string parts_;
};

void parse_json(std::string_view text, JsonbBuilder* builder) {
  boost::json::parse_options options;
  options.max_depth = kMaxJsonDepth;
  boost::json::basic_parser<EventHandler> parser(options, builder);
  error_code error;
  const size_t parsed_size = parser.write_some(false, text.data(), text.size(), error);
  if (error == boost::json::error::too_deep) throw_json_too_deep();
  if (!error && parsed_size < text.size()) error = boost::json::error::extra_data;
  if (!error) return;
  throw SqlError(SqlState::kInvalidTextRepresentation, "invalid input syntax for type json")
      .with_detail(fmt::format("At byte {}: {}.", parsed_size + 1, error.message()));
}

}  // namespace

void JsonbBuilder::add_json(std::string_view text) { parse_json(text, this); }

void validate_json_text(std::string_view text) {
  if (!is_valid_json_text(text)) parse_json(text, nullptr);
}

Value parse_jsonb_text(std::string_view text) {
  JsonbBuilder builder;
  builder.add_json(text);
  return builder.build_document();
}

}  // namespace tessera
