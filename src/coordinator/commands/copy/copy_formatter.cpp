#include "coordinator/commands/copy/copy_formatter.h"

#include "types/byte_order.h"

namespace tessera {
namespace {

void append_text_field(const CopyOptions& options, std::string_view field, std::string& output) {
  for (const char byte : field) {
    if (byte >= '\b' && byte <= '\r') {
      output += {'\\', "btnvfr"[byte - '\b']};
      continue;
    }
    if (byte == '\\' || byte == options.delimiter) output += '\\';
    output += byte;
  }
}

void append_csv_field(const CopyOptions& options, std::string_view field, bool force_quote,
                      std::string& output) {
  const char special_bytes[] = {options.delimiter, options.quote, '\n', '\r'};
  // Unquoted, these two would read back as NULL and as the end-of-copy marker.
  const bool is_ambiguous =
      field == options.null_text || (options.columns.size() == 1 && field == "\\.");
  if (!force_quote && !is_ambiguous &&
      field.find_first_of(special_bytes, 0, std::size(special_bytes)) == std::string_view::npos) {
    output += field;
    return;
  }
  output += options.quote;
  for (const char byte : field) {
    if (byte == options.quote || byte == options.escape) output += options.escape;
    output += byte;
  }
  output += options.quote;
}

void append_line(const CopyOptions& options, std::span<const WireValue> fields, bool is_header,
                 std::string& output) {
  for (size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) output += options.delimiter;
    if (const WireValue& field = fields[index]; !field) {
      output += options.null_text;
    } else if (options.format == CopyFormat::kCsv) {
      append_csv_field(options, *field, !is_header && options.columns[index].force_quote, output);
    } else {
      append_text_field(options, *field, output);
    }
  }
  output += '\n';
}

}  // namespace

void append_copy_header(const CopyOptions& options, std::string& output) {
  if (options.format == CopyFormat::kBinary) {
    output += kBinaryCopySignature;
    // No flags and no header extension.
    append_big_endian(0, 8, output);
  } else if (options.header != CopyHeader::kNone) {
    std::vector<WireValue> names;
    names.reserve(options.columns.size());
    for (const CopyColumn& column : options.columns) names.emplace_back(column.name);
    append_line(options, names, true, output);
  }
}

void append_copy_row(const CopyOptions& options, std::span<const WireValue> fields,
                     std::string& output) {
  if (options.format != CopyFormat::kBinary) {
    append_line(options, fields, false, output);
    return;
  }
  append_big_endian(fields.size(), 2, output);
  for (const WireValue& field : fields) {
    append_big_endian(field ? field->size() : UINT32_MAX, 4, output);
    output += field.value_or("");
  }
}

void append_copy_trailer(const CopyOptions& options, std::string& output) {
  if (options.format == CopyFormat::kBinary) append_big_endian(UINT16_MAX, 2, output);
}

}  // namespace tessera
