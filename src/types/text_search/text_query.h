#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "types/text_search/lexeme_syntax.h"
#include "types/value.h"

// Values of the type tsquery, which are strings in PostgreSQL's binary format.
namespace tessera {

inline constexpr int kMaxTextQueryHeight = 4000;

struct TextQuery {
  // The numbers of the operators are stored. kEmpty is a whole query, or a stop word in one that
  // is being parsed.
  enum class Kind : uint8_t { kEmpty = 0, kNot = 1, kAnd = 2, kOr = 3, kPhrase = 4, kLexeme = 5 };

  [[nodiscard]] bool accepts_weight(uint8_t weight) const {
    return weights == 0 || (weights >> weight & 1) != 0;
  }
  // Calls `visit` for each node: an operator, then its right operand, then its left one.
  void visit_nodes(absl::FunctionRef<void(const TextQuery&)> visit) const;

  Kind kind = Kind::kEmpty;
  std::string lexeme{};
  bool is_prefix = false;
  // One bit for each weight, or 0 for all.
  uint8_t weights = 0;
  // For kPhrase.
  int distance = 0;
  int height = 1;
  // One for kNot, and two for the other operators.
  std::vector<TextQuery> operands{};
};

// Both throw 54001 beyond kMaxTextQueryHeight.
TextQuery negate_text_query(TextQuery operand);
TextQuery combine_text_queries(TextQuery::Kind kind, TextQuery left, TextQuery right,
                               int distance = 1);
// Throws 22023 unless a phrase operator can have `distance`.
int check_phrase_distance(int64_t distance);
// A phrase keeps the distances between the other words.
TextQuery remove_stop_words(TextQuery query);

// Replaces each kLexeme with the result of `convert_operand`, which can have stop words.
// Implemented in text_query_parser.cpp.
TextQuery parse_text_query(std::string_view text, LexemeSyntax syntax,
                           absl::FunctionRef<TextQuery(TextQuery)> convert_operand);

Value encode_text_query(const TextQuery& query);
// Also validates client input.
TextQuery decode_text_query(const Value& query);
std::string format_text_query(const TextQuery& query);

}  // namespace tessera
