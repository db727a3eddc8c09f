#include "coordinator/session/row_encoder.h"

#include "types/large_value_scope.h"

namespace tessera {

std::span<const FieldDescription> RowEncoder::describe_columns(
    std::span<const ResultColumn> columns, std::span<const WireFormat> formats) {
  fields_.clear();
  for (const ResultColumn& column : columns) {
    // PostgreSQL reports the base type of a domain, but not that of an array of a domain.
    const TypeId domain = find_element_domain(column.type);
    fields_.push_back({.name = column.name,
                       .table_oid = column.relation_oid,
                       .column_number = column.column_number,
                       .type_oid = get_type_oid(domain == TypeId::kNone ? column.type.id
                                                                        : get_array_type(domain)),
                       .type_size = get_type_info(column.type.id).length,
                       .type_modifier = column.type.typmod,
                       .format = get_wire_format(formats, fields_.size())});
  }
  return fields_;
}

std::span<const WireValue> RowEncoder::encode_values(std::span<const Value> row,
                                                     std::span<const ResultColumn> columns,
                                                     std::span<const WireFormat> formats,
                                                     const FormatContext& context) {
  bytes_.clear();
  offsets_.assign(1, 0);
  for (size_t index = 0; index < row.size(); ++index) {
    if (!row[index].is_null()) {
      if (const size_t size = bytes_.size() + row[index].get_memory_size();
          size > kMinLargeValueSize)
        report_large_value(size);
      if (get_wire_format(formats, index) == WireFormat::kBinary) {
        append_binary_value(row[index], columns[index].type.id, bytes_);
      } else {
        append_text_value(row[index], columns[index].type.id, context, bytes_);
      }
    }
    offsets_.push_back(bytes_.size());
  }
  values_.assign(row.size(), std::nullopt);
  for (size_t index = 0; index < row.size(); ++index) {
    if (row[index].is_null()) continue;
    values_[index].emplace(bytes_.data() + offsets_[index], bytes_.data() + offsets_[index + 1]);
  }
  return values_;
}

}  // namespace tessera
