#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/pattern_alternatives.h"
#include "sql/functions/registry_builder.h"
#include "sql/functions/regular_expression.h"
#include "types/array.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

// ~, SIMILAR TO and regexp_*.
namespace tessera {
namespace {

using enum TypeId;
using std::string_view;
using Values = std::span<const Value>;

template <uint32_t kFlags, bool kExpected>
bool test_match(string_view text, const Value& pattern, FunctionContext& context) {
  return RE2::PartialMatch({text.data(), text.size()},
                           *compile_pattern(pattern, kFlags, text, context).expression) ==
         kExpected;
}

// For ANY and ALL with the collation "C". The binder adds the prefix to any other pattern.
template <uint32_t kFlags, bool kExpected>
bool test_ascii_match(string_view text, string_view pattern, FunctionContext& context) {
  return test_match<kFlags, kExpected>(
      text, Value::from_string(std::string(kAsciiPatternPrefix).append(pattern)), context);
}

template <uint32_t kFlags, bool kExpected>
void add_match_operator(RegistryBuilder& builder, string_view symbol, TypeId type) {
  builder.add_function(symbol, {type, kText}, kBool, kFunction<test_match<kFlags, kExpected>>);
  builder.add_function(std::string(kAsciiFunctionPrefix).append(symbol), {type, kText}, kBool,
                       kFunction<test_ascii_match<kFlags, kExpected>>);
}

struct Options {
  uint32_t flags = 0;
  bool is_global = false;
};

// `optional_letters` is empty or starts with the flags argument.
Options parse_options(Values optional_letters, bool allows_global = false) {
  Options options;
  for (const char letter : optional_letters.empty() ? "" : optional_letters[0].get_string()) {
    if (letter == 'g' && allows_global) {
      options.is_global = true;
    } else if (letter == 'i' || letter == 'c') {
      options.flags = (options.flags & ~kIgnoresCase) | (letter == 'i' ? kIgnoresCase : 0);
    } else if (letter == 'n' || letter == 'm' || letter == 's') {
      options.flags =
          (options.flags & ~kIsNewlineSensitive) | (letter != 's' ? kIsNewlineSensitive : 0);
    } else if (letter == 'q') {
      options.flags |= kIsLiteralPattern;
    } else if (letter != 't') {
      const bool is_known = string_view("bepwx").find(letter) != string_view::npos;
      throw SqlError(is_known ? SqlState::kFeatureNotSupported : SqlState::kInvalidParameterValue,
                     "regular expression option \"{}\" is not supported here",
                     absl::ascii_isprint(letter) ? letter : '?');
    }
  }
  return options;
}

// Iterates over the matches of a pattern that do not overlap.
class MatchFinder {
 public:
  // `start` is the one-based number of the first character to search.
  MatchFinder(string_view text, const Value& pattern, Options options, FunctionContext& context,
              int64_t start = 1)
      : text_(text),
        pattern_(compile_pattern(pattern, options.flags | kLocatesMatch, text, context)),
        groups_(1 + pattern_.expression->NumberOfCapturingGroups()),
        offset_(get_character_offset(text, start - 1)) {
    if (offset_ == text.size() && start > 1 + static_cast<int64_t>(count_characters(text)))
      ++offset_;
  }

  bool find_next_match() {
    if (offset_ > text_.size() ||
        !pattern_.expression->Match({text_.data(), text_.size()}, offset_, text_.size(),
                                    RE2::UNANCHORED, groups_.data(),
                                    static_cast<int>(groups_.size())))
      return false;
    correct_group_division(*pattern_.expression, pattern_.variants, text_, groups_);
    offset_ = get_end(0);
    if (groups_[0].empty())
      offset_ += std::max<size_t>(get_character_offset(text_.substr(offset_), 1), 1);
    return true;
  }

  bool skip_to_match(int64_t number) {
    while (number-- > 0) {
      if (!find_next_match()) return false;
    }
    return true;
  }

  // Group 0 is the whole match.
  [[nodiscard]] size_t get_group_count() const { return groups_.size() - 1; }
  [[nodiscard]] bool has_group(size_t number) const {
    return number < groups_.size() && groups_[number].data() != nullptr;
  }
  [[nodiscard]] size_t get_start(size_t number) const {
    return groups_[number].data() - text_.data();
  }
  [[nodiscard]] size_t get_end(size_t number) const {
    return get_start(number) + groups_[number].size();
  }
  [[nodiscard]] Value get_group(size_t number) const {
    return has_group(number) ? Value::from_string({groups_[number].data(), groups_[number].size()})
                             : Value();
  }
  // A pattern without groups is its own first group.
  [[nodiscard]] size_t resolve_group(size_t number) const {
    return number == 1 && get_group_count() == 0 ? 0 : number;
  }

  [[nodiscard]] Value list_groups() const {
    ArrayBuilder groups;
    for (size_t number = resolve_group(1); number < groups_.size(); ++number)
      groups.append_element(get_group(number));
    return groups.build_array();
  }

