#pragma once

#include <absl/container/flat_hash_map.h>

#include "transaction/driver/driver_session.h"
#include "transaction/messages.pb.h"

namespace tessera {

// The sessions whose current transaction has an id.
using SessionIndex = absl::flat_hash_map<TransactionId, DriverSession*>;

// Follows the transactions of one coordinator event loop to the primaries to which they have
// migrated (participant/migration/README.md).
class TransactionAdopter {
 public:
  TransactionAdopter(DriverContext& context, const SessionIndex& sessions);
  TransactionAdopter(const TransactionAdopter&) = delete;
  TransactionAdopter& operator=(const TransactionAdopter&) = delete;
  ~TransactionAdopter() = default;

 private:
  void handle_map_change();
  Task<> adopt_transactions(proto::AdoptRequest request);

  DriverContext& context_;
  const SessionIndex& sessions_;
  // The last epoch of each shard whose primary has been asked.
  absl::flat_hash_map<ShardId, Epoch> requested_epochs_;
};

// Aborts transaction `id` on the current primary of `shard_id`, to which it can have migrated. It
// counts in `aborts` meanwhile.
Task<> forward_abort(DriverContext& context, TransactionId id, ShardId shard_id,
                     std::shared_ptr<PendingAborts> aborts);
// The same after the former primary has reported the migration.
Task<> abort_migrating_transaction(DriverContext& context, TransactionId id, ShardId shard_id,
                                   std::shared_ptr<PendingAborts> aborts);

}  // namespace tessera
