#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/functions/function.h"

// The templates of to_char, to_date, to_timestamp and to_number.
namespace tessera {

struct TemplatePart {
  // An element of the list of keywords, or empty for one literal character.
  std::string_view keyword;
  // The keyword in the template's letter case, or the character.
  std::string_view text;
  bool is_quoted = false;
};

// A keyword matches in uppercase, in lowercase, and capitalized if it is in `capitalized_keywords`.
// The first match in `keywords` is used.
std::vector<TemplatePart> split_template(
    std::string_view text, std::span<const std::string_view> keywords,
    std::span<const std::string_view> capitalized_keywords = {});

// Returns "st", "nd", "rd" or "th" for `digits`, in the letter case of `model`.
std::string get_ordinal_suffix(std::string_view digits, std::string_view model);
// Returns the lowercase `word` in the letter case of `model`, which has two or more characters.
std::string imitate_case(std::string_view word, std::string_view model);
// `number` is 1 to 3999. The result is lowercase.
std::string format_roman_numeral(int64_t number);

struct DatetimeField : TemplatePart {
  // The prefix FM or TM.
  bool is_unpadded = false;
  // "TH", "th" or empty.
  std::string_view ordinal_suffix;
};

// Not movable, because `fields` refers to `text`.
struct DatetimeTemplate {
  // Attaches the prefixes and suffixes to their keywords.
  explicit DatetimeTemplate(std::string_view source);
  DatetimeTemplate(const DatetimeTemplate&) = delete;
  DatetimeTemplate& operator=(const DatetimeTemplate&) = delete;

  std::string text;
  std::vector<DatetimeField> fields;
};

// The result is valid until the next call.
std::span<const DatetimeField> load_datetime_template(std::string_view text,
                                                      FunctionContext& context);

inline constexpr std::string_view kWeekdayNames[] = {"sunday",   "monday", "tuesday", "wednesday",
                                                     "thursday", "friday", "saturday"};

}  // namespace tessera
