#include "coordinator/session/literals/literal_lexer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <utility>

#include "types/data_type.h"

namespace tessera {
namespace {

// A long list of constants is searched in logarithmic time, and one of parameters in linear time.
constexpr size_t kMaxInListSize = 32;

enum class Token : uint8_t {
  kSymbol,
  kName,
  // A keyword after which a string is an ordinary operand, and not a pattern or a typed literal.
  kOperandPrefix,
  // After these two, a word is never a keyword that starts a clause with replaced literals.
  kNamePrefix,
  kDistinct,
  kIn,
  kTypeWithModifiers,
  // The rest change the clause.
  kOutputClause,
  kFrom,
  kWith,
  kModification,
  kValueClause,
  kUnreservedValueClause,
  kConflict,
  kDo,
};

enum class Clause : uint8_t {
  // Literals stay, except in the value clauses of subqueries.
  kSource,
  kValues,
  // Literals stay, in subqueries too.
  kOutput,
  // The same, until the closing parenthesis or DO.
  kNestedOutput,
  kConflictTarget,
};

Token classify_word(std::string_view word) {
  static const auto keywords = [] {
    using enum Token;
    const std::pair<Token, std::vector<absl::string_view>> groups[] = {
        {kOperandPrefix, {"and", "or", "not", "between", "when", "then", "else"}},
        {kNamePrefix, {"as"}},
        {kDistinct, {"distinct"}},
        {kIn, {"in"}},
        {kTypeWithModifiers,
         {"numeric", "decimal", "float", "char", "character", "varchar", "varying", "time",
          "timestamp", "timestamptz", "interval"}},
        {kOutputClause,
         {"select", "returning", "group", "having", "window", "order", "limit", "fetch"}},
        {kFrom, {"from"}},
        {kWith, {"with"}},
        {kModification, {"insert", "update", "delete", "merge"}},
        {kValueClause, {"where", "on", "offset"}},
        {kUnreservedValueClause, {"set", "values"}},
        {kConflict, {"conflict"}},
        {kDo, {"do"}}};
    absl::flat_hash_map<absl::string_view, Token> tokens;
    for (const auto& [token, words] : groups) {
      for (const absl::string_view keyword : words) tokens.emplace(keyword, token);
    }
    return tokens;
  }();
  std::array<char, 12> lowercase{};
  if (word.size() > lowercase.size()) return Token::kName;
  std::ranges::transform(word, lowercase.begin(), absl::ascii_tolower);
  const auto entry = keywords.find(absl::string_view(lowercase.data(), word.size()));
  return entry == keywords.end() ? Token::kName : entry->second;
}

bool is_word_byte(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || static_cast<unsigned char>(byte) >= 0x80;
}

// Returns nothing for a number whose type depends on a preceding minus sign.
std::optional<TypeId> find_number_type(std::string_view text) {
  uint64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error != std::errc() || end != text.end()) return TypeId::kNumeric;
  if (integer == uint64_t{1} << 31 || integer == uint64_t{1} << 63) return std::nullopt;
  return std::in_range<int32_t>(integer)   ? TypeId::kInt4
         : std::in_range<int64_t>(integer) ? TypeId::kInt8
                                           : TypeId::kNumeric;
}

class LiteralLexer {
 public:
  LiteralLexer(std::string_view text, StatementShape& shape) : text_(text), shape_(shape) {}

  bool scan_text() {
    while (offset_ < text_.size()) {
      if (absl::ascii_isspace(text_[offset_])) {
        ++offset_;
      } else if (!scan_token()) {
        return false;
      }
    }
    shape_.text += text_.substr(copied_offset_);
    return !shape_.literals.empty();
  }

 private:
  // One level of parentheses.
  struct Level {
    Clause clause = Clause::kSource;
    bool is_in_list = false;
    size_t literal_count = 0;
  };

  [[nodiscard]] char peek_byte(size_t distance = 0) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }

  void skip_digits() {
    while (absl::ascii_isdigit(peek_byte())) ++offset_;
  }

  bool scan_token() {
    const char byte = peek_byte();
    if ((byte == '-' && peek_byte(1) == '-') || (byte == '/' && peek_byte(1) == '*')) {
      return skip_comment();
    }
    if (has_ended_) return false;
    if (absl::ascii_isdigit(byte) || (byte == '.' && absl::ascii_isdigit(peek_byte(1)))) {
      return has_started_ && scan_number();
    }
    if (is_word_byte(byte)) return scan_word();
    if (!has_started_ || byte == '$') return false;
    if (byte == '\'' || byte == '"') return scan_quoted_text(byte);
    ++offset_;
    if (byte == '(') open_level();
    if (byte == ')') levels_.pop_back();
    has_ended_ = byte == ';';
    previous_ = byte == '.' ? Token::kNamePrefix : Token::kSymbol;
    return !levels_.empty();
  }

