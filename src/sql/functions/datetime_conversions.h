#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

namespace tessera {

// Converts among kDate, kTimestamp and kTimestamptz. Keeps infinities. Throws 22008 on overflow.
int64_t convert_datetime(int64_t datetime, TypeId source, TypeId target, absl::TimeZone time_zone);

// Returns the zone of AT TIME ZONE: an abbreviation, an IANA name or a POSIX offset.
absl::TimeZone resolve_time_zone_argument(std::string_view name);

// timestamp + interval in UTC, or timestamptz + interval in `time_zone`. Months and days are
// added to the local time. generate_series can use this for its step.
int64_t add_interval_to_timestamp(int64_t timestamp, Interval interval, absl::TimeZone time_zone);

// Returns the whole seconds of a time zone that is given as an interval, in microseconds.
int64_t get_offset_microseconds(Interval offset);

// These throw 22008 for an invalid field. A negative year is BC.
int64_t make_date(int64_t year, int64_t month, int64_t day);
int64_t make_time(int64_t hour, int64_t minute, double second);

// Monday is 1 and Sunday is 7.
int64_t get_iso_weekday(int64_t date);
// An ISO week belongs to the year of its Thursday.
absl::CivilDay get_thursday_of_week(int64_t date);

}  // namespace tessera
