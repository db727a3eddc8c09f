#pragma once

#include <memory>

#include "coordinator/events/deferrable_keys.h"
#include "coordinator/events/foreign_keys/deferred_checks.h"
#include "coordinator/events/triggers/after_triggers.h"
#include "sql/parser/ast_constraint.h"

namespace tessera {

// The events that a session's transaction has postponed until its commit or SET CONSTRAINTS.
class DeferredEvents {
 public:
  explicit DeferredEvents(SessionContext& session) : session_(session), deferrable_keys_(session) {}

  [[nodiscard]] bool has_events() const {
    return foreign_key_checks_.has_checks() || deferrable_keys_.has_pending_keys() ||
           triggers_.has_events();
  }
  // Throws 55006, naming `command`, if a change of `table` awaits a check or a trigger.
  void reject_pending_events(const RelationDescriptor& table, std::string_view command) const;
  Task<> set_constraints(const ast::SetConstraintsStatement& statement);
  // Call it before committing.
  Task<> run_all_events();
  void end_transaction();

  // Returns the transaction's temporary file for keys that await a check.
  const std::shared_ptr<SpillFile>& open_key_file();
  DeferredChecks& get_foreign_key_checks() { return foreign_key_checks_; }
  DeferredTriggers& get_triggers() { return triggers_; }
  DeferrableKeys& get_deferrable_keys() { return deferrable_keys_; }

 private:
  // Runs those that are no longer deferred.
  Task<> run_foreign_key_checks();

  SessionContext& session_;
  DeferredChecks foreign_key_checks_;
  DeferrableKeys deferrable_keys_;
  DeferredTriggers triggers_{session_};
  std::shared_ptr<SpillFile> file_;
};

}  // namespace tessera
