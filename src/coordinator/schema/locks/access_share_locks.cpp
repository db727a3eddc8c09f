#include "coordinator/schema/locks/access_share_locks.h"

#include <numeric>

#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/routines/advisory_locks.h"
#include "coordinator/schema/locks/lock_announcements.h"
#include "coordinator/schema/locks/queued_lock_request.h"

namespace tessera {
namespace {

// No database has the OID 0, so clients cannot name this key.
AdvisoryLocks::LockId make_lock_id(uint32_t table_oid, bool is_shared) {
  const Value number = Value::from_integer(table_oid);
  return {encode_advisory_key(/*database_oid=*/0, {&number, 1}), is_shared};
}

}  // namespace

bool is_shared_relation(const DescriptorPtr& relation) {
  return relation && relation->persistence != RelationPersistence::kTemporary &&
         (relation->kind == RelationKind::kTable || relation->kind == RelationKind::kView ||
          relation->kind == RelationKind::kSequence);
}

std::vector<DescriptorPtr> list_locked_relations(std::span<const DescriptorPtr> resolved_relations,
                                                 const StatementPlan& plan) {
  std::vector<DescriptorPtr> relations;
  std::ranges::copy_if(
      resolved_relations, std::back_inserter(relations), [](const DescriptorPtr& relation) {
        return relation->kind == RelationKind::kView && is_shared_relation(relation);
      });
  std::ranges::copy(plan.relations, std::back_inserter(relations));
  return relations;
}

SqlError make_table_lock_error(const RelationDescriptor& table) {
  return {SqlState::kLockNotAvailable, R"(could not obtain lock on relation "{}")", table.name};
}

bool AccessShareLocks::try_lock_tables(std::span<const DescriptorPtr> tables) {
  return std::ranges::all_of(tables, [this](const DescriptorPtr& table) {
    return !needs_loss_check(*table) && try_lock_table(*table);
  });
}

Task<> AccessShareLocks::lock_tables(std::span<const DescriptorPtr> tables) {
  for (const DescriptorPtr& table : tables) co_await lock_table(*table);
}

Task<> AccessShareLocks::lock_table(const RelationDescriptor& table, LockWaitPolicy wait_policy) {
  if (!co_await request_lock(table, wait_policy)) throw make_table_lock_error(table);
}

Task<bool> AccessShareLocks::request_lock(const RelationDescriptor& table,
                                          LockWaitPolicy wait_policy) {
  co_await fetch_lock_announcements(loop_, transaction_);
  if (needs_loss_check(table)) co_await reject_lost_table(loop_, transaction_, table);
  const uint32_t table_oid = table.get_root_oid();
  const bool waits = wait_policy == LockWaitPolicy::kWait;
  while (!try_lock_table(table)) {
    // Only a started transaction can be canceled. nextval calls this within a running statement.
    if (!transaction_.has_started()) transaction_.begin_statement();
    transaction_.throw_if_canceled();
    const bool can_wait = is_announced_by_other(table_oid);
    QueuedLockRequest request(loop_, transaction_, table_oid, LockMode::kAccessShare,
                              /*skips_queue=*/!waits || !can_wait_on_loop());
    const auto acquire_lock = [&] {
      return acquire_shared_lock(table_oid, transaction_.get_lock_timeout(), waits);
    };
    std::optional<Holder> holder = co_await request.run_request<Holder>(acquire_lock);
    if (!holder) {
      // The cache is current, but the caller must resolve its names again.
      ++wait_count_;
      continue;
    }
    if (!*holder) co_return false;
    add_lock(table, std::make_shared<Holder>(std::move(*holder)));
    if (can_wait || is_announced_by_other(table_oid)) record_wait();
    break;
  }
  co_return true;
}

bool AccessShareLocks::is_announced_by_other(uint32_t table_oid) const {
  if (!can_be_announced(loop_, table_oid)) return false;
  const auto announced = loop_.lock_announcements.find(table_oid);
  return !loop_.has_fetched_lock_announcements ||
         loop_.lock_announcements.contains(kAllTablesOid) ||
         announced->second.size() > announced->second.count(announcing_id_);
}

void AccessShareLocks::record_wait() {
  // A read that has started at the same clock value can precede the wait's end.
  min_read_time_ = loop_.event_loop.get_time() + 1ns;
  ++wait_count_;
}

bool AccessShareLocks::has_shard_lock(uint32_t table_oid, LockMode mode) {
  const TableLock* lock = find_lock(table_oid);
  return lock != nullptr && (lock->shard_modes & get_mode_bit(mode)) != 0;
}

void AccessShareLocks::record_shard_lock(uint32_t table_oid, LockMode mode) {
  TableLock* lock = find_lock(table_oid);
  if (lock != nullptr && !transaction_.has_savepoint()) lock->shard_modes |= get_mode_bit(mode);
}

size_t AccessShareLocks::count_earlier_locks() const {
  size_t count = locks_.size();
  while (count > 0 && (locks_[count - 1].statement_number == 0 ||
                       locks_[count - 1].statement_number == transaction_.get_statement_number())) {
    --count;
  }
  return count;
}

void AccessShareLocks::defer_statement_locks() {
  for (size_t index = count_earlier_locks(); index < locks_.size(); ++index)
    locks_[index].statement_number = 0;
}

Task<AnnouncementResult> AccessShareLocks::announce_locks(std::vector<uint32_t> table_oids,
                                                          Duration timeout) {
  transaction_.begin_statement();
  const TransactionId id =
      co_await transaction_.get_distributed_transaction().acquire_transaction_id();
  if (std::exchange(announcing_id_, id) != id) announcement_results_.clear();
  AnnouncementResult lowest_result = AnnouncementResult::kComplete;
  std::erase_if(table_oids, [&](uint32_t oid) {
    const auto known = announcement_results_.find(oid);
    if (known == announcement_results_.end() ||
        (known->second == AnnouncementResult::kIncomplete && timeout != Duration::zero())) {
      return false;
    }
    lowest_result = std::min(lowest_result, known->second);
    return true;
  });
  if (table_oids.empty()) co_return lowest_result;
  announcements_.push_back({table_oids, id});
  const AnnouncementResult result =
      co_await announce_exclusive_lock(loop_, transaction_, announcements_.back(), timeout);
  for (const uint32_t oid : table_oids) announcement_results_[oid] = result;
  co_return std::min(lowest_result, result);
}

void AccessShareLocks::release_locks(size_t kept_count) {
  for (; locks_.size() > kept_count; locks_.pop_back()) {
    if (locks_.back().has_token) tokens_.pop_back();
  }
  transaction_.get_distributed_transaction().set_lock_tokens(tokens_);
}

void AccessShareLocks::release_fast_path_locks(size_t kept_count) {
  size_t count = locks_.size();
  while (count > kept_count && !locks_[count - 1].holder) --count;
  release_locks(count);
}

void AccessShareLocks::end_transaction(bool is_outcome_known,
                                       std::span<const CatalogKey> changed_keys) {
  release_locks();
  overtakes_ = false;
  min_read_time_ = TimePoint::min();
  ++transaction_number_;
  if (announcements_.empty()) return;
  // Each withdrawal carries all of `changed_keys`, so a transaction sends only one.
  std::map<TransactionId, std::vector<uint32_t>> table_oids;
  for (const LockAnnouncement& announcement : std::exchange(announcements_, {}))
    std::ranges::copy(announcement.table_oids,
                      std::back_inserter(table_oids[announcement.transaction_id]));
  if (!is_outcome_known) return;
  for (auto& [id, oids] : table_oids)
    withdraw_announcement(loop_, {std::move(oids), id}, changed_keys);
}

Task<bool> AccessShareLocks::exclude_other_sessions(const RelationDescriptor& table,
                                                    LockWaitPolicy wait_policy) {
  const AdvisoryLocks::LockId id = make_lock_id(table.get_root_oid(), /*is_shared=*/false);
  transaction_.begin_statement();
  if (!co_await request_advisory_lock(transaction_.get_distributed_transaction(), id,
                                      wait_policy == LockWaitPolicy::kWait)) {
    throw make_table_lock_error(table);
  }
  if (is_announced_by_other(table.get_root_oid())) record_wait();
  AnnouncementResult& result = announcement_results_.at(table.get_root_oid());
  if (result == AnnouncementResult::kHasCommittingReader) {
    // A reader that is still committing now has lost its lock.
    LockAnnouncement announcement{{table.get_root_oid()}, announcing_id_};
    if (co_await confirm_announcement(loop_, std::move(announcement)))
      result = AnnouncementResult::kComplete;
  }
  co_return result == AnnouncementResult::kComplete;
}

Task<uint32_t> AccessShareLocks::revoke_locks(uint32_t table_oid, uint32_t revocation_count) {
  const uint32_t new_count = revocation_count + 1;
  renew_lock(table_oid, new_count);
  DistributedTransaction& transaction = transaction_.get_distributed_transaction();
  std::vector<ShardId> shard_ids(transaction.get_shard_count());
  std::iota(shard_ids.begin(), shard_ids.end(), 0);
  transaction_.begin_statement();
  co_await transaction.change_relation(
      {make_revocation_relation_id(table_oid), revocation_count, new_count}, shard_ids);
  co_return new_count;
}

Task<> AccessShareLocks::transfer_lock(uint32_t table_oid, Duration lock_timeout) {
  TableLock* lock = find_lock(table_oid);
  if (lock == nullptr) co_return;
  if (!lock->holder) lock->holder = std::make_shared<Holder>();
  const std::shared_ptr<Holder> holder = lock->holder;
  if (*holder) co_return;
  transaction_.record_blocked_waiter();
  Holder new_holder = co_await acquire_shared_lock(table_oid, lock_timeout, /*waits=*/true);
  if (!*holder) *holder = std::move(new_holder);
}

bool AccessShareLocks::needs_loss_check(const RelationDescriptor& table) const {
  return !is_dropping_tables_ && can_be_lost(loop_, table);
}

bool AccessShareLocks::try_lock_table(const RelationDescriptor& table) {
  TableLock* lock = find_lock(table.get_root_oid());
  if (lock == nullptr) {
    if (can_be_announced(loop_, table.get_root_oid())) return false;
    add_lock(table, nullptr);
    return true;
  }
  if (lock->statement_number == 0) lock->statement_number = transaction_.get_statement_number();
  if (lock->has_token && lock->revocation_count < table.lock_revocation_count) {
    // The statement that took the lock can have started with a stale plan.
    if (lock->statement_number != transaction_.get_statement_number()) {
      throw SqlError(SqlState::kSerializationFailure,
                     R"(the transaction lost its lock on table "{}")", table.name)
          .with_detail("DDL in another session could not reach this coordinator.");
    }
    set_revocation_count(*lock, table.lock_revocation_count);
  }
  return true;
}

void AccessShareLocks::set_revocation_count(TableLock& lock, uint32_t revocation_count) {
  std::ranges::replace(tokens_, make_lock_token(lock.table_oid, lock.revocation_count),
                       make_lock_token(lock.table_oid, revocation_count));
  lock.revocation_count = revocation_count;
}

AccessShareLocks::TableLock* AccessShareLocks::find_lock(uint32_t table_oid) {
  const auto lock = std::ranges::find(locks_, table_oid, &TableLock::table_oid);
  return lock == locks_.end() ? nullptr : &*lock;
}

void AccessShareLocks::add_lock(const RelationDescriptor& table, std::shared_ptr<Holder> holder) {
  // A new table's token matters only if it makes requests carry an earlier, single one.
  const bool has_token =
      !holder && (tokens_.size() < 2 || !new_table_oids_.contains(table.get_root_oid()));
  locks_.push_back({table.get_root_oid(), table.lock_revocation_count,
                    transaction_.get_statement_number(), std::move(holder), has_token});
  if (!has_token) return;
  tokens_.push_back(make_lock_token(table.get_root_oid(), table.lock_revocation_count));
  transaction_.get_distributed_transaction().set_lock_tokens(tokens_);
}

Task<AccessShareLocks::Holder> AccessShareLocks::acquire_shared_lock(uint32_t table_oid,
                                                                     Duration lock_timeout,
                                                                     bool waits) {
  const AdvisoryLocks::LockId id = make_lock_id(table_oid, /*is_shared=*/true);
  Holder holder = transaction_.get_distributed_transaction().create_lock_holder();
  holder->begin_statement({.lock_timeout = lock_timeout});
  if (!co_await request_advisory_lock(*holder, id, waits, overtakes_)) holder.reset();
  co_return holder;
}

}  // namespace tessera
