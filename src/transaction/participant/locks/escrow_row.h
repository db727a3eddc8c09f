#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "transaction/log_entries.pb.h"
#include "types/increment.h"

namespace tessera {

// For each column, the extremes that the pending increments can make of a row.
struct RowBounds {
  Row lowest;
  Row highest;
};

// A primary's record of the pending increments of one locked row. An increment is pending until its
// transaction releases the lock, and until then it counts as one that can commit or abort.
//
// Invariant: the committed row plus any subset of the pending increments is within the bounds, and
// satisfies the table's constraints. Each new increment is tested against the bounds, which covers
// the subsets that contain it. A snapshot is always such a subset: a transaction that has released
// the lock has advanced the clock, so it is in every snapshot that has a later increment.
class EscrowRow {
 public:
  // `sum` has added those increments of `committed_row` that a pending one can still precede.
  explicit EscrowRow(const Row& committed_row, const IncrementSum& sum = {})
      : committed_sum_(sum),
        logged_sum_(sum),
        committed_(committed_row),
        logged_(committed_row),
        lowest_(committed_row),
        highest_(committed_row) {}

  // Returns the committed row with the increments of `id`. Sets `lowest` and `highest` to the
  // extremes, for each column, that the other pending increments can make of it.
  Row compute_outcomes(TransactionId id, Row& lowest, Row& highest) const;
  // Returns the bounds after add_pending_increment, or nothing if that would fail.
  [[nodiscard]] std::optional<RowBounds> compute_bounds(TransactionId id,
                                                        const Increment& increment) const;
  // Returns false, and changes nothing, if the transaction's total overflows.
  [[nodiscard]] bool add_pending_increment(TransactionId id, uint32_t command_id,
                                           const Increment& increment);

  // Return the bounds, which cover the pending increments of all transactions.
  [[nodiscard]] const Row& get_lowest() const { return lowest_; }
  [[nodiscard]] const Row& get_highest() const { return highest_; }
  [[nodiscard]] bool has_increment(TransactionId id) const { return reservations_.contains(id); }
  [[nodiscard]] bool has_other_increment(TransactionId id) const {
    return reservations_.size() > (has_increment(id) ? 1 : 0);
  }
  // Returns the total of the statements of `id` before `command_id`, or null if there is none.
  [[nodiscard]] const Increment* find_total_before(TransactionId id, uint32_t command_id) const;
  [[nodiscard]] bool is_incremented_since(TransactionId id, uint32_t command_id) const;
  // Takes RelationDescriptor::missing_values, which add_to_version needs.
  void set_missing_values(const Row& values) { missing_values_ = values; }
  // Returns a version of the row plus `increment`. The version can precede an ADD COLUMN.
  [[nodiscard]] std::string add_to_version(std::string_view encoded_row,
                                           const Increment& increment) const;
  // Adds the total of `id`, if it has one, to `write`.
  void encode_increment(TransactionId id, proto::RowWrite& write) const;

  // For a migration, during which no increment of the row commits. `id` has an increment.
  void save_increments(TransactionId id, proto::MigratedTransaction::Escrow& saved) const;
  void restore_increments(TransactionId id, const proto::MigratedTransaction::Escrow& saved);

  // Call it just before appending the entry that commits the increments of `id`.
  void record_commit(TransactionId id, Timestamp commit_timestamp);
  // Ends the increments of `id`, which have aborted unless record_commit was called.
  void release_increments(TransactionId id);
  // Removes the increments that `id` has made since `command_id`.
  void undo_increments(TransactionId id, uint32_t command_id);

 private:
  struct Reservation {
    struct Step {
      uint32_t command_id = 0;
      Increment total;
    };
    // Oldest first, and never empty.
    absl::InlinedVector<Step, 1> steps;
    // The most negative and the most positive total that each column has had, or NULL.
    Increment lowest_total;
    Increment highest_total;
    bool is_committed = false;
  };

  void add_step(Reservation& reservation, uint32_t command_id, Increment total);

  Row missing_values_;
  // Neither the releases nor the log follow the order of the commit timestamps.
  IncrementSum committed_sum_;
  IncrementSum logged_sum_;
  // With the increments of the transactions that have released the lock.
  Row committed_;
  // With the increments whose commit has been appended to the log.
  Row logged_;
  // `committed_` plus each reservation's `lowest_total` or `highest_total`.
  Row lowest_;
  Row highest_;
  absl::btree_map<TransactionId, Reservation> reservations_;
};

}  // namespace tessera
