#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include "common/sql_error.h"
#include "sql/functions/letter_case.h"
#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kMaxCompiledPatternCount = 8;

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
    skip_character(retry_text);
    text = retry_text;
    pattern = *retry_pattern;
  }
  return pattern.find_first_not_of('%') == string_view::npos;
}

bool match_like_ignoring_case(string_view text, string_view pattern) {
  return match_like<true>(convert_to_lowercase(text), convert_to_lowercase(pattern));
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

[[noreturn]] void throw_unsupported_syntax(string_view construct) {
  throw SqlError(SqlState::kFeatureNotSupported,
                 "regular expression construct \"{}\" is not supported", construct);
}

[[noreturn]] void throw_invalid_pattern(string_view cause) {
  throw SqlError(SqlState::kInvalidRegularExpression, "invalid regular expression: {}", cause);
}

// The constructs that RE2 spells differently, or restricts to ASCII.
struct Translation {
  string_view source;
  // Empty where the construct is not supported or has no special meaning.
  string_view outside_brackets;
  string_view inside_brackets;
};

constexpr Translation kTranslations[] = {
    {"\\w", R"([\pL\p{Nd}_])", R"(\pL\p{Nd}_)"},
    {"\\W", R"([^\pL\p{Nd}_])", ""},
    {"\\s", "[[:space:]]", "[:space:]"},
    {"\\S", "[^[:space:]]", "[:^space:]"},
    {"\\b", "\\x08", "\\x08"},
    {"\\B", "\\\\", "\\\\"},
    {"\\e", "\\x1B", "\\x1B"},
    {"\\Z", "\\z", ""},
    {"[:alpha:]", "", "\\pL"},
    {"[:alnum:]", "", R"(\pL\p{Nd})"},
    {"[:upper:]", "", "\\p{Lu}"},
    {"[:lower:]", "", "\\p{Ll}"},
};

// Consumes an escape sequence that is not in kTranslations.
string_view consume_escape(string_view& pattern) {
  const string_view escape = pattern.substr(0, 2);
  if (escape.size() == 2 && absl::ascii_isalnum(escape[1]) &&
      string_view("AdDafnrtv").find(escape[1]) == string_view::npos) {
    if (string_view("0123456789cmMuUWxyY").find(escape[1]) != string_view::npos) {
      throw_unsupported_syntax(escape);
    }
    throw_invalid_pattern("invalid escape \\ sequence");
  }
  pattern.remove_prefix(escape.size());
  return escape;
}

// Converts PostgreSQL's syntax to RE2's. Throws 0A000 for constructs that RE2 does not have.
// For ASCII text it keeps RE2's character classes, which compile much faster than Unicode's.
std::string translate_pattern(string_view pattern, bool is_ascii_text) {
  std::string result;
  if (pattern.starts_with("***")) throw_unsupported_syntax("***");
  if (pattern.starts_with("(?i)")) {
    result = "(?i)";
    pattern.remove_prefix(result.size());
  }
  bool is_in_brackets = false;
  while (!pattern.empty()) {
    const auto get_target = [&](const Translation& entry) {
      return is_in_brackets ? entry.inside_brackets : entry.outside_brackets;
    };
    const auto* translation = std::ranges::find_if(kTranslations, [&](const Translation& entry) {
      return pattern.starts_with(entry.source) && !get_target(entry).empty();
    });
    if (translation != std::end(kTranslations)) {
      const string_view target = get_target(*translation);
      const bool is_unicode_class = target.find("\\p") != string_view::npos;
      result += is_ascii_text && is_unicode_class ? translation->source : target;
      pattern.remove_prefix(translation->source.size());
      continue;
    }
    if (pattern[0] == '\\') {
      result += consume_escape(pattern);
      continue;
    }
    size_t size = 1;
    if (!is_in_brackets) {
      if (pattern.starts_with("(?") && !pattern.starts_with("(?:")) {
        throw_unsupported_syntax(pattern.substr(0, get_character_offset(pattern, 3)));
      }
      is_in_brackets = pattern[0] == '[';
      // A closing bracket is an ordinary character at the start of a bracket expression.
      size = pattern.starts_with("[^]") ? 3 : pattern.starts_with("[]") ? 2 : 1;
    } else if (pattern.starts_with("[.") || pattern.starts_with("[=") ||
               pattern.starts_with("[:<") || pattern.starts_with("[:>")) {
      throw_unsupported_syntax(pattern.substr(0, 2));
    } else if (pattern.starts_with("[:")) {
      if (pattern.find(":]") == string_view::npos)
        throw_invalid_pattern("brackets [] not balanced");
      size = pattern.find(":]") + 2;
    } else {
      is_in_brackets = pattern[0] != ']';
    }
    result += pattern.substr(0, size);
    pattern.remove_prefix(size);
  }
  return result;
}

const RE2& compile_pattern(const Value& pattern, bool is_case_sensitive, bool is_ascii_text,
                           FunctionContext& context) {
  auto& cache = context.compiled_patterns;
  for (const auto& entry : cache) {
    if (entry.pattern == pattern && entry.is_for_ascii_text == is_ascii_text &&
        entry.expression->options().case_sensitive() == is_case_sensitive) {
      return *entry.expression;
    }
  }
  RE2::Options options;
  options.set_log_errors(false);
  options.set_dot_nl(true);
  options.set_never_capture(true);
  options.set_case_sensitive(is_case_sensitive);
  auto expression =
      std::make_shared<const RE2>(translate_pattern(pattern.get_string(), is_ascii_text), options);
  if (!expression->ok()) {
    // RE2's message continues with a fragment of the translated pattern.
    throw_invalid_pattern(expression->error().substr(0, expression->error().find(": ")));
  }
  if (cache.size() == kMaxCompiledPatternCount) cache.erase(cache.begin());
  cache.push_back({pattern, is_ascii_text, std::move(expression)});
  return *cache.back().expression;
}

template <bool kIsCaseSensitive, bool kExpected>
bool test_regular_expression(string_view text, const Value& pattern, FunctionContext& context) {
  const bool is_ascii_text = count_characters(text) == text.size();
  return RE2::PartialMatch({text.data(), text.size()},
                           compile_pattern(pattern, kIsCaseSensitive, is_ascii_text, context)) ==
         kExpected;
}

template <auto kMatch>
void add_like_operators(RegistryBuilder& builder, const std::string& symbol,
                        const std::vector<TypeId>& operands) {
  builder.add_function(symbol, operands, kBool, kFunction<kMatch>);
  builder.add_function("!" + symbol, operands, kBool, [](string_view text, string_view pattern) {
    return !kMatch(text, pattern);
  });
}

Value reject_pattern_substring() {
  throw SqlError(SqlState::kFeatureNotSupported, "substring with a pattern is not supported");
}

}  // namespace

