#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

// PostgreSQL's text and binary formats, with bytea_output "hex".
namespace tessera {

enum class DateFormat : uint8_t { kIso, kSql, kPostgres, kGerman };
enum class DateOrder : uint8_t { kMonthFirst, kDayFirst, kYearFirst };

// The settings DateStyle and IntervalStyle.
struct TextStyles {
  DateFormat date_format = DateFormat::kIso;
  DateOrder date_order = DateOrder::kMonthFirst;
  bool has_iso_intervals = false;

  bool operator==(const TextStyles&) const = default;
};

// The settings default_text_search_config, and the three thresholds of pg_trgm.
struct SearchSettings {
  // That of "english".
  uint32_t configuration_oid = 13164;
  double similarity_threshold = 0.3F;
  double word_similarity_threshold = 0.6F;
  double strict_word_similarity_threshold = 0.5F;

  bool operator==(const SearchSettings&) const = default;
};

// The session state that input, output and stable functions depend on.
struct FormatContext {
  // UTC by default. See types/time_zone.h.
  absl::TimeZone time_zone;
  // A timestamptz: the value of now(), and the base of the inputs 'now' and 'today'.
  int64_t transaction_timestamp = 0;
  // Floats are printed with the shortest exact digits if this is positive.
  int extra_float_digits = 1;
  TextStyles styles{};
  // As in TimeZoneSetting.
  std::optional<std::string> zone_abbreviation = std::nullopt;
  // The text is for a restore: input accepts every computed value, and output avoids padding.
  bool is_restore = false;
  SearchSettings search_settings{};
};

// Parses client input, validates its UTF-8, and applies `type.typmod` as an assignment does.
// Throws SqlError for invalid input.
Value parse_text_value(std::string_view text, DataType type, const FormatContext& context);
Value parse_binary_value(std::string_view bytes, DataType type);

// Append `value`, which is not NULL and has the type `type_id`, without a length prefix.
void append_text_value(const Value& value, TypeId type_id, const FormatContext& context,
                       std::string& output);
void append_binary_value(const Value& value, TypeId type_id, std::string& output);

// Returns the text format, or "null" for NULL, as in the details of constraint violations.
std::string format_value(const Value& value, TypeId type_id, const FormatContext& context = {});

// Rounds, pads or truncates `value` to `type.typmod`, or throws 22001 or 22003 if it does not
// fit. Only an explicit cast truncates characters other than spaces. NULL is returned unchanged.
Value apply_typmod(Value value, DataType type, bool is_explicit_cast = false);

}  // namespace tessera
