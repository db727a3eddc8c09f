#include <cfloat>
#include <cmath>

#include <fmt/format.h>

#include "common/sql_error.h"
#include "sql/functions/format_template.h"
#include "sql/functions/registry_builder.h"
#include "types/numeric.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

// to_char for numbers, and to_number, with the symbols of the C locale.
namespace tessera {
namespace {

using enum TypeId;

constexpr std::string_view kNumberKeywords[] = {",",    ".",  "0",  "9", "B",  "C",  "D",
                                                "EEEE", "FM", "G",  "L", "MI", "PL", "PR",
                                                "RN",   "SG", "SP", "S", "TH", "V"};

bool is_digit_cell(const TemplatePart& part) { return part.keyword == "9" || part.keyword == "0"; }
bool is_decimal_point(const TemplatePart& part) {
  return part.keyword == "." || part.keyword == "D";
}
bool is_group_separator(const TemplatePart& part) {
  return part.keyword == "," || part.keyword == "G";
}

struct NumberTemplate {
  explicit NumberTemplate(std::string_view text) : parts(split_template(text, kNumberKeywords)) {
    for (const TemplatePart& part : parts) add_part(part);
    // An S after the last integer digit follows the number.
    is_sign_trailing = has_keyword("S") && digits_before_sign >= integer_digit_count;
  }

  [[nodiscard]] bool has_keyword(std::string_view keyword) const {
    return std::ranges::count(keywords_, keyword) > 0;
  }

  std::vector<TemplatePart> parts;
  size_t integer_digit_count = 0;
  size_t fraction_digit_count = 0;
  // The first integer digit that is a 0, and the fraction's digits up to its last 0.
  size_t first_zero_index = SIZE_MAX;
  size_t padded_fraction_size = 0;
  size_t digits_before_sign = 0;
  bool has_point = false;
  bool is_sign_trailing = false;

 private:
  void add_part(const TemplatePart& part) {
    const std::string_view keyword = part.keyword;
    const bool is_sign =
        keyword == "MI" || keyword == "PL" || keyword == "SG" || keyword == "PR" || keyword == "S";
    if ((is_decimal_point(part) && std::exchange(has_point, true)) ||
        (is_digit_cell(part) && last_sign_ == "PR") ||
        (is_sign && !last_sign_.empty() &&
         (keyword == "S" || last_sign_ == "S" || (keyword == "PR" && last_sign_ != "PR")))) {
      throw SqlError(SqlState::kSyntaxError,
                     "\"{}\" conflicts with an earlier part of the number format", part.text);
    }
    if (keyword == "EEEE" || keyword == "V" || keyword == "RN") {
      throw SqlError(SqlState::kFeatureNotSupported, "\"{}\" in a number format is not supported",
                     part.text);
    }
    if (!is_digit_cell(part) && !has_keyword(keyword)) keywords_.push_back(keyword);
    if (is_sign) last_sign_ = keyword;
    if (keyword == "S") digits_before_sign = integer_digit_count;
    if (!is_digit_cell(part)) return;
    ++(has_point ? fraction_digit_count : integer_digit_count);
    if (keyword == "0" && has_point) padded_fraction_size = fraction_digit_count;
    if (keyword == "0" && !has_point)
      first_zero_index = std::min(first_zero_index, integer_digit_count - 1);
  }

  // Without duplicates.
  std::vector<std::string_view> keywords_;
  std::string_view last_sign_;
};

class NumberFormatter {
 public:
  // `text` is the number, rounded to at most the template's fraction.
  NumberFormatter(const NumberTemplate& format, std::string_view text)
      : format_(format), is_compact_(format.has_keyword("FM")), is_negative_(consume_sign(text)) {
    lay_out_cells(text);
    const std::string_view plain_sign = is_negative_ ? "-" : is_compact_ ? "" : " ";
    if (format.has_keyword("S")) {
      (format.is_sign_trailing ? suffix_ : prefix_) = is_negative_ ? "-" : "+";
    } else if (format.has_keyword("PR")) {
      prefix_ = is_negative_ ? "<" : plain_sign;
      suffix_ = is_negative_ ? ">" : plain_sign;
    } else if (!format.has_keyword("MI") && !format.has_keyword("SG")) {
      prefix_ = format.has_keyword("PL") && !is_negative_ && is_compact_ ? "" : plain_sign;
    }
  }

  std::string format_parts() && {
    for (const TemplatePart& part : format_.parts) {
      const std::string_view keyword = part.keyword;
      if (is_digit_cell(part) || is_decimal_point(part)) {
        append_cell();
      } else if (is_group_separator(part)) {
        append_or_pad(follows_digit_, ',');
      } else if (keyword == "MI" || keyword == "PL" || keyword == "SG") {
        append_or_pad(keyword == "SG" || is_negative_ == (keyword == "MI"),
                      is_negative_ ? '-' : '+');
      } else if (keyword == "TH" && !is_negative_ && !format_.has_point &&
                 starts_with_digit(integer_digits_)) {
        output_ += get_ordinal_suffix(integer_digits_, part.text);
      } else if (keyword == "L" || keyword.empty()) {
        output_ += keyword == "L" ? " " : part.text;
      }
    }
    return std::move(output_);
  }

