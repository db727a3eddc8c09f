#include "coordinator/state/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/charconv.h>
#include <absl/strings/numbers.h>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/sql_error.h"
#include "types/text_search/languages.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

constexpr size_t kMaxNameLength = 63;

struct Unit {
  std::string_view name;
  // In microseconds or bytes.
  int64_t size;
};
// The largest is first.
constexpr Unit kTimeUnits[] = {{"d", 86'400'000'000}, {"h", 3'600'000'000}, {"min", 60'000'000},
                               {"s", 1'000'000},      {"ms", 1000},         {"us", 1}};
constexpr Unit kMemoryUnits[] = {
    {"TB", int64_t{1} << 40}, {"GB", 1 << 30}, {"MB", 1 << 20}, {"kB", 1 << 10}, {"B", 1}};

SqlError make_invalid_value_error(const SettingDefinition& definition, std::string_view text) {
  return {SqlState::kInvalidParameterValue, R"(invalid value for parameter "{}": "{}")",
          definition.name, text};
}

SqlError make_unsupported_value_error(const SettingDefinition& definition, std::string_view text) {
  return SqlError(SqlState::kFeatureNotSupported,
                  R"(value "{}" of parameter "{}" is not supported)", text, definition.name)
      .with_hint(fmt::format(R"(Use "{}".)", definition.default_text));
}

bool parse_boolean(const SettingDefinition& definition, std::string_view text) {
  if (const std::optional<bool> value = parse_boolean_word(text)) return *value;
  throw SqlError(SqlState::kInvalidParameterValue, R"(parameter "{}" requires a Boolean value)",
                 definition.name);
}

// For a setting of a feature that does not exist, where both values behave alike.
std::string parse_any_boolean(const SettingDefinition& definition, std::string_view text,
                              SettingValues& /*values*/) {
  return parse_boolean(definition, text) ? "on" : "off";
}

template <bool SettingValues::* kFlag>
std::string parse_value_flag(const SettingDefinition& definition, std::string_view text,
                             SettingValues& values) {
  values.*kFlag = parse_boolean(definition, text);
  return values.*kFlag ? "on" : "off";
}

// Only the default value is implemented.
std::string parse_default_word(const SettingDefinition& definition, std::string_view text,
                               SettingValues& /*values*/) {
  const std::optional<bool> boolean = parse_boolean_word(text);
  if (!boost::iequals(text, definition.default_text) &&
      !(boolean && boolean == parse_boolean_word(definition.default_text))) {
    throw make_unsupported_value_error(definition, text);
  }
  return std::string(definition.default_text);
}

template <bool TransactionModes::* kMember>
std::string parse_mode_flag(const SettingDefinition& definition, std::string_view text,
                            SettingValues& values) {
  values.default_modes.*kMember = parse_boolean(definition, text);
  return values.default_modes.*kMember ? "on" : "off";
}

std::string parse_isolation_level(const SettingDefinition& definition, std::string_view text,
                                  SettingValues& values) {
  using enum ast::IsolationLevel;
  for (const auto level : {kReadUncommitted, kReadCommitted, kRepeatableRead, kSerializable}) {
    if (!boost::iequals(text, format_isolation_level(level))) continue;
    values.default_modes.isolation_level = level;
    return std::string(format_isolation_level(level));
  }
  throw make_invalid_value_error(definition, text);
}

