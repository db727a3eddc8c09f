#include "transaction/participant/migration/transaction_migration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "transaction/participant/access/request_context.h"
#include "transaction/participant/migration/transaction_codec.h"

namespace tessera {
namespace {

// No connection has this id. With 0, a status request would abort the transaction.
constexpr ConnectionId kUnadoptedConnectionId = std::numeric_limits<ConnectionId>::max();
// The sum of ShardTransaction::get_memory_size, and the size of the log entry.
constexpr size_t kMaxTotalMemorySize = size_t{32} << 20;
constexpr size_t kMaxEntrySize = size_t{8} << 20;
// Covers the time in which a large write keeps the target from being current.
constexpr Duration kDemandDuration = 10s;

bool is_unadopted(const ShardTransaction& transaction) {
  return transaction.connection_id == kUnadoptedConnectionId && !transaction.commit.has_ended();
}

// A watch changes nothing, and ends when the primary stops.
bool is_watch(const RequestContext* context) { return context->request.has_watch_transaction(); }

}  // namespace

bool TransactionMigration::can_migrate(const ShardTransaction& transaction) const {
  return !is_unadopted(transaction) && !primary_.get_change_trackers().contains(transaction.id) &&
         std::ranges::all_of(transaction.requests.contexts,
                             [](const RequestContext* context) {
                               return is_watch(context) || !context->is_waiting() ||
                                      context->is_interruptible();
                             }) &&
         transaction.get_memory_size() <
             primary_.get_environment().spill_options.migration_memory_size &&
         is_encodable(transaction);
}

std::optional<TimePoint> TransactionMigration::find_obstacle_start(
    const ShardTransaction& transaction) const {
  if (!can_migrate(transaction)) return transaction.start_time;
  for (const RequestContext* context : transaction.requests.contexts) {
    if (!is_watch(context) && !context->is_waiting()) return context->get_start_time();
  }
  return std::nullopt;
}

void TransactionMigration::record_demand() {
  demand_expiry_time_ = primary_.get_environment().loop.get_time() + kDemandDuration;
}

bool TransactionMigration::is_in_demand() const {
  return primary_.get_environment().loop.get_time() < demand_expiry_time_;
}

void TransactionMigration::try_log_transactions() {
  if (is_logged()) return;
  phase_ = Phase::kRunning;
  std::vector<ShardTransactionPointer> transactions;
  size_t memory_size = 0;
  for (const auto& [id, transaction] : primary_.get_locks().get_transactions()) {
    if (primary_.is_in_doubt(*transaction)) continue;
    memory_size += transaction->get_memory_size();
    if (memory_size > kMaxTotalMemorySize || !can_migrate(*transaction)) return;
    transactions.push_back(transaction);
  }
  for (const ShardTransactionPointer& transaction : transactions) {
    for (RequestContext* context : transaction->requests.contexts) {
      if (is_watch(context)) continue;
      if (context->is_waiting()) context->interrupt_wait();
      phase_ = Phase::kInterrupting;
    }
  }
  if (phase_ == Phase::kRunning && !transactions.empty() && try_append_entry(transactions))
    phase_ = Phase::kLogged;
}

bool TransactionMigration::try_append_entry(
    const std::vector<ShardTransactionPointer>& transactions) {
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::MIGRATE);
  for (const ShardTransactionPointer& transaction : transactions) {
    proto::MigratedTransaction& saved = *entry.add_migrated_transactions();
    if (!try_encode_transaction(*transaction, saved) ||
        !primary_.get_loaders().try_save_loader(saved)) {
      return false;
    }
  }
  if (entry.ByteSizeLong() > kMaxEntrySize) return false;
  primary_.append_entry(entry);
  return true;
}

void TransactionMigration::resume_transactions() {
  if (phase_ == Phase::kInterrupting) phase_ = Phase::kRunning;
  if (phase_ != Phase::kLogged) return;
  phase_ = Phase::kResuming;
  primary_.get_environment().loop.spawn_task(clear_logged_transactions());
}

void TransactionMigration::restore_transactions() {
  const auto& saved_transactions = primary_.get_state().get_migrated_transactions();
  if (saved_transactions.empty()) return;
  spdlog::info("shard {} continues {} open transactions of its previous primary",
               primary_.get_shard_id(), saved_transactions.size());
  LockTable& locks = primary_.get_locks();
  for (const proto::MigratedTransaction& saved : saved_transactions) {
    // The previous primary has aborted the transaction since.
    if (saved.has_spill() && primary_.get_spills().find_spill(saved.spill().id()) == nullptr)
      continue;
    restore_transaction(saved, kUnadoptedConnectionId, primary_.get_environment().loop.get_time(),
                        locks);
    restored_transactions_.push_back(locks.find_transaction(saved.transaction_id()));
  }
  phase_ = Phase::kLogged;
  resume_transactions();
}

Task<> TransactionMigration::clear_logged_transactions() {
  const auto self = primary_.shared_from_this();
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::MIGRATE);
  co_await primary_.wait_until_applied(primary_.append_entry(entry));
  if (primary_.is_stopped()) co_return;
  phase_ = Phase::kRunning;
  if (restored_transactions_.empty()) co_return;
  co_await primary_.get_environment().loop.sleep_for(kAdoptionTimeout);
  for (const ShardTransactionPointer& transaction : std::exchange(restored_transactions_, {})) {
    if (is_unadopted(*transaction)) primary_.disconnect_transaction(*transaction);
  }
}

bool TransactionMigration::try_adopt_transaction(TransactionId id, ConnectionId connection_id) {
  const ShardTransactionPointer transaction = primary_.get_locks().find_transaction(id);
  if (!transaction || !is_unadopted(*transaction)) return false;
  transaction->connection_id = connection_id;
  return true;
}

bool TransactionMigration::has_unadopted_member(uint64_t lock_group_id) const {
  return lock_group_id != 0 &&
         std::ranges::any_of(restored_transactions_, [&](const auto& transaction) {
           return transaction->locks.group_id == lock_group_id && is_unadopted(*transaction);
         });
}

}  // namespace tessera
