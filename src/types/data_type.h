#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "types/int128.h"
#include "types/value.h"

namespace tessera {

// The numbers are PostgreSQL's type OIDs. They are sent to clients and stored on disk. Not every
// array type has an enumerator: see get_array_type. The others are in defined_types.h.
enum class TypeId : uint32_t {
  kNone = 0,
  kBool = 16,
  kBytea = 17,
  // "char", a string of at most one byte.
  kChar = 18,
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt2Vector = 22,
  kInt4 = 23,
  kRegproc = 24,
  kText = 25,
  kOid = 26,
  // An opaque row address.
  kTid = 27,
  kXid = 28,
  kOidVector = 30,
  kJson = 114,
  kPgNodeTree = 194,
  kCidr = 650,
  kFloat4 = 700,
  kFloat8 = 701,
  // The type of a string literal, NULL or a parameter before type resolution.
  kUnknown = 705,
  kInet = 869,
  kCharArray = 1002,
  kNameArray = 1003,
  kInt2Array = 1005,
  kInt4Array = 1007,
  kTextArray = 1009,
  kInt8Array = 1016,
  kFloat4Array = 1021,
  kFloat8Array = 1022,
  kOidArray = 1028,
  kAclitem = 1033,
  kAclitemArray = 1034,
  kBpchar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestamptz = 1184,
  kInterval = 1186,
  kTimetz = 1266,
  // The values of these two are strings of the characters 0 and 1.
  kBit = 1560,
  kVarbit = 1562,
  kNumeric = 1700,
  kRefcursor = 1790,
  kRegprocedure = 2202,
  kRegoper = 2203,
  kRegoperator = 2204,
  kRegclass = 2205,
  kRegtype = 2206,
  kVoid = 2278,
  kUuid = 2950,
  kPgLsn = 3220,
  kTsVector = 3614,
  kTsQuery = 3615,
  kRegconfig = 3734,
  kRegdictionary = 3769,
  kJsonb = 3802,
  kInt4Range = 3904,
  kNumRange = 3906,
  kTsRange = 3908,
  kTstzRange = 3910,
  kDateRange = 3912,
  kInt8Range = 3926,
  kJsonPath = 4072,
  kRegnamespace = 4089,
  kRegrole = 4096,
  kRegcollation = 4191,
  kXid8 = 5069,
  // The types of extensions. Clients see other OIDs: see get_type_oid.
  kCitext = 9000,

  // Only in function signatures. kAny accepts an argument of any type, and kRecord any record.
  kRecord = 2249,
  kAny = 2276,
  kAnyArray = 2277,
  kTrigger = 2279,
  kAnyElement = 2283,
  kRecordArray = 2287,
  kAnyNonArray = 2776,
  kAnyEnum = 3500,
  kAnyCompatible = 5077,
  kAnyCompatibleArray = 5078,
};

// The TypeIds from this number on are those of defined_types.h.
inline constexpr uint32_t kFirstDefinedTypeId = 1U << 31;

// pg_type.typcategory.
enum class TypeCategory : char {
  kArray = 'A',
  kBoolean = 'B',
  kComposite = 'C',
  kDatetime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kRange = 'R',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kBitString = 'V',
  kUnknown = 'X',
  kInternal = 'Z',
  // pg_type has the category of the base type instead.
  kDomain = 'd',
};

inline constexpr int32_t kNoTypmod = -1;
// Functions refuse to produce a larger string, with 54000.
inline constexpr size_t kMaxValueByteCount = size_t{256} << 20;
[[noreturn]] void throw_value_too_large();
// Tells this thread's LargeValueScope, if it has one.
void report_large_value(size_t byte_count);
// Call it before a value of `byte_count` bytes is built, or repeatedly while it grows.
inline void check_value_size(Int128 byte_count) {
  if (byte_count <= (1 << 20)) return;
  if (byte_count > kMaxValueByteCount) throw_value_too_large();
  report_large_value(static_cast<size_t>(byte_count));
}

// An expression has the highest value among its operands. The numbers are stored. A linguistic
// collation has the bit of its provider, and the letters of its locale below that (collator.h).
enum class Collation : uint32_t {
  // That of the database.
  kDefault = 0,
  // These two sort by bytes, and only ASCII characters are their letters.
  kC = 1,
  kPosix = 2,
  kLibc = 1U << 28,
  kIcu = 1U << 29,
  // That of operands with different collations, one of which is linguistic.
  kConflict = kLibc | kIcu,
  // The result of a COLLATE clause has this bit.
  kExplicit = 1U << 30,
};

constexpr bool has_bits(Collation collation, Collation bits) {
  return (static_cast<uint32_t>(collation) & static_cast<uint32_t>(bits)) != 0;
}
constexpr Collation add_bits(Collation collation, Collation bits) {
  return Collation{static_cast<uint32_t>(collation) | static_cast<uint32_t>(bits)};
}
// Returns the collation of a column that stores an expression's values.
constexpr Collation make_implicit(Collation collation) {
  return Collation{static_cast<uint32_t>(collation) % static_cast<uint32_t>(Collation::kExplicit)};
}
// Includes kConflict.
constexpr bool is_linguistic(Collation collation) {
  return has_bits(collation, Collation::kConflict);
}
constexpr bool has_ascii_letters(Collation collation) {
  return make_implicit(collation) != Collation::kDefault && !is_linguistic(collation);
}
constexpr Collation combine_collations(Collation left, Collation right) {
  const Collation lower = left < right ? left : right;
  const Collation higher = left < right ? right : left;
  const bool is_conflict =
      lower != higher && lower != Collation::kDefault && is_linguistic(higher) &&
      has_bits(lower, Collation::kExplicit) == has_bits(higher, Collation::kExplicit);
  return is_conflict ? add_bits(higher, Collation::kConflict) : higher;
}

// A type and its modifier, such as the length of varchar(n), in PostgreSQL's encoding.
struct DataType {
  constexpr DataType() = default;
  // Implicit, because most types have no modifier.
  constexpr DataType(TypeId type_id, int32_t modifier = kNoTypmod)
      : id(type_id), typmod(modifier) {}
  // Ignores the collation and the domain, which affect no value.
  bool operator==(const DataType& other) const { return id == other.id && typmod == other.typmod; }

