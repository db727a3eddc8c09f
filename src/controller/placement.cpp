#include "controller/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>

#include "common/check.h"

namespace tessera {
namespace {

// Orders the workers so that the members of each zone are evenly spaced.
std::vector<NodeInfo> build_ring(std::vector<NodeInfo> workers) {
  std::ranges::sort(workers, {}, &NodeInfo::name);
  std::map<std::string, double> zone_sizes;
  for (const NodeInfo& worker : workers) ++zone_sizes[worker.zone];
  std::map<std::string, double> zone_counts;
  std::map<NodeId, double> positions;
  for (const NodeInfo& worker : workers) {
    positions[worker.id] = (++zone_counts[worker.zone] - 0.5) / zone_sizes[worker.zone];
  }
  std::ranges::sort(workers, {}, [&](const NodeInfo& worker) {
    return std::tie(positions[worker.id], worker.zone);
  });
  return workers;
}

// Returns the workers that may hold replicas for the primary at `primary_index`: its successors in
// the ring, and more distant workers only if they are needed to reach `replica_count` zones.
std::vector<const NodeInfo*> find_candidates(const std::vector<NodeInfo>& ring,
                                             size_t primary_index, uint32_t replica_count) {
  const size_t width = std::max<size_t>(kScatterWidth, replica_count - 1);
  std::set<std::string_view> zones = {ring[primary_index].zone};
  std::vector<const NodeInfo*> candidates;
  for (size_t offset = 1; offset < ring.size(); ++offset) {
    const NodeInfo& worker = ring[(primary_index + offset) % ring.size()];
    if (offset <= width || (zones.size() < replica_count && !zones.contains(worker.zone))) {
      candidates.push_back(&worker);
      zones.insert(worker.zone);
    }
  }
  return candidates;
}

// Zones of different sizes make the ring irregular, so some workers are candidates of more
// primaries than others. Gives followers' replicas to candidates of the same zone that have fewer.
void balance_followers(const std::vector<NodeInfo>& ring,
                       std::vector<std::vector<NodeId>>& placement) {
  std::map<NodeId, std::string_view> zones;
  std::vector<std::vector<const NodeInfo*>> candidates;
  for (const NodeInfo& worker : ring) {
    zones[worker.id] = worker.zone;
    candidates.push_back(find_candidates(ring, candidates.size(), placement.front().size()));
  }
  std::map<NodeId, int> replica_counts;
  for (const std::vector<NodeId>& replicas : placement) {
    for (const NodeId id : replicas) ++replica_counts[id];
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (size_t shard_id = 0; shard_id < placement.size(); ++shard_id) {
      for (NodeId& id : std::span(placement[shard_id]).subspan(1)) {
        for (const NodeInfo* candidate : candidates[shard_id % ring.size()]) {
          if (candidate->zone != zones[id] ||
              replica_counts[candidate->id] + 1 >= replica_counts[id] ||
              std::ranges::count(placement[shard_id], candidate->id) > 0) {
            continue;
          }
          --replica_counts[std::exchange(id, candidate->id)];
          ++replica_counts[id];
          has_changed = true;
        }
      }
    }
  }
}

bool has_equal_zones(const std::vector<NodeInfo>& workers) {
  std::map<std::string_view, size_t> zone_sizes;
  for (const NodeInfo& worker : workers) ++zone_sizes[worker.zone];
  return std::ranges::all_of(zone_sizes, [&](const auto& entry) {
    return entry.second * zone_sizes.size() == workers.size();
  });
}

}  // namespace

std::vector<std::vector<NodeId>> place_shards(std::vector<NodeInfo> workers, uint32_t shard_count,
                                              uint32_t replica_count) {
  TESSERA_CHECK(replica_count >= 1 && workers.size() >= replica_count,
                "cannot place {} replicas on {} workers", replica_count, workers.size());
  const std::vector<NodeInfo> ring = build_ring(std::move(workers));
  std::vector<std::vector<NodeId>> placement(shard_count);
  for (size_t primary_index = 0; primary_index < ring.size(); ++primary_index) {
    std::vector<const NodeInfo*> candidates = find_candidates(ring, primary_index, replica_count);
    // In one pass over the ring all primaries use the same offsets, so each worker gets the same
    // number of replicas. The offsets rotate between passes.
    for (size_t shard_id = primary_index; shard_id < shard_count; shard_id += ring.size()) {
      std::vector<NodeId>& replicas = placement[shard_id];
      replicas.push_back(ring[primary_index].id);
      std::map<std::string_view, int> zone_counts = {{ring[primary_index].zone, 1}};
      std::vector<const NodeInfo*> unused = candidates;
      while (replicas.size() < replica_count) {
        const auto chosen = std::ranges::min_element(
            unused, {}, [&](const NodeInfo* worker) { return zone_counts[worker->zone]; });
        replicas.push_back((*chosen)->id);
        ++zone_counts[(*chosen)->zone];
        unused.erase(chosen);
      }
      if (!candidates.empty()) std::ranges::rotate(candidates, candidates.begin() + 1);
    }
  }
  if (!has_equal_zones(ring)) balance_followers(ring, placement);
  return placement;
}

}  // namespace tessera