void register_pattern_functions(RegistryBuilder& builder) {
  // Patterns see the trailing spaces of char(n), so it has its own operators.
  for (const TypeId type : {kText, kBpchar}) {
    add_like_operators<match_like<true>>(builder, "~~", {type, kText});
    add_like_operators<match_like_ignoring_case>(builder, "~~*", {type, kText});
    builder.add_function("~", {type, kText}, kBool, kFunction<test_regular_expression<true, true>>);
    builder.add_function("!~", {type, kText}, kBool,
                         kFunction<test_regular_expression<true, false>>);
    builder.add_function("~*", {type, kText}, kBool,
                         kFunction<test_regular_expression<false, true>>);
    builder.add_function("!~*", {type, kText}, kBool,
                         kFunction<test_regular_expression<false, false>>);
  }
  add_like_operators<match_like<false>>(builder, "~~", {kBytea, kBytea});
  builder.add_function("like_escape", {kText, kText}, kText, kFunction<replace_like_escape>);
  // Without these overloads, substring('abc' FROM '2') would take the pattern for a position.
  builder.add_function("substring", {kText, kText}, kText, kFunction<reject_pattern_substring>);
  builder.add_function("substring", {kText, kText, kText}, kText,
                       kFunction<reject_pattern_substring>);
}

}  // namespace tessera
