#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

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
//
// A wait with many blockers, such as that of DDL on a busy table, would multiply the probes of all
// its own waiters. It therefore extends only the probes that began at such a wait, and answers any
// other with one of its own, which finds the same cycles. These paced probes share one rate limit.
// Of those that reach a wait, only the longest continues. It can have begun outside the cycle, so a
// paced probe finds the cycle at whichever member it reaches again.
class DeadlockDetector {
 public:
  explicit DeadlockDetector(RpcNode& rpc_node);
  DeadlockDetector(const DeadlockDetector&) = delete;
  DeadlockDetector& operator=(const DeadlockDetector&) = delete;
  ~DeadlockDetector();

  void add_waiter(LockWaiter& waiter);
  void remove_waiter(LockWaiter& waiter);
  void start_probe(LockWaiter& waiter);
  RpcNode& get_rpc_node() { return rpc_node_; }

 private:
  // A wait has at most one queued probe of its own, and one of another wait.
  struct PacedProbeKey {
    TransactionId transaction_id;
    uint64_t wait_id;
    bool is_own;
    auto operator<=>(const PacedProbeKey&) const = default;
  };

  void handle_probe(const proto::DeadlockProbe& probe);
  void extend_path(proto::DeadlockProbe probe, LockWaiter& waiter);
  void send_to_blockers(proto::DeadlockProbe probe, const LockWaiter& waiter,
                        const TransactionList& blockers);
  void enqueue_paced_probe(proto::DeadlockProbe probe, const LockWaiter& waiter);
  void send_paced_probes();
  void confirm_cycle(proto::DeadlockProbe probe, LockWaiter& waiter);
  void forward_probe(proto::DeadlockProbe& probe, const ShardTransaction& blocker);

  RpcNode& rpc_node_;
  absl::btree_multimap<TransactionId, LockWaiter*> waiters_;
  std::map<PacedProbeKey, proto::DeadlockProbe> paced_probes_;
  // The keys of `paced_probes_`, oldest first.
  std::deque<PacedProbeKey> paced_order_;
  // Runs until the last paced probe has used up its share of the rate.
  TimerId pacing_timer_id_ = 0;
};

}  // namespace tessera
