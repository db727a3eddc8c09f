#pragma once

#include <cstdint>
#include <optional>

#include "runtime/event_loop.h"
#include "transaction/transaction_outcome.h"

namespace tessera {

// transaction/README.md has the diagram.
enum class CommitPhase : uint8_t {
  kActive,
  // Its PREPARE entries are not all durable.
  kPreparing,
  kPrepared,
  // Its COMMIT entry is not durable.
  kCommitting,
  // Decided, with entries that must be applied before it ends.
  kApplying,
  kEnded,
};

// A transaction's progress through the commit protocol on one primary. A transition that the
// protocol does not have terminates the process.
class CommitState {
 public:
  void start_preparing();
  // Counts one PREPARE entry. The first one sets the timestamp.
  void add_chunk(Timestamp timestamp);
  // The last PREPARE entry carries a commit vote.
  void record_commit_vote();
  // Call it when is_syncing_last_entry becomes true.
  void set_prepare_time(TimePoint now) { prepare_time_ = now; }
  void finish_preparing(TimePoint now);
  // Continues a transaction that an earlier primary has logged.
  void restore_prepared(Timestamp timestamp, uint32_t chunk_count, TimePoint now);
  void start_committing(Timestamp commit_timestamp);
  void start_applying(TransactionOutcome outcome);
  // Its writes are in the store or discarded.
  void end_with_outcome(TransactionOutcome outcome);
  // It had nothing to log, or the primary has stopped.
  void end_without_outcome();

  [[nodiscard]] CommitPhase get_phase() const { return phase_; }
  [[nodiscard]] bool is_active() const { return phase_ == CommitPhase::kActive; }
  [[nodiscard]] bool is_prepared() const { return phase_ == CommitPhase::kPrepared; }
  // True if its vote or COMMIT entry is appended and not durable. A successor's client can already
  // take it for committed.
  [[nodiscard]] bool is_syncing_last_entry() const {
    return phase_ == CommitPhase::kCommitting ||
           (phase_ == CommitPhase::kPreparing && has_commit_vote_);
  }
  [[nodiscard]] bool awaits_outcome() const { return is_prepared() || is_syncing_last_entry(); }
  [[nodiscard]] bool has_ended() const { return phase_ == CommitPhase::kEnded; }
  // True if it has a timestamp and its writes are not yet known to be in the store or discarded.
  [[nodiscard]] bool is_undecided() const { return !is_active() && !has_ended(); }
  // True until this primary has started to log or apply an outcome.
  [[nodiscard]] bool accepts_abort() const { return phase_ <= CommitPhase::kPrepared; }
  // True if this shard may abort it without asking the home shard.
  [[nodiscard]] bool can_abort_locally() const {
    return phase_ < CommitPhase::kPrepared && !has_commit_vote_;
  }
  [[nodiscard]] bool has_commit_vote() const { return has_commit_vote_; }
  [[nodiscard]] bool is_restored() const { return is_restored_; }
  // Returns nothing unless it has ended with its writes in the store.
  [[nodiscard]] std::optional<Timestamp> find_commit_timestamp() const {
    if (!has_ended() || !outcome_ || !outcome_->is_commit()) return std::nullopt;
    return outcome_->get_commit_timestamp();
  }
  // A lower bound of the commit timestamp, once it is undecided.
  [[nodiscard]] Timestamp get_timestamp() const { return timestamp_; }
  [[nodiscard]] uint32_t get_chunk_count() const { return chunk_count_; }
  [[nodiscard]] TimePoint get_prepare_time() const { return prepare_time_; }

 private:
  [[nodiscard]] bool accepts_outcome(TransactionOutcome outcome) const;
  void change_phase(bool is_allowed, CommitPhase new_phase);

  CommitPhase phase_ = CommitPhase::kActive;
  bool has_commit_vote_ = false;
  bool is_restored_ = false;
  uint32_t chunk_count_ = 0;
  Timestamp timestamp_ = 0;
  TimePoint prepare_time_;
  std::optional<TransactionOutcome> outcome_;
};

}  // namespace tessera
