// Comparisons with PostgreSQL's results are in tests/unit/functions/postgresql_cases.tsv.
#include "types/value_io.h"

#include <gtest/gtest.h>

#include "types/time_zone.h"
#include "types/typmod.h"
#include "unit/types/capture_sqlstate.h"
#include "unit/types/value_generators.h"

namespace tessera {
namespace {

using enum TypeId;
using namespace std::string_literals;

DataType make_type(std::string_view name, std::vector<int32_t> modifiers) {
  return resolve_type_name(name, modifiers);
}

TEST(Value, AppendingLeavesCopiesUnchanged) {
  Value value = Value::from_string("");
  std::vector<std::pair<Value, std::string>> copies;
  std::string expected_text;
  for (int index = 0; index < 100; ++index) {
    if (index % 7 == 0) copies.emplace_back(value, expected_text);
    value.append_string(std::to_string(index));
    expected_text += std::to_string(index);
    ASSERT_EQ(value, Value::from_string(expected_text));
  }
  for (const auto& [copy, text] : copies) EXPECT_EQ(copy.get_string(), text);
}

TEST(ValueIo, AcceptsOnlyJsonPathsThatItCanReadAgain) {
  int accepted_count = 0;
  for (std::string text = "1"; text.size() < 1000; text += "+1") {
    Value value;
    try {
      value = parse_text_value(text, kJsonPath, {});
    } catch (const SqlError& error) {
      EXPECT_EQ(error.sqlstate, SqlState::kStatementTooComplex);
      continue;
    }
    ++accepted_count;
    EXPECT_EQ(parse_text_value(value.get_string(), kJsonPath, {}), value);
  }
  EXPECT_GT(accepted_count, 30);
}

TEST(ValueIo, RoundTripsTextAndBinary) {
  const FormatContext context{parse_time_zone_setting("America/St_Johns").time_zone};
  EXPECT_TRUE(check_property([&] {
    const TypeId type = generate_type();
    const Value value = generate_value(type);
    RC_ASSERT(parse_text_value(format_value(value, type, context), type, context) == value);
    std::string bytes;
    append_binary_value(value, type, bytes);
    RC_ASSERT(parse_binary_value(bytes, type) == value);
  }));
}

TEST(ValueIo, AppliesTypmodAsAssignment) {
  const std::tuple<DataType, std::string, std::string> test_cases[] = {
      {make_type("varchar", {2}), "é€   ", "é€"},
      {make_type("bpchar", {3}), "é", "é  "},
      {make_type("numeric", {5, 2}), "-1.005", "-1.01"},
      {make_type("timestamp", {0}), "2024-12-31 23:59:59.5", "2025-01-01 00:00:00"},
      {make_type("interval", {kIntervalDayField}), "2.5", "2 days"},
      {make_type("interval", {kIntervalAllFields, 1}), "1.25", "00:00:01.3"},
  };
  for (const auto& [type, text, expected_text] : test_cases) {
    EXPECT_EQ(format_value(parse_text_value(text, type, {}), type.id), expected_text);
  }
}

TEST(ValueIo, RejectsInvalidText) {
  const std::tuple<DataType, std::string, std::string> test_cases[] = {
      {kText, "a\0b"s, "22021"},
      {kText, "\xC0\x80", "22021"},
      {kText, "\xED\xA0\x80", "22021"},
      {kText, "\xF4\x90\x80\x80", "22021"},
      {kInt4, "1\xE2\x82", "22021"},
      {make_type("varchar", {2}), "abc", "22001"},
      {make_type("numeric", {5, 2}), "999.995", "22003"},
      {kNumeric, std::string(131073, '9'), "22003"},
      {kNumeric, "1e-16384", "22003"},
      {kTimestamptz, "2024-01-01 00:00 a/../../etc/passwd", "22023"},
  };
  for (const auto& [type, text, expected_sqlstate] : test_cases) {
    EXPECT_EQ(capture_sqlstate([&] { parse_text_value(text, type, {}); }), expected_sqlstate);
  }
}

TEST(ValueIo, RejectsInvalidBinary) {
  const std::tuple<TypeId, std::string, std::string> test_cases[] = {
      {kInt4, "abc", "08P01"},
      {kInt4, "abcde", "22P03"},
      {kText, "\xFF", "22021"},
      {kDate, "\x7F\xFF\xFF\xFE", "22008"},
      {kNumeric, "\0\1\0\0\0\0\0\0\x27\x10"s, "22P03"},
  };
  for (const auto& [type, bytes, expected_sqlstate] : test_cases) {
    EXPECT_EQ(capture_sqlstate([&] { parse_binary_value(bytes, type); }), expected_sqlstate);
  }
}

TEST(ValueIo, ReadsRelativeDatesInTheSessionTimeZone) {
  const FormatContext context{parse_time_zone_setting("America/Chicago").time_zone, 0};
  EXPECT_EQ(format_value(parse_text_value("today", kDate, context), kDate), "1999-12-31");
  EXPECT_EQ(format_value(parse_text_value("tomorrow 10:00", kTimestamptz, context), kTimestamptz),
            "2000-01-01 16:00:00+00");
}

TEST(TimeZone, ParsesSettings) {
  const std::tuple<std::string, std::string, std::string> test_cases[] = {
      {"utc", "UTC", "2000-01-01 00:00:00+00"},
      {"europe/berlin", "Europe/Berlin", "2000-01-01 01:00:00+01"},
      {"-7", "<-07>+07", "1999-12-31 17:00:00-07"},
      {"GMT-05:30", "GMT-05:30", "2000-01-01 05:30:00+05:30"},
      {"INTERVAL '+05:30'", "<+05:30>-05:30", "2000-01-01 05:30:00+05:30"},
      {"<+05:30>-05:30", "<+05:30>-05:30", "2000-01-01 05:30:00+05:30"},
  };
  for (const auto& [text, expected_name, expected_output] : test_cases) {
    const TimeZoneSetting setting = parse_time_zone_setting(text);
    EXPECT_EQ(setting.name, expected_name);
    const FormatContext context{load_time_zone(setting.time_zone.name())};
    EXPECT_EQ(format_value(Value::from_integer(0), kTimestamptz, context), expected_output);
  }
  for (const std::string text : {"", "Mars/Olympus", "/etc/localtime", "nan", "1e9"}) {
    EXPECT_EQ(capture_sqlstate([&] { parse_time_zone_setting(text); }), "22023") << text;
  }
}

TEST(DataType, ResolvesAndFormatsNames) {
  EXPECT_EQ(format_type_name(make_type("numeric", {4, -2})), "numeric(4,-2)");
  EXPECT_EQ(format_type_name(make_type("timestamptz", {3})), "timestamp(3) with time zone");
  EXPECT_EQ(make_type("varchar", {10}).typmod, 14);
  EXPECT_EQ(capture_sqlstate([] { make_type("varchar", {0}); }), "22023");
  EXPECT_EQ(capture_sqlstate([] { make_type("text", {1}); }), "42601");
  EXPECT_EQ(capture_sqlstate([] { make_type("xml", {}); }), "0A000");
  EXPECT_EQ(capture_sqlstate([] { make_type("misspelled", {}); }), "42704");
}

}  // namespace
}  // namespace tessera
