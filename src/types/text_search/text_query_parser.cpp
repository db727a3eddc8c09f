#include <optional>

#include "types/character_classes.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"
#include "types/text_search/text_query.h"
#include "types/text_search/text_vector.h"

namespace tessera {
namespace {

constexpr int kMaxQueryNesting = 200;

// The syntax of web searches has no errors, parentheses or phrase operators.
class TextQueryParser {
 public:
  using enum TextQuery::Kind;

  TextQueryParser(std::string_view text, LexemeSyntax syntax,
                  absl::FunctionRef<TextQuery(TextQuery)> convert_operand)
      : text_(text), input_(text), syntax_(syntax), convert_operand_(convert_operand) {}

  TextQuery parse_query() {
    skip_white_space(input_);
    if (input_.empty()) return {};
    TextQuery query = parse_operation(kOr, 0);
    if (!input_.empty()) throw_search_syntax_error(syntax_, text_);
    return remove_stop_words(std::move(query));
  }

 private:
  [[nodiscard]] bool is_web_search() const { return syntax_ == LexemeSyntax::kWebSearch; }

  TextQuery parse_operation(TextQuery::Kind kind, int depth) {
    const auto parse_part = [&] {
      return kind == kPhrase ? parse_operand(depth)
                             : parse_operation(kind == kOr ? kAnd : kPhrase, depth);
    };
    TextQuery query = parse_part();
    while (const std::optional<int> distance = consume_operator(kind))
      query = combine_text_queries(kind, std::move(query), parse_part(), *distance);
    return query;
  }

  // Returns the distance, which only a phrase operator uses.
  std::optional<int> consume_operator(TextQuery::Kind kind) {
    skip_separators();
    bool is_found = false;
    if (is_web_search()) {
      is_found = !input_.empty() && kind == (is_at_word_or() ? kOr : kAnd);
      if (is_found && kind == kOr) input_.remove_prefix(2);
    } else {
      is_found = consume_character(input_, kind == kOr ? '|' : kind == kAnd ? '&' : '<');
    }
    if (!is_found) return std::nullopt;
    return kind == kPhrase ? consume_distance() : 0;
  }

  int consume_distance() {
    int distance = 1;
    if (starts_with_digit(input_)) {
      distance = check_phrase_distance(parse_digits(consume_digits(input_)).value_or(-1));
    } else {
      require_character('-');
    }
    require_character('>');
    return distance;
  }

  [[nodiscard]] bool is_at_word_or() const {
    if (input_.size() <= 2 || !equals_ignoring_case(input_.substr(0, 2), "or")) return false;
    std::string_view rest = input_.substr(2);
    const int32_t next = consume_code_point(rest);
    skip_white_space(rest);
    return next != '-' && next != '_' && !is_letter_or_digit(next) && !rest.empty();
  }

  TextQuery parse_operand(int depth) {
    if (depth > kMaxQueryNesting) {
      throw SqlError(SqlState::kStatementTooComplex,
                     "tsquery has more than {} nested parentheses and negations", kMaxQueryNesting);
    }
    skip_separators();
    if (consume_character(input_, is_web_search() ? '-' : '!'))
      return negate_text_query(parse_operand(depth + 1));
    if (!consume_character(input_, '(')) return is_web_search() ? parse_web_term() : parse_lexeme();
    TextQuery query = parse_operation(kOr, depth + 1);
    require_character(')');
    return query;
  }

  TextQuery parse_lexeme() {
    if (input_.empty() || input_[0] == ':' || is_query_operator(input_[0]))
      throw_search_syntax_error(syntax_, text_);
    TextQuery operand{.kind = kLexeme, .lexeme = consume_lexeme(input_, syntax_, text_)};
    for (const bool has_flags = consume_character(input_, ':'); has_flags && !input_.empty();
         input_.remove_prefix(1)) {
      if (const size_t weight = kWeightLetters.find(absl::ascii_toupper(input_[0]));
          weight != std::string_view::npos) {
        operand.weights |= 1 << weight;
      } else if (input_[0] == '*') {
        operand.is_prefix = true;
      } else {
        break;
      }
    }
    return convert_operand_(std::move(operand));
  }

  TextQuery parse_web_term() {
    if (input_.empty()) return {};
    TextQuery operand{.kind = kLexeme};
    if (consume_character(input_, '"')) {
      operand.lexeme = consume_while(input_, [](char byte) { return byte != '"'; });
      consume_character(input_, '"');
    } else {
      operand.lexeme = consume_lexeme(input_, syntax_, text_);
    }
    return convert_operand_(std::move(operand));
  }

  void skip_separators() {
    do {
      skip_white_space(input_);
    } while (is_web_search() && !consume_while(input_, is_query_operator).empty());
  }

  void require_character(char character) {
    if (!consume_character(input_, character)) throw_search_syntax_error(syntax_, text_);
  }

  std::string_view text_;
  std::string_view input_;
  LexemeSyntax syntax_;
  absl::FunctionRef<TextQuery(TextQuery)> convert_operand_;
};

}  // namespace

TextQuery parse_text_query(std::string_view text, LexemeSyntax syntax,
                           absl::FunctionRef<TextQuery(TextQuery)> convert_operand) {
  return TextQueryParser(text, syntax, convert_operand).parse_query();
}

}  // namespace tessera
