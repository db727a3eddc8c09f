#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>

#include "sql/plan/shard_access.h"
#include "transaction/participant/locks/escrow_row.h"

namespace tessera {

// The claims of one row's speculative increments, or of its guarded increments of escrow columns.
//
// Invariant: no pending increment changes a column that another transaction's claim has read, and
// the EscrowRow's bounds are within the limits of every claim, apart from later increments of the
// claim's own transaction. So each statement has the same result in every commit order.
class ClaimSet {
 public:
  // Returns whether the increment of `claim`, which would lead to `bounds`, keeps the invariant.
  // The result true takes amortized constant time.
  [[nodiscard]] bool admits_claim(TransactionId id, const SpeculationClaim& claim,
                                  const RowBounds& bounds);
  // `escrow` already has that increment.
  void add_claim(TransactionId id, uint32_t command_id, const SpeculationClaim& claim,
                 bool is_speculative, const EscrowRow& escrow);
  // For a prepared increment of the log, which does not have claims. It admits no speculative
  // increment, and with `has_guard` no increment of escrow columns either.
  void add_unknown_claim(TransactionId id, bool has_guard);
  // Removes the claims of `id` if the first one is from `command_id` or later. Otherwise the later
  // ones stay, which can only make other increments wait.
  void remove_claims(TransactionId id, uint32_t command_id = 0);
  // Returns the command of the earliest claim of `id`, if it has a speculative one.
  [[nodiscard]] std::optional<uint32_t> find_speculative_command(TransactionId id) const;
  // Whether `id` has a claim on escrow columns.
  [[nodiscard]] bool has_guard(TransactionId id) const;

  // For a migration. save_claim does nothing unless `id` has a claim.
  void save_claim(TransactionId id, proto::MigratedTransaction::Escrow& saved) const;
  void restore_claim(TransactionId id, const proto::MigratedTransaction::Claim& saved);

 private:
  struct ColumnLimits {
    uint32_t column_index = 0;
    Value lowest;
    Value highest;
  };
  // What one or several claims demand of other increments.
  struct Conditions {
    [[nodiscard]] bool admits_claim(const SpeculationClaim& claim, const RowBounds& bounds) const;
    void merge_conditions(const Conditions& other);

    ColumnMask changed_columns = 0;
    ColumnMask read_columns = 0;
    absl::InlinedVector<ColumnLimits, 1> limits{};
    bool admits_nothing = false;
  };
  struct Entry {
    // That of the transaction's first claim.
    uint32_t command_id = 0;
    bool is_speculative = false;
    Conditions conditions{};
  };

  void add_entry(TransactionId id, Entry entry);

  // No result depends on the order of the iteration.
  absl::flat_hash_map<TransactionId, Entry> entries_;
  // The conditions of all entries, and possibly of removed ones.
  Conditions summary_;
};

}  // namespace tessera
