#include "sql/executor/fragment_messages.h"

#include <xxhash.h>
#include <boost/endian/conversion.hpp>

#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/result_batch.h"
#include "sql/executor/spill/spill_storage.h"
#include "types/row_codec.h"
#include "types/time_zone.h"

namespace tessera {

namespace {

void encode_integer(uint64_t number, std::string& output) {
  encode_value(Value::from_integer(static_cast<int64_t>(number)), output);
}

int64_t decode_integer(std::string_view& input) { return decode_value(input).get_integer(); }

constexpr double SearchSettings::* kThresholds[] = {
    &SearchSettings::similarity_threshold, &SearchSettings::word_similarity_threshold,
    &SearchSettings::strict_word_similarity_threshold};

// The defaults are a single 0.
void encode_search_settings(const SearchSettings& settings, std::string& output) {
  if (settings == SearchSettings{}) return encode_integer(0, output);
  encode_integer(settings.configuration_oid, output);
  for (const auto threshold : kThresholds)
    encode_value(Value::from_float(settings.*threshold), output);
}

void decode_search_settings(std::string_view& input, SearchSettings& settings) {
  settings = {};
  const int64_t configuration_oid = decode_integer(input);
  if (configuration_oid == 0) return;
  settings.configuration_oid = configuration_oid;
  for (const auto threshold : kThresholds) settings.*threshold = decode_value(input).get_float();
}

// A result is a SQLSTATE, followed by its values if that is 0 and by a message otherwise. A value
// count of -1 stands for an unrestricted result.
void encode_subquery_result(const SubqueryResult& result, std::string& output) {
  if (result.error) {
    encode_integer(static_cast<uint32_t>(result.error->sqlstate), output);
    encode_value(Value::from_string(result.error->message), output);
    return;
  }
  encode_integer(0, output);
  if (result.is_unrestricted) return encode_value(Value::from_integer(-1), output);
  encode_integer(result.values.size(), output);
  for (const Value& value : result.values) encode_value(value, output);
}

SubqueryResult decode_subquery_result(std::string_view& input) {
  SubqueryResult result;
  if (const int64_t sqlstate = decode_integer(input); sqlstate != 0) {
    result.error = std::make_unique<SqlError>(
        SqlError(static_cast<SqlState>(sqlstate), "{}", decode_value(input).get_string()));
    return result;
  }
  const int64_t value_count = decode_integer(input);
  result.is_unrestricted = value_count < 0;
  result.values.reserve(std::clamp<int64_t>(value_count, 0, std::ssize(input)));
  for (int64_t index = 0; index < value_count; ++index) {
    result.values.push_back(decode_value(input));
  }
  return result;
}

}  // namespace

std::string encode_arguments(const Fragment& fragment, ExecutionContext& context) {
  FunctionContext& functions = context.functions;
  std::string output;
  output.reserve(112);
  encode_integer(context.shard_count, output);
  encode_integer(context.memory_limit, output);
  encode_integer(context.work_memory / 4, output);
  encode_integer(context.spill_quota ? context.spill_quota->max_byte_count : UINT64_MAX, output);
  encode_value(functions.time_zone == absl::UTCTimeZone()
                   ? Value()
                   : Value::from_string(functions.time_zone.name()),
               output);
  encode_value(
      functions.zone_abbreviation ? Value::from_string(*functions.zone_abbreviation) : Value(),
      output);
  encode_integer(functions.transaction_timestamp, output);
  encode_integer(functions.statement_timestamp, output);
  encode_integer(functions.extra_float_digits, output);
  encode_integer(static_cast<int>(functions.styles.date_format) |
                     static_cast<int>(functions.styles.date_order) << 2 |
                     static_cast<int>(functions.styles.has_iso_intervals) << 4,
                 output);
  encode_search_settings(functions.search_settings, output);
  encode_integer(functions.generate_random_bits(), output);
  encode_integer(functions.generate_random_bits(), output);
  for (const uint32_t index : fragment.parameter_indexes) {
    encode_value((index & Fragment::kVariableFlag) != 0
                     ? context.variables[index ^ Fragment::kVariableFlag]
                     : context.parameters[index],
                 output);
  }
  for (const uint32_t index : fragment.subquery_indexes) {
    encode_subquery_result(context.subqueries[index], output);
  }
  return output;
}

void decode_arguments(std::string_view arguments, const FragmentProgram& program,
                      ExecutionContext& context) {
  FunctionContext& functions = context.functions;
  context.shard_count = decode_integer(arguments);
  context.memory_limit = decode_integer(arguments);
  context.work_memory = decode_integer(arguments);
  context.spill_quota = create_spill_quota(decode_integer(arguments));
  if (const Value name = decode_value(arguments); !name.is_null()) {
    functions.time_zone = load_time_zone(name.get_string());
  }
  if (const Value name = decode_value(arguments); !name.is_null())
    functions.zone_abbreviation = name.get_string();
  functions.transaction_timestamp = decode_integer(arguments);
  functions.statement_timestamp = decode_integer(arguments);
  functions.event_loop = context.access->get_event_loop();
  functions.extra_float_digits = static_cast<int>(decode_integer(arguments));
  const int64_t style_bits = decode_integer(arguments);
  functions.styles = {static_cast<DateFormat>(style_bits & 3),
                      static_cast<DateOrder>(style_bits >> 2 & 3), (style_bits & 16) != 0};
  decode_search_settings(arguments, functions.search_settings);
  // All event loops of a request get the same seed. Their shards are disjoint, so hashing it with
  // the first shard gives each its own random sequence.
  const int64_t seed[] = {decode_integer(arguments), decode_integer(arguments)};
  const XXH128_hash_t state =
      XXH3_128bits_withSeed(seed, sizeof(seed), context.access->get_shards().front());
  functions.random_state[0] = state.low64;
  functions.random_state[1] = state.high64;

  context.parameters.reserve(program.parameter_count);
  for (uint32_t index = 0; index < program.parameter_count; ++index) {
    context.parameters.push_back(decode_value(arguments));
  }
  for (uint32_t index = 0; index < program.subquery_count; ++index) {
    context.subqueries.push_back(decode_subquery_result(arguments));
  }
}

void begin_result_batch(std::string& batch) { batch.resize(kBatchHeaderSize); }

void finish_result_batch(ExecutionContext& context, std::string& batch) {
  const uint32_t affected_row_count = std::exchange(context.affected_row_count, 0);
  std::string& changes = context.encoded_reference_changes;
  batch += changes;
  if (affected_row_count == 0 && batch.size() == kBatchHeaderSize) return batch.clear();
  auto* header = reinterpret_cast<unsigned char*>(batch.data());
  boost::endian::store_little_u32(header, affected_row_count);
  boost::endian::store_little_u32(header + sizeof(uint32_t), changes.size());
  changes.clear();
}

ResultBatchParts split_result_batch(std::string_view batch) {
  const auto* header = reinterpret_cast<const unsigned char*>(batch.data());
  const size_t trailer_size = batch.size() < kBatchHeaderSize
                                  ? 0
                                  : boost::endian::load_little_u32(header + sizeof(uint32_t));
  if (batch.size() < kBatchHeaderSize + trailer_size) {
    throw SqlError(SqlState::kProtocolViolation, "result batch has {} bytes; expected at least {}",
                   batch.size(), kBatchHeaderSize + trailer_size);
  }
  return {boost::endian::load_little_u32(header),
          batch.substr(kBatchHeaderSize, batch.size() - kBatchHeaderSize - trailer_size),
          batch.substr(batch.size() - trailer_size)};
}

std::string_view open_result_batch(std::string_view batch, ExecutionContext& context) {
  const ResultBatchParts parts = split_result_batch(batch);
  context.affected_row_count += parts.affected_row_count;
  if (!parts.reference_changes.empty())
    context.pending_keys->add_reference_changes(parts.reference_changes);
  return parts.rows;
}

}  // namespace tessera
