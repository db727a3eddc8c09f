#include "controller/balancer.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace tessera {
namespace {

constexpr double kTolerance = 0.03;
// Breaks ties within the tolerance in favor of the less loaded worker.
constexpr double kTieWeight = 1e-3;
// Smaller means per worker than these are scaled down, so that noise causes no moves.
constexpr double kMinRelevantBytes = 8 << 20;
constexpr double kMinRelevantRequestRate = 200;
constexpr int kMaxPassCount = 20;

double compute_imbalance(double deviation) {
  const double excess = std::max(std::abs(deviation) - kTolerance, 0.0);
  return excess * excess + kTieWeight * deviation * deviation;
}

}  // namespace

Balancer::Balancer(const std::vector<BalancerWorker>& workers, std::vector<BalancerShard> shards)
    : original_shards_(std::move(shards)) {
  std::map<NodeId, size_t> worker_indexes;
  std::map<std::string, size_t> zone_indexes;
  for (const BalancerWorker& worker : workers) {
    worker_indexes[worker.id] = workers_.size();
    workers_.push_back(
        {.id = worker.id,
         .zone_index = zone_indexes.try_emplace(worker.zone, zone_indexes.size()).first->second,
         .accepts_replicas = worker.accepts_replicas,
         .free_byte_count = worker.free_byte_count});
  }
  for (const BalancerShard& original : original_shards_) {
    Shard& shard = shards_.emplace_back();
    for (const NodeId id : original.replicas) shard.replicas.push_back(worker_indexes.at(id));
    const auto size = static_cast<double>(original.load.size_bytes);
    const double write_rate = original.load.writes_per_second;
    shard.byte_count = size;
    shard.loads[kReplica] = {1, size, write_rate};
    shard.loads[kPrimary] = {1, size, write_rate + original.load.reads_per_second};
  }
  normalize_loads();
  order_shards();
  for (const Shard& shard : shards_) account_shard(shard, 1);
}

void Balancer::normalize_loads() {
  const auto worker_count = static_cast<double>(
      std::max<ptrdiff_t>(std::ranges::count_if(workers_, &Worker::accepts_replicas), 1));
  constexpr Load kMinUnits = {1, kMinRelevantBytes, kMinRelevantRequestRate};
  for (const Role role : {kReplica, kPrimary}) {
    for (size_t dimension = 0; dimension < kMinUnits.size(); ++dimension) {
      double mean = 0;
      for (const Shard& shard : shards_) {
        const auto copy_count = static_cast<double>(role == kReplica ? shard.replicas.size() : 1);
        mean += shard.loads[role][dimension] * copy_count / worker_count;
      }
      const double unit = std::max(mean, kMinUnits[dimension]);
      mean_loads_[role][dimension] = mean / unit;
      for (Shard& shard : shards_) shard.loads[role][dimension] /= unit;
    }
  }
  // The gain of moving an average replica off a worker that is 0.5% beyond the tolerance.
  min_gain_ = 0.01 * shards_.front().loads[kReplica][0];
}

void Balancer::order_shards() {
  const auto get_key = [this](ShardId shard_id) {
    const Load& load = shards_[shard_id].loads[kPrimary];
    const double weight = std::max(load[1], load[2]) / load[0];
    // Multiples of the golden ratio are spread evenly for every range and stride of ids.
    return std::pair(weight > 2 ? -weight : 0, std::fmod(shard_id * std::numbers::phi, 1.0));
  };
  shard_order_.resize(shards_.size());
  std::iota(shard_order_.begin(), shard_order_.end(), 0);
  std::ranges::sort(shard_order_, {}, get_key);
}

void Balancer::account_shard(const Shard& shard, int sign) {
  const auto add_load = [&](Worker& worker, Role role) {
    for (size_t dimension = 0; dimension < shard.loads[role].size(); ++dimension) {
      worker.loads[role][dimension] += sign * shard.loads[role][dimension];
    }
  };
  add_load(workers_[shard.replicas.front()], kPrimary);
  for (const size_t index : shard.replicas) {
    Worker& worker = workers_[index];
    add_load(worker, kReplica);
    worker.replica_byte_count += sign * shard.byte_count;
    for (const size_t peer : shard.replicas) {
      if (peer != index && (worker.shared_shard_counts[peer] += sign) == 0) {
        worker.shared_shard_counts.erase(peer);
      }
    }
  }
}

double Balancer::compute_cost(const Shard& shard, Role role, size_t source, size_t target) const {
  if (source == target) return 0;
  double cost = 0;
  for (const auto& [index, sign] : {std::pair(source, -1), std::pair(target, 1)}) {
    if (!workers_[index].accepts_replicas) continue;
    for (size_t dimension = 0; dimension < shard.loads[role].size(); ++dimension) {
      const double deviation =
          workers_[index].loads[role][dimension] - mean_loads_[role][dimension];
      cost += compute_imbalance(deviation + sign * shard.loads[role][dimension]) -
              compute_imbalance(deviation);
    }
  }
  return cost;
}

bool Balancer::exceeds_peer_limit(const Shard& shard, size_t source, size_t target) const {
  const std::map<size_t, int>& target_peers = workers_[target].shared_shard_counts;
  size_t target_peer_count = target_peers.size();
  return std::ranges::any_of(shard.replicas, [&](size_t peer) {
    return peer != source && !target_peers.contains(peer) &&
           (++target_peer_count > kMaxPeerCount ||
            workers_[peer].shared_shard_counts.size() >= kMaxPeerCount);
  });
}

