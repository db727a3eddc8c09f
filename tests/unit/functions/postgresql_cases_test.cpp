// Replays results recorded from PostgreSQL 15 by record_cases.py, which describes the format.
// TESSERA_FUNCTION_CASES names a file to use instead of postgresql_cases.tsv.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/sql_error.h"
#include "sql/functions/casts.h"
#include "sql/functions/resolution.h"
#include "types/bytea.h"
#include "types/row_codec.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

struct TypedValue {
  TypeId type;
  Value value;
};

std::vector<std::string> split_text(const std::string& text, char delimiter) {
  return absl::StrSplit(text, delimiter);
}

// Parses a type name followed by its modifiers, such as "numeric,10,2".
DataType parse_type(const std::string& text) {
  const std::vector<std::string> parts = split_text(text, ',');
  std::vector<int32_t> modifiers;
  for (size_t index = 1; index < parts.size(); ++index)
    modifiers.push_back(std::stoi(parts[index]));
  return resolve_type_name(parts[0], modifiers);
}

Value cast_value(const TypedValue& input, DataType target, CastContext cast_context,
                 const FormatContext& context) {
  const std::optional<Cast> cast = find_cast(input.type, target, cast_context);
  if (!cast) throw SqlError(SqlState::kCannotCoerce, "cannot cast");
  return apply_cast(*cast, input.value, context);
}

TypedValue call_function(const ResolvedFunction& function, std::span<const TypedValue> inputs,
                         FunctionContext& context) {
  Row arguments;
  for (size_t index = 0; index < inputs.size(); ++index) {
    arguments.push_back(
        cast_value(inputs[index], function.argument_types[index], CastContext::kImplicit, context));
  }
  if (function.scalar->is_strict && std::ranges::any_of(arguments, &Value::is_null)) {
    return {function.result_type, {}};
  }
  return {function.result_type, function.scalar->implementation(arguments, context)};
}

// Aggregates all inputs but the last in one partial state, and the last in another.
TypedValue compute_aggregate(const std::string& name, std::span<const TypedValue> inputs,
                             FunctionContext& context) {
  const std::vector<TypeId> types(name == "string_agg" ? 2 : 1, inputs[0].type);
  const ResolvedFunction function = resolve_function(name, types);
  const AggregateFunction& aggregate = *function.aggregate;
  // The rounding of floats depends on how the input is divided.
  const bool is_inexact = function.result_type == TypeId::kFloat8;
  Row partial_states[3] = {aggregate.initial_state, aggregate.initial_state,
                           aggregate.initial_state};
  for (size_t index = 0; index < inputs.size(); ++index) {
    const Row arguments(types.size(), cast_value(inputs[index], function.argument_types[0],
                                                 CastContext::kImplicit, context));
    aggregate.accumulate(partial_states[index + 1 < inputs.size() || is_inexact ? 0 : 2],
                         arguments);
  }
  Row state = aggregate.initial_state;
  for (const Row& partial_state : partial_states) {
    std::string encoded_state;
    encode_row(partial_state, encoded_state);
    aggregate.combine(state, decode_row(encoded_state));
  }
  return {function.result_type, aggregate.finalize(state)};
}

TypedValue evaluate_case(const std::string& kind, const std::string& name,
                         std::span<const std::string> arguments, FunctionContext& context) {
  std::vector<TypedValue> inputs;
  std::vector<TypeId> types;
  for (const std::string& argument : arguments) {
    const size_t colon_index = argument.find(':');
    types.push_back(parse_type(argument.substr(0, colon_index)).id);
    inputs.push_back({types.back(), colon_index == std::string::npos
                                        ? Value()
                                        : parse_text_value(argument.substr(colon_index + 1),
                                                           types.back(), context)});
  }
  if (kind == "function") return call_function(resolve_function(name, types), inputs, context);
  if (kind == "operator") return call_function(resolve_operator(name, types), inputs, context);
  if (kind == "aggregate") return compute_aggregate(name, inputs, context);
  if (kind == "common") {
    return {select_common_type(std::vector<DataType>(types.begin(), types.end()), "COALESCE").id,
            {}};
  }
  if (kind == "cast") {
    const DataType target = parse_type(name);
    return {target.id, cast_value(inputs[0], target, CastContext::kExplicit, context)};
  }
  EXPECT_EQ(kind, "binary");
  std::string bytes;
  append_binary_value(inputs[0].value, types[0], bytes);
  EXPECT_EQ(parse_binary_value(bytes, types[0]), inputs[0].value);
  return {TypeId::kBytea, Value::from_string(bytes)};
}

std::string format_outcome(std::span<const std::string> fields) {
  FunctionContext context;
  context.time_zone = parse_time_zone_setting(fields[2]).time_zone;
  try {
    const auto [type, value] = evaluate_case(fields[0], fields[1], fields.subspan(4), context);
    const std::string type_name(get_type_info(type).name);
    return value.is_null() ? type_name : type_name + ':' + format_value(value, type, context);
  } catch (const SqlError& error) {
    return format_sqlstate(error.sqlstate);
  }
}

TEST(PostgresqlCases, MatchRecordedResults) {
  const char* path = std::getenv("TESSERA_FUNCTION_CASES");
  std::ifstream file(path != nullptr ? path
                                     : std::filesystem::path(TEST_SOURCE_DIRECTORY) /
                                           "unit/functions/postgresql_cases.tsv");
  int case_count = 0;
  for (std::string line; std::getline(file, line); ++case_count) {
    const std::vector<std::string> fields = split_text(line, '\t');
    ASSERT_GE(fields.size(), 4U) << line;
    const std::string outcome = format_outcome(fields);
    EXPECT_TRUE(outcome == fields[3]) << "case\t" << line << "\tactual\t" << outcome;
  }
  EXPECT_GT(case_count, 0);
}

}  // namespace
}  // namespace tessera
