#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "types/value.h"

namespace tessera {

// The numbers are PostgreSQL's type OIDs. They are sent to clients and stored on disk.
enum class TypeId : uint32_t {
  kBool = 16,
  kBytea = 17,
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt4 = 23,
  kText = 25,
  kOid = 26,
  kFloat4 = 700,
  kFloat8 = 701,
  // The type of a string literal, NULL or a parameter before type resolution.
  kUnknown = 705,
  kBpchar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTimestamp = 1114,
  kTimestamptz = 1184,
  kInterval = 1186,
  kNumeric = 1700,
  // Only in function signatures: accepts an argument of any type.
  kAny = 2276,
  kVoid = 2278,
  kUuid = 2950,
  kXid8 = 5069,
};

// pg_type.typcategory.
enum class TypeCategory : char {
  kBoolean = 'B',
  kDatetime = 'D',
  kNumeric = 'N',
  kPseudo = 'P',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kUnknown = 'X',
};

inline constexpr int32_t kNoTypmod = -1;
// Functions refuse to produce a larger string, with 54000.
inline constexpr size_t kMaxValueByteCount = size_t{256} << 20;

// A type and its modifier, such as the length of varchar(n), in PostgreSQL's encoding.
struct DataType {
  constexpr DataType() = default;
  // Implicit, because most types have no modifier.
  constexpr DataType(TypeId type_id, int32_t modifier = kNoTypmod)
      : id(type_id), typmod(modifier) {}
  bool operator==(const DataType&) const = default;

  TypeId id = TypeId::kUnknown;
  int32_t typmod = kNoTypmod;
};

struct TypeInfo {
  TypeId id;
  // pg_type.typname, such as "int4".
  std::string_view name;
  // The name in error messages, such as "integer".
  std::string_view display_name;
  // pg_type.typlen, for RowDescription. Negative if the length is variable.
  int16_t length;
  TypeCategory category;
  bool is_preferred;
  ValueKind value_kind;
};

constexpr uint32_t get_type_oid(TypeId id) { return static_cast<uint32_t>(id); }
constexpr bool is_integer_type(TypeId id) {
  return id == TypeId::kInt2 || id == TypeId::kInt4 || id == TypeId::kInt8;
}

std::span<const TypeInfo> get_all_types();
// `id` must be an enumerator: convert external OIDs with find_type_by_oid.
const TypeInfo& get_type_info(TypeId id);
inline ValueKind get_value_kind(TypeId id) { return get_type_info(id).value_kind; }
std::optional<TypeId> find_type_by_oid(uint32_t oid);
// Looks up pg_type.typname, to which the grammar has already converted SQL spellings.
std::optional<TypeId> find_type_by_name(std::string_view name);
// Whether a table column can have this type.
bool is_column_type(TypeId id);

// Returns the type for an unqualified type name and its modifiers, as the grammar produces them:
// ("numeric", {10, 2}), ("bpchar", {1}), ("interval", {field mask, precision}). Throws 0A000 for
// a PostgreSQL type that is not supported, 42704 for any other name, and 22023 or 42601 for
// invalid modifiers.
DataType resolve_type_name(std::string_view name, std::span<const int32_t> modifiers = {});

// Returns the SQL name with modifiers, such as "character varying(10)".
std::string format_type_name(DataType type);

}  // namespace tessera
