#include <algorithm>

#include "sql/functions/search/headline.h"
#include "types/text_scanning.h"
#include "types/value_io.h"

namespace tessera {
namespace {

[[noreturn]] void throw_invalid_option_list(std::string_view text) {
  throw SqlError(SqlState::kSyntaxError, R"(invalid parameter list format: "{}")", text);
}

// Removes a word that is in one of `quotes`, or ends at white space or at `terminator`.
std::string consume_option_word(std::string_view& input, std::string_view quotes, char terminator,
                                std::string_view text) {
  consume_while(input, absl::ascii_isspace);
  if (input.empty()) throw_invalid_option_list(text);
  if (quotes.size() > 1 && input.starts_with("E'")) input.remove_prefix(1);
  const char first = input[0];
  input.remove_prefix(1);
  if (quotes.find(first) == std::string_view::npos) {
    return first + std::string(consume_while(input, [&](char byte) {
             return byte != terminator && !absl::ascii_isspace(byte);
           }));
  }
  for (std::string word; !input.empty();) {
    const char byte = input[0];
    input.remove_prefix(1);
    if (byte == first && !consume_character(input, first)) return word;
    if (byte == '\\' && first == '\'') consume_character(input, '\\');
    word += byte;
  }
  throw_invalid_option_list(text);
}

void apply_headline_option(std::string_view name, const std::string& value,
                           HeadlineOptions& options) {
  using Options = HeadlineOptions;
  for (const auto& [known_name, member] : {std::pair{"MinWords", &Options::min_word_count},
                                           {"MaxWords", &Options::max_word_count},
                                           {"ShortWord", &Options::short_word_size},
                                           {"MaxFragments", &Options::max_fragment_count}}) {
    if (!equals_ignoring_case(name, known_name)) continue;
    options.*member = static_cast<int>(parse_text_value(value, TypeId::kInt4, {}).get_integer());
    return;
  }
  for (const auto& [known_name, member] : {std::pair{"StartSel", &Options::start_marker},
                                           {"StopSel", &Options::stop_marker},
                                           {"FragmentDelimiter", &Options::fragment_delimiter}}) {
    if (!equals_ignoring_case(name, known_name)) continue;
    options.*member = value;
    return;
  }
  if (!equals_ignoring_case(name, "HighlightAll")) {
    throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized headline parameter: "{}")",
                   name);
  }
  constexpr std::string_view kTrueWords[] = {"1", "on", "true", "t", "y", "yes"};
  options.highlights_all = std::ranges::count(kTrueWords, convert_to_ascii_lowercase(value)) > 0;
}

}  // namespace

HeadlineOptions parse_headline_options(std::string_view text) {
  HeadlineOptions options;
  for (std::string_view input = text;;) {
    consume_while(input, [](char byte) { return byte == ',' || absl::ascii_isspace(byte); });
    if (input.empty()) break;
    const std::string name = consume_option_word(input, "\"", '=', text);
    consume_while(input, absl::ascii_isspace);
    if (!consume_character(input, '=')) throw_invalid_option_list(text);
    apply_headline_option(name, consume_option_word(input, "\"'", ',', text), options);
  }
  const char* problem = options.highlights_all ? nullptr
                        : options.min_word_count >= options.max_word_count
                            ? "MinWords should be less than MaxWords"
                        : options.min_word_count <= 0    ? "MinWords should be positive"
                        : options.short_word_size < 0    ? "ShortWord should be >= 0"
                        : options.max_fragment_count < 0 ? "MaxFragments should be >= 0"
                                                         : nullptr;
  if (problem != nullptr) throw SqlError(SqlState::kInvalidParameterValue, "{}", problem);
  return options;
}

}  // namespace tessera
