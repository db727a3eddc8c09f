#include "types/data_type.h"

#include <algorithm>
#include <array>
#include <deque>

#include "common/check.h"
#include "common/sql_error.h"
#include "types/defined_types.h"
#include "types/io_types.h"
#include "types/typmod.h"

namespace tessera {
namespace {

using enum TypeId;
using Category = TypeCategory;
using Kind = ValueKind;

constexpr TypeInfo make_type(TypeId id, uint32_t array_oid, std::string_view name,
                             std::string_view display_name, int16_t length, Category category,
                             Kind kind, bool is_preferred = false) {
  return {id,
          name,
          display_name,
          length,
          category,
          is_preferred,
          kind,
          TypeId{array_oid},
          id == kInt2Vector  ? kInt2
          : id == kOidVector ? kOid
                             : kNone};
}

constexpr TypeInfo make_alias_type(TypeId id, uint32_t array_oid, std::string_view name) {
  return make_type(id, array_oid, name, name, 4, Category::kNumeric, Kind::kString);
}

constexpr TypeInfo make_range_type(TypeId id, std::string_view name) {
  return make_type(id, static_cast<uint32_t>(id) + 1, name, name, -1, Category::kRange,
                   Kind::kArray);
}

constexpr TypeInfo make_pseudo_type(TypeId id, std::string_view name, int16_t length) {
  return make_type(id, 0, name, name, length, Category::kPseudo, Kind::kString);
}

// Each one with an array OID also defines its array type.
constexpr TypeInfo kBaseTypes[] = {
    make_type(kInt8, 1016, "int8", "bigint", 8, Category::kNumeric, Kind::kInteger),
    make_type(kInt4, 1007, "int4", "integer", 4, Category::kNumeric, Kind::kInteger),
    make_type(kText, 1009, "text", "text", -1, Category::kString, Kind::kString, true),
    make_type(kBool, 1000, "bool", "boolean", 1, Category::kBoolean, Kind::kBool, true),
    make_type(kInt2, 1005, "int2", "smallint", 2, Category::kNumeric, Kind::kInteger),
    make_type(kNumeric, 1231, "numeric", "numeric", -1, Category::kNumeric, Kind::kNumeric),
    make_type(kFloat4, 1021, "float4", "real", 4, Category::kNumeric, Kind::kFloat),
    make_type(kFloat8, 1022, "float8", "double precision", 8, Category::kNumeric, Kind::kFloat,
              true),
    make_type(kVarchar, 1015, "varchar", "character varying", -1, Category::kString, Kind::kString),
    make_type(kBpchar, 1014, "bpchar", "character", -1, Category::kString, Kind::kPaddedString),
    make_type(kBytea, 1001, "bytea", "bytea", -1, Category::kUser, Kind::kString),
    make_type(kUuid, 2951, "uuid", "uuid", 16, Category::kUser, Kind::kString),
    make_type(kDate, 1182, "date", "date", 4, Category::kDatetime, Kind::kInteger),
    make_type(kTimestamp, 1115, "timestamp", "timestamp without time zone", 8, Category::kDatetime,
              Kind::kInteger),
    make_type(kTimestamptz, 1185, "timestamptz", "timestamp with time zone", 8, Category::kDatetime,
              Kind::kInteger, true),
    make_type(kInterval, 1187, "interval", "interval", 16, Category::kTimespan, Kind::kInterval,
              true),
    make_type(kJson, 199, "json", "json", -1, Category::kUser, Kind::kString),
    make_type(kJsonb, 3807, "jsonb", "jsonb", -1, Category::kUser, Kind::kJsonb),
    make_type(kTime, 1183, "time", "time without time zone", 8, Category::kDatetime,
              Kind::kInteger),
    make_type(kTimetz, 1270, "timetz", "time with time zone", 12, Category::kDatetime,
              Kind::kInteger),
    make_type(kInet, 1041, "inet", "inet", -1, Category::kNetwork, Kind::kString, true),
    make_type(kCidr, 651, "cidr", "cidr", -1, Category::kNetwork, Kind::kString),
    make_type(kBit, 1561, "bit", "bit", -1, Category::kBitString, Kind::kString),
    make_type(kVarbit, 1563, "varbit", "bit varying", -1, Category::kBitString, Kind::kString,
              true),
    make_type(kTid, 1010, "tid", "tid", -1, Category::kUser, Kind::kString),
    make_type(kJsonPath, 4073, "jsonpath", "jsonpath", -1, Category::kUser, Kind::kString),
    make_type(kRefcursor, 2201, "refcursor", "refcursor", -1, Category::kUser, Kind::kString),
    make_type(kName, 1003, "name", "name", 64, Category::kString, Kind::kString),
    make_type(kCitext, 9001, "citext", "citext", -1, Category::kString, Kind::kCaselessString),
    make_type(kOid, 1028, "oid", "oid", 4, Category::kNumeric, Kind::kInteger, true),
    make_type(kPgLsn, 3221, "pg_lsn", "pg_lsn", 8, Category::kUser, Kind::kString),
    make_type(kXid8, 271, "xid8", "xid8", 8, Category::kUser, Kind::kInteger),
    make_type(kXid, 1011, "xid", "xid", 4, Category::kUser, Kind::kInteger),
    make_type(kChar, 1002, "char", "\"char\"", 1, Category::kInternal, Kind::kString),
    make_type(kPgNodeTree, 0, "pg_node_tree", "pg_node_tree", -1, Category::kInternal,
              Kind::kString),
    make_type(kAclitem, 1034, "aclitem", "aclitem", 12, Category::kUser, Kind::kString),
    make_type(kInt2Vector, 1006, "int2vector", "int2vector", -1, Category::kArray, Kind::kArray),
    make_type(kOidVector, 1013, "oidvector", "oidvector", -1, Category::kArray, Kind::kArray),
    make_range_type(kInt4Range, "int4range"),
    make_range_type(kInt8Range, "int8range"),
    make_range_type(kNumRange, "numrange"),
    make_range_type(kDateRange, "daterange"),
    make_range_type(kTsRange, "tsrange"),
    make_range_type(kTstzRange, "tstzrange"),
    make_alias_type(kRegproc, 1008, "regproc"),
    make_alias_type(kRegprocedure, 2207, "regprocedure"),
    make_alias_type(kRegoper, 2208, "regoper"),
    make_alias_type(kRegoperator, 2209, "regoperator"),
    make_alias_type(kRegclass, 2210, "regclass"),
    make_alias_type(kRegtype, 2211, "regtype"),
    make_type(kRegconfig, 3735, "regconfig", "regconfig", 4, Category::kNumeric, Kind::kInteger),
    make_type(kRegdictionary, 3770, "regdictionary", "regdictionary", 4, Category::kNumeric,
              Kind::kInteger),
    make_type(kTsVector, 3643, "tsvector", "tsvector", -1, Category::kUser, Kind::kString),
    make_type(kTsQuery, 3645, "tsquery", "tsquery", -1, Category::kUser, Kind::kString),
    make_alias_type(kRegnamespace, 4090, "regnamespace"),
    make_alias_type(kRegrole, 4097, "regrole"),
    make_alias_type(kRegcollation, 4192, "regcollation"),
    make_type(kUnknown, 0, "unknown", "unknown", -2, Category::kUnknown, Kind::kString),
    make_type(kRecord, 2287, "record", "record", -1, Category::kPseudo, Kind::kArray),
    make_type(kAny, 0, "any", "\"any\"", 4, Category::kPseudo, Kind::kString),
    make_pseudo_type(kVoid, "void", 4),
    make_pseudo_type(kTrigger, "trigger", 4),
    make_pseudo_type(kAnyArray, "anyarray", -1),
    make_pseudo_type(kAnyElement, "anyelement", 4),
    make_pseudo_type(kAnyNonArray, "anynonarray", 4),
    make_pseudo_type(kAnyEnum, "anyenum", 4),
    make_pseudo_type(kAnyCompatible, "anycompatible", 4),
    make_pseudo_type(kAnyCompatibleArray, "anycompatiblearray", -1),
    make_pseudo_type(kCstringType, "cstring", -2),
    make_pseudo_type(kInternalType, "internal", 8),
};

constexpr uint32_t kBuiltinOidLimit = 10000;
// Drivers refuse an unknown type whose OID is below 16384. The sum with the TypeId of an
// extension's type is just below the OIDs that the system catalogs derive.
constexpr uint32_t kExtensionOidOffset = (1U << 30) - kBuiltinOidLimit;

struct BuiltinTypes {
  BuiltinTypes() : types(std::begin(kBaseTypes), std::end(kBaseTypes)) {
    for (const TypeInfo& element : kBaseTypes) {
      if (element.array_type == kNone) continue;
      const std::string& name = names.emplace_back(fmt::format("_{}", element.name));
      types.push_back(
          {.id = element.array_type,
           .name = name,
           .display_name = names.emplace_back(fmt::format("{}[]", element.display_name)),
           .category = element.id == kRecord ? Category::kPseudo : Category::kArray,
           .value_kind = Kind::kArray,
           .element_type = element.id});
    }
    for (size_t index = 0; index < types.size(); ++index) {
      numbers_by_oid.at(types[index].oid) = index + 1;
      if (types[index].id >= kCitext) types[index].oid += kExtensionOidOffset;
    }
  }