// Returns the microseconds or bytes of `text`, rounded to the default unit, which is the second
// smallest of `units`. `minimum` is in that unit.
int64_t parse_quantity(const SettingDefinition& definition, std::string_view text,
                       std::span<const Unit> units, int minimum) {
  const Unit& default_unit = units[units.size() - 2];
  const std::string_view trimmed = boost::trim_copy(text);
  double number = 0;
  const auto [number_end, error] = absl::from_chars(trimmed.begin(), trimmed.end(), number);
  std::string_view unit_name = boost::trim_copy(std::string_view(number_end, trimmed.end()));
  if (unit_name.empty()) unit_name = default_unit.name;
  const auto unit = std::ranges::find(units, unit_name, &Unit::name);
  if (error != std::errc() || unit == units.end()) {
    std::string names;
    for (size_t index = units.size() - 1; index > 0; --index) {
      names += fmt::format(R"("{}", )", units[index].name);
    }
    throw make_invalid_value_error(definition, text)
        .with_hint(
            fmt::format(R"(Valid units for this parameter are {}and "{}".)", names, units[0].name));
  }
  const double count =
      std::rint(number * static_cast<double>(unit->size) / static_cast<double>(default_unit.size));
  constexpr int32_t kMaximum = std::numeric_limits<int32_t>::max();
  if (!(count >= minimum && count <= kMaximum)) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   R"({} {} is outside the valid range for parameter "{}" ({} .. {}))", count,
                   default_unit.name, definition.name, minimum, kMaximum);
  }
  return static_cast<int64_t>(count) * default_unit.size;
}

std::string format_quantity(int64_t quantity, std::span<const Unit> units) {
  if (quantity == 0) return "0";
  const auto unit = std::ranges::find_if(
      units, [&](const Unit& candidate) { return quantity % candidate.size == 0; });
  return fmt::format("{}{}", quantity / unit->size, unit->name);
}

template <Duration SettingValues::* kMember>
std::string parse_timeout(const SettingDefinition& definition, std::string_view text,
                          SettingValues& values) {
  const int64_t microseconds = parse_quantity(definition, text, kTimeUnits, 0);
  values.*kMember = std::chrono::microseconds(microseconds);
  return format_quantity(microseconds, kTimeUnits);
}

std::string parse_slow_statement_duration(const SettingDefinition& definition,
                                          std::string_view text, SettingValues& values) {
  const int64_t microseconds = parse_quantity(definition, text, kTimeUnits, -1);
  values.slow_statement_duration =
      microseconds < 0 ? Duration::max() : std::chrono::microseconds(microseconds);
  return microseconds < 0 ? "-1" : format_quantity(microseconds, kTimeUnits);
}

std::string parse_work_memory(const SettingDefinition& definition, std::string_view text,
                              SettingValues& values) {
  const int64_t byte_count = parse_quantity(definition, text, kMemoryUnits, 64);
  values.work_memory = byte_count;
  return format_quantity(byte_count, kMemoryUnits);
}

std::string parse_temp_file_limit(const SettingDefinition& definition, std::string_view text,
                                  SettingValues& values) {
  values.temp_file_limit = parse_quantity(definition, text, kMemoryUnits, -1);
  return values.temp_file_limit < 0 ? "-1" : format_quantity(values.temp_file_limit, kMemoryUnits);
}

