#include "metadata/time/time_server.h"

#include <algorithm>

namespace tessera {
namespace {

// If a worker's clock is further ahead of cluster time, a new term replaces the commit waits.
constexpr Duration kMaxClockLead = 2 * kMaxIntervalWidth;
// The members stop after this long without a coordinator's request.
constexpr Duration kTermIdleTimeout = 1s;
constexpr Duration kTermNoticeInterval = 100ms;
constexpr Duration kTermStatusLifetime = 2ms;

}  // namespace

TimeServer::TimeServer(RpcNode& monitor_node, const TimeSampler& sampler)
    : rpc_node_(monitor_node), loop_(monitor_node.get_loop()), sampler_(sampler) {
  rpc_node_.register_handler<proto::TimeRequest>([this](const proto::TimeRequest& request,
                                                        RpcCaller caller) {
    if (sampler_.get_map()) return rpc_node_.send_response(caller, handle_request(request));
    rpc_node_.send_error(caller, SqlError(SqlState::kCannotConnectNow, "the worker is starting"));
  });
}

Timestamp TimeServer::get_raw_time() const {
  return loop_.get_raw_time().time_since_epoch().count();
}

void TimeServer::start_term(Timestamp min_time) {
  const Timestamp raw_time = get_raw_time();
  offset_ = std::max(raw_time + offset_, min_time) - raw_time;
  term_ = std::make_unique<TimeTerm>(loop_.generate_random() | 1U, *map_);
  status_ = {};
}

// The raw readings enclose the others, so a preemption between two readings has no effect.
bool TimeServer::detect_suspension() {
  const TimePoint raw_start_time = std::exchange(check_raw_time_, loop_.get_raw_time());
  const TimePoint start_time = std::exchange(check_time_, loop_.get_time());
  return check_time_ - start_time > (loop_.get_raw_time() - raw_start_time) * kMaxClockRate + 1ms;
}

proto::TimeResponse TimeServer::handle_request(const proto::TimeRequest& request) {
  // The members' leases have expired while the raw clock stood still, so it counts as a new clock.
  if (detect_suspension() || !term_) {
    clock_id_ = loop_.generate_random();
    term_.reset();
  }
  if (!term_ || map_ != sampler_.get_map()) {
    map_ = sampler_.get_map();
    if (!term_ || !term_->matches_map(*map_)) start_term(loop_.get_wall_time());
  }
  const TimePoint now = loop_.get_time();
  const proto::TimeLeaseReport& report = request.report();
  const bool is_member = request.has_report() &&
                         coordinator_request_time_ > now - kTermIdleTimeout &&
                         term_->has_member(report.node_id(), report.incarnation());
  if (is_member) {
    // A clock returns to the wall time when its lease ends.
    const Timestamp clock = std::max(report.clock(), report.wall_time());
    if (clock > get_raw_time() + offset_ + kMaxClockLead.count()) start_term(clock);
    if (report.term() == term_->get_id()) term_->record_report(report, now);
  } else if (!request.has_report()) {
    coordinator_request_time_ = now;
    notify_silent_members(now);
  }
  if (status_time_ <= now - kTermStatusLifetime) {
    status_time_ = now;
    status_ = term_->compute_status(now);
  }
  proto::TimeResponse response;
  response.set_clock_id(clock_id_);
  response.set_offset(offset_);
  response.set_term(is_member ? term_->get_id() : 0);
  response.set_requests_leases(status_.is_available);
  response.set_min_snapshot(term_->get_min_snapshot());
  response.set_max_snapshot(status_.max_snapshot);
  response.set_raw_time(get_raw_time());
  return response;
}

void TimeServer::notify_silent_members(TimePoint now) {
  if (notice_time_ > now - kTermNoticeInterval) return;
  notice_time_ = now;
  for (const NodeId node_id : term_->list_silent_members(now)) {
    rpc_node_.get_peer(map_->nodes.at(node_id).rpc_address, kMonitorLoopIndex)
        .send_message(proto::TimeTermNotice());
  }
}

}  // namespace tessera
