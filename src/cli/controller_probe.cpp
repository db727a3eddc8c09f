#include "cli/controller_probe.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <span>
#include <thread>

#include "rpc/rpc_node.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

constexpr auto kStatusTimeout = 1000ms;
constexpr auto kPollInterval = 50ms;

using StatusResult = RpcResult<proto::ClusterStatusResponse>;

bool is_from_leader(const StatusResult& result) {
  return result.status == RpcStatus::kOk && result.response.is_leader();
}

// Returns the leader's result, or else the last one. The calls are concurrent, so that an
// unresponsive controller does not delay the leader's response.
StatusResult query_controllers(const ControllerEndpoints& controllers,
                               std::span<const std::string> addresses) {
  StatusResult result;
  size_t pending_count = addresses.size();
  const auto runtime = create_process_runtime(
      {.should_handle_signals = false, .tls_context = controllers.tls_context});
  const auto rpc_server = create_rpc_server(*runtime, "", controllers.cluster_name);
  runtime->get_loop(0).post_callback([&] {
    for (const std::string& address : addresses) {
      rpc_server->get_node(0)
          .get_peer(address, 0)
          .start_call<proto::ClusterStatusResponse>(
              proto::ClusterStatusRequest(), kStatusTimeout, [&](StatusResult received) {
                if (is_from_leader(result)) return;
                result = std::move(received);
                if (--pending_count == 0 || is_from_leader(result)) runtime->request_stop();
              });
    }
  });
  runtime->run_loops();
  return result;
}

}  // namespace

StatusResult call_controller(const ControllerEndpoints& controllers, const std::string& address) {
  return query_controllers(controllers, {&address, 1});
}

std::optional<proto::ClusterStatusResponse> fetch_controller_status(
    const ControllerEndpoints& controllers) {
  if (controllers.addresses.empty()) return std::nullopt;
  StatusResult result = query_controllers(controllers, controllers.addresses);
  if (!is_from_leader(result)) return std::nullopt;
  return std::move(result.response);
}

std::string describe_unavailability(const std::optional<proto::ClusterStatusResponse>& status) {
  if (!status.has_value()) return "no controller is the leader";
  if (status->shard_count() == 0) return "the shards have not been placed";
  if (status->serving_shard_count() == status->shard_count() &&
      status->unconfirmed_shard_count() == 0 && !status->lacks_timestamp_quorum()) {
    return "";
  }
  return describe_shards(*status);
}

std::string describe_shards(const proto::ClusterStatusResponse& status) {
  std::string description = fmt::format("{} of {} shards accept writes",
                                        status.serving_shard_count(), status.shard_count());
  if (status.unconfirmed_shard_count() > 0)
    description += fmt::format("; {} shards are unconfirmed", status.unconfirmed_shard_count());
  if (!status.awaited_workers().empty()) {
    description += fmt::format(" until these workers return or are abandoned: {}",
                               fmt::join(status.awaited_workers(), ", "));
  }
  if (!status.lacks_timestamp_quorum()) return description;
  description += "; no statement runs until the timestamp quorum has a majority";
  if (!status.dead_quorum_members().empty())
    description += fmt::format(" (down: {})", fmt::join(status.dead_quorum_members(), ", "));
  return description;
}

void wait_for_new_heartbeats(const ControllerEndpoints& controllers) {
  // The last heartbeat, one that can be in transit, and a new one.
  constexpr size_t kRequiredHeartbeatCount = 3;
  std::map<std::string, std::set<uint64_t>> heartbeat_numbers;
  while (const auto status = fetch_controller_status(controllers)) {
    bool is_current = true;
    for (int index = 0; index < status->heartbeat_numbers_size(); ++index) {
      std::set<uint64_t>& numbers = heartbeat_numbers[status->ready_nodes(index)];
      numbers.insert(status->heartbeat_numbers(index));
      is_current &= numbers.size() >= kRequiredHeartbeatCount;
    }
    if (is_current) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string wait_for_replicas(const ControllerEndpoints& controllers,
                              std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const auto status = fetch_controller_status(controllers);
    std::string condition = describe_unavailability(status);
    if (condition.empty() && status && !status->lagging_nodes().empty()) {
      condition = fmt::format("these nodes are down or have not caught up: {}",
                              fmt::join(status->lagging_nodes(), ", "));
    }
    if (condition.empty() && status && status->concentrated_shard_count() > 0) {
      condition = fmt::format("{} shards have yet to be spread over more zones",
                              status->concentrated_shard_count());
    }
    if (condition.empty() || std::chrono::steady_clock::now() >= deadline) return condition;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace tessera
