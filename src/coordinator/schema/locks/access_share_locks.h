#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "coordinator/schema/locks/announcement_store.h"

namespace tessera {

// The ACCESS SHARE locks of a session's transaction, one for each relation that it has used. They
// conflict only with ACCESS EXCLUSIVE, of LOCK TABLE or DDL (journal/table-locks.md).
//
// A lock is normally just an entry here: the fast path. A locker first announces itself to every
// coordinator loop (lock_announcements.h), which transfers these entries to the table's advisory
// lock, in shared mode. It then takes that lock exclusively. Later statements request the shared
// lock, or wait on their loop for the end of the announcement: see QueuedLockRequest.
//
// Invariant: from a loop's acknowledgment until the announcing transaction ends, each of the loop's
// sessions that uses the table holds its advisory lock, or fails before it returns rows or commits.
// DDL revokes the locks of a loop that does not acknowledge: see transaction/lock_revocation.h.
//
// A commit releases its locks before the caches know of its DDL. A loop ends an announcement only
// together with the invalidation, so a lock on the fast path finds the cache current. After any
// other lock, the session ignores older cache entries: see record_wait.
class AccessShareLocks {
 public:
  AccessShareLocks(LoopContext& loop, SessionTransaction& transaction)
      : loop_(loop), transaction_(transaction) {}

  // Returns false if a table needs lock_tables. All three throw 40001 if a lock has been revoked:
  // see RelationDescriptor::lock_revocation_count.
  bool try_lock_tables(std::span<const DescriptorPtr> tables);
  Task<> lock_tables(std::span<const DescriptorPtr> tables);
  Task<> lock_table(const RelationDescriptor& table,
                    LockWaitPolicy wait_policy = LockWaitPolicy::kWait);
  // The same, but returns false instead of throwing 55P03 for kNoWait.
  Task<bool> request_lock(const RelationDescriptor& table, LockWaitPolicy wait_policy);
  // Calls announce_exclusive_lock for the tables that need it, and returns the lowest result.
  Task<AnnouncementResult> announce_locks(std::vector<uint32_t> table_oids, Duration timeout = {});
  Task<AnnouncementResult> announce_lock(uint32_t table_oid, Duration timeout = {}) {
    return announce_locks({table_oid}, timeout);
  }
  // Follows announce_lock, and takes the advisory lock exclusively in the session's transaction.
  // Returns false if the table can still have a reader.
  Task<bool> exclude_other_sessions(const RelationDescriptor& table, LockWaitPolicy wait_policy);
  // Revokes the locks of all other transactions on every shard. The caller must store the result as
  // the table's next lock_revocation_count, after `revocation_count`.
  Task<uint32_t> revoke_locks(uint32_t table_oid, uint32_t revocation_count);
  // Makes this transaction's lock on the table, if any, valid up to `revocation_count`.
  void renew_lock(uint32_t table_oid, uint32_t revocation_count) {
    if (TableLock* lock = find_lock(table_oid)) set_revocation_count(*lock, revocation_count);
  }

  [[nodiscard]] bool has_announced_lock(uint32_t table_oid) const {
    return !announcements_.empty() && announcement_results_.contains(table_oid);
  }
  // Whether another transaction can hold or request a lock on the table that blocks statements.
  [[nodiscard]] bool is_announced_by_other(uint32_t table_oid) const;
  // Whether a request for an announced lock can wait on the loop. The transaction could otherwise
  // hold that lock, overtake its queue, or be awaited by a locker that sends no deadlock probes.
  [[nodiscard]] bool can_wait_on_loop() const {
    return announcements_.empty() && !overtakes_ && !has_transferred_lock();
  }
  // The transaction may have waited for a commit whose invalidation has yet to arrive.
  void record_wait();
  [[nodiscard]] bool has_waited() const { return min_read_time_ != TimePoint::min(); }
  // Returns the earliest start of a catalog read that follows the transaction's last wait.
  [[nodiscard]] TimePoint get_min_read_time() const { return min_read_time_; }
  // Both count from the start of the session.
  [[nodiscard]] uint64_t get_wait_count() const { return wait_count_; }
  [[nodiscard]] uint64_t get_transaction_number() const { return transaction_number_; }

  // Whether a shard is known to hold `mode` on the table until the transaction ends.
  bool has_shard_lock(uint32_t table_oid, LockMode mode);
  void record_shard_lock(uint32_t table_oid, LockMode mode);