std::string parse_application_name(const SettingDefinition& /*definition*/, std::string_view text,
                                   SettingValues& /*values*/) {
  std::string name(text.substr(0, kMaxNameLength));
  std::ranges::replace_if(name, [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return name;
}

std::string parse_client_encoding(const SettingDefinition& definition, std::string_view text,
                                  SettingValues& /*values*/) {
  std::string name = absl::AsciiStrToLower(std::string(text));
  std::erase_if(name, [](char byte) { return !absl::ascii_isalnum(byte); });
  if (name == "utf8" || name == "unicode") return "UTF8";
  // SQL_ASCII asks for no conversion.
  if (name == "sqlascii") return "SQL_ASCII";
  throw make_unsupported_value_error(definition, text);
}

std::string parse_message_level(const SettingDefinition& definition, std::string_view text,
                                SettingValues& values) {
  constexpr std::string_view kLevels[] = {"debug5", "debug4", "debug3", "debug2",  "debug1",
                                          "log",    "info",   "notice", "warning", "error"};
  std::string level = absl::AsciiStrToLower(std::string(text));
  if (level == "debug") level = "debug2";
  if (std::ranges::count(kLevels, level) == 0) throw make_invalid_value_error(definition, text);
  using enum NoticeSeverity;
  values.min_notice_severity = level == "error"             ? kInfo
                               : level == "warning"         ? kWarning
                               : level == "log"             ? kLog
                               : level.starts_with("debug") ? kDebug
                                                            : kNotice;
  return level;
}

std::string parse_replication_role(const SettingDefinition& definition, std::string_view text,
                                   SettingValues& values) {
  std::string role = absl::AsciiStrToLower(std::string(text));
  if (role != "origin" && role != "replica" && role != "local")
    throw make_invalid_value_error(definition, text);
  values.is_replica_role = role == "replica";
  return role;
}

// Every level gets the guarantee of the strongest.
std::string parse_commit_level(const SettingDefinition& definition, std::string_view text,
                               SettingValues& values) {
  for (const std::string_view level : {"local", "remote_write", "remote_apply"}) {
    if (boost::iequals(text, level)) return std::string(level);
  }
  return parse_any_boolean(definition, text, values);
}

// A part that `text` omits keeps its value.
std::string parse_date_style(const SettingDefinition& definition, std::string_view text,
                             SettingValues& values) {
  // Indexed by DateFormat. The first three orders are indexed by DateOrder.
  constexpr std::string_view kFormats[] = {"ISO", "SQL", "Postgres", "German"};
  using enum DateOrder;
  constexpr std::pair<std::string_view, DateOrder> kOrders[] = {
      {"MDY", kMonthFirst}, {"DMY", kDayFirst},       {"YMD", kYearFirst},
      {"US", kMonthFirst},  {"NonEuro", kMonthFirst}, {"NonEuropean", kMonthFirst},
      {"Euro", kDayFirst},  {"European", kDayFirst}};
  const auto words = split_identifiers(text, ',');
  if (!words) throw make_invalid_value_error(definition, text);
  std::optional<DateFormat> format;
  std::optional<DateOrder> order;
  const auto set_part = [&](auto& part, auto value) {
    if (part.value_or(value) != value) throw make_invalid_value_error(definition, text);
    part = value;
  };
  for (const std::string& word : *words) {
    const auto is_word = [&](std::string_view name) { return boost::iequals(name, word); };
    const auto* named_format = std::ranges::find_if(kFormats, is_word);
    const auto* named_order =
        std::ranges::find_if(kOrders, [&](const auto& entry) { return is_word(entry.first); });
    if (named_format != std::end(kFormats)) {
      set_part(format, static_cast<DateFormat>(named_format - kFormats));
    } else if (named_order != std::end(kOrders)) {
      set_part(order, named_order->second);
    } else if (word == "default") {
      values.styles.date_format = DateFormat::kIso;
      values.styles.date_order = kMonthFirst;
    } else {
      throw make_invalid_value_error(definition, text);
    }
  }
  TextStyles& styles = values.styles;
  styles.date_format = format.value_or(styles.date_format);
  styles.date_order = order.value_or(format == DateFormat::kGerman ? kDayFirst : styles.date_order);
  return fmt::format("{}, {}", kFormats[static_cast<size_t>(styles.date_format)],
                     kOrders[static_cast<size_t>(styles.date_order)].first);
}

std::string parse_interval_style(const SettingDefinition& definition, std::string_view text,
                                 SettingValues& values) {
  values.styles.has_iso_intervals = boost::iequals(text, "iso_8601");
  return values.styles.has_iso_intervals ? "iso_8601"
                                         : parse_default_word(definition, text, values);
}

std::string parse_extra_float_digits(const SettingDefinition& definition, std::string_view text,
                                     SettingValues& values) {
  int digit_count = 0;
  if (!absl::SimpleAtoi(std::string(text), &digit_count))
    throw make_invalid_value_error(definition, text);
  if (digit_count < -15 || digit_count > 3) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   R"({} is outside the valid range for parameter "{}" (-15 .. 3))", digit_count,
                   definition.name);
  }
  values.extra_float_digits = digit_count;
  return std::to_string(digit_count);
}