 private:
  string_view text_;
  const FunctionContext::CompiledPattern& pattern_;
  absl::InlinedVector<re2::StringPiece, 4> groups_;
  size_t offset_;
};

// Returns `parameters[index]`, which must be at least `minimum`, or `minimum` if it is omitted.
int64_t get_parameter(Values parameters, size_t index, int64_t minimum, string_view name) {
  const int64_t value = index < parameters.size() ? parameters[index].get_integer() : minimum;
  if (value >= minimum) return value;
  throw SqlError(SqlState::kInvalidParameterValue, "invalid value for parameter \"{}\": {}", name,
                 value);
}

Values skip_parameters(Values parameters, size_t count) {
  return parameters.subspan(std::min(count, parameters.size()));
}

void append_replacement(string_view replacement, const MatchFinder& match, std::string& output) {
  while (true) {
    output += consume_while(replacement, [](char character) { return character != '\\'; });
    if (!consume_character(replacement, '\\')) break;
    if (replacement.find_first_of("123456789&") == 0) {
      const Value group = match.get_group(replacement[0] == '&' ? 0 : replacement[0] - '0');
      output += group.get_string();
      replacement.remove_prefix(1);
    } else {
      consume_character(replacement, '\\');
      output += '\\';
    }
    check_value_size(output.size());
  }
  check_value_size(output.size());
}

// The parameters are the flags, or a prefix of the start, the number of the match and the flags.
std::string replace_matches(string_view text, const Value& pattern, string_view replacement,
                            Values parameters, FunctionContext& context) {
  const bool has_only_flags = !parameters.empty() && parameters[0].get_kind() == ValueKind::kString;
  const Values numbers = has_only_flags ? Values() : parameters;
  const int64_t start = get_parameter(numbers, 0, 1, "start");
  int64_t selected_number = get_parameter(numbers, 1, 0, "n");
  const Options options = parse_options(skip_parameters(parameters, has_only_flags ? 0 : 2), true);
  if (numbers.size() < 2 && !options.is_global) selected_number = 1;
  MatchFinder finder(text, pattern, options, context, start);
  std::string result;
  size_t copied_size = 0;
  while (finder.skip_to_match(std::max<int64_t>(selected_number, 1))) {
    result += text.substr(copied_size, finder.get_start(0) - copied_size);
    append_replacement(replacement, finder, result);
    copied_size = finder.get_end(0);
    if (selected_number > 0) break;
  }
  return std::move(result += text.substr(copied_size));
}

Value find_match(string_view text, const Value& pattern, Values flags, FunctionContext& context) {
  MatchFinder finder(text, pattern, parse_options(flags), context);
  return finder.find_next_match() ? finder.list_groups() : Value();
}

Value list_matches(string_view text, const Value& pattern, Values flags, FunctionContext& context) {
  const Options options = parse_options(flags, true);
  MatchFinder finder(text, pattern, options, context);
  ArrayBuilder matches;
  while ((options.is_global || matches.get_size() == 0) && finder.find_next_match())
    matches.append_element(finder.list_groups());
  return matches.build_array();
}

// An empty match does not split at either end of the text, or directly after another match.
Value split_at_matches(string_view text, const Value& pattern, Values flags,
                       FunctionContext& context) {
  MatchFinder finder(text, pattern, parse_options(flags), context);
  ArrayBuilder parts;
  size_t start = 0;
  while (finder.find_next_match()) {
    if (finder.get_start(0) == text.size() || finder.get_end(0) == start) continue;
    parts.append_element(Value::from_string(text.substr(start, finder.get_start(0) - start)));
    start = finder.get_end(0);
  }
  parts.append_element(Value::from_string(text.substr(start)));
  return parts.build_array();
}

int64_t count_matches(string_view text, const Value& pattern, Values parameters,
                      FunctionContext& context) {
  MatchFinder finder(text, pattern, parse_options(skip_parameters(parameters, 1)), context,
                     get_parameter(parameters, 0, 1, "start"));
  int64_t count = 0;
  while (finder.find_next_match()) ++count;
  return count;
}

Value extract_match(string_view text, const Value& pattern, Values parameters,
                    FunctionContext& context) {
  MatchFinder finder(text, pattern, parse_options(skip_parameters(parameters, 2)), context,
                     get_parameter(parameters, 0, 1, "start"));
  const size_t group = finder.resolve_group(get_parameter(parameters, 3, 0, "subexpr"));
  return finder.skip_to_match(get_parameter(parameters, 1, 1, "n")) ? finder.get_group(group)
                                                                    : Value();
}

size_t locate_match(string_view text, const Value& pattern, Values parameters,
                    FunctionContext& context) {
  MatchFinder finder(text, pattern, parse_options(skip_parameters(parameters, 3)), context,
                     get_parameter(parameters, 0, 1, "start"));
  const int64_t is_end = get_parameter(parameters, 2, 0, "endoption");
  if (is_end > 1)
    throw SqlError(SqlState::kInvalidParameterValue,
                   "invalid value for parameter \"endoption\": {}", is_end);
  const size_t group = finder.resolve_group(get_parameter(parameters, 4, 0, "subexpr"));
  if (!finder.skip_to_match(get_parameter(parameters, 1, 1, "n")) || !finder.has_group(group))
    return 0;
  return 1 + count_characters(
                 text.substr(0, is_end != 0 ? finder.get_end(group) : finder.get_start(group)));
}

// Converts a pattern of SIMILAR TO to a regular expression.
std::string translate_similar_pattern(string_view pattern, Values optional_escape) {
  const string_view escape = optional_escape.empty() ? "\\" : optional_escape[0].get_string();
  if (count_characters(escape) > 1) {
    throw SqlError(SqlState::kInvalidEscapeSequence, "invalid escape string")
        .with_hint("Escape string must be empty or one character.");
  }
  std::string result = "^(?:";
  bool is_in_brackets = false;
  while (!pattern.empty()) {
    const string_view character = consume_first_character(pattern);
    if (character == escape) {
      if (pattern.starts_with('"') && !is_in_brackets) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a substring marker in a SIMILAR TO pattern is not supported");
      }
      if (!pattern.empty()) result.append("\\").append(consume_first_character(pattern));
    } else if (is_in_brackets || character == "[") {
      result += character == "\\" ? "\\\\" : character;
      is_in_brackets = character != "]";
    } else {
      if (character.find_first_of("\\.^$") == 0) result += '\\';
      result += character == "%"   ? ".*"
                : character == "_" ? "."
                : character == "(" ? "(?:"
                                   : character;
    }
    check_value_size(result.size());
  }
  return result + ")$";
}

// Adds an overload for each prefix of `types` that has at least `required_count` elements.
template <typename Callable>
void add_overloads(RegistryBuilder& builder, string_view name, std::vector<TypeId> types,
                   size_t required_count, TypeId result_type, Callable callable,
                   bool returns_set = false) {
  for (; types.size() >= required_count; types.pop_back()) {
    builder.add_function(name, types, result_type, callable).returns_set = returns_set;
  }
}

}  // namespace

