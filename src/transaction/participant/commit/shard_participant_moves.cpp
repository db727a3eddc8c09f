// The parts of ShardParticipant that serve a planned transfer to another primary.

#include <algorithm>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {
namespace {

// A drain waits for the second phase of a recently prepared transaction, which saves the next
// primary from asking for its outcome. An older one is in doubt, and moves with the log.
constexpr Duration kSecondPhaseTimeout = 20ms;

}  // namespace

SqlError make_draining_error(ShardId shard_id) {
  return SqlError(SqlState::kShardDraining, "shard {} is moving to another worker", shard_id);
}

std::optional<TimePoint> ShardParticipant::find_oldest_transaction_start(
    bool allows_migration) const {
  std::optional<TimePoint> start_time;
  for (const auto& [id, transaction] : locks_.get_transactions()) {
    if (transaction->commit.is_prepared() ||
        transaction->commit.get_phase() == CommitPhase::kApplying || transaction->can_restart()) {
      continue;
    }
    const std::optional<TimePoint> obstacle_time =
        allows_migration ? migration_.find_obstacle_start(*transaction) : transaction->start_time;
    if (obstacle_time) start_time = std::min(start_time.value_or(TimePoint::max()), *obstacle_time);
  }
  return start_time;
}

void ShardParticipant::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  redirected_ids_.clear();
  if (!is_draining) return migration_.resume_transactions();
  drain_start_time_ = environment_.loop.get_time();
  drain_started_.notify_all();
  for (const auto& [id, transaction] : locks_.get_transactions()) {
    for (LockWaiter* waiter : transaction->requests.waiters) waiter->wakeup.notify_all();
  }
}

// The drain of another shard can be waiting for an older transaction. Admitting those also keeps
// the drains of several shards from pausing one transaction in turn.
bool ShardParticipant::admits_during_drain(TransactionId id, Duration transaction_age) const {
  return drain_start_time_ && transaction_age > environment_.loop.get_time() - *drain_start_time_ &&
         !redirected_ids_.contains(id);
}

bool ShardParticipant::is_in_doubt(const ShardTransaction& transaction) const {
  return transaction.commit.is_prepared() && transaction.commit.get_prepare_time() <=
                                                 environment_.loop.get_time() - kSecondPhaseTimeout;
}

bool ShardParticipant::is_drained() const {
  return migration_.is_awaiting_successor() ||
         std::ranges::all_of(locks_.get_transactions(),
                             [&](const auto& entry) { return is_in_doubt(*entry.second); });
}

void ShardParticipant::abort_unprepared_transactions(bool keeps_session_locks) {
  // The next primary would restore them.
  if (migration_.is_logged()) return;
  std::vector<ShardTransactionPointer> transactions;
  for (const auto& [id, transaction] : locks_.get_transactions()) {
    if (keeps_session_locks && transaction->locks.is_session_lock) continue;
    if (transaction->commit.can_abort_locally()) transactions.push_back(transaction);
  }
  for (const auto& transaction : transactions) abort_transaction(*transaction);
}

void ShardParticipant::detach_from_replica(std::shared_ptr<ShardSnapshot> rows) {
  detached_rows_ = std::move(rows);
  detached_relations_ = state_.get_relations();
  detached_spills_ = state_.get_spills();
}

ShardState::Relation ShardParticipant::get_relation(RelationId relation_id) const {
  const ShardState::Relations& relations =
      detached_rows_ ? detached_relations_ : state_.get_relations();
  const auto found = relations.find(relation_id);
  return found == relations.end() ? ShardState::Relation{} : found->second;
}

}  // namespace tessera
