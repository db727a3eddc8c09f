#include "metadata/time/time_term.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr Duration kLeaseReportTimeout = 400ms;

// A suspected worker would keep the window closed. It loses its primaries, and like a dead one, it
// affects the window only through the shards that it still serves.
bool is_live_worker(const NodeInfo& node) {
  return node.role == NodeRole::kWorker && node.is_alive && !node.is_suspected;
}

}  // namespace

bool TimeTerm::Lease::is_reported(TimePoint now) const {
  return report_time > now - kLeaseReportTimeout;
}

TimeTerm::TimeTerm(uint64_t id, const ClusterMap& map) : id_(id), shard_leases_(map.shards.size()) {
  for (const auto& [node_id, node] : map.nodes) {
    if (is_live_worker(node)) members_[node_id].incarnation = node.incarnation;
  }
}

bool TimeTerm::has_member(NodeId node_id, uint64_t incarnation) const {
  const auto member = members_.find(node_id);
  return member != members_.end() && member->second.incarnation == incarnation;
}

bool TimeTerm::matches_map(const ClusterMap& map) const {
  size_t worker_count = 0;
  for (const auto& [node_id, node] : map.nodes) {
    if (!is_live_worker(node)) continue;
    if (!has_member(node_id, node.incarnation)) return false;
    ++worker_count;
  }
  return worker_count == members_.size();
}

void TimeTerm::record_report(const proto::TimeLeaseReport& report, TimePoint now) {
  const auto renew_lease = [&](Lease& lease, Timestamp end) {
    lease.report_time = now;
    if (end <= lease.end) return;
    // The commits between the previous end and the clock have had no commit wait.
    if (report.clock() > lease.end) min_snapshot_ = std::max(min_snapshot_, report.clock());
    lease.end = end;
  };
  renew_lease(members_.at(report.node_id()).lease, report.lease_end());
  members_.at(report.node_id()).has_unstable_rate = report.has_unstable_rate();
  const int shard_count = std::min(report.shard_ids_size(), report.shard_lease_ends_size());
  for (int index = 0; index < shard_count; ++index) {
    if (const ShardId shard_id = report.shard_ids(index); shard_id < shard_leases_.size())
      renew_lease(shard_leases_[shard_id], report.shard_lease_ends(index));
  }
}

TimeTerm::Status TimeTerm::compute_status(TimePoint now) const {
  if (std::ranges::any_of(members_,
                          [](const auto& entry) { return entry.second.has_unstable_rate; }))
    return {};
  Status status{.is_available = true, .max_snapshot = kMaxTimestamp};
  const auto include_lease = [&](const Lease& lease) {
    status.is_available &= lease.is_reported(now);
    status.max_snapshot = std::min(status.max_snapshot, lease.end);
  };
  // A member without shards counts too, because it can take one over without a wait.
  for (const auto& [node_id, member] : members_) include_lease(member.lease);
  std::ranges::for_each(shard_leases_, include_lease);
  return status;
}

std::vector<NodeId> TimeTerm::list_silent_members(TimePoint now) const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, member] : members_) {
    if (!member.lease.is_reported(now)) node_ids.push_back(node_id);
  }
  return node_ids;
}

}  // namespace tessera
