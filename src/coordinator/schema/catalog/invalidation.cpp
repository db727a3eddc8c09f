#include "coordinator/schema/catalog/invalidation.h"

#include "coordinator/coordinator_loops.h"
#include "coordinator/state/session_context.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kSessionCountTimeout = 1s;

Task<> add_session_count(CoordinatorLoop recipient, const proto::CountSessionsRequest& request,
                         DatabaseSessions& sessions) {
  const auto result = co_await recipient.peer->call_method<proto::CountSessionsResponse>(
      request, kSessionCountTimeout);
  sessions.session_count += result.response.session_count();
  sessions.is_incomplete |=
      result.status != RpcStatus::kOk && !has_exited(recipient, result.status, *result.error);
}

}  // namespace

Task<> call_coordinators(RpcNode& rpc_node, const ClusterView& cluster_view,
                         absl::FunctionRef<Task<>(RpcPeer&)> call) {
  TaskGroup calls(rpc_node.get_loop());
  for (const CoordinatorLoop& recipient : list_coordinator_loops(rpc_node, cluster_view)) {
    if (recipient.is_alive) calls.start_task(call(*recipient.peer));
  }
  co_await calls.wait_for_tasks();
}

void register_catalog_handlers(LoopContext& loop) {
  loop.change_tracker.register_handlers();
  RpcNode& rpc_node = loop.rpc_node;
  rpc_node.register_handler<proto::CountSessionsRequest>(
      [&](const proto::CountSessionsRequest& request, RpcCaller caller) {
        proto::CountSessionsResponse response;
        for (SessionActivity* activity : loop.sessions) {
          const SessionContext& session = activity->get_session();
          const bool is_match = request.role_oid() != 0
                                    ? session.settings.get_login_role().oid == request.role_oid()
                                    : session.catalog.get_database_oid() == request.database_oid();
          if (!is_match || (request.omits_background_sessions() && !activity->terminate_session))
            continue;
          response.set_session_count(response.session_count() + 1);
          if (request.terminates() && activity->terminate_session) activity->terminate_session();
        }
        rpc_node.send_response(caller, response);
      });
}

proto::CatalogKeys encode_invalidation(std::span<const CatalogKey> keys) {
  proto::CatalogKeys encoded_keys;
  for (const CatalogKey& key : keys) {
    auto& encoded_key = *encoded_keys.add_keys();
    encoded_key.set_database_oid(key.database_oid);
    encoded_key.set_schema(key.schema);
    encoded_key.set_name(key.name);
    encoded_key.set_name_qualifier(key.name_qualifier);
    encoded_key.set_oid(key.oid);
  }
  return encoded_keys;
}

CatalogKey decode_catalog_key(const proto::CatalogKeys::Key& key) {
  return {key.database_oid(), key.schema(), key.name(), key.name_qualifier(), key.oid()};
}

void apply_invalidation(const proto::CatalogKeys& keys, DescriptorCache& cache) {
  if (keys.has_all_keys()) cache.invalidate_all_keys();
  for (const auto& key : keys.keys()) cache.invalidate_key(decode_catalog_key(key));
}

Task<DatabaseSessions> count_database_sessions(RpcNode& rpc_node, const ClusterView& cluster_view,
                                               uint32_t database_oid, bool terminates) {
  proto::CountSessionsRequest request;
  request.set_terminates(terminates);
  request.set_database_oid(database_oid);
  return count_sessions(rpc_node, cluster_view, std::move(request));
}

Task<DatabaseSessions> count_sessions(RpcNode& rpc_node, const ClusterView& cluster_view,
                                      proto::CountSessionsRequest request) {
  DatabaseSessions sessions;
  TaskGroup calls(rpc_node.get_loop());
  for (const CoordinatorLoop& recipient : list_coordinator_loops(rpc_node, cluster_view))
    calls.start_task(add_session_count(recipient, request, sessions));
  co_await calls.wait_for_tasks();
  co_return sessions;
}

}  // namespace tessera