std::string parse_search_path(const SettingDefinition& definition, std::string_view text,
                              SettingValues& values) {
  const auto schemas = split_identifiers(text, ',');
  if (!schemas) throw make_invalid_value_error(definition, text);
  values.search_path = *schemas;
  std::erase(values.search_path, "");
  return std::string(text);
}

std::string parse_time_zone(const SettingDefinition& /*definition*/, std::string_view text,
                            SettingValues& values) {
  TimeZoneSetting setting = parse_time_zone_setting(text);
  values.time_zone = setting.time_zone;
  values.zone_abbreviation = std::move(setting.abbreviation);
  return std::move(setting.name);
}

std::string parse_search_configuration(const SettingDefinition& definition, std::string_view text,
                                       SettingValues& values) {
  const Language* language = find_language(text);
  if (language == nullptr) throw make_invalid_value_error(definition, text);
  values.search_settings.configuration_oid = language->configuration_oid;
  return fmt::format("pg_catalog.{}", language->name);
}

template <double SearchSettings::* kThreshold>
std::string parse_threshold(const SettingDefinition& definition, std::string_view text,
                            SettingValues& values) {
  double number = 0;
  if (!absl::SimpleAtod(std::string(text), &number) || !(number >= 0 && number <= 1))
    throw make_invalid_value_error(definition, text);
  values.search_settings.*kThreshold = number;
  return fmt::format("{:g}", number);
}

template <typename Number, int kMinimum>
std::string parse_number(const SettingDefinition& definition, std::string_view text,
                         SettingValues& /*values*/) {
  double number = 0;
  if (!absl::SimpleAtod(std::string(text), &number) ||
      !(number >= kMinimum && number <= std::numeric_limits<Number>::max())) {
    throw make_invalid_value_error(definition, text);
  }
  return std::is_integral_v<Number> ? std::to_string(std::lrint(number))
                                    : fmt::format("{:g}", number);
}

std::string parse_duration(const SettingDefinition& definition, std::string_view text,
                           SettingValues& /*values*/) {
  return format_quantity(parse_quantity(definition, text, kTimeUnits, 1), kTimeUnits);
}

std::string parse_memory_size(const SettingDefinition& definition, std::string_view text,
                              SettingValues& /*values*/) {
  return format_quantity(parse_quantity(definition, text, kMemoryUnits, 0), kMemoryUnits);
}

// A number without a unit counts blocks of 8 kB.
std::string parse_block_count(const SettingDefinition& definition, std::string_view text,
                              SettingValues& /*values*/) {
  const int factor = text.find('B') == std::string_view::npos ? 8 : 1;
  return format_quantity(factor * parse_quantity(definition, text, kMemoryUnits, 0), kMemoryUnits);
}

std::string parse_plan_cache_mode(const SettingDefinition& definition, std::string_view text,
                                  SettingValues& /*values*/) {
  for (const std::string_view mode : {"auto", "force_generic_plan", "force_custom_plan"}) {
    if (boost::iequals(text, mode)) return std::string(mode);
  }
  throw make_invalid_value_error(definition, text);
}

std::string parse_constraint_exclusion(const SettingDefinition& definition, std::string_view text,
                                       SettingValues& values) {
  if (boost::iequals(text, "partition")) return "partition";
  return parse_any_boolean(definition, text, values);
}

// `on` stands for release 0.5.
std::string parse_legacy_dump(const SettingDefinition& definition, std::string_view text,
                              SettingValues& /*values*/) {
  if (text.size() == 3 && text >= "0.1" && text <= "0.8") return std::string(text);
  if (const std::optional<bool> value = parse_boolean_word(text)) return *value ? "on" : "off";
  throw make_invalid_value_error(definition, text)
      .with_hint("Use off, or a release from 0.1 to 0.8.");
}

std::string parse_force_parallel_mode(const SettingDefinition& definition, std::string_view text,
                                      SettingValues& values) {
  if (boost::iequals(text, "regress")) return "regress";
  return parse_any_boolean(definition, text, values);
}

