#include <absl/container/inlined_vector.h>

#include <cmath>
#include <functional>
#include <utility>

#include "types/datetime.h"
#include "types/text_scanning.h"
#include "types/time_of_day.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

constexpr size_t kMaxInputSize = 256;
constexpr std::string_view kIgnoredWords[] = {
    "at",    "on",       "sun", "sunday", "mon",       "monday",  "tue",
    "tues",  "tuesday",  "wed", "weds",   "wednesday", "thu",     "thur",
    "thurs", "thursday", "fri", "friday", "sat",       "saturday"};

// PostgreSQL reads these as the labels of fields, so they do not start a POSIX time zone.
constexpr std::string_view kUnitWords[] = {"y", "m", "d", "h", "mm", "s"};

std::optional<int> find_month(std::string_view word) {
  for (int index = 0; index < 12; ++index) {
    const std::string_view name = kMonthNames[index];
    if (word == name || word == name.substr(0, 3)) return index + 1;
  }
  return word == "sept" ? std::optional(9) : std::nullopt;
}

bool is_field_separator(char character) {
  return absl::ascii_isspace(character) || character == ',' || character == '(' || character == ')';
}

bool is_date_separator(char character) {
  return character == '-' || character == '/' || character == '.';
}

// Reads the fields of a date, time or timestamp from left to right. Each may occur once.
class DatetimeParser {
 public:
  DatetimeParser(std::string_view text, TypeId type_id, const FormatContext& context)
      : text_(text), type_id_(type_id), context_(context) {}

  int64_t parse_text() {
    if (text_.size() > kMaxInputSize) throw_syntax_error();
    const std::string lowercase_text = convert_to_ascii_lowercase(trim_whitespace(text_));
    input_ = lowercase_text;
    if (const std::optional<int64_t> special = find_special_value()) return *special;
    while (!input_.empty()) {
      if (is_field_separator(input_[0])) {
        input_.remove_prefix(1);
      } else if (starts_with_digit(input_)) {
        parse_numeric_field();
      } else if (absl::ascii_isalpha(input_[0])) {
        parse_word();
      } else if (input_[0] == '+' || input_[0] == '-') {
        parse_utc_offset();
      } else {
        throw_syntax_error();
      }
    }
    return is_time() ? build_time_result() : build_result();
  }

 private:
  [[noreturn]] void throw_syntax_error() const {
    throw_invalid_syntax(type_id_ == TypeId::kTimestamp || type_id_ == TypeId::kTime
                             ? get_type_info(type_id_).name
                             : get_type_info(type_id_).display_name,
                         text_, SqlState::kInvalidDatetimeFormat);
  }

  [[noreturn]] void throw_field_overflow() const {
    throw SqlError(SqlState::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"",
                   text_);
  }

  template <typename Field, typename FieldValue>
  void set_once(std::optional<Field>& field, FieldValue value) const {
    if (field) throw_syntax_error();
    field = value;
  }

  int64_t parse_number(std::string_view digits) const {
    if (digits.empty()) throw_syntax_error();
    const std::optional<int64_t> number = parse_digits(digits);
    if (!number || *number > INT32_MAX) throw_field_overflow();
    return *number;
  }

  bool has_date() const { return year_ && month_ && day_; }

  bool is_time() const { return type_id_ == TypeId::kTime || type_id_ == TypeId::kTimetz; }

  std::optional<int64_t> find_special_time() const {
    if (input_ != "now" && input_ != "allballs") return std::nullopt;
    const ZonedTime time =
        input_ != "now"
            ? ZonedTime()
            : ZonedTime{get_time_of_day(get_local_now()),
                        get_utc_offset(context_.transaction_timestamp, context_.time_zone)};
    return type_id_ == TypeId::kTime ? time.local_time : pack_timetz(time);
  }

