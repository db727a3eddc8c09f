#include "metadata/health/peer_prober.h"

#include <algorithm>
#include <set>

namespace tessera {
namespace {

constexpr Duration kTickInterval = 25ms;
constexpr Duration kProbeInterval = 50ms;
// Keeps the cost independent of the number of targets.
constexpr size_t kMaxRoutineProbesPerTick = 8;
// Routine probes open this many connections at a time, and one more per kTargetsPerConnectAttempt
// targets, so that their TLS handshakes do not queue ahead of those of requests.
constexpr size_t kBaseConnectAttemptLimit = 2;
constexpr size_t kTargetsPerConnectAttempt = 32;
constexpr Duration kIdleProbeInterval = 250ms;
constexpr Duration kActivityDuration = 1s;

// These four are in addition to the target's allowance.
constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kReconnectTimeout = 250ms;
// When many nodes connect at once, some TLS handshakes wait for seconds.
constexpr Duration kFirstResponseTimeout = 10s;
// The limit of the mean. A worker that is stopped most of the time answers every other probe in
// time.
constexpr Duration kSlowRoundTrip = 10ms;
constexpr Duration kMaxSlowDuration = 1s;

// Bounds the effect of one probe that waited through a pause.
constexpr Duration kMaxPeakRoundTrip = 250ms;
// A peak halves in 44 probes.
constexpr int kPeakDecayDivisor = 64;

}  // namespace

PeerProber::PeerProber(RpcNode& monitor_node, NodeRole role,
                       std::function<void(Suspicions)> listener)
    : rpc_node_(monitor_node),
      loop_(monitor_node.get_loop()),
      role_(role),
      listener_(std::move(listener)) {
  rpc_node_.register_handler<proto::PeerProbe>(
      [this](const proto::PeerProbe& probe, RpcCaller caller) {
        rpc_node_.send_response(caller, probe);
      });
  loop_.spawn_task(run_ticks());
}

void PeerProber::set_targets(std::vector<NodeInfo> nodes) {
  loop_.post_callback([this, nodes = std::move(nodes)] { replace_targets(nodes); });
}

void PeerProber::mark_active(int utilization_percent) {
  loop_.post_callback([this, utilization_percent] {
    utilization_percent_ = utilization_percent;
    activity_deadline_ = loop_.get_time() + kActivityDuration;
    activated_.notify_all();
  });
}

void PeerProber::watch_target(NodeId node_id) {
  loop_.post_callback([this, node_id] {
    const auto entry = targets_.find(node_id);
    if (entry == targets_.end()) return;
    Target& target = entry->second;
    target.watch_deadline = loop_.get_time() + kActivityDuration;
    if (!target.is_probe_outstanding) send_probe(target);
    activated_.notify_all();
  });
}

void PeerProber::replace_targets(const std::vector<NodeInfo>& nodes) {
  std::map<NodeId, Target> old_targets = std::exchange(targets_, {});
  for (const NodeInfo& node : nodes) {
    const auto old = old_targets.find(node.id);
    if (old != old_targets.end() && old->second.node.incarnation == node.incarnation) {
      targets_.insert(old_targets.extract(old));
    } else {
      targets_[node.id].node = node;
    }
  }
  for (const auto& [id, target] : old_targets) rpc_node_.close_connections(target.node.rpc_address);
  if (!old_targets.empty()) publish_suspicions();
  activated_.notify_all();
}

Task<> PeerProber::run_ticks() {
  while (true) {
    const Duration interval = send_due_probes();
    if (interval == kTickInterval) {
      co_await loop_.sleep_for(interval);
      update_normal_round_trip();
      advance_wait_durations();
      continue;
    }
    if (interval == kNoTimeout) {
      // The connections stay open, but nothing would show that one has been lost.
      for (auto& [id, target] : targets_) {
        if (target.connection_state == ConnectionState::kOpen)
          target.connection_state = ConnectionState::kUnopened;
      }
    }
    co_await activated_.wait_for_notification(loop_, add_saturating(loop_.get_time(), interval));
  }
}

void PeerProber::update_normal_round_trip() {
  std::vector<Duration> peaks;
  std::vector<Duration> waits;
  for (const auto& [id, target] : targets_) {
    if (!target.min_round_trip) continue;
    peaks.push_back(target.peak_round_trip);
    const bool is_healthy = !target.is_late && target.connection_state == ConnectionState::kOpen;
    waits.push_back(is_healthy ? target.wait_duration.value_or(0ms) : 0ms);
  }
  if (peaks.empty()) return;
  const auto find_median = [](std::vector<Duration>& durations) {
    const auto median = durations.begin() + (std::ssize(durations) - 1) / 2;
    std::ranges::nth_element(durations, median);
    return *median;
  };
  normal_round_trip_ = find_median(peaks);
  // If all targets slow down at once, the first probe would time out before any response shows it.
  if (waits.size() > 1)
    normal_round_trip_ = std::clamp(find_median(waits), normal_round_trip_, kMaxPeakRoundTrip);
}

Duration PeerProber::get_allowance(const Target& target) const {
  return 2 * target.min_round_trip.value_or(0ms) + 4 * normal_round_trip_;
}

void PeerProber::advance_wait_durations() {
  for (auto& [id, target] : targets_) {
    if (!target.wait_duration || target.is_late) continue;
    *target.wait_duration += kTickInterval;
    Duration timeout = kProbeTimeout;
    if (target.connection_state == ConnectionState::kLost) timeout = kReconnectTimeout;
    if (target.connection_state == ConnectionState::kUnopened || !target.min_round_trip) {
      timeout = kFirstResponseTimeout;
    }
    set_suspicion_flag(target.is_late, *target.wait_duration >= timeout + get_allowance(target));
  }
}

Duration PeerProber::send_due_probes() {
  const TimePoint now = loop_.get_time();
  Duration interval = kNoTimeout;
  size_t routine_count = 0;
  if (now < activity_deadline_) {
    interval = kTickInterval;
    // A worker is the target of as many probes as it sends, so even one per tick finds it soon.
    routine_count = role_ == NodeRole::kCoordinator
                        ? kMaxRoutineProbesPerTick
                        : 1 + (kMaxRoutineProbesPerTick - 1) * utilization_percent_ / 100;
  } else if (role_ == NodeRole::kCoordinator) {
    interval = kIdleProbeInterval;
    if (now - kIdleProbeInterval >= idle_probe_time_) {
      idle_probe_time_ = now;
      routine_count = 1;
    }
  }
  const size_t max_connecting_count =
      kBaseConnectAttemptLimit + targets_.size() / kTargetsPerConnectAttempt;
  size_t connecting_count = std::ranges::count_if(targets_, [](const auto& entry) {
    const Target& target = entry.second;
    return target.connection_state == ConnectionState::kUnopened && target.is_probe_outstanding &&
           !target.is_unreachable;
  });
  auto entry = targets_.upper_bound(last_routine_target_id_);
  for (size_t count = 0; count < targets_.size(); ++count, ++entry) {
    if (entry == targets_.end()) entry = targets_.begin();
    Target& target = entry->second;
    const bool is_watched = now < target.watch_deadline;
    const bool is_unopened = target.connection_state == ConnectionState::kUnopened;
    if (!target.is_probe_outstanding && now - kProbeInterval >= target.probe_time) {
      if (is_watched || target.is_late || target.wait_duration) {
        send_probe(target);
      } else if (routine_count > 0 && (!is_unopened || connecting_count < max_connecting_count)) {
        if (is_unopened) ++connecting_count;
        --routine_count;
        last_routine_target_id_ = entry->first;
        send_probe(target);
      }
    }
    if (is_watched || (target.wait_duration && !target.is_late)) interval = kTickInterval;
    if (target.is_late) interval = std::min(interval, kIdleProbeInterval);
  }
  return interval;
}

void PeerProber::send_probe(Target& target) {
  target.is_probe_outstanding = true;
  if (!target.wait_duration) target.wait_duration = Duration::zero();
  target.probe_time = loop_.get_time();
  rpc_node_.get_peer(target.node.rpc_address, kMonitorLoopIndex)
      .start_call<proto::PeerProbe>(
          proto::PeerProbe(), kNoTimeout,
          [this, node_id = target.node.id,
           probe_time = target.probe_time](const RpcResult<proto::PeerProbe>& result) {
            const auto entry = targets_.find(node_id);
            if (entry == targets_.end() || entry->second.probe_time != probe_time) return;
            Target& probed = entry->second;
            probed.is_probe_outstanding = false;
            if (result.status == RpcStatus::kOk) return record_response(probed);
            if (probed.connection_state == ConnectionState::kOpen) {
              probed.connection_state = ConnectionState::kLost;
            }
            // A lost connection says little, and the next probe opens another.
            if (result.status != RpcStatus::kOutcomeUnknown) {
              set_suspicion_flag(probed.is_unreachable, true);
            }
          });
}

void PeerProber::record_response(Target& target) {
  const TimePoint now = loop_.get_time();
  target.wait_duration.reset();
  set_suspicion_flag(target.is_unreachable, false);
  // The first response of a connection includes the handshakes.
  if (std::exchange(target.connection_state, ConnectionState::kOpen) != ConnectionState::kOpen) {
    return set_suspicion_flag(target.is_late, false);
  }
  const Duration round_trip = now - target.probe_time;
  target.min_round_trip = std::min(round_trip, target.min_round_trip.value_or(round_trip));
  target.peak_round_trip =
      std::clamp(round_trip, target.peak_round_trip - target.peak_round_trip / kPeakDecayDivisor,
                 kMaxPeakRoundTrip);
  const Duration excess = round_trip - kSlowRoundTrip - get_allowance(target);
  // The next interval starts at a slow response. A fixed schedule could keep meeting a periodic
  // stall, such as CPU throttling, just before its end. That interval is one tick, so that round
  // trips of 60 ms exceed kMaxSlowDuration in about 2 s.
  if (excess > 0ms) target.probe_time = now + kTickInterval - kProbeInterval;
  target.slow_duration =
      std::clamp<Duration>(target.slow_duration + std::min(excess, kMaxPeakRoundTrip), 0ms,
                           kMaxSlowDuration + kMaxPeakRoundTrip);
  if (target.slow_duration >= kMaxSlowDuration) {
    set_suspicion_flag(target.is_late, true);
  } else if (excess <= 0ms) {
    set_suspicion_flag(target.is_late, false);
  }
}

void PeerProber::set_suspicion_flag(bool& flag, bool value) {
  if (std::exchange(flag, value) == value) return;
  // If the fault is here, the other targets soon fail too, and the controller ignores this node.
  if (value) mark_active(/*utilization_percent=*/100);
  publish_suspicions();
}

void PeerProber::publish_suspicions() {
  Suspicions suspicions;
  for (const auto& [id, target] : targets_) {
    if (!target.is_late && !target.is_unreachable) continue;
    proto::PeerSuspicion& suspicion = suspicions.emplace_back();
    suspicion.set_node_id(id);
    suspicion.set_incarnation(target.node.incarnation);
    suspicion.set_is_unreachable(target.is_unreachable);
    suspicion.set_is_late(target.is_late);
  }
  listener_(std::move(suspicions));
}

std::vector<NodeInfo> list_probe_targets(const ClusterMap& map, NodeId node_id, NodeRole role) {
  std::set<NodeId> target_ids;
  for (const ShardPlacement& shard : map.shards) {
    if (role == NodeRole::kCoordinator) {
      target_ids.insert(shard.primary);
    } else if (std::ranges::count(shard.replicas, node_id) > 0) {
      target_ids.insert(shard.replicas.begin(), shard.replicas.end());
    }
  }
  std::vector<NodeInfo> targets;
  for (const auto& [id, node] : map.nodes) {
    // A coordinator also probes the workers that can get primaries back.
    const bool is_target = role == NodeRole::kCoordinator
                               ? node.is_alive || target_ids.contains(id)
                               : node.is_alive && target_ids.contains(id);
    if (is_target && node.role == NodeRole::kWorker && id != node_id) targets.push_back(node);
  }
  return targets;
}

}  // namespace tessera
