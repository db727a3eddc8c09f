#include <array>

#include "common/sql_error.h"
#include "sql/functions/datetime_conversions.h"
#include "sql/functions/format_template.h"
#include "sql/functions/registry_builder.h"
#include "types/datetime.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

// to_date and to_timestamp with a template.
namespace tessera {
namespace {

using enum TypeId;

// What the input can state, each at most once.
enum class Item : uint8_t {
  kYear,
  kIsoYear,
  kMonth,
  kDay,
  kDayOfYear,
  kIsoWeek,
  kIsoWeekday,
  kJulianDay,
  kIsBc,
  kHour,
  kIsAfternoon,
  kMinute,
  kSecond,
  kSecondOfDay,
  kMillisecond,
  kMicrosecond,
  kOffsetHour,
  kOffsetMinute,
  kIgnored,
};

struct NumericKeyword {
  std::string_view keyword;
  Item item;
  // The number of characters if another number follows without a separator.
  size_t width;
};

constexpr NumericKeyword kNumericKeywords[] = {
    {"YYYY", Item::kYear, 4},        {"YYY", Item::kYear, 3},
    {"YY", Item::kYear, 2},          {"Y", Item::kYear, 1},
    {"IYYY", Item::kIsoYear, 4},     {"MM", Item::kMonth, 2},
    {"DD", Item::kDay, 2},           {"DDD", Item::kDayOfYear, 3},
    {"IW", Item::kIsoWeek, 2},       {"ID", Item::kIsoWeekday, 1},
    {"J", Item::kJulianDay, 1},      {"HH24", Item::kHour, 2},
    {"HH12", Item::kHour, 2},        {"HH", Item::kHour, 2},
    {"MI", Item::kMinute, 2},        {"SS", Item::kSecond, 2},
    {"SSSS", Item::kSecondOfDay, 4}, {"SSSSS", Item::kSecondOfDay, 5},
    {"MS", Item::kMillisecond, 3},   {"US", Item::kMicrosecond, 6},
    {"FF1", Item::kMicrosecond, 1},  {"FF2", Item::kMicrosecond, 2},
    {"FF3", Item::kMicrosecond, 3},  {"FF4", Item::kMicrosecond, 4},
    {"FF5", Item::kMicrosecond, 5},  {"FF6", Item::kMicrosecond, 6},
    {"TZH", Item::kOffsetHour, 2},   {"TZM", Item::kOffsetMinute, 2},
    {"Q", Item::kIgnored, 1},        {"D", Item::kIgnored, 1}};

const NumericKeyword* find_numeric_keyword(std::string_view keyword) {
  const auto* entry = std::ranges::find(kNumericKeywords, keyword, &NumericKeyword::keyword);
  return entry == std::end(kNumericKeywords) ? nullptr : entry;
}

bool is_separator(char character) {
  return absl::ascii_isspace(character) || absl::ascii_ispunct(character);
}

class DatetimeScanner {
 public:
  // Fields after the end of the input keep their defaults.
  DatetimeScanner(std::string_view text, std::span<const DatetimeField> fields)
      : text_(text), input_(text) {
    for (size_t index = 0; index < fields.size() && !input_.empty(); ++index) {
      const DatetimeField& field = fields[index];
      is_exact_ |= field.keyword == "FX";
      if (!field.keyword.empty() || index == 0) skip_spaces();
      if (field.keyword.empty()) {
        skip_literal(field);
      } else if (field.keyword != "FX") {
        scan_field(field, index + 1 < fields.size() ? &fields[index + 1] : nullptr);
        surplus_count_ = 0;
        skip_spaces();
      }
    }
  }

  [[nodiscard]] int64_t build_date() const {
    static_cast<void>(build_time());
    if (has_item(Item::kJulianDay))
      return check_date_range(get_item(Item::kJulianDay) + kJulianEpochDate);
    const bool is_iso =
        has_item(Item::kIsoYear) || has_item(Item::kIsoWeek) || has_item(Item::kIsoWeekday);
    int64_t year =
        get_item(is_iso ? Item::kIsoYear : Item::kYear) * (get_item(Item::kIsBc) != 0 ? -1 : 1);
    if (year < 0) ++year;
    if (is_iso && (has_item(Item::kYear) || has_item(Item::kMonth) || has_item(Item::kDay) ||
                   has_item(Item::kDayOfYear))) {
      throw SqlError(SqlState::kInvalidDatetimeFormat, "invalid combination of date conventions");
    }
    if (const int64_t week = get_item(Item::kIsoWeek); week != 0) {
      const int64_t january_fourth = convert_civil_to_date(absl::CivilDay(year, 1, 4));
      return check_date_range(january_fourth - get_iso_weekday(january_fourth) + 7 * (week - 1) +
                              std::max<int64_t>(get_item(Item::kIsoWeekday), 1));
    }
    int64_t month = get_item(Item::kMonth);
    int64_t day = get_item(Item::kDay);
    if (const int64_t day_of_year = get_item(Item::kDayOfYear); day_of_year != 0) {
      if (year == 0)
        throw SqlError(SqlState::kInvalidDatetimeFormat,
                       "cannot calculate day of year without year information");
      const absl::CivilDay date(year, 1, day_of_year);
      if (date.year() != year) throw_overflow();
      if (month <= 1) month = date.month();
      if (day <= 1) day = date.day();
    }
    month += month == 0;
    day += day == 0;
    if (!is_valid_civil_day(year, month, day)) throw_overflow();
    return check_date_range(convert_civil_to_date(absl::CivilDay(year, month, day)));
  }

