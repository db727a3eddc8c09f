#include "sql/functions/format_template.h"

#include <algorithm>

#include "types/data_type.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr std::string_view kDatetimeKeywords[] = {
    "A.D.", "A.M.", "AD",   "AM",  "B.C.",  "BC",    "CC",   "DAY", "DDD",  "DD",    "DY",  "D",
    "FF1",  "FF2",  "FF3",  "FF4", "FF5",   "FF6",   "FM",   "FX",  "HH24", "HH12",  "HH",  "IDDD",
    "ID",   "IW",   "IYYY", "IYY", "IY",    "I",     "J",    "MI",  "MM",   "MONTH", "MON", "MS",
    "OF",   "P.M.", "PM",   "Q",   "RM",    "SSSSS", "SSSS", "SS",  "TH",   "TM",    "TZH", "TZM",
    "TZ",   "US",   "WW",   "W",   "Y,YYY", "YYYY",  "YYY",  "YY",  "Y"};
constexpr std::string_view kCapitalizedKeywords[] = {"DAY", "DY", "MONTH", "MON"};

bool is_spelling_of(std::string_view text, std::string_view keyword, bool can_be_capitalized) {
  if (!equals_ignoring_case(text, keyword)) return false;
  return text == keyword ||
         std::ranges::none_of(text.substr(can_be_capitalized), absl::ascii_isupper);
}

}  // namespace

std::vector<TemplatePart> split_template(std::string_view text,
                                         std::span<const std::string_view> keywords,
                                         std::span<const std::string_view> capitalized_keywords) {
  std::vector<TemplatePart> parts;
  check_value_size(text.size() * sizeof(DatetimeField));
  parts.reserve(text.size());
  bool is_quoted = false;
  while (!text.empty()) {
    if (consume_character(text, '"')) {
      is_quoted = !is_quoted;
      continue;
    }
    const char initial = absl::ascii_toupper(text[0]);
    const auto keyword =
        is_quoted
            ? keywords.end()
            : std::ranges::find_if(keywords, [&](std::string_view candidate) {
                return candidate[0] == initial &&
                       is_spelling_of(text.substr(0, candidate.size()), candidate,
                                      std::ranges::count(capitalized_keywords, candidate) > 0);
              });
    // In a date template, TH is only a suffix.
    const bool follows_keyword = !parts.empty() && !parts.back().keyword.empty();
    if (keyword != keywords.end() &&
        (*keyword != "TH" || follows_keyword || capitalized_keywords.empty())) {
      parts.push_back({*keyword, text.substr(0, keyword->size())});
      text.remove_prefix(keyword->size());
      continue;
    }
    if (text.size() > 1 && (is_quoted || text[1] == '"')) consume_character(text, '\\');
    parts.push_back({{}, consume_first_character(text), is_quoted});
  }
  return parts;
}

DatetimeTemplate::DatetimeTemplate(std::string_view source) : text(source) {
  bool is_unpadded = false;
  for (const TemplatePart& part : split_template(text, kDatetimeKeywords, kCapitalizedKeywords)) {
    if (part.keyword == "FM" || part.keyword == "TM") {
      is_unpadded = true;
    } else if (part.keyword == "TH" && !fields.empty()) {
      fields.back().ordinal_suffix = part.text;
    } else {
      fields.push_back({part, std::exchange(is_unpadded, false), {}});
    }
  }
}

std::span<const DatetimeField> load_datetime_template(std::string_view text,
                                                      FunctionContext& context) {
  auto& cached = context.datetime_template;
  if (cached == nullptr || cached->text != text)
    cached = std::make_shared<const DatetimeTemplate>(text);
  return cached->fields;
}

std::string imitate_case(std::string_view word, std::string_view model) {
  std::string result(word);
  if (std::ranges::none_of(model, absl::ascii_islower)) absl::AsciiStrToUpper(&result);
  if (!result.empty() && absl::ascii_isupper(model[0])) result[0] = absl::ascii_toupper(result[0]);
  return result;
}

std::string get_ordinal_suffix(std::string_view digits, std::string_view model) {
  constexpr std::string_view kSuffixes[] = {"th", "st", "nd", "rd"};
  const bool is_teen = digits.size() > 1 && digits[digits.size() - 2] == '1';
  const auto last_digit = static_cast<size_t>(digits.back() - '0');
  return imitate_case(kSuffixes[is_teen || last_digit > 3 ? 0 : last_digit], model);
}

std::string format_roman_numeral(int64_t number) {
  constexpr std::pair<int, std::string_view> kSymbols[] = {
      {1000, "m"}, {900, "cm"}, {500, "d"}, {400, "cd"}, {100, "c"}, {90, "xc"}, {50, "l"},
      {40, "xl"},  {10, "x"},   {9, "ix"},  {5, "v"},    {4, "iv"},  {1, "i"}};
  std::string numeral;
  for (const auto& [value, symbol] : kSymbols) {
    for (; number >= value; number -= value) numeral += symbol;
  }
  return numeral;
}

}  // namespace tessera
