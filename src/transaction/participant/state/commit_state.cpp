#include "transaction/participant/state/commit_state.h"

namespace tessera {

using enum CommitPhase;

void CommitState::change_phase(bool is_allowed, CommitPhase new_phase) {
  TESSERA_CHECK(is_allowed, "invalid transition from commit phase {} to {}",
                static_cast<int>(phase_), static_cast<int>(new_phase));
  phase_ = new_phase;
}

void CommitState::start_preparing() { change_phase(is_active(), kPreparing); }

void CommitState::add_chunk(Timestamp timestamp) {
  change_phase(phase_ == kPreparing, kPreparing);
  if (chunk_count_++ == 0) timestamp_ = timestamp;
}

void CommitState::record_commit_vote() {
  change_phase(phase_ == kPreparing && !has_commit_vote_, kPreparing);
  has_commit_vote_ = true;
}

void CommitState::finish_preparing(TimePoint now) {
  change_phase(phase_ == kPreparing && chunk_count_ > 0, kPrepared);
  prepare_time_ = now;
}

void CommitState::restore_prepared(Timestamp timestamp, uint32_t chunk_count, TimePoint now) {
  start_preparing();
  is_restored_ = true;
  timestamp_ = timestamp;
  chunk_count_ = chunk_count;
  finish_preparing(now);
}

void CommitState::start_committing(Timestamp commit_timestamp) {
  if (is_active()) timestamp_ = commit_timestamp;
  change_phase(is_active() || (is_prepared() && !has_commit_vote_ && !is_restored_), kCommitting);
  outcome_ = TransactionOutcome::make_commit(commit_timestamp);
}

void CommitState::start_applying(TransactionOutcome outcome) {
  change_phase(phase_ != kApplying && accepts_outcome(outcome), kApplying);
  outcome_ = outcome;
}

void CommitState::end_with_outcome(TransactionOutcome outcome) {
  change_phase(accepts_outcome(outcome), kEnded);
  outcome_ = outcome;
}

void CommitState::end_without_outcome() {
  change_phase(!has_ended(), kEnded);
  outcome_.reset();
}

bool CommitState::accepts_outcome(TransactionOutcome outcome) const {
  if (outcome_) return !has_ended() && outcome == *outcome_;
  return outcome.is_commit() ? is_prepared() : accepts_abort();
}

}  // namespace tessera