  [[nodiscard]] int64_t build_timestamp(absl::TimeZone time_zone) const {
    if (has_item(Item::kOffsetHour) || has_item(Item::kOffsetMinute)) {
      const int64_t hour = get_item(Item::kOffsetHour);
      const int64_t minute = get_item(Item::kOffsetMinute);
      if (hour < 0 || hour > 15 || minute < 0 || minute > 59) {
        throw SqlError(SqlState::kInvalidTimeZoneDisplacementValue,
                       "time zone displacement out of range: \"{}\"", text_);
      }
      time_zone =
          absl::FixedTimeZone(static_cast<int>((hour * 60 + minute) * (is_west_ ? -60 : 60)));
    }
    const Int128 timestamp =
        convert_local_to_utc(Int128{build_date()} * kMicrosecondsPerDay + build_time(), time_zone);
    return check_timestamp_range(round_microseconds(check_timestamp_range(timestamp), precision_));
  }

 private:
  [[noreturn]] void throw_overflow() const {
    throw SqlError(SqlState::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                   text_);
  }

  [[noreturn]] void throw_invalid_field(const DatetimeField& field) const {
    throw SqlError(SqlState::kInvalidDatetimeFormat, R"(invalid value for "{}" in "{}")",
                   field.text, text_);
  }

  [[nodiscard]] bool has_item(Item item) const {
    return items_[static_cast<size_t>(item)].has_value();
  }
  [[nodiscard]] int64_t get_item(Item item) const {
    return items_[static_cast<size_t>(item)].value_or(0);
  }

  void set_item(Item item, int64_t value, const DatetimeField& field) {
    if (item != Item::kIgnored && get_item(item) != 0 && get_item(item) != value) {
      throw SqlError(SqlState::kInvalidDatetimeFormat,
                     "conflicting values for \"{}\" field in formatting string", field.text);
    }
    items_[static_cast<size_t>(item)] = value;
  }

  [[nodiscard]] int64_t build_time() const {
    const int64_t second_of_day = get_item(Item::kSecondOfDay);
    const auto get_or_default = [&](Item item, int64_t value) {
      return get_item(item) != 0 ? get_item(item) : value;
    };
    int64_t hour = get_or_default(Item::kHour, second_of_day / 3600);
    const int64_t minute = get_or_default(Item::kMinute, second_of_day / 60 % 60);
    const int64_t second = get_or_default(Item::kSecond, second_of_day % 60);
    if (is_twelve_hour_clock_) {
      if (hour < 1 || hour > 12)
        throw SqlError(SqlState::kInvalidDatetimeFormat,
                       "hour \"{}\" is invalid for the 12-hour clock", hour);
      hour = hour % 12 + 12 * get_item(Item::kIsAfternoon);
    }
    const int64_t fraction = get_item(Item::kMillisecond) * 1000 + get_item(Item::kMicrosecond);
    if (std::min({hour, minute, second, fraction}) < 0 || hour > 23 ||
        std::max(minute, second) > 59 || fraction >= kMicrosecondsPerSecond)
      throw_overflow();
    return ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond + fraction;
  }

  void skip_spaces() {
    if (!is_exact_) surplus_count_ += std::ssize(consume_while(input_, absl::ascii_isspace));
  }

  void skip_literal(const DatetimeField& field) {
    const bool matches_only_separator = !field.is_quoted && is_separator(field.text[0]);
    const bool skips =
        is_exact_ ||
        (matches_only_separator ? !input_.empty() && is_separator(input_[0]) : surplus_count_ <= 0);
    if (skips) {
      consume_first_character(input_);
    } else {
      --surplus_count_;
    }
  }

  // Returns the index of the name that the input starts with.
  int64_t scan_name(std::span<const std::string_view> names, size_t max_size,
                    const DatetimeField& field) {
    for (const std::string_view& full_name : names) {
      const std::string_view name = full_name.substr(0, max_size);
      if (!equals_ignoring_case(input_.substr(0, name.size()), name)) continue;
      input_.remove_prefix(name.size());
      return &full_name - names.data();
    }
    throw_invalid_field(field);
  }

