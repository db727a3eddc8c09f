#include "sql/functions/casts.h"
#include "sql/functions/datetime_conversions.h"
#include "sql/functions/registry_builder.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/text_scanning.h"
#include "types/time_of_day.h"

// extract, date_part and date_trunc.
namespace tessera {
namespace {

using enum TypeId;
using enum TimeUnit;

// The fields of extract that are not a TimeUnit.
constexpr std::string_view kOtherFields[] = {"epoch",    "dow",           "isodow",
                                             "doy",      "isoyear",       "julian",
                                             "timezone", "timezone_hour", "timezone_minute"};

struct Field {
  std::string name;
  std::optional<TimeUnit> unit;
  TypeId type;
};

[[noreturn]] void throw_unsupported_field(const Field& field) {
  throw SqlError(SqlState::kFeatureNotSupported, "unit \"{}\" not supported for type {}",
                 field.name, get_type_info(field.type).display_name);
}

[[noreturn]] void throw_unknown_field(const Field& field) {
  throw SqlError(SqlState::kInvalidParameterValue, "unit \"{}\" not recognized for type {}",
                 field.name, get_type_info(field.type).display_name);
}

Field parse_field(std::string_view text, TypeId type) {
  Field field{convert_to_ascii_lowercase(text), std::nullopt, type};
  field.unit = find_time_unit(field.name);
  if (!field.unit && std::ranges::count(kOtherFields, field.name) == 0) throw_unknown_field(field);
  return field;
}

bool is_time_zone_field(const Field& field) { return field.name.starts_with("timezone"); }

// There is no year, century or millennium 0.
int64_t get_ordinal_period(int64_t year, int64_t year_count) {
  const int64_t index = divide_floor(year - 1, year_count);
  return index >= 0 ? index + 1 : index;
}

// `unit` is at most kHour, and `microseconds` can be negative.
Value extract_time_field(TimeUnit unit, int64_t microseconds) {
  if (unit == kHour) return Value::from_numeric(microseconds / kMicrosecondsPerHour);
  if (unit == kMinute) return Value::from_numeric(microseconds / kMicrosecondsPerMinute % 60);
  return Value::from_numeric(microseconds % kMicrosecondsPerMinute, unit == kSecond        ? 6
                                                                    : unit == kMillisecond ? 3
                                                                                           : 0);
}

Value extract_offset_field(const Field& field, int offset) {
  if (field.name == "timezone") return Value::from_numeric(offset);
  return Value::from_numeric(field.name == "timezone_hour" ? offset / 3600 : offset / 60 % 60);
}

int64_t extract_calendar_field(const Field& field, int64_t date) {
  const absl::CivilDay day = convert_date_to_civil(date);
  if (field.unit == kDay) return day.day();
  if (field.unit == kWeek) return (absl::GetYearDay(get_thursday_of_week(date)) - 1) / 7 + 1;
  if (field.unit == kMonth) return day.month();
  if (field.unit == kQuarter) return (day.month() + 2) / 3;
  if (field.unit == kDecade) return divide_floor<int64_t>(day.year(), 10);
  if (field.unit) return get_ordinal_period(day.year(), get_unit_interval(*field.unit).months / 12);
  if (field.name == "dow") return get_iso_weekday(date) % 7;
  if (field.name == "isodow") return get_iso_weekday(date);
  if (field.name == "doy") return absl::GetYearDay(day);
  if (field.name == "isoyear") return get_ordinal_period(get_thursday_of_week(date).year(), 1);
  return date - kJulianEpochDate;
}

// Fields that grow without bound are infinite, and the others are NULL.
Value extract_from_infinity(const Field& field, int64_t datetime) {
  const bool is_monotonic = field.unit >= kYear || field.name == "epoch" ||
                            field.name == "julian" || field.name == "isoyear";
  return is_monotonic ? make_infinite_numeric(datetime < 0 ? -1 : 1) : Value();
}

Value extract_from_date(std::string_view name, int64_t date) {
  const Field field = parse_field(name, kDate);
  if ((field.unit && field.unit < kDay) || is_time_zone_field(field))
    throw_unsupported_field(field);
  if (!is_finite_date(date)) return extract_from_infinity(field, date);
  return Value::from_numeric(field.name == "epoch" ? (date - kUnixEpochDate) * kSecondsPerDay
                                                   : extract_calendar_field(field, date));
}

template <TypeId kType>
Value extract_from_timestamp(std::string_view name, int64_t timestamp, FunctionContext& context) {
  const Field field = parse_field(name, kType);
  if (!is_finite_timestamp(timestamp)) return extract_from_infinity(field, timestamp);
  if (field.name == "epoch") {
    return make_numeric(Int128{timestamp} - kUnixEpochDate * kMicrosecondsPerDay, 6);
  }
  const int offset = kType == kTimestamptz ? get_utc_offset(timestamp, context.time_zone) : 0;
  if (is_time_zone_field(field)) {
    if (kType == kTimestamp) throw_unsupported_field(field);
    return extract_offset_field(field, offset);
  }
  const int64_t local = timestamp + offset * kMicrosecondsPerSecond;
  if (field.unit && field.unit < kDay)
    return extract_time_field(*field.unit, get_time_of_day(local));
  const Value result =
      Value::from_numeric(extract_calendar_field(field, get_timestamp_date(local)));
  if (field.name != "julian") return result;
  return add_numerics(result, divide_numerics(Value::from_numeric(get_time_of_day(local)),
                                              Value::from_numeric(kMicrosecondsPerDay)));
}

Value extract_from_interval(std::string_view name, Interval interval) {
  const Field field = parse_field(name, kInterval);
  if (field.name == "epoch") {
    // A year has 365.25 days, which is 5.25 days more than 12 months.
    return make_numeric(
        get_interval_span(interval) + Int128{interval.months / 12} * (21 * kMicrosecondsPerDay / 4),
        6);
  }
  if (!field.unit || field.unit == kWeek) throw_unsupported_field(field);
  if (field.unit < kDay) return extract_time_field(*field.unit, interval.microseconds);
  if (field.unit == kDay) return Value::from_numeric(interval.days);
  if (field.unit == kMonth) return Value::from_numeric(interval.months % 12);
  if (field.unit == kQuarter) return Value::from_numeric(interval.months % 12 / 3 + 1);
  return Value::from_numeric(interval.months / get_unit_interval(*field.unit).months);
}

template <TypeId kType>
Value extract_from_time(std::string_view name, int64_t time) {
  const Field field = parse_field(name, kType);
  const auto [local_time, offset] = kType == kTime ? ZonedTime{time} : unpack_timetz(time);
  if (field.name == "epoch")
    return Value::from_numeric(local_time - offset * kMicrosecondsPerSecond, 6);
  if (kType == kTimetz && is_time_zone_field(field)) return extract_offset_field(field, offset);
  if (!field.unit || field.unit >= kDay) throw_unsupported_field(field);
  return extract_time_field(*field.unit, local_time);
}

Value convert_to_float(const Value& numeric) {
  return apply_cast(*find_cast(kNumeric, kFloat8, CastContext::kImplicit), numeric, {});
}

TimeUnit parse_truncation_unit(std::string_view name, TypeId type) {
  const Field field = parse_field(name, type);
  if (is_time_zone_field(field) || (type == kInterval && field.unit == kWeek)) {
    throw_unsupported_field(field);
  }
  if (!field.unit) throw_unknown_field(field);
  return *field.unit;
}

// `unit` is at least kDay.
int64_t truncate_date(int64_t date, TimeUnit unit) {
  if (unit == kDay) return date;
  if (unit == kWeek) return date + 1 - get_iso_weekday(date);
  // Centuries and millennia start in year 1, and decades in year 0.
  const absl::CivilMonth origin(unit >= kCentury ? 1 : 0, 1);
  const int64_t length = get_unit_interval(unit).months;
  const int64_t month_count = absl::CivilMonth(convert_date_to_civil(date)) - origin;
  return convert_civil_to_date(origin + divide_floor(month_count, length) * length);
}

int64_t truncate_timestamp(std::string_view name, int64_t timestamp, TypeId type,
                           absl::TimeZone time_zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const TimeUnit unit = parse_truncation_unit(name, type);
  const int64_t local = convert_utc_to_local(timestamp, time_zone);
  // Truncation within a day keeps the UTC offset.
  if (unit < kDay) {
    return check_timestamp_range(timestamp -
                                 get_time_of_day(local) % get_unit_interval(unit).microseconds);
  }
  return check_timestamp_range(convert_local_to_utc(
      Int128{truncate_date(get_timestamp_date(local), unit)} * kMicrosecondsPerDay, time_zone));
}

template <TypeId kType>
void add_timestamp_functions(RegistryBuilder& builder) {
  const auto add_function = [&](std::string_view name, TypeId result_type, auto callable) {
    builder.add_function(name, {kText, kType}, result_type, callable).volatility =
        kType == kTimestamptz ? Volatility::kStable : Volatility::kImmutable;
  };
  add_function("extract", kNumeric, kFunction<extract_from_timestamp<kType>>);
  add_function(
      "date_part", kFloat8, [](std::string_view name, int64_t timestamp, FunctionContext& context) {
        // PostgreSQL rounds the microseconds to a double before it divides them.
        if (is_finite_timestamp(timestamp) && equals_ignoring_case(name, "epoch")) {
          return Value::from_float(
              static_cast<double>(Int128{timestamp} - kUnixEpochDate * kMicrosecondsPerDay) / 1e6);
        }
        return convert_to_float(extract_from_timestamp<kType>(name, timestamp, context));
      });
  add_function(
      "date_trunc", kType, [](std::string_view name, int64_t timestamp, FunctionContext& context) {
        return truncate_timestamp(name, timestamp, kType,
                                  kType == kTimestamptz ? context.time_zone : absl::UTCTimeZone());
      });
}

template <TypeId kType>
void add_time_functions(RegistryBuilder& builder) {
  builder.add_function("extract", {kText, kType}, kNumeric, kFunction<extract_from_time<kType>>);
  builder.add_function("date_part", {kText, kType}, kFloat8,
                       [](std::string_view name, int64_t time) {
                         return convert_to_float(extract_from_time<kType>(name, time));
                       });
}

}  // namespace

void register_datetime_field_functions(RegistryBuilder& builder) {
  add_time_functions<kTime>(builder);
  add_time_functions<kTimetz>(builder);
  add_timestamp_functions<kTimestamp>(builder);
  add_timestamp_functions<kTimestamptz>(builder);
  builder.add_function("date_trunc", {kText, kTimestamptz, kText}, kTimestamptz,
                       [](std::string_view name, int64_t timestamp, std::string_view zone_name) {
                         if (!is_finite_timestamp(timestamp)) return timestamp;
                         return truncate_timestamp(name, timestamp, kTimestamptz,
                                                   resolve_time_zone_argument(zone_name));
                       });
  builder.add_function("extract", {kText, kDate}, kNumeric, kFunction<extract_from_date>);
  builder.add_function("date_part", {kText, kDate}, kFloat8,
                       [](std::string_view name, int64_t date, FunctionContext& context) {
                         return convert_to_float(extract_from_timestamp<kTimestamp>(
                             name, convert_datetime(date, kDate, kTimestamp, {}), context));
                       });
  builder.add_function("extract", {kText, kInterval}, kNumeric, kFunction<extract_from_interval>);
  builder.add_function("date_part", {kText, kInterval}, kFloat8,
                       [](std::string_view name, Interval interval) {
                         return convert_to_float(extract_from_interval(name, interval));
                       });
  builder.add_function("date_trunc", {kText, kInterval}, kInterval,
                       [](std::string_view name, Interval interval) {
                         return truncate_interval(interval, parse_truncation_unit(name, kInterval));
                       });
}

}  // namespace tessera
