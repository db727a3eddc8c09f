#include "metadata/time/snapshot_window_poller.h"

namespace tessera {
namespace {

constexpr Duration kWindowPollingDuration = 5s;

}  // namespace

SnapshotWindowPoller::SnapshotWindowPoller(Runtime& runtime, RpcNode& monitor_node,
                                           ClusterView& cluster_view)
    : runtime_(runtime),
      monitor_loop_(monitor_node.get_loop()),
      sampler_(monitor_node, cluster_view) {
  for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
    clocks_.emplace_back(runtime.get_loop(index),
                         [this] { monitor_loop_.post_callback([this] { extend_polling(); }); });
  }
}

void SnapshotWindowPoller::extend_polling() {
  polling_deadline_ = monitor_loop_.get_time() + kWindowPollingDuration;
  if (!std::exchange(is_polling_, true)) monitor_loop_.spawn_task(poll_server());
}

Task<> SnapshotWindowPoller::poll_server() {
  const proto::TimeRequest request;
  while (monitor_loop_.get_time() < polling_deadline_) {
    const TimePoint send_time = monitor_loop_.get_time();
    if (const auto response = co_await sampler_.call_server(request)) {
      const SnapshotWindow window{
          .interval = sampler_.get_interval(),
          .min_snapshot = response->min_snapshot(),
          .max_snapshot = sampler_.is_rate_stable() ? response->max_snapshot() : 0,
          .expiry = send_time + kTimeLeaseDuration};
      for (size_t index = 0; index < clocks_.size(); ++index) {
        runtime_.get_loop(index).post_callback(
            [&clock = clocks_[index], window] { clock.set_window(window); });
      }
    }
    co_await sampler_.sleep_until_next_sample();
  }
  is_polling_ = false;
}

}  // namespace tessera
