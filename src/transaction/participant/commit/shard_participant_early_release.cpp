// The parts of ShardParticipant that let a transaction follow a committing one in a row lock.

#include <algorithm>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {
namespace {

using State = ShardTransaction::State;

// A transaction with more predecessors keeps its locks, so its successors start without any.
constexpr size_t kMaxPreparingIdCount = 16;
// A commit cannot be canceled, so it does not wait longer than a failover takes.
constexpr Duration kPredecessorTimeout = 3s;

// A commit proves that a transaction, and the predecessors that it had, have prepared everywhere.
void remove_prepared_ids(const ShardTransaction& transaction, std::vector<TransactionId>& ids) {
  for (const ShardTransactionPointer& predecessor : transaction.predecessors) {
    if (!predecessor->has_voted) continue;
    if (predecessor->commit_timestamp == 0) {
      remove_prepared_ids(*predecessor, ids);
      continue;
    }
    std::erase_if(ids, [&](TransactionId id) {
      return id == predecessor->id || std::ranges::count(predecessor->preparing_ids, id) > 0;
    });
  }
}

}  // namespace

Task<bool> ShardParticipant::wait_for_predecessors(const ShardTransaction& transaction) {
  const TimePoint deadline = environment_.loop.get_time() + kPredecessorTimeout;
  for (const ShardTransactionPointer& predecessor : std::vector(transaction.predecessors)) {
    while (predecessor->has_voted && predecessor->state != State::kEnded) {
      if (!co_await predecessor->ended.wait_for_notification(environment_.loop, deadline))
        co_return false;
    }
  }
  co_return !transaction.has_aborted_predecessor();
}

// The vote is logged at once if possible, so that the syncs of successive holders of a lock
// overlap. Only the answer then waits for the predecessors.
Task<Timestamp> ShardParticipant::vote_for_transaction(
    TransactionId id, proto::Vote vote, absl::Span<const TransactionId> predecessor_ids) {
  const auto self = shared_from_this();
  const ShardTransactionPointer transaction = get_idle_transaction(id);
  const auto is_applying = [](const auto& other) { return other->state == State::kApplying; };
  if (!transaction->predecessors.empty() &&
      (transaction->has_aborted_predecessor() ||
       std::ranges::any_of(transaction->predecessors, is_applying) ||
       !fits_in_one_entry(*transaction))) {
    co_await wait_until_loggable(id);
  }
  transaction->preparing_ids.assign(predecessor_ids.begin(), predecessor_ids.end());
  remove_prepared_ids(*transaction, transaction->preparing_ids);
  for (const ShardTransactionPointer& predecessor : transaction->predecessors) {
    if (predecessor->has_voted && predecessor->state != State::kEnded)
      vote.add_predecessor_ids(predecessor->id);
  }
  Timestamp timestamp = co_await log_prepare(*transaction, &vote);
  if (vote.predecessor_ids().empty()) co_return timestamp;
  // A deposed primary can be wrong about a predecessor, so this is no refusal.
  if (!co_await wait_for_predecessors(*transaction) || transaction->state != State::kPrepared) {
    throw make_lost_entry_error(shard_id_);
  }
  for (const ShardTransactionPointer& predecessor : transaction->predecessors) {
    timestamp = std::max(timestamp, predecessor->commit_timestamp);
  }
  co_return timestamp;
}

// Nobody reads the value: a restored transaction has no new successors.
void ShardParticipant::restore_provisional_version(RowEntry& row) {
  ShardTransaction* writer = row.lock.find_holder(RowEntry::kWriteModes);
  if (writer != nullptr) LockTable::make_write_provisional(row, *writer);
}

bool ShardParticipant::has_restored_predecessor(const ShardTransaction& transaction) const {
  return transaction.is_restored &&
         std::ranges::any_of(
             state_.get_prepared_transactions().at(transaction.id).predecessor_ids,
             [this](TransactionId id) { return locks_.find_transaction(id) != nullptr; });
}

void ShardParticipant::release_rows_early(ShardTransaction& transaction) {
  if (transaction.preparing_ids.size() > kMaxPreparingIdCount) return;
  transaction.can_release_early = true;
  for (const auto& row : transaction.rows) {
    if (row->second.lock.has_waiters()) LockTable::release_row_early(row->second);
  }
}

SqlError make_predecessor_error(ShardId shard_id) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not complete the transaction: it updated a row on shard {} after a "
                  "transaction whose commit failed or is in doubt",
                  shard_id)
      .with_hint("The transaction did not commit and can be retried.");
}

}  // namespace tessera
