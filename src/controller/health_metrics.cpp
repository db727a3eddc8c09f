#include "controller/health_metrics.h"

#include <algorithm>

#include "common/metrics.h"
#include "controller/quorum_service.h"

namespace tessera {

void update_health_metrics(const ClusterState& state, const proto::ClusterStatusResponse& status) {
  const auto set_gauge = [&](const char* name, const char* help, size_t value) {
    get_gauge(name, help).Set(status.is_leader() ? static_cast<double>(value) : 0);
  };
  set_gauge("controller_is_leader", "1 while this controller leads.", 1);
  set_gauge("unavailable_shards", "Shards that accept no writes.",
            status.shard_count() - status.serving_shard_count());
  set_gauge("under_replicated_shards", "Shards with a replica that is down or has not caught up.",
            status.under_replicated_shard_count());
  set_gauge("unconfirmed_shards", "Shards that wait for a report of all their replicas.",
            status.unconfirmed_shard_count());
  set_gauge("concentrated_shards", "Shards whose replicas could be spread over more zones.",
            status.concentrated_shard_count());
  set_gauge("active_moves", "Shard moves that are queued or running.", state.active_moves.size());
  set_gauge("balancing_paused", "1 while automatic balancing is paused.",
            state.is_balancing_paused ? 1 : 0);
  const proto::QuorumGeneration& generation = state.quorum.generation();
  set_gauge("quorum_generation", "The generation of the timestamp quorum.", generation.number());
  set_gauge("quorum_members", "Members of the timestamp quorum.", generation.members_size());
  set_gauge("live_quorum_members", "Members of the timestamp quorum whose processes are alive.",
            std::ranges::count_if(generation.members(), [&](const proto::QuorumProcess& member) {
              return is_live_quorum_member(state, member);
            }));
  set_gauge("quorum_lost", "1 while the timestamp quorum has no live majority.",
            status.lacks_timestamp_quorum() ? 1 : 0);
  set_gauge("cluster_version", "The cluster version.", status.cluster_version());
  set_gauge("upgraded_nodes", "Live workers and coordinators that support a higher version.",
            std::ranges::count_if(state.nodes, [&](const auto& entry) {
              return entry.second.is_alive() &&
                     entry.second.max_cluster_version() > status.cluster_version();
            }));
}

}  // namespace tessera
