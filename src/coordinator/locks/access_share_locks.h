#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/locks/announcement_store.h"

namespace tessera {

// The ACCESS SHARE locks of a session's transaction, one for each relation that it has used. They
// conflict only with ACCESS EXCLUSIVE, of LOCK TABLE or DDL (journal/table-locks.md).
//
// A lock is normally just an entry here: the fast path. A locker first announces itself to every
// coordinator loop (lock_announcements.h), which transfers these entries to the table's advisory
// lock, in shared mode. It then takes that lock exclusively.
//
// Invariant: from a loop's acknowledgment until the announcing transaction ends, each of the loop's
// sessions that uses the table holds its advisory lock.
class AccessShareLocks {
 public:
  AccessShareLocks(LoopContext& loop, SessionTransaction& transaction,
                   const SessionSettings& settings)
      : loop_(loop), transaction_(transaction), settings_(settings) {}

  // Returns false if a table needs lock_tables. All three throw 40001 if a lock has been revoked:
  // see RelationDescriptor::lock_revocation_count.
  bool try_lock_tables(std::span<const DescriptorPtr> tables);
  Task<> lock_tables(std::span<const DescriptorPtr> tables);
  Task<> lock_table(const RelationDescriptor& table,
                    LockWaitPolicy wait_policy = LockWaitPolicy::kWait);
  // The same, but returns false instead of throwing 55P03 for kNoWait.
  Task<bool> request_lock(const RelationDescriptor& table, LockWaitPolicy wait_policy);
  // Returns false if a coordinator can have other users of `table` that hold no advisory lock.
  // `timeout` is as in announce_exclusive_lock.
  Task<bool> announce_lock(const RelationDescriptor& table, Duration timeout);
  // Takes the advisory lock exclusively, in the session's transaction.
  Task<> exclude_other_sessions(const RelationDescriptor& table, LockWaitPolicy wait_policy);
  // `table` is the version with which this transaction has revoked the locks of the others.
  void retain_lock(const RelationDescriptor& table);

  // Runs beside the session's statements. After its first suspension it can outlive this object.
  Task<> transfer_lock(uint32_t table_oid, Duration lock_timeout);

  [[nodiscard]] size_t get_lock_count() const { return locks_.size(); }
  [[nodiscard]] uint32_t get_table_oid(size_t index) const { return locks_[index].table_oid; }
  [[nodiscard]] bool has_transferred_lock() const {
    return std::ranges::any_of(locks_,
                               [](const TableLock& lock) { return lock.holder != nullptr; });
  }
  void release_locks(size_t kept_count = 0) { locks_.resize(kept_count); }
  // Releases all locks. If the transaction can still commit, its announcements expire by polling.
  void end_transaction(bool is_outcome_known);

 private:
  // The member of the session's lock group that holds an advisory lock.
  using Holder = std::unique_ptr<DistributedTransaction>;

  struct TableLock {
    uint32_t table_oid = 0;
    uint32_t revocation_count = 0;
    // The client statement that took the lock.
    uint64_t statement_number = 0;
    // Null on the fast path. The Holder is null during a transfer.
    std::shared_ptr<Holder> holder;
  };

  struct OwnAnnouncement {
    LockAnnouncement announcement;
    // Empty until announce_exclusive_lock has returned.
    std::optional<bool> is_complete = std::nullopt;
  };

  bool try_lock_table(const RelationDescriptor& table);
  TableLock* find_lock(uint32_t table_oid);
  void add_lock(const RelationDescriptor& table, std::shared_ptr<Holder> holder);
  // Returns null if the lock is not available and `waits` is false.
  Task<Holder> acquire_shared_lock(uint32_t table_oid, Duration lock_timeout, bool waits);

  LoopContext& loop_;
  SessionTransaction& transaction_;
  const SessionSettings& settings_;
  // In order of acquisition.
  std::vector<TableLock> locks_;
  std::vector<OwnAnnouncement> announcements_;
};

// Whether `relation` is a table, view or sequence that other sessions can use. It can be null.
bool is_shared_relation(const DescriptorPtr& relation);
// Returns the views among `resolved_relations` and then the tables of `plan`. That is PostgreSQL's
// lock order, in which a migration can drop a view and then alter its table without a deadlock.
std::vector<DescriptorPtr> list_locked_relations(std::span<const DescriptorPtr> resolved_relations,
                                                 const StatementPlan& plan);
SqlError make_table_lock_error(const RelationDescriptor& table);

}  // namespace tessera
