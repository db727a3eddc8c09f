#include "coordinator/state/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include <re2/re2.h>
#include "coordinator/state/unsupported_settings.h"
#include "types/utf8.h"

namespace tessera {
namespace {

// Every change copies the settings, so their number and size are bounded.
constexpr size_t kMaxSettingsSize = size_t{16} << 20;
constexpr size_t kMaxParsedSettingSize = size_t{1} << 20;
constexpr size_t kMaxCustomSettingCount = 1000;

SqlError make_unknown_setting_error(std::string_view name) {
  if (is_unsupported_setting(name)) {
    return {SqlState::kFeatureNotSupported, R"(configuration parameter "{}" is not supported)",
            name};
  }
  return {SqlState::kUndefinedObject, R"(unrecognized configuration parameter "{}")", name};
}

size_t get_definition_index(const SettingDefinition& definition) {
  return &definition - get_setting_definitions().data();
}

std::string_view format_boolean(bool value) { return value ? "on" : "off"; }

std::string format_transaction_mode(const SettingDefinition& definition,
                                    const TransactionModes& modes) {
  if (definition.name == "transaction_isolation") {
    return std::string(format_isolation_level(modes.isolation_level));
  }
  return std::string(format_boolean(
      definition.name == "transaction_read_only" ? modes.is_read_only : modes.is_deferrable));
}

// Splits at whitespace. A backslash makes the next character literal.
std::vector<std::string> split_command_line(std::string_view text) {
  std::vector<std::string> words(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (absl::ascii_isspace(text[index])) {
      words.emplace_back();
      continue;
    }
    if (text[index] == '\\' && index + 1 < text.size()) ++index;
    words.back() += text[index];
  }
  std::erase(words, "");
  return words;
}

std::shared_ptr<const SettingValues> copy_with_roles(
    const SettingValues& original, const RoleIdentity& session_role,
    const std::optional<RoleIdentity>& assumed_role) {
  const auto values = std::make_shared<SettingValues>(original);
  values->session_role = session_role;
  values->assumed_role = assumed_role;
  const auto set_text = [&](std::string_view name, std::string_view text) {
    values->texts[get_definition_index(*find_setting_definition(name))] = text;
  };
  set_text("session_authorization", session_role.name);
  set_text("role", assumed_role ? assumed_role->name : "none");
  set_text("is_superuser", format_boolean(assumed_role.value_or(session_role).is_superuser));
  return values;
}

// As in PostgreSQL, a custom setting stays defined for the rest of the session. Returns `values`
// with an empty text for each one that only `previous` has.
std::shared_ptr<const SettingValues> keep_custom_names(std::shared_ptr<const SettingValues> values,
                                                       const SettingValues& previous) {
  if (std::ranges::all_of(previous.custom_texts, [&](const auto& entry) {
        return values->custom_texts.contains(entry.first);
      })) {
    return values;
  }
  const auto copy = std::make_shared<SettingValues>(*values);
  for (const auto& [name, text] : previous.custom_texts) copy->custom_texts.try_emplace(name);
  return copy;
}

}  // namespace

size_t compute_settings_size(const SettingValues& values) {
  constexpr size_t kMapNodeSize = 96;
  size_t byte_count = sizeof(values);
  for (const std::string& text : values.texts) byte_count += sizeof(std::string) + text.size();
  for (const std::string& name : values.search_path)
    byte_count += sizeof(std::string) + name.size();
  for (const auto& [name, text] : values.custom_texts)
    byte_count += kMapNodeSize + name.size() + text.size();
  for (const auto& [name, number] : values.assignment_numbers)
    byte_count += kMapNodeSize + name.size();
  return byte_count;
}

std::string join_setting_values(const ast::SetStatement& statement) {
  const SettingDefinition* definition = find_setting_definition(statement.name);
  const uint8_t flags = definition == nullptr ? 0 : definition->flags;
  if (statement.values.size() > 1 && (flags & SettingDefinition::kList) == 0) {
    throw SqlError(SqlState::kInvalidParameterValue, "SET {} takes only one argument",
                   statement.name);
  }
  return absl::StrJoin(
      statement.values, ", ", [&](std::string* output, const std::string& element) {
        *output +=
            (flags & SettingDefinition::kQuotedList) != 0 ? quote_identifier(element) : element;
      });
}

SessionSettings::SessionSettings(
    std::shared_ptr<const SettingValues> defaults,
    std::span<const std::pair<std::string, std::string>> startup_parameters)
    : startup_(std::move(defaults)), pending_(startup_), current_(startup_) {
  for (const auto& [name, value] : startup_parameters) {
    validate_utf8(name);
    validate_utf8(value);
    if (name == "options") apply_startup_options(value);
  }
  for (const auto& [name, value] : startup_parameters) {
    if (name == "replication") {
      is_replication_connection_ = value == "database";
      if (is_replication_connection_ || parse_boolean_word(value) == false) continue;
      throw SqlError(SqlState::kFeatureNotSupported,
                     "physical replication connections are not supported");
    }
    if (name != "user" && name != "database" && name != "options") {
      apply_startup_setting(name, value);
    }
  }
  startup_ = committed_ = current_;
  modes_ = current_->default_modes;
}

void SessionSettings::apply_startup_options(std::string_view options) {
  const std::vector<std::string> words = split_command_line(options);
  for (size_t index = 0; index < words.size(); ++index) {
    const bool is_setting = words[index].starts_with("-c") || words[index].starts_with("--");
    std::string assignment = words[index].substr(is_setting ? 2 : 0);
    if (assignment.empty() && index + 1 < words.size()) assignment = words[++index];
    const size_t separator = assignment.find('=');
    if (!is_setting || separator == std::string_view::npos) {
      throw SqlError(SqlState::kSyntaxError, "invalid command-line argument for server process: {}",
                     words[index])
          .with_hint(R"(Write each setting in "options" as -c name=value.)");
    }
    apply_startup_setting(absl::StrReplaceAll(assignment.substr(0, separator), {{"-", "_"}}),
                          assignment.substr(separator + 1));
  }
}

void SessionSettings::apply_startup_setting(std::string_view name, std::string_view value) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition != nullptr && !keeps_default_replication_role(name, value))
    authorize_setting_change(*definition, get_current_role().is_superuser);
  change_setting(name, value, /*is_local=*/false);
}

