#include <algorithm>
#include <cmath>

#include "common/sql_error.h"
#include "sql/functions/datetime_conversions.h"
#include "sql/functions/registry_builder.h"
#include "types/interval.h"
#include "types/text_scanning.h"

// age, date_bin, justify_*, make_* and OVERLAPS.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

[[noreturn]] void throw_out_of_range(std::string_view subject) {
  throw SqlError(SqlState::kDatetimeFieldOverflow, "{} out of range", subject);
}

// Subtracts the local times field by field. A borrowed month is that of the earlier timestamp.
Interval compute_age(int64_t left, int64_t right, absl::TimeZone time_zone) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right)) throw_out_of_range("timestamp");
  const int sign = left < right ? -1 : 1;
  const int64_t later = convert_utc_to_local(std::max(left, right), time_zone);
  const int64_t earlier = convert_utc_to_local(std::min(left, right), time_zone);
  const absl::CivilDay later_day = convert_date_to_civil(get_timestamp_date(later));
  const absl::CivilDay earlier_day = convert_date_to_civil(get_timestamp_date(earlier));
  const absl::CivilMonth earlier_month(earlier_day);
  const int64_t time_difference = get_time_of_day(later) - get_time_of_day(earlier);
  int64_t months = absl::CivilMonth(later_day) - earlier_month;
  int64_t days = later_day.day() - earlier_day.day() - (time_difference < 0);
  if (days < 0) {
    days += absl::CivilDay(earlier_month + 1) - absl::CivilDay(earlier_month);
    --months;
  }
  return make_interval(Int128{sign} * months, Int128{sign} * days,
                       Int128{sign} * get_time_of_day(time_difference));
}

template <TypeId kType>
void add_age_functions(RegistryBuilder& builder) {
  builder
      .add_function("age", {kType, kType}, kInterval,
                    [](int64_t left, int64_t right, FunctionContext& context) {
                      return compute_age(
                          left, right,
                          kType == kTimestamptz ? context.time_zone : absl::UTCTimeZone());
                    })
      .volatility = kType == kTimestamptz ? Volatility::kStable : Volatility::kImmutable;
  builder.add_stable_function(
      "age", {kType}, kInterval, [](int64_t timestamp, FunctionContext& context) {
        const int64_t today =
            convert_datetime(context.transaction_timestamp, kTimestamptz, kDate, context.time_zone);
        return compute_age(convert_datetime(today, kDate, kType, context.time_zone), timestamp,
                           kType == kTimestamptz ? context.time_zone : absl::UTCTimeZone());
      });
}

int64_t bin_timestamp(Interval stride, int64_t timestamp, int64_t origin) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (!is_finite_timestamp(origin)) throw_out_of_range("origin");
  if (stride.months != 0) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "timestamps cannot be binned into intervals containing months or years");
  }
  const Int128 length = get_interval_span(stride);
  if (length > INT64_MAX) throw_out_of_range("interval");
  if (length <= 0)
    throw SqlError(SqlState::kDatetimeFieldOverflow, "stride must be greater than zero");
  const Int128 distance = Int128{timestamp} - origin;
  if (distance > INT64_MAX || distance < INT64_MIN) throw_out_of_range("interval");
  return check_timestamp_range(origin + divide_floor(distance, length) * length);
}

Interval justify_hours(Interval interval) {
  const Int128 span = get_interval_span({interval.microseconds, interval.days});
  return make_interval(interval.months, span / kMicrosecondsPerDay, span % kMicrosecondsPerDay);
}

Interval justify_days(Interval interval) {
  const int64_t days = int64_t{interval.months} * kDaysPerMonth + interval.days;
  return make_interval(days / kDaysPerMonth, days % kDaysPerMonth, interval.microseconds);
}

Interval justify_interval(Interval interval) {
  const Int128 span = get_interval_span(interval);
  const Int128 days = span / kMicrosecondsPerDay;
  return make_interval(days / kDaysPerMonth, days % kDaysPerMonth, span % kMicrosecondsPerDay);
}

// The arguments are the year, month, day, hour, minute and second.
int64_t make_timestamp(Values fields, absl::TimeZone time_zone) {
  const int64_t date =
      make_date(fields[0].get_integer(), fields[1].get_integer(), fields[2].get_integer());
  const int64_t time =
      make_time(fields[3].get_integer(), fields[4].get_integer(), fields[5].get_float());
  return check_timestamp_range(
      convert_local_to_utc(Int128{date} * kMicrosecondsPerDay + time, time_zone));
}

// Unlike in AT TIME ZONE, a signed number is east of UTC.
int64_t make_timestamp_in_zone(Values fields, FunctionContext& context) {
  const std::string_view zone = fields.back().get_string();
  if (starts_with_digit(zone)) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "invalid input syntax for type numeric time zone: \"{}\"", zone);
  }
  if (!zone.starts_with('+') && !zone.starts_with('-'))
    return make_timestamp(fields, resolve_time_zone_argument(zone));
  return check_timestamp_range(
      Int128{make_timestamp(fields, {})} +
      parse_datetime_text(fmt::format("2000-01-01 00:00 {}", zone), kTimestamptz, context));
}

