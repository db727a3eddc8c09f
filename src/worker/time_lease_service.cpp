#include "worker/time_lease_service.h"

#include <algorithm>

namespace tessera {
namespace {

// After this many failed calls in a row, only a TimeTermNotice resumes the polling.
constexpr int kMaxFailedTimeRequestCount = 3;

}  // namespace

TimeLeaseService::TimeLeaseService(Runtime& runtime, RpcNode& monitor_node,
                                   ClusterView& cluster_view, ReplicationService& replication)
    : runtime_(runtime),
      monitor_loop_(monitor_node.get_loop()),
      replication_(replication),
      sampler_(monitor_node, cluster_view),
      server_(monitor_node, sampler_) {
  monitor_node.register_handler<proto::TimeTermNotice>(
      [this](const proto::TimeTermNotice& /*notice*/, RpcCaller /*caller*/) {
        if (!std::exchange(is_polling_, true)) monitor_loop_.spawn_task(poll_server());
      });
}

Task<> TimeLeaseService::poll_server() {
  bool is_lease_requested = false;
  for (int failure_count = 0; failure_count < kMaxFailedTimeRequestCount;) {
    proto::TimeRequest request;
    *request.mutable_report() = co_await renew_lease(is_lease_requested);
    const auto response = co_await sampler_.call_server(request);
    is_lease_requested = response && response->requests_leases() && sampler_.is_rate_stable();
    failure_count = response ? 0 : failure_count + 1;
    if (response) {
      const uint64_t term = response->term();
      term_ = term == lease_.term || monitor_loop_.get_time() >= lease_.expiry ? term : 0;
      if (term == 0) break;
      for (size_t index = 0; index < runtime_.get_loop_count(); ++index) {
        runtime_.get_loop(index).post_callback(
            [this, index, term, interval = sampler_.get_interval()] {
              replication_.get_clock(index).set_interval(term, interval);
            });
      }
    }
    co_await sampler_.sleep_until_next_sample();
  }
  is_polling_ = false;
}

Task<proto::TimeLeaseReport> TimeLeaseService::renew_lease(bool is_requested) {
  TimeLeaseUpdate update{.term = term_, .interval = sampler_.get_interval()};
  const TimePoint raw_time = monitor_loop_.get_raw_time();
  if (is_requested && term_ != 0 && update.interval.get_width(raw_time) <= kMaxIntervalWidth) {
    Timestamp end = update.interval.get_earliest(raw_time) + kTimeLeaseDuration.count();
    if (lease_.term == term_) end = std::max(end, lease_.end);
    lease_ = {term_, end, monitor_loop_.get_time() + update.interval.get_time_until(raw_time, end)};
    update.lease = lease_;
  }
  return update_loops(update);
}

Task<proto::TimeLeaseReport> TimeLeaseService::update_loops(TimeLeaseUpdate update) {
  report_.Clear();
  pending_loop_count_ = runtime_.get_loop_count();
  for (size_t index = 0; index < runtime_.get_loop_count(); ++index) {
    runtime_.get_loop(index).post_callback([this, index, update] {
      monitor_loop_.post_callback([this, report = replication_.update_time_lease(index, update)] {
        const Timestamp clock = std::max(report_.clock(), report.clock());
        report_.MergeFrom(report);
        report_.set_clock(clock);
        if (--pending_loop_count_ == 0) loops_updated_.notify_all();
      });
    });
  }
  co_await loops_updated_.wait_for_notification(monitor_loop_);
  report_.set_term(update.term);
  report_.set_lease_end(update.lease ? update.lease->end : 0);
  report_.set_wall_time(monitor_loop_.get_wall_time());
  report_.set_has_unstable_rate(!sampler_.is_rate_stable());
  co_return report_;
}

}  // namespace tessera
