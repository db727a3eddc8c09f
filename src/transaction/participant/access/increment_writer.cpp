#include "transaction/participant/access/increment_writer.h"

#include "common/check.h"
#include "common/exclusive_increments.h"
#include "transaction/participant/access/row_history.h"
#include "transaction/participant/access/row_lockers.h"
#include "transaction/participant/spill/spill_writer.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Bounds the memory behind a prepared increment whose home shard is unavailable.
constexpr size_t kMaxUnmergedIncrementCount = size_t{1} << 16;

size_t sum_value_sizes(const Row& row) {
  size_t byte_count = 0;
  for (const Value& value : row) byte_count += value.get_memory_size();
  return byte_count;
}

// Returns whether it has locked the row exclusively, which no transaction had locked for a change.
Task<bool> try_lock_free_row(Locker& locker, const RequestTarget& target, RowIdView row_id) {
  const RowTable& rows = target.primary->get_locks().get_rows();
  if (!target.primary->get_spills().is_empty())
    co_await locker.wait_for_spilled_locks(target, row_id, {kEscrowLock});
  // The transaction can have loaded the row from its own spill.
  if (const auto row = rows.find(row_id);
      row != rows.end() &&
      (row->second.lock.is_held_by(*target.transaction) ||
       row->second.lock.find_holder(get_conflicting_modes(kNoKeyUpdateLock)) != nullptr)) {
    co_return false;
  }
  co_return co_await locker.acquire_row_lock(target, row_id.first, row_id.second,
                                             {kNoKeyUpdateLock, LockWaitPolicy::kSkipLocked}) !=
      nullptr;
}

// Whether the row that the statement has read no longer has its key, which another row can have.
Task<bool> has_row_ended(RequestContext& context, const RequestTarget& target, HistoryQuery query) {
  co_return (co_await read_row_history(context, target, query)).end_timestamp != 0;
}

// An attempt without a scan is repeated after the scan, and only that one counts.
IncrementAction choose_exclusive_lock(const IncrementedRow& request, ExclusiveReason reason) {
  if (request.is_scanned) count_exclusive_increment(reason);
  return IncrementAction::kLockExclusively;
}

}  // namespace

Task<IncrementAction> IncrementWriter::increment_row(const IncrementedRow& request,
                                                     IncrementCallback decide_increment) {
  // An increment has no write history, by which change feeds would order it after DDL.
  if (context_.request.locking().definition_count() != 0)
    co_return choose_exclusive_lock(request, ExclusiveReason::kDefinitionChange);
  const RequestTarget& target = context_.get_target(request.shard_id);
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const RowIdView row_id(request.relation_id, request.key);
  // Another part of a statement that has a snapshot must agree with this one on the row.
  if (!request.is_scanned && !request.is_speculative &&
      (context_.get_snapshot() != 0 || context_.is_repeatable_read())) {
    co_return IncrementAction::kWait;
  }
  if (is_memory_exhausted(context_.environment, transaction)) {
    if (const auto action = co_await increment_without_memory(target, request, decide_increment)) {
      co_return *action == IncrementAction::kApply
          ? *action
          : choose_exclusive_lock(request, ExclusiveReason::kMemory);
    }
  }
  const AnyLockPolicy policy{
      kEscrowLock, request.is_scanned ? LockWaitPolicy::kWait : LockWaitPolicy::kSkipLocked};
  if (!target.primary->get_spills().is_empty()) {
    // Even SKIP LOCKED waits for some spilled locks.
    if (!request.is_scanned) co_return IncrementAction::kWait;
    co_await locker_.wait_for_spilled_locks(target, row_id, policy);
  }
  const auto row = locks.open_row(request.relation_id, request.key);
  RowEntry& entry = row->second;
  const LockModes held_modes = entry.lock.get_modes(transaction);
  // An earlier statement has already excluded the increments of other transactions.
  if (request.is_speculative && (held_modes & get_conflicting_modes(kEscrowLock)) != 0)
    co_return IncrementAction::kLockExclusively;
  // A lock probe can find the lock between its grant and the resumption of this request.
  const bool opens_window = request.is_speculative && (held_modes & get_mode_bit(kEscrowLock)) == 0;
  const bool had_speculative_locks = transaction.requests.has_speculative_locks;
  const Lock* const lock = &entry.lock;
  if (opens_window) transaction.requests.add_speculative_lock(*lock);

  const auto record_lock = [&] { transaction.locks.rows.push_back(row); };
  IncrementAction action = IncrementAction::kWait;
  if (co_await locker_.acquire_lock(target, entry.lock, &row->first, policy, record_lock))
    action = co_await increment_locked_row(target, row, held_modes, request, decide_increment);
  if (opens_window && action != IncrementAction::kApply) {
    auto& speculative_locks = transaction.requests.speculative_locks;
    if (!speculative_locks.empty() && speculative_locks.back() == lock)
      speculative_locks.pop_back();
    transaction.requests.has_speculative_locks = had_speculative_locks;
  }
  co_return action;
}

