#include "types/datetime.h"

#include <fmt/format.h>

#include <optional>

#include "common/sql_error.h"
#include "types/time_of_day.h"
#include "types/typmod.h"

namespace tessera {
namespace {

constexpr absl::CivilDay kEpochDay(2000, 1, 1);

// Appends `separator` and two digits.
void append_field(char separator, int64_t number, std::string& output) {
  const char field[] = {separator, static_cast<char>('0' + number / 10),
                        static_cast<char>('0' + number % 10)};
  output.append(field, sizeof(field));
}

void append_padded_number(uint64_t number, size_t width, std::string& output) {
  const fmt::format_int digits(number);
  if (digits.size() < width) output.append(width - digits.size(), '0');
  output.append(digits.data(), digits.size());
}

void append_utc_offset(int offset, std::string& output) {
  const int magnitude = std::abs(offset);
  append_field(offset < 0 ? '-' : '+', magnitude / 3600, output);
  if (magnitude % 3600 != 0) append_field(':', magnitude / 60 % 60, output);
  if (magnitude % 60 != 0) append_field(':', magnitude % 60, output);
}

void append_year(absl::CivilDay day, std::string& output) {
  append_padded_number(day.year() > 0 ? day.year() : 1 - day.year(), 4, output);
}

// For every DateFormat but kIso.
void append_traditional_datetime(absl::CivilDay day, std::optional<int64_t> time_of_day,
                                 TextStyles styles, std::string& output) {
  const DateFormat format = styles.date_format;
  const bool is_day_first =
      format == DateFormat::kGerman || styles.date_order == DateOrder::kDayFirst;
  if (format == DateFormat::kPostgres && time_of_day) {
    const absl::TimeZone utc = absl::UTCTimeZone();
    output +=
        absl::FormatTime(is_day_first ? "%a %d %b " : "%a %b %d ", absl::FromCivil(day, utc), utc);
    append_time_text(*time_of_day, output);
    return append_year(day, output += ' ');
  }
  const char separator = format == DateFormat::kSql      ? '/'
                         : format == DateFormat::kGerman ? '.'
                                                         : '-';
  append_padded_number(is_day_first ? day.day() : day.month(), 2, output);
  append_field(separator, is_day_first ? day.month() : day.day(), output);
  append_year(day, output += separator);
  if (time_of_day) append_time_text(*time_of_day, output += ' ');
}

void append_zone_abbreviation(int64_t timestamp, const FormatContext& context,
                              std::string& output) {
  if (context.zone_abbreviation) {
    output += *context.zone_abbreviation;
    return;
  }
  const absl::TimeZone time_zone = context.time_zone;
  const int64_t seconds = divide_floor(timestamp, kMicrosecondsPerSecond);
  const auto info = time_zone.At(absl::FromUnixSeconds(seconds - kUnixEpochDate * kSecondsPerDay));
  if (time_zone.name().starts_with("Fixed/")) return append_utc_offset(info.offset, output);
  output += info.zone_abbr;
}

}  // namespace

int64_t check_date_range(int64_t date) {
  if (is_date_in_range(date)) return date;
  throw SqlError(SqlState::kDatetimeFieldOverflow, "date out of range");
}

int64_t check_timestamp_range(Int128 timestamp) {
  if (is_timestamp_in_range(timestamp)) return static_cast<int64_t>(timestamp);
  throw SqlError(SqlState::kDatetimeFieldOverflow, "timestamp out of range");
}

absl::CivilDay convert_date_to_civil(int64_t date) { return kEpochDay + date; }

int64_t convert_civil_to_date(absl::CivilDay day) { return day - kEpochDay; }

bool is_valid_civil_day(int64_t year, int64_t month, int64_t day) {
  const absl::CivilDay normalized(year, month, day);
  return normalized.month() == month && normalized.day() == day;
}

int get_utc_offset(int64_t timestamp, absl::TimeZone time_zone) {
  if (time_zone == absl::UTCTimeZone()) return 0;
  const int64_t seconds = divide_floor(timestamp, kMicrosecondsPerSecond);
  return time_zone.At(absl::FromUnixSeconds(seconds - kUnixEpochDate * kSecondsPerDay)).offset;
}

int64_t convert_utc_to_local(int64_t timestamp, absl::TimeZone time_zone) {
  return timestamp + get_utc_offset(timestamp, time_zone) * kMicrosecondsPerSecond;
}

Int128 convert_local_to_utc(Int128 local_timestamp, absl::TimeZone time_zone) {
  if (time_zone == absl::UTCTimeZone()) return local_timestamp;
  const auto seconds =
      static_cast<int64_t>(divide_floor<Int128>(local_timestamp, kMicrosecondsPerSecond));
  const absl::TimeZone::TimeInfo info = time_zone.At(absl::CivilSecond(kEpochDay) + seconds);
  const int64_t utc_seconds =
      absl::ToUnixSeconds(std::max(info.pre, info.post)) + kUnixEpochDate * kSecondsPerDay;
  return local_timestamp + Int128{utc_seconds - seconds} * kMicrosecondsPerSecond;
}

Int128 round_microseconds(int64_t microseconds, int precision) {
  const Int128 unit = get_power_of_ten(kMaxSecondsPrecision - precision);
  return divide_rounded(microseconds, unit) * unit;
}

void append_time_text(uint64_t microseconds, std::string& output) {
  append_padded_number(microseconds / kMicrosecondsPerHour, 2, output);
  append_field(':', static_cast<int64_t>(microseconds / kMicrosecondsPerMinute % 60), output);
  append_field(':', static_cast<int64_t>(microseconds / kMicrosecondsPerSecond % 60), output);
  if (const uint64_t fraction = microseconds % kMicrosecondsPerSecond; fraction != 0) {
    output += '.';
    append_padded_number(fraction, kMaxSecondsPrecision, output);
    while (output.back() == '0') output.pop_back();
  }
}

void append_datetime_text(int64_t datetime, TypeId type_id, const FormatContext& context,
                          std::string& output) {
  if (type_id == TypeId::kTime) return append_time_text(datetime, output);
  if (type_id == TypeId::kTimetz) {
    append_time_text(unpack_timetz(datetime).local_time, output);
    return append_utc_offset(unpack_timetz(datetime).offset, output);
  }
  const bool is_date = type_id == TypeId::kDate;
  if (is_date ? !is_finite_date(datetime) : !is_finite_timestamp(datetime)) {
    output += datetime < 0 ? "-infinity" : "infinity";
    return;
  }
  const int offset =
      type_id == TypeId::kTimestamptz ? get_utc_offset(datetime, context.time_zone) : 0;
  const int64_t local = datetime + offset * kMicrosecondsPerSecond;
  const absl::CivilDay day = convert_date_to_civil(is_date ? datetime : get_timestamp_date(local));
  if (context.styles.date_format == DateFormat::kIso) {
    append_year(day, output);
    append_field('-', day.month(), output);
    append_field('-', day.day(), output);
    if (!is_date) append_time_text(get_time_of_day(local), output += ' ');
    if (type_id == TypeId::kTimestamptz) append_utc_offset(offset, output);
  } else {
    append_traditional_datetime(day, is_date ? std::nullopt : std::optional(get_time_of_day(local)),
                                context.styles, output);
    if (type_id == TypeId::kTimestamptz) append_zone_abbreviation(datetime, context, output += ' ');
  }
  if (day.year() <= 0) output += " BC";
}

}  // namespace tessera
