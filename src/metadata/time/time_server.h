#pragma once

#include <memory>

#include "metadata/time/time_sampler.h"
#include "metadata/time/time_term.h"

namespace tessera {

// Answers TimeRequests on the monitor loop of the worker that find_time_server names. The server
// stores nothing and needs no election: a worker has a time lease in only one term at a time, and a
// term covers no snapshot without the leases of all shards.
class TimeServer {
 public:
  // `sampler` supplies the cluster map.
  TimeServer(RpcNode& monitor_node, const TimeSampler& sampler);
  TimeServer(const TimeServer&) = delete;
  TimeServer& operator=(const TimeServer&) = delete;

 private:
  proto::TimeResponse handle_request(const proto::TimeRequest& request);
  // Returns whether the machine has been suspended since the last call.
  bool detect_suspension();
  // The new term's cluster time is at least `min_time` now.
  void start_term(Timestamp min_time);
  void notify_silent_members(TimePoint now);
  [[nodiscard]] Timestamp get_raw_time() const;

  RpcNode& rpc_node_;
  EventLoop& loop_;
  const TimeSampler& sampler_;
  // The two monotonic clocks at the last call of detect_suspension.
  TimePoint check_time_;
  TimePoint check_raw_time_;
  uint64_t clock_id_ = 0;
  Timestamp offset_ = 0;
  // The last map that `term_` has been compared with.
  std::shared_ptr<const ClusterMap> map_;
  std::unique_ptr<TimeTerm> term_;
  // Cached, because its cost grows with the number of shards.
  TimeTerm::Status status_;
  TimePoint status_time_ = TimePoint::min();
  TimePoint coordinator_request_time_ = TimePoint::min();
  TimePoint notice_time_ = TimePoint::min();
};

}  // namespace tessera