Interval make_interval_from_fields(int64_t years, int64_t months, int64_t weeks, int64_t days,
                                   int64_t hours, int64_t minutes, double seconds) {
  if (!(std::abs(seconds) < 0x1p63)) throw_out_of_range("interval");
  return make_interval(Int128{years} * 12 + months, Int128{weeks} * 7 + days,
                       (Int128{hours} * 60 + minutes) * kMicrosecondsPerMinute +
                           static_cast<Int128>(std::rint(seconds * 1e6)));
}

// A period with one NULL end starts at the other.
Value test_overlap(const Value& first_start, const Value& first_end, const Value& second_start,
                   const Value& second_end) {
  const auto is_earlier = [](const Value& left, const Value& right) {
    return !left.is_null() && (right.is_null() || left.get_integer() < right.get_integer());
  };
  auto earlier = std::minmax(first_start, first_end, is_earlier);
  auto later = std::minmax(second_start, second_end, is_earlier);
  if (earlier.first.is_null() || later.first.is_null()) return {};
  const bool is_swapped = is_earlier(later.first, earlier.first);
  const auto& [start, end] = is_swapped ? later : earlier;
  const auto& [next_start, next_end] = is_swapped ? earlier : later;
  if (start != next_start && !end.is_null() && is_earlier(next_start, end))
    return Value::from_bool(true);
  return end.is_null() || next_end.is_null() ? Value() : Value::from_bool(start == next_start);
}

// Either end can be an interval after its start.
template <TypeId kType>
Value test_overlap_with_lengths(Values arguments, FunctionContext& context) {
  const auto compute_end = [&](const Value& start, const Value& end) -> Value {
    if (end.get_kind() != ValueKind::kInterval) return end;
    if (start.is_null()) return {};
    const int64_t time = start.get_integer();
    return Value::from_integer(
        kType == kTime
            ? get_time_of_day(time + end.get_interval().microseconds % kMicrosecondsPerDay)
            : add_interval_to_timestamp(
                  time, end.get_interval(),
                  kType == kTimestamptz ? context.time_zone : absl::UTCTimeZone()));
  };
  return test_overlap(arguments[0], compute_end(arguments[0], arguments[1]), arguments[2],
                      compute_end(arguments[2], arguments[3]));
}

template <TypeId kType>
void add_overlap_functions(RegistryBuilder& builder) {
  for (const TypeId first_end : {kType, kInterval}) {
    for (const TypeId second_end : {kType, kInterval}) {
      builder
          .add_lenient_function("overlaps", {kType, first_end, kType, second_end}, kBool,
                                kFunction<test_overlap_with_lengths<kType>>)
          .volatility = kType == kTimestamptz ? Volatility::kStable : Volatility::kImmutable;
    }
  }
}

}  // namespace

void register_calendar_functions(RegistryBuilder& builder) {
  add_age_functions<kTimestamp>(builder);
  add_age_functions<kTimestamptz>(builder);
  for (const TypeId type : {kTimestamp, kTimestamptz}) {
    builder.add_function("date_bin", {kInterval, type, type}, type, kFunction<bin_timestamp>);
  }
  builder.add_function("justify_hours", {kInterval}, kInterval, kFunction<justify_hours>);
  builder.add_function("justify_days", {kInterval}, kInterval, kFunction<justify_days>);
  builder.add_function("justify_interval", {kInterval}, kInterval, kFunction<justify_interval>);

  builder.add_function("make_date", {kInt4, kInt4, kInt4}, kDate, kFunction<make_date>)
      .argument_names = {"year", "month", "day"};
  builder.add_function("make_time", {kInt4, kInt4, kFloat8}, kTime, kFunction<make_time>)
      .argument_names = {"hour", "min", "sec"};
  std::vector fields = {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8};
  builder
      .add_function("make_timestamp", fields, kTimestamp,
                    [](Values values) { return make_timestamp(values, {}); })
      .argument_names = {"year", "month", "mday", "hour", "min", "sec"};
  builder.add_stable_function("make_timestamptz", fields, kTimestamptz,
                              [](Values values, FunctionContext& context) {
                                return make_timestamp(values, context.time_zone);
                              });
  fields.push_back(kText);
  builder.add_stable_function("make_timestamptz", fields, kTimestamptz,
                              kFunction<make_timestamp_in_zone>);
  Row zeros(6, Value::from_integer(0));
  zeros.push_back(Value::from_float(0));
  builder
      .add_function("make_interval", {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kInterval,
                    kFunction<make_interval_from_fields>)
      .set_parameters({"years", "months", "weeks", "days", "hours", "mins", "secs"},
                      std::move(zeros));

  add_overlap_functions<kTime>(builder);
  add_overlap_functions<kTimestamp>(builder);
  add_overlap_functions<kTimestamptz>(builder);
  builder.add_lenient_function("overlaps", std::vector(4, kTimetz), kBool, kFunction<test_overlap>);
}

}  // namespace tessera
