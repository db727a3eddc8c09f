#include "sql/functions/registry_builder.h"

#include "common/sql_error.h"
#include "types/defined_types.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

using enum TypeId;

// The output function of the SplitMix64 generator.
uint64_t mix_bits(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
  return bits ^ (bits >> 31);
}

double generate_random_fraction(FunctionContext& context) {
  return static_cast<double>(context.generate_random_bits() >> 11) * 0x1p-53;
}

}  // namespace

uint64_t FunctionContext::generate_random_bits() {
  // The first word is a counter, and the second selects one of 2^64 sequences.
  random_state[0] += 0x9E3779B97F4A7C15;
  return mix_bits(mix_bits(random_state[0]) ^ random_state[1]);
}

void register_system_functions(RegistryBuilder& builder) {
  builder.add_function("random", {}, kFloat8, kFunction<generate_random_fraction>).volatility =
      Volatility::kVolatile;
  for (const TypeId type : {kAny, kUnknown}) {
    builder
        .add_typed_function(
            "pg_typeof", {type}, kRegtype,
            [](FunctionContext& context) {
              if (replaces_row_type(context.argument_types[0])) {
                throw SqlError(
                    SqlState::kFeatureNotSupported,
                    "pg_typeof is not supported for this whole row, which lacks its row type");
              }
              return make_oid_alias(get_type_oid(context.argument_types[0]),
                                    format_type_name(context.argument_types[0]));
            })
        .is_strict = false;
  }
  builder.add_stable_function("version", {}, kText, [] { return "PostgreSQL 15.0 (Tessera)"; });
}

}  // namespace tessera
