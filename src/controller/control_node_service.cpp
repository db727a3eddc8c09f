#include "controller/control_node_service.h"

#include "metadata/control_nodes.pb.h"
#include "runtime/wait_queue.h"

namespace tessera {

Task<> serve_control_node_requests(RpcNode& rpc_node, MetadataStore& store,
                                   std::string controller_name, std::function<bool()> is_leader) {
  std::vector<RpcCaller> callers;
  WaitQueue request_arrival;
  rpc_node.register_handler<proto::ControlNodesRequest>(
      [&](const proto::ControlNodesRequest&, RpcCaller caller) {
        callers.push_back(caller);
        request_arrival.notify_all();
      });
  while (true) {
    co_await request_arrival.wait_for_notification(rpc_node.get_loop());
    proto::ControlNodesResponse response;
    for (const MetadataStoreMember& member : co_await store.probe_members()) {
      auto& record = *response.add_store_members();
      record.set_name(member.name);
      record.set_address(member.address);
      record.set_is_alive(member.is_alive);
    }
    response.set_controller_name(controller_name);
    response.set_is_leader(is_leader());
    for (const RpcCaller caller : std::exchange(callers, {}))
      rpc_node.send_response(caller, response);
  }
}

}  // namespace tessera
