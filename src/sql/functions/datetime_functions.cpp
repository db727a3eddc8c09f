#include <algorithm>
#include <cmath>

#include "common/sql_error.h"
#include "runtime/event_loop.h"
#include "sql/functions/datetime_conversions.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"
#include "types/interval.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

using enum TypeId;

int64_t add_days(int64_t date, int64_t day_count) {
  return is_finite_date(date) ? check_date_range(date + day_count) : date;
}

int64_t subtract_dates(int64_t left, int64_t right) {
  if (!is_finite_date(left) || !is_finite_date(right)) {
    throw SqlError(SqlState::kDatetimeFieldOverflow, "cannot subtract infinite dates");
  }
  return left - right;
}

Interval subtract_timestamps(int64_t left, int64_t right) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right)) {
    throw SqlError(SqlState::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
  }
  const int64_t difference = make_interval(0, 0, Int128{left} - right).microseconds;
  return make_interval(0, difference / kMicrosecondsPerDay, difference % kMicrosecondsPerDay);
}

Interval negate_interval(Interval interval) { return subtract_intervals({}, interval); }

template <TypeId kType>
int64_t add_interval(int64_t datetime, Interval interval, FunctionContext& context) {
  if (kType == kTimestamptz)
    return add_interval_to_timestamp(datetime, interval, context.time_zone);
  return add_interval_to_timestamp(convert_datetime(datetime, kType, kTimestamp, {}), interval, {});
}

template <TypeId kType>
void add_interval_operators(RegistryBuilder& builder) {
  const TypeId result_type = kType == kDate ? kTimestamp : kType;
  const auto add_operator = [&](std::string_view symbol, TypeId left, TypeId right, auto callable) {
    builder.add_function(symbol, {left, right}, result_type, callable).volatility =
        kType == kTimestamptz ? Volatility::kStable : Volatility::kImmutable;
  };
  add_operator("+", kType, kInterval, kFunction<add_interval<kType>>);
  add_operator("+", kInterval, kType,
               [](Interval interval, int64_t datetime, FunctionContext& context) {
                 return add_interval<kType>(datetime, interval, context);
               });
  add_operator("-", kType, kInterval,
               [](int64_t datetime, Interval interval, FunctionContext& context) {
                 return add_interval<kType>(datetime, negate_interval(interval), context);
               });
}

// AT TIME ZONE.
template <TypeId kSource, TypeId kTarget>
void add_time_zone_functions(RegistryBuilder& builder) {
  builder.add_function(
      "timezone", {kText, kSource}, kTarget, [](std::string_view name, int64_t timestamp) {
        if (!is_finite_timestamp(timestamp)) return timestamp;
        return convert_datetime(timestamp, kSource, kTarget, resolve_time_zone_argument(name));
      });
  builder.add_function(
      "timezone", {kInterval, kSource}, kTarget, [](Interval offset, int64_t timestamp) {
        if (!is_finite_timestamp(timestamp)) return timestamp;
        const Int128 microseconds = get_offset_microseconds(offset);
        return check_timestamp_range(timestamp +
                                     (kTarget == kTimestamp ? microseconds : -microseconds));
      });
}

int64_t convert_unix_seconds(double seconds) {
  if (std::isnan(seconds))
    throw SqlError(SqlState::kDatetimeFieldOverflow, "timestamp cannot be NaN");
  if (std::isinf(seconds)) return seconds < 0 ? kNegativeInfiniteTimestamp : kInfiniteTimestamp;
  const double microseconds = std::rint((seconds + kUnixEpochDate * kSecondsPerDay) * 1e6);
  return check_timestamp_range(static_cast<Int128>(std::clamp(microseconds, -0x1p64, 0x1p64)));
}

template <TypeId kTarget>
int64_t convert_compared_date(int64_t date, FunctionContext& context) {
  if (!is_finite_date(date)) return convert_datetime(date, kDate, kTarget, context.time_zone);
  const Int128 local = Int128{date} * kMicrosecondsPerDay;
  if (!is_timestamp_in_range(local)) return kInfiniteTimestamp - 1;
  return static_cast<int64_t>(
      kTarget == kTimestamp ? local : convert_local_to_utc(local, context.time_zone));
}

