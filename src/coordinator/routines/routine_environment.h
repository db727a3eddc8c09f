#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// The role and the settings under which a call runs: SECURITY DEFINER and SET. The destructor
// restores those of the caller.
class RoutineEnvironment {
 public:
  // `routine` must outlive this object.
  RoutineEnvironment(SessionContext& session, const RelationDescriptor& routine)
      : session_(session), routine_(routine) {}
  RoutineEnvironment(const RoutineEnvironment&) = delete;
  RoutineEnvironment& operator=(const RoutineEnvironment&) = delete;
  ~RoutineEnvironment();

  // False if enter_routine would have no effect.
  static bool is_required(const RoutineDefinition& definition) {
    return definition.is_security_definer || !definition.settings.empty();
  }
  Task<> enter_routine();

 private:
  SessionContext& session_;
  const RelationDescriptor& routine_;
  const RoleIdentity* const outer_role_ = session_.settings.get_role_override();
  RoleIdentity owner_;
  std::vector<std::string> changed_names_;
  SessionSettings::Snapshot outer_settings_;
  SessionSettings::Snapshot inner_settings_;
};

}  // namespace tessera