  bool skip_comment() {
    if (peek_byte() == '-') {
      offset_ = std::min(text_.find_first_of("\r\n", offset_), text_.size());
      return true;
    }
    const size_t end = text_.find("*/", offset_ + 2);
    if (end == std::string_view::npos || text_.find("/*", offset_ + 2) < end) return false;
    offset_ = end + 2;
    return true;
  }

  void open_level() {
    const Clause clause = levels_.back().clause;
    const bool keeps_literals = clause >= Clause::kOutput || previous_ == Token::kTypeWithModifiers;
    levels_.push_back({keeps_literals ? Clause::kNestedOutput : clause, previous_ == Token::kIn});
  }

  bool scan_word() {
    const size_t start = offset_;
    while (is_word_byte(peek_byte())) ++offset_;
    // Such as E'...' and U&'...'.
    if (peek_byte() == '\'' || peek_byte() == '&') return false;
    Token token = classify_word(text_.substr(start, offset_ - start));
    if (previous_ == Token::kNamePrefix ||
        (previous_ == Token::kDistinct && token != Token::kOutputClause)) {
      if (token >= Token::kOutputClause) token = Token::kName;
    }
    previous_ = token;
    change_clause(token, levels_.back().clause);
    return std::exchange(has_started_, true) || token == Token::kOutputClause ||
           token == Token::kWith || token == Token::kModification;
  }

  static void change_clause(Token token, Clause& clause) {
    if (clause == Clause::kNestedOutput) return;
    if (clause == Clause::kConflictTarget) {
      if (token == Token::kDo) clause = Clause::kSource;
    } else if (token == Token::kOutputClause) {
      clause = Clause::kOutput;
    } else if (token == Token::kFrom) {
      clause = Clause::kSource;
    } else if (token == Token::kConflict) {
      clause = Clause::kConflictTarget;
    } else if (token == Token::kValueClause ||
               (token == Token::kUnreservedValueClause && clause == Clause::kSource)) {
      clause = Clause::kValues;
    }
  }

  bool scan_number() {
    const size_t start = offset_;
    skip_digits();
    if (peek_byte() == '.') {
      ++offset_;
      skip_digits();
    }
    if (absl::ascii_tolower(peek_byte()) == 'e') {
      const size_t digit_distance = peek_byte(1) == '+' || peek_byte(1) == '-' ? 2 : 1;
      if (absl::ascii_isdigit(peek_byte(digit_distance))) offset_ += digit_distance;
      skip_digits();
    }
    if (is_word_byte(peek_byte()) || peek_byte() == '.') return false;
    previous_ = Token::kName;
    const std::string_view number = text_.substr(start, offset_ - start);
    const std::optional<TypeId> type = find_number_type(number);
    if (!type || levels_.back().clause != Clause::kValues) return true;
    return replace_literal(start, get_type_oid(*type), std::string(number));
  }

  bool scan_quoted_text(char quote) {
    const size_t start = offset_;
    const Token previous = std::exchange(previous_, Token::kName);
    const bool is_replaced = quote == '\'' && levels_.back().clause == Clause::kValues &&
                             (previous == Token::kSymbol || previous == Token::kOperandPrefix ||
                              previous == Token::kValueClause);
    std::string value;
    while (peek_byte() == quote) {
      const size_t end = text_.find(quote, offset_ + 1);
      if (end == std::string_view::npos) return false;
      // The second quote of a pair is part of the value.
      const size_t first = offset_ == start ? offset_ + 1 : offset_;
      if (is_replaced) value += text_.substr(first, end - first);
      offset_ = end + 1;
    }
    return !is_replaced || replace_literal(start, 0, std::move(value));
  }

  bool replace_literal(size_t start, uint32_t type_oid, std::string value) {
    shape_.type_oids.push_back(type_oid);
    shape_.positions.push_back(static_cast<int>(start) + 1);
    shape_.literals.push_back(std::move(value));
    const fmt::format_int number(shape_.literals.size());
    shape_.text += text_.substr(copied_offset_, start - copied_offset_);
    shape_.text.append(" $").append(number.data(), number.size()).push_back(' ');
    copied_offset_ = offset_;
    Level& level = levels_.back();
    return !level.is_in_list || ++level.literal_count <= kMaxInListSize;
  }

  const std::string_view text_;
  StatementShape& shape_;
  size_t offset_ = 0;
  size_t copied_offset_ = 0;
  absl::InlinedVector<Level, 8> levels_{Level()};
  Token previous_ = Token::kSymbol;
  bool has_started_ = false;
  bool has_ended_ = false;
};

}  // namespace

bool extract_literals(std::string_view text, StatementShape& shape) {
  constexpr size_t kTypicalLiteralCount = 8;
  shape = {};
  shape.text.reserve(text.size() + 2 * kTypicalLiteralCount);
  shape.type_oids.reserve(kTypicalLiteralCount);
  shape.literals.reserve(kTypicalLiteralCount);
  shape.positions.reserve(kTypicalLiteralCount);
  return LiteralLexer(text, shape).scan_text();
}

}  // namespace tessera
