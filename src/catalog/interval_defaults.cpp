#include "catalog/interval_defaults.h"

#include "common/sql_error.h"
#include "types/value_io.h"

namespace tessera {
namespace {

// Returns `text` in the output format, or an empty string if it is no value of `type`.
std::string normalize_literal(std::string_view text, DataType type) {
  try {
    return format_value(parse_text_value(text, type, {}), type.id);
  } catch (const SqlError&) {
    return {};
  }
}

}  // namespace

void add_default_interval_units(ColumnDescriptor& column) {
  std::string& stored_text = column.default_expression;
  if (column.type.typmod == kNoTypmod || !stored_text.starts_with('\'') ||
      column.type.id != get_array_type(TypeId::kInterval))
    return;
  const std::string literal = stored_text.substr(1, stored_text.size() - 2);
  if (normalize_literal(literal, column.type.id) == literal) return;
  if (const std::string text = normalize_literal(literal, column.type); !text.empty())
    stored_text = '\'' + text + '\'';
}

}  // namespace tessera
