#pragma once

#include <memory>
#include <string>

#include "metadata/cluster_map.h"
#include "metadata/map_history.h"
#include "metadata/membership.pb.h"
#include "rpc/rpc_node.h"

namespace tessera {

// A paused worker can have been abandoned, and restored metadata does not show that. This class
// detects such a pause, and looks for evidence against an abandonment. See "Outdated metadata" in
// docs/internals/replication.md.
class PauseMonitor {
 public:
  explicit PauseMonitor(RpcNode& rpc_node) : rpc_node_(rpc_node), loop_(rpc_node.get_loop()) {}

  // Call it at least once per heartbeat interval, with the worker's current map.
  void detect_pause(const std::shared_ptr<const ClusterMap>& map);
  // A leader with a confirmed shard has accepted the heartbeat that was sent at `request_time`.
  void record_confirmation(const std::string& leader_address, TimePoint request_time);
  // Asks other processes whether `worker` is abandoned, if that is in doubt. `history` is that of
  // the worker's current map.
  void request_evidence(const proto::ClusterNodeRecord& worker, const MapHistory& history);

  // Returns null unless the worker can have been abandoned.
  [[nodiscard]] const ClusterMap* get_map_before_pause() const { return map_before_pause_.get(); }
  // Returns the highest `request_time` of record_confirmation, or TimePoint::min().
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }

 private:
  // Applies the quorum rule of TermReports to one of the worker's shards.
  void query_replicas(proto::AbandonmentRequest request);
  void query_coordinator(const proto::AbandonmentRequest& request);
  void query_last_leader(const MapHistory& history);
  // Forgets the pauses before this call if `is_evidence` returns true for the response.
  template <typename Response, typename Request, typename Predicate>
  void send_query(const std::string& address, const Request& request, Predicate is_evidence);
  void forget_pauses_before(TimePoint time);

  RpcNode& rpc_node_;
  EventLoop& loop_;
  TimePoint check_time_;
  std::shared_ptr<const ClusterMap> map_before_pause_;
  // The start of the first pause since `map_before_pause_`, and the end of the last one.
  TimePoint pause_start_time_;
  TimePoint resumption_time_ = TimePoint::min();
  std::string leader_address_;
  TimePoint confirmation_time_ = TimePoint::min();
};

}  // namespace tessera
