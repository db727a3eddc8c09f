#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "transaction/shard_loads.h"

namespace tessera {

// A worker accepts a replica only if this much disk space remains afterwards.
inline constexpr uint64_t kDiskReserveBytes = uint64_t{512} << 20;
// A rebalance gives no worker more peers than this: twice those of the initial placement.
inline constexpr size_t kMaxPeerCount = 24;

struct BalancerWorker {
  NodeId id = 0;
  std::string zone;
  // False for a worker that is down or draining.
  bool accepts_replicas = true;
  uint64_t free_byte_count = UINT64_MAX;
};

struct BalancerShard {
  // The first one is the preferred primary.
  std::vector<NodeId> replicas;
  ShardLoadSample load;
  // A rebalance counts the shard, and does not change it.
  bool is_pinned = false;
};

// Changes a model of the placement so that every worker is near the mean in six dimensions: the
// count, bytes and writes of its replicas, and the count, bytes and requests of its primaries. No
// change of a rebalance reduces the spread of a shard over zones. It performs no I/O.
class Balancer {
 public:
  // `shards` is indexed by ShardId, and names only elements of `workers`.
  Balancer(const std::vector<BalancerWorker>& workers, std::vector<BalancerShard> shards);

  void pin_shard(ShardId shard_id) { original_shards_[shard_id].is_pinned = true; }
  // Makes only changes that bring a worker closer to within 3% of the mean.
  void rebalance_shards();
  // Gives the replica of `node_id` to the best other worker. Returns false if none can take it.
  bool replace_replica(ShardId shard_id, NodeId node_id);
  // Moves one replica to a zone that has fewer. Returns the target, unless none can take it.
  std::optional<NodeId> improve_zone_spread(ShardId shard_id);

  // Gives the busiest primaries of `node_id` to other workers until its requests are near the mean,
  // and copies shards only if their followers are too busy. Returns the fraction of its requests
  // that it has lost.
  double cool_worker(NodeId node_id);
  // Gives the largest followers of `node_id` to workers that stay below `max_disk_usage`, until it
  // is below that too.
  void free_disk_space(NodeId node_id, double max_disk_usage);

  // Returns the requests of the worker's primaries as a multiple of the mean, or less for a light
  // load.
  [[nodiscard]] double get_request_load(NodeId node_id) const;
  // Returns the size of the worker's replicas as a fraction of the space that they can use.
  [[nodiscard]] double get_disk_usage(NodeId node_id) const;
  [[nodiscard]] std::vector<NodeId> get_replicas(ShardId shard_id) const;
  [[nodiscard]] const std::vector<BalancerShard>& get_original_shards() const {
    return original_shards_;
  }
  // Returns all shard ids, heavy shards first, and otherwise spread evenly over the event loops.
  [[nodiscard]] const std::vector<ShardId>& get_shard_order() const { return shard_order_; }

 private:
  // Each element is a fraction of the mean per worker.
  using Load = std::array<double, 3>;
  enum Role : uint8_t { kReplica, kPrimary };
  // Indexes into `workers_`.
  using Replicas = std::vector<size_t>;

  struct Worker {
    [[nodiscard]] double get_request_load() const { return loads[kPrimary][2]; }
    [[nodiscard]] double get_disk_usage(double added_byte_count = 0) const {
      return (replica_byte_count + added_byte_count) /
             (replica_byte_count + static_cast<double>(free_byte_count) + 1);
    }

    NodeId id = 0;
    size_t zone_index = 0;
    bool accepts_replicas = false;
    uint64_t free_byte_count = 0;
    double replica_byte_count = 0;
    // Indexed by Role.
    std::array<Load, 2> loads{};
    // The number of shards that it shares with each peer.
    std::map<size_t, int> shared_shard_counts;
  };
  struct Shard {
    Replicas replicas;
    double byte_count = 0;
    std::array<Load, 2> loads{};
  };
  struct Candidate {
    // Ordered by priority; lower is better.
    std::tuple<int, bool, double> score;
    size_t replica_index = 0;
    size_t target = 0;
    size_t primary = 0;
  };

  void normalize_loads();
  void order_shards();
  void account_shard(const Shard& shard, int sign);
  [[nodiscard]] size_t get_worker_index(NodeId node_id) const;
  // Returns the shards, in the order of get_shard_order, that are not pinned and whose workers all
  // accept replicas.
  [[nodiscard]] std::vector<ShardId> list_movable_shards() const;
  // Returns how many more replicas of `shard` would share a zone with `target` than with `source`.
  [[nodiscard]] int compute_zone_cost(const Shard& shard, size_t source, size_t target) const;
  [[nodiscard]] bool can_take_replica(ShardId shard_id, size_t target) const;
  // Returns the replacements of followers that keep the spread over zones and the peer limit.
  [[nodiscard]] std::vector<Candidate> list_follower_replacements(ShardId shard_id) const;
  bool improve_primary(ShardId shard_id);
  bool improve_replica(ShardId shard_id);
  [[nodiscard]] std::optional<Candidate> find_best_target(ShardId shard_id, size_t replica_index,
                                                          bool is_required) const;
  // Returns the best result of find_best_target for any replica.
  [[nodiscard]] std::optional<Candidate> find_best_candidate(ShardId shard_id,
                                                             bool is_required) const;
  void apply_candidate(ShardId shard_id, const Candidate& candidate);
  // Returns the change of the imbalance if `source` gave its `role` in `shard` to `target`.
  [[nodiscard]] double compute_cost(const Shard& shard, Role role, size_t source,
                                    size_t target) const;
  [[nodiscard]] bool exceeds_peer_limit(const Shard& shard, size_t source, size_t target) const;

  std::vector<BalancerShard> original_shards_;
  std::vector<Worker> workers_;
  std::vector<Shard> shards_;
  std::vector<ShardId> shard_order_;
  // The means of `Worker::loads`. They are below 1 in dimensions that are too small to matter.
  std::array<Load, 2> mean_loads_{};
  // A change of a rebalance must reduce the imbalance by this much.
  double min_gain_ = 0;
};

}  // namespace tessera
