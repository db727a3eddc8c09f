#include "controller/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <tuple>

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
  return placement;
}

}  // namespace tessera