 private:
  // Fills `cells_` with one character for each digit and point of the template that is shown.
  void lay_out_cells(std::string_view text) {
    const size_t point = std::min(text.find('.'), text.size());
    std::string fraction(text.substr(std::min(point + 1, text.size())));
    integer_digits_ = text.substr(0, point);
    const bool overflows = point > format_.integer_digit_count;
    if (overflows) {
      integer_digits_.assign(format_.integer_digit_count, '#');
      fraction.assign(format_.fraction_digit_count, '#');
    }
    if (is_compact_)
      fraction.resize(std::min(fraction.size(), std::max(fraction.find_last_not_of('0') + 1,
                                                         format_.padded_fraction_size)));
    const bool omits_zero =
        integer_digits_ == "0" && format_.first_zero_index == SIZE_MAX && !fraction.empty();
    const size_t padding_size =
        format_.integer_digit_count - (omits_zero ? 0 : integer_digits_.size());
    cells_.assign(std::min(padding_size, format_.first_zero_index), ' ').resize(padding_size, '0');
    if (!omits_zero) cells_ += integer_digits_;
    if (format_.has_point &&
        (overflows || (format_.fraction_digit_count > 0 && starts_with_digit(text))))
      cells_ += '.' + fraction;
  }

  void append_or_pad(bool is_shown, char character) {
    if (is_shown || !is_compact_) output_ += is_shown ? character : ' ';
  }

  void append_cell() {
    follows_digit_ = false;
    if (next_cell_ == cells_.size()) return;
    const char cell = cells_[next_cell_++];
    if (cell != ' ') output_ += std::exchange(prefix_, {});
    append_or_pad(cell != ' ', cell);
    follows_digit_ = cell != ' ' && cell != '.';
    if (next_cell_ == cells_.size()) output_ += suffix_;
  }

  const NumberTemplate& format_;
  bool is_compact_;
  bool is_negative_;
  std::string integer_digits_;
  std::string cells_;
  size_t next_cell_ = 0;
  bool follows_digit_ = false;
  // The sign, directly before the first and after the last digit.
  std::string_view prefix_;
  std::string_view suffix_;
  std::string output_;
};

std::string format_numeric(const Value& number, std::string_view text) {
  const NumberTemplate format(text);
  std::string digits;
  append_numeric_text(round_numeric(number, static_cast<int>(format.fraction_digit_count)), digits);
  return NumberFormatter(format, digits).format_parts();
}

// Digits beyond the type's precision are not shown after the point.
template <size_t kPrecision>
std::string format_float(double number, std::string_view text) {
  NumberTemplate format(text);
  const bool is_finite = std::isfinite(number);
  const size_t integer_size =
      is_finite ? fmt::formatted_size("{:.0f}", std::abs(number))
                : format_value(Value::from_float(std::abs(number)), kFloat8).size();
  format.fraction_digit_count =
      std::min(format.fraction_digit_count, kPrecision - std::min(kPrecision, integer_size));
  return NumberFormatter(format, is_finite
                                     ? fmt::format("{:.{}f}", number, format.fraction_digit_count)
                                     : format_value(Value::from_float(number), kFloat8))
      .format_parts();
}

// Each part of the template consumes at most one character, and a digit also a space and a sign.
Value parse_number(std::string_view input, std::string_view text) {
  if (text.empty()) return {};
  const NumberTemplate format(text);
  std::string digits;
  bool is_negative = false;
  bool is_fraction = false;
  size_t fraction_size = 0;
  for (const TemplatePart& part : format.parts) {
    const std::string_view keyword = part.keyword;
    if (is_digit_cell(part) || is_decimal_point(part)) {
      consume_character(input, ' ');
      if (digits.empty() && is_digit_cell(part))
        is_negative |=
            consume_sign(input) || (format.has_keyword("PR") && consume_character(input, '<'));
      const bool is_accepted = starts_with_digit(input)
                                   ? !is_fraction || fraction_size++ < format.fraction_digit_count
                                   : input.starts_with('.') && format.has_point && !is_fraction;
      const std::string_view character = consume_first_character(input);
      if (is_accepted) digits += character;
      is_fraction |= is_accepted && character == ".";
      if (!is_accepted && character == "-")
        is_negative |= format.has_keyword("MI") || format.has_keyword("PL");
      if (is_accepted && format.has_keyword("S")) is_negative |= input.starts_with('-');
    } else if (is_group_separator(part)) {
      if (!format.has_keyword("FM")) consume_character(input, ',');
    } else if (keyword == "MI" || keyword == "SG" || keyword == "PL" || keyword == "L") {
      if (keyword == "MI" || keyword == "SG") is_negative |= consume_sign(input);
      if (keyword == "PL") consume_character(input, '+');
      if (input.find_first_of("0123456789.,+-") != 0) consume_first_character(input);
    } else if (keyword.empty()) {
      consume_first_character(input);
    }
  }
  const Value number = parse_numeric_text(digits);
  if (digits.substr(0, digits.find('.')).size() >
      std::min(digits.find_first_not_of('0'), digits.size()) + format.integer_digit_count) {
    throw SqlError(SqlState::kNumericValueOutOfRange, "numeric field overflow");
  }
  return is_negative ? negate_numeric(number) : number;
}

}  // namespace

void register_number_formatting(RegistryBuilder& builder) {
  builder.add_stable_function("to_char", {kNumeric, kText}, kText, kFunction<format_numeric>);
  for (const TypeId type : {kInt4, kInt8}) {
    builder.add_stable_function("to_char", {type, kText}, kText,
                                [](int64_t number, std::string_view text) {
                                  return format_numeric(Value::from_numeric(number), text);
                                });
  }
  builder.add_stable_function("to_char", {kFloat4, kText}, kText, kFunction<format_float<FLT_DIG>>);
  builder.add_stable_function("to_char", {kFloat8, kText}, kText, kFunction<format_float<DBL_DIG>>);
  builder.add_stable_function("to_number", {kText, kText}, kNumeric, kFunction<parse_number>);
}

}  // namespace tessera