  // The transaction's later requests overtake those for ACCESS EXCLUSIVE. A client that has
  // imported a snapshot would otherwise deadlock with DDL that waits for its exporting transaction.
  void allow_overtaking() { overtakes_ = true; }

  // No other transaction can revoke the lock on a relation that this one has created.
  void record_new_table(uint32_t table_oid) { new_table_oids_.insert(table_oid); }
  void clear_new_tables() { new_table_oids_.clear(); }

  // Other commands get 55000 for a lost table (lost_tables.h). This one passes all tables that it
  // locks to replace_lost_table.
  void set_dropping_tables(bool is_dropping) { is_dropping_tables_ = is_dropping; }

  // Runs beside the session's statements. After its first suspension it can outlive this object.
  Task<> transfer_lock(uint32_t table_oid, Duration lock_timeout);

  [[nodiscard]] size_t get_lock_count() const { return locks_.size(); }
  // Returns the number of locks that precede those of the current client statement.
  [[nodiscard]] size_t count_earlier_locks() const;
  // Ends a Parse message. Its locks then belong to the first statement that uses them.
  void defer_statement_locks();
  [[nodiscard]] uint32_t get_table_oid(size_t index) const { return locks_[index].table_oid; }
  [[nodiscard]] bool is_on_fast_path(size_t index) const { return !locks_[index].holder; }
  [[nodiscard]] bool has_transferred_lock(size_t first_index = 0) const {
    return std::ranges::any_of(locks_ | std::views::drop(first_index),
                               [](const TableLock& lock) { return lock.holder != nullptr; });
  }
  // A writer's only table is locked on its shards.
  [[nodiscard]] bool is_committing_reader() const {
    return locks_.size() > 1 && transaction_.get_distributed_transaction().is_committing();
  }
  void release_locks(size_t kept_count = 0);
  // For an attempt that has been undone. Its plan can have named a dropped table, whose revoked
  // lock would fail each further attempt. A lock on a shard is kept, and so are all before it.
  void release_fast_path_locks(size_t kept_count);
  // Releases all locks. If the transaction can still commit, its announcements expire by polling.
  // `changed_keys` are the catalog entries that it has committed.
  void end_transaction(bool is_outcome_known, std::span<const CatalogKey> changed_keys = {});

 private:
  // The member of the session's lock group that holds an advisory lock.
  using Holder = std::unique_ptr<DistributedTransaction>;

  struct TableLock {
    uint32_t table_oid = 0;
    uint32_t revocation_count = 0;
    // The client statement that took the lock, or 0 after defer_statement_locks.
    uint64_t statement_number = 0;
    // Null on the fast path. The Holder is null during a transfer.
    std::shared_ptr<Holder> holder;
    // The lock has started on the fast path, and DDL can revoke it.
    bool has_token = false;
    LockModes shard_modes = 0;
  };

  [[nodiscard]] bool needs_loss_check(const RelationDescriptor& table) const;
  bool try_lock_table(const RelationDescriptor& table);
  void set_revocation_count(TableLock& lock, uint32_t revocation_count);
  TableLock* find_lock(uint32_t table_oid);
  void add_lock(const RelationDescriptor& table, std::shared_ptr<Holder> holder);
  // Returns null if the lock is not available and `waits` is false.
  Task<Holder> acquire_shared_lock(uint32_t table_oid, Duration lock_timeout, bool waits);

  LoopContext& loop_;
  SessionTransaction& transaction_;
  // In order of acquisition.
  std::vector<TableLock> locks_;
  // Those of `locks_`, in the same order.
  std::vector<LockToken> tokens_;
  std::set<uint32_t> new_table_oids_;
  std::vector<LockAnnouncement> announcements_;
  // By table OID, for the transaction with `announcing_id_`.
  std::map<uint32_t, AnnouncementResult> announcement_results_;
  TransactionId announcing_id_ = 0;
  bool overtakes_ = false;
  bool is_dropping_tables_ = false;
  TimePoint min_read_time_ = TimePoint::min();
  uint64_t wait_count_ = 0;
  uint64_t transaction_number_ = 1;
};

// Whether `relation` is a table, view or sequence that other sessions can use. It can be null.
bool is_shared_relation(const DescriptorPtr& relation);
// Returns the views among `resolved_relations` and then the tables of `plan`. That is PostgreSQL's
// lock order, in which a migration can drop a view and then alter its table without a deadlock.
std::vector<DescriptorPtr> list_locked_relations(std::span<const DescriptorPtr> resolved_relations,
                                                 const StatementPlan& plan);
SqlError make_table_lock_error(const RelationDescriptor& table);

}  // namespace tessera