// These tune PostgreSQL's planner and memory use, and cannot change a result.
constexpr SettingDefinition kTuningDefinitions[] = {
    {"constraint_exclusion", "partition", parse_constraint_exclusion},
    {"cpu_index_tuple_cost", "0.005", parse_number<double, 0>},
    {"cpu_operator_cost", "0.0025", parse_number<double, 0>},
    {"cpu_tuple_cost", "0.01", parse_number<double, 0>},
    {"cursor_tuple_fraction", "0.1", parse_number<double, 0>},
    {"deadlock_timeout", "1s", parse_duration},
    {"default_statistics_target", "100", parse_number<int, 1>},
    {"effective_cache_size", "4GB", parse_block_count},
    {"effective_io_concurrency", "1", parse_number<int, 0>},
    {"enable_async_append", "on", parse_any_boolean},
    {"enable_bitmapscan", "on", parse_any_boolean},
    {"enable_gathermerge", "on", parse_any_boolean},
    {"enable_hashagg", "on", parse_any_boolean},
    {"enable_hashjoin", "on", parse_any_boolean},
    {"enable_incremental_sort", "on", parse_any_boolean},
    {"enable_indexonlyscan", "on", parse_any_boolean},
    {"enable_indexscan", "on", parse_any_boolean},
    {"enable_material", "on", parse_any_boolean},
    {"enable_memoize", "on", parse_any_boolean},
    {"enable_mergejoin", "on", parse_any_boolean},
    {"enable_nestloop", "on", parse_any_boolean},
    {"enable_parallel_append", "on", parse_any_boolean},
    {"enable_parallel_hash", "on", parse_any_boolean},
    {"enable_partition_pruning", "on", parse_any_boolean},
    {"enable_partitionwise_aggregate", "off", parse_any_boolean},
    {"enable_partitionwise_join", "off", parse_any_boolean},
    {"enable_seqscan", "on", parse_any_boolean},
    {"enable_sort", "on", parse_any_boolean},
    {"enable_tidscan", "on", parse_any_boolean},
    {"force_parallel_mode", "off", parse_force_parallel_mode},
    {"from_collapse_limit", "8", parse_number<int, 1>},
    {"geqo", "on", parse_any_boolean},
    {"geqo_threshold", "12", parse_number<int, 2>},
    {"hash_mem_multiplier", "2", parse_number<double, 1>},
    {"jit_above_cost", "100000", parse_number<double, -1>},
    {"jit_inline_above_cost", "500000", parse_number<double, -1>},
    {"jit_optimize_above_cost", "500000", parse_number<double, -1>},
    {"join_collapse_limit", "8", parse_number<int, 1>},
    {"maintenance_io_concurrency", "10", parse_number<int, 0>},
    {"maintenance_work_mem", "64MB", parse_memory_size},
    {"max_parallel_maintenance_workers", "2", parse_number<int, 0>},
    {"max_parallel_workers", "8", parse_number<int, 0>},
    {"max_parallel_workers_per_gather", "2", parse_number<int, 0>},
    {"min_parallel_index_scan_size", "512kB", parse_block_count},
    {"min_parallel_table_scan_size", "8MB", parse_block_count},
    {"parallel_leader_participation", "on", parse_any_boolean},
    {"parallel_setup_cost", "1000", parse_number<double, 0>},
    {"parallel_tuple_cost", "0.1", parse_number<double, 0>},
    {"plan_cache_mode", "auto", parse_plan_cache_mode},
    {"random_page_cost", "4", parse_number<double, 0>},
    {"seq_page_cost", "1", parse_number<double, 0>},
    {"temp_buffers", "8MB", parse_block_count},
    {"track_io_timing", "off", parse_any_boolean},
};

using enum SettingDefinition::Flag;