  void scan_field(const DatetimeField& field, const DatetimeField* next_field) {
    static constexpr std::string_view kHalves[][2] = {{"am", "pm"}, {"a.m.", "p.m."}};
    static constexpr std::string_view kEras[][2] = {{"ad", "bc"}, {"a.d.", "b.c."}};
    const std::string_view keyword = field.keyword;
    const bool has_dots = keyword.ends_with('.');
    if (const NumericKeyword* numeric = find_numeric_keyword(keyword)) {
      const bool is_followed_by_digit =
          next_field != nullptr &&
          (starts_with_digit(next_field->text) ||
           (find_numeric_keyword(next_field->keyword) != nullptr && next_field->keyword != "TZH"));
      scan_number(*numeric, field,
                  is_followed_by_digit && !field.is_unpadded && field.ordinal_suffix.empty());
    } else if (keyword == "MONTH" || keyword == "MON") {
      set_item(Item::kMonth, 1 + scan_name(kMonthNames, keyword == "MON" ? 3 : SIZE_MAX, field),
               field);
    } else if (keyword == "DAY" || keyword == "DY") {
      const int64_t weekday = scan_name(kWeekdayNames, keyword == "DY" ? 3 : SIZE_MAX, field);
      if (has_item(Item::kIsoWeek)) set_item(Item::kIsoWeekday, weekday == 0 ? 7 : weekday, field);
    } else if (keyword == "AM" || keyword == "PM" || keyword.ends_with(".M.")) {
      set_item(Item::kIsAfternoon, scan_name(kHalves[has_dots], SIZE_MAX, field), field);
      is_twelve_hour_clock_ = true;
    } else if (keyword == "AD" || keyword == "BC" || has_dots) {
      set_item(Item::kIsBc, scan_name(kEras[has_dots], SIZE_MAX, field), field);
    } else {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "formatting field \"{}\" is only supported in to_char", field.text);
    }
  }

  void scan_number(const NumericKeyword& numeric, const DatetimeField& field,
                   bool has_fixed_width) {
    if (numeric.item == Item::kOffsetHour) {
      // A separator of the template can have consumed the minus sign.
      const bool has_sign = input_.starts_with('+') || input_.starts_with('-');
      is_west_ =
          has_sign ? consume_sign(input_)
                   : surplus_count_ > 0 && input_.data() > text_.data() && input_.data()[-1] == '-';
    }
    consume_while(input_, absl::ascii_isspace);
    std::string_view part = has_fixed_width ? input_.substr(0, numeric.width) : input_;
    const bool is_negative = consume_sign(part);
    const std::string_view digits = consume_digits(part);
    const size_t size = part.data() - input_.data();
    if (digits.empty() || (has_fixed_width && size < numeric.width)) throw_invalid_field(field);
    input_.remove_prefix(size);
    int64_t value = parse_digits(digits).value_or(INT64_MAX);
    if (value > INT32_MAX) throw_overflow();
    if (is_negative) value = -value;
    const size_t fraction_size = numeric.item == Item::kMillisecond   ? 3
                                 : numeric.item == Item::kMicrosecond ? 6
                                                                      : 0;
    if (size < fraction_size)
      value *= static_cast<int64_t>(get_power_of_ten(static_cast<int>(fraction_size - size)));
    // A short year is the one that is nearest to 2020.
    if (numeric.item == Item::kYear && numeric.width < 4 && size < 4)
      value += value < 70 ? 2000 : value < 100 ? 1900 : value < 520 ? 2000 : 1000;
    if (numeric.keyword[0] == 'F') precision_ = static_cast<int>(numeric.width);
    is_twelve_hour_clock_ |= numeric.item == Item::kHour && numeric.keyword != "HH24";
    set_item(numeric.item, value, field);
    if (!field.ordinal_suffix.empty()) input_.remove_prefix(get_character_offset(input_, 2));
  }

  std::string_view text_;
  std::string_view input_;
  std::array<std::optional<int64_t>, static_cast<size_t>(Item::kIgnored) + 1> items_;
  // FX: each character of the template skips exactly one.
  bool is_exact_ = false;
  // The spaces skipped since the last field, less the template's characters that skipped nothing.
  int64_t surplus_count_ = 0;
  bool is_twelve_hour_clock_ = false;
  bool is_west_ = false;
  int precision_ = 6;
};

}  // namespace

void register_datetime_scanning(RegistryBuilder& builder) {
  builder.add_stable_function(
      "to_date", {kText, kText}, kDate,
      [](std::string_view text, std::string_view format, FunctionContext& context) {
        return DatetimeScanner(text, load_datetime_template(format, context)).build_date();
      });
  builder.add_stable_function(
      "to_timestamp", {kText, kText}, kTimestamptz,
      [](std::string_view text, std::string_view format, FunctionContext& context) {
        return DatetimeScanner(text, load_datetime_template(format, context))
            .build_timestamp(context.time_zone);
      });
}

}  // namespace tessera
