#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "types/datetime.h"
#include "types/value.h"

namespace tessera {

inline constexpr int kDaysPerMonth = 30;

// The length by which intervals compare: microseconds, with 30-day months and 24-hour days.
constexpr Int128 get_interval_span(Interval interval) {
  return (Int128{interval.months} * kDaysPerMonth + interval.days) * kMicrosecondsPerDay +
         interval.microseconds;
}

// These throw 22008 if a field of the result overflows.
Interval make_interval(Int128 months, Int128 days, Int128 microseconds);
Interval add_intervals(Interval left, Interval right);
Interval subtract_intervals(Interval left, Interval right);
// Fractions of months become days, and fractions of days become microseconds.
Interval multiply_interval(Interval interval, double factor);
Interval divide_interval(Interval interval, double divisor);
Interval apply_interval_typmod(Interval interval, int32_t typmod);

// The units of interval input, date_trunc and extract, in ascending order of length.
enum class TimeUnit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
};

// Looks up a lowercase spelling such as "mins".
std::optional<TimeUnit> find_time_unit(std::string_view name);
// Returns one `unit`, in which exactly one field is nonzero.
Interval get_unit_interval(TimeUnit unit);
// Discards everything smaller than `unit`, which is not kWeek.
Interval truncate_interval(Interval interval, TimeUnit unit);
// Returns the smallest field that `typmod` keeps.
TimeUnit get_smallest_interval_field(int32_t typmod);

void append_interval_text(Interval interval, std::string& output);
// The format of ISO 8601, such as P1Y2DT3H.
void append_iso_interval(Interval interval, std::string& output);
// `typmod` gives the unit of a bare number, as in INTERVAL '2' DAY, but is not applied.
// Implemented in interval_parser.cpp.
Interval parse_interval_text(std::string_view text, int32_t typmod = kNoTypmod);

}  // namespace tessera
