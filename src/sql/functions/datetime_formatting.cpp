#include <fmt/format.h>

#include "common/sql_error.h"
#include "sql/functions/datetime_conversions.h"
#include "sql/functions/format_template.h"
#include "sql/functions/registry_builder.h"
#include "types/interval.h"
#include "types/text_scanning.h"

// to_char for timestamps and intervals.
namespace tessera {
namespace {

using enum TypeId;

struct Number {
  int64_t value = 0;
  // The minimum number of digits.
  int width = 0;
};

class DatetimeFormatter {
 public:
  DatetimeFormatter(int64_t timestamp, const FormatContext* zone_context) {
    if (zone_context != nullptr) {
      const absl::TimeZone* time_zone = &zone_context->time_zone;
      const auto info = time_zone->At(absl::FromUnixSeconds(
          divide_floor(timestamp, kMicrosecondsPerSecond) - kUnixEpochDate * kSecondsPerDay));
      offset_ = info.offset;
      zone_abbreviation_ = info.zone_abbr;
      // Abseil writes a fixed offset without colons.
      for (size_t index = 3;
           index < zone_abbreviation_.size() && time_zone->name().starts_with("Fixed/"); index += 3)
        zone_abbreviation_.insert(index, 1, ':');
      if (zone_context->zone_abbreviation) zone_abbreviation_ = *zone_context->zone_abbreviation;
    }
    timestamp += offset_ * kMicrosecondsPerSecond;
    date_ = get_timestamp_date(timestamp);
    time_ = get_time_of_day(timestamp);
    const absl::CivilDay day = convert_date_to_civil(date_);
    year_ = day.year();
    month_ = day.month();
    day_ = day.day();
    day_of_year_ = absl::GetYearDay(day);
  }

  explicit DatetimeFormatter(Interval interval)
      : is_interval_(true),
        time_(interval.microseconds),
        year_(interval.months / 12),
        month_(interval.months % 12),
        day_(interval.days),
        day_of_year_(int64_t{interval.months} * kDaysPerMonth + interval.days) {}

  [[nodiscard]] Value apply_template(std::string_view format, FunctionContext& context) const {
    if (format.empty()) return {};
    std::string output;
    for (const DatetimeField& field : load_datetime_template(format, context)) {
      if (field.keyword.empty()) {
        output += field.text;
      } else if (const std::optional<Number> number = find_number(field.keyword)) {
        append_number(*number, field, output);
      } else {
        output += format_word(field);
      }
    }
    return Value::from_string(output);
  }

 private:
  static void append_number(Number number, const DatetimeField& field, std::string& output) {
    const bool is_fraction =
        field.keyword == "MS" || field.keyword == "US" || field.keyword[0] == 'F';
    // The sign counts toward the width of these.
    const bool has_fixed_width = is_fraction || field.keyword[0] == 'D';
    const int width = field.is_unpadded && !is_fraction
                          ? 0
                          : number.width + (number.value < 0 && !has_fixed_width);
    std::string digits = fmt::format_int(number.value).str();
    if (std::ssize(digits) < width)
      digits.insert(number.value < 0 ? 1 : 0, width - digits.size(), '0');
    if (field.keyword == "Y,YYY")
      digits = fmt::format("{},{:03}", number.value / 1000, number.value % 1000);
    output += digits;
    if (!field.ordinal_suffix.empty()) output += get_ordinal_suffix(digits, field.ordinal_suffix);
  }

  void require_date() const {
    if (!is_interval_) return;
    throw SqlError(SqlState::kInvalidDatetimeFormat,
                   "invalid format specification for an interval value")
        .with_hint("Intervals are not tied to specific calendar dates.");
  }

  [[nodiscard]] std::optional<Number> find_time_number(std::string_view keyword) const {
    const int64_t hour = time_ / kMicrosecondsPerHour;
    if (keyword == "HH24") return Number{hour, 2};
    if (keyword[0] == 'H') return Number{hour % 12 == 0 ? 12 : hour % 12, 2};
    if (keyword == "MI") return Number{time_ / kMicrosecondsPerMinute % 60, 2};
    if (keyword == "SS") return Number{time_ / kMicrosecondsPerSecond % 60, 2};
    if (keyword[0] == 'S') return Number{time_ / kMicrosecondsPerSecond};
    const int precision = keyword == "MS"             ? 3
                          : keyword == "US"           ? 6
                          : keyword.starts_with("FF") ? keyword[2] - '0'
                                                      : 0;
    if (precision == 0) return std::nullopt;
    return Number{
        time_ % kMicrosecondsPerSecond / static_cast<int64_t>(get_power_of_ten(6 - precision)),
        precision};
  }

  [[nodiscard]] Number get_year_digits(int64_t year, size_t digit_count) const {
    if (!is_interval_ && year <= 0) year = 1 - year;
    const int width = static_cast<int>(digit_count);
    return {width >= 4 ? year : year % static_cast<int64_t>(get_power_of_ten(width)), width};
  }

