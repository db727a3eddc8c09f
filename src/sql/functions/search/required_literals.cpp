#include "sql/functions/search/required_literals.h"

#include <absl/strings/ascii.h>

#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr int kMaxGroupDepth = 16;

class LiteralFinder {
 public:
  LiteralFinder(std::string_view pattern, bool ignores_case)
      : pattern_(pattern), ignores_case_(ignores_case) {}

  std::optional<RequiredLiterals> analyze_pattern() {
    RequiredLiterals literals = read_alternatives(0);
    return is_unknown_ || !pattern_.empty() ? std::nullopt : std::optional(std::move(literals));
  }

 private:
  RequiredLiterals read_alternatives(int depth) {
    RequiredLiterals literals;
    do {
      RequiredLiterals::Alternative& alternative = literals.alternatives.emplace_back();
      if (!consume_character(pattern_, '^')) alternative.like_pattern = "%";
      while (!is_unknown_ && !is_at_one_of("|)") && !pattern_.empty())
        read_piece(alternative, depth);
      alternative.like_pattern += '%';
    } while (consume_character(pattern_, '|'));
    return literals;
  }

  // Reads an atom and its quantifiers.
  void read_piece(RequiredLiterals::Alternative& alternative, int depth) {
    std::optional<RequiredLiterals> group;
    std::string_view literal;
    if (consume_character(pattern_, '(')) {
      if (pattern_.starts_with("?:")) pattern_.remove_prefix(2);
      is_unknown_ |= depth == kMaxGroupDepth;
      if (!is_unknown_) group = read_alternatives(depth + 1);
      is_unknown_ |= !consume_character(pattern_, ')');
    } else {
      literal = read_literal();
    }
    bool is_optional = false;
    bool is_repeated = false;
    while (is_at_one_of("*+?{")) {
      is_repeated = true;
      is_optional |= pattern_[0] != '+';
      const size_t end = pattern_[0] == '{' ? pattern_.find_first_not_of("0123456789,", 1) : 0;
      is_unknown_ |= end != 0 && (end == std::string_view::npos || pattern_[end] != '}');
      pattern_.remove_prefix(is_unknown_ ? 1 : end + 1);
    }
    if (group && !is_optional) alternative.groups.push_back(std::move(*group));
    // The case folding of patterns differs from that of trigrams beyond ASCII.
    const bool is_known = literal.size() == 1 || (!literal.empty() && !ignores_case_);
    if (is_known && !is_optional) alternative.like_pattern.append("\\").append(literal);
    if (!is_known || is_repeated) alternative.like_pattern += '%';
  }

  // Returns an empty string if the atom is not one character.
  std::string_view read_literal() {
    is_unknown_ |= is_at_one_of("*+?{");
    const std::string_view character = consume_first_character(pattern_);
    if (character == "[") skip_bracket_expression();
    if (character.find_first_of("[.^$") == 0) return {};
    if (character != "\\") return character;
    const std::string_view escaped = consume_first_character(pattern_);
    if (escaped.size() == 1 && !absl::ascii_isalnum(escaped[0])) return escaped;
    is_unknown_ |= escaped.find_first_of("dDsSwWmMyYAZnrt") != 0;
    return {};
  }

  void skip_bracket_expression() {
    consume_character(pattern_, '^');
    const size_t end = pattern_.find(']', 1);
    is_unknown_ |= end == std::string_view::npos || pattern_.find_first_of("[\\") < end;
    if (!is_unknown_) pattern_.remove_prefix(end + 1);
  }

  [[nodiscard]] bool is_at_one_of(std::string_view characters) const {
    return pattern_.substr(0, 1).find_first_of(characters) == 0;
  }

  std::string_view pattern_;
  bool ignores_case_;
  bool is_unknown_ = false;
};

}  // namespace

std::optional<RequiredLiterals> find_required_literals(std::string_view pattern,
                                                       bool ignores_case) {
  return LiteralFinder(pattern, ignores_case).analyze_pattern();
}

}  // namespace tessera
