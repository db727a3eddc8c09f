#pragma once

#include "transaction/participant/access/increment_writer.h"

namespace tessera {

// Makes and withdraws a request's speculative increments (README.md in this directory).
class SpeculativeWriter {
 public:
  SpeculativeWriter(RequestContext& context, Locker& locker, IncrementWriter& increments)
      : context_(context), locker_(locker), increments_(increments) {}

  // These two implement the methods of ShardAccess.
  [[nodiscard]] bool can_speculate();
  Task<bool> try_increment(std::string_view key, const Row& missing_values,
                           SpeculationCallback decide_increment);
  [[nodiscard]] bool has_incremented() const { return has_incremented_; }

  // Whether the transaction has a speculative increment of the row. An ordinary upgrade of that
  // lock could deadlock, so a write skips the row instead. The coordinator then withdraws the
  // increments and repeats the write, as for any that affects no row.
  [[nodiscard]] bool has_claim(ShardId shard_id, RowIdView row_id);
  static Task<LockedRow> skip_row();

  // Serves ExecuteRequest.WithdrawIncrements.
  Task<> withdraw_increments();

 private:
  // The transaction holds the escrow lock of `row`.
  bool try_add_increment(const RequestTarget& target, RowTable::iterator row,
                         SpeculationCallback decide_increment);
  Task<> upgrade_lock(const RequestTarget& target, Lock& lock);

  RequestContext& context_;
  Locker& locker_;
  IncrementWriter& increments_;
  bool has_incremented_ = false;
};

}  // namespace tessera
