#pragma once

#include <optional>
#include <vector>

#include "transaction/participant/shard_transaction.h"

namespace tessera {

class ShardParticipant;

// A restored transaction is aborted if its coordinator has not adopted it after this long.
inline constexpr Duration kAdoptionTimeout = kRpcReceiveTimeout;

// Passes the open transactions of one primary to the next one through the log (README.md).
class TransactionMigration {
 public:
  explicit TransactionMigration(ShardParticipant& primary) : primary_(primary) {}

  // Returns the start of what a migration has to wait for: of `transaction` itself if it cannot be
  // logged, or else of its oldest running request.
  [[nodiscard]] std::optional<TimePoint> find_obstacle_start(
      const ShardTransaction& transaction) const;
  // A cutover would like to migrate, so large transactions should spill.
  void record_demand();
  [[nodiscard]] bool is_in_demand() const;
  // Logs the open transactions if all of them can migrate. It can take several calls.
  void try_log_transactions();
  // Continues the transactions on this primary, once the log no longer lists them.
  void resume_transactions();
  // For a new primary.
  void restore_transactions();
  // Gives a restored transaction its coordinator's connection. Returns false if it awaits none.
  bool try_adopt_transaction(TransactionId id, ConnectionId connection_id);

  // While this is true, no locking request and no request of an open transaction may start.
  [[nodiscard]] bool is_suspended() const { return phase_ != Phase::kRunning; }
  // While this is true, another primary can restore the transactions, so they must not commit.
  [[nodiscard]] bool is_logged() const { return phase_ >= Phase::kLogged; }
  [[nodiscard]] bool is_awaiting_successor() const { return phase_ == Phase::kLogged; }
  [[nodiscard]] bool has_unadopted_member(uint64_t lock_group_id) const;

 private:
  enum class Phase : uint8_t { kRunning, kInterrupting, kLogged, kResuming };

  // Whether `transaction` could be logged once its running requests have ended, and its waiting
  // ones have been interrupted.
  [[nodiscard]] bool can_migrate(const ShardTransaction& transaction) const;
  bool try_append_entry(const std::vector<ShardTransactionPointer>& transactions);
  Task<> clear_logged_transactions();

  ShardParticipant& primary_;
  Phase phase_ = Phase::kRunning;
  TimePoint demand_expiry_time_ = TimePoint::min();
  // The restored transactions, until kAdoptionTimeout has passed.
  std::vector<ShardTransactionPointer> restored_transactions_;
};

}  // namespace tessera
