#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "coordinator/state/setting_definitions.h"
#include "pgwire/session.h"
#include "sql/functions/quoting.h"
#include "sql/parser/ast.h"

namespace tessera {

// Returns the approximate memory of `values` in bytes.
size_t compute_settings_size(const SettingValues& values);

// Returns the values of `statement` as the text of one setting.
std::string join_setting_values(const ast::SetStatement& statement);

// The run-time parameters of one session. Changes are transactional: end_transaction keeps or
// discards them. Names are case-insensitive, and invalid names and values throw SqlError.
class SessionSettings {
 public:
  // `defaults` comes from create_default_settings. The pairs of StartupMessage become the values
  // that RESET restores.
  SessionSettings(std::shared_ptr<const SettingValues> defaults,
                  std::span<const std::pair<std::string, std::string>> startup_parameters);

  // The reference is valid until the next change or end_transaction.
  [[nodiscard]] const SettingValues& get_values() const { return *current_; }
  [[nodiscard]] TransactionModes get_transaction_modes() const {
    TransactionModes modes = modes_;
    modes.is_read_only |= is_standby_;
    return modes;
  }
  // Takes ClusterMap::is_standby, which makes every transaction read-only.
  void set_standby(bool is_standby) {
    if (std::exchange(is_standby_, is_standby) != is_standby) reported_.reset();
  }

  [[nodiscard]] const RoleIdentity& get_login_role() const { return startup_->session_role; }
  [[nodiscard]] const RoleIdentity& get_current_role() const {
    if (role_override_ != nullptr) return *role_override_;
    const SettingValues& values = *current_;
    return values.assumed_role ? *values.assumed_role : values.session_role;
  }
  // Makes `role` the current one while its stored expressions run. Null ends that.
  void set_role_override(const RoleIdentity* role) { role_override_ = role; }
  [[nodiscard]] const RoleIdentity* get_role_override() const { return role_override_; }
  [[nodiscard]] bool has_role_override() const { return role_override_ != nullptr; }
  // Sets "session_authorization" and "role". The caller has checked the permission.
  void change_roles(const RoleIdentity& session_role,
                    const std::optional<RoleIdentity>& assumed_role, bool is_local);

  // Sets the current role's attribute, which ALTER ROLE can change, for this transaction.
  void update_superuser_attribute(bool is_superuser);
  // Sets "lc_collate" and "lc_ctype".
  void set_database_locale(std::string name) { database_locale_ = std::move(name); }

  // Returns the text that SHOW prints, or nothing for an unknown `name`.
  [[nodiscard]] std::optional<std::string> find_setting(std::string_view name) const;
  // Like find_setting, but throws 42704.
  [[nodiscard]] std::string get_setting(std::string_view name) const;
  // Without a `value`, restores the startup value. `is_local` limits the change to the transaction.
  void change_setting(std::string_view name, std::optional<std::string_view> value, bool is_local);
  // Whether that call would leave session_replication_role at its default. Every role may do so,
  // as in release 0.3.
  [[nodiscard]] bool keeps_default_replication_role(std::string_view name,
                                                    std::optional<std::string_view> value) const;
  void apply_statement(const ast::SetStatement& statement);
  void apply_statement(const ast::SetTransactionStatement& statement);
  // Unlike RESET ALL, it resets the roles too.
  void reset_all_settings();

  // The values of `defaults` replace those that are not overridden, at the next apply_reload.
  void request_reload(std::shared_ptr<const SettingValues> defaults) {
    reloaded_defaults_ = std::move(defaults);
  }
  // Call it between transactions.
  void apply_reload() {
    if (reloaded_defaults_) replace_defaults();
  }

  // Records that the transaction has run a query, after which its modes cannot be relaxed.
  void mark_query_started() { has_started_query_ = true; }
  void unmark_query_started() { has_started_query_ = false; }
  [[nodiscard]] bool has_started_query() const { return has_started_query_; }
  [[nodiscard]] bool is_replication_connection() const { return is_replication_connection_; }
  // With `keeps_modes`, the next transaction inherits the modes, as in COMMIT AND CHAIN.
  void end_transaction(bool is_committed, bool keeps_modes = false);

  struct Snapshot {
    std::shared_ptr<const SettingValues> pending;
    std::shared_ptr<const SettingValues> current;
    TransactionModes modes;
  };
  [[nodiscard]] Snapshot take_snapshot() const { return {pending_, current_, modes_}; }
  void restore_snapshot(const Snapshot& snapshot);
  // Ends the SET clauses of a routine, which has started at `outer` and applied them to get
  // `inner`. A SET without LOCAL in its body remains.
  void restore_local_settings(std::span<const std::string> names, const Snapshot& outer,
                              const Snapshot& inner);
  // After a savepoint, the modes cannot be relaxed either.
  void set_has_savepoint(bool has_savepoint) { has_savepoint_ = has_savepoint; }
  // For RELEASE, which keeps the other changes.
  void restore_modes(const Snapshot& snapshot) { modes_ = snapshot.modes; }

  // Sends ParameterStatus for each reported setting that has changed since the last call.
  void report_changes(SessionClient& client) {
    if (reported_ != current_) send_parameter_statuses(client);
  }

 private:
  void apply_startup_options(std::string_view options);
  void apply_startup_setting(std::string_view name, std::string_view value);
  void change_transaction_mode(const SettingDefinition& definition, std::string_view value);
  [[nodiscard]] std::string format_setting(const SettingDefinition& definition) const;
  void send_parameter_statuses(SessionClient& client);
  void replace_defaults();

  // The versions are immutable and shared, so a transaction without SET copies nothing.
  std::shared_ptr<const SettingValues> startup_;
  std::shared_ptr<const SettingValues> committed_;
  // `committed_` with this transaction's SET, and with its SET LOCAL too.
  std::shared_ptr<const SettingValues> pending_;
  std::shared_ptr<const SettingValues> current_;
  std::shared_ptr<const SettingValues> reported_;
  uint64_t assignment_count_ = 0;
  std::shared_ptr<const SettingValues> reloaded_defaults_;
  const RoleIdentity* role_override_ = nullptr;
  std::string database_locale_ = "C";
  TransactionModes modes_;
  bool has_started_query_ = false;
  bool is_replication_connection_ = false;
  bool has_savepoint_ = false;
  bool is_standby_ = false;
};

}  // namespace tessera
