#include "sql/binder/literal_types.h"

#include <algorithm>
#include <chrono>

#include "common/sql_error.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

bool has_time_zone(TypeId type) {
  const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
  return scalar_type == TypeId::kTimestamptz || scalar_type == TypeId::kTimetz ||
         scalar_type == TypeId::kTstzRange;
}

// Returns the zone in which the timestamptz `text` has the date and time that `text` names.
absl::TimeZone find_written_zone(std::string_view text, const FormatContext& context) {
  const std::chrono::microseconds offset(
      parse_text_value(text, TypeId::kTimestamp, context).get_integer() -
      parse_text_value(text, TypeId::kTimestamptz, context).get_integer());
  return absl::FixedTimeZone(static_cast<int>(offset / std::chrono::seconds(1)));
}

bool has_value(std::string_view text, TypeId type, const Value& expected) {
  try {
    return parse_text_value(text, type, {}) == expected;
  } catch (const SqlError&) {
    return false;
  }
}

}  // namespace

bool has_session_dependent_input(TypeId type) {
  return contains_type(
      type, [](TypeId part) { return get_type_info(part).category == TypeCategory::kDatetime; });
}

std::string make_session_independent_literal(std::string_view text, std::span<const TypeId> types,
                                             const FormatContext& context) {
  const bool needs_time_zone = std::ranges::any_of(types, has_time_zone);
  for (const TypeId type : types) {
    if (!has_session_dependent_input(type) || has_time_zone(type) != needs_time_zone) continue;
    const bool keeps_local_time = types.size() > 1 && type == TypeId::kTimestamptz;
    std::string candidate =
        format_value(parse_text_value(text, type, context), type,
                     {keeps_local_time ? find_written_zone(text, context) : context.time_zone});
    if (std::ranges::all_of(types, [&](TypeId other_type) {
          return other_type == type ||
                 has_value(candidate, other_type, parse_text_value(text, other_type, context));
        })) {
      return candidate;
    }
  }
  throw SqlError(SqlState::kFeatureNotSupported,
                 "storing the literal '{}', which has several types, is not supported", text)
      .with_hint("Write each comparison with its own literal.");
}

}  // namespace tessera
