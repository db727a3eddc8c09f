#include <vector>

#include "types/json_text.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

// Checks the grammar of RFC 8259 without recursion.
class JsonValidator {
 public:
  explicit JsonValidator(std::string_view text) : input_(text) {}

  bool consume_document() {
    do {
      if (!consume_first_leaf()) return false;
      while (!is_object_.empty() && consume_symbol(is_object_.back() ? '}' : ']'))
        is_object_.pop_back();
      if (is_object_.empty()) {
        skip_whitespace();
        return input_.empty();
      }
    } while (consume_symbol(','));
    return false;
  }

 private:
  void skip_whitespace() {
    consume_while(input_, [](char character) {
      return character == ' ' || character == '\t' || character == '\n' || character == '\r';
    });
  }

  bool consume_symbol(char symbol) {
    skip_whitespace();
    return consume_character(input_, symbol);
  }

  // Consumes an item up to the end of its first scalar or empty container.
  bool consume_first_leaf() {
    while (true) {
      if (!is_object_.empty() && is_object_.back() &&
          !(consume_symbol('"') && consume_string_body() && consume_symbol(':'))) {
        return false;
      }
      const bool is_object = consume_symbol('{');
      if (!is_object && !consume_symbol('[')) return consume_scalar();
      if (consume_symbol(is_object ? '}' : ']')) return true;
      is_object_.push_back(is_object);
    }
  }

  bool consume_scalar() {
    if (consume_symbol('"')) return consume_string_body();
    for (const std::string_view word : {"true", "false", "null"}) {
      if (!input_.starts_with(word)) continue;
      input_.remove_prefix(word.size());
      return true;
    }
    return consume_number();
  }

  bool consume_number() {
    consume_character(input_, '-');
    if (!consume_character(input_, '0') && consume_digits(input_).empty()) return false;
    if (consume_character(input_, '.') && consume_digits(input_).empty()) return false;
    if (!consume_character(input_, 'e') && !consume_character(input_, 'E')) return true;
    consume_sign(input_);
    return !consume_digits(input_).empty();
  }

  // Consumes what follows an opening quote.
  bool consume_string_body() {
    do {
      consume_while(input_, [](char character) {
        return static_cast<uint8_t>(character) >= ' ' && character != '"' && character != '\\';
      });
      if (consume_character(input_, '"')) return true;
    } while (consume_character(input_, '\\') && consume_escape());
    return false;
  }

  // Consumes what follows a backslash.
  bool consume_escape() {
    if (input_.substr(0, 1).find_first_of("\"\\/bfnrt") == 0) {
      input_.remove_prefix(1);
      return true;
    }
    constexpr size_t kDigitCount = 4;
    return consume_character(input_, 'u') &&
           consume_while(input_, absl::ascii_isxdigit).size() >= kDigitCount;
  }

  std::string_view input_;
  // For each open container, outermost first.
  std::vector<bool> is_object_;
};

}  // namespace

bool is_valid_json_text(std::string_view text) { return JsonValidator(text).consume_document(); }

}  // namespace tessera