Task<std::optional<IncrementAction>> IncrementWriter::increment_without_memory(
    const RequestTarget& target, const IncrementedRow& request,
    IncrementCallback decide_increment) {
  if (request.is_speculative) co_return IncrementAction::kLockExclusively;
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const RelationId relation_id = request.relation_id;
  const std::string_view key = request.key;
  if (locks.is_row_held_by(transaction, {relation_id, key})) co_return std::nullopt;
  if (!context_.is_repeatable_read()) co_return IncrementAction::kLockExclusively;
  if (!co_await try_lock_free_row(locker_, target, {relation_id, key})) co_return std::nullopt;
  const RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
  if (!newest.value || newest.commit_timestamp <= context_.get_snapshot())
    co_return IncrementAction::kLockExclusively;
  // SERIALIZABLE relies on an exclusively locked row being unchanged.
  if (!context_.request.reports_reads()) {
    const HistoryQuery query{{relation_id, key}, context_.get_snapshot()};
    if (can_have_history(target, query) && co_await has_row_ended(context_, target, query))
      co_return IncrementAction::kLockExclusively;
    const RowVersion seen =
        co_await context_.read_version(target, relation_id, key, context_.get_snapshot());
    if (!seen.value) co_return IncrementAction::kLockExclusively;
    co_return write_increment(target, locks.open_row(relation_id, key), *newest.value, *seen.value,
                              request.missing_values, decide_increment);
  }
  // The lock then gives 40001, which a client retries, instead of 53200 for the increment.
  if (transaction.memory_charge.is_near_limit()) co_return IncrementAction::kLockExclusively;
  locks.release_row_lock(transaction, locks.open_row(relation_id, key));
  co_return std::nullopt;
}

IncrementAction IncrementWriter::write_increment(const RequestTarget& target,
                                                 RowTable::iterator row, std::string_view value,
                                                 std::string_view snapshot_value,
                                                 const Row& missing_values,
                                                 IncrementCallback decide_increment) {
  const Row current = decode_row(value);
  EscrowOutcomes outcomes{current, current, current, /*is_snapshot_retained=*/true};
  Increment increment;
  SpeculationClaim claim;
  if (decide_increment(outcomes, increment, claim) != IncrementAction::kApply)
    return IncrementAction::kLockExclusively;
  EscrowRow escrow(current);
  escrow.set_missing_values(missing_values);
  writer_.write_incremented_row(target, row, escrow.add_to_version(value, increment),
                                escrow.add_to_version(snapshot_value, increment));
  return IncrementAction::kApply;
}

Task<> IncrementWriter::load_escrow_row(const RequestTarget& target, RowTable::iterator row,
                                        const IncrementedRow& request) {
  RowEntry& entry = row->second;
  if (!entry.provisional_versions.empty())
    co_await provisional_.wait_for_provisional_versions(target, entry);
  if (entry.escrow) co_return;
  // Without an EscrowRow no increment is pending, so the store has every committed one.
  const RowVersion newest =
      co_await context_.read_newest_version(target, request.relation_id, request.key);
  if (entry.escrow || !newest.value) co_return;
  Row values(request.column_count);
  decode_all_columns(*newest.value, values, request.missing_values);
  entry.escrow = std::make_unique<EscrowRow>(values);
}

