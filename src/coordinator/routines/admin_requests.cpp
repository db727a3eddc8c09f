#include "coordinator/routines/admin_requests.h"

#include "metadata/admin_client.h"

namespace tessera {

Task<proto::AdminResponse> run_session_admin_request(SessionContext& session,
                                                     proto::AdminRequest request) {
  constexpr Duration kMapPollInterval = 5ms;
  LoopContext& loop = session.loop;
  SessionTransaction& transaction = session.transaction;
  proto::AdminResponse response = co_await run_admin_request(
      loop.rpc_node, std::move(request),
      {.controller_addresses = loop.options.node.controller_addresses,
       .sleep_for = std::bind_front(&SessionTransaction::sleep_for, &transaction)});
  // The session's next statement sees the result in tessera_shards and tessera_nodes.
  while (loop.cluster_view.get_map().version < response.map_version())
    co_await transaction.sleep_for(kMapPollInterval);
  co_return response;
}

}  // namespace tessera