  [[nodiscard]] const TypeInfo* find_type(uint32_t oid) const {
    return oid < numbers_by_oid.size() && numbers_by_oid[oid] != 0 ? &types[numbers_by_oid[oid] - 1]
                                                                   : nullptr;
  }

  std::vector<TypeInfo> types;
  std::deque<std::string> names;
  // An index in `types` plus one, or 0.
  std::array<uint8_t, kBuiltinOidLimit> numbers_by_oid{};
};

const BuiltinTypes& get_builtin_types() {
  static const BuiltinTypes builtin_types;
  return builtin_types;
}

// Each name is surrounded by spaces.
constexpr std::string_view kUnsupportedTypeNames =
    " box cid circle line lseg "
    "macaddr macaddr8 money path pg_snapshot point polygon serial serial2 serial4 "
    "serial8 smallserial bigserial "
    "txid_snapshot xml anycompatiblemultirange anycompatiblenonarray anycompatiblerange "
    "anymultirange anyrange datemultirange gtsvector int4multirange int8multirange nummultirange "
    "tsmultirange tstzmultirange event_trigger language_handler fdw_handler "
    "index_am_handler table_am_handler tsm_handler ";

constexpr TypeId kRoutineSignatureTypes[] = {kRecord,        kTrigger,           kAnyElement,
                                             kAnyArray,      kAnyNonArray,       kAnyEnum,
                                             kAnyCompatible, kAnyCompatibleArray};

constexpr int kMaxCharacterLength = 10'485'760;
constexpr int kMaxNumericPrecision = 1000;

// Whether `type` is a pseudo-type without values.
bool is_signature_type(const TypeInfo& type) {
  return type.category == Category::kPseudo && type.id != kVoid;
}

int32_t check_type_length(const TypeInfo& type, int32_t length) {
  const std::string_view name = type.id == kBpchar ? "char" : type.name;
  if (length < 1) {
    throw SqlError(SqlState::kInvalidParameterValue, "length for type {} must be at least 1", name);
  }
  if (length > kMaxCharacterLength) {
    throw SqlError(SqlState::kInvalidParameterValue, "length for type {} cannot exceed {}", name,
                   kMaxCharacterLength);
  }
  return length;
}

int32_t make_checked_numeric_typmod(int32_t precision, int32_t scale) {
  if (precision < 1 || precision > kMaxNumericPrecision) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "NUMERIC precision {} must be between 1 and {}", precision,
                   kMaxNumericPrecision);
  }
  if (scale < -kMaxNumericPrecision || scale > kMaxNumericPrecision) {
    throw SqlError(SqlState::kInvalidParameterValue, "NUMERIC scale {} must be between {} and {}",
                   scale, -kMaxNumericPrecision, kMaxNumericPrecision);
  }
  return make_numeric_typmod(precision, scale);
}

