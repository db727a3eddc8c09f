#include "types/array_io.h"

#include "types/array.h"
#include "types/byte_order.h"
#include "types/defined_types.h"
#include "types/large_value_scope.h"
#include "types/record_io.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

constexpr std::string_view kArraySpecialCharacters = "{},\"\\ \t\n\r\v\f";
constexpr std::string_view kRecordSpecialCharacters = "(),\"\\ \t\n\r\v\f";

class ArrayParser {
 public:
  ArrayParser(std::string_view text, DataType element_type, const FormatContext& context)
      : text_(text), input_(text), element_type_(element_type), context_(context) {}

  Value parse_array() {
    const ArrayShape declared_shape = parse_bounds();
    if (!consume_symbol('{'))
      fail_parsing(R"(Array value must start with "{" or dimension information.)");
    parse_level(0);
    if (!trim_whitespace(input_).empty()) fail_parsing("Junk after closing right brace.");
    if (declared_shape.empty()) return builder_.build_array(shape_);
    if (builder_.get_size() == 0 ||
        !std::ranges::equal(shape_, declared_shape, {}, &ArrayDimension::length,
                            &ArrayDimension::length)) {
      fail_parsing("Specified array dimensions do not match array contents.");
    }
    return builder_.build_array(declared_shape);
  }

 private:
  [[noreturn]] void fail_parsing(std::string detail) const {
    throw SqlError(SqlState::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text_)
        .with_detail(std::move(detail));
  }

  bool consume_symbol(char symbol) {
    consume_while(input_, absl::ascii_isspace);
    return consume_character(input_, symbol);
  }

  int64_t parse_bound() {
    const bool is_negative = consume_sign(input_);
    const std::optional<int64_t> number = parse_digits(consume_digits(input_));
    if (!number) fail_parsing("Missing array dimension value.");
    if (*number > int64_t{INT32_MAX} + is_negative) {
      throw SqlError(SqlState::kProgramLimitExceeded, "array bound is out of integer range");
    }
    return is_negative ? -*number : *number;
  }

  ArrayShape parse_bounds() {
    ArrayShape shape;
    while (consume_symbol('[')) {
      check_dimension_count(shape.size() + 1);
      int64_t lower_bound = 1;
      int64_t upper_bound = parse_bound();
      if (consume_character(input_, ':')) lower_bound = std::exchange(upper_bound, parse_bound());
      if (!consume_character(input_, ']')) fail_parsing(R"(Missing "]" after array dimensions.)");
      if (upper_bound < lower_bound) {
        throw SqlError(SqlState::kArraySubscriptError,
                       "upper bound cannot be less than lower bound");
      }
      shape.push_back(
          {static_cast<int32_t>(std::min<int64_t>(upper_bound - lower_bound + 1, INT32_MAX)),
           static_cast<int32_t>(lower_bound)});
    }
    if (!shape.empty() && !consume_symbol('=')) {
      fail_parsing(R"(Missing "=" after array dimensions.)");
    }
    return shape;
  }

