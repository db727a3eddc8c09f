#include "sql/functions/registry.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "sql/functions/casts.h"
#include "sql/functions/resolution.h"
#include "unit/types/capture_sqlstate.h"

namespace tessera {
namespace {

using enum TypeId;

Value call_function(std::string_view signature, const Row& arguments,
                    FunctionContext context = {}) {
  return find_function_by_signature(signature)->implementation(arguments, context);
}

TEST(Registry, FindsEntriesBySignature) {
  const ScalarFunction* function = resolve_operator("<=", kInt8, kInt4).scalar;
  EXPECT_EQ(function->signature, "<=(int8,int4)");
  EXPECT_EQ(function->comparison, ComparisonKind::kLessOrEqual);
  EXPECT_EQ(find_function_by_signature(function->signature), function);
  EXPECT_EQ(find_aggregate_by_signature("count()"), resolve_function("count", {}).aggregate);
  EXPECT_EQ(find_function_by_signature("<=(int8"), nullptr);
}

TEST(Registry, MarksDependenceOnTheContext) {
  EXPECT_EQ(resolve_operator("+", kTimestamptz, kInterval).scalar->volatility, Volatility::kStable);
  EXPECT_EQ(resolve_function("random", {}).scalar->volatility, Volatility::kVolatile);
  for (const auto& [source, target] :
       {std::pair(kUnknown, kTimestamptz), {kTimestamptz, kDate}, {kTimestamptz, kText}}) {
    EXPECT_EQ(find_cast(source, target, CastContext::kExplicit)->volatility, Volatility::kStable);
  }
}

TEST(Resolution, DistinguishesUnsupportedFromUndefinedFunctions) {
  EXPECT_EQ(capture_sqlstate([] { resolve_function("ts_stat", {}); }), "0A000");
  EXPECT_EQ(capture_sqlstate([] { resolve_function("misspelled", {}); }), "42883");
}

TEST(Resolution, SelectsAmongExternalOverloads) {
  const std::vector<TypeId> candidates[] = {{kInt4, kInt4}, {kInt8, kInt8}, {kNumeric, kNumeric}};
  EXPECT_EQ(select_overload("f", candidates, std::vector{kInt4, kInt8}), 1U);
  EXPECT_EQ(select_overload("f", candidates, std::vector{kInt4, kUnknown}), 0U);
  EXPECT_EQ(
      capture_sqlstate([&] { select_overload("f", candidates, std::vector{kUnknown, kUnknown}); }),
      "42725");
}

TEST(Casts, RespectTheirContext) {
  EXPECT_TRUE(find_cast(kInt4, kInt8, CastContext::kImplicit)->is_identity());
  EXPECT_FALSE(find_cast(kInt8, kInt4, CastContext::kImplicit));
  EXPECT_TRUE(find_cast(kInt8, kText, CastContext::kAssignment));
  EXPECT_FALSE(find_cast(kText, kInt8, CastContext::kAssignment));
  const Cast cast =
      *find_cast(kText, resolve_type_name("varchar", std::vector{1}), CastContext::kAssignment);
  EXPECT_EQ(capture_sqlstate([&] { apply_cast(cast, Value::from_string("ab"), {}); }), "22001");
}

TEST(Casts, ConvertRoutingValuesExactly) {
  const std::tuple<TypeId, std::string, TypeId, std::optional<Value>> test_cases[] = {
      {kNumeric, "7.000", kInt8, Value::from_integer(7)},
      {kNumeric, "7.4", kInt8, std::nullopt},
      {kNumeric, "NaN", kInt8, std::nullopt},
      {kNumeric, "9223372036854775808", kInt8, std::nullopt},
      {kNumeric, "-9223372036854775808", kInt8, Value::from_integer(INT64_MIN)},
      {kInt8, "4294967303", kInt4, std::nullopt},
      {kInt2, "-7", kNumeric, Value::from_numeric(-7)},
      {kText, "a", kVarchar, Value::from_string("a")},
  };
  for (const auto& [type, text, column_type, expected_value] : test_cases) {
    ASSERT_TRUE(can_convert_exactly(type, column_type));
    EXPECT_EQ(convert_value_exactly(parse_text_value(text, type, {}), type, column_type),
              expected_value)
        << text;
  }
  EXPECT_FALSE(can_convert_exactly(kFloat8, kInt8));
}

TEST(Functions, RefuseResultsAboveTheSizeLimit) {
  const Value text = Value::from_string(std::string(100'000, 'a'));
  const Value count = Value::from_integer(INT32_MAX);
  const std::pair<std::string, Row> test_cases[] = {
      {"repeat(text,int4)", {text, count}},
      {"lpad(text,int4)", {text, count}},
      {"replace(text,text,text)", {text, Value::from_string("a"), text}},
  };
  for (const auto& [signature, arguments] : test_cases) {
    EXPECT_EQ(capture_sqlstate([&] { call_function(signature, arguments); }), "54000");
  }
}

TEST(Functions, RejectRegularExpressionsThatCannotBeMatchedExactly) {
  const std::pair<std::string, std::string> test_cases[] = {{"(a)\\1", "0A000"},
                                                            {"a(?=b)", "0A000"},
                                                            {"\\ya", "0A000"},
                                                            {"(a", "2201B"},
                                                            {"\\pL", "2201B"}};
  for (const auto& [pattern, expected_sqlstate] : test_cases) {
    const Row arguments = {Value::from_string("aa"), Value::from_string(pattern)};
    EXPECT_EQ(capture_sqlstate([&] { call_function("~(text,text)", arguments); }),
              expected_sqlstate);
  }
}

TEST(Functions, GenerateUuidsIndependentlyOfTheSeed) {
  std::set<std::string> uuids;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    FunctionContext context;
    context.random_state[seed % 2] = seed;
    const Value uuid = call_function("gen_random_uuid()", {}, context);
    EXPECT_NE(call_function("gen_random_uuid()", {}, context), uuid);
    EXPECT_THAT(format_value(uuid, kUuid), testing::MatchesRegex(".{14}4.{4}[89ab].{16}"));
    uuids.insert(format_value(uuid, kUuid));
  }
  EXPECT_EQ(uuids.size(), 100U);
}

TEST(Aggregates, CombineFloatVariances) {
  const AggregateFunction& aggregate = *find_aggregate_by_signature("var_samp(float8)");
  Row states[] = {aggregate.initial_state, aggregate.initial_state};
  for (const double number : {4, 7, 13, 16}) {
    aggregate.accumulate(states[number > 10], Row{Value::from_float(1e9 + number)});
  }
  aggregate.combine(states[0], states[1]);
  EXPECT_DOUBLE_EQ(aggregate.finalize(states[0]).get_float(), 30);
}

}  // namespace
}  // namespace tessera