constexpr SettingDefinition kDefinitions[] = {
    {"application_name", "", parse_application_name, "The client's name for itself.", kReported},
    {"bytea_output", "hex", parse_default_word, "The text format of bytea."},
    {"check_function_bodies", "on", parse_any_boolean,
     "If off, as in a dump, a superuser's COPY has the limits of a restore."},
    {"client_encoding", "UTF8", parse_client_encoding, "The client's character set.", kReported},
    {"client_min_messages", "notice", parse_message_level, "The lowest severity that is sent."},
    {"data_directory_mode", "0700", nullptr, "The permissions of the data directory."},
    {"DateStyle", "ISO, MDY", parse_date_style, "The text format of dates.", kReported | kList},
    {"default_table_access_method", "heap", parse_default_word, "The storage of new tables."},
    {"default_tablespace", "", parse_default_word, "The tablespace of new tables."},
    {"default_text_search_config", "pg_catalog.english", parse_search_configuration,
     "The configuration of the text search functions that name none."},
    {"default_toast_compression", "pglz", parse_default_word,
     "No effect: storage compresses blocks."},
    {"default_transaction_deferrable", "off", parse_mode_flag<&TransactionModes::is_deferrable>,
     "Whether new transactions are deferrable."},
    {"default_transaction_isolation", "read committed", parse_isolation_level,
     "The isolation level of new transactions."},
    {"default_transaction_read_only", "off", parse_mode_flag<&TransactionModes::is_read_only>,
     "Whether new transactions are read-only.", kReported},
    {"default_with_oids", "off", parse_default_word, "Whether new tables have an OID column."},
    {"escape_string_warning", "on", parse_any_boolean,
     "No effect: a backslash is never an escape."},
    {"extra_float_digits", "1", parse_extra_float_digits,
     "The precision of printed floats; exact if positive."},
    {"idle_in_transaction_session_timeout", "0",
     parse_timeout<&SettingValues::idle_in_transaction_timeout>,
     "The longest idle time within a transaction block."},
    {"in_hot_standby", "off", nullptr, "Whether the server is a read-only standby.", kReported},
    {"integer_datetimes", "on", nullptr, "Whether timestamps are integers.", kReported},
    {"IntervalStyle", "postgres", parse_interval_style, "The text format of intervals.", kReported},
    {"is_superuser", "on", nullptr, "Whether the role has every privilege.", kReported},
    {"jit", "off", parse_any_boolean, "No effect: plans are not compiled to machine code."},
    {"lc_collate", "C", nullptr, "The order of strings."},
    {"lc_ctype", "C", nullptr, "The locale of character classes."},
    {"lc_messages", "C", parse_default_word, "The language of messages."},
    {"lc_monetary", "C", parse_default_word, "The locale of amounts of money."},
    {"lc_numeric", "C", parse_default_word, "The locale of numbers."},
    {"lc_time", "C", parse_default_word, "The locale of dates and times."},
    {"lock_timeout", "0", parse_timeout<&SettingValues::lock_timeout>,
     "The longest wait for one lock."},
    {"log_min_duration_statement", "1s", parse_slow_statement_duration,
     "The duration from which a statement is logged.", SettingDefinition::kSuperuser},
    {"max_connections", "20000", nullptr, "The most sessions of one coordinator."},
    {"max_identifier_length", "63", nullptr, "The longest name, in bytes."},
    {"max_index_keys", "32", nullptr, "The most columns in a key."},
    {"max_prepared_transactions", "0", nullptr, "PREPARE TRANSACTION is not supported."},
    {"password_encryption", "scram-sha-256", parse_default_word, "How passwords are stored."},
    {"plpgsql.check_asserts", "on", parse_default_word, "Whether ASSERT is evaluated."},
    {"plpgsql.extra_errors", "none", parse_default_word, "The optional checks of PL/pgSQL."},
    {"plpgsql.variable_conflict", "error", parse_default_word,
     "The meaning of a name that is both a variable and a column."},
    {"pg_trgm.similarity_threshold", "0.3", parse_threshold<&SearchSettings::similarity_threshold>,
     "The threshold of the operator %."},
    {"pg_trgm.strict_word_similarity_threshold", "0.5",
     parse_threshold<&SearchSettings::strict_word_similarity_threshold>,
     "The threshold of the operators <<% and %>>."},
    {"pg_trgm.word_similarity_threshold", "0.6",
     parse_threshold<&SearchSettings::word_similarity_threshold>,
     "The threshold of the operators <% and %>."},
    {"role", "none", parse_default_word, "The role that replaces the one that logged in."},
    {"row_security", "on", parse_value_flag<&SettingValues::applies_row_security>,
     "If off, a query that a policy would restrict is an error."},
    {"search_path", R"("$user", public)", parse_search_path, "The schemas for unqualified names.",
     kList | kQuotedList},
    {"server_encoding", "UTF8", nullptr, "The character set of stored text.", kReported},
    {"server_version", "15.0 (Tessera)", nullptr, "The PostgreSQL version of the dialect.",
     kReported},
    {"server_version_num", "150000", nullptr, "server_version as an integer."},
    {"session_authorization", "", nullptr, "The role that logged in.", kReported},
    {"session_replication_role", "origin", parse_replication_role,
     "Which triggers fire, and whether foreign keys are enforced.", SettingDefinition::kSuperuser},
    {"standard_conforming_strings", "on", parse_default_word,
     "Whether a backslash in a string literal is an ordinary character.", kReported},
    {"statement_timeout", "0", parse_timeout<&SettingValues::statement_timeout>,
     "The longest duration of one statement."},
    {"synchronize_seqscans", "off", parse_default_word, "Whether concurrent scans share reads."},
    {"synchronous_commit", "on", parse_commit_level,
     "No effect: a commit always waits for durability."},
    {"temp_file_limit", "-1", parse_temp_file_limit,
     "The size of the temporary files of one statement.", SettingDefinition::kRoleLimit},
    {"tessera.legacy_dump", "off", parse_legacy_dump,
     "The release up to 0.8 that has written the dump that the session loads."},
    {"tessera.max_slot_lag", "1d", parse_timeout<&SettingValues::max_slot_lag>,
     "The lag at which a replication slot that the session creates is invalidated."},
    {"tessera.max_statement_timeout", "0", parse_timeout<&SettingValues::max_statement_timeout>,
     "The longest duration of one statement, whatever statement_timeout is.",
     SettingDefinition::kSuperuser},
    {"tessera.parallel_commit", "on", parse_value_flag<&SettingValues::allows_parallel_commit>,
     "Whether the shards of a small transaction log their votes in one round."},
    {"tessera.point_plans", "on", parse_value_flag<&SettingValues::allows_point_plans>,
     "Whether a statement with one small request runs without coordinator operators."},
    {"TimeZone", "UTC", parse_time_zone, "The time zone for timestamptz text.", kReported},
    {"transaction_deferrable", "off", parse_mode_flag<&TransactionModes::is_deferrable>,
     "Whether this transaction is deferrable.", kTransactionMode},
    {"transaction_isolation", "read committed", parse_isolation_level,
     "The isolation level of this transaction.", kTransactionMode},
    {"transaction_read_only", "off", parse_mode_flag<&TransactionModes::is_read_only>,
     "Whether this transaction is read-only.", kTransactionMode},
    {"transaction_timeout", "0", parse_default_word, "Always disabled. pg_dump 17 sets it."},
    {"wal_level", "logical", nullptr, "The kind of replication that the server offers."},
    {"work_mem", "256MB", parse_work_memory,
     "The memory of one statement before it uses the disk."},
    {"xmloption", "content", parse_default_word, "No effect: there is no xml type."},
};