// One undecided increment at a time drains the row: it waits for kNoKeyUpdateLock, under which it
// is certainly decided, and then exchanges that lock for kEscrowLock. It leaves the queue sooner if
// the end of a pending increment decides it. The others wait behind it for kEscrowLock, so that
// they are all evaluated again after that one drain.
Task<IncrementAction> IncrementWriter::increment_locked_row(const RequestTarget& target,
                                                            RowTable::iterator row,
                                                            LockModes held_modes,
                                                            const IncrementedRow& request,
                                                            IncrementCallback decide_increment) {
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  RowEntry& entry = row->second;
  if (entry.is_writer(transaction)) {
    if (entry.writes.empty() || !context_.is_repeatable_read())
      co_return IncrementAction::kLockExclusively;
    const RowEntry::Write& write = entry.writes.back();
    if (!write.value || !write.snapshot_value || write.command_id >= context_.request.command_id())
      co_return IncrementAction::kLockExclusively;
    co_return write_increment(target, row, *write.value, *write.snapshot_value,
                              request.missing_values, decide_increment);
  }
  const bool has_own_increment = (held_modes & get_mode_bit(kEscrowLock)) != 0;
  // Two interactive transactions that waited for each other's claims would get 40P01, so the
  // coordinator revalidates instead.
  const bool must_revalidate = request.is_speculative && has_own_increment &&
                               !context_.request.locking().has_hidden_increments();
  const HistoryQuery query{{request.relation_id, request.key}, context_.get_snapshot()};
  const auto is_decided = [&] {
    return entry.escrow &&
           decide_row(target, row, request, decide_increment).action != IncrementAction::kWait;
  };
  for (bool has_overtaken = false;;) {
    // The other increments name a key, and act like a statement that has started just now.
    const bool has_ended = !request.is_speculative && request.is_scanned &&
                           can_have_history(target, query) &&
                           co_await has_row_ended(context_, target, query);
    co_await load_escrow_row(target, row, request);
    const bool has_drained = entry.is_writer(transaction);
    const Decision decision =
        has_ended ? Decision() : decide_row(target, row, request, decide_increment);
    if (decision.action == IncrementAction::kApply) {
      if (has_drained)
        entry.lock.downgrade_lock(transaction, held_modes | get_mode_bit(kEscrowLock));
      buffer_increment(target, row, request, decision);
      if ((held_modes & ~get_mode_bit(kEscrowLock)) != 0) record_row_write(context_, target, entry);
      co_return decision.action;
    }
    // Two statements that kept an unused escrow lock and then upgraded it would deadlock.
    locks.restore_row_lock(transaction, row, held_modes);
    if (decision.error) std::rethrow_exception(decision.error);
    if (decision.action == IncrementAction::kLockExclusively) {
      const auto reason = context_.is_repeatable_read() ? ExclusiveReason::kIsolationLevel
                                                        : ExclusiveReason::kValue;
      co_return choose_exclusive_lock(request, has_ended ? ExclusiveReason::kChangedRow : reason);
    }
    if (decision.action == IncrementAction::kSkip || !request.is_scanned) co_return decision.action;
    // Only the increment of a revalidating transaction outlasts a drain.
    if (must_revalidate || has_drained)
      co_return choose_exclusive_lock(request, ExclusiveReason::kOrderDependence);
    // Another transaction's lock has kept `entry` alive. A request that has overtaken is in a
    // cycle, which the deadlock detector resolves only if it waits for the holders themselves.
    const bool drains = has_own_increment || has_overtaken || !entry.lock.has_draining_waiter();
    has_overtaken = co_await locker_.requeue_increment(
        target, row, drains ? kNoKeyUpdateLock : kEscrowLock, is_decided);
  }
}

