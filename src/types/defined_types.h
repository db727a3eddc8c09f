#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "types/data_type.h"

// Enums, domains, record types and their arrays. Each distinct definition is interned (see
// record_type_scope.h), and its TypeId is a handle that means nothing to another process: send the
// result of encode_type_definition instead. All functions are thread-safe.
namespace tessera {

inline constexpr uint32_t kFirstUserTypeOid = 16384;
// The OID of a relation's row type is the sum of this and the relation's OID.
inline constexpr uint32_t kRowTypeOidOffset = 1U << 29;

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

// An enum, a domain or a composite type is a named type. All of its versions have the same OIDs.
struct TypeIdentity {
  std::string schema;
  std::string name;
  uint32_t oid = 0;
  uint32_t array_oid = 0;
};

struct EnumDefinition : TypeIdentity {
  // In ascending order of position.
  std::vector<EnumLabel> labels{};
};

struct DomainCheck {
  std::string name;
  std::string expression;
  uint32_t oid = 0;
  // False after NOT VALID.
  bool is_validated = true;
};

// The expressions are stored text (sql/plan/stored_text.h), with VALUE as column 0.
struct DomainDefinition : TypeIdentity {
  DataType base_type{};
  bool is_not_null = false;
  std::string default_expression{};
  // Sorted by name, which is the order of evaluation.
  std::vector<DomainCheck> checks{};
  // The named types whose OIDs are in the expressions.
  std::vector<TypeId> expression_types{};
  // The sequences and other relations that the default depends on.
  std::vector<uint32_t> default_relation_oids{};
  // The OID and ObjectReference::encoded_routine of each function in the expressions.
  std::vector<std::pair<uint32_t, std::string>> functions{};
};

struct CompositeDefinition : TypeIdentity {
  // An attribute has the same index in all versions. A dropped one has an empty name, and is not a
  // field of the values.
  std::vector<RecordField> attributes{};
  // For the row type of a partition: the OIDs of its ancestors' row types, to which it converts.
  std::vector<uint32_t> ancestor_oids{};
};

// These throw 54000 if the definition is too large or too deeply nested, or if the process has too
// many. Records have the OID of `record`. With `is_relation_row`, the type replaces a row type.
TypeId intern_record_type(std::vector<RecordField> fields, bool is_relation_row = false);
TypeId intern_enum_type(EnumDefinition definition);
TypeId intern_domain_type(DomainDefinition definition);
TypeId intern_composite_type(CompositeDefinition definition);

// `id` must be a result of the respective function above.
std::span<const RecordField> get_record_fields(TypeId id);
const EnumDefinition& get_enum_definition(TypeId id);
const DomainDefinition& get_domain_definition(TypeId id);
const CompositeDefinition& get_composite_definition(TypeId id);
// `id` must be a named type.
const TypeIdentity& get_type_identity(TypeId id);

inline bool is_not_null_domain(DataType type) {
  return is_domain_type(type.domain) && get_domain_definition(type.domain).is_not_null;
}
inline bool is_row_type(TypeId id) {
  return is_composite_type(id) && get_type_oid(id) >= kRowTypeOidOffset;
}
// Whether `id` is a record that was interned with `is_relation_row`, or an array of one.
bool replaces_row_type(TypeId id);
// Returns the named type that `type` is declared as or has as its elements, or kNone.
TypeId find_named_type(DataType type);
// Returns the domain of the elements of `array_type`, or kNone.
TypeId find_element_domain(DataType array_type);
// Returns the base type of a domain. An array keeps the domain of its elements.
DataType remove_outer_domain(DataType type);
// Returns the type of a column that is declared as `declared_type`. A domain ignores `typmod`.
// Throws 0A000 for an array of a domain over an array.
DataType resolve_domain(TypeId declared_type, int32_t typmod = kNoTypmod);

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