int Balancer::compute_zone_cost(const Shard& shard, size_t source, size_t target) const {
  const auto count_zone_peers = [&](size_t index) {
    return static_cast<int>(std::ranges::count_if(shard.replicas, [&](size_t peer) {
      return peer != source && workers_[peer].zone_index == workers_[index].zone_index;
    }));
  };
  return count_zone_peers(target) - count_zone_peers(source);
}

bool Balancer::can_take_replica(ShardId shard_id, size_t target) const {
  return workers_[target].accepts_replicas &&
         std::ranges::count(shards_[shard_id].replicas, target) == 0 &&
         workers_[target].free_byte_count >=
             original_shards_[shard_id].load.size_bytes + kDiskReserveBytes;
}

std::optional<Balancer::Candidate> Balancer::find_best_target(ShardId shard_id,
                                                              size_t replica_index,
                                                              bool is_required) const {
  const Shard& shard = shards_[shard_id];
  const size_t source = shard.replicas[replica_index];
  const size_t primary = shard.replicas.front();
  std::optional<Candidate> best;
  for (size_t target = 0; target < workers_.size(); ++target) {
    if (!can_take_replica(shard_id, target)) continue;
    // The target takes the primary too if it must, or if that is a gain by itself.
    const double primary_cost = compute_cost(shard, kPrimary, primary, target);
    const bool takes_primary = source == primary || primary_cost < -min_gain_;
    const double cost =
        compute_cost(shard, kReplica, source, target) + (takes_primary ? primary_cost : 0);
    const int zone_cost = compute_zone_cost(shard, source, target);
    if (!is_required && std::pair(zone_cost, cost) >= std::pair(0, -min_gain_)) continue;
    const bool is_over_limit = exceeds_peer_limit(shard, source, target);
    if (!is_required && is_over_limit) continue;
    const Candidate candidate{.score = {zone_cost, is_over_limit, cost},
                              .replica_index = replica_index,
                              .target = target,
                              .primary = takes_primary ? target : primary};
    if (!best || candidate.score < best->score) best = candidate;
  }
  return best;
}

void Balancer::apply_candidate(ShardId shard_id, const Candidate& candidate) {
  Shard& shard = shards_[shard_id];
  account_shard(shard, -1);
  if (std::exchange(shard.replicas[candidate.replica_index], candidate.target) !=
      candidate.target) {
    workers_[candidate.target].free_byte_count -= original_shards_[shard_id].load.size_bytes;
  }
  std::swap(shard.replicas.front(), *std::ranges::find(shard.replicas, candidate.primary));
  account_shard(shard, 1);
}

bool Balancer::improve_primary(ShardId shard_id) {
  const Shard& shard = shards_[shard_id];
  const size_t primary = shard.replicas.front();
  // A worker with a full disk gets no primaries.
  const auto get_cost = [&](size_t index) {
    return workers_[index].free_byte_count == 0 ? 0 : compute_cost(shard, kPrimary, primary, index);
  };
  const size_t best = std::ranges::min(shard.replicas, {}, get_cost);
  if (get_cost(best) >= -min_gain_) return false;
  apply_candidate(shard_id, {.target = primary, .primary = best});
  return true;
}

std::optional<Balancer::Candidate> Balancer::find_best_candidate(ShardId shard_id,
                                                                 bool is_required) const {
  std::optional<Candidate> best;
  for (size_t index = 0; index < shards_[shard_id].replicas.size(); ++index) {
    const std::optional<Candidate> candidate = find_best_target(shard_id, index, is_required);
    if (candidate && (!best || candidate->score < best->score)) best = candidate;
  }
  return best;
}

std::optional<NodeId> Balancer::improve_zone_spread(ShardId shard_id) {
  const std::optional<Candidate> best = find_best_candidate(shard_id, true);
  if (!best || std::get<0>(best->score) >= 0) return std::nullopt;
  apply_candidate(shard_id, *best);
  return workers_[best->target].id;
}

bool Balancer::improve_replica(ShardId shard_id) {
  const std::optional<Candidate> best = find_best_candidate(shard_id, false);
  if (best) apply_candidate(shard_id, *best);
  return best.has_value();
}

std::vector<ShardId> Balancer::list_movable_shards() const {
  std::vector<ShardId> movable_ids = shard_order_;
  std::erase_if(movable_ids, [this](ShardId shard_id) {
    return original_shards_[shard_id].is_pinned ||
           std::ranges::any_of(shards_[shard_id].replicas,
                               [this](size_t index) { return !workers_[index].accepts_replicas; });
  });
  return movable_ids;
}

void Balancer::rebalance_shards() {
  const std::vector<ShardId> movable_ids = list_movable_shards();
  bool has_improved = true;
  for (int pass = 0; pass < kMaxPassCount && has_improved; ++pass) {
    has_improved = false;
    // A change of the primary copies no data, so it is tried first.
    for (const ShardId shard_id : movable_ids) has_improved |= improve_primary(shard_id);
    for (const ShardId shard_id : movable_ids) has_improved |= improve_replica(shard_id);
  }
}

bool Balancer::replace_replica(ShardId shard_id, NodeId node_id) {
  const std::vector<NodeId> replicas = get_replicas(shard_id);
  const std::optional<Candidate> best =
      find_best_target(shard_id, std::ranges::find(replicas, node_id) - replicas.begin(), true);
  if (best) apply_candidate(shard_id, *best);
  return best.has_value();
}

std::vector<NodeId> Balancer::get_replicas(ShardId shard_id) const {
  std::vector<NodeId> replicas;
  for (const size_t index : shards_[shard_id].replicas) replicas.push_back(workers_[index].id);
  return replicas;
}

}  // namespace tessera
