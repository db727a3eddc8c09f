#pragma once

#include <span>
#include <string>
#include <vector>

#include "pgwire/session.h"
#include "sql/plan/plan.h"
#include "types/value_io.h"

namespace tessera {

// Returns element `index` of a list of formats as in BindRequest.
inline WireFormat get_wire_format(std::span<const WireFormat> formats, size_t index) {
  return formats.empty() ? WireFormat::kText : formats[formats.size() == 1 ? 0 : index];
}

inline Value decode_wire_value(const WireValue& value, WireFormat format, DataType type,
                               const FormatContext& context) {
  if (!value) return {};
  return format == WireFormat::kBinary ? parse_binary_value(*value, type)
                                       : parse_text_value(*value, type, context);
}

// Converts results to their wire formats in buffers that the sessions of one event loop share. A
// result is valid until the next call.
class RowEncoder {
 public:
  std::span<const FieldDescription> describe_columns(std::span<const ResultColumn> columns,
                                                     std::span<const WireFormat> formats);
  std::span<const WireValue> encode_values(std::span<const Value> row,
                                           std::span<const ResultColumn> columns,
                                           std::span<const WireFormat> formats,
                                           const FormatContext& context);

 private:
  std::vector<FieldDescription> fields_;
  std::string bytes_;
  std::vector<size_t> offsets_;
  std::vector<WireValue> values_;
};

}  // namespace tessera