int32_t limit_seconds_precision(int32_t precision) {
  if (precision < 0) {
    throw SqlError(SqlState::kInvalidParameterValue, "precision {} must not be negative",
                   precision);
  }
  return std::min(precision, kMaxSecondsPrecision);
}

int32_t make_typmod(const TypeInfo& type, std::span<const int32_t> modifiers) {
  const size_t count = modifiers.size();
  switch (type.id) {
    case kVarchar:
    case kBpchar:
      if (count == 1) return check_type_length(type, modifiers[0]) + kTypmodOffset;
      break;
    case kBit:
    case kVarbit:
      if (count == 1) return check_type_length(type, modifiers[0]);
      break;
    case kNumeric:
      if (count > 2) break;
      return make_checked_numeric_typmod(modifiers[0], count == 2 ? modifiers[1] : 0);
    case kTime:
    case kTimetz:
    case kTimestamp:
    case kTimestamptz:
      if (count == 1) return limit_seconds_precision(modifiers[0]);
      break;
    case kInterval:
      if (count > 2 || modifiers[0] < kIntervalMonthField || modifiers[0] > kIntervalAllFields) {
        break;
      }
      if (count == 1 && modifiers[0] == kIntervalAllFields) return kNoTypmod;
      return modifiers[0] << 16 |
             (count == 2 ? limit_seconds_precision(modifiers[1]) : kIntervalFullPrecision);
    default:
      throw SqlError(SqlState::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                     type.name);
  }
  throw SqlError(SqlState::kInvalidParameterValue, "invalid type modifier");
}