  std::optional<int64_t> find_special_value() const {
    if (is_time()) return find_special_time();
    const bool is_date = type_id_ == TypeId::kDate;
    if (input_ == "infinity") return is_date ? kInfiniteDate : kInfiniteTimestamp;
    if (input_ == "-infinity") return is_date ? kNegativeInfiniteDate : kNegativeInfiniteTimestamp;
    if (input_ == "epoch") return kUnixEpochDate * (is_date ? 1 : kMicrosecondsPerDay);
    if (input_ != "now" && input_ != "now()") return std::nullopt;
    if (type_id_ == TypeId::kTimestamptz) return context_.transaction_timestamp;
    return is_date ? get_timestamp_date(get_local_now()) : get_local_now();
  }

  int64_t get_local_now() const {
    return convert_utc_to_local(context_.transaction_timestamp, context_.time_zone);
  }

  void set_date(int64_t date) {
    const absl::CivilDay day = convert_date_to_civil(date);
    set_once(year_, day.year());
    set_once(month_, day.month());
    set_once(day_, day.day());
    is_computed_date_ = true;
  }

  void set_year(std::string_view digits) {
    set_once(year_, parse_number(digits));
    is_two_digit_year_ = digits.size() <= 2;
  }

  void set_month_by_name(int month) {
    // In "8 January", the number was the day.
    if (month_ && !has_month_name_ && !day_ && *month_ >= 1 && *month_ <= 31) {
      day_ = std::exchange(month_, std::nullopt);
    }
    set_once(month_, month);
    has_month_name_ = true;
  }

  // Assigns a number to the next date field. The order is year, month, day if the first number
  // has three or more digits, and otherwise that of DateStyle.
  void add_date_number(std::string_view digits) {
    const bool is_long = digits.size() >= 3;
    const DateOrder order = context_.styles.date_order;
    const bool can_be_year = is_long || order == DateOrder::kYearFirst;
    const int64_t number = parse_number(digits);
    if (year_ && !month_ && !day_ && digits.size() == 3 && number >= 1 && number <= 366) {
      month_ = day_ = 1;
      day_of_year_ = number;
    } else if (!year_ &&
               (day_ ? month_.has_value() : can_be_year && (!month_ || has_month_name_))) {
      set_year(digits);
    } else if (is_two_digit_year_ && has_month_name_ && !day_ && is_long) {
      // In "8 January 1999", the first number was the day.
      day_ = std::exchange(year_, std::nullopt);
      set_year(digits);
    } else if (order == DateOrder::kDayFirst && !year_ && !month_ && !day_) {
      day_ = number;
    } else {
      set_once(month_ ? day_ : month_, number);
    }
  }

  // Parses the parts of a date such as 1999-01-08, 1/8/99 or 08-jan-1999.
  void parse_separated_date(std::string_view first_part) {
    const char separator = input_[0];
    absl::InlinedVector<std::string_view, 3> parts = {first_part};
    while (parts.size() < 3 && consume_character(input_, separator)) {
      parts.push_back(starts_with_digit(input_) ? consume_digits(input_) : consume_letters(input_));
    }
    if (parts.size() == 3 && starts_with_digit(parts[0]) && !starts_with_digit(parts[2]))
      throw_syntax_error();
    for (const std::string_view part : parts) {
      if (starts_with_digit(part)) continue;
      const std::optional<int> month = find_month(part);
      if (!month) throw_syntax_error();
      set_month_by_name(*month);
    }
    for (const std::string_view part : parts) {
      if (starts_with_digit(part)) add_date_number(part);
    }
    if (!has_date() || input_.starts_with(separator)) throw_syntax_error();
    if (has_month_name_ && !consume_letters(input_).empty()) throw_syntax_error();
  }

  void set_time(int64_t hour, int64_t minute, int64_t second, double fraction) {
    set_once(hour_, hour);
    if (minute > 59 || second > 60) throw_field_overflow();
    microseconds_of_hour_ = minute * kMicrosecondsPerMinute + second * kMicrosecondsPerSecond +
                            std::llrint(fraction * kMicrosecondsPerSecond);
  }

