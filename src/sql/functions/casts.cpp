#include "sql/functions/casts.h"

#include <algorithm>

#include "sql/functions/datetime_conversions.h"
#include "sql/functions/range_checks.h"
#include "types/array.h"
#include "types/jsonb.h"
#include "types/network_address.h"
#include "types/numeric.h"
#include "types/oid_alias.h"
#include "types/range.h"
#include "types/record_io.h"
#include "types/time_of_day.h"
#include "types/utf8.h"

namespace tessera {
namespace {

using enum TypeId;
using enum CastContext;

// A cast without its types.
struct Conversion {
  CastContext context;
  CastImplementation implementation = nullptr;
  bool is_stable = false;
};

// A cast to a higher rank is implicit, and a cast to a lower rank needs an assignment.
constexpr TypeId kNumberTypesByRank[] = {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8};
constexpr TypeId kDatetimeTypesByRank[] = {kDate, kTimestamp, kTimestamptz};

std::optional<CastContext> find_ranked_context(std::span<const TypeId> types, TypeId source,
                                               TypeId target) {
  const auto source_position = std::ranges::find(types, source);
  const auto target_position = std::ranges::find(types, target);
  if (source_position == types.end() || target_position == types.end()) return std::nullopt;
  return source_position < target_position ? kImplicit : kAssignment;
}

bool is_float_type(TypeId type) { return type == kFloat4 || type == kFloat8; }
bool is_string_type(TypeId type) { return get_type_info(type).category == TypeCategory::kString; }
bool is_plain_string_type(TypeId type) { return type == kText || type == kVarchar; }
bool is_exact_number_type(TypeId type) { return is_integer_type(type) || type == kNumeric; }

Value convert_through_text(const Value& value, const Cast& cast, const FormatContext& context) {
  // apply_cast applies the typmod afterwards. Unlike in a literal, it selects no interval unit.
  return parse_text_value(format_value(value, cast.source.id, context), cast.target.id, context);
}

Value convert_padded_string(const Value& value, const Cast& cast, const FormatContext& context) {
  return parse_text_value(remove_trailing_spaces(value.get_string()), cast.target.id, context);
}

Value convert_bool_to_string(const Value& value, const Cast& cast, const FormatContext& context) {
  return parse_text_value(value.get_bool() ? "true" : "false", cast.target.id, context);
}

Value convert_bool_to_integer(const Value& value, const Cast&, const FormatContext&) {
  return Value::from_integer(value.get_bool());
}

Value convert_integer(const Value& value, const Cast& cast, const FormatContext&) {
  const int64_t number = value.get_integer();
  const TypeId target = cast.target.id;
  if (target == kBool) return Value::from_bool(number != 0);
  if (target == kNumeric) return Value::from_numeric(number);
  if (target == kFloat4) return Value::from_float(static_cast<float>(number));
  if (target == kFloat8) return Value::from_float(static_cast<double>(number));
  // Casts between oid and int4 keep the bits.
  if (target == kOid && cast.source.id != kInt8)
    return Value::from_integer(static_cast<uint32_t>(number));
  if (cast.source.id == kOid && target == kInt4)
    return Value::from_integer(static_cast<int32_t>(number));
  return Value::from_integer(check_integer_range(number, target));
}

Value convert_float(const Value& value, const Cast& cast, const FormatContext&) {
  const double number = value.get_float();
  const TypeId target = cast.target.id;
  if (target == kFloat4) {
    return Value::from_float(
        check_float_range(static_cast<float>(number), std::isinf(number), number == 0));
  }
  if (target == kNumeric) {
    return parse_numeric_text(format_value(value, cast.source.id, {.extra_float_digits = 0}));
  }
  if (!(std::abs(number) <= 0x1p63)) throw_integer_overflow(target);
  return Value::from_integer(check_integer_range(static_cast<Int128>(std::rint(number)), target));
}

Value convert_numeric(const Value& value, const Cast& cast, const FormatContext& context) {
  const TypeId target = cast.target.id;
  if (is_float_type(target)) return convert_through_text(value, cast, context);
  if (!is_finite_numeric(value)) {
    throw SqlError(SqlState::kFeatureNotSupported, "cannot convert {} to {}",
                   is_nan_numeric(value) ? "NaN" : "infinity", get_type_info(target).display_name);
  }
  const std::optional<int64_t> number = convert_numeric_to_exact_integer(round_numeric(value, 0));
  if (!number) throw_integer_overflow(target);
  return Value::from_integer(check_integer_range(*number, target));
}

Value convert_datetime_value(const Value& value, const Cast& cast, const FormatContext& context) {
  return Value::from_integer(
      convert_datetime(value.get_integer(), cast.source.id, cast.target.id, context.time_zone));
}

// From or to time or timetz.
Value convert_time(const Value& value, const Cast& cast, const FormatContext& context) {
  const TypeId source = cast.source.id;
  if (cast.target.id == kInterval) return Value::from_interval({value.get_integer()});
  if (source == kInterval)
    return Value::from_integer(
        get_time_of_day(value.get_interval().microseconds % kMicrosecondsPerDay));
  if (source == kTimetz) return Value::from_integer(unpack_timetz(value.get_integer()).local_time);
  int64_t time = value.get_integer();
  if (!is_finite_timestamp(time)) return {};
  int64_t timestamp = time;
  if (source == kTime) {
    const int64_t today =
        convert_datetime(context.transaction_timestamp, kTimestamptz, kDate, context.time_zone);
    timestamp = convert_datetime(today * kMicrosecondsPerDay + time, kTimestamp, kTimestamptz,
                                 context.time_zone);
  } else {
    time = get_time_of_day(source == kTimestamp ? time
                                                : convert_utc_to_local(time, context.time_zone));
  }
  return Value::from_integer(
      cast.target.id == kTime ? time
                              : pack_timetz({time, get_utc_offset(timestamp, context.time_zone)}));
}

std::optional<Conversion> find_time_conversion(TypeId source, TypeId target) {
  const bool is_stable = source == kTimestamptz || target == kTimetz;
  if (source == kTime && (target == kTimetz || target == kInterval))
    return Conversion{kImplicit, convert_time, is_stable};
  const bool has_time = source == kTimetz || source == kInterval || source == kTimestamp;
  if ((target == kTime && has_time) ||
      (source == kTimestamptz && (target == kTime || target == kTimetz)))
    return Conversion{kAssignment, convert_time, is_stable};
  return std::nullopt;
}

// A string always has the prefix length.
Value convert_address(const Value& value, const Cast& cast, const FormatContext& context) {
  const NetworkAddress address = NetworkAddress::from_value(value);
  if (cast.target.id == kCidr) return address.fill_host_bits(false).to_value();
  return parse_text_value(address.format_text(true), cast.target.id, context);
}

// The result has the last bits of the number.
Value convert_integer_to_bits(const Value& value, const Cast& cast, const FormatContext&) {
  std::string bits;
  for (int shift = std::max(cast.target.typmod, 1) - 1; shift >= 0; --shift)
    bits += ((value.get_integer() >> std::min(shift, 63)) & 1) != 0 ? '1' : '0';
  return Value::from_string(bits);
}

Value convert_bits_to_integer(const Value& value, const Cast& cast, const FormatContext&) {
  const bool is_int4 = cast.target.id == kInt4;
  if (value.get_string().size() > (is_int4 ? 32 : 64)) throw_integer_overflow(cast.target.id);
  uint64_t number = 0;
  for (const char bit : value.get_string()) number = (number << 1) | (bit == '1' ? 1 : 0);
  return Value::from_integer(is_int4 ? static_cast<int32_t>(number) : static_cast<int64_t>(number));
}

std::optional<Conversion> find_bit_conversion(TypeId source, TypeId target) {
  if (std::minmax({source, target}) == std::pair(kBit, kVarbit)) return Conversion{kImplicit};
  if ((source == kInt4 || source == kInt8) && target == kBit)
    return Conversion{kExplicit, convert_integer_to_bits};
  if (source == kBit && (target == kInt4 || target == kInt8))
    return Conversion{kExplicit, convert_bits_to_integer};
  return std::nullopt;
}

Conversion make_text_conversion(TypeId source, TypeId target, CastContext context) {
  return {context, convert_through_text,
          source == kDate || source == kTimestamp || source == kTimestamptz ||
              source == kInterval || get_type_info(target).category == TypeCategory::kDatetime ||
              is_defined_type(source) || is_defined_type(target) || is_array_type(source) ||
              is_array_type(target) || is_range_type(source) || is_range_type(target)};
}

Conversion make_string_conversion(TypeId source, TypeId target) {
  if (source == kBpchar && target == kCitext) return {kAssignment, convert_padded_string};
  if (source == kCitext || target == kCitext) {
    return {source == kCitext && is_plain_string_type(target) ? kImplicit : kAssignment,
            convert_through_text};
  }
  const CastContext context = source == kName && target != kText ? kAssignment : kImplicit;
  if (source == kBpchar) return {context, convert_padded_string};
  return {context, is_plain_string_type(target) ? nullptr : convert_through_text};
}

Conversion make_number_conversion(TypeId source, TypeId target, CastContext context) {
  if (source == kNumeric) return {context, convert_numeric};
  if (is_float_type(source)) return {context, target == kFloat8 ? nullptr : convert_float};
  return {context, is_integer_type(target) && context == kImplicit ? nullptr : convert_integer};
}

Value convert_array(const Value& value, const Cast& cast, const FormatContext& context) {
  const std::optional<Cast> element_cast =
      find_cast(get_element_type(cast.source.id),
                {get_element_type(cast.target.id), cast.target.typmod}, cast.context);
  return transform_array(value, [&](const Value& element) {
    return apply_cast(element_cast.value(), element, context);
  });
}

Value convert_record(const Value& value, const Cast& cast, const FormatContext& context) {
  const RecordField* source = get_record_fields(cast.source.id).data();
  const RecordField* target = get_record_fields(cast.target.id).data();
  ArrayBuilder record;
  for (const Value& field : read_record(value, cast.source.id)) {
    record.append_element(apply_cast(
        find_cast(source++->type.id, target++->type.id, cast.context).value(), field, context));
  }
  return record.build_array();
}

// Between two versions of a composite type. An attribute that the source lacks is NULL.
Value convert_composite(const Value& value, const Cast& cast, const FormatContext& context) {
  const std::vector<RecordField>& sources = get_composite_definition(cast.source.id).attributes;
  const std::vector<RecordField>& targets = get_composite_definition(cast.target.id).attributes;
  const ArrayView fields = read_record(value, cast.source.id);
  ArrayBuilder record;
  for (size_t index = 0, field_index = 0; index < targets.size(); ++index) {
    const bool has_source = index < sources.size() && !sources[index].name.empty();
    Value field = has_source ? fields.get_element(field_index++) : Value();
    if (targets[index].name.empty()) continue;
    if (has_source) {
      field = apply_cast(find_cast(sources[index].type, targets[index].type, kImplicit).value(),
                         std::move(field), context);
    }
    record.append_element(field);
  }
  return record.build_array();
}

// A partition can have the columns of its ancestors in another order.
Value convert_partition_row(const Value& value, const Cast& cast, const FormatContext& context) {
  const std::span<const RecordField> sources = get_record_fields(cast.source.id);
  const ArrayView fields = read_record(value, cast.source.id);
  ArrayBuilder record;
  for (const RecordField& target : get_record_fields(cast.target.id)) {
    const auto source = std::ranges::find(sources, target.name, &RecordField::name);
    record.append_element(apply_cast(find_cast(source->type, target.type, kImplicit).value(),
                                     fields.get_element(source - sources.begin()), context));
  }
  return record.build_array();
}

std::optional<Conversion> find_ancestor_conversion(TypeId source, TypeId target) {
  if (!is_composite_type(source) ||
      std::ranges::count(get_composite_definition(source).ancestor_oids, get_type_oid(target)) == 0)
    return std::nullopt;
  const std::span<const RecordField> sources = get_record_fields(source);
  for (const RecordField& field : get_record_fields(target)) {
    const auto match = std::ranges::find(sources, field.name, &RecordField::name);
    if (match == sources.end() || !find_cast(match->type, field.type, kImplicit))
      return std::nullopt;
  }
  return Conversion{kImplicit, convert_partition_row};
}

std::optional<Conversion> find_composite_conversion(TypeId source, TypeId target) {
  if (get_type_oid(source) != get_type_oid(target)) return find_ancestor_conversion(source, target);
  const std::vector<RecordField>& sources = get_composite_definition(source).attributes;
  const std::vector<RecordField>& targets = get_composite_definition(target).attributes;
  for (size_t index = 0; index < std::min(sources.size(), targets.size()); ++index) {
    if (!sources[index].name.empty() && !targets[index].name.empty() &&
        !find_cast(sources[index].type, targets[index].type, kImplicit))
      return std::nullopt;
  }
  return Conversion{kImplicit, convert_composite};
}

Value convert_oid_alias(const Value& value, const Cast& cast, const FormatContext& context) {
  if (!is_oid_alias_type(cast.source.id)) {
    return make_oid_alias(convert_integer(value, {cast.source, kOid}, context).get_integer());
  }
  return convert_integer(Value::from_integer(get_alias_oid(value)), {kOid, cast.target}, context);
}

// Unlike in the input of regclass, digits are a name instead of an OID.
Value convert_relation_name(const Value& value, const Cast&, const FormatContext&) {
  return make_oid_alias(0, value.get_string());
}

Value convert_to_search_object(const Value& value, const Cast& cast, const FormatContext& context) {
  return convert_integer(value, {cast.source, kOid}, context);
}

Value convert_jsonb_scalar(const Value& value, const Cast& cast, const FormatContext& context) {
  const JsonbView scalar(value);
  const TypeId target = cast.target.id;
  if (scalar.get_type() != (target == kBool ? JsonType::kBool : JsonType::kNumber)) {
    throw SqlError(SqlState::kInvalidParameterValue, "cannot cast this jsonb value to type {}",
                   format_type_name(target));
  }
  if (target == kBool) return Value::from_bool(scalar.get_bool());
  return target == kNumeric ? scalar.get_number()
                            : convert_numeric(scalar.get_number(), {kNumeric, target}, context);
}

Value convert_character(const Value& value, const Cast& cast, const FormatContext&) {
  if (cast.source.id == kChar) {
    return Value::from_integer(
        value.get_string().empty() ? 0 : static_cast<int8_t>(value.get_string()[0]));
  }
  if (!std::in_range<int8_t>(value.get_integer())) throw_integer_overflow(kChar);
  return Value::from_string(
      std::string(value.get_integer() != 0, static_cast<char>(value.get_integer())));
}

Value truncate_transaction_id(const Value& value, const Cast&, const FormatContext&) {
  return Value::from_integer(static_cast<uint32_t>(value.get_integer()));
}

std::optional<Conversion> find_conversion(TypeId source, TypeId target);

std::optional<Conversion> find_container_conversion(TypeId source, TypeId target) {
  if (is_array_type(source) && is_array_type(target) && !is_vector_type(target)) {
    std::optional<Conversion> conversion =
        find_conversion(get_element_type(source), get_element_type(target));
    if (conversion && conversion->implementation != nullptr)
      conversion->implementation = convert_array;
    return conversion;
  }
  if (is_enum_type(source) && get_type_oid(source) == get_type_oid(target))
    return Conversion{kImplicit};
  if (!is_record_type(source) || !is_record_type(target)) return std::nullopt;
  // The binder converts a record without a name, because its fields can have constraints.
  if (is_composite_type(target)) return find_composite_conversion(source, target);
  Conversion result{kImplicit};
  const auto add_fields = [&](const RecordField& source_field, const RecordField& target_field) {
    const std::optional<Conversion> conversion =
        find_conversion(source_field.type.id, target_field.type.id);
    if (!conversion || conversion->context != kImplicit) return false;
    if (conversion->implementation != nullptr) result.implementation = convert_record;
    result.is_stable |= conversion->is_stable;
    return true;
  };
  if (!std::ranges::equal(get_record_fields(source), get_record_fields(target), add_fields))
    return std::nullopt;
  return result;
}

// For the types of the system catalogs.
std::optional<Conversion> find_catalog_conversion(TypeId source, TypeId target) {
  if (is_oid_alias_type(target)) {
    if (source == kOid || is_integer_type(source)) return Conversion{kImplicit, convert_oid_alias};
    const auto types = std::minmax({source, target});
    if (types == std::pair(kRegproc, kRegprocedure) || types == std::pair(kRegoper, kRegoperator))
      return Conversion{kImplicit};
    if (target == kRegclass && is_plain_string_type(source))
      return Conversion{kImplicit, convert_relation_name};
  }
  if (is_oid_alias_type(source) && (target == kOid || target == kInt4 || target == kInt8)) {
    return Conversion{target == kOid ? kImplicit : kAssignment, convert_oid_alias};
  }
  if ((target == kRegconfig || target == kRegdictionary) &&
      (source == kOid || is_integer_type(source)))
    return Conversion{kImplicit, convert_to_search_object};
  if ((source == kRegconfig || source == kRegdictionary) &&
      (target == kOid || target == kInt4 || target == kInt8))
    return Conversion{target == kOid ? kImplicit : kAssignment};
  if (source == kXid8 && target == kXid) return Conversion{kExplicit, truncate_transaction_id};
  if ((source == kChar || source == kPgNodeTree) && target == kText)
    return make_text_conversion(source, target, kImplicit);
  if (target == kChar && is_string_type(source))
    return make_text_conversion(source, target, kAssignment);
  if ((source == kChar && target == kInt4) || (source == kInt4 && target == kChar))
    return Conversion{kExplicit, convert_character};
  return std::nullopt;
}

std::optional<Conversion> find_conversion(TypeId source, TypeId target) {
  if (source == target) return Conversion{kImplicit};
  if (source == kUnknown || target == kAny) {
    const bool is_identity = source == kUnknown ? is_plain_string_type(target) || target == kAny
                                                : is_plain_string_type(source);
    return is_identity ? Conversion{kImplicit} : make_text_conversion(source, target, kImplicit);
  }
  if (const auto context = find_ranked_context(kNumberTypesByRank, source, target)) {
    return make_number_conversion(source, target, *context);
  }
  if (const auto context = find_ranked_context(kDatetimeTypesByRank, source, target)) {
    return Conversion{*context, convert_datetime_value,
                      source == kTimestamptz || target == kTimestamptz};
  }
  if (is_integer_type(source) && target == kOid) return Conversion{kImplicit, convert_integer};
  if (source == kOid && (target == kInt4 || target == kInt8))
    return Conversion{kAssignment, convert_integer};
  if (source == kInt4 && target == kBool) return Conversion{kExplicit, convert_integer};
  if (source == kBool && target == kInt4) return Conversion{kExplicit, convert_bool_to_integer};
  if ((source == kJson && target == kJsonb) || (source == kJsonb && target == kJson))
    return Conversion{kAssignment, convert_through_text};
  if (source == kJsonb &&
      (target == kBool || is_exact_number_type(target) || is_float_type(target)))
    return Conversion{kExplicit, convert_jsonb_scalar};
  if (source == kCidr && target == kInet) return Conversion{kImplicit};
  if (source == kInet && (target == kCidr || (is_string_type(target) && target != kName)))
    return Conversion{kAssignment, convert_address};
  if (const auto conversion = find_bit_conversion(source, target)) return conversion;
  if (const auto conversion = find_time_conversion(source, target)) return conversion;
  if (const auto conversion = find_container_conversion(source, target)) return conversion;
  if (const auto conversion = find_catalog_conversion(source, target)) return conversion;
  if (is_string_type(target)) {
    if (is_string_type(source)) return make_string_conversion(source, target);
    if (source == kBool && target != kName) return Conversion{kAssignment, convert_bool_to_string};
    return make_text_conversion(source, target, kAssignment);
  }
  if (is_string_type(source)) return make_text_conversion(source, target, kExplicit);
  return std::nullopt;
}

}  // namespace

std::optional<Cast> find_cast(DataType source, DataType target, CastContext context) {
  const std::optional<Conversion> conversion = find_conversion(source.id, target.id);
  if (!conversion || conversion->context > context) return std::nullopt;
  return Cast{source, target, context, conversion->implementation,
              conversion->is_stable ? Volatility::kStable : Volatility::kImmutable};
}

Value apply_cast(const Cast& cast, Value value, const FormatContext& context) {
  if (value.is_null()) return value;
  if (cast.implementation != nullptr) value = cast.implementation(value, cast, context);
  return apply_typmod(std::move(value), cast.target, cast.context == kExplicit);
}

bool can_convert_exactly(TypeId value_type, TypeId column_type) {
  return value_type == column_type ||
         (is_enum_type(value_type) && get_type_oid(value_type) == get_type_oid(column_type)) ||
         (is_exact_number_type(value_type) && is_exact_number_type(column_type)) ||
         (is_plain_string_type(value_type) && is_plain_string_type(column_type));
}

std::optional<Value> convert_value_exactly(const Value& value, TypeId value_type,
                                           TypeId column_type) {
  if (value.is_null()) return std::nullopt;
  if (is_integer_type(column_type)) {
    const std::optional<int64_t> number =
        value_type == kNumeric ? convert_numeric_to_exact_integer(value) : value.get_integer();
    if (!number || !is_in_integer_range(*number, column_type)) return std::nullopt;
    return Value::from_integer(*number);
  }
  if (column_type == kNumeric && value_type != kNumeric)
    return Value::from_numeric(value.get_integer());
  return value;
}

}  // namespace tessera