void register_regular_expression_functions(RegistryBuilder& builder) {
  // Patterns see the trailing spaces of char(n), so it has its own operators.
  for (const TypeId type : {kText, kBpchar}) {
    add_match_operator<0, true>(builder, "~", type);
    add_match_operator<0, false>(builder, "!~", type);
    add_match_operator<kIgnoresCase, true>(builder, "~*", type);
    add_match_operator<kIgnoresCase, false>(builder, "!~*", type);
  }
  add_overloads(builder, "similar_to_escape", {kText, kText}, 1, kText,
                kFunction<translate_similar_pattern>);
  builder.add_function("substring", {kText, kText}, kText,
                       [](string_view text, const Value& pattern, FunctionContext& context) {
                         MatchFinder finder(text, pattern, {}, context);
                         return finder.find_next_match() ? finder.get_group(finder.resolve_group(1))
                                                         : Value();
                       });
  add_overloads(
      builder, "regexp_like", {kText, kText, kText}, 2, kBool,
      [](string_view text, const Value& pattern, Values flags, FunctionContext& context) {
        return RE2::PartialMatch(
            {text.data(), text.size()},
            *compile_pattern(pattern, parse_options(flags).flags, text, context).expression);
      });
  add_overloads(builder, "regexp_match", {kText, kText, kText}, 2, kTextArray,
                kFunction<find_match>);
  add_overloads(builder, "regexp_matches", {kText, kText, kText}, 2, kTextArray,
                kFunction<list_matches>, true);
  add_overloads(builder, "regexp_split_to_array", {kText, kText, kText}, 2, kTextArray,
                kFunction<split_at_matches>);
  add_overloads(builder, "regexp_split_to_table", {kText, kText, kText}, 2, kText,
                kFunction<split_at_matches>, true);
  add_overloads(builder, "regexp_count", {kText, kText, kInt4, kText}, 2, kInt4,
                kFunction<count_matches>);
  add_overloads(builder, "regexp_substr", {kText, kText, kInt4, kInt4, kText, kInt4}, 2, kText,
                kFunction<extract_match>);
  add_overloads(builder, "regexp_instr", {kText, kText, kInt4, kInt4, kInt4, kText, kInt4}, 2,
                kInt4, kFunction<locate_match>);
  add_overloads(builder, "regexp_replace", {kText, kText, kText, kInt4, kInt4, kText}, 3, kText,
                kFunction<replace_matches>);
  builder.add_function("regexp_replace", {kText, kText, kText, kText}, kText,
                       kFunction<replace_matches>);
}

}  // namespace tessera