  // Parses what follows `hour` and a colon.
  void parse_separated_time(int64_t hour) {
    const int64_t minute = parse_number(consume_digits(input_));
    // With a fraction, two numbers are minutes and seconds.
    if (input_.starts_with('.')) return set_time(0, hour, minute, consume_fraction(input_));
    const int64_t second =
        consume_character(input_, ':') ? parse_number(consume_digits(input_)) : 0;
    set_time(hour, minute, second, consume_fraction(input_));
  }

  void parse_numeric_field() {
    const std::string_view digits = consume_digits(input_);
    const size_t size = digits.size();
    if (consume_character(input_, ':')) return parse_separated_time(parse_number(digits));
    if (has_date() || (is_time() && input_.find_first_of("-/") != 0)) {
      if (size != 4 && size != 6) throw_syntax_error();
      return set_time(parse_number(digits.substr(0, 2)), parse_number(digits.substr(2, 2)),
                      size == 6 ? parse_number(digits.substr(4)) : 0, consume_fraction(input_));
    }
    if (size >= 6 && !year_ && !month_ && (input_.empty() || !is_date_separator(input_[0]))) {
      set_year(digits.substr(0, size - 4));
      month_ = parse_number(digits.substr(size - 4, 2));
      day_ = parse_number(digits.substr(size - 2));
    } else if (!input_.empty() && is_date_separator(input_[0])) {
      parse_separated_date(digits);
    } else {
      add_date_number(digits);
    }
  }

  void parse_utc_offset() {
    const int sign = consume_sign(input_) ? -1 : 1;
    consume_while(input_, absl::ascii_isspace);
    const std::string_view digits = consume_digits(input_);
    int64_t hour = parse_number(digits);
    int64_t minute = 0;
    int64_t second = 0;
    if (consume_character(input_, ':')) {
      minute = parse_number(consume_digits(input_));
      if (consume_character(input_, ':')) second = parse_number(consume_digits(input_));
    } else if (digits.size() > 2) {
      minute = hour % 100;
      hour /= 100;
    }
    // AT TIME ZONE can give a timetz an offset of up to a day.
    const int max_hour = context_.is_restore ? 24 : 15;
    if (hour > max_hour || minute > 59 || second > 59) {
      throw SqlError(SqlState::kInvalidTimeZoneDisplacementValue,
                     "time zone displacement out of range: \"{}\"", text_);
    }
    set_once(time_zone_,
             absl::FixedTimeZone(sign * static_cast<int>(hour * 3600 + minute * 60 + second)));
  }

  void parse_word() {
    const std::string_view start = input_;
    const std::string_view word = consume_letters(input_);
    if (const std::optional<int> month = find_month(word)) {
      if (!input_.empty() && is_date_separator(input_[0]) && starts_with_digit(input_.substr(1))) {
        return parse_separated_date(word);
      }
      set_month_by_name(*month);
    } else if (word == "t") {
      if ((!has_date() && !is_time()) || hour_ || !starts_with_digit(trim_whitespace(input_)))
        throw_syntax_error();
    } else if (word == "j") {
      set_date(kJulianEpochDate + parse_number(consume_digits(input_)));
    } else if (word == "am" || word == "pm") {
      set_once(is_afternoon_, word == "pm");
    } else if (word == "bc" || word == "ad") {
      set_once(is_bc_, word == "bc");
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      set_date(get_timestamp_date(get_local_now()) + (word == "tomorrow") - (word == "yesterday"));
    } else if (std::ranges::count(kIgnoredWords, word) == 0) {
      input_ = start;
      parse_time_zone_name(word.size());
    }
  }

