#pragma once

#include <absl/container/btree_map.h>

#include "rpc/rpc_node.h"
#include "transaction/messages.pb.h"
#include "transaction/participant/shard_transaction.h"

namespace tessera {

// Edge-chasing deadlock detection for the lock waits of one worker event loop.
//
// A probe follows wait-for edges, and has found a cycle when it returns to the wait that started
// it. It then goes around again: if every wait is still the same one, all of them existed at once,
// so the deadlock is real. The member with the highest victim rank is aborted. All probes of one
// cycle choose the same member and name its wait, so exactly one transaction is aborted, or none if
// a member can overtake its blocker.
class DeadlockDetector {
 public:
  explicit DeadlockDetector(RpcNode& rpc_node);

  void add_waiter(LockWaiter& waiter);
  void remove_waiter(LockWaiter& waiter);
  void start_probe(LockWaiter& waiter);

 private:
  void handle_probe(const proto::DeadlockProbe& probe);
  void extend_path(proto::DeadlockProbe probe, LockWaiter& waiter);
  void confirm_cycle(proto::DeadlockProbe probe, LockWaiter& waiter);
  void forward_probe(proto::DeadlockProbe& probe, const ShardTransaction& blocker);

  RpcNode& rpc_node_;
  absl::btree_multimap<TransactionId, LockWaiter*> waiters_;
};

}  // namespace tessera
