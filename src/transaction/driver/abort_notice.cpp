#include "transaction/driver/abort_notice.h"

#include "transaction/messages.pb.h"

namespace tessera {
namespace {

void notify_other_loops(DriverContext& context, TransactionId id) {
  const auto& nodes = context.cluster_view.get_map().nodes;
  const auto node = nodes.find(context.cluster_view.get_local_node_id());
  if (node == nodes.end()) return;
  proto::AbortNotice notice;
  notice.set_transaction_id(id);
  for (uint32_t loop_index = 1; loop_index < node->second.loop_count; ++loop_index) {
    context.rpc_node.get_peer(node->second.rpc_address, loop_index).send_message(notice);
  }
}

}  // namespace

void broadcast_abort_notice(DriverContext& context, TransactionId id) {
  proto::AbortNotice notice;
  notice.set_transaction_id(id);
  notice.set_is_for_all_loops(true);
  for (const auto& [node_id, node] : context.cluster_view.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive) {
      context.rpc_node.get_peer(node.rpc_address, 0).send_message(notice);
    }
  }
}

void register_abort_notice_handler(DriverContext& context,
                                   absl::AnyInvocable<void(TransactionId)> handler) {
  context.rpc_node.register_handler<proto::AbortNotice>(
      [&context, handler = std::move(handler)](const proto::AbortNotice& notice,
                                               RpcCaller /*caller*/) mutable {
        handler(notice.transaction_id());
        if (notice.is_for_all_loops() && context.cluster_view.has_map()) {
          notify_other_loops(context, notice.transaction_id());
        }
      });
}

}  // namespace tessera