std::string format_interval_type_name(int32_t typmod) {
  constexpr std::pair<int, std::string_view> kFieldNames[] = {
      {kIntervalYearField, "year"},     {kIntervalMonthField, "month"},
      {kIntervalDayField, "day"},       {kIntervalHourField, "hour"},
      {kIntervalMinuteField, "minute"}, {kIntervalSecondField, "second"}};
  std::string name = "interval";
  if (const int fields = get_interval_fields(typmod); fields != kIntervalAllFields) {
    std::string_view first_name;
    std::string_view last_name;
    for (const auto& [field, field_name] : kFieldNames) {
      if ((fields & field) != 0) (first_name.empty() ? first_name : last_name) = field_name;
    }
    name += fmt::format(" {}{}{}", first_name, last_name.empty() ? "" : " to ", last_name);
  }
  const int precision = get_interval_precision(typmod);
  return precision == kIntervalFullPrecision ? name : fmt::format("{}({})", name, precision);
}

}  // namespace

void throw_value_too_large() {
  throw SqlError(SqlState::kProgramLimitExceeded, "requested length too large")
      .with_detail(fmt::format("A value can have at most {} bytes.", kMaxValueByteCount));
}

std::span<const TypeInfo> get_all_types() { return get_builtin_types().types; }

const TypeInfo& get_type_info(TypeId id) {
  if (is_defined_type(id)) return detail::get_defined_type_info(id);
  const TypeInfo* type = get_builtin_types().find_type(static_cast<uint32_t>(id));
  TESSERA_CHECK(type != nullptr, "unknown type OID {}", static_cast<uint32_t>(id));
  return *type;
}

TypeId get_array_type(TypeId id) {
  const TypeInfo& type = get_type_info(id);
  if (type.array_type != kNone) return type.array_type;
  throw SqlError(SqlState::kUndefinedObject, "could not find array type for data type {}",
                 type.display_name);
}

bool is_oid_alias_type(TypeId id) {
  const TypeInfo& type = get_type_info(id);
  return type.category == Category::kNumeric && type.value_kind == Kind::kString;
}