template <TypeId kTarget>
Value convert_compared_dates(const Value& dates, FunctionContext& context) {
  return transform_array(dates, [&](const Value& date) {
    if (date.is_null()) return date;
    return Value::from_integer(convert_compared_date<kTarget>(date.get_integer(), context));
  });
}

}  // namespace

void register_datetime_functions(RegistryBuilder& builder) {
  builder.add_function(kDatesAsTimestamps, {get_array_type(kDate)}, get_array_type(kTimestamp),
                       kFunction<convert_compared_dates<kTimestamp>>);
  builder.add_stable_function(kDatesAsTimestamptzs, {get_array_type(kDate)},
                              get_array_type(kTimestamptz),
                              kFunction<convert_compared_dates<kTimestamptz>>);
  builder.add_function(kDateAsTimestamp, {kDate}, kTimestamp,
                       kFunction<convert_compared_date<kTimestamp>>);
  builder.add_stable_function(kDateAsTimestamptz, {kDate}, kTimestamptz,
                              kFunction<convert_compared_date<kTimestamptz>>);
  builder.add_stable_function("now", {}, kTimestamptz, [](FunctionContext& context) {
    return context.transaction_timestamp;
  });
  builder.add_alias("transaction_timestamp", "now");
  builder.add_stable_function("statement_timestamp", {}, kTimestamptz,
                              [](FunctionContext& context) { return context.statement_timestamp; });
  builder
      .add_function("clock_timestamp", {}, kTimestamptz,
                    [](FunctionContext& context) {
                      if (context.event_loop == nullptr) return context.statement_timestamp;
                      return convert_unix_nanoseconds_to_timestamp(
                          static_cast<int64_t>(context.event_loop->get_wall_time()));
                    })
      .volatility = Volatility::kVolatile;

  builder.add_function("+", {kDate, kInt4}, kDate, kFunction<add_days>);
  builder.add_function("+", {kInt4, kDate}, kDate,
                       [](int64_t day_count, int64_t date) { return add_days(date, day_count); });
  builder.add_function("-", {kDate, kInt4}, kDate,
                       [](int64_t date, int64_t day_count) { return add_days(date, -day_count); });
  builder.add_function("-", {kDate, kDate}, kInt4, kFunction<subtract_dates>);
  builder.add_function("isfinite", {kDate}, kBool, kFunction<is_finite_date>);
  builder.add_function("isfinite", {kInterval}, kBool, [] { return true; });
  for (const TypeId type : {kTimestamp, kTimestamptz}) {
    builder.add_function("-", {type, type}, kInterval, kFunction<subtract_timestamps>);
    builder.add_function("isfinite", {type}, kBool, kFunction<is_finite_timestamp>);
  }
  add_interval_operators<kDate>(builder);
  add_interval_operators<kTimestamp>(builder);
  add_interval_operators<kTimestamptz>(builder);

  builder.add_function("+", {kInterval, kInterval}, kInterval, kFunction<add_intervals>);
  builder.add_function("-", {kInterval, kInterval}, kInterval, kFunction<subtract_intervals>);
  builder.add_function("-", {kInterval}, kInterval, kFunction<negate_interval>);
  builder.add_function("*", {kInterval, kFloat8}, kInterval, kFunction<multiply_interval>);
  builder.add_function("*", {kFloat8, kInterval}, kInterval, [](double factor, Interval interval) {
    return multiply_interval(interval, factor);
  });
  builder.add_function("/", {kInterval, kFloat8}, kInterval, kFunction<divide_interval>);

  add_time_zone_functions<kTimestamp, kTimestamptz>(builder);
  add_time_zone_functions<kTimestamptz, kTimestamp>(builder);
  builder.add_function("to_timestamp", {kFloat8}, kTimestamptz, kFunction<convert_unix_seconds>);
  builder.add_function("date", {kDate}, kDate, [](int64_t date) { return date; });
  builder.add_stable_function("date", {kText}, kDate,
                              [](std::string_view text, FunctionContext& context) {
                                return parse_datetime_text(text, kDate, context);
                              });
  builder.add_function("date", {kTimestamp}, kDate, [](int64_t timestamp) {
    return convert_datetime(timestamp, kTimestamp, kDate, {});
  });
  builder.add_stable_function(
      "date", {kTimestamptz}, kDate, [](int64_t timestamp, FunctionContext& context) {
        return convert_datetime(timestamp, kTimestamptz, kDate, context.time_zone);
      });
}

}  // namespace tessera
