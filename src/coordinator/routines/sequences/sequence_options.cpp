#include "coordinator/routines/sequences/sequence_options.h"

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

int64_t get_type_max(TypeId type) {
  return type == TypeId::kInt2   ? std::numeric_limits<int16_t>::max()
         : type == TypeId::kInt4 ? std::numeric_limits<int32_t>::max()
                                 : std::numeric_limits<int64_t>::max();
}

}  // namespace

int64_t parse_option_number(std::string_view text) {
  return parse_text_value(text, TypeId::kInt8, {}).get_integer();
}

SequenceDefinition resolve_sequence_options(std::span<const ast::Option> options,
                                            std::optional<TypeId> column_type,
                                            const SequenceDefinition* old_sequence) {
  // NO MINVALUE and NO MAXVALUE have no value.
  std::map<std::string_view, std::optional<std::string>> values;
  for (const ast::Option& option : options) {
    if (option.name == "sequence_name" && !column_type) {
      throw SqlError(SqlState::kSyntaxError, "invalid sequence option SEQUENCE NAME");
    }
    if (!values.emplace(option.name, option.value).second || (option.name == "as" && column_type)) {
      throw SqlError(SqlState::kSyntaxError, "conflicting or redundant options");
    }
  }
  const auto get_number = [&](std::string_view name, int64_t default_value) {
    const std::optional<std::string>& text = values[name];
    return text ? parse_option_number(*text) : default_value;
  };

  const bool is_new = old_sequence == nullptr;
  SequenceDefinition sequence =
      is_new ? SequenceDefinition{.type = column_type.value_or(TypeId::kInt8)} : *old_sequence;
  const int64_t old_type_max = get_type_max(sequence.type);
  if (const std::optional<std::string>& name = values["as"]) {
    sequence.type = resolve_type({.name = std::string(absl::StripPrefix(*name, "pg_catalog."))}).id;
  }
  const TypeId type = sequence.type;
  check_parameter(is_integer_type(type),
                  column_type ? "identity column type must be smallint, integer, or bigint"
                              : "sequence type must be smallint, integer, or bigint");
  const int64_t type_max = get_type_max(type);
  const int64_t type_min = -type_max - 1;
  // A limit that was the type's own follows the type, even with NO MAXVALUE or NO MINVALUE.
  const bool sets_type = !is_new && values["as"].has_value();
  const bool has_type_max = sets_type && sequence.max_value == old_type_max;
  const bool has_type_min = sets_type && sequence.min_value == -old_type_max - 1;

  sequence.increment = get_number("increment", sequence.increment);
  sequence.cache_size = get_number("cache", sequence.cache_size);
  if (values.contains("cycle")) sequence.is_cyclic = values["cycle"] == "true";
  const bool is_ascending = sequence.increment > 0;
  if (is_new || has_type_max || values.contains("maxvalue"))
    sequence.max_value = get_number("maxvalue", is_ascending || has_type_max ? type_max : -1);
  if (is_new || has_type_min || values.contains("minvalue"))
    sequence.min_value = get_number("minvalue", is_ascending && !has_type_min ? 1 : type_min);
  if (is_new) sequence.start_value = is_ascending ? sequence.min_value : sequence.max_value;
  sequence.start_value = get_number("start", sequence.start_value);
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
