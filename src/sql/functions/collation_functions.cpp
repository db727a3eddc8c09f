// The functions that the binder substitutes for those that depend on a linguistic collation.

#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"
#include "types/collator.h"

namespace tessera {
namespace {

using Values = std::span<const Value>;

Collation decode_collation(const Value& number) {
  return static_cast<Collation>(number.get_integer());
}

Value compute_sort_key(Values arguments, FunctionContext& /*context*/) {
  const Collation collation = decode_collation(arguments[1]);
  const Collator& collator = load_collator(collation);
  const std::string_view expected_version = arguments[2].get_string();
  if (!expected_version.empty() && expected_version != collator.get_version()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(collation "{}" has version {} on a worker and {} on the coordinator)",
                   format_linguistic_name(collation), collator.get_version(), expected_version)
        .with_hint("Install the same versions of ICU and of the C library on all nodes.");
  }
  return Value::from_string(collator.make_sort_key(arguments[0].get_string()));
}

}  // namespace

void register_collation_functions(RegistryBuilder& builder) {
  builder.add_internal_function(kCompareCollated, [](Values arguments, FunctionContext&) {
    const int order = load_collator(decode_collation(arguments[2]))
                          .compare_strings(arguments[0].get_string(), arguments[1].get_string());
    return Value::from_bool(
        test_comparison(static_cast<ComparisonKind>(arguments[3].get_integer()), order));
  });
  // Its result is not valid text, so it must not become a constant that EXPLAIN prints.
  builder
      .add_internal_function(kMakeSortKey,
                             [](Values arguments, FunctionContext& context) {
                               return compute_sort_key(arguments, context);
                             })
      .volatility = Volatility::kStable;
  builder.add_internal_function(kDecodeSortKey, [](Values arguments, FunctionContext&) {
    const std::string_view key = arguments[0].get_string();
    return Value::from_string(key.substr(key.rfind('\0') + 1));
  });
  builder.add_internal_function(kConvertLetterCase, [](Values arguments, FunctionContext&) {
    return Value::from_string(
        convert_letter_case(arguments[0].get_string(), decode_collation(arguments[1]),
                            static_cast<LetterCase>(arguments[2].get_integer())));
  });
}

}  // namespace tessera
