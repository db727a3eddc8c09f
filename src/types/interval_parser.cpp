#include <absl/strings/charconv.h>
#include <array>
#include <cmath>
#include <utility>

#include "types/interval.h"
#include "types/text_scanning.h"
#include "types/typmod.h"

namespace tessera {
namespace {

constexpr size_t kMaxIntervalInputSize = 256;

// Sums the fields of an interval in PostgreSQL's, the SQL standard's or ISO 8601's format.
class IntervalParser {
 public:
  IntervalParser(std::string_view text, int32_t typmod) : text_(text), typmod_(typmod) {}

  Interval parse_text() {
    if (text_.size() > kMaxIntervalInputSize) throw_syntax_error();
    const std::string lowercase_text = convert_to_ascii_lowercase(text_);
    input_ = lowercase_text;
    if (text_.starts_with('P') && text_.size() > 1) {
      parse_iso_fields();
    } else {
      parse_fields();
    }
    const Int128 months = years_ * 12 + months_;
    return make_interval(months * sign_, days_ * sign_, microseconds_ * sign_);
  }

 private:
  // Both parts have the same sign.
  struct Quantity {
    int64_t whole = 0;
    double fraction = 0;
  };

  [[noreturn]] void throw_syntax_error() const {
    throw_invalid_syntax("interval", text_, SqlState::kInvalidDatetimeFormat);
  }

  [[noreturn]] void throw_field_overflow() const {
    throw SqlError(SqlState::kIntervalFieldOverflow, "interval field value out of range: \"{}\"",
                   text_);
  }

  int64_t consume_number(int sign = 1) {
    if (!starts_with_digit(input_)) throw_syntax_error();
    const std::string_view digits = consume_digits(input_);
    // The magnitude of INT64_MIN is no int64_t.
    const std::optional<int64_t> number =
        sign < 0 ? parse_digits(fmt::format("-{}", digits)) : parse_digits(digits);
    if (!number) throw_field_overflow();
    return *number;
  }

  Quantity consume_quantity(int sign) {
    const int64_t whole = input_.starts_with('.') ? 0 : consume_number(sign);
    return {whole, sign * consume_fraction(input_)};
  }

  // As in PostgreSQL, the number has the syntax and the precision of a double.
  Quantity consume_iso_quantity() {
    constexpr double kMaxMagnitude = 1e15;
    double number = 0;
    const auto [end, error] = absl::from_chars(input_.begin(), input_.end(), number);
    if (error != std::errc() || absl::ascii_isalpha(input_[0])) throw_syntax_error();
    if (!(std::abs(number) <= kMaxMagnitude)) throw_field_overflow();
    input_.remove_prefix(end - input_.begin());
    return {static_cast<int64_t>(number), number - std::trunc(number)};
  }

  void skip_separators() {
    consume_while(input_, [](char character) {
      return absl::ascii_isspace(character) || character == ',' || character == '@';
    });
  }

  // Adds `fraction` * `unit_microseconds`, rounding halves toward zero.
  void add_fraction(double fraction, int64_t unit_microseconds) {
    const double microseconds = fraction * static_cast<double>(unit_microseconds);
    microseconds_ +=
        static_cast<int64_t>(std::copysign(std::ceil(std::abs(microseconds) - 0.5), microseconds));
  }

  void add_fractional_days(double days) {
    days_ += static_cast<int>(days);
    add_fraction(days - std::trunc(days), kMicrosecondsPerDay);
  }

  void add_quantity(Quantity quantity, TimeUnit unit) {
    const Interval length = get_unit_interval(unit);
    const Int128 whole = quantity.whole;
    if (unit >= TimeUnit::kYear) {
      years_ += whole * (length.months / 12);
      months_ += std::lrint(quantity.fraction * (length.months / 12) * 12);
    } else if (unit == TimeUnit::kMonth) {
      months_ += whole;
      add_fractional_days(quantity.fraction * kDaysPerMonth);
    } else if (length.days != 0) {
      days_ += whole * length.days;
      add_fractional_days(quantity.fraction * length.days);
    } else {
      microseconds_ += whole * length.microseconds;
      add_fraction(quantity.fraction, length.microseconds);
    }
    if (years_ != static_cast<int32_t>(years_) || months_ != static_cast<int32_t>(months_) ||
        days_ != static_cast<int32_t>(days_) ||
        microseconds_ != static_cast<int64_t>(microseconds_)) {
      throw_field_overflow();
    }
  }

  // Each unit may occur once.
  void mark_units_used(TimeUnit first_unit, TimeUnit last_unit) {
    const uint32_t mask =
        (2U << static_cast<int>(last_unit)) - (1U << static_cast<int>(first_unit));
    if ((used_units_ & mask) != 0) throw_syntax_error();
    used_units_ |= mask;
  }

