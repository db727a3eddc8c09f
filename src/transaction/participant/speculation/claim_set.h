#pragma once

#include <optional>
#include <vector>

#include "sql/plan/shard_access.h"
#include "transaction/participant/locks/escrow_row.h"

namespace tessera {

// The claims of one row's speculative increments.
//
// Invariant: no pending increment changes a column that another transaction's claim has read, and
// the EscrowRow's bounds are within the limits of every claim, apart from later increments of the
// claim's own transaction. So each statement has the same result in every commit order.
class ClaimSet {
 public:
  // Returns whether the increment of `claim`, which would lead to `bounds`, keeps the invariant.
  [[nodiscard]] bool admits_claim(TransactionId id, const SpeculationClaim& claim,
                                  const RowBounds& bounds) const;
  // `escrow` already has that increment.
  void add_claim(TransactionId id, uint32_t command_id, const SpeculationClaim& claim,
                 const EscrowRow& escrow);
  void remove_claims(TransactionId id);
  // Returns the command of the earliest claim of `id`, if it has one.
  [[nodiscard]] std::optional<uint32_t> find_first_command(TransactionId id) const;

 private:
  struct ColumnLimits {
    size_t column_index = 0;
    Value lowest;
    Value highest;
  };
  struct Entry {
    void merge_entry(const Entry& later);

    TransactionId transaction_id = 0;
    // That of the transaction's first claim.
    uint32_t command_id = 0;
    ColumnMask changed_columns = 0;
    ColumnMask read_columns = 0;
    std::vector<ColumnLimits> limits{};
  };

  // One for each transaction, oldest first.
  std::vector<Entry> entries_;
};

}  // namespace tessera
