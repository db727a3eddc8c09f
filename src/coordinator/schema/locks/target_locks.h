#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "coordinator/schema/catalog/session_catalog.h"
#include "sql/binder/relation_uses.h"

namespace tessera {

struct SessionContext;
class TaskGroup;

// Takes the table locks of one statement before it evaluates anything: ACCESS SHARE on its
// relations, and the lock on each target, which is a table whose rows it writes or locks.
//
// A shard locks a target only with the statement's request, after its snapshot and its calls of
// nextval. If a lock on that target is announced, the statement therefore locks it first. Otherwise
// it is only recorded here, and a transaction that announces a lock later waits for the end of the
// statement (journal/table-locks.md).
class TargetLocks {
 public:
  // With `locks_all`, a shard locks each target even without an announcement. That is for a plan
  // that cannot be made again, and for a snapshot that outlives this object.
  explicit TargetLocks(SessionContext& session, bool locks_all = false);
  TargetLocks(const TargetLocks&) = delete;
  TargetLocks& operator=(const TargetLocks&) = delete;
  ~TargetLocks();

  // Locks `relations` and the targets among `uses`, which were resolved after `stamp`. Returns
  // false if the caller must resolve and plan the statement again, and then repeat the call.
  Task<bool> lock_relations(std::span<const DescriptorPtr> relations,
                            std::span<const RelationUse> uses, SessionCatalog::Stamp stamp);
  // The same for a plan that is current, without a request. Returns false if it needs
  // lock_relations.
  bool try_lock_relations(std::span<const DescriptorPtr> relations,
                          std::span<const RelationUse> uses);
  // For Parse: waits for an announced lock on a target among `uses`. Returns false if it has, and
  // the caller must then compile the statement again.
  Task<bool> wait_for_targets(std::span<const RelationUse> uses);
  // For a statement that has found no row, and so may have sent no locking request. Has a shard
  // lock its targets until the transaction ends.
  Task<> retain_targets(std::span<const RelationUse> uses);
  // For a statement that has written a row.
  void record_write();
  // The number of the session's ACCESS SHARE locks that earlier or enclosing statements need.
  [[nodiscard]] size_t get_earlier_lock_count() const { return earlier_lock_count_; }

  // Starts a task in `transfers` for each recorded target of `announcement`, those of enclosing
  // statements too, and returns their modes. Each takes the advisory lock that
  // wait_for_target_statements requests. The tasks can outlive this object.
  LockModes start_transfers(const LockAnnouncement& announcement, Duration lock_timeout,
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

  // Records the targets up to the first that a shard must lock, and returns its use, or null.
  const RelationUse* record_targets(std::span<const RelationUse> uses);

  SessionContext& session_;
  // Those of the statement that runs this one, or null.
  TargetLocks* const outer_locks_;
  const bool locks_all_;
  const size_t earlier_lock_count_;
  int failure_count_ = 0;
  absl::InlinedVector<Target, 2> targets_;
  // The members of the session's lock group that hold the advisory locks.
  std::shared_ptr<std::vector<std::unique_ptr<DistributedTransaction>>> holders_;
};

// False if `plan` locks nothing, reads nothing, or locks its only shard before the snapshot.
bool can_read_before_locking(const StatementPlan& plan);

// Follows a complete announcement of `table`. Waits for the statements that have recorded it as a
// target, in a mode that conflicts with `policy`, unless a failover has lost their advisory locks.
Task<> wait_for_target_statements(SessionContext& session, const RelationDescriptor& table,
                                  LockPolicy policy);

}  // namespace tessera