IncrementWriter::Decision IncrementWriter::decide_row(const RequestTarget& target,
                                                      RowTable::iterator row,
                                                      const IncrementedRow& request,
                                                      IncrementCallback decide_increment) {
  using enum IncrementAction;
  const TransactionId id = target.transaction->id;
  const EscrowRow* escrow = row->second.escrow.get();
  if (escrow == nullptr) return {request.is_speculative ? kSkip : kLockExclusively};
  if (escrow->is_incremented_since(id, context_.request.command_id())) return {kLockExclusively};
  const bool has_other_increment = escrow->has_other_increment(id);
  // Locks are not released in the order of the commit timestamps, so no snapshot need have the
  // committed row while other increments are pending. A failure on it proves nothing.
  const bool defers_failure =
      !request.is_scanned || (request.is_speculative && has_other_increment);
  EscrowOutcomes outcomes{.is_snapshot_retained = context_.is_repeatable_read()};
  outcomes.current = escrow->compute_outcomes(id, outcomes.lowest, outcomes.highest);
  Decision decision;
  try {
    decision.action = decide_increment(outcomes, decision.increment, decision.claim);
  } catch (const SqlError&) {
    if (defers_failure) return {kWait};
    // The error reveals a value that can be newer than the snapshot, and that no validation covers.
    // Under the exclusive lock, SERIALIZABLE gets either the snapshot's error or 40001.
    if (context_.request.reports_reads()) return {kLockExclusively};
    return {.action = kSkip, .error = std::current_exception()};
  }
  if (decision.action == kSkip && defers_failure) return {kWait};
  if (decision.action == kApply) {
    decision.row_size = request.key.size() + sum_value_sizes(outcomes.current) +
                        sum_value_sizes(decision.increment) -
                        decision.increment.size() * sizeof(Value);
    // The logged row and the transaction's total can each be as large as the bounds.
    if (decision.row_size + sum_value_sizes(outcomes.lowest) + sum_value_sizes(outcomes.highest) >
        kMaxRowSize / 2) {
      return {kLockExclusively};
    }
    decision.action = admit_increment(target, row, decision);
  }
  if (decision.action == kWait && !has_other_increment) return {kLockExclusively};
  return decision;
}

IncrementAction IncrementWriter::admit_increment(const RequestTarget& target,
                                                 RowTable::iterator row, const Decision& decision) {
  const auto& [relation_id, key] = row->first;
  if (target.primary->get_state().get_increments().count_unmerged_increments(relation_id, key) >=
      kMaxUnmergedIncrementCount) {
    return IncrementAction::kWait;
  }
  RowEntry& entry = row->second;
  const TransactionId id = target.transaction->id;
  const std::optional<RowBounds> bounds = entry.escrow->compute_bounds(id, decision.increment);
  if (!bounds) return IncrementAction::kLockExclusively;
  return !entry.claims || entry.claims->admits_claim(id, decision.claim, *bounds)
             ? IncrementAction::kApply
             : IncrementAction::kWait;
}

void IncrementWriter::buffer_increment(const RequestTarget& target, RowTable::iterator row,
                                       const IncrementedRow& request, const Decision& decision) {
  ShardTransaction& transaction = *target.transaction;
  RowEntry& entry = row->second;
  const uint32_t command_id = context_.request.command_id();
  RequestContext::check_disk_space(target, request.relation_id);
  // The log and the IncrementMerger each hold a copy of the row and of the increment.
  context_.count_written_bytes(target, 2 * decision.row_size);
  TESSERA_CHECK(entry.escrow->add_pending_increment(transaction.id, command_id, decision.increment),
                "the admitted increment of transaction {} overflows", transaction.id);
  entry.escrow->set_missing_values(request.missing_values);
  if (request.is_speculative || !decision.claim.lower_margin.empty()) {
    if (!entry.claims) entry.claims = std::make_unique<ClaimSet>();
    entry.claims->add_claim(transaction.id, command_id, decision.claim, request.is_speculative,
                            *entry.escrow);
  }
  has_speculated_ |= request.is_speculative;
  if (transaction.undo_log) transaction.undo_log->changed_rows.push_back(&entry);
  transaction.writes.record_increment();
  validator_.record_increment(target, request.relation_id, request.key);
}

}  // namespace tessera
