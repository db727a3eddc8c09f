#pragma once

#include "metadata/time/time_server.h"
#include "replication/replica.h"

namespace tessera {

// Renews a worker's time lease from its monitor loop, for as long as the time server asks for that.
class TimeLeaseService {
 public:
  // `monitor_node` and `cluster_view` are the arguments of TimeSampler.
  TimeLeaseService(Runtime& runtime, RpcNode& monitor_node, ClusterView& cluster_view,
                   ReplicationService& replication);

 private:
  Task<> poll_server();
  // Returns the next report to the time server, after renewing the lease if `is_requested`.
  Task<proto::TimeLeaseReport> renew_lease(bool is_requested);
  // Returns the combined reports of all event loops.
  Task<proto::TimeLeaseReport> update_loops(TimeLeaseUpdate update);

  Runtime& runtime_;
  EventLoop& monitor_loop_;
  ReplicationService& replication_;
  TimeSampler sampler_;
  TimeServer server_;
  bool is_polling_ = false;
  // The term of the last response, or 0 while `lease_` is of another one and has not expired.
  uint64_t term_ = 0;
  TimeLease lease_;
  // Of the running call of update_loops.
  proto::TimeLeaseReport report_;
  size_t pending_loop_count_ = 0;
  WaitQueue loops_updated_;
};

}  // namespace tessera