  // Parses what follows the first number and colon of hours:minutes[:seconds].
  void parse_time(int sign, int64_t first_number) {
    int64_t hours = first_number;
    int64_t minutes = consume_number();
    Quantity seconds;
    if (consume_character(input_, ':')) {
      seconds = consume_quantity(1);
    } else if (input_.starts_with('.') ||
               get_interval_fields(typmod_) == (kIntervalMinuteField | kIntervalSecondField)) {
      seconds = {minutes, consume_fraction(input_)};
      minutes = std::exchange(hours, 0);
    }
    if (minutes > 59 || seconds.whole > 60) throw_field_overflow();
    mark_units_used(TimeUnit::kMicrosecond, TimeUnit::kHour);
    add_quantity({sign * hours}, TimeUnit::kHour);
    add_quantity({sign * minutes}, TimeUnit::kMinute);
    add_quantity({sign * (seconds.whole * kMicrosecondsPerSecond +
                          std::llrint(seconds.fraction * kMicrosecondsPerSecond))},
                 TimeUnit::kMicrosecond);
  }

  // Returns the unit after a number. Without one, a number before a time is days.
  TimeUnit consume_unit() {
    skip_separators();
    if (input_.empty()) return get_smallest_interval_field(typmod_);
    if (const std::string_view name = consume_letters(input_); !name.empty()) {
      const std::optional<TimeUnit> unit = find_time_unit(name);
      if (!unit || unit == TimeUnit::kQuarter) throw_syntax_error();
      return *unit;
    }
    std::string_view next_field = input_;
    consume_sign(next_field);
    consume_digits(next_field);
    const bool is_before_hours =
        next_field.starts_with(':') ||
        (next_field.empty() ? get_smallest_interval_field(typmod_) : find_next_unit(next_field)) ==
            TimeUnit::kHour;
    if (!is_before_hours) throw_syntax_error();
    return TimeUnit::kDay;
  }

  static std::optional<TimeUnit> find_next_unit(std::string_view input) {
    consume_fraction(input);
    consume_while(input, absl::ascii_isspace);
    return find_time_unit(consume_letters(input));
  }

  void parse_fields() {
    for (skip_separators(); !input_.empty(); skip_separators()) {
      if (absl::ascii_isalpha(input_[0])) {
        if (consume_letters(input_) != "ago") throw_syntax_error();
        sign_ = -1;
        continue;
      }
      const int sign = consume_sign(input_) ? -1 : 1;
      consume_while(input_, absl::ascii_isspace);
      const Quantity quantity = consume_quantity(sign);
      if (quantity.fraction == 0 && consume_character(input_, ':')) {
        if (quantity.whole == INT64_MIN) throw_field_overflow();
        parse_time(sign, std::abs(quantity.whole));
      } else if (quantity.fraction == 0 && consume_character(input_, '-')) {
        const int64_t months = consume_number();
        if (months > 11) throw_field_overflow();
        if (input_.starts_with('-')) throw_syntax_error();
        mark_units_used(TimeUnit::kMonth, TimeUnit::kMonth);
        add_quantity(quantity, TimeUnit::kYear);
        add_quantity({sign * months}, TimeUnit::kMonth);
      } else {
        const TimeUnit unit = consume_unit();
        const bool has_subseconds = unit == TimeUnit::kSecond && quantity.fraction != 0;
        mark_units_used(has_subseconds ? TimeUnit::kMicrosecond : unit, unit);
        add_quantity(quantity, unit);
      }
    }
    if (used_units_ == 0) throw_syntax_error();
  }

  // Parses the date or time part of P1Y2M3DT4H5M6S, or of its alternative P0001-02-03T04:05:06.
  void parse_iso_part(std::string_view designators, std::span<const TimeUnit> units,
                      char separator) {
    const auto is_at_end = [&] { return input_.empty() || input_[0] == 't'; };
    for (bool is_first = true; !is_at_end(); is_first = false) {
      const std::string_view digits = input_.substr(0, input_.find_first_not_of("0123456789"));
      const Quantity quantity = consume_iso_quantity();
      if (is_first && (is_at_end() || input_[0] == separator)) {
        // The alternative format can omit its separators: P00010203T040506.
        if (digits.size() == (separator == '-' ? 8 : 6)) {
          add_quantity({quantity.whole / 10000}, units[0]);
          add_quantity({quantity.whole / 100 % 100}, units[1]);
          add_quantity({quantity.whole % 100}, units[2]);
          add_fraction(quantity.fraction, separator == '-' ? kMicrosecondsPerDay : 1);
          return;
        }
        add_quantity(quantity, units[0]);
        for (size_t index = 1; index < 3 && consume_character(input_, separator); ++index) {
          add_quantity(consume_iso_quantity(), units[index]);
        }
        return;
      }
      const size_t index = input_.empty() ? std::string_view::npos : designators.find(input_[0]);
      if (index == std::string_view::npos) throw_syntax_error();
      input_.remove_prefix(1);
      add_quantity(quantity, units[index]);
    }
  }

  void parse_iso_fields() {
    using enum TimeUnit;
    input_.remove_prefix(1);
    parse_iso_part("ymdw", std::array{kYear, kMonth, kDay, kWeek}, '-');
    if (consume_character(input_, 't'))
      parse_iso_part("hms", std::array{kHour, kMinute, kSecond}, ':');
    if (!input_.empty()) throw_syntax_error();
  }

  const std::string_view text_;
  const int32_t typmod_;
  // The unread part of the lowercase text.
  std::string_view input_;
  // A bit for each TimeUnit.
  uint32_t used_units_ = 0;
  int sign_ = 1;
  Int128 years_ = 0;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
};

}  // namespace

Interval parse_interval_text(std::string_view text, int32_t typmod) {
  return IntervalParser(text, typmod).parse_text();
}

}  // namespace tessera
