#include <cmath>

#include "common/sql_error.h"
#include "sql/functions/datetime_conversions.h"
#include "sql/functions/registry_builder.h"
#include "types/interval.h"
#include "types/time_of_day.h"

// The operators and functions of time and timetz.
namespace tessera {
namespace {

using enum TypeId;

int64_t shift_time(int64_t time, Int128 microseconds) {
  return get_time_of_day(static_cast<int64_t>((time + microseconds) % kMicrosecondsPerDay));
}

template <TypeId kType, int kSign>
int64_t add_interval(int64_t time, Interval interval) {
  const Int128 microseconds = Int128{interval.microseconds} * kSign;
  if (kType == kTime) return shift_time(time, microseconds);
  const auto [local_time, offset] = unpack_timetz(time);
  return pack_timetz({shift_time(local_time, microseconds), offset});
}

template <TypeId kType>
int64_t combine_with_date(int64_t date, int64_t time) {
  const int64_t midnight = convert_datetime(date, kDate, kTimestamp, {});
  if (!is_finite_timestamp(midnight)) return midnight;
  return check_timestamp_range(Int128{midnight} +
                               (kType == kTime ? time : time >> kTimetzOffsetBitCount));
}

int64_t change_offset(int64_t timetz, int64_t offset) {
  if (std::abs(offset) > kSecondsPerDay) {
    throw SqlError(SqlState::kInvalidTimeZoneDisplacementValue,
                   "time zone displacement out of range");
  }
  return pack_timetz(
      {shift_time(timetz >> kTimetzOffsetBitCount, Int128{offset} * kMicrosecondsPerSecond),
       static_cast<int>(offset)});
}

template <TypeId kType>
void add_operators(RegistryBuilder& builder, TypeId timestamp_type) {
  builder.add_function("+", {kType, kInterval}, kType, kFunction<add_interval<kType, 1>>);
  builder.add_function("+", {kInterval, kType}, kType, [](Interval interval, int64_t time) {
    return add_interval<kType, 1>(time, interval);
  });
  builder.add_function("-", {kType, kInterval}, kType, kFunction<add_interval<kType, -1>>);
  builder.add_function("+", {kDate, kType}, timestamp_type, kFunction<combine_with_date<kType>>);
  builder.add_function("+", {kType, kDate}, timestamp_type, [](int64_t time, int64_t date) {
    return combine_with_date<kType>(date, time);
  });
}

}  // namespace

void register_time_functions(RegistryBuilder& builder) {
  add_operators<kTime>(builder, kTimestamp);
  add_operators<kTimetz>(builder, kTimestamptz);
  builder.add_function("-", {kTime, kTime}, kInterval,
                       [](int64_t left, int64_t right) { return Interval{left - right}; });
  builder.add_stable_function("timezone", {kText, kTimetz}, kTimetz,
                              [](std::string_view name, int64_t timetz, FunctionContext& context) {
                                return change_offset(
                                    timetz, get_utc_offset(context.transaction_timestamp,
                                                           resolve_time_zone_argument(name)));
                              });
  builder.add_function(
      "timezone", {kInterval, kTimetz}, kTimetz, [](Interval offset, int64_t timetz) {
        return change_offset(timetz, get_offset_microseconds(offset) / kMicrosecondsPerSecond);
      });
}

}  // namespace tessera
