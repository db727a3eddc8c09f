#include "sql/functions/datetime_conversions.h"

#include <cmath>

#include "types/datetime.h"
#include "types/text_scanning.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

// The day is limited to the length of the resulting month.
int64_t add_months(int64_t date, int64_t month_count) {
  const absl::CivilDay day = convert_date_to_civil(date);
  const absl::CivilMonth month = absl::CivilMonth(day) + month_count;
  return convert_civil_to_date(
      std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1));
}

}  // namespace

int64_t convert_datetime(int64_t datetime, TypeId source, TypeId target, absl::TimeZone time_zone) {
  if (source == target) return datetime;
  if (source == TypeId::kDate ? !is_finite_date(datetime) : !is_finite_timestamp(datetime)) {
    if (target == TypeId::kDate) return datetime < 0 ? kNegativeInfiniteDate : kInfiniteDate;
    return datetime < 0 ? kNegativeInfiniteTimestamp : kInfiniteTimestamp;
  }
  Int128 local = datetime;
  if (source == TypeId::kDate) local *= kMicrosecondsPerDay;
  if (source == TypeId::kTimestamptz) local = convert_utc_to_local(datetime, time_zone);
  if (target == TypeId::kDate)
    return check_date_range(get_timestamp_date(static_cast<int64_t>(local)));
  return check_timestamp_range(
      target == TypeId::kTimestamp ? local : convert_local_to_utc(local, time_zone));
}

absl::TimeZone resolve_time_zone_argument(std::string_view name) {
  if (const auto offset = find_time_zone_abbreviation(convert_to_ascii_lowercase(name))) {
    return absl::FixedTimeZone(*offset);
  }
  if (const auto setting = find_time_zone(name)) return setting->time_zone;
  throw SqlError(SqlState::kInvalidParameterValue, "time zone \"{}\" not recognized", name);
}

int64_t add_interval_to_timestamp(int64_t timestamp, Interval interval, absl::TimeZone time_zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const auto change_local_date = [&](auto compute_date) {
    const int64_t local = convert_utc_to_local(timestamp, time_zone);
    const Int128 date = compute_date(get_timestamp_date(local));
    timestamp = check_timestamp_range(
        convert_local_to_utc(date * kMicrosecondsPerDay + get_time_of_day(local), time_zone));
  };
  if (interval.months != 0) {
    change_local_date([&](int64_t date) { return add_months(date, interval.months); });
  }
  if (interval.days != 0) change_local_date([&](int64_t date) { return date + interval.days; });
  return check_timestamp_range(Int128{timestamp} + interval.microseconds);
}

int64_t get_offset_microseconds(Interval offset) {
  if (offset.months != 0 || offset.days != 0) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "interval time zone \"{}\" must not include months or days",
                   format_value(Value::from_interval(offset), TypeId::kInterval));
  }
  return offset.microseconds - offset.microseconds % kMicrosecondsPerSecond;
}

int64_t make_date(int64_t year, int64_t month, int64_t day) {
  const int64_t astronomical_year = year < 0 ? year + 1 : year;
  if (year == 0 || !is_valid_civil_day(astronomical_year, month, day)) {
    throw SqlError(SqlState::kDatetimeFieldOverflow,
                   "date field value out of range: {}-{:02}-{:02}", year, month, day);
  }
  return check_date_range(convert_civil_to_date(absl::CivilDay(astronomical_year, month, day)));
}

int64_t get_iso_weekday(int64_t date) {
  return static_cast<int>(absl::GetWeekday(convert_date_to_civil(date))) + 1;
}

absl::CivilDay get_thursday_of_week(int64_t date) {
  return convert_date_to_civil(date + 4 - get_iso_weekday(date));
}

int64_t make_time(int64_t hour, int64_t minute, double second) {
  const double microseconds = std::rint(second * 1e6);
  if (hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && microseconds >= 0 &&
      microseconds <= 60e6) {
    const int64_t time =
        (hour * 60 + minute) * kMicrosecondsPerMinute + static_cast<int64_t>(microseconds);
    if (time <= kMicrosecondsPerDay) return time;
  }
  throw SqlError(SqlState::kDatetimeFieldOverflow, "time field value out of range: {}:{:02}:{:02}",
                 hour, minute, second);
}

}  // namespace tessera