  [[nodiscard]] TypeId get_declared_type() const { return domain != TypeId::kNone ? domain : id; }
  // The modifier of a domain is part of its definition.
  [[nodiscard]] int32_t get_declared_typmod() const {
    return domain != TypeId::kNone ? kNoTypmod : typmod;
  }
  [[nodiscard]] DataType get_base_type() const {
    DataType base_type = *this;
    base_type.domain = TypeId::kNone;
    return base_type;
  }

  // Never a domain or an array of one, so only the binder and the catalogs deal with those.
  TypeId id = TypeId::kUnknown;
  int32_t typmod = kNoTypmod;
  Collation collation = Collation::kDefault;
  // The domain or array of a domain whose base type is `id` with `typmod`, or kNone. The value of
  // an expression with a domain has passed its constraints.
  TypeId domain = TypeId::kNone;
};

struct TypeInfo {
  TypeId id = TypeId::kNone;
  // pg_type.typname, such as "int4".
  std::string_view name;
  // The name in error messages, such as "integer".
  std::string_view display_name;
  // pg_type.typlen, for RowDescription. Negative if the length is variable.
  int16_t length = -1;
  TypeCategory category = TypeCategory::kPseudo;
  bool is_preferred = false;
  ValueKind value_kind = ValueKind::kString;
  // pg_type.typarray and typelem, or kNone.
  TypeId array_type = TypeId::kNone;
  TypeId element_type = TypeId::kNone;
  uint32_t oid = static_cast<uint32_t>(id);
};

constexpr bool is_defined_type(TypeId id) {
  return static_cast<uint32_t>(id) >= kFirstDefinedTypeId;
}
// int2vector and oidvector are arrays with another text format and the lower bound 0.
constexpr bool is_vector_type(TypeId id) {
  return id == TypeId::kInt2Vector || id == TypeId::kOidVector;
}
constexpr bool is_integer_type(TypeId id) {
  return id == TypeId::kInt2 || id == TypeId::kInt4 || id == TypeId::kInt8;
}

// Returns the built-in types, including arrays and pseudo-types.
std::span<const TypeInfo> get_all_types();
// Convert external OIDs with find_type_by_oid.
const TypeInfo& get_type_info(TypeId id);
inline ValueKind get_value_kind(TypeId id) { return get_type_info(id).value_kind; }
inline uint32_t get_type_oid(TypeId id) {
  return id >= TypeId::kCitext ? get_type_info(id).oid : static_cast<uint32_t>(id);
}
// Returns kNone unless `id` is an array type.
inline TypeId get_element_type(TypeId id) { return get_type_info(id).element_type; }
inline bool is_array_type(TypeId id) { return get_element_type(id) != TypeId::kNone; }
// Throws 42704 if there is no array of `id`.
TypeId get_array_type(TypeId id);
inline bool is_enum_type(TypeId id) { return get_type_info(id).category == TypeCategory::kEnum; }
inline bool is_record_type(TypeId id) {
  return get_type_info(id).category == TypeCategory::kComposite;
}
// Whether `id` is a record type with a name: that of CREATE TYPE, or the row type of a relation.
inline bool is_composite_type(TypeId id) {
  return is_record_type(id) && get_type_oid(id) != static_cast<uint32_t>(TypeId::kRecord);
}
inline bool is_domain_type(TypeId id) {
  return is_defined_type(id) && get_type_info(id).category == TypeCategory::kDomain;
}
inline bool is_collatable_type(TypeId id) {
  return get_type_info(is_array_type(id) ? get_element_type(id) : id).category ==
         TypeCategory::kString;
}
// Returns `type` as that of a result that is computed from a value of type `operand`.
inline DataType inherit_collation(DataType type, DataType operand) {
  if (operand.collation != Collation::kDefault && is_collatable_type(type.id))
    type.collation = combine_collations(type.collation, operand.collation);
  return type;
}
// Whether `id` is regclass or a similar type, whose values are in types/oid_alias.h.
bool is_oid_alias_type(TypeId id);
// Whether values can be sorted, grouped and used as keys. Those of json cannot.
bool is_comparable_type(TypeId id);
// Throws 42883 unless they can.
void require_comparable_type(TypeId id);
// Finds only built-in types.
std::optional<TypeId> find_type_by_oid(uint32_t oid);
// Looks up pg_type.typname, to which the grammar has already converted SQL spellings.
std::optional<TypeId> find_type_by_name(std::string_view name);
// Returns the pseudo-type with this OID or name that a routine's signature can have, or kNone.
TypeId find_signature_type(uint32_t oid);
TypeId find_signature_type(std::string_view name);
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