  // Parses what follows an opening brace.
  void parse_level(size_t level) {
    check_dimension_count(level + 1);
    const bool is_first_visit = level == shape_.size();
    if (is_first_visit) shape_.emplace_back();
    int32_t length = 0;
    if (level > 0 || !consume_symbol('}')) {
      do {
        const bool is_nested = consume_symbol('{');
        if (!(is_first_visit && length == 0) && is_nested != (level + 1 < shape_.size())) {
          fail_parsing(is_nested ? R"(Unexpected "{" character.)" : "Unexpected array element.");
        }
        is_nested ? parse_level(level + 1) : parse_element();
        ++length;
      } while (consume_symbol(','));
      if (!consume_symbol('}')) {
        fail_parsing(input_.empty() ? "Unexpected end of input." : "Unexpected array element.");
      }
    }
    if (!is_first_visit && shape_[level].length != length) {
      fail_parsing("Multidimensional arrays must have sub-arrays with matching dimensions.");
    }
    shape_[level].length = length;
  }

  void parse_element() {
    const bool is_quoted = consume_character(input_, '"');
    element_.clear();
    // Spaces up to the last escaped character are significant.
    size_t escaped_size = 0;
    while (true) {
      element_ += consume_while(input_, [&](char character) {
        return character != '"' && character != '\\' &&
               (is_quoted || (character != ',' && character != '{' && character != '}'));
      });
      if (input_.size() < 2 || input_[0] != '\\') break;
      element_ += input_[1];
      input_.remove_prefix(2);
      escaped_size = element_.size();
    }
    if (is_quoted ? !consume_character(input_, '"') : input_.empty()) {
      fail_parsing("Unexpected end of input.");
    }
    consume_while(input_, absl::ascii_isspace);
    if (!input_.starts_with(',') && !input_.starts_with('}')) {
      fail_parsing("Unexpected array element.");
    }
    if (!is_quoted) {
      while (element_.size() > escaped_size && absl::ascii_isspace(element_.back())) {
        element_.pop_back();
      }
      if (element_.empty()) fail_parsing(fmt::format("Unexpected \"{}\" character.", input_[0]));
      if (escaped_size == 0 && equals_ignoring_case(element_, "null")) {
        return builder_.append_element({});
      }
    }
    builder_.append_element(parse_text_value(element_, element_type_, context_));
  }

  std::string_view text_;
  std::string_view input_;
  DataType element_type_;
  const FormatContext& context_;
  ArrayShape shape_;
  ArrayBuilder builder_;
  std::string element_;
};

Value parse_vector_text(std::string_view text, TypeId element_type) {
  ArrayBuilder builder;
  for (text = trim_whitespace(text); !text.empty(); text = trim_whitespace(text)) {
    builder.append_element(
        parse_text_value(consume_while(text, std::not_fn(absl::ascii_isspace)), element_type, {}));
  }
  return builder.build_array(0);
}

int32_t consume_integer(std::string_view& input) {
  if (input.size() < 4) {
    throw SqlError(SqlState::kProtocolViolation, "insufficient data left in message");
  }
  const auto number = static_cast<int32_t>(read_big_endian(input.substr(0, 4)));
  input.remove_prefix(4);
  return number;
}

// Quotes the text from `start` to the end of `output`. A record doubles its special characters,
// and an array precedes them with a backslash.
void quote_suffix(size_t start, bool is_record, std::string& output) {
  const std::string text = output.substr(start);
  output.resize(start);
  output += '"';
  for (const char character : text) {
    if (character == '"' || character == '\\') output += is_record ? character : '\\';
    output += character;
  }
  output += '"';
  check_value_size(output.size() - start);
}

void append_element_text(const Value& element, TypeId type_id, const FormatContext& context,
                         std::string& output) {
  if (element.is_null()) {
    output += "NULL";
    return;
  }
  const size_t start = output.size();
  append_text_value(element, type_id, context, output);
  if (output.size() > kMinLargeValueSize) report_large_value(output.size());
  if (is_integer_type(type_id)) return;
  const std::string_view text = std::string_view(output).substr(start);
  if (text.empty() || text.find_first_of(kArraySpecialCharacters) != std::string_view::npos ||
      equals_ignoring_case(text, "null")) {
    quote_suffix(start, false, output);
  }
}

void append_level_text(std::span<const ArrayDimension> dimensions, ArrayView::Iterator& element,
                       TypeId element_type, const FormatContext& context, std::string& output) {
  output += '{';
  for (int32_t index = 0; !dimensions.empty() && index < dimensions[0].length; ++index) {
    if (index > 0) output += ',';
    if (dimensions.size() > 1) {
      append_level_text(dimensions.subspan(1), element, element_type, context, output);
    } else {
      append_element_text(*element, element_type, context, output);
      ++element;
    }
  }
  output += '}';
}

void consume_type_oid(std::string_view& bytes, TypeId type, std::string_view description) {
  const uint32_t oid = consume_integer(bytes);
  // The OID of a user-defined type can be that of another server, or of a domain over `type`.
  if (oid == get_type_oid(type) || oid >= kFirstUserTypeOid) return;
  throw SqlError(SqlState::kDatatypeMismatch, "binary data has {} {} instead of expected {} ({})",
                 description, oid, get_type_oid(type), format_type_name(type));
}

}  // namespace

void throw_invalid_binary(std::string_view message) {
  throw SqlError(SqlState::kInvalidBinaryRepresentation, "{}", message);
}

void append_sized_binary(const Value& value, TypeId type_id, std::string& output) {
  const size_t start = output.size();
  output.append(4, '\xFF');
  if (value.is_null()) return;
  append_binary_value(value, type_id, output);
  std::string size;
  append_big_endian(output.size() - start - 4, 4, size);
  std::ranges::copy(size, output.data() + start);
}

Value consume_sized_binary(std::string_view& bytes, DataType type) {
  const int32_t size = consume_integer(bytes);
  if (size == -1) return {};
  if (size < 0 || size > std::ssize(bytes))
    throw_invalid_binary("insufficient data left in message");
  return parse_binary_value(std::exchange(bytes, bytes.substr(size)).substr(0, size), type);
}

Value parse_array_text(std::string_view text, DataType type, const FormatContext& context) {
  const TypeId element_type = get_element_type(type.id);
  if (is_vector_type(type.id)) return parse_vector_text(text, element_type);
  const int32_t typmod = element_type == TypeId::kInterval ? type.typmod : kNoTypmod;
  return ArrayParser(text, {element_type, typmod}, context).parse_array();
}

