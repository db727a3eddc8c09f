#pragma once

#include <absl/time/time.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pgwire/session.h"
#include "runtime/event_loop.h"
#include "sql/executor/statement_execution.h"
#include "sql/parser/ast.h"
#include "types/value_io.h"

namespace tessera {

struct TransactionModes {
  ast::IsolationLevel isolation_level = ast::IsolationLevel::kReadCommitted;
  bool is_read_only = false;
  bool is_deferrable = false;
};

struct RoleIdentity {
  uint32_t oid = kBootstrapRoleOid;
  // Both are from the time at which the session took the role, and decide no privilege.
  std::string name;
  bool is_superuser = true;
};

// One version of all settings.
struct SettingValues {
  // Returns the lower of the two timeouts that are enabled, or 0.
  [[nodiscard]] Duration get_statement_timeout() const {
    const auto [lower, higher] = std::minmax(statement_timeout, max_statement_timeout);
    return lower == Duration::zero() ? higher : lower;
  }

  // The text that SHOW prints, parallel to get_setting_definitions.
  std::vector<std::string> texts;
  // By the same index: the value is not that of the node or of ALTER SYSTEM.
  std::bitset<128> is_overridden;
  // Application-defined settings, which have a period in their lowercase name.
  std::map<std::string, std::string> custom_texts;
  // By lowercase name: identifies the last SET without LOCAL, even if that has kept the text.
  std::map<std::string, uint64_t> assignment_numbers;

  // A timeout of 0 is disabled.
  Duration statement_timeout{};
  Duration max_statement_timeout{};
  Duration lock_timeout{};
  Duration max_slot_lag = 24h;
  Duration idle_in_transaction_timeout{};
  // log_min_duration_statement. Duration::max() if it is disabled.
  Duration slow_statement_duration = Duration::max();
  size_t work_memory = kDefaultWorkMemory;
  // In bytes. Negative: no limit.
  int64_t temp_file_limit = -1;
  bool allows_point_plans = true;
  absl::TimeZone time_zone;
  std::optional<std::string> zone_abbreviation;
  int extra_float_digits = 1;
  TextStyles styles;
  SearchSettings search_settings;
  NoticeSeverity min_notice_severity = NoticeSeverity::kNotice;
  // session_replication_role is "replica".
  bool is_replica_role = false;
  bool applies_row_security = true;
  bool allows_parallel_commit = true;
  std::vector<std::string> search_path;
  TransactionModes default_modes;
  RoleIdentity session_role;
  // From SET ROLE.
  std::optional<RoleIdentity> assumed_role;
};

struct SettingDefinition {
  enum Flag : uint8_t {
    // The client gets ParameterStatus.
    kReported = 1,
    // SET takes a comma-separated list.
    kList = 2,
    // The elements of that list are identifiers.
    kQuotedList = 4,
    // A mode of the current transaction. `parse_value` stores it in `default_modes`.
    kTransactionMode = 8,
    // Only a superuser can change it.
    kSuperuser = 16,
    // Only a superuser can change its default for a role, or raise it above that.
    kRoleLimit = 32,
  };

  std::string_view name;
  std::string_view default_text;
  // Validates `text`, stores its typed form in `values` and returns the text that SHOW prints. Null
  // if the setting cannot be changed.
  std::string (*parse_value)(const SettingDefinition& definition, std::string_view text,
                             SettingValues& values) = nullptr;
  std::string_view description{};
  uint8_t flags = 0;
};

// Sorted by lowercase name.
std::span<const SettingDefinition> get_setting_definitions();
const SettingDefinition* find_setting_definition(std::string_view name);
// Throws 42501 if the setting is reserved for superusers and `is_superuser` is false.
void authorize_setting_change(const SettingDefinition& definition, bool is_superuser);

std::shared_ptr<const SettingValues> create_default_settings(std::string_view user);

// Returns `text`, a value of the setting, as pg_settings shows it, and the unit or an empty string.
std::pair<std::string, std::string_view> convert_to_base_unit(const SettingDefinition& definition,
                                                              std::string_view text);

// Accepts PostgreSQL's spellings of a Boolean, such as "on", "yes" and "t".
std::optional<bool> parse_boolean_word(std::string_view text);
std::string_view format_isolation_level(ast::IsolationLevel level);

// Splits `text` at `separator` into identifiers, which are case-folded unless they are quoted.
// Returns nothing if the syntax is invalid.
std::optional<std::vector<std::string>> split_identifiers(std::string_view text, char separator);

}  // namespace tessera