bool is_comparable_type(TypeId id) {
  if (is_array_type(id)) return is_comparable_type(get_element_type(id));
  if (!is_record_type(id)) return id != kJson && id != kJsonPath && id != kTsQuery && id != kVoid;
  return std::ranges::all_of(get_record_fields(id), [](const RecordField& field) {
    return is_comparable_type(field.type.id);
  });
}

void require_comparable_type(TypeId id) {
  if (is_comparable_type(id)) return;
  if (id == kTsQuery)
    throw SqlError(SqlState::kFeatureNotSupported,
                   "sorting values of type tsquery is not supported");
  throw SqlError(SqlState::kUndefinedFunction,
                 "could not identify an ordering operator for type {}", format_type_name(id));
}

std::optional<TypeId> find_type_by_oid(uint32_t oid) {
  if (oid >= kExtensionOidOffset + static_cast<uint32_t>(kCitext)) oid -= kExtensionOidOffset;
  const TypeInfo* type = get_builtin_types().find_type(oid);
  return type == nullptr || (is_signature_type(*type) && type->id != kAny)
             ? std::nullopt
             : std::optional(type->id);
}

std::optional<TypeId> find_type_by_name(std::string_view name) {
  const std::span<const TypeInfo> types = get_all_types();
  const auto type = std::ranges::find(types, name, &TypeInfo::name);
  return type == types.end() || is_signature_type(*type) ? std::nullopt : std::optional(type->id);
}

TypeId find_signature_type(uint32_t oid) {
  return std::ranges::count(kRoutineSignatureTypes, TypeId{oid}) > 0 ? TypeId{oid} : kNone;
}

TypeId find_signature_type(std::string_view name) {
  for (const TypeId type : kRoutineSignatureTypes) {
    if (get_type_info(type).name == name) return type;
  }
  return kNone;
}

bool is_column_type(TypeId id) {
  if (is_array_type(id)) return is_column_type(get_element_type(id));
  if (is_record_type(id)) return is_composite_type(id);
  return id != kUnknown && get_type_info(id).category != Category::kPseudo;
}

DataType resolve_type_name(std::string_view name, std::span<const int32_t> modifiers) {
  if (const std::optional<TypeId> id = find_type_by_name(name)) {
    if (modifiers.empty()) return *id;
    return {*id, make_typmod(get_type_info(is_array_type(*id) ? get_element_type(*id) : *id),
                             modifiers)};
  }
  if (std::ranges::count(get_all_types(), name, &TypeInfo::name) != 0 || name.starts_with("pg_") ||
      name.starts_with("information_schema.") ||
      kUnsupportedTypeNames.find(fmt::format(" {} ", name.substr(name.starts_with('_')))) !=
          std::string_view::npos) {
    throw SqlError(SqlState::kFeatureNotSupported, "type \"{}\" is not supported", name);
  }
  throw SqlError(SqlState::kUndefinedObject, "type \"{}\" does not exist", name);
}

std::string format_type_name(DataType type) {
  const std::string_view name = get_type_info(type.get_declared_type()).display_name;
  if (type.get_declared_typmod() < 0) return std::string(name);
  if (is_array_type(type.id))
    return format_type_name({get_element_type(type.id), type.typmod}) + "[]";
  switch (type.id) {
    case kVarchar:
    case kBpchar:
      return fmt::format("{}({})", name, type.typmod - kTypmodOffset);
    case kBit:
    case kVarbit:
      return fmt::format("{}({})", name, type.typmod);
    case kNumeric:
      return fmt::format("numeric({},{})", get_typmod_precision(type.typmod),
                         get_typmod_scale(type.typmod));
    case kTime:
    case kTimetz:
    case kTimestamp:
    case kTimestamptz:
      return fmt::format("{}({}){}", name.substr(0, name.find(' ')), type.typmod,
                         name.substr(name.find(' ')));
    case kInterval:
      return format_interval_type_name(type.typmod);
    default:
      return std::string(name);
  }
}

}  // namespace tessera
