#include "transaction/participant/spill/spill_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "transaction/participant/spill/row_eviction.h"

namespace tessera {
namespace {

// Less memory is not worth a log entry.
constexpr size_t kMinSpilledSize = size_t{16} << 10;
// Once a transaction has spilled, little stays in memory, so that its commit is short.
constexpr size_t kRepeatedSpillSize = size_t{4} << 20;
constexpr size_t kMaxUnappliedSize = size_t{2} << 20;

size_t get_growth(const ShardTransaction& transaction) {
  const size_t size = transaction.get_memory_size();
  return transaction.spill ? size - std::min(size, transaction.spill->kept_memory_size) : size;
}

// An eviction logs all writes of a row, and the row's next lock loads them. To keep that work
// linear, hot rows stay in memory until the transaction has grown by a share of their size, unless
// an eviction is needed to avoid 53200.
bool should_keep_hot_rows(const ShardTransaction& transaction) {
  const TransactionSpill* spill = transaction.spill.get();
  return spill != nullptr && get_growth(transaction) < spill->hot_memory_size / 4 &&
         (spill->resident_rows.size() <= 1 || !transaction.memory_charge.is_near_limit());
}

using Evictions = std::deque<std::pair<const RequestTarget*, RowEviction>>;

// Releases the rows of all but the last `kept_count` evictions, and removes them.
Task<> finish_evictions(EventLoop& loop, Evictions& evictions, size_t kept_count) {
  for (; evictions.size() > kept_count; evictions.pop_front()) {
    auto& [target, eviction] = evictions.front();
    co_await target->primary->wait_until_applied(eviction.get_last_index());
    while (target->transaction->commit.is_active() && !eviction.release_rows())
      co_await loop.yield_to_foreground();
  }
}

}  // namespace

bool is_memory_exhausted(const ShardEnvironment& environment, const ShardTransaction& transaction) {
  const size_t size = transaction.get_memory_size();
  return size > environment.spill_options.shard_memory_size ||
         (size > kMinSpilledSize && transaction.memory_charge.is_excessive());
}

SpillGate* SpillWriter::find_closed_gate() const {
  for (const RequestTarget& target : context_.get_targets()) {
    if (target.transaction && target.transaction->spill_gate.is_closed)
      return &target.transaction->spill_gate;
  }
  return nullptr;
}

bool SpillWriter::try_enter_gates() {
  if (find_closed_gate() != nullptr) return false;
  for (const RequestTarget& target : context_.get_targets()) {
    if (target.transaction) ++target.transaction->spill_gate.user_count;
  }
  has_entered_ = true;
  return true;
}

Task<> SpillWriter::enter_gates() {
  while (!try_enter_gates()) {
    co_await context_.wait_on_queue(find_closed_gate()->changed);
    context_.check_target(context_.get_targets().front());
  }
}

void SpillWriter::leave_gates() {
  if (!std::exchange(has_entered_, false)) return;
  for (const RequestTarget& target : context_.get_targets()) {
    if (!target.transaction) continue;
    SpillGate& gate = target.transaction->spill_gate;
    if (--gate.user_count == 0 && gate.is_closed) gate.changed.notify_all();
  }
}

bool SpillWriter::is_spill_due(const RequestTarget& target) const {
  if (!context_.request.has_locking()) return false;
  const ShardTransaction& transaction = *target.transaction;
  if (should_keep_hot_rows(transaction)) return false;
  // A lock of a spilled row loads all of its values. A single row would soon be loaded again.
  if (const auto& spill = transaction.spill; spill && spill->resident_rows.size() > 1 &&
                                             spill->loaded_memory_size > kRepeatedSpillSize &&
                                             transaction.memory_charge.is_excessive())
    return true;
  const size_t growth = get_growth(transaction);
  // An eviction also visits the rows that cannot leave, so it must free a share of all.
  if (growth < transaction.locks.rows.size() * ShardTransaction::kRowOverhead / 8) return false;
  const SpillOptions& options = context_.environment.spill_options;
  return growth > options.shard_memory_size ||
         (growth > std::max(options.migration_memory_size / 2, kMinSpilledSize) &&
          target.primary->get_migration().is_in_demand()) ||
         (growth > kMinSpilledSize && (transaction.memory_charge.is_excessive() ||
                                       (transaction.spill && growth > kRepeatedSpillSize)));
}

bool SpillWriter::should_spill() const {
  if (!context_.request.has_locking() && context_.request.prior_request_counts().empty())
    return false;
  return std::ranges::any_of(context_.get_targets(), [this](const RequestTarget& target) {
    return target.transaction && (target.transaction->spill_gate.is_closed || is_spill_due(target));
  });
}

// The shards that the request has finished spill together with the one that is due.
SpillWriter::Targets SpillWriter::select_targets() const {
  const auto is_due = [this](const RequestTarget& target) { return is_spill_due(target); };
  Targets targets;
  if (std::ranges::none_of(context_.get_targets(), is_due)) return targets;
  for (const RequestTarget& target : context_.get_targets()) {
    if (is_due(target) || get_growth(*target.transaction) > kMinSpilledSize)
      targets.push_back(&target);
  }
  return targets;
}

Task<> SpillWriter::spill_rows() {
  leave_gates();
  co_await enter_gates();
  const Targets targets = select_targets();
  if (targets.empty()) co_return;
  leave_gates();
  {
    for (const RequestTarget* target : targets) target->transaction->spill_gate.is_closed = true;
    const absl::Cleanup open_gates = [&] {
      for (const RequestTarget* target : targets) {
        target->transaction->spill_gate.is_closed = false;
        target->transaction->spill_gate.changed.notify_all();
      }
    };
    for (const RequestTarget* target : targets) {
      SpillGate& gate = target->transaction->spill_gate;
      while (gate.user_count > 0) {
        context_.check_target(*target);
        co_await context_.wait_on_queue(gate.changed);
      }
    }
    co_await evict_rows(targets);
  }
  // A charge can also grow and fail, which must not interrupt the evictions.
  for (const RequestTarget* target : targets) {
    context_.check_target(*target);
    target->transaction->charge_memory(context_.environment.store.get_transaction_memory());
  }
  co_await enter_gates();
}

// A cancellation does not interrupt it, because the transaction can continue after a rollback to a
// savepoint, and must then know which rows its spill has.
Task<> SpillWriter::evict_rows(const Targets& targets) {
  EventLoop& loop = context_.environment.loop;
  Evictions evictions;
  size_t unapplied_size = 0;
  for (const RequestTarget* target_pointer : targets) {
    const RequestTarget& target = *target_pointer;
    const CommitState& commit = target.transaction->commit;
    co_await pace_entries(target);
    if (!commit.is_active()) break;
    RowEviction& eviction =
        evictions.emplace_back(&target, RowEviction(*target.primary, *target.transaction)).second;
    while (commit.is_active()) {
      const size_t byte_count = eviction.append_batch();
      if (byte_count == 0) break;
      unapplied_size += byte_count;
      if (unapplied_size > kMaxUnappliedSize) {
        unapplied_size = 0;
        co_await finish_evictions(loop, evictions, /*kept_count=*/1);
        co_await target.primary->wait_until_applied(eviction.get_last_index());
      }
      co_await loop.yield_to_foreground();
      co_await pace_entries(target);
    }
  }
  co_await finish_evictions(loop, evictions, /*kept_count=*/0);
}

Task<> SpillWriter::pace_entries(const RequestTarget& target) {
  ShardEnvironment& environment = context_.environment;
  const auto can_wait = [&] {
    return target.transaction->commit.is_active() && !context_.is_canceled();
  };
  if (can_wait() && target.primary->get_write_delay() > Duration::zero()) {
    co_await environment.loop.sleep_for(target.primary->reserve_write_slot());
  }
  while (can_wait() && environment.store.has_write_backlog()) {
    co_await environment.loop.sleep_for(kOverloadPollInterval);
  }
}

}  // namespace tessera