std::string SessionSettings::format_setting(const SettingDefinition& definition) const {
  if (definition.name == "in_hot_standby") return std::string(format_boolean(is_standby_));
  if (definition.name == "lc_collate" || definition.name == "lc_ctype") return database_locale_;
  return (definition.flags & SettingDefinition::kTransactionMode) != 0
             ? format_transaction_mode(definition, get_transaction_modes())
             : current_->texts[get_definition_index(definition)];
}

std::optional<std::string> SessionSettings::find_setting(std::string_view name) const {
  if (const SettingDefinition* definition = find_setting_definition(name))
    return format_setting(*definition);
  const auto custom = current_->custom_texts.find(absl::AsciiStrToLower(std::string(name)));
  if (custom == current_->custom_texts.end()) return std::nullopt;
  return custom->second;
}

std::string SessionSettings::get_setting(std::string_view name) const {
  std::optional<std::string> text = find_setting(name);
  if (!text) throw make_unknown_setting_error(name);
  return std::move(*text);
}

void SessionSettings::change_setting(std::string_view name, std::optional<std::string_view> value,
                                     bool is_local) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr) {
    if (name.find('.') == std::string_view::npos) throw make_unknown_setting_error(name);
    static const RE2 kCustomName(
        R"([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*(\.[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)+)");
    if (!RE2::FullMatch({name.data(), name.size()}, kCustomName))
      throw SqlError(SqlState::kInvalidName, R"(invalid configuration parameter name "{}")", name);
  } else if (definition->parse_value == nullptr) {
    if (definition->name == "session_authorization") {
      if (!value) return;
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"("session_authorization" as a connection option is not supported)");
    }
    throw SqlError(SqlState::kCannotChangeRuntimeParameter, R"(parameter "{}" cannot be changed)",
                   definition->name);
  } else if ((definition->flags & SettingDefinition::kTransactionMode) != 0) {
    change_transaction_mode(*definition, value.value_or(definition->default_text));
    return;
  }

  if (definition != nullptr && value && value->size() > kMaxParsedSettingSize) {
    throw SqlError(SqlState::kProgramLimitExceeded, R"(parameter "{}" can have at most {} bytes)",
                   definition->name, kMaxParsedSettingSize);
  }
  const auto copy_with_change = [&](const SettingValues& original) {
    auto values = std::make_shared<SettingValues>(original);
    const std::string key = absl::AsciiStrToLower(std::string(name));
    if (!is_local) values->assignment_numbers[key] = ++assignment_count_;
    if (definition != nullptr) {
      const size_t index = get_definition_index(*definition);
      values->texts[index] =
          definition->parse_value(*definition, value.value_or(startup_->texts[index]), *values);
      values->is_overridden.set(index, value || startup_->is_overridden.test(index));
      return values;
    }
    const auto initial = startup_->custom_texts.find(key);
    values->custom_texts[key] =
        value.value_or(initial == startup_->custom_texts.end() ? std::string() : initial->second);
    if (values->custom_texts.size() > kMaxCustomSettingCount) {
      throw SqlError(SqlState::kProgramLimitExceeded,
                     "a session can have at most {} custom configuration parameters",
                     kMaxCustomSettingCount);
    }
    return values;
  };
  const bool has_local_changes = pending_ != current_;
  std::shared_ptr<const SettingValues> changed = copy_with_change(*current_);
  if (value && compute_settings_size(*changed) > kMaxSettingsSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "the configuration parameters of a session can have at most {} bytes",
                   kMaxSettingsSize);
  }
  // As an unsigned number, a negative limit is above all others.
  if (definition != nullptr && (definition->flags & SettingDefinition::kRoleLimit) != 0 &&
      !get_current_role().is_superuser &&
      static_cast<uint64_t>(changed->temp_file_limit) >
          static_cast<uint64_t>(startup_->temp_file_limit) &&
      startup_->temp_file_limit >= 0) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(permission denied to raise parameter "temp_file_limit")");
  }
  current_ = std::move(changed);
  // The omitted part of a value such as DateStyle comes from `current_`, not from `pending_`.
  if (definition != nullptr) value = current_->texts[get_definition_index(*definition)];
  if (!is_local) pending_ = has_local_changes ? copy_with_change(*pending_) : current_;
}