// Removes the identifier at the start of `text` and returns it.
std::optional<std::string> consume_identifier(std::string_view& text, char separator) {
  if (!text.starts_with('"')) {
    const auto* end = std::ranges::find_if(
        text, [&](char byte) { return byte == separator || absl::ascii_isspace(byte); });
    const std::string_view word(text.begin(), end);
    text.remove_prefix(word.size());
    return word.empty() ? std::nullopt : std::optional(absl::AsciiStrToLower(std::string(word)));
  }
  std::string identifier;
  while (true) {
    const size_t end = text.find('"', 1);
    if (end == std::string_view::npos) return std::nullopt;
    identifier += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (!text.starts_with('"')) return identifier;
    identifier += '"';
  }
}

}  // namespace

std::span<const SettingDefinition> get_setting_definitions() {
  static const std::vector<SettingDefinition> kAllDefinitions = [] {
    std::vector<SettingDefinition> definitions(std::begin(kDefinitions), std::end(kDefinitions));
    for (SettingDefinition definition : kTuningDefinitions) {
      definition.description = "No effect: it tunes PostgreSQL.";
      definitions.push_back(definition);
    }
    std::ranges::sort(definitions, {}, [](const SettingDefinition& definition) {
      return absl::AsciiStrToLower(std::string(definition.name));
    });
    return definitions;
  }();
  return kAllDefinitions;
}

