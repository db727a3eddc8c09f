#include <gmock/gmock.h>

#include "sql/executor/explain.h"
#include "sql/fragment/fragment.pb.h"
#include "sql/fragment/fragment_codec.h"
#include "sql/functions/prefilter.h"
#include "sql/functions/registry.h"
#include "sql/plan/evaluator.h"
#include "types/time_zone.h"
#include "unit/executor/executor_fixture.h"

namespace tessera {
namespace {

using testing::ElementsAre;

class ExpressionTest : public ExecutorTest {
 protected:
  // Defines record(bigint), which is volatile, and lookup(bigint), which is stable. Both record
  // their argument and return it.
  ExpressionTest() {
    for (const Volatility volatility : {Volatility::kVolatile, Volatility::kStable}) {
      SessionFunctionDefinition& function = catalog_.session_functions.emplace_back();
      function.name = volatility == Volatility::kVolatile ? "record" : "lookup";
      function.argument_types = {TypeId::kInt8};
      function.result_type = TypeId::kInt8;
      function.volatility = volatility;
    }
    cluster_.function_handler = [this](const SessionFunction&, std::span<const Value> arguments) {
      recorded_arguments_.push_back(arguments[0].get_integer());
      return arguments[0];
    };
  }

  std::vector<int64_t> recorded_arguments_;
};

TEST_F(ExpressionTest, EvaluatesEachKindOnWorkers) {
  // `category` is 0 and `quantity` is 30.
  const std::pair<const char*, const char*> test_cases[] = {
      {"category = 1 AND NULL", "f"},
      {"category = 0 AND NULL", "null"},
      {"category = 0 OR NULL", "t"},
      {"NOT (category = NULL)", "null"},
      {"(category = NULL) IS NOT FALSE", "t"},
      {"(category = 0) IS TRUE", "t"},
      {"category IS DISTINCT FROM NULL", "t"},
      {"category IN (1, NULL)", "null"},
      {"category IN (2, NULL, 0)", "t"},
      {"category NOT IN (1, 2)", "t"},
      {"30 IN (category, quantity)", "t"},
      {"31 IN (category, NULL, quantity)", "null"},
      {"greatest(category, NULL, quantity)", "30"},
      {"least(category, NULL, quantity)", "0"},
      {"nullif(category, 0)", "null"},
      {"CASE category WHEN (CASE quantity WHEN 30 THEN 1 END) THEN 'a' WHEN 0 THEN 'b' END", "b"},
      {"CASE WHEN category = 0 THEN 0 ELSE 1 / category END", "0"},
      {"coalesce(quantity, 1 / category)", "30"},
      {"category = 0 OR 1 / category = 1", "t"},
      {"quantity::numeric(5, 2)", "30.00"},
  };
  for (const auto& [expression, expected] : test_cases) {
    EXPECT_EQ(run_sql(fmt::format("SELECT {} FROM items WHERE id = 3", expression)), expected)
        << expression;
  }
}

TEST_F(ExpressionTest, SendsTheDeepestExpressionToWorkers) {
  std::string expression = "quantity";
  for (int depth = 0; depth < kMaxExpressionDepth - 10; ++depth) expression += " + category";
  const std::string sql = fmt::format("SELECT {} FROM items WHERE id = 1", expression);
  EXPECT_EQ(run_sql(sql), "1000");
  EXPECT_FALSE(explain_plan(*catalog_.plan_sql(sql), 8).empty());
}

TEST_F(ExpressionTest, RejectsExponentialExpressions) {
  ExpressionPtr expression = make_constant(Value::from_bool(true), TypeId::kBool);
  const auto double_repeatedly = [&] {
    for (int level = 0; level < 64; ++level)
      expression = make_conjunction({expression, expression});
  };
  EXPECT_THROW(double_repeatedly(), SqlError);
  EXPECT_LE(expression->node_count, kMaxExpressionNodeCount);
}

TEST_F(ExpressionTest, GivesEachEventLoopItsOwnRandomSequence) {
  catalog_.create_table("CREATE TABLE tokens (id int, token uuid)", 0);
  run_sql("INSERT INTO tokens SELECT generate_series FROM generate_series(1, 100)");
  run_sql("UPDATE tokens SET token = gen_random_uuid()");
  EXPECT_EQ(run_sql("SELECT count(DISTINCT token) FROM tokens"), "100");
}

TEST_F(ExpressionTest, SendsTheTimeZoneToWorkers) {
  cluster_.function_context.time_zone = parse_time_zone_setting("Asia/Tokyo").time_zone;
  EXPECT_EQ(run_sql("SELECT to_timestamp(category)::text FROM items WHERE id = 3"),
            "1970-01-01 09:00:00+09");
}

TEST_F(ExpressionTest, CallsSessionFunctionsLazilyAndOncePerRow) {
  EXPECT_EQ(run_sql("SELECT CASE WHEN record(i) > 1 THEN record(record(10 * i) + 1) END "
                    "FROM generate_series(1, 9) AS i LIMIT 2"),
            "null 21");
  EXPECT_THAT(recorded_arguments_, ElementsAre(1, 2, 20, 21));
}

TEST_F(ExpressionTest, EvaluatesVolatileFunctionsOnceAroundSessionCalls) {
  const std::string result = run_sql(
      "SELECT CASE WHEN random() < 0.5 THEN record(1) ELSE -record(2) END "
      "FROM generate_series(1, 50)");
  std::vector<int64_t> expected;
  for (const int64_t argument : recorded_arguments_) expected.push_back(argument == 1 ? 1 : -2);
  EXPECT_EQ(expected.size(), 50);
  EXPECT_EQ(result, absl::StrJoin(expected, " "));
}

TEST_F(ExpressionTest, EvaluatesAStableSessionCallOfAFragmentOnce) {
  EXPECT_EQ(run_sql("UPDATE items SET quantity = 1 WHERE id = lookup(4) RETURNING id"), "4");
  EXPECT_THAT(recorded_arguments_, testing::Each(4));
  EXPECT_EQ(trace_.requests.at(0).shards.size(), 1);
}

TEST_F(ExpressionTest, CursorConditionRepeatsStableCallOnlyForEachRead) {
  EXPECT_EQ(run_sql("DECLARE matches CURSOR FOR SELECT id FROM items WHERE quantity = lookup(30)"),
            "3");
  EXPECT_THAT(recorded_arguments_.size(), testing::AllOf(testing::Ge(1), testing::Le(2)));
}

TEST_F(ExpressionTest, PrefilterRaisesFewErrors) {
  const ExpressionPtr number =
      make_cast(*find_cast(TypeId::kText, TypeId::kInt4, CastContext::kExplicit),
                make_column(0, TypeId::kText));
  const ExpressionPtr prefilter =
      make_call(get_function_overloads(kPrefilterRow).front(),
                {make_expression(ExpressionKind::kIsNull, TypeId::kBool, {number})}, TypeId::kBool);
  constexpr size_t kRowCount = 20'000;
  EvaluationContext context;
  const auto count_kept_rows = [&](std::string_view text) {
    const Row row = {Value::from_string(text)};
    size_t row_count = 0;
    for (size_t index = 0; index < kRowCount; ++index)
      row_count += evaluate_condition(prefilter, row, context) ? 1 : 0;
    return row_count;
  };
  EXPECT_EQ(count_kept_rows("1"), 0);
  EXPECT_EQ(count_kept_rows("no number"), kRowCount);
  EXPECT_THAT(context.prefilter_failure_count,
              testing::AllOf(testing::Gt(0), testing::Lt(kRowCount / 100)));
  // It removes rows again once they stop failing.
  EXPECT_LT(count_kept_rows("1"), kRowCount / 50);
}

TEST_F(ExpressionTest, RejectsMalformedPrograms) {
  const auto plan = catalog_.plan_sql("SELECT quantity + 1 FROM items WHERE id = $1");
  proto::FragmentProgram valid;
  ASSERT_TRUE(valid.ParseFromString(std::get<GatherNode>(plan->root->operation).fragment.program));
  EXPECT_EQ(decode_fragment(valid.SerializeAsString()).parameter_count, 1);
  std::vector<proto::FragmentProgram> programs(4, valid);
  programs[0].set_format_version(kFragmentFormatVersion + 1);
  programs[1].set_parameter_count(0);
  programs[2].mutable_expressions()->RemoveLast();
  programs[3].clear_operations();
  for (const proto::FragmentProgram& program : programs) {
    EXPECT_THROW(decode_fragment(program.SerializeAsString()), SqlError);
  }
}

TEST_F(ExpressionTest, RunsMoreProgramsThanTheCacheHolds) {
  const std::string padding(100'000, 'x');
  for (int round = 0; round < 60; ++round) {
    EXPECT_EQ(run_sql(fmt::format("SELECT length(id || '{}') + {} FROM items WHERE id = 1", padding,
                                  round % 20)),
              std::to_string(100'001 + round % 20));
  }
}

}  // namespace
}  // namespace tessera
