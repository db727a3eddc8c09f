#include "worker/migration_handlers.h"

namespace tessera {

void register_migration_handlers(RpcNode& rpc_node, ShardSet& shards) {
  rpc_node.register_handler<proto::AdoptRequest>(
      [&](const proto::AdoptRequest& request, RpcCaller caller) {
        const auto primary = shards.find_primary(request.shard_id());
        if (!primary || primary->get_epoch() != request.epoch())
          return rpc_node.send_error(caller, make_unavailable_error(request.shard_id()));
        proto::AdoptResponse response;
        for (const TransactionId id : request.transaction_ids()) {
          if (primary->get_migration().try_adopt_transaction(id, caller.connection_id))
            response.add_transaction_ids(id);
        }
        rpc_node.send_response(caller, response);
      });
  rpc_node.register_handler<proto::ForwardedAbortRequest>(
      [&](const proto::ForwardedAbortRequest& request, RpcCaller caller) {
        const auto primary = shards.find_primary(request.shard_id());
        if (!primary || primary->get_migration().is_logged())
          return rpc_node.send_error(caller, make_unavailable_error(request.shard_id()));
        const auto transaction = primary->get_locks().find_transaction(request.transaction_id());
        if (transaction && transaction->commit.is_active())
          primary->abort_transaction(*transaction);
        rpc_node.send_response(caller, proto::FinishResponse());
      });
}

}  // namespace tessera
