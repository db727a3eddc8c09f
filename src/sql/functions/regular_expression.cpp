#include "sql/functions/regular_expression.h"

#include "common/allocation_tracking.h"
#include "common/sql_error.h"
#include "sql/functions/character_classes.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/pattern_alternatives.h"
#include "sql/functions/pattern_reduction.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using std::string_view;

constexpr size_t kMaxCompiledPatternCount = 32;
// A further flag of cache entries.
constexpr uint32_t kIsForAsciiText = 1U << 31;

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
  // For ASCII text, a later entry or RE2's own class applies.
  bool is_for_unicode_text = false;
};

constexpr string_view kSpaces = "\u1680\u2000-\u2006\u2008-\u200A\u2028\u2029\u205F\u3000[:space:]";
constexpr Translation kTranslations[] = {
    {"\\w", R"([\pL\p{Nd}\p{OtherAlpha}_])", R"(\pL\p{Nd}\p{OtherAlpha}_)"},
    {"\\W", R"([^\pL\p{Nd}\p{OtherAlpha}_])", ""},
    // The no-break spaces are not white space.
    {"\\s", "[\t-\r \u1680\u2000-\u2006\u2008-\u200A\u2028\u2029\u205F\u3000]", kSpaces, true},
    {"\\S", "[^\t-\r \u1680\u2000-\u2006\u2008-\u200A\u2028\u2029\u205F\u3000]",
     "\\x00-\\x08\\x0E-\\x1F!-\u167F\u1681-\u1FFF\u2007\\x{200B}-\u2027\\x{202A}-\u205E\u2060-"
     "\u2FFF\u3001-\U0010FFFF",
     true},
    {"[:space:]", "", kSpaces, true},
    {"[:cntrl:]", "", "\u0080-\u009F[:cntrl:]", true},
    {"[:print:]", "", R"(\pL\pM\pN\pP\pS\p{Cf}\p{Co}\p{Zs}[:print:])"},
    {"[:graph:]", "",
     "\\pL\u00A0\u2007\u202F"
     R"(\pM\pN\pP\pS\p{Cf}\p{Co}[:graph:])"},
    {"[:punct:]", "",
     "\\pP\u00A0\u2007\u202F"
     R"(\p{Sc}\p{Sk}\p{Sm}\p{OtherPunct}\p{No}\p{Cf}\p{Co}[:punct:])"},
    {"\\s", "[[:space:]]", "[:space:]"},
    {"\\S", "[^[:space:]]", "[:^space:]"},
    {"\\b", "\\x08", "\\x08"},
    {"\\B", "\\\\", "\\\\"},
    {"\\e", "\\x1B", "\\x1B"},
    {"\\Z", "\\z", ""},
    {"[:alpha:]", "", R"(\pL\p{OtherAlpha})"},
    {"[:alnum:]", "", R"(\pL\p{Nd}\p{OtherAlpha})"},
    {"[:word:]", "", R"(\pL\p{Nd}\p{OtherAlpha}_)"},
    {"[:upper:]", "", R"(\p{Lu}\p{OtherUpper})"},
    {"[:lower:]", "", R"(\p{Ll}\p{OtherLower})"},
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
std::string translate_pattern(string_view pattern, uint32_t flags) {
  const bool is_ascii_text = (flags & kIsForAsciiText) != 0;
  std::string result = (flags & kAnchorsAtNewlines) != 0 ? "(?m)" : "";
  if (pattern.starts_with("***")) throw_unsupported_syntax("***");
  const bool ignores_case = (flags & kIgnoresCase) != 0 || pattern.starts_with("(?i)");
  if (pattern.starts_with("(?i)")) {
    result += pattern.substr(0, 4);
    pattern.remove_prefix(4);
  }
  bool is_in_brackets = false;
  while (!pattern.empty()) {
    const auto get_target = [&](const Translation& entry) {
      return is_in_brackets ? entry.inside_brackets : entry.outside_brackets;
    };
    // Without case, these include the letters that have no case. The names have equal lengths.
    const bool means_alpha =
        ignores_case && (pattern.starts_with("[:upper:]") || pattern.starts_with("[:lower:]"));
    const string_view source = means_alpha ? "[:alpha:]" : pattern;
    const auto* translation = std::ranges::find_if(kTranslations, [&](const Translation& entry) {
      return source.starts_with(entry.source) && !get_target(entry).empty();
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
      size = pattern.starts_with("[^]")                               ? 3
             : pattern.starts_with("[]") || pattern.starts_with("[^") ? 2
                                                                      : 1;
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
    const bool excludes_newline =
        (flags & kExcludesNewlines) != 0 && size == 2 && pattern.starts_with("[^");
    if (excludes_newline) result += pattern.starts_with("[^-") ? "\\n\\" : "\\n";
    pattern.remove_prefix(size);
  }
  return result;
}

// PostgreSQL finds the longest match, or the shortest if the first quantifier is lazy. RE2 finds
// the longest or follows each quantifier, which agrees with the shortest only if all are lazy.
bool prefers_longest_match(string_view pattern) {
  bool has_greedy_part = false;
  bool has_lazy_part = false;
  while (!pattern.empty()) {
    const char character = pattern[0];
    pattern.remove_prefix(1);
    if (character == '\\') {
      consume_first_character(pattern);
    } else if (character == '(') {
      consume_character(pattern, '?');
    } else if (character == '[') {
      pattern.remove_prefix(std::min(pattern.find(']', 1), pattern.size()));
    } else if (character == '{' && starts_with_digit(pattern)) {
      const bool is_range = consume_while(pattern, [](char next) {
                              return next != '}';
                            }).find(',') != string_view::npos;
      consume_character(pattern, '}');
      (consume_character(pattern, '?') ? has_lazy_part : has_greedy_part) |= is_range;
    } else if (string_view("*+?|").find(character) != string_view::npos) {
      (consume_character(pattern, '?') ? has_lazy_part : has_greedy_part) = true;
    }
  }
  if (has_lazy_part && has_greedy_part)
    throw_unsupported_syntax("lazy together with greedy quantifiers");
  return !has_lazy_part;
}

// RE2 always folds case by Unicode's rules. They differ from ASCII's if `pattern` has other
// letters, or if `text` has the Kelvin sign or the long s, which fold to ASCII letters.
void reject_unicode_folding(string_view pattern, string_view text) {
  const bool is_ascii_text = count_characters(text) == text.size();
  const auto has_ascii_variant = [](string_view input) {
    return input.find("\u212A") != string_view::npos || input.find("\u017F") != string_view::npos;
  };
  if (!has_ascii_variant(pattern) && !has_ascii_variant(text) &&
      (is_ascii_text || count_characters(pattern) == pattern.size())) {
    return;
  }
  throw SqlError(
      SqlState::kFeatureNotSupported,
      R"(a case-insensitive regular expression with the collation "C" is not supported for characters beyond ASCII)");
}

}  // namespace

const FunctionContext::CompiledPattern& compile_pattern(const Value& pattern, uint32_t flags,
                                                        string_view text,
                                                        FunctionContext& context) {
  string_view source = pattern.get_string();
  const bool has_ascii_letters = source.starts_with(kAsciiPatternPrefix);
  if (has_ascii_letters) {
    source.remove_prefix(kAsciiPatternPrefix.size());
    if ((flags & kIgnoresCase) != 0 || source.starts_with("(?i)"))
      reject_unicode_folding(source, text);
  }
  if (has_ascii_letters || count_characters(text) == text.size()) flags |= kIsForAsciiText;
  auto& cache = context.compiled_patterns;
  for (const auto& entry : cache) {
    if (entry.flags == flags && entry.pattern == pattern) return entry;
  }
  const bool is_literal = (flags & kIsLiteralPattern) != 0;
  const bool locates_match = (flags & kLocatesMatch) != 0 && !is_literal;
  RE2::Options options;
  options.set_log_errors(false);
  options.set_literal(is_literal);
  options.set_dot_nl((flags & kExcludesNewlines) == 0);
  options.set_never_capture(!locates_match);
  options.set_longest_match(locates_match && prefers_longest_match(source));
  options.set_case_sensitive((flags & kIgnoresCase) == 0);
  // RE2 limits the memory of a program, but not that of its syntax tree.
  constexpr size_t kMaxTreeBytesPerPatternByte = 128;
  check_allocations(kMaxTreeBytesPerPatternByte * source.size());
  std::string translation = is_literal ? std::string(source) : translate_pattern(source, flags);
  const auto compile_translation = [&] {
    return std::make_shared<const RE2>(
        is_literal ? translation : expand_supplementary_classes(translation), options);
  };
  std::shared_ptr<const RE2> expression = compile_translation();
  if (expression->error_code() == RE2::ErrorRepeatSize) {
    translation = expand_character_repetitions(translation);
    expression = compile_translation();
  }
  const bool depends_on_text = !is_literal && expression->error_code() == RE2::ErrorPatternTooLarge;
  if (depends_on_text)
    expression = std::make_shared<const RE2>(restrict_unicode_classes(translation, text), options);
  if (!expression->ok()) {
    // RE2's message continues with a fragment of the translated pattern.
    throw_invalid_pattern(expression->error().substr(0, expression->error().find(": ")));
  }
  if (cache.size() == kMaxCompiledPatternCount) cache.erase(cache.begin());
  cache.push_back({depends_on_text ? Value() : pattern, flags, expression,
                   compile_later_alternatives(*expression)});
  return cache.back();
}

}  // namespace tessera
