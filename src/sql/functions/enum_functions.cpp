#include "common/sql_error.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"

namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

template <bool kIsFirst>
int64_t get_extreme_value(FunctionContext& context) {
  const EnumDefinition& definition = get_enum_definition(context.argument_types[0]);
  if (definition.labels.empty()) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, "enum {} contains no values",
                   definition.name);
  }
  return (kIsFirst ? definition.labels.front() : definition.labels.back()).position;
}

// A single argument gives only the type. Of two, a NULL is no bound.
Value list_values(Values bounds, FunctionContext& context) {
  ArrayBuilder values;
  for (const EnumLabel& label : get_enum_definition(context.argument_types[0]).labels) {
    if (bounds.size() == 1 ||
        ((bounds[0].is_null() || label.position >= bounds[0].get_integer()) &&
         (bounds[1].is_null() || label.position <= bounds[1].get_integer()))) {
      values.append_element(Value::from_integer(label.position));
    }
  }
  return values.build_array();
}

}  // namespace

void register_enum_functions(RegistryBuilder& builder) {
  builder.add_typed_function("enum_first", {kAnyEnum}, kAnyEnum, kFunction<get_extreme_value<true>>)
      .is_strict = false;
  builder.add_typed_function("enum_last", {kAnyEnum}, kAnyEnum, kFunction<get_extreme_value<false>>)
      .is_strict = false;
  builder.add_typed_function("enum_range", {kAnyEnum}, kAnyArray, kFunction<list_values>)
      .is_strict = false;
  builder.add_typed_function("enum_range", {kAnyEnum, kAnyEnum}, kAnyArray, kFunction<list_values>)
      .is_strict = false;
}

}  // namespace tessera
