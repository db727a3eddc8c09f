#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "metadata/admin.pb.h"
#include "rpc/rpc_node.h"

namespace tessera {

struct AdminCallOptions {
  std::vector<std::string> controller_addresses;
  // The call fails once no leading controller has answered for this long.
  Duration leader_timeout = 30s;
  // Every wait goes through this function, which can end the call by throwing. The default is
  // EventLoop::sleep_for.
  std::function<Task<>(Duration)> sleep_for;
  // If set, it is called with each unfinished response.
  std::function<void(const proto::AdminResponse&)> report_progress;
};

// Sends `request` with a new token to whichever controller leads, until it has finished. Throws
// SqlError if it is refused or fails. The operation continues if the call ends early.
Task<proto::AdminResponse> run_admin_request(RpcNode& rpc_node, proto::AdminRequest request,
                                             AdminCallOptions options);

inline bool is_move_finished(const proto::ShardMove& move) {
  return move.phase() >= proto::ShardMove::DONE;
}

// Returns the elements of `node_ids` that are not in `excluded_ids`.
std::vector<uint32_t> subtract_nodes(const google::protobuf::RepeatedField<uint32_t>& node_ids,
                                     const google::protobuf::RepeatedField<uint32_t>& excluded_ids);

// The text forms of a move's fields, for users.
struct MoveDescription {
  std::string reason;
  std::string phase;
  // Names separated by commas: the workers that lose and gain a replica or, if there are none, the
  // old and new preferred primary.
  std::string source;
  std::string target;
  std::string new_primary;
};

std::map<NodeId, std::string> index_node_names(const proto::AdminResponse& response);
MoveDescription describe_move(const proto::ShardMove& move,
                              const std::map<NodeId, std::string>& node_names);

}  // namespace tessera
