#pragma once

#include <exception>
#include <optional>

#include "transaction/participant/access/locker.h"
#include "transaction/participant/access/read_validator.h"
#include "transaction/participant/access/request_context.h"
#include "transaction/participant/access/row_writer.h"
#include "transaction/participant/early_release/provisional_reader.h"

namespace tessera {

// Increments rows under the escrow lock: escrow columns (docs/guide/escrow.md), and other columns
// speculatively (speculation/README.md).
//
// Invariant: other transactions can make an increment wait, but never make it lock exclusively.
class IncrementWriter {
 public:
  IncrementWriter(RequestContext& context, Locker& locker, ReadValidator& validator,
                  ProvisionalReader& provisional, RowWriter& writer)
      : context_(context),
        locker_(locker),
        validator_(validator),
        provisional_(provisional),
        writer_(writer) {}

  // Implements the method of ShardAccess.
  Task<IncrementAction> increment_row(const IncrementedRow& request,
                                      IncrementCallback decide_increment);
  [[nodiscard]] bool has_speculated() const { return has_speculated_; }

 private:
  struct Decision {
    IncrementAction action = IncrementAction::kLockExclusively;
    // The statement fails with it.
    std::exception_ptr error{};
    // These are set for kApply.
    Increment increment{};
    SpeculationClaim claim{};
    size_t row_size = 0;
  };

  // For a transaction that must spill, which increments cannot. Returns nothing if the row takes
  // the escrow lock nevertheless.
  Task<std::optional<IncrementAction>> increment_without_memory(const RequestTarget& target,
                                                                const IncrementedRow& request,
                                                                IncrementCallback decide_increment);
  // Buffers the increment as a write, which can spill. `row` is locked exclusively, and has changed
  // since the REPEATABLE READ snapshot. Returns kApply or kLockExclusively.
  IncrementAction write_increment(const RequestTarget& target, RowTable::iterator row,
                                  std::string_view value, std::string_view snapshot_value,
                                  const Row& missing_values, IncrementCallback decide_increment);

  // For the remaining methods, the transaction has locked `row` for the increment.
  // Creates the EscrowRow, unless it exists or the row does not.
  Task<> load_escrow_row(const RequestTarget& target, RowTable::iterator row,
                         const IncrementedRow& request);
  // Waits until the increment is decided. Leaves the transaction with `held_modes`, its modes
  // before the increment, and after kApply with kEscrowLock.
  Task<IncrementAction> increment_locked_row(const RequestTarget& target, RowTable::iterator row,
                                             LockModes held_modes, const IncrementedRow& request,
                                             IncrementCallback decide_increment);
  // Has no effect. Returns kWait for a scanned row only if another transaction holds its lock.
  Decision decide_row(const RequestTarget& target, RowTable::iterator row,
                      const IncrementedRow& request, IncrementCallback decide_increment);
  // Tests `decision` against the limits of sizes and the claims, and returns the final action.
  IncrementAction admit_increment(const RequestTarget& target, RowTable::iterator row,
                                  const Decision& decision);
  void buffer_increment(const RequestTarget& target, RowTable::iterator row,
                        const IncrementedRow& request, const Decision& decision);

  RequestContext& context_;
  Locker& locker_;
  ReadValidator& validator_;
  ProvisionalReader& provisional_;
  RowWriter& writer_;
  bool has_speculated_ = false;
};

}  // namespace tessera
