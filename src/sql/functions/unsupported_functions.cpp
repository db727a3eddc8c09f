#include "sql/functions/unsupported_functions.h"

#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/registry.h"

namespace tessera {
namespace {

// Each name is surrounded by spaces.
constexpr std::string_view kFunctionNames =
    " abbrev aclexplode acosd area array_to_tsvector asind atan2d atand bit bound_box box "
    "cash_words center circle col_description convert cosd cotd current_query datemultirange "
    "daterange diagonal diameter format_type get_current_ts_config getpgusername hashint4 "
    "hashint8 height int4multirange int4range int8multirange int8range is_normalized isclosed "
    "isempty isopen line lower_inc lower_inf lseg macaddr macaddr8 makeaclitem money multirange "
    "normalize npoints nummultirange numnode numrange obj_description oidvectortypes "
    "parse_ident path pclose phraseto_tsquery plainto_tsquery point polygon popen query_to_xml "
    "querytree radius row_security_active setseed setweight similar_escape sind slope strip "
    "table_to_xml tand timeofday to_ascii to_regclass to_regcollation to_regoper to_regoperator "
    "to_regtype to_tsquery to_tsvector tsmultirange tsquery_phrase tsrange tstzmultirange "
    "tstzrange tsvector_to_array unistr upper_inc upper_inf varbit websearch_to_tsquery width "
    "xpath xpath_exists ";

constexpr std::string_view kFunctionPrefixes[] = {"has_", "inet_",  "json_", "jsonb_", "lo_",
                                                  "pg_",  "range_", "ts_",   "txid_",  "xml"};

constexpr std::string_view kOperatorSymbols[] = {"~<~", "~<=~", "~>~", "~>=~"};

bool is_unsupported_function(std::string_view name, std::span<const TypeId> argument_types) {
  const auto has_argument = [&](TypeId type) {
    return std::ranges::count(argument_types, type) != 0;
  };
  if (name == "length") return argument_types.size() == 2;
  if (name == "gcd" || name == "lcm") return has_argument(TypeId::kNumeric);
  if (name == "btrim" || name == "ltrim" || name == "rtrim" || name == "overlay" ||
      name == "like_escape") {
    return has_argument(TypeId::kBytea);
  }
  if (!get_function_overloads(name).empty() || is_aggregate_name(name)) return false;
  // A type name is a cast in function syntax.
  return find_type_by_name(name) ||
         kFunctionNames.find(fmt::format(" {} ", name)) != std::string_view::npos ||
         std::ranges::any_of(kFunctionPrefixes,
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

}  // namespace

void reject_unsupported_function(std::string_view name, std::span<const TypeId> argument_types) {
  if (is_unsupported_function(name, argument_types)) {
    throw SqlError(SqlState::kFeatureNotSupported, "function {}() is not supported{}", name,
                   get_function_overloads(name).empty() ? "" : " with these argument types");
  }
}

void reject_unsupported_operator(std::string_view symbol) {
  if (std::ranges::count(kOperatorSymbols, symbol) != 0) {
    throw SqlError(SqlState::kFeatureNotSupported, "operator {} is not supported", symbol);
  }
}

}  // namespace tessera