void SessionSettings::change_roles(const RoleIdentity& session_role,
                                   const std::optional<RoleIdentity>& assumed_role, bool is_local) {
  if (!is_local) pending_ = copy_with_roles(*pending_, session_role, assumed_role);
  current_ = copy_with_roles(*current_, session_role, assumed_role);
}

void SessionSettings::update_superuser_attribute(bool is_superuser) {
  if (has_role_override() || get_current_role().is_superuser == is_superuser) return;
  // As in PostgreSQL, the setting "is_superuser" keeps its text.
  const auto values = std::make_shared<SettingValues>(*current_);
  (values->assumed_role ? *values->assumed_role : values->session_role).is_superuser = is_superuser;
  current_ = values;
}

void SessionSettings::change_transaction_mode(const SettingDefinition& definition,
                                              std::string_view value) {
  SettingValues parsed{.default_modes = modes_};
  definition.parse_value(definition, value, parsed);
  const TransactionModes& modes = parsed.default_modes;
  if (has_started_query_ || has_savepoint_) {
    const std::string_view event = has_started_query_ ? "query" : "savepoint";
    if (modes.isolation_level != modes_.isolation_level) {
      throw SqlError(SqlState::kActiveSqlTransaction,
                     "SET TRANSACTION ISOLATION LEVEL must be called before any {}", event);
    }
    if (modes_.is_read_only && !modes.is_read_only) {
      throw SqlError(SqlState::kActiveSqlTransaction,
                     "transaction read-write mode must be set before any {}", event);
    }
    if (definition.name == "transaction_deferrable") {
      throw SqlError(SqlState::kActiveSqlTransaction,
                     "SET TRANSACTION [NOT] DEFERRABLE must be called before any {}", event);
    }
  }
  modes_ = modes;
}

bool SessionSettings::keeps_default_replication_role(std::string_view name,
                                                     std::optional<std::string_view> value) const {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr || definition->name != "session_replication_role") return false;
  const size_t index = get_definition_index(*definition);
  return current_->texts[index] == definition->default_text &&
         pending_->texts[index] == definition->default_text &&
         absl::AsciiStrToLower(std::string(value.value_or(startup_->texts[index]))) ==
             definition->default_text;
}