Value parse_array_binary(std::string_view bytes, TypeId type_id) {
  const TypeId element_type = get_element_type(type_id);
  const int32_t dimension_count = consume_integer(bytes);
  if (dimension_count < 0) throw_invalid_binary("invalid number of dimensions");
  check_dimension_count(dimension_count);
  if ((consume_integer(bytes) & ~1) != 0) throw_invalid_binary("invalid array flags");
  consume_type_oid(bytes, element_type, "array element type");
  ArrayShape shape(dimension_count);
  for (ArrayDimension& dimension : shape)
    dimension = {consume_integer(bytes), consume_integer(bytes)};
  ArrayBuilder builder;
  for (size_t count = count_array_elements(shape); count > 0; --count) {
    const Value element = consume_sized_binary(bytes, element_type);
    if (element.is_null() && is_vector_type(type_id)) throw_invalid_binary("invalid vector data");
    builder.append_element(element);
  }
  if (!bytes.empty()) throw_invalid_binary("incorrect binary data format");
  return is_vector_type(type_id) ? builder.build_array(0) : builder.build_array(shape);
}

Value parse_record_binary(std::string_view bytes, TypeId type_id) {
  const std::span<const RecordField> fields = get_record_fields(type_id);
  if (const int32_t field_count = consume_integer(bytes); field_count != std::ssize(fields)) {
    throw SqlError(SqlState::kDatatypeMismatch, "wrong number of columns: {}, expected {}",
                   field_count, fields.size());
  }
  ArrayBuilder record;
  for (const RecordField& field : fields) {
    consume_type_oid(bytes, field.type.id, "type");
    record.append_element(consume_sized_binary(bytes, field.type));
  }
  if (!bytes.empty()) throw_invalid_binary("incorrect binary data format");
  return record.build_array();
}

void append_array_text(const Value& array, TypeId type_id, const FormatContext& context,
                       std::string& output) {
  const ArrayView view(array);
  const TypeId element_type = get_element_type(type_id);
  if (is_vector_type(type_id)) {
    std::string_view separator;
    for (const Value& element : view) {
      append_element_text(element, element_type, context, output += std::exchange(separator, " "));
    }
    return;
  }
  const ArrayShape& shape = view.get_shape();
  if (std::ranges::count(shape, 1, &ArrayDimension::lower_bound) != std::ssize(shape)) {
    for (const ArrayDimension& dimension : shape) {
      output += fmt::format("[{}:{}]", dimension.lower_bound, dimension.get_upper_bound());
    }
    output += '=';
  }
  ArrayView::Iterator element = view.begin();
  append_level_text(shape, element, element_type, context, output);
}

void append_record_text(const Value& record, TypeId type_id, const FormatContext& context,
                        std::string& output) {
  const std::span<const RecordField> fields = get_record_fields(type_id);
  output += '(';
  size_t index = 0;
  for (const Value& value : read_record(record, type_id)) {
    if (index > 0) output += ',';
    const TypeId field_type = fields[index++].type.id;
    if (value.is_null()) continue;
    const size_t start = output.size();
    append_text_value(value, field_type, context, output);
    if (output.size() == start ||
        output.find_first_of(kRecordSpecialCharacters, start) != std::string::npos) {
      quote_suffix(start, true, output);
    }
  }
  output += ')';
}

void append_array_binary(const Value& array, TypeId type_id, std::string& output) {
  const ArrayView view(array);
  const TypeId element_type = get_element_type(type_id);
  append_big_endian(view.get_shape().size(), 4, output);
  append_big_endian(0, 4, output);
  const size_t null_flag_index = output.size() - 1;
  append_big_endian(get_type_oid(element_type), 4, output);
  for (const ArrayDimension& dimension : view.get_shape()) {
    append_big_endian(dimension.length, 4, output);
    append_big_endian(dimension.lower_bound, 4, output);
  }
  for (const Value& element : view) {
    if (element.is_null()) output[null_flag_index] = 1;
    append_sized_binary(element, element_type, output);
  }
}

void append_record_binary(const Value& record, TypeId type_id, std::string& output) {
  const std::span<const RecordField> fields = get_record_fields(type_id);
  append_big_endian(fields.size(), 4, output);
  size_t index = 0;
  for (const Value& value : read_record(record, type_id)) {
    const DataType field_type = fields[index++].type;
    append_big_endian(get_type_oid(field_type.get_declared_type()), 4, output);
    append_sized_binary(value, field_type.id, output);
  }
}

}  // namespace tessera
