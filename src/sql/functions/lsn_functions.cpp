#include "common/sql_error.h"
#include "sql/functions/registry_builder.h"
#include "types/lsn_value.h"
#include "types/numeric.h"

namespace tessera {
namespace {

Value subtract_lsns(const Value& left, const Value& right) {
  return make_numeric(Int128{get_lsn(left)} - Int128{get_lsn(right)}, /*scale=*/0);
}

Value offset_lsn(const Value& lsn, const Value& byte_count) {
  if (!is_finite_numeric(byte_count))
    throw SqlError(SqlState::kFeatureNotSupported, "cannot add NaN or infinity to pg_lsn");
  // With this bias, the range of pg_lsn is that of bigint.
  constexpr Lsn kBias = Lsn{1} << 63;
  const Value sum = round_numeric(add_numerics(make_numeric(get_lsn(lsn), 0), byte_count), 0);
  const std::optional<int64_t> biased =
      convert_numeric_to_exact_integer(subtract_numerics(sum, make_numeric(kBias, 0)));
  if (!biased) throw SqlError(SqlState::kInvalidParameterValue, "pg_lsn out of range");
  return make_lsn_value(static_cast<Lsn>(*biased) + kBias);
}

}  // namespace

void register_lsn_functions(RegistryBuilder& builder) {
  using enum TypeId;
  for (const char* name : {"-", "pg_wal_lsn_diff"})
    builder.add_function(name, {kPgLsn, kPgLsn}, kNumeric, kFunction<subtract_lsns>);
  builder.add_function("+", {kPgLsn, kNumeric}, kPgLsn, kFunction<offset_lsn>);
  builder.add_function(
      "+", {kNumeric, kPgLsn}, kPgLsn,
      [](const Value& byte_count, const Value& lsn) { return offset_lsn(lsn, byte_count); });
  builder.add_function("-", {kPgLsn, kNumeric}, kPgLsn,
                       [](const Value& lsn, const Value& byte_count) {
                         return offset_lsn(lsn, negate_numeric(byte_count));
                       });
  // As on a server that has never been in recovery.
  for (const char* name : {"pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn"})
    builder.add_function(name, {}, kPgLsn, [] { return Value(); });
}

}  // namespace tessera
