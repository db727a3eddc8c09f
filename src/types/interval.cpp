#include "types/interval.h"

#include <algorithm>
#include <cmath>

#include "common/sql_error.h"
#include "types/numeric.h"
#include "types/typmod.h"

namespace tessera {
namespace {

struct UnitDefinition {
  Interval length;
  std::string_view names[7];
};

// Indexed by TimeUnit.
constexpr UnitDefinition kUnits[] = {
    {{1}, {"microsecond", "microseconds", "us", "usec", "usecs", "usecond", "useconds"}},
    {{1000}, {"millisecond", "milliseconds", "ms", "msec", "msecs", "msecond", "mseconds"}},
    {{kMicrosecondsPerSecond}, {"second", "seconds", "s", "sec", "secs"}},
    {{kMicrosecondsPerMinute}, {"minute", "minutes", "m", "min", "mins"}},
    {{kMicrosecondsPerHour}, {"hour", "hours", "h", "hr", "hrs"}},
    {{.days = 1}, {"day", "days", "d"}},
    {{.days = 7}, {"week", "weeks", "w"}},
    {{.months = 1}, {"month", "months", "mon", "mons"}},
    {{.months = 3}, {"quarter", "qtr"}},
    {{.months = 12}, {"year", "years", "y", "yr", "yrs"}},
    {{.months = 120}, {"decade", "decades", "dec", "decs"}},
    {{.months = 1200}, {"century", "centuries", "c", "cent"}},
    {{.months = 12000}, {"millennium", "millennia", "millenniums", "mil", "mils"}},
};

[[noreturn]] void throw_interval_overflow() {
  throw SqlError(SqlState::kDatetimeFieldOverflow, "interval out of range");
}

double round_to_millionths(double number) { return std::rint(number * 1e6) / 1e6; }

// Builds an interval from fields that can have fractions.
Interval distribute_fractions(double months, double days, double microseconds) {
  if (!(std::abs(months) < 0x1p32 && std::abs(days) < 0x1p32 && std::abs(microseconds) < 0x1p64)) {
    throw_interval_overflow();
  }
  const double month_days = round_to_millionths((months - std::trunc(months)) * kDaysPerMonth);
  double seconds = round_to_millionths(
      (days - std::trunc(days) + month_days - std::trunc(month_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  return make_interval(
      static_cast<Int128>(months),
      static_cast<Int128>(std::trunc(days) + carried_days + std::trunc(month_days)),
      static_cast<Int128>(std::rint(microseconds + seconds * 1e6)));
}

}  // namespace

Interval make_interval(Int128 months, Int128 days, Int128 microseconds) {
  const Interval interval{static_cast<int64_t>(microseconds), static_cast<int32_t>(days),
                          static_cast<int32_t>(months)};
  if (interval.months != months || interval.days != days || interval.microseconds != microseconds) {
    throw_interval_overflow();
  }
  return interval;
}

Interval add_intervals(Interval left, Interval right) {
  return make_interval(Int128{left.months} + right.months, Int128{left.days} + right.days,
                       Int128{left.microseconds} + right.microseconds);
}

Interval subtract_intervals(Interval left, Interval right) {
  return make_interval(Int128{left.months} - right.months, Int128{left.days} - right.days,
                       Int128{left.microseconds} - right.microseconds);
}

Interval multiply_interval(Interval interval, double factor) {
  return distribute_fractions(interval.months * factor, interval.days * factor,
                              static_cast<double>(interval.microseconds) * factor);
}

Interval divide_interval(Interval interval, double divisor) {
  if (divisor == 0) throw_division_by_zero();
  return distribute_fractions(interval.months / divisor, interval.days / divisor,
                              static_cast<double>(interval.microseconds) / divisor);
}

std::optional<TimeUnit> find_time_unit(std::string_view name) {
  for (size_t index = 0; index < std::size(kUnits) && !name.empty(); ++index) {
    if (std::ranges::count(kUnits[index].names, name) != 0) return static_cast<TimeUnit>(index);
  }
  return std::nullopt;
}

Interval get_unit_interval(TimeUnit unit) { return kUnits[static_cast<size_t>(unit)].length; }

Interval truncate_interval(Interval interval, TimeUnit unit) {
  const Interval length = get_unit_interval(unit);
  if (length.months != 0) return {.months = interval.months - interval.months % length.months};
  interval.microseconds -=
      length.days != 0 ? interval.microseconds : interval.microseconds % length.microseconds;
  return interval;
}

TimeUnit get_smallest_interval_field(int32_t typmod) {
  const int fields = get_interval_fields(typmod);
  if ((fields & kIntervalSecondField) != 0) return TimeUnit::kSecond;
  if ((fields & kIntervalMinuteField) != 0) return TimeUnit::kMinute;
  if ((fields & kIntervalHourField) != 0) return TimeUnit::kHour;
  if ((fields & kIntervalDayField) != 0) return TimeUnit::kDay;
  return (fields & kIntervalMonthField) != 0 ? TimeUnit::kMonth : TimeUnit::kYear;
}

Interval apply_interval_typmod(Interval interval, int32_t typmod) {
  const TimeUnit unit = get_smallest_interval_field(typmod);
  if (unit != TimeUnit::kSecond) return truncate_interval(interval, unit);
  const int precision = std::min(get_interval_precision(typmod), kMaxSecondsPrecision);
  return make_interval(interval.months, interval.days,
                       round_microseconds(interval.microseconds, precision));
}

void append_iso_interval(Interval interval, std::string& output) {
  const auto append_field = [&](int64_t count, char unit) {
    if (count != 0) output += fmt::format("{}{}", count, unit);
  };
  output += 'P';
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output += "T0S";
    return;
  }
  output += 'T';
  append_field(interval.microseconds / kMicrosecondsPerHour, 'H');
  append_field(interval.microseconds / kMicrosecondsPerMinute % 60, 'M');
  const int64_t rest = interval.microseconds % kMicrosecondsPerMinute;
  if (rest == 0) return;
  output += fmt::format("{}{}.{:06}", rest < 0 ? "-" : "", std::abs(rest) / kMicrosecondsPerSecond,
                        std::abs(rest) % kMicrosecondsPerSecond);
  while (output.back() == '0') output.pop_back();
  if (output.back() == '.') output.pop_back();
  output += 'S';
}

void append_interval_text(Interval interval, std::string& output) {
  const size_t start_size = output.size();
  // A positive field after a negative one has an explicit sign.
  bool is_after_negative = false;
  const auto append_sign = [&](bool is_negative) {
    if (output.size() > start_size) output += ' ';
    if (is_negative || is_after_negative) output += is_negative ? '-' : '+';
    is_after_negative = is_negative;
  };
  const std::pair<int64_t, std::string_view> fields[] = {
      {interval.months / 12, "year"}, {interval.months % 12, "mon"}, {interval.days, "day"}};
  for (const auto& [count, name] : fields) {
    if (count == 0) continue;
    append_sign(count < 0);
    output += fmt::format("{} {}{}", std::abs(count), name, count == 1 ? "" : "s");
  }
  if (interval.microseconds == 0 && output.size() > start_size) return;
  append_sign(interval.microseconds < 0);
  const auto bits = static_cast<uint64_t>(interval.microseconds);
  append_time_text(interval.microseconds < 0 ? -bits : bits, output);
}

}  // namespace tessera
