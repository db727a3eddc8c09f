#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "types/value.h"

// The encoding of values and rows for disk and RPC. Each value starts with a tag that gives its
// representation, so decoding needs no types. A row is a format version, a column count and the
// values. Decoders check bounds, and throw XX001 for malformed input.
namespace tessera {

// Appends one value, such as a constant of a plan.
void encode_value(const Value& value, std::string& output);
// Decodes the value at the start of `input` and removes it from `input`.
Value decode_value(std::string_view& input);
// Removes `value_count` values from the start of `input`.
void skip_values(std::string_view& input, size_t value_count);

// Appends one row. Rows are self-delimiting, so they can be concatenated.
void encode_row(std::span<const Value> row, std::string& output);
// Decodes the row at the start of `input` into `row`, which is resized, and removes it from
// `input`.
void decode_next_row(std::string_view& input, Row& row);
// Decodes `encoded_row`, which is exactly one row.
Row decode_row(std::string_view encoded_row);

// For each i in `column_indexes`, which must be ascending, decodes column i of a stored row into
// `row[i]`. Other elements of `row` are unchanged. If the row was written before column i was
// added, `row[i]` becomes `missing_values[i]`, or NULL if `missing_values` has no such element.
void decode_columns(std::string_view encoded_row, std::span<const uint32_t> column_indexes,
                    std::span<Value> row, std::span<const Value> missing_values = {});

// decode_columns for every index of `row`.
void decode_all_columns(std::string_view encoded_row, std::span<Value> row,
                        std::span<const Value> missing_values = {});

}  // namespace tessera
