#include "transaction/participant/early_release/dependency_set.h"

#include <algorithm>

#include "transaction/participant/shard_transaction.h"

namespace tessera {
namespace {

// A transaction with more predecessors keeps its locks, so its successors start without any.
constexpr size_t kMaxPreparingIdCount = 16;
// A commit cannot be canceled, so it does not wait longer than a failover takes.
constexpr Duration kPredecessorTimeout = 3s;

bool has_pending_vote(const ShardTransaction& transaction) {
  return transaction.commit.has_commit_vote() && !transaction.commit.has_ended();
}

}  // namespace

void DependencySet::add_predecessor(ShardTransaction& writer) {
  are_predecessors_visible_ &= writer.dependencies.is_visible();
  revealed_timestamp_ = std::max(revealed_timestamp_, writer.dependencies.visible_timestamp_);
  if (std::ranges::count(predecessors_, &writer, &ShardTransactionPointer::get) == 0) {
    predecessors_.push_back(writer.shared_from_this());
  }
}

void DependencySet::inherit_predecessor_ids(absl::Span<const TransactionId> ids) {
  preparing_ids_.assign(ids.begin(), ids.end());
  remove_prepared_ids(preparing_ids_);
}

// A commit proves that a transaction, and the predecessors that it had, have prepared everywhere.
void DependencySet::remove_prepared_ids(std::vector<TransactionId>& ids) const {
  for (const ShardTransactionPointer& predecessor : predecessors_) {
    if (!predecessor->commit.has_commit_vote()) continue;
    if (!predecessor->commit.find_commit_timestamp()) {
      predecessor->dependencies.remove_prepared_ids(ids);
      continue;
    }
    std::erase_if(ids, [&](TransactionId id) {
      return id == predecessor->id ||
             std::ranges::count(predecessor->dependencies.preparing_ids_, id) > 0;
    });
  }
}

void DependencySet::allow_early_release() {
  can_release_early_ = preparing_ids_.size() <= kMaxPreparingIdCount;
}

bool DependencySet::has_aborted_predecessor() const {
  return std::ranges::any_of(predecessors_, [](const auto& predecessor) {
    return predecessor->commit.has_ended() && !predecessor->commit.find_commit_timestamp();
  });
}

bool DependencySet::allows_conditional_vote() const {
  return !has_aborted_predecessor() &&
         std::ranges::none_of(predecessors_, [](const auto& predecessor) {
           return predecessor->commit.get_phase() == CommitPhase::kApplying;
         });
}

std::vector<TransactionId> DependencySet::list_vote_conditions() const {
  std::vector<TransactionId> ids;
  for (const ShardTransactionPointer& predecessor : predecessors_) {
    if (has_pending_vote(*predecessor)) ids.push_back(predecessor->id);
  }
  return ids;
}

// The participants of a sequential commit have prepared before its COMMIT entry.
std::vector<TransactionId> DependencySet::list_preparing_ids() const {
  std::vector<TransactionId> ids;
  for (const ShardTransactionPointer& predecessor : predecessors_) {
    if (!has_pending_vote(*predecessor)) continue;
    ids.push_back(predecessor->id);
    std::ranges::copy(predecessor->dependencies.preparing_ids_, std::back_inserter(ids));
  }
  return ids;
}

Timestamp DependencySet::find_max_commit_timestamp() const {
  Timestamp timestamp = 0;
  for (const ShardTransactionPointer& predecessor : predecessors_) {
    timestamp = std::max(timestamp, predecessor->commit.find_commit_timestamp().value_or(0));
  }
  return timestamp;
}

Task<bool> DependencySet::wait_for_predecessors(EventLoop& loop) const {
  const TimePoint deadline = loop.get_time() + kPredecessorTimeout;
  for (const ShardTransactionPointer& predecessor : std::vector(predecessors_)) {
    while (has_pending_vote(*predecessor)) {
      if (!co_await predecessor->progress.wait_for_notification(loop, deadline)) co_return false;
    }
  }
  co_return !has_aborted_predecessor();
}

SqlError make_predecessor_error(ShardId shard_id) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not complete the transaction: it updated a row on shard {} after a "
                  "transaction whose commit failed or is in doubt",
                  shard_id)
      .with_hint("The transaction did not commit and can be retried.");
}

}  // namespace tessera
