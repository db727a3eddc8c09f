#include "types/record_io.h"

#include "types/defined_types.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

class RecordParser {
 public:
  explicit RecordParser(std::string_view text) : text_(text), input_(text) {}

  Value parse_record(std::span<const RecordField> fields, const FormatContext& context) {
    consume_while(input_, absl::ascii_isspace);
    if (!consume_symbol('(')) fail_parsing("Missing left parenthesis.");
    ArrayBuilder record;
    for (const RecordField& field : fields) {
      if (record.get_size() > 0 && !consume_symbol(',')) fail_parsing("Too few columns.");
      record.append_element(
          is_at_field_end() ? Value() : parse_text_value(read_field(), field.type, context));
    }
    if (!consume_symbol(')')) fail_parsing("Too many columns.");
    if (!trim_whitespace(input_).empty()) fail_parsing("Junk after right parenthesis.");
    return record.build_array();
  }

 private:
  [[noreturn]] void fail_parsing(std::string detail) const {
    throw SqlError(SqlState::kInvalidTextRepresentation, R"(malformed record literal: "{}")", text_)
        .with_detail(std::move(detail));
  }

  bool consume_symbol(char symbol) { return consume_character(input_, symbol); }

  [[nodiscard]] bool is_at_field_end() const {
    return input_.starts_with(',') || input_.starts_with(')');
  }

  const std::string& read_field() {
    if (!consume_field(input_, ",)", field_)) fail_parsing("Unexpected end of input.");
    return field_;
  }

  std::string_view text_;
  std::string_view input_;
  std::string field_;
};

}  // namespace

bool consume_field(std::string_view& input, std::string_view terminators, std::string& field) {
  field.clear();
  for (bool is_quoted = false;
       is_quoted || input.empty() || terminators.find(input[0]) == std::string_view::npos;) {
    if (!consume_character(input, '"')) {
      consume_character(input, '\\');
    } else if (!is_quoted || !input.starts_with('"')) {
      is_quoted = !is_quoted;
      continue;
    }
    if (input.empty()) return false;
    field += input.front();
    input.remove_prefix(1);
  }
  return true;
}

ArrayView read_record(const Value& record, TypeId type_id) {
  ArrayView fields(record);
  if (fields.get_size() == get_record_fields(type_id).size()) return fields;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access due to a concurrent change of type {}",
                 format_type_name(type_id))
      .with_cause(ErrorCause::kOtherTypeVersion);
}

Value parse_record_text(std::string_view text, TypeId type_id, const FormatContext& context) {
  return RecordParser(text).parse_record(get_record_fields(type_id), context);
}

}  // namespace tessera
