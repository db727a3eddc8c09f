#include "controller/confirmation_history.h"

#include <algorithm>
#include <set>
#include <string>

#include "replication/protocol_constants.h"

namespace tessera {
namespace {

constexpr Duration kQueryInterval = 500ms;
constexpr Duration kQueryTimeout = 2s;

}  // namespace

ConfirmationHistory::ConfirmationHistory(RpcNode& rpc_node, const ClusterState& state,
                                         NodeMonitor& monitor)
    : rpc_node_(rpc_node),
      loop_(rpc_node.get_loop()),
      state_(state),
      monitor_(monitor),
      start_time_(loop_.get_time()) {
  rpc_node_.register_handler<proto::ConfirmationRequest>(
      [this](const proto::ConfirmationRequest&, RpcCaller caller) {
        rpc_node_.send_response(caller, build_response());
      });
  loop_.spawn_task(run_queries());
}

void ConfirmationHistory::record_write(TimePoint start_time) {
  last_write_time_ = start_time;
  confirmation_times_.resize(state_.shards.size());
  for (const proto::ClusterShardRecord& shard : state_.shards) {
    if (monitor_.get_term_reports().is_confirmed(state_, shard)) {
      confirmation_times_[shard.id()] = start_time;
    }
  }
}

void ConfirmationHistory::record_lost_writes() { start_time_ = loop_.get_time(); }

proto::ConfirmationResponse ConfirmationHistory::build_response() const {
  const TimePoint now = loop_.get_time();
  proto::ConfirmationResponse response;
  response.set_history_nanoseconds((now - start_time_).count());
  response.set_term_token(state_.term_token);
  response.set_map_version(state_.version);
  for (const std::optional<TimePoint>& time : confirmation_times_) {
    response.add_confirmation_age_nanoseconds(time ? (now - *time).count() : -1);
  }
  return response;
}

Task<> ConfirmationHistory::run_queries() {
  bool had_unconfirmed_shard = false;
  while (true) {
    const TimePoint previous_write_time = last_write_time_;
    co_await loop_.sleep_for(kQueryInterval);
    // Only the leader writes.
    const bool has_unconfirmed_shard =
        last_write_time_ != previous_write_time &&
        std::ranges::any_of(state_.shards, [this](const proto::ClusterShardRecord& shard) {
          return !monitor_.get_term_reports().is_confirmed(state_, shard);
        });
    // The workers need one interval to list their controllers.
    if (std::exchange(had_unconfirmed_shard, has_unconfirmed_shard) && has_unconfirmed_shard) {
      co_await query_controllers();
    }
  }
}

Task<> ConfirmationHistory::query_controllers() {
  std::set<std::string> addresses;
  for (const proto::NodeHeartbeatRequest* heartbeat : monitor_.get_heartbeats()) {
    addresses.insert(heartbeat->controller_addresses().begin(),
                     heartbeat->controller_addresses().end());
  }
  if (addresses.empty()) co_return;
  const uint64_t term_token = monitor_.get_term_reports().get_term_token();
  const TimePoint query_time = loop_.get_time();
  const proto::ConfirmationRequest request;
  std::vector responses = {build_response()};
  for (const std::string& address : addresses) {
    auto result = co_await rpc_node_.get_peer(address, kHeartbeatLoopIndex)
                      .call_method<proto::ConfirmationResponse>(request, kQueryTimeout);
    if (result.status != RpcStatus::kOk) co_return;
    responses.push_back(std::move(result.response));
  }
  if (term_token != monitor_.get_term_reports().get_term_token()) co_return;
  inherit_confirmations(responses, loop_.get_time() - query_time);
}

void ConfirmationHistory::inherit_confirmations(
    std::span<const proto::ConfirmationResponse> responses, Duration query_duration) {
  Duration common_history_duration = Duration::max();
  for (const proto::ConfirmationResponse& response : responses) {
    if (!contains_map(state_.history, response.term_token(), response.map_version())) return;
    common_history_duration =
        std::min(common_history_duration, Duration(response.history_nanoseconds()));
  }
  for (const proto::ConfirmationResponse& response : responses) {
    for (int shard_id = 0; shard_id < response.confirmation_age_nanoseconds_size(); ++shard_id) {
      const Duration age(response.confirmation_age_nanoseconds(shard_id));
      if (age >= 0s && add_drift_margin(age + query_duration) < common_history_duration) {
        monitor_.get_term_reports().inherit_confirmation(shard_id);
      }
    }
  }
}

}  // namespace tessera
