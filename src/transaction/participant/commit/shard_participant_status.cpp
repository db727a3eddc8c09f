// The parts of ShardParticipant that report or withhold outcomes, and expire decisions.

#include <algorithm>

#include "transaction/parallel_commit.h"
#include "transaction/participant/commit/replica_barrier.h"
#include "transaction/participant/commit/shard_participant.h"

namespace tessera {
namespace {

// The lookups of one request share a response, and the caller repeats an unavailable one.
constexpr Duration kDecisionReplicationTimeout = 1s;

proto::TransactionStatus make_status(proto::TransactionStatus::Code code,
                                     Timestamp commit_timestamp = 0) {
  proto::TransactionStatus status;
  status.set_code(code);
  status.set_commit_timestamp(commit_timestamp);
  return status;
}

}  // namespace

Task<bool> ShardParticipant::can_reveal_outcome(TransactionId id) {
  // A stopped primary has an empty lock table.
  if (is_stopped_) co_return false;
  const ShardTransactionPointer transaction = locks_.find_transaction(id);
  if (!transaction || transaction->changed_objects.empty()) co_return true;
  co_return co_await environment_.replica_barrier->wait_for_decision(*this, *transaction,
                                                                     kDecisionReplicationTimeout);
}

Task<proto::TransactionStatus> ShardParticipant::resolve_transaction(TransactionId id,
                                                                     bool force_abort,
                                                                     Timestamp bound) {
  const auto self = shared_from_this();
  // The second pass runs once the commit barrier is applied, and with it any earlier COMMIT or
  // vote. An expired id needs one too: its EXPIRE entry can precede such an entry.
  bool has_applied_barrier = false;
  while (!is_stopped_) {
    if (const auto* vote = state_.find_vote(id)) {
      if (!vote->predecessor_ids.empty()) break;
      co_return make_status(proto::TransactionStatus::VOTED,
                            compute_commit_timestamp(vote->vote_timestamp));
    }
    const bool had_barrier = has_applied_barrier || state_.get_decisions().has_commit_barrier(id);
    const auto is_in_progress = [&] {
      const ShardTransactionPointer transaction = locks_.find_transaction(id);
      if (force_abort || had_barrier || !transaction) return false;
      // Its predecessor's abort has voided the vote, and its coordinator can have stopped asking.
      if (transaction->commit.has_commit_vote() && transaction->commit.is_prepared()) return false;
      return transaction->connection_id != 0 &&
             transaction->commit.get_phase() != CommitPhase::kApplying;
    };
    if (!is_in_progress()) {
      if (const auto timestamp = co_await state_.get_decisions().find_commit(id)) {
        if (!co_await can_reveal_outcome(id)) break;
        co_return make_status(proto::TransactionStatus::COMMITTED, *timestamp);
      }
      if (is_stopped_) break;
    }
    if (is_in_progress()) {
      if (has_lease(bound) && !locks_.find_transaction(id)->commit.is_syncing_last_entry())
        co_return make_status(proto::TransactionStatus::IN_PROGRESS);
      // The lease of a healthy primary expires too, after idleness or a short delay.
      co_await environment_.loop.sleep_for(kLeasePollInterval);
      continue;
    }
    if (had_barrier) {
      // A former primary can have a COMMIT entry, which would be valid after an abandonment.
      if (!co_await can_reveal_outcome(id)) break;
      if (const auto transaction = locks_.find_transaction(id)) abort_transaction(*transaction);
      co_return make_status(state_.get_decisions().is_expired(id) ||
                                    state_.get_decisions().is_lost(id)
                                ? proto::TransactionStatus::EXPIRED
                                : proto::TransactionStatus::ABORTED);
    }
    pending_barrier_ids_.insert(id);
    has_applied_barrier =
        co_await wait_until_applied(append_entry(proto::ShardEntry::COMMIT_BARRIER, id, 0));
    pending_barrier_ids_.erase(id);
  }
  co_return make_status(proto::TransactionStatus::UNAVAILABLE);
}

Task<Timestamp> ShardParticipant::find_prepare_watermark() {
  const auto self = shared_from_this();
  const Timestamp now = environment_.clock.generate_timestamp();
  co_await wait_for_lease(now);
  Timestamp watermark = now;
  // The replicated state keeps a transaction until its last entry is durable.
  for (const auto& [id, prepared] : state_.get_prepared_transactions()) {
    watermark = std::min(watermark, prepared.prepare_timestamp);
  }
  for (const auto& [id, transaction] : locks_.get_transactions()) {
    if (transaction->commit.is_undecided())
      watermark = std::min(watermark, transaction->commit.get_timestamp());
  }
  co_await environment_.replica_barrier->wait_for_second_phase(*this);
  co_return watermark;
}

Task<> ShardParticipant::expire_decisions(Duration retention, Timestamp cluster_prepare_watermark) {
  const auto self = shared_from_this();
  const TimePoint now = environment_.loop.get_time();
  // A longer gap between two rounds is an outage.
  const Duration interval = std::min(now - std::exchange(expiry_round_time_, now), retention / 8);
  const RetentionClock& clock = state_.get_retention_clock();
  const bool needs_sample = clock.compute_cutoff({}, retention) <= state_.get_max_timestamp() &&
                            state_.get_max_timestamp() != 0;
  const auto batch_ids = co_await state_.get_decisions().find_expired_batches(
      std::min(cluster_prepare_watermark, clock.compute_cutoff(interval, retention)));
  if ((batch_ids.empty() && !needs_sample) || is_stopped_) co_return;
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::EXPIRE);
  entry.set_sample_interval_nanoseconds(interval.count());
  entry.set_retention_nanoseconds(retention.count());
  entry.mutable_expired_batch_ids()->Assign(batch_ids.begin(), batch_ids.end());
  append_entry(entry);
}

void ShardParticipant::expire_barriers(std::span<const TransactionId> last_ids) {
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::EXPIRE);
  entry.mutable_expired_barrier_ids()->Assign(last_ids.begin(), last_ids.end());
  if (!is_stopped_) append_entry(entry);
}

}  // namespace tessera
