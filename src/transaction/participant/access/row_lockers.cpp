#include "transaction/participant/access/row_lockers.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

using Lockers = RowLockerState::Lockers;
using RequestKind = RowLockerState::RequestKind;

bool is_level_undone(const ShardTransaction& transaction, uint32_t level) {
  return level != 0 && transaction.undo_log &&
         !std::ranges::binary_search(transaction.undo_log->marks, level, {}, &UndoLog::Mark::level);
}

bool holds_mode(const ShardTransaction& transaction, const RowEntry& row, RowLockMode mode) {
  return (row.lock.get_modes(transaction) & get_mode_bit(mode)) != 0;
}

bool is_changed_since(const ShardTransaction& transaction, const RowEntry& row,
                      uint32_t command_id) {
  return (!row.writes.empty() && row.writes.back().command_id >= command_id &&
          row.is_writer(transaction)) ||
         (row.escrow && row.escrow->is_incremented_since(transaction.id, command_id));
}

// Adds the last request to the lockers, and applies the rollbacks since that request.
void apply_last_request(const ShardTransaction& transaction, const RowEntry& row,
                        RowLockerState& state) {
  const RequestKind kind = std::exchange(state.request_kind, RequestKind::kNone);
  const bool is_first_locker = state.request_subtransaction_id == state.subtransaction_id;
  if (state.lockers == Lockers::kNone) {
    state.has_other_locker &= kind == RequestKind::kLock;
    if (kind != RequestKind::kLock) return;
    state = {.lockers = Lockers::kOne,
             .has_other_locker = state.has_other_locker,
             .mode = state.request_mode,
             .subtransaction_id = state.request_subtransaction_id,
             .level = state.request_level};
  } else if (kind == RequestKind::kLock && state.request_mode > state.mode) {
    state.mode = state.request_mode;
    if (!is_first_locker) state.lockers = Lockers::kSeveral;
  } else if (kind == RequestKind::kWrite) {
    if (is_changed_since(transaction, row, state.request_command_id)) {
      // A new version inherits a single locker with the weakest mode.
      state.mode = kKeyShareLock;
    } else if (!is_first_locker) {
      // The MultiXact of a locker and an updater outlives the rollback of the updater.
      state.lockers = Lockers::kSeveral;
    }
  }
  // A rollback of the first locker includes all later ones.
  if (is_level_undone(transaction, state.level)) state = {};
}

}  // namespace

void record_lock_request(const RequestContext& context, const RequestTarget& target, RowEntry& row,
                         RowLockMode mode) {
  const ShardTransaction& transaction = *target.transaction;
  RowLockerState& state = row.lock.get_locker_state(transaction);
  // Every locker has at least this mode, so the request changes nothing.
  if (mode == kKeyShareLock && state.lockers != Lockers::kNone &&
      !is_level_undone(transaction, state.level))
    return;
  // An UPDATE can repeat, raise or replace its own request. If the statement keeps a stronger lock,
  // that is from a subquery with FOR UPDATE.
  if (state.request_command_id != context.request.command_id() ||
      state.request_kind == RequestKind::kWrite ||
      (mode < state.request_mode && holds_mode(transaction, row, state.request_mode))) {
    apply_last_request(transaction, row, state);
  }
  const UndoLog* log = transaction.undo_log.get();
  state.request_command_id = context.request.command_id();
  state.request_subtransaction_id = context.request.locking().subtransaction_id();
  state.request_level = log == nullptr || log->marks.empty() ? 0 : log->marks.back().level;
  state.request_mode = mode;
  state.request_kind = RequestKind::kLock;
}

void record_conflict_lock(const RequestContext& context, const RequestTarget& target,
                          RowEntry& row) {
  record_lock_request(context, target, row, kNoKeyUpdateLock);
  apply_last_request(*target.transaction, row, row.lock.get_locker_state(*target.transaction));
}

bool record_row_write(const RequestContext& context, const RequestTarget& target, RowEntry& row) {
  RowLockerState& state = row.lock.get_locker_state(*target.transaction);
  if (state.request_kind != RequestKind::kLock ||
      state.request_command_id != context.request.command_id()) {
    record_lock_request(context, target, row, kNoKeyUpdateLock);
  }
  state.request_kind = RequestKind::kWrite;
  return (state.request_mode == kUpdateLock ||
          (state.lockers == Lockers::kOne && !state.has_other_locker && state.mode == kUpdateLock &&
           state.subtransaction_id == state.request_subtransaction_id)) &&
         holds_mode(*target.transaction, row, kUpdateLock);
}

}  // namespace tessera
