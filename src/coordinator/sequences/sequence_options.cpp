#include "coordinator/sequences/sequence_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <limits>
#include <map>

#include "sql/planner/planner.h"
#include "types/value_io.h"

namespace tessera {
namespace {

void check_parameter(bool is_valid, std::string_view requirement) {
  if (!is_valid) throw SqlError(SqlState::kInvalidParameterValue, "{}", requirement);
}

}  // namespace

SequenceDefinition resolve_sequence_options(std::span<const ast::Option> options,
                                            std::optional<TypeId> column_type) {
  // NO MINVALUE and NO MAXVALUE have no value.
  std::map<std::string_view, std::optional<std::string>> values;
  for (const ast::Option& option : options) {
    if (option.name == "owned_by" || option.name == "sequence_name" || option.name == "restart") {
      throw SqlError(SqlState::kFeatureNotSupported, "sequence option {} is not supported",
                     absl::AsciiStrToUpper(option.name));
    }
    if (!values.emplace(option.name, option.value).second || (option.name == "as" && column_type)) {
      throw SqlError(SqlState::kSyntaxError, "conflicting or redundant options");
    }
  }
  const auto get_number = [&](std::string_view name, int64_t default_value) {
    const std::optional<std::string>& text = values[name];
    return text ? parse_text_value(*text, TypeId::kInt8, {}).get_integer() : default_value;
  };

  TypeId type = column_type.value_or(TypeId::kInt8);
  if (const std::optional<std::string>& name = values["as"]) {
    type = resolve_type({.name = std::string(absl::StripPrefix(*name, "pg_catalog."))}).id;
  }
  check_parameter(is_integer_type(type),
                  column_type ? "identity column type must be smallint, integer, or bigint"
                              : "sequence type must be smallint, integer, or bigint");
  const int64_t type_max = type == TypeId::kInt2   ? std::numeric_limits<int16_t>::max()
                           : type == TypeId::kInt4 ? std::numeric_limits<int32_t>::max()
                                                   : std::numeric_limits<int64_t>::max();
  const int64_t type_min = -type_max - 1;

  SequenceDefinition sequence{.increment = get_number("increment", 1),
                              .cache_size = get_number("cache", 1),
                              .is_cyclic = values["cycle"] == "true",
                              .type = type};
  const bool is_ascending = sequence.increment > 0;
  sequence.max_value = get_number("maxvalue", is_ascending ? type_max : -1);
  sequence.min_value = get_number("minvalue", is_ascending ? 1 : type_min);
  sequence.start_value =
      get_number("start", is_ascending ? sequence.min_value : sequence.max_value);
  check_parameter(sequence.increment != 0, "INCREMENT must not be zero");
  check_parameter(
      sequence.min_value >= type_min && sequence.max_value <= type_max,
      fmt::format("MINVALUE ({}) or MAXVALUE ({}) is out of range for sequence data type {}",
                  sequence.min_value, sequence.max_value, format_type_name(type)));
  check_parameter(sequence.min_value < sequence.max_value,
                  fmt::format("MINVALUE ({}) must be less than MAXVALUE ({})", sequence.min_value,
                              sequence.max_value));
  check_parameter(
      sequence.start_value >= sequence.min_value && sequence.start_value <= sequence.max_value,
      fmt::format("START value ({}) must be between MINVALUE ({}) and MAXVALUE ({})",
                  sequence.start_value, sequence.min_value, sequence.max_value));
  check_parameter(sequence.cache_size > 0,
                  fmt::format("CACHE ({}) must be greater than zero", sequence.cache_size));
  return sequence;
}

}  // namespace tessera
