#pragma once

#include <cstdint>

// PostgreSQL's encodings of type modifiers, which clients decode from RowDescription.
namespace tessera {

// Added to the length of varchar(n) and char(n), and to a numeric's precision and scale.
inline constexpr int32_t kTypmodOffset = 4;
inline constexpr int kMaxSecondsPrecision = 6;

constexpr int32_t make_numeric_typmod(int precision, int scale) {
  return ((precision << 16) | (scale & 0x7FF)) + kTypmodOffset;
}
constexpr int get_typmod_precision(int32_t typmod) { return (typmod - kTypmodOffset) >> 16; }
// The scale is an 11-bit signed number.
constexpr int get_typmod_scale(int32_t typmod) {
  return (((typmod - kTypmodOffset) & 0x7FF) ^ 0x400) - 0x400;
}

// An interval's typmod has a mask of these fields in bits 16 to 30, and the precision below.
inline constexpr int kIntervalMonthField = 1 << 1;
inline constexpr int kIntervalYearField = 1 << 2;
inline constexpr int kIntervalDayField = 1 << 3;
inline constexpr int kIntervalHourField = 1 << 10;
inline constexpr int kIntervalMinuteField = 1 << 11;
inline constexpr int kIntervalSecondField = 1 << 12;
inline constexpr int kIntervalAllFields = 0x7FFF;
inline constexpr int kIntervalFullPrecision = 0xFFFF;

constexpr int get_interval_fields(int32_t typmod) { return (typmod >> 16) & kIntervalAllFields; }
constexpr int get_interval_precision(int32_t typmod) { return typmod & kIntervalFullPrecision; }

}  // namespace tessera
