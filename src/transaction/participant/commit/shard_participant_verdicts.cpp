// The parts of ShardParticipant that answer questions about outcomes, and expire decisions.

#include <algorithm>

#include "transaction/parallel_commit.h"
#include "transaction/participant/commit/shard_participant.h"

namespace tessera {
namespace {

using State = ShardTransaction::State;

proto::Verdict make_verdict(proto::Verdict::Status status, Timestamp commit_timestamp = 0) {
  proto::Verdict verdict;
  verdict.set_status(status);
  verdict.set_commit_timestamp(commit_timestamp);
  return verdict;
}

}  // namespace

Task<proto::Verdict> ShardParticipant::resolve_transaction(TransactionId id, bool force_abort) {
  const auto self = shared_from_this();
  // The second pass runs once the fence is applied, and with it any earlier COMMIT or vote.
  while (!is_stopped_) {
    if (const auto* vote = state_.find_vote(id)) {
      if (!vote->predecessor_ids.empty()) break;
      co_return make_verdict(proto::Verdict::VOTED, compute_commit_timestamp(vote->vote_timestamp));
    }
    const bool was_fenced = state_.get_decisions().is_fenced(id);
    const auto is_in_progress = [&] {
      const ShardTransactionPointer transaction = locks_.find_transaction(id);
      if (force_abort || was_fenced || !transaction) return false;
      // Its predecessor's abort has voided the vote, and its coordinator can have stopped asking.
      if (transaction->has_voted && transaction->state == State::kPrepared) return false;
      return transaction->connection_id != 0 && transaction->state != State::kApplying;
    };
    if (!is_in_progress()) {
      if (const auto timestamp = co_await state_.get_decisions().find_commit(id)) {
        co_return make_verdict(proto::Verdict::COMMITTED, *timestamp);
      }
      if (is_stopped_) break;
    }
    if (is_in_progress()) {
      if (!has_lease(0)) break;
      co_return make_verdict(proto::Verdict::IN_PROGRESS);
    }
    if (was_fenced) {
      if (const auto transaction = locks_.find_transaction(id)) finish_transaction(*transaction, 0);
      co_return make_verdict(state_.get_decisions().is_expired(id) ? proto::Verdict::EXPIRED
                                                                   : proto::Verdict::ABORTED);
    }
    fencing_ids_.insert(id);
    co_await wait_until_applied(append_entry(proto::ShardEntry::FENCE, id, 0));
    fencing_ids_.erase(id);
  }
  co_return make_verdict(proto::Verdict::UNAVAILABLE);
}

Task<Timestamp> ShardParticipant::find_settled_timestamp() {
  const auto self = shared_from_this();
  const Timestamp now = environment_.clock.generate_timestamp();
  co_await wait_for_lease(now);
  Timestamp settled = now;
  // The replicated state keeps a transaction until its last entry is durable.
  for (const auto& [id, prepared] : state_.get_prepared_transactions()) {
    settled = std::min(settled, prepared.prepare_timestamp);
  }
  for (const auto& [id, transaction] : locks_.get_transactions()) {
    if (transaction->is_undecided()) settled = std::min(settled, transaction->timestamp);
  }
  co_return settled;
}

Task<> ShardParticipant::expire_decisions(Timestamp cutoff) {
  const auto self = shared_from_this();
  const auto batch_ids = co_await state_.get_decisions().find_expired_batches(cutoff);
  if (batch_ids.empty() || is_stopped_) co_return;
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::EXPIRE);
  entry.mutable_expired_batch_ids()->Assign(batch_ids.begin(), batch_ids.end());
  replica_.append_entry(entry.SerializeAsString());
}

}  // namespace tessera
