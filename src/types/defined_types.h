#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "types/data_type.h"

// Enum and record types, and their arrays. Each distinct definition is interned (see
// record_type_scope.h), and its TypeId is a handle that means nothing to another process: send the
// result of encode_type_definition instead. All functions are thread-safe.
namespace tessera {

inline constexpr uint32_t kFirstUserTypeOid = 16384;

struct RecordField {
  std::string name;
  DataType type;
};

struct EnumLabel {
  std::string name;
  // The stored value, which also gives the order. It never changes.
  int64_t position = 0;

  bool operator==(const EnumLabel&) const = default;
};

// One version of an enum. All versions have the same `oid`.
struct EnumDefinition {
  std::string schema;
  std::string name;
  uint32_t oid = 0;
  uint32_t array_oid = 0;
  // In ascending order of position.
  std::vector<EnumLabel> labels;
};

// These throw 54000 if the definition is too large or too deeply nested, or if the process has too
// many. Records have the OID of `record`.
TypeId intern_record_type(std::vector<RecordField> fields);
TypeId intern_enum_type(EnumDefinition definition);

// `id` must be a result of the respective function above.
std::span<const RecordField> get_record_fields(TypeId id);
const EnumDefinition& get_enum_definition(TypeId id);

// Convert between a label and a value of the enum `id`. An unknown label gives 22P02.
int64_t parse_enum_label(std::string_view label, TypeId id);
std::string_view get_enum_label(int64_t position, TypeId id);

// Returns an empty string for a built-in type, which its OID identifies.
std::string encode_type_definition(TypeId id);
// Throws XX001 if `definition` is malformed, or is empty and `oid` is unknown.
TypeId decode_type_definition(uint32_t oid, std::string_view definition);

namespace detail {
const TypeInfo& get_defined_type_info(TypeId id);
}  // namespace detail

}  // namespace tessera