  void parse_time_zone_name(size_t letter_count) {
    const std::string_view name = consume_while(input_, std::not_fn(is_field_separator));
    const bool is_word = name.size() == letter_count;
    if (std::ranges::count(kUnitWords, name.substr(0, letter_count)) > 0) throw_syntax_error();
    if (!is_word && !(month_ && day_) && !is_time()) throw_syntax_error();
    if (const std::optional<int> offset = find_time_zone_abbreviation(name)) {
      return set_once(time_zone_, absl::FixedTimeZone(*offset));
    }
    if (const std::optional<TimeZoneSetting> setting = find_time_zone(name)) {
      return set_once(time_zone_, setting->time_zone);
    }
    if (is_word) throw_syntax_error();
    throw SqlError(SqlState::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
  }

  int64_t build_date() const {
    if ((month_ && (*month_ < 1 || *month_ > 12)) || (day_ && (*day_ < 1 || *day_ > 31))) {
      throw_field_overflow();
    }
    if (!has_date()) throw_syntax_error();
    int64_t year = *year_;
    if (is_two_digit_year_ && is_bc_ != true) {
      year += year < 70 ? 2000 : 1900;
    } else if (!is_computed_date_) {
      if (year == 0) throw_field_overflow();
      if (is_bc_ == true) year = 1 - year;
    }
    if (!is_valid_civil_day(year, *month_, *day_)) throw_field_overflow();
    return convert_civil_to_date(absl::CivilDay(year, *month_, *day_)) + day_of_year_ - 1;
  }

  int64_t build_time() const {
    int64_t hour = hour_.value_or(0);
    if (is_afternoon_) {
      if (hour > 12) throw_field_overflow();
      hour = hour % 12 + (*is_afternoon_ ? 12 : 0);
    }
    const int64_t time = hour * kMicrosecondsPerHour + microseconds_of_hour_;
    if (time > kMicrosecondsPerDay) throw_field_overflow();
    return time;
  }

  // Without a date, the offset of the session's time zone is that of today.
  int64_t build_time_result() const {
    const int64_t time = build_time();
    const bool has_date_field = year_ || month_ || day_;
    absl::TimeZone::CivilTransition transition;
    if (!hour_ || (!has_date_field && time_zone_ &&
                   time_zone_->NextTransition(absl::InfinitePast(), &transition)))
      throw_syntax_error();
    const int64_t date = has_date_field ? build_date() : get_timestamp_date(get_local_now());
    if (type_id_ == TypeId::kTime) return time;
    const Int128 local = Int128{date} * kMicrosecondsPerDay + time;
    const Int128 offset =
        local - convert_local_to_utc(local, time_zone_.value_or(context_.time_zone));
    return pack_timetz({time, static_cast<int>(offset / kMicrosecondsPerSecond)});
  }

  int64_t build_result() const {
    const int64_t time = build_time();
    const int64_t date = build_date();
    if (type_id_ == TypeId::kDate) {
      if (is_date_in_range(date)) return date;
      throw SqlError(SqlState::kDatetimeFieldOverflow, "date out of range: \"{}\"", text_);
    }
    Int128 timestamp = Int128{date} * kMicrosecondsPerDay + time;
    if (type_id_ == TypeId::kTimestamptz) {
      timestamp = convert_local_to_utc(timestamp, time_zone_.value_or(context_.time_zone));
    }
    if (is_timestamp_in_range(timestamp)) return static_cast<int64_t>(timestamp);
    throw SqlError(SqlState::kDatetimeFieldOverflow, "timestamp out of range: \"{}\"", text_);
  }

  const std::string_view text_;
  const TypeId type_id_;
  const FormatContext& context_;
  // The unread part of the lowercase text.
  std::string_view input_;

  std::optional<int64_t> year_;
  std::optional<int64_t> month_;
  std::optional<int64_t> day_;
  int64_t day_of_year_ = 1;
  bool has_month_name_ = false;
  bool is_two_digit_year_ = false;
  // The year is astronomical, and did not come from the text.
  bool is_computed_date_ = false;
  std::optional<bool> is_bc_;
  std::optional<int64_t> hour_;
  int64_t microseconds_of_hour_ = 0;
  std::optional<bool> is_afternoon_;
  std::optional<absl::TimeZone> time_zone_;
};

}  // namespace

int64_t parse_datetime_text(std::string_view text, TypeId type_id, const FormatContext& context) {
  return DatetimeParser(text, type_id, context).parse_text();
}

}  // namespace tessera
