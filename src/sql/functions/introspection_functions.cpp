// The functions of catalog queries that need no catalog.

#include <fmt/format.h>
#include <xxhash.h>

#include "common/sql_error.h"
#include "sql/functions/casts.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/prefilter.h"
#include "sql/functions/quoting.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"
#include "types/numeric.h"

namespace tessera {
namespace {

using enum TypeId;

constexpr int64_t kUtf8Encoding = 6;

// Chooses the unit that gives less than five digits, or little more, and rounds half away from
// zero.
std::string format_size(const Value& byte_count) {
  constexpr std::string_view kUnits[] = {"bytes", "kB", "MB", "GB", "TB", "PB"};
  const Value limit = Value::from_numeric(10240);
  Value size = byte_count;
  size_t unit_index = 0;
  while (unit_index + 1 < std::size(kUnits) &&
         compare_numerics(get_numeric_sign(size) < 0 ? negate_numeric(size) : size, limit) >= 0) {
    const Value half_unit = Value::from_numeric(int64_t{512} << (10 * unit_index++));
    size = round_numeric(multiply_numerics(compute_numeric_quotient(byte_count, half_unit),
                                           Value::from_numeric(5, 1)),
                         0);
  }
  return fmt::format("{} {}", format_value(size, kNumeric), kUnits[unit_index]);
}

std::string_view describe_category(Keyword::Category category) {
  switch (category) {
    case Keyword::Category::kColumnName:
      return "unreserved (cannot be function or type name)";
    case Keyword::Category::kTypeOrFunctionName:
      return "reserved (can be function or type name)";
    case Keyword::Category::kReserved:
      return "reserved";
    case Keyword::Category::kUnreserved:
      break;
  }
  return "unreserved";
}

Value list_keywords() {
  ArrayBuilder rows;
  for (const Keyword& keyword : get_keywords()) {
    const Value fields[] = {
        Value::from_string(keyword.word),
        Value::from_string(std::string(1, static_cast<char>(keyword.category))),
        Value::from_bool(keyword.is_bare_label),
        Value::from_string(describe_category(keyword.category)),
        Value::from_string(keyword.is_bare_label ? "can be bare label" : "requires AS")};
    rows.append_element(make_array(fields));
  }
  return rows.build_array();
}

Value split_name(std::string_view name) {
  ArrayBuilder bytes;
  for (size_t index = 0; std::cmp_less(index, get_type_info(kName).length); ++index) {
    bytes.append_element(Value::from_string(name.substr(std::min(index, name.size()), 1)));
  }
  return bytes.build_array(/*lower_bound=*/0);
}

Value explode_acl(const Value& texts) {
  const Row values = ArrayView(texts).list_elements();
  ArrayBuilder rows;
  for (size_t index = 0; index + 4 <= values.size(); index += 4) {
    const auto parse_field = [&](size_t offset, TypeId type) {
      if (values[index + offset].is_null()) return Value();
      return parse_text_value(values[index + offset].get_string(), type, {});
    };
    const Value fields[] = {parse_field(0, kOid), parse_field(1, kOid), values[index + 2],
                            parse_field(3, kBool)};
    rows.append_element(make_array(fields));
  }
  return rows.build_array();
}

// For functions that describe a kind of object that does not exist here.
Value return_null(std::span<const Value> /*arguments*/, FunctionContext& /*context*/) { return {}; }

Value reject_domain_value(std::span<const Value> arguments) {
  const std::string domain = quote_identifier(arguments[2].get_string());
  const std::string_view constraint = arguments[3].get_string();
  SqlError error =
      constraint.empty()
          ? SqlError(SqlState::kNotNullViolation, "domain {} does not allow null values", domain)
          : SqlError(SqlState::kCheckViolation,
                     R"(value for domain {} violates check constraint "{}")", domain, constraint);
  error.schema_name = arguments[1].get_string();
  error.data_type_name = arguments[2].get_string();
  error.constraint_name = constraint;
  throw error;
}

}  // namespace

void register_introspection_functions(RegistryBuilder& builder) {
  builder.add_function(kSplitName, {kName}, kCharArray, kFunction<split_name>);
  builder.add_function(
      kCheckViewRow, {kBool, kText}, kBool, [](bool is_visible, std::string_view name) {
        if (is_visible) return true;
        throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                       R"(conflicting row is not visible through view "{}")", name);
      });
  builder.add_internal_function(kRejectDomainValue, kFunction<reject_domain_value>).is_strict =
      false;
  builder.add_internal_function(kRejectFunctionCall, [](std::string_view name) -> Value {
    throw SqlError(SqlState::kInsufficientPrivilege, "permission denied for function {}", name);
  });
  // No plan may evaluate it before it has a row.
  builder
      .add_function(kRejectRow, {kText}, kBool,
                    [](std::string_view message) -> bool {
                      throw SqlError(SqlState::kInsufficientPrivilege, "{}", message);
                    })
      .volatility = Volatility::kVolatile;
  builder.add_function(kCheckArbiter, {kBool}, kBool, [](bool is_selected) {
    if (is_selected) return true;
    throw SqlError(SqlState::kInvalidColumnReference, "{}", kMissingArbiterMessage);
  });
  builder
      .add_internal_function(kTestIdentity,
                             [](const Value& left, const Value& right) { return left == right; })
      .is_strict = false;
  // The evaluator catches the errors of the argument.
  builder.add_internal_function(kPrefilterRow, [](const Value& condition) { return condition; })
      .is_strict = false;
  builder.add_function("tessera_hash", {kBytea}, kInt8, [](std::string_view bytes) {
    return XXH3_64bits(bytes.data(), bytes.size());
  });
  builder.add_function("pg_size_pretty", {kInt8}, kText,
                       [](int64_t size) { return format_size(Value::from_numeric(size)); });
  builder.add_function("pg_size_pretty", {kNumeric}, kText, kFunction<format_size>);
  builder.add_function("pg_encoding_to_char", {kInt4}, kName, [](int64_t encoding) {
    return encoding == kUtf8Encoding ? "UTF8" : encoding == 0 ? "SQL_ASCII" : "";
  });
  builder.add_function("pg_char_to_encoding", {kName}, kInt4, [](std::string_view name) -> int64_t {
    return name == "UTF8" ? kUtf8Encoding : name == "SQL_ASCII" ? 0 : -1;
  });
  builder.add_function("getdatabaseencoding", {}, kName, [] { return "UTF8"; });
  builder.add_set_function("aclexplode", {kTextArray}, kRecord, kFunction<explode_acl>)
      .result_fields = {
      {"grantor", kOid}, {"grantee", kOid}, {"privilege_type", kText}, {"is_grantable", kBool}};
  builder.add_set_function("pg_get_keywords", {}, kRecord, kFunction<list_keywords>)
      .result_fields = {{"word", kText},
                        {"catcode", kChar},
                        {"barelabel", kBool},
                        {"catdesc", kText},
                        {"baredesc", kText}};
  // The results of these three come from the session: see kCatalogSetPrefix.
  builder.add_set_function("pg_listening_channels", {}, kText, [] { return Value(); }).volatility =
      Volatility::kStable;
  builder
      .add_set_function("pg_partition_ancestors", {kRegclass}, kRegclass,
                        [](const Value& /*relation*/) { return Value(); })
      .result_fields = {{"relid", kRegclass}};
  builder
      .add_set_function("pg_partition_tree", {kRegclass}, kRecord,
                        [](const Value& /*relation*/) { return Value(); })
      .result_fields = {
      {"relid", kRegclass}, {"parentrelid", kRegclass}, {"isleaf", kBool}, {"level", kInt4}};
  for (const char* name : {"pg_get_statisticsobjdef", "pg_get_statisticsobjdef_columns"}) {
    builder.add_implementation(name, {kOid}, kText, return_null);
  }
  for (const char* kind : {"conversion", "opclass", "operator", "opfamily", "statistics_obj",
                           "ts_config", "ts_dict", "ts_parser", "ts_template"}) {
    builder.add_implementation(fmt::format("pg_{}_is_visible", kind), {kOid}, kBool, return_null);
  }
  builder.add_function("pg_tablespace_location", {kOid}, kText, [](int64_t /*oid*/) { return ""; });
}

}  // namespace tessera
