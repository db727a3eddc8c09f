#pragma once

#include <memory>
#include <vector>

#include "coordinator/compiled_statement.h"
#include "coordinator/locks/announcement_store.h"

namespace tessera {

struct SessionContext;
class TaskGroup;

// Orders one READ COMMITTED statement's snapshot with LOCK TABLE in SHARE, SHARE ROW EXCLUSIVE or
// EXCLUSIVE mode (journal/table-locks.md). A target is a table whose rows it writes or locks.
//
// A statement can take its snapshot before a shard has locked a target. If a lock on that target is
// announced, the statement locks it first. Otherwise it is only recorded here, and a transaction
// that announces a lock later waits for the end of the statement.
class TargetLocks {
 public:
  explicit TargetLocks(SessionContext& session) : session_(session) {}
  TargetLocks(const TargetLocks&) = delete;
  TargetLocks& operator=(const TargetLocks&) = delete;
  ~TargetLocks();

  // Precedes the snapshot of `compiled`. Returns false if its plan is stale.
  Task<bool> lock_targets(const CompiledStatement& compiled);
  // The same for a snapshot that outlives this object. It locks the targets unconditionally.
  Task<bool> lock_cursor_targets(const CompiledStatement& compiled);

  // Starts a task in `transfers` for each recorded target of `announcement`, which takes the
  // advisory lock that wait_for_target_statements requests. The tasks can outlive this object.
  void start_transfers(const LockAnnouncement& announcement, Duration lock_timeout,
                       TaskGroup& transfers);
  [[nodiscard]] bool has_transferred_lock() const { return holders_ != nullptr; }

 private:
  struct Target {
    uint32_t table_oid = 0;
    // kRowShare or kRowExclusive.
    LockMode mode = LockMode::kRowExclusive;
    // The table's first shard has granted `mode`.
    bool is_locked = false;
  };

  Task<bool> add_targets(const CompiledStatement& compiled, bool locks_all);

  SessionContext& session_;
  std::vector<Target> targets_;
  // The members of the session's lock group that hold the advisory locks.
  std::shared_ptr<std::vector<std::unique_ptr<DistributedTransaction>>> holders_;
};

// False if `plan` locks nothing, reads nothing, or locks its only shard before the snapshot.
bool can_read_before_locking(const StatementPlan& plan);

// Follows a complete announcement of `table`. Waits for the statements that have recorded it as a
// target, in a mode that conflicts with `policy`.
Task<> wait_for_target_statements(SessionContext& session, const RelationDescriptor& table,
                                  LockPolicy policy);

}  // namespace tessera
