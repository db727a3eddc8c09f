#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/pool_charge.h"
#include "coordinator/session/portal_table.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// The savepoints of a session's transaction block. Each has the session state to restore.
class SavepointStack {
 public:
  SavepointStack(SessionContext& session, PortalTable& portals)
      : session_(session), portals_(portals) {}

  [[nodiscard]] bool is_empty() const { return savepoints_.empty(); }
  void create_savepoint(std::string name);
  // These three throw 3B001 for an unknown `name`. The newest savepoint of a name hides the others.
  void release_savepoint(std::string_view name);
  // Removes the savepoint for an error. The outer rollback or the abort that follows also undoes
  // its SET CONSTRAINTS, unlike after a release.
  void abandon_savepoint(std::string_view name) { truncate_stack(find_savepoint(name)); }
  // After any other error the stack is empty, and the transaction must abort.
  Task<> roll_back_to_savepoint(std::string_view name);
  // After an error: undoes the changes since the innermost savepoint, without waiting for shards.
  void start_rollback();
  // Restores the transaction modes of the time before the outermost savepoint.
  void restore_outermost_modes();
  // For the end of the transaction.
  void remove_all_savepoints();

 private:
  struct Savepoint {
    std::string name;
    uint32_t id = 0;
    uint64_t portal_number = 0;
    SessionSettings::Snapshot settings;
    std::unique_ptr<CatalogChanges::Mark> catalog_mark;
    DeferredEvents::Mark deferred_events;
    size_t notification_command_count = 0;
    size_t access_share_lock_count = 0;
    bool has_speculation_window = false;
    // The memory of this savepoint and all outer ones.
    size_t total_byte_count = 0;
  };

  [[nodiscard]] size_t find_savepoint(std::string_view name) const;
  void truncate_stack(size_t savepoint_count);

  SessionContext& session_;
  PortalTable& portals_;
  // Outermost first.
  std::vector<Savepoint> savepoints_;
  PoolCharge charge_{session_.loop.get_memory_pool()};
};

}  // namespace tessera
