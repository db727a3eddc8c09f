#include "sql/functions/datetime_conversions.h"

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

}  // namespace tessera