  [[nodiscard]] std::optional<Number> find_number(std::string_view keyword) const {
    if (keyword[0] == 'Y') return get_year_digits(year_, keyword.size());
    if (keyword == "MM") return Number{month_, 2};
    if (keyword == "DD") return Number{day_, 2};
    if (keyword == "DDD") return Number{day_of_year_, 3};
    if (keyword == "WW") return Number{(day_of_year_ - 1) / 7 + 1, 2};
    if (keyword == "W") return Number{(day_ - 1) / 7 + 1};
    if (keyword == "Q" && month_ != 0) return Number{(month_ - 1) / 3 + 1};
    if (keyword == "CC")
      return Number{is_interval_ ? year_ / 100
                    : year_ > 0  ? (year_ + 99) / 100
                                 : year_ / 100 - 1,
                    2};
    if (keyword[0] != 'I' && keyword != "D" && keyword != "J") return find_time_number(keyword);
    if (is_interval_ && keyword != "D" && keyword != "ID") {
      throw SqlError(SqlState::kFeatureNotSupported, "{} is not supported for an interval",
                     keyword);
    }
    require_date();
    const int64_t weekday = get_iso_weekday(date_);
    const absl::CivilDay thursday = get_thursday_of_week(date_);
    const int64_t week_index = (absl::GetYearDay(thursday) - 1) / 7;
    if (keyword == "J") return Number{date_ - kJulianEpochDate};
    if (keyword == "D") return Number{weekday % 7 + 1};
    if (keyword == "ID") return Number{weekday};
    if (keyword == "IW") return Number{week_index + 1, 2};
    if (keyword == "IDDD") return Number{week_index * 7 + weekday, 3};
    return get_year_digits(thursday.year(), keyword.size());
  }

  [[nodiscard]] std::string format_word(const DatetimeField& field) const {
    const std::string_view keyword = field.keyword;
    const auto format_name = [&](std::string_view name, size_t width) {
      return fmt::format("{:{}}", imitate_case(name, field.text), field.is_unpadded ? 0 : width);
    };
    const bool has_dots = keyword.ends_with('.');
    if (keyword == "FX" || keyword == "Q") return "";
    if (keyword == "RM") {
      if (month_ == 0 && year_ == 0) return "";
      return format_name(format_roman_numeral(month_ > 0   ? month_
                                              : month_ < 0 ? 13 + month_
                                              : year_ > 0  ? 12
                                                           : 1),
                         4);
    }
    if (keyword == "AM" || keyword == "PM" || keyword.ends_with(".M.")) {
      const bool is_afternoon = time_ / kMicrosecondsPerHour % 24 >= 12;
      return format_name(is_afternoon ? (has_dots ? "p.m." : "pm") : (has_dots ? "a.m." : "am"), 0);
    }
    require_date();
    if (keyword == "MONTH") return format_name(kMonthNames[month_ - 1], 9);
    if (keyword == "MON") return format_name(kMonthNames[month_ - 1].substr(0, 3), 0);
    if (keyword == "DAY") return format_name(kWeekdayNames[get_iso_weekday(date_) % 7], 9);
    if (keyword == "DY")
      return format_name(kWeekdayNames[get_iso_weekday(date_) % 7].substr(0, 3), 0);
    if (keyword == "TZ") return format_name(convert_to_ascii_lowercase(zone_abbreviation_), 0);
    const int minute = std::abs(offset_) / 60 % 60;
    if (keyword == "TZM") return fmt::format("{:02}", minute);
    if (keyword == "TZH" || keyword == "OF") {
      return fmt::format(
          "{}{:0{}}{}", offset_ < 0 ? '-' : '+', std::abs(offset_) / 3600,
          field.is_unpadded && keyword == "OF" ? 0 : 2,
          keyword == "OF" && offset_ % 3600 != 0 ? fmt::format(":{:02}", minute) : "");
    }
    return format_name(year_ <= 0 ? (has_dots ? "b.c." : "bc") : (has_dots ? "a.d." : "ad"), 0);
  }

  bool is_interval_ = false;
  int64_t date_ = 0;
  int64_t time_ = 0;
  // Year 0 is 1 BC.
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  int64_t day_of_year_ = 0;
  int offset_ = 0;
  std::string zone_abbreviation_;
};

template <bool kHasTimeZone>
Value format_timestamp(int64_t timestamp, std::string_view format, FunctionContext& context) {
  if (!is_finite_timestamp(timestamp)) return {};
  return DatetimeFormatter(timestamp, kHasTimeZone ? &context : nullptr)
      .apply_template(format, context);
}

}  // namespace

void register_datetime_formatting(RegistryBuilder& builder) {
  builder.add_stable_function("to_char", {kTimestamp, kText}, kText,
                              kFunction<format_timestamp<false>>);
  builder.add_stable_function("to_char", {kTimestamptz, kText}, kText,
                              kFunction<format_timestamp<true>>);
  builder.add_stable_function(
      "to_char", {kInterval, kText}, kText,
      [](Interval interval, std::string_view format, FunctionContext& context) {
        return DatetimeFormatter(interval).apply_template(format, context);
      });
}

}  // namespace tessera
