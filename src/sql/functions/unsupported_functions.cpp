#include "sql/functions/unsupported_functions.h"

#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/registry.h"

namespace tessera {
namespace {

// Each name is surrounded by spaces.
constexpr std::string_view kFunctionNames =
    " abbrev acosd asind atan2d atand col_description convert cosd cotd format_type hashint4 "
    "hashint8 "
    "is_normalized normalize obj_description parse_ident "
    "phraseto_tsquery "
    "plainto_tsquery setseed sind tand timeofday to_ascii to_regclass to_regtype to_tsquery "
    "to_tsvector unistr websearch_to_tsquery ";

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
