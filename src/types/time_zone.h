#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tessera {

struct TimeZoneSetting {
  absl::TimeZone time_zone;
  // What SHOW TimeZone prints, such as "Europe/Berlin" for "europe/berlin".
  std::string name;
  // The name in a POSIX offset, such as "ICT" for "ICT-7", which `time_zone` does not have.
  std::optional<std::string> abbreviation = std::nullopt;
};

// Scans the time zone database, which the first lookup would otherwise do on its event loop.
void load_time_zone_names();

// Parses a value of the TimeZone parameter: an IANA name in any letter case, a number of hours
// east of UTC, or a POSIX offset such as "GMT+3" (west of UTC). Throws 22023 for anything else.
TimeZoneSetting parse_time_zone_setting(std::string_view text);

// Returns the time zone whose absl::TimeZone::name() is `name`, which is how a time zone is sent
// to another node. Throws 22023 if this node does not have it.
absl::TimeZone load_time_zone(std::string_view name);

// Looks up an IANA name in any letter case, or a POSIX offset.
std::optional<TimeZoneSetting> find_time_zone(std::string_view text);

// Returns the seconds east of UTC for a lowercase abbreviation such as "pst".
std::optional<int> find_time_zone_abbreviation(std::string_view abbreviation);

// Converts nanoseconds since 1970 to a timestamptz (microseconds since 2000).
constexpr int64_t convert_unix_nanoseconds_to_timestamp(int64_t nanoseconds) {
  return nanoseconds / 1000 - 946'684'800'000'000;
}

}  // namespace tessera
