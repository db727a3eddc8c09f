#include "coordinator/commands/copy/compact_value.h"

#include <absl/strings/str_cat.h>

#include <optional>

#include "common/sql_error.h"
#include "common/stack_depth.h"
#include "coordinator/commands/copy/compact_enum_array.h"
#include "types/array.h"
#include "types/defined_types.h"
#include "types/record_io.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

bool is_nested_type(TypeId type_id) {
  return is_composite_type(is_array_type(type_id) ? get_element_type(type_id) : type_id);
}

void append_item(std::string_view text, std::string& output) {
  absl::StrAppend(&output, text.size(), ":");
  output += text;
}

void append_items(const Value& value, TypeId type_id, const FormatContext& context,
                  std::string& output) {
  check_stack_depth();
  if (value.is_null()) {
    output += '-';
  } else if (!is_nested_type(type_id)) {
    append_item(is_enum_array_type(type_id) ? format_compact_enum_array(value, type_id)
                                            : format_value(value, type_id, context),
                output);
  } else if (is_array_type(type_id)) {
    const ArrayView array(value);
    ArrayBuilder bounds;
    for (const auto& [length, lower_bound] : array.get_shape()) {
      bounds.append_element(Value::from_integer(length));
      bounds.append_element(Value::from_integer(lower_bound));
    }
    append_item(format_value(bounds.build_array(), TypeId::kInt4Array), output);
    for (const Value& element : array)
      append_items(element, get_element_type(type_id), context, output);
  } else {
    append_item("", output);
    const RecordField* field = get_record_fields(type_id).data();
    for (const Value& field_value : read_record(value, type_id))
      append_items(field_value, field++->type.id, context, output);
  }
}

SqlError make_compact_value_error(std::string_view cause) {
  return {SqlState::kInvalidTextRepresentation, "compact value has {}", cause};
}

// Returns nothing for NULL.
std::optional<std::string_view> consume_item(std::string_view& input) {
  if (consume_character(input, '-')) return std::nullopt;
  const std::optional<int64_t> size = parse_digits(consume_digits(input));
  if (!size || !consume_character(input, ':') || *size > std::ssize(input))
    throw make_compact_value_error("an incomplete item");
  return std::exchange(input, input.substr(*size)).substr(0, *size);
}

ArrayShape parse_shape(std::string_view text) {
  const Value array = parse_text_value(text, TypeId::kInt4Array, {});
  const Row bounds = ArrayView(array).list_elements();
  if (bounds.size() % 2 != 0 || std::ranges::any_of(bounds, &Value::is_null))
    throw make_compact_value_error("incomplete array bounds");
  ArrayShape shape;
  for (size_t index = 0; index < bounds.size(); index += 2) {
    shape.push_back({static_cast<int32_t>(bounds[index].get_integer()),
                     static_cast<int32_t>(bounds[index + 1].get_integer())});
    if (shape.back().length <= 0) throw make_compact_value_error("an empty array dimension");
  }
  return shape;
}

Value consume_value(std::string_view& input, DataType type, const FormatContext& context) {
  check_stack_depth();
  const std::optional<std::string_view> item = consume_item(input);
  if (!item) return {};
  if (is_compact_enum_array(*item, type.id)) return parse_compact_enum_array(*item, type.id);
  if (!is_nested_type(type.id)) return parse_text_value(*item, type, context);
  ArrayBuilder builder;
  if (!is_array_type(type.id)) {
    for (const RecordField& field : get_record_fields(type.id))
      builder.append_element(consume_value(input, field.type, context));
    return builder.build_array();
  }
  const ArrayShape shape = parse_shape(*item);
  for (size_t count = count_array_elements(shape); count > 0; --count)
    builder.append_element(consume_value(input, get_element_type(type.id), context));
  return builder.build_array(shape);
}

}  // namespace

bool has_compact_form(TypeId type_id) {
  return is_enum_array_type(type_id) || is_nested_type(type_id);
}

std::string format_compact_value(const Value& value, TypeId type_id, const FormatContext& context) {
  if (is_enum_array_type(type_id)) return format_compact_enum_array(value, type_id);
  std::string text = "#";
  append_items(value, type_id, context, text);
  return text;
}

Value parse_compact_value(std::string_view text, TypeId type_id, const FormatContext& context) {
  if (is_enum_array_type(type_id)) return parse_compact_enum_array(text, type_id);
  text.remove_prefix(1);
  Value value = consume_value(text, type_id, context);
  if (!text.empty()) throw make_compact_value_error("more items than its type");
  return value;
}

}  // namespace tessera
