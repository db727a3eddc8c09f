// The first two bytes select a parser and a type, and the other bytes are its input. Every value
// that a parser accepts must be unchanged by a round trip through its binary format and the row
// codec.
#include "common/check.h"
#include "common/sql_error.h"
#include "types/comparison.h"
#include "types/defined_types.h"
#include "types/row_codec.h"
#include "types/time_zone.h"
#include "types/value_io.h"

namespace tessera {
namespace {

// Returns nullopt if the input is rejected, or is not a value of `type`.
std::optional<Value> run_parser(size_t parser_index, std::string_view input, TypeId type,
                                const FormatContext& context) {
  try {
    if (parser_index == 0) return parse_text_value(input, type, context);
    if (parser_index == 1) return parse_binary_value(input, type);
    if (parser_index == 2) {
      hash_row(decode_row(input));
    } else if (parser_index == 3) {
      decode_type_definition(get_type_oid(TypeId::kRecord), input);
    } else {
      parse_time_zone_setting(input);
    }
  } catch (const SqlError&) {
  }
  return std::nullopt;
}

TypeId select_type(uint8_t selector) {
  static const TypeId kPairType = intern_composite_type(
      {{"public", "pair", 20000, 20001}, {{"a", TypeId::kText}, {"b", TypeId::kText}}});
  const std::span<const TypeInfo> types = get_all_types();
  if (selector < types.size()) return types[selector].id;
  return selector % 2 == 0 ? kPairType : get_array_type(kPairType);
}

void check_input(uint8_t parser_selector, uint8_t type_selector, std::string_view input) {
  static const FormatContext context{parse_time_zone_setting("America/Chicago").time_zone};
  const TypeId type = select_type(type_selector);
  if (!is_column_type(type)) return;
  const std::optional<Value> value = run_parser(parser_selector % 5, input, type, context);
  // The binary format of regclass and its like has only the OID.
  const TypeId element_type = is_array_type(type) ? get_element_type(type) : type;
  if (!value || is_oid_alias_type(element_type)) return;
  const std::string text = format_value(*value, type, context);
  const bool has_binary_format = element_type != TypeId::kTid;
  if (has_binary_format) {
    std::string bytes;
    append_binary_value(*value, type, bytes);
    TESSERA_CHECK(are_values_equal(parse_binary_value(bytes, type), *value),
                  "binary format changes {}", text);
  }
  if (!has_binary_format || value->get_kind() == ValueKind::kJsonb || type == TypeId::kTextArray ||
      is_defined_type(type) || type == TypeId::kInt8Range || type == TypeId::kNumRange) {
    TESSERA_CHECK(are_values_equal(parse_text_value(text, type, context), *value),
                  "text format changes {}", text);
  }
  std::string encoded_row;
  encode_row({&*value, 1}, encoded_row);
  TESSERA_CHECK(decode_row(encoded_row) == Row{*value}, "row codec changes {}", text);
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size >= 2)
    tessera::check_input(data[0], data[1], {reinterpret_cast<const char*>(data) + 2, size - 2});
  return 0;
}
