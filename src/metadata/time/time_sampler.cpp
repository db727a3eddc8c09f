#include "metadata/time/time_sampler.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace tessera {
namespace {

constexpr Duration kTimeRequestTimeout = 250ms;

auto& get_violation_counter() {
  return get_counter("clock_rate_violations_total",
                     "Samples of the time server that contradicted earlier ones.");
}

void publish_sample(Duration interval_width, bool is_consistent) {
  static auto& width_gauge = get_gauge("time_interval_width_seconds",
                                       "The uncertainty of cluster time after the last sample.");
  width_gauge.Set(std::chrono::duration<double>(interval_width).count());
  if (is_consistent) return;
  get_violation_counter().Increment();
  spdlog::warn(
      "the rate of the hardware clock has changed by over 0.1% against the time server's; "
      "snapshots use rounds until it is stable");
}

}  // namespace

const NodeInfo* find_time_server(const ClusterMap& map) {
  for (const auto& [id, node] : map.nodes) {
    if (node.role == NodeRole::kWorker && node.is_alive && !node.is_suspected) return &node;
  }
  return nullptr;
}

TimeSampler::TimeSampler(RpcNode& monitor_node, ClusterView& cluster_view)
    : rpc_node_(monitor_node) {
  // An alert on the counter's increase needs a sample of 0.
  get_violation_counter();
  cluster_view.add_listener([this, &cluster_view] {
    rpc_node_.get_loop().post_callback([this, map = cluster_view.share_map()] { map_ = map; });
  });
}

Task<std::optional<proto::TimeResponse>> TimeSampler::call_server(
    const proto::TimeRequest& request) {
  const NodeInfo* server = map_ ? find_time_server(*map_) : nullptr;
  if (server == nullptr) co_return std::nullopt;
  const EventLoop& loop = rpc_node_.get_loop();
  const TimePoint send_time = loop.get_raw_time();
  auto result = co_await rpc_node_.get_peer(server->rpc_address, kMonitorLoopIndex)
                    .call_method<proto::TimeResponse>(request, kTimeRequestTimeout);
  if (result.status != RpcStatus::kOk) co_return std::nullopt;
  const TimePoint now = loop.get_raw_time();
  if (std::exchange(clock_id_, result.response.clock_id()) != result.response.clock_id())
    estimator_.discard_samples();
  offset_ = result.response.offset();
  const bool is_consistent = estimator_.add_sample({send_time, now, result.response.raw_time()});
  publish_sample(estimator_.get_interval().get_width(now), is_consistent);
  co_return std::move(result.response);
}

TimeInterval TimeSampler::get_interval() const {
  TimeInterval interval = estimator_.get_interval();
  interval.earliest += offset_;
  interval.latest += offset_;
  return interval;
}

Task<> TimeSampler::sleep_until_next_sample() {
  return rpc_node_.get_loop().sleep_for(estimator_.get_sampling_interval());
}

}  // namespace tessera
