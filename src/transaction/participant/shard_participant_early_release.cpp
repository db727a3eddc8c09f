// The parts of ShardParticipant that let a transaction follow a committing one in a row lock.

#include <algorithm>

#include "transaction/participant/shard_participant.h"

namespace tessera {
namespace {

using State = ShardTransaction::State;

// A transaction with more predecessors keeps its locks, so its successors start without any.
constexpr size_t kMaxPreparingIdCount = 16;
// A commit cannot be canceled, so it does not wait longer than a failover takes.
constexpr Duration kPredecessorTimeout = 3s;

}  // namespace

// A predecessor whose COMMIT entry is in this log needs no wait: if that entry is lost, so is every
// later one.
Task<> ShardParticipant::wait_for_predecessors(ShardTransaction& transaction) {
  const TimePoint deadline = environment_.loop.get_time() + kPredecessorTimeout;
  for (const ShardTransactionPointer& predecessor : std::vector(transaction.predecessors)) {
    while (predecessor->has_voted && predecessor->state != State::kEnded) {
      if (!co_await predecessor->ended.wait_for_notification(environment_.loop, deadline)) {
        throw make_predecessor_error(shard_id_);
      }
    }
  }
  if (transaction.has_aborted_predecessor()) throw make_predecessor_error(shard_id_);
}

void ShardParticipant::inherit_preparing_ids(ShardTransaction& transaction,
                                             absl::Span<const TransactionId> predecessor_ids) {
  std::vector<TransactionId>& ids = transaction.preparing_ids;
  ids.assign(predecessor_ids.begin(), predecessor_ids.end());
  // A commit proves that the predecessor's own predecessors have prepared everywhere.
  for (const ShardTransactionPointer& predecessor : transaction.predecessors) {
    if (!predecessor->has_voted) continue;
    std::erase_if(ids, [&](TransactionId id) {
      return id == predecessor->id || std::ranges::count(predecessor->preparing_ids, id) > 0;
    });
  }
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
