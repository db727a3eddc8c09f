#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/sql_error.h"

namespace tessera::procedural {

// Lowercase keywords or symbols.
using Spellings = std::initializer_list<std::string_view>;

struct Token {
  // kName is up to three identifiers with dots between them, the first of which can be $n. SQL's
  // keywords and the unreserved ones of PL/pgSQL are identifiers.
  enum class Kind : uint8_t { kName, kString, kInteger, kOther, kEnd };
  Kind kind = Kind::kEnd;
  // The lowercase text of a symbol or of a single unquoted word, and otherwise empty.
  std::string spelling;
  // The identifiers of kName, case-folded or without quotes.
  std::vector<std::string> names;
  // Byte offsets in the body.
  size_t start = 0;
  size_t end = 0;

  [[nodiscard]] bool is_one_of(Spellings spellings) const;
  [[nodiscard]] bool is_identifier() const { return names.size() == 1; }
  [[nodiscard]] bool is_unreserved_keyword() const;
};

// The tokens of a PL/pgSQL body, without comments. References to them stay valid.
class TokenStream {
 public:
  // Throws SqlError for a lexical error.
  explicit TokenStream(std::string_view body);

  // Both return the kEnd token past the end of the body.
  [[nodiscard]] const Token& peek_token(size_t distance = 0) const;
  const Token& take_token();
  [[nodiscard]] const Token& get_previous_token() const { return tokens_[index_ - 1]; }

  [[nodiscard]] bool is_at(std::string_view spelling) const {
    return peek_token().spelling == spelling;
  }
  // Takes the next token if it has `spelling`.
  bool accept_token(std::string_view spelling);
  bool accept_one_of(Spellings spellings);
  // Takes the next token if it is in `keywords`, and returns its value.
  template <typename Value, size_t Count>
  std::optional<Value> accept_keyword(const std::pair<std::string_view, Value> (&keywords)[Count]) {
    for (const auto& [spelling, value] : keywords) {
      if (accept_token(spelling)) return value;
    }
    return std::nullopt;
  }

  // These throw 42601 if the next token is of another kind.
  void expect_token(std::string_view spelling) { expect_one_of({spelling}); }
  void expect_one_of(Spellings spellings);
  const Token& expect_name();
  const Token& expect_identifier();
  std::string expect_string();
  int expect_integer();

  [[nodiscard]] std::string_view get_text(size_t start, size_t end) const {
    return body_.substr(start, end - start);
  }
  [[nodiscard]] int get_line_number(const Token& token) const;

  // Throws 42601 with `message` and the text of the next token.
  [[noreturn]] void throw_syntax_error(std::string_view message = "syntax error") const;

 private:
  void append_token(Token token);

  std::string_view body_;
  std::vector<Token> tokens_;
  std::vector<size_t> newline_offsets_;
  size_t index_ = 0;
};

[[noreturn]] void throw_at(const Token& token, SqlError error);

}  // namespace tessera::procedural
