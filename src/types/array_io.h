#pragma once

#include <string>
#include <string_view>

#include "types/value_io.h"

// The text and binary formats of arrays, int2vector, oidvector and records.
namespace tessera {

// These apply `type.typmod` to no element, but pass it to the parser of an interval.
Value parse_array_text(std::string_view text, DataType type, const FormatContext& context);
Value parse_array_binary(std::string_view bytes, TypeId type_id);
Value parse_record_binary(std::string_view bytes, TypeId type_id);

void append_array_text(const Value& array, TypeId type_id, const FormatContext& context,
                       std::string& output);
void append_record_text(const Value& record, TypeId type_id, const FormatContext& context,
                        std::string& output);
void append_array_binary(const Value& array, TypeId type_id, std::string& output);
void append_record_binary(const Value& record, TypeId type_id, std::string& output);

// An element of those binary formats: its size, which is -1 for NULL, and its bytes.
void append_sized_binary(const Value& value, TypeId type_id, std::string& output);
Value consume_sized_binary(std::string_view& bytes, DataType type);
[[noreturn]] void throw_invalid_binary(std::string_view message);

}  // namespace tessera
