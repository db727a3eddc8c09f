#pragma once

#include <memory>
#include <optional>

#include "metadata/cluster_view.h"
#include "metadata/time/clock_estimator.h"
#include "metadata/time/time_messages.pb.h"

namespace tessera {

// Returns the worker that serves cluster time, or null. Safety does not require that nodes agree.
const NodeInfo* find_time_server(const ClusterMap& map);

// Calls the time server, and bounds its cluster time. Use it on the monitor loop.
class TimeSampler {
 public:
  // `cluster_view` belongs to another loop, which must not be running yet.
  TimeSampler(RpcNode& monitor_node, ClusterView& cluster_view);
  TimeSampler(const TimeSampler&) = delete;
  TimeSampler& operator=(const TimeSampler&) = delete;

  // Returns nothing if the call has failed. Calls must not overlap.
  Task<std::optional<proto::TimeResponse>> call_server(const proto::TimeRequest& request);
  // Returns the bounds of the cluster time of the last response's term.
  [[nodiscard]] TimeInterval get_interval() const;
  // While this is false, the interval must not be the basis of a snapshot or a time lease.
  [[nodiscard]] bool is_rate_stable() const { return estimator_.is_rate_stable(); }
  Task<> sleep_until_next_sample();
  // Returns null before the first map.
  [[nodiscard]] const std::shared_ptr<const ClusterMap>& get_map() const { return map_; }

 private:
  RpcNode& rpc_node_;
  std::shared_ptr<const ClusterMap> map_;
  ClockEstimator estimator_;
  // As in the last response.
  uint64_t clock_id_ = 0;
  Timestamp offset_ = 0;
};

}  // namespace tessera
