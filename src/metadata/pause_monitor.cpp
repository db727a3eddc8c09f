#include "metadata/pause_monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/heartbeat.h"

namespace tessera {
namespace {

// The 3 s of silence that an abandonment requires, less a heartbeat interval and the clock drift.
constexpr Duration kMinAbandonablePause = 2500ms;
// A coordinator or controller can have been paused with the worker. Its answer counts only if an
// operator is unlikely to have abandoned workers and then lost the other nodes within the pause.
constexpr Duration kMaxSharedPause = 60s;
constexpr Duration kQueryTimeout = 2s;

}  // namespace

void PauseMonitor::detect_pause(const std::shared_ptr<const ClusterMap>& map) {
  const TimePoint now = loop_.get_time();
  const TimePoint previous_time = std::exchange(check_time_, now);
  if (map->shards.empty() || now - previous_time < kMinAbandonablePause) return;
  resumption_time_ = now;
  if (map_before_pause_ != nullptr) return;
  map_before_pause_ = map;
  pause_start_time_ = previous_time;
}

void PauseMonitor::record_confirmation(const std::string& leader_address, TimePoint request_time) {
  if (request_time < confirmation_time_) return;
  leader_address_ = leader_address;
  confirmation_time_ = request_time;
  forget_pauses_before(request_time);
}

void PauseMonitor::forget_pauses_before(TimePoint time) {
  if (time >= resumption_time_) map_before_pause_.reset();
}

void PauseMonitor::request_evidence(const proto::ClusterNodeRecord& worker,
                                    const MapHistory& history) {
  if (map_before_pause_ == nullptr) return;
  proto::AbandonmentRequest request;
  request.set_node_id(worker.id());
  request.set_incarnation(worker.incarnation());
  query_replicas(request);
  if (resumption_time_ - pause_start_time_ > kMaxSharedPause) return;
  query_coordinator(request);
  query_last_leader(history);
}

template <typename Response, typename Request, typename Predicate>
void PauseMonitor::send_query(const std::string& address, const Request& request,
                              Predicate is_evidence) {
  rpc_node_.get_peer(address, kHeartbeatLoopIndex)
      .template start_call<Response>(
          request, kQueryTimeout,
          [this, is_evidence = std::move(is_evidence),
           request_time = loop_.get_time()](const RpcResult<Response>& result) {
            if (result.status == RpcStatus::kOk && is_evidence(result.response))
              forget_pauses_before(request_time);
          });
}

void PauseMonitor::query_replicas(proto::AbandonmentRequest request) {
  const ClusterMap& map = *map_before_pause_;
  std::vector<ShardId> shard_ids;
  for (ShardId id = 0; id < map.shards.size(); ++id) {
    const ShardPlacement& shard = map.shards[id];
    if (!shard.is_epoch_unverified && std::ranges::count(shard.replicas, request.node_id()) > 0)
      shard_ids.push_back(id);
  }
  if (shard_ids.empty()) return;
  request.set_shard_id(shard_ids[loop_.generate_random() % shard_ids.size()]);
  const auto& replicas = map.shards[request.shard_id()].replicas;
  struct Quorum {
    size_t vote_count = 1;
    bool has_unpaused_worker = false;
  };
  const auto add_vote = [quorum = std::make_shared<Quorum>(), replica_count = replicas.size()](
                            const proto::AbandonmentResponse& response) {
    if (!response.is_member() || !response.is_epoch_verified()) return false;
    ++quorum->vote_count;
    quorum->has_unpaused_worker |= !response.has_resumed();
    return quorum->vote_count == replica_count ||
           (quorum->has_unpaused_worker && 2 * quorum->vote_count > replica_count);
  };
  for (const NodeId id : replicas) {
    if (id != request.node_id())
      send_query<proto::AbandonmentResponse>(map.nodes.at(id).rpc_address, request, add_vote);
  }
}

void PauseMonitor::query_coordinator(const proto::AbandonmentRequest& request) {
  std::vector<const NodeInfo*> coordinators;
  for (const auto& [id, node] : map_before_pause_->nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive) coordinators.push_back(&node);
  }
  if (coordinators.empty()) return;
  send_query<proto::AbandonmentResponse>(
      coordinators[loop_.generate_random() % coordinators.size()]->rpc_address, request,
      [this](const proto::AbandonmentResponse& response) {
        const Duration registration_age(response.registration_age_nanoseconds());
        return response.is_member() && registration_age > loop_.get_time() - pause_start_time_;
      });
}

void PauseMonitor::query_last_leader(const MapHistory& history) {
  if (leader_address_.empty()) return;
  send_query<proto::ConfirmationResponse>(
      leader_address_, proto::LeadershipHistoryRequest(),
      [this, history,
       start_time = confirmation_time_](const proto::ConfirmationResponse& response) {
        return Duration(response.history_nanoseconds()) > loop_.get_time() - start_time &&
               contains_map(history, response.term_token(), response.map_version());
      });
}

}  // namespace tessera
