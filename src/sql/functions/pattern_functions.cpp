#include "common/sql_error.h"
#include "runtime/computation.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kLongMatchSize = 16;

// After a mismatch only the latest % needs to match more, so there is no deeper backtracking.
template <bool kIsUtf8>
bool match_like(string_view text, string_view pattern) {
  const auto skip_character = [](string_view& input) {
    input.remove_prefix(kIsUtf8 ? get_character_offset(input, 1) : 1);
  };
  std::optional<string_view> retry_pattern;
  string_view retry_text;
  while (!text.empty()) {
    if (consume_character(pattern, '%')) {
      if (pattern.empty()) return true;
      retry_pattern = pattern;
      retry_text = text;
      continue;
    }
    if (consume_character(pattern, '_')) {
      skip_character(text);
      continue;
    }
    if (consume_character(pattern, '\\') && pattern.empty()) {
      throw SqlError(SqlState::kInvalidEscapeSequence,
                     "LIKE pattern must not end with escape character");
    }
    if (consume_character(pattern, text[0])) {
      text.remove_prefix(1);
      continue;
    }
    if (!retry_pattern) return false;
    // Only long partial matches make the time quadratic.
    if (retry_text.size() - text.size() > kLongMatchSize) Computation::throw_if_interrupted();
    skip_character(retry_text);
    text = retry_text;
    pattern = *retry_pattern;
  }
  return pattern.find_first_not_of('%') == string_view::npos;
}

template <auto kFoldCase>
bool match_like_ignoring_case(string_view text, string_view pattern) {
  return match_like<true>(kFoldCase(text), kFoldCase(pattern));
}

// Rewrites a LIKE pattern to use a backslash instead of `escape`.
std::string replace_like_escape(string_view pattern, string_view escape) {
  if (count_characters(escape) > 1) {
    throw SqlError(SqlState::kInvalidEscapeSequence, "invalid escape string")
        .with_hint("Escape string must be empty or one character.");
  }
  std::string result;
  bool is_escaped = false;
  while (!pattern.empty()) {
    const bool is_escape = !is_escaped && !escape.empty() && pattern.starts_with(escape);
    if (is_escape || (!is_escaped && pattern[0] == '\\')) result += '\\';
    if (!is_escape) result += pattern[0];
    pattern.remove_prefix(is_escape ? escape.size() : 1);
    is_escaped = is_escape;
    check_value_size(result.size());
  }
  return result;
}

template <auto kMatch>
void add_like_operators(RegistryBuilder& builder, const std::string& symbol,
                        const std::vector<TypeId>& operands, const std::string& prefix = "") {
  builder.add_function(prefix + symbol, operands, kBool, kFunction<kMatch>);
  builder.add_function(
      prefix + "!" + symbol, operands, kBool,
      [](string_view text, string_view pattern) { return !kMatch(text, pattern); });
}

Value reject_pattern_substring() {
  throw SqlError(SqlState::kFeatureNotSupported,
                 "substring with a SIMILAR pattern is not supported");
}

}  // namespace

void register_pattern_functions(RegistryBuilder& builder) {
  // Patterns see the trailing spaces of char(n), so it has its own operators.
  for (const TypeId type : {kText, kBpchar}) {
    add_like_operators<match_like<true>>(builder, "~~", {type, kText});
    add_like_operators<match_like_ignoring_case<convert_to_lowercase>>(builder, "~~*",
                                                                       {type, kText});
    add_like_operators<match_like_ignoring_case<convert_ascii_letters<convert_to_lowercase>>>(
        builder, "~~*", {type, kText}, std::string(kAsciiFunctionPrefix));
  }
  add_like_operators<match_like<false>>(builder, "~~", {kBytea, kBytea});
  builder.add_function("like_escape", {kText, kText}, kText, kFunction<replace_like_escape>);
  // Without this overload, substring('abc' FROM '2' FOR '1') would take the pattern for a position.
  builder.add_function("substring", {kText, kText, kText}, kText,
                       kFunction<reject_pattern_substring>);
}

}  // namespace tessera
