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

}  // namespace tessera
