#pragma once

#include <functional>
#include <string>

#include "metadata/metadata_store.h"
#include "rpc/rpc_node.h"

namespace tessera {

// Answers proto::ControlNodesRequest until the loop stops. Concurrent requests share one probe of
// the store's members.
Task<> serve_control_node_requests(RpcNode& rpc_node, MetadataStore& store,
                                   std::string controller_name, std::function<bool()> is_leader);

}  // namespace tessera
