#include "metadata/admin_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <optional>

#include "metadata/heartbeat.h"

namespace tessera {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kPollInterval = 20ms;

// The latest call to one controller. It outlives a run_admin_request that ends early.
struct ControllerCall {
  bool is_in_flight = false;
  std::optional<RpcResult<proto::AdminResponse>> result;
};

std::string format_enum_name(const std::string& name) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"_", " "}});
}

}  // namespace

Task<proto::AdminResponse> run_admin_request(RpcNode& rpc_node, proto::AdminRequest request,
                                             AdminCallOptions options) {
  EventLoop& loop = rpc_node.get_loop();
  request.set_token(std::max<uint64_t>(loop.generate_random(), 1));
  const auto calls =
      std::make_shared<std::vector<ControllerCall>>(options.controller_addresses.size());
  TimePoint response_time = loop.get_time();
  std::string last_failure;
  while (true) {
    for (size_t index = 0; index < calls->size(); ++index) {
      ControllerCall& call = (*calls)[index];
      if (auto result = std::exchange(call.result, std::nullopt)) {
        if (result->status == RpcStatus::kRemoteError) throw std::move(*result->error);
        if (result->error) last_failure = " The last failure: " + result->error->message + ".";
        if (result->status == RpcStatus::kOk && result->response.is_leader()) {
          const proto::AdminOperation& operation = result->response.operation();
          if (operation.is_finished() && operation.error().empty()) {
            co_return std::move(result->response);
          }
          if (operation.is_finished()) {
            throw SqlError(SqlState::kObjectNotInPrerequisiteState, "{}", operation.error());
          }
          response_time = loop.get_time();
          if (options.report_progress) options.report_progress(result->response);
        }
      }
      if (std::exchange(call.is_in_flight, true)) continue;
      rpc_node.get_peer(options.controller_addresses[index], 0)
          .start_call<proto::AdminResponse>(request, kCallTimeout,
                                            [calls, index](RpcResult<proto::AdminResponse> result) {
                                              (*calls)[index] = {.result = std::move(result)};
                                            });
    }
    if (loop.get_time() - response_time > options.leader_timeout) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     "no leading controller has answered for {} s", options.leader_timeout / 1s)
          .with_detail(fmt::format("The controllers are at {}. They continue any move that they "
                                   "have recorded when one of them leads again.{}",
                                   absl::StrJoin(options.controller_addresses, ", "),
                                   last_failure));
    }
    co_await (options.sleep_for ? options.sleep_for(kPollInterval) : loop.sleep_for(kPollInterval));
  }
}

std::vector<uint32_t> subtract_nodes(
    const google::protobuf::RepeatedField<uint32_t>& node_ids,
    const google::protobuf::RepeatedField<uint32_t>& excluded_ids) {
  std::vector<uint32_t> difference;
  std::ranges::copy_if(node_ids, std::back_inserter(difference),
                       [&](uint32_t id) { return std::ranges::count(excluded_ids, id) == 0; });
  return difference;
}

std::map<NodeId, std::string> index_node_names(const proto::AdminResponse& response) {
  std::map<NodeId, std::string> node_names;
  for (const std::string& name : response.node_names()) node_names[derive_node_id(name)] = name;
  return node_names;
}

MoveDescription describe_move(const proto::ShardMove& move,
                              const std::map<NodeId, std::string>& node_names) {
  const auto get_name = [&](uint32_t node_id) {
    const auto entry = node_names.find(node_id);
    return entry == node_names.end() ? std::to_string(node_id) : entry->second;
  };
  const auto describe_difference = [&](const auto& node_ids, const auto& excluded_ids) {
    const std::vector<uint32_t> difference = subtract_nodes(node_ids, excluded_ids);
    if (difference.empty()) return get_name(node_ids[0]);
    return absl::StrJoin(difference, ",",
                         [&](std::string* output, uint32_t id) { *output += get_name(id); });
  };
  return {.reason = format_enum_name(proto::ShardMove::Reason_Name(move.reason())),
          .phase = format_enum_name(proto::ShardMove::Phase_Name(move.phase())),
          .source = describe_difference(move.old_replicas(), move.new_replicas()),
          .target = describe_difference(move.new_replicas(), move.old_replicas()),
          .new_primary = get_name(move.new_replicas(0))};
}

}  // namespace tessera
