#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/int128.h"
#include "types/value_io.h"

// Dates are days, and timestamps microseconds, since 2000-01-01 in the proleptic Gregorian
// calendar. A timestamptz counts in UTC. The extreme values of int32 and int64 are the infinities.
namespace tessera {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int64_t kSecondsPerDay = 86'400;
// The date 1970-01-01, and the date of Julian day 0, which is the earliest date.
inline constexpr int64_t kUnixEpochDate = -10'957;
inline constexpr int64_t kJulianEpochDate = -2'451'545;

inline constexpr int64_t kInfiniteDate = std::numeric_limits<int32_t>::max();
inline constexpr int64_t kNegativeInfiniteDate = std::numeric_limits<int32_t>::min();
inline constexpr int64_t kInfiniteTimestamp = std::numeric_limits<int64_t>::max();
inline constexpr int64_t kNegativeInfiniteTimestamp = std::numeric_limits<int64_t>::min();

constexpr bool is_finite_date(int64_t date) {
  return date != kInfiniteDate && date != kNegativeInfiniteDate;
}
constexpr bool is_finite_timestamp(int64_t timestamp) {
  return timestamp != kInfiniteTimestamp && timestamp != kNegativeInfiniteTimestamp;
}
// From 4714-11-24 BC to 5874897-12-31.
constexpr bool is_date_in_range(int64_t date) {
  return date >= kJulianEpochDate && date < 2'145'031'949;
}
// From 4714-11-24 BC to 294276-12-31.
constexpr bool is_timestamp_in_range(Int128 timestamp) {
  return timestamp >= kJulianEpochDate * kMicrosecondsPerDay &&
         timestamp < 106'751'983 * kMicrosecondsPerDay;
}
inline constexpr std::string_view kMonthNames[] = {"january",   "february", "march",    "april",
                                                   "may",       "june",     "july",     "august",
                                                   "september", "october",  "november", "december"};

// Return the argument, or throw 22008 if it is out of range.
int64_t check_date_range(int64_t date);
int64_t check_timestamp_range(Int128 timestamp);

// Year 0 is 1 BC.
absl::CivilDay convert_date_to_civil(int64_t date);
int64_t convert_civil_to_date(absl::CivilDay day);
bool is_valid_civil_day(int64_t year, int64_t month, int64_t day);

// The date and the microseconds since midnight of a finite timestamp.
constexpr int64_t get_timestamp_date(int64_t timestamp) {
  return divide_floor(timestamp, kMicrosecondsPerDay);
}
constexpr int64_t get_time_of_day(int64_t timestamp) {
  return timestamp - get_timestamp_date(timestamp) * kMicrosecondsPerDay;
}

// Returns the seconds east of UTC at the finite timestamptz `timestamp`.
int get_utc_offset(int64_t timestamp, absl::TimeZone time_zone);
// Convert finite timestamps without checking the range. A local time that a transition skips
// has the earlier offset, and one that it repeats has the later offset.
int64_t convert_utc_to_local(int64_t timestamp, absl::TimeZone time_zone);
Int128 convert_local_to_utc(Int128 local_timestamp, absl::TimeZone time_zone);

// Rounds to `precision` (0 to 6) fractional digits of a second.
Int128 round_microseconds(int64_t microseconds, int precision);

// Appends HH:MM:SS and any fraction. The hours can exceed 24.
void append_time_text(uint64_t microseconds, std::string& output);
// `type_id` is kDate, kTime, kTimetz, kTimestamp or kTimestamptz. The parser is in
// datetime_parser.cpp.
void append_datetime_text(int64_t datetime, TypeId type_id, const FormatContext& context,
                          std::string& output);
int64_t parse_datetime_text(std::string_view text, TypeId type_id, const FormatContext& context);

}  // namespace tessera
