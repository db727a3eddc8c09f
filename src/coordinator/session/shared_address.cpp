#include "coordinator/session/shared_address.h"

#include <stdexcept>
#include <utility>

#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/session/shared_address.pb.h"
#include "coordinator/state/loop_context.h"

namespace tessera {
namespace {

using Request = proto::ForwardedCancelRequest;
using Response = proto::ForwardedCancelResponse;

constexpr Duration kForwardTimeout = 2s;

Task<> send_request(RpcPeer& peer, const Request& request) {
  co_await peer.call_method<Response>(request, kForwardTimeout);
}

}  // namespace

void serve_shared_address(Runtime& runtime, std::span<const std::unique_ptr<LoopContext>> loops,
                          PgwireServer& server, std::string address) {
  for (size_t index = 0; index < loops.size(); ++index) {
    RpcNode& rpc_node = loops[index]->rpc_node;
    rpc_node.register_handler<Request>(
        [&rpc_node, &server, index](const Request& request, RpcCaller caller) {
          server.cancel_statement(index, {request.process_id(), request.secret()});
          rpc_node.send_response(caller, Response());
        });
  }
  ClusterView& view = loops[0]->cluster_view;
  view.add_listener(
      [&runtime, &view, &server, address = std::move(address), is_listening = false]() mutable {
        if (!view.has_map() || std::exchange(is_listening, true)) return;
        try {
          server.listen_on_shared_address(address);
        } catch (const std::runtime_error& error) {
          runtime.terminate_process(error.what());
        }
      });
}

Task<> forward_cancel_request(LoopContext& loop, CancelKey key) {
  if (!loop.cluster_view.has_map()) co_return;
  Request request;
  request.set_process_id(key.process_id);
  request.set_secret(key.secret);
  co_await call_coordinators(loop.rpc_node, loop.cluster_view,
                             [&](RpcPeer& peer) { return send_request(peer, request); });
}

}  // namespace tessera
