#include "sql/functions/unsupported_functions.h"

#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/registry.h"

namespace tessera {
namespace {

// Each name is surrounded by spaces.
constexpr std::string_view kFunctionNames =
    " acosd acosh age asind asinh atan2d atand atanh bit_count cardinality clock_timestamp "
    "col_description convert convert_from convert_to corr cosd cosh cot cotd covar_pop covar_samp "
    "cume_dist date_bin dense_rank factorial first_value format format_type "
    "generate_subscripts get_bit get_byte hashtext is_normalized lag last_value lead "
    "min_scale mode normalize nth_value ntile num_nonnulls num_nulls obj_description "
    "overlaps parse_ident percent_rank percentile_cont percentile_disc phraseto_tsquery "
    "plainto_tsquery rank row_number row_to_json set_bit set_byte setseed sha224 sha384 "
    "sha512 similar_to_escape sind sinh string_to_array string_to_table tand tanh timeofday "
    "to_ascii to_char to_date to_json to_jsonb to_number to_regclass to_regtype to_tsquery "
    "to_tsvector trim_scale unistr unnest websearch_to_tsquery width_bucket ";

constexpr std::string_view kFunctionPrefixes[] = {
    "array_", "enum_",  "has_",   "inet_",   "json_", "jsonb_", "justify_", "lo_", "make_",
    "pg_",    "quote_", "range_", "regexp_", "regr_", "ts_",    "txid_",    "xml"};

constexpr std::string_view kOperatorSymbols[] = {"@@", "@?", "~<~", "~<=~", "~>~", "~>=~"};

bool is_unsupported_function(std::string_view name, std::span<const TypeId> argument_types) {
  const auto has_argument = [&](TypeId type) {
    return std::ranges::count(argument_types, type) != 0;
  };
  if (name == "to_timestamp" || name == "length") return argument_types.size() == 2;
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