void SessionSettings::apply_statement(const ast::SetStatement& statement) {
  if (statement.kind == ast::SetStatement::Kind::kResetAll) {
    pending_ = copy_with_roles(*startup_, pending_->session_role, pending_->assumed_role);
    current_ = keep_custom_names(
        copy_with_roles(*startup_, current_->session_role, current_->assumed_role), *current_);
    return;
  }
  if (statement.kind != ast::SetStatement::Kind::kSetValue) {
    change_setting(statement.name, std::nullopt, statement.is_local);
    return;
  }
  change_setting(statement.name, join_setting_values(statement), statement.is_local);
}

void SessionSettings::apply_statement(const ast::SetTransactionStatement& statement) {
  const auto change_mode = [&](std::string_view name, std::string_view value) {
    change_setting(
        fmt::format("{}transaction_{}", statement.is_session_default ? "default_" : "", name),
        value, statement.is_local);
  };
  const ast::TransactionModes& modes = statement.modes;
  if (modes.isolation_level)
    change_mode("isolation", format_isolation_level(*modes.isolation_level));
  if (modes.is_read_only) change_mode("read_only", format_boolean(*modes.is_read_only));
  if (modes.is_deferrable) change_mode("deferrable", format_boolean(*modes.is_deferrable));
}

void SessionSettings::replace_defaults() {
  const std::shared_ptr<const SettingValues> defaults = std::move(reloaded_defaults_);
  for (std::shared_ptr<const SettingValues>* version : {&startup_, &committed_}) {
    const auto values = std::make_shared<SettingValues>(**version);
    for (const SettingDefinition& definition : get_setting_definitions()) {
      const size_t index = get_definition_index(definition);
      if (definition.parse_value == nullptr || definition.name == "role" ||
          values->is_overridden.test(index) || values->texts[index] == defaults->texts[index]) {
        continue;
      }
      values->texts[index] = definition.parse_value(definition, defaults->texts[index], *values);
    }
    *version = values;
  }
  pending_ = current_ = committed_;
  modes_ = current_->default_modes;
}

void SessionSettings::reset_all_settings() {
  pending_ = current_ = keep_custom_names(startup_, *current_);
}

void SessionSettings::restore_snapshot(const Snapshot& snapshot) {
  pending_ = snapshot.pending;
  current_ = keep_custom_names(snapshot.current, *current_);
  modes_ = snapshot.modes;
}

void SessionSettings::restore_local_settings(std::span<const std::string> names,
                                             const Snapshot& outer, const Snapshot& inner) {
  if (current_ == inner.current) {
    current_ = keep_custom_names(outer.current, *current_);
    return;
  }
  for (const std::string& name : names) {
    const SettingDefinition* definition = find_setting_definition(name);
    const auto get_text = [&](const SettingValues& values) {
      if (definition != nullptr) return values.texts[get_definition_index(*definition)];
      const auto custom = values.custom_texts.find(name);
      return custom != values.custom_texts.end() ? custom->second : std::string();
    };
    const auto get_assignment_number = [&](const SettingValues& values) {
      const auto entry = values.assignment_numbers.find(absl::AsciiStrToLower(name));
      return entry != values.assignment_numbers.end() ? entry->second : 0;
    };
    if (get_assignment_number(*pending_) == get_assignment_number(*outer.pending) &&
        get_text(*pending_) == get_text(*outer.pending))
      change_setting(name, get_text(*outer.current), /*is_local=*/true);
  }
}

void SessionSettings::end_transaction(bool is_committed, bool keeps_modes) {
  if (current_ != committed_ || pending_ != committed_) {
    committed_ = keep_custom_names(is_committed ? pending_ : committed_, *current_);
    pending_ = current_ = committed_;
  }
  if (!keeps_modes) modes_ = current_->default_modes;
  has_started_query_ = false;
}

void SessionSettings::send_parameter_statuses(SessionClient& client) {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const size_t index = get_definition_index(definition);
    if ((definition.flags & SettingDefinition::kReported) != 0 &&
        (!reported_ || reported_->texts[index] != current_->texts[index])) {
      client.send_parameter_status(definition.name, format_setting(definition));
    }
  }
  reported_ = current_;
}

}  // namespace tessera
