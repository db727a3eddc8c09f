#include "coordinator/routines/routine_environment.h"

#include "catalog/routines.h"
#include "coordinator/state/session_identity.h"

namespace tessera {

RoutineEnvironment::~RoutineEnvironment() {
  SessionSettings& settings = session_.settings;
  if (!changed_names_.empty()) {
    try {
      settings.restore_local_settings(changed_names_, outer_settings_, inner_settings_);
    } catch (const SqlError&) {
      // With the body's own changes, the caller's values exceed a limit.
      settings.restore_snapshot(outer_settings_);
    }
  }
  settings.set_role_override(outer_role_);
}

Task<> RoutineEnvironment::enter_routine() {
  SessionSettings& settings = session_.settings;
  if (routine_.get_routine().is_security_definer) {
    owner_ = co_await load_owner_identity(session_, routine_);
    settings.set_role_override(&owner_);
  }
  outer_settings_ = settings.take_snapshot();
  for (const std::string& setting : routine_.get_routine().settings) {
    const auto [name, value] = split_routine_setting(setting);
    co_await authorize_setting(session_, std::string(name));
    settings.change_setting(name, value, /*is_local=*/true);
    changed_names_.emplace_back(name);
    inner_settings_ = settings.take_snapshot();
  }
}

}  // namespace tessera
