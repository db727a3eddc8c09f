#include "types/data_type.h"

#include <algorithm>
#include <array>

#include "common/check.h"
#include "common/sql_error.h"
#include "types/typmod.h"

namespace tessera {
namespace {

using enum TypeId;
using Category = TypeCategory;
using Kind = ValueKind;

constexpr TypeInfo kTypes[] = {
    {kInt8, "int8", "bigint", 8, Category::kNumeric, false, Kind::kInteger},
    {kInt4, "int4", "integer", 4, Category::kNumeric, false, Kind::kInteger},
    {kText, "text", "text", -1, Category::kString, true, Kind::kString},
    {kBool, "bool", "boolean", 1, Category::kBoolean, true, Kind::kBool},
    {kInt2, "int2", "smallint", 2, Category::kNumeric, false, Kind::kInteger},
    {kNumeric, "numeric", "numeric", -1, Category::kNumeric, false, Kind::kNumeric},
    {kFloat4, "float4", "real", 4, Category::kNumeric, false, Kind::kFloat},
    {kFloat8, "float8", "double precision", 8, Category::kNumeric, true, Kind::kFloat},
    {kVarchar, "varchar", "character varying", -1, Category::kString, false, Kind::kString},
    {kBpchar, "bpchar", "character", -1, Category::kString, false, Kind::kPaddedString},
    {kBytea, "bytea", "bytea", -1, Category::kUser, false, Kind::kString},
    {kUuid, "uuid", "uuid", 16, Category::kUser, false, Kind::kString},
    {kDate, "date", "date", 4, Category::kDatetime, false, Kind::kInteger},
    {kTimestamp, "timestamp", "timestamp without time zone", 8, Category::kDatetime, false,
     Kind::kInteger},
    {kTimestamptz, "timestamptz", "timestamp with time zone", 8, Category::kDatetime, true,
     Kind::kInteger},
    {kInterval, "interval", "interval", 16, Category::kTimespan, true, Kind::kInterval},
    {kName, "name", "name", 64, Category::kString, false, Kind::kString},
    {kOid, "oid", "oid", 4, Category::kNumeric, true, Kind::kInteger},
    {kXid8, "xid8", "xid8", 8, Category::kUser, false, Kind::kInteger},
    {kUnknown, "unknown", "unknown", -2, Category::kUnknown, false, Kind::kString},
    {kVoid, "void", "void", 4, Category::kPseudo, false, Kind::kString},
    {kAny, "any", "\"any\"", 4, Category::kPseudo, false, Kind::kString},
};

constexpr std::string_view kUnsupportedTypeNames[] = {
    "aclitem",      "bit",           "box",      "char",         "cid",         "cidr",
    "circle",       "daterange",     "inet",     "int2vector",   "int4range",   "int8range",
    "json",         "jsonb",         "jsonpath", "line",         "lseg",        "macaddr",
    "macaddr8",     "money",         "numrange", "oidvector",    "path",        "pg_lsn",
    "pg_snapshot",  "point",         "polygon",  "record",       "regclass",    "regconfig",
    "regnamespace", "regoper",       "regproc",  "regprocedure", "regrole",     "regtype",
    "serial",       "serial2",       "serial4",  "serial8",      "smallserial", "bigserial",
    "tid",          "time",          "timetz",   "tsquery",      "tsrange",     "tstzrange",
    "tsvector",     "txid_snapshot", "varbit",   "xid",          "xml"};

constexpr int kMaxCharacterLength = 10'485'760;
constexpr int kMaxNumericPrecision = 1000;

int32_t make_length_typmod(TypeId id, int32_t length) {
  const std::string_view name = id == kVarchar ? "varchar" : "char";
  if (length < 1) {
    throw SqlError(SqlState::kInvalidParameterValue, "length for type {} must be at least 1", name);
  }
  if (length > kMaxCharacterLength) {
    throw SqlError(SqlState::kInvalidParameterValue, "length for type {} cannot exceed {}", name,
                   kMaxCharacterLength);
  }
  return length + kTypmodOffset;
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
      if (count == 1) return make_length_typmod(type.id, modifiers[0]);
      break;
    case kNumeric:
      if (count > 2) break;
      return make_checked_numeric_typmod(modifiers[0], count == 2 ? modifiers[1] : 0);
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

std::span<const TypeInfo> get_all_types() { return kTypes; }

const TypeInfo& get_type_info(TypeId id) {
  const auto* type = std::ranges::find(kTypes, id, &TypeInfo::id);
  TESSERA_CHECK(type != std::end(kTypes), "unknown type OID {}", get_type_oid(id));
  return *type;
}

std::optional<TypeId> find_type_by_oid(uint32_t oid) {
  const auto* type = std::ranges::find(kTypes, static_cast<TypeId>(oid), &TypeInfo::id);
  return type == std::end(kTypes) ? std::nullopt : std::optional(type->id);
}

std::optional<TypeId> find_type_by_name(std::string_view name) {
  const auto* type = std::ranges::find(kTypes, name, &TypeInfo::name);
  return type == std::end(kTypes) || type->id == kAny ? std::nullopt : std::optional(type->id);
}

bool is_column_type(TypeId id) { return id != kUnknown && id != kVoid && id != kAny; }

DataType resolve_type_name(std::string_view name, std::span<const int32_t> modifiers) {
  if (const std::optional<TypeId> id = find_type_by_name(name)) {
    return {*id, modifiers.empty() ? kNoTypmod : make_typmod(get_type_info(*id), modifiers)};
  }
  const bool is_array = name.starts_with('_') && find_type_by_name(name.substr(1));
  if (is_array || std::ranges::count(kUnsupportedTypeNames, name) != 0) {
    throw SqlError(SqlState::kFeatureNotSupported, "type \"{}\" is not supported", name);
  }
  throw SqlError(SqlState::kUndefinedObject, "type \"{}\" does not exist", name);
}

std::string format_type_name(DataType type) {
  const std::string_view name = get_type_info(type.id).display_name;
  if (type.typmod < 0) return std::string(name);
  switch (type.id) {
    case kVarchar:
    case kBpchar:
      return fmt::format("{}({})", name, type.typmod - kTypmodOffset);
    case kNumeric:
      return fmt::format("numeric({},{})", get_typmod_precision(type.typmod),
                         get_typmod_scale(type.typmod));
    case kTimestamp:
    case kTimestamptz:
      return fmt::format("timestamp({}){}", type.typmod, name.substr(name.find(' ')));
    case kInterval:
      return format_interval_type_name(type.typmod);
    default:
      return std::string(name);
  }
}

}  // namespace tessera
