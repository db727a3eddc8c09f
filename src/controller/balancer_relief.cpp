// The parts of Balancer that relieve one worker with few moves.

#include <algorithm>

#include "controller/balancer.h"

namespace tessera {
namespace {

// As multiples of the mean: changes of the primary stop at the first, and copies at the second.
constexpr double kTargetRequestLoad = 1.1;
constexpr double kCopyRequestLoad = 1.5;
// A target must stay below this fraction of the source's load, so that no shard moves back.
constexpr double kMaxTargetFraction = 0.9;
// A shard is worth a move from this fraction of the mean load of a shard.
constexpr double kMinShardLoadFraction = 0.5;

}  // namespace

size_t Balancer::get_worker_index(NodeId node_id) const {
  return std::ranges::find(workers_, node_id, &Worker::id) - workers_.begin();
}

double Balancer::get_request_load(NodeId node_id) const {
  return workers_[get_worker_index(node_id)].get_request_load();
}

double Balancer::get_disk_usage(NodeId node_id) const {
  return workers_[get_worker_index(node_id)].get_disk_usage();
}

std::vector<Balancer::Candidate> Balancer::list_follower_replacements(ShardId shard_id) const {
  const Shard& shard = shards_[shard_id];
  std::vector<Candidate> candidates;
  for (size_t target = 0; target < workers_.size(); ++target) {
    if (!can_take_replica(shard_id, target)) continue;
    for (size_t index = 1; index < shard.replicas.size(); ++index) {
      const size_t source = shard.replicas[index];
      if (compute_zone_cost(shard, source, target) <= 0 &&
          !exceeds_peer_limit(shard, source, target))
        candidates.push_back(
            {.replica_index = index, .target = target, .primary = shard.replicas.front()});
    }
  }
  return candidates;
}

double Balancer::cool_worker(NodeId node_id) {
  const size_t source = get_worker_index(node_id);
  const Worker& worker = workers_[source];
  const double initial_load = worker.get_request_load();
  std::vector<ShardId> shard_ids = list_movable_shards();
  std::ranges::sort(shard_ids, {}, [this](ShardId id) { return -shards_[id].loads[kPrimary][2]; });
  for (const bool copies : {false, true}) {
    for (const ShardId shard_id : shard_ids) {
      const Shard& shard = shards_[shard_id];
      const Load& load = shard.loads[kPrimary];
      if (worker.get_request_load() <= (copies ? kCopyRequestLoad : kTargetRequestLoad) ||
          load[2] < kMinShardLoadFraction * load[0])
        break;
      if (shard.replicas.front() != source) continue;
      std::vector<Candidate> candidates;
      if (copies) candidates = list_follower_replacements(shard_id);
      for (size_t index = 0; index < shard.replicas.size(); ++index)
        candidates.push_back({.replica_index = index, .target = shard.replicas[index]});
      Candidate best = std::ranges::min(candidates, {}, [this](const Candidate& candidate) {
        return workers_[candidate.target].get_request_load();
      });
      const double target_load = workers_[best.target].get_request_load() + load[2];
      if (target_load > kMaxTargetFraction * worker.get_request_load() ||
          target_load > std::max(kCopyRequestLoad, kTargetRequestLoad + load[2]))
        continue;
      best.primary = best.target;
      apply_candidate(shard_id, best);
    }
  }
  return 1 - worker.get_request_load() / initial_load;
}

void Balancer::free_disk_space(NodeId node_id, double max_disk_usage) {
  const size_t source = get_worker_index(node_id);
  std::vector<ShardId> shard_ids = list_movable_shards();
  std::ranges::sort(shard_ids, {}, [this](ShardId id) { return -shards_[id].byte_count; });
  for (const ShardId shard_id : shard_ids) {
    const Shard& shard = shards_[shard_id];
    if (workers_[source].get_disk_usage() <= max_disk_usage || shard.byte_count == 0) break;
    if (std::ranges::count(shard.replicas, source) == 0) continue;
    const auto get_target_usage = [&](const Candidate& candidate) {
      return workers_[candidate.target].get_disk_usage(shard.byte_count);
    };
    std::vector<Candidate> candidates = list_follower_replacements(shard_id);
    std::erase_if(candidates, [&](const Candidate& candidate) {
      return shard.replicas[candidate.replica_index] != source ||
             get_target_usage(candidate) > max_disk_usage;
    });
    if (candidates.empty()) continue;
    apply_candidate(shard_id, std::ranges::min(candidates, {}, get_target_usage));
    workers_[source].free_byte_count += original_shards_[shard_id].load.size_bytes;
  }
}

}  // namespace tessera