const SettingDefinition* find_setting_definition(std::string_view name) {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (definition.name.size() == name.size() && boost::iequals(definition.name, name))
      return &definition;
  }
  return nullptr;
}

std::shared_ptr<const SettingValues> create_default_settings(std::string_view user) {
  auto values = std::make_shared<SettingValues>();
  for (const SettingDefinition& definition : get_setting_definitions()) {
    values->texts.emplace_back(
        definition.name == "session_authorization" ? user : definition.default_text);
  }
  values->session_role.name = user;
  const SettingDefinition& search_path = *find_setting_definition("search_path");
  parse_search_path(search_path, search_path.default_text, *values);
  return values;
}

void authorize_setting_change(const SettingDefinition& definition, bool is_superuser) {
  if ((definition.flags & SettingDefinition::kSuperuser) == 0 || is_superuser) return;
  throw SqlError(SqlState::kInsufficientPrivilege, R"(permission denied to set parameter "{}")",
                 definition.name);
}

std::pair<std::string, std::string_view> convert_to_base_unit(const SettingDefinition& definition,
                                                              std::string_view text) {
  const bool is_memory = definition.name.ends_with("_mem") || definition.name == "temp_file_limit";
  const bool is_time =
      definition.name.ends_with("_timeout") || definition.name == "log_min_duration_statement";
  if (!is_memory && !is_time) return {std::string(text), ""};
  const auto units =
      is_memory ? std::span<const Unit>(kMemoryUnits) : std::span<const Unit>(kTimeUnits);
  const Unit& unit = units[units.size() - 2];
  return {std::to_string(parse_quantity(definition, text, units, -1) / unit.size), unit.name};
}

std::optional<bool> parse_boolean_word(std::string_view text) {
  const auto is_prefix_of = [&](std::string_view word, size_t min_length) {
    return text.size() >= min_length && boost::istarts_with(word, text);
  };
  if (is_prefix_of("true", 1) || is_prefix_of("yes", 1) || is_prefix_of("on", 2) || text == "1") {
    return true;
  }
  if (is_prefix_of("false", 1) || is_prefix_of("no", 1) || is_prefix_of("off", 2) || text == "0") {
    return false;
  }
  return std::nullopt;
}

std::string_view format_isolation_level(ast::IsolationLevel level) {
  switch (level) {
    case ast::IsolationLevel::kReadUncommitted:
      return "read uncommitted";
    case ast::IsolationLevel::kReadCommitted:
      return "read committed";
    case ast::IsolationLevel::kRepeatableRead:
      return "repeatable read";
    case ast::IsolationLevel::kSerializable:
      break;
  }
  return "serializable";
}

std::optional<std::vector<std::string>> split_identifiers(std::string_view text, char separator) {
  std::vector<std::string> identifiers;
  text = boost::trim_copy(text);
  if (text.empty()) return identifiers;
  while (true) {
    std::optional<std::string> identifier = consume_identifier(text, separator);
    if (!identifier) return std::nullopt;
    identifiers.push_back(std::move(*identifier));
    text = boost::trim_left_copy(text);
    if (text.empty()) return identifiers;
    if (text.front() != separator) return std::nullopt;
    text = boost::trim_left_copy(text.substr(1));
  }
}

}  // namespace tessera
