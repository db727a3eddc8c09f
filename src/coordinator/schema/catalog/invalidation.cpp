#include "coordinator/schema/catalog/invalidation.h"

#include <spdlog/spdlog.h>

#include "coordinator/coordinator_loops.h"
#include "coordinator/schema/catalog/invalidation.pb.h"
#include "coordinator/schema/locks/announcement_store.h"
#include "coordinator/state/session_context.h"
#include "pgwire/null_client.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr ShardId kCatalogShardId = 0;
// The time in which the failure of the catalog's workers reaches the map.
constexpr Duration kMaxOutageDetectionDelay = 5s;

void update_outage_start_time(LoopContext& loop) {
  std::optional<TimePoint>& start_time = loop.catalog_state.outage_start_time;
  if (has_live_majority(loop.cluster_view.get_map(), kCatalogShardId)) {
    start_time.reset();
  } else if (!start_time) {
    start_time = loop.event_loop.get_time();
  }
}

Task<> send_invalidation(EventLoop& loop, CoordinatorLoop recipient,
                         const proto::InvalidateTablesRequest& request, bool waits_for_expiry,
                         size_t& unacknowledged_count) {
  ++unacknowledged_count;
  if (!recipient.is_alive && !waits_for_expiry) co_return recipient.peer->send_message(request);
  const TimePoint expiry_time = loop.get_time() + kUncheckedEntryLifetime;
  const auto result = co_await recipient.peer->call_method<proto::InvalidateTablesResponse>(
      request, kUncheckedEntryLifetime);
  if (result.status == RpcStatus::kOk) --unacknowledged_count;
  if (result.status != RpcStatus::kOk && waits_for_expiry && loop.get_time() < expiry_time)
    co_await loop.sleep_for(expiry_time - loop.get_time());
}

struct MapCheck {
  bool has_ended = false;
  bool has_all_coordinators = false;
  WaitQueue ended;
};

// A loop registers before it reads the catalog. So one that is missing from the result of this
// read finds the committed change.
Task<> check_map_version(LoopContext& loop, uint64_t map_version, std::shared_ptr<MapCheck> check) {
  NullClient client;
  try {
    SessionContext session(loop, {}, client);
    AnnouncementStore store(loop.catalog_plans, session.transaction);
    check->has_all_coordinators = co_await store.fetch_map_version() <= map_version;
  } catch (const SqlError& error) {
    spdlog::debug("could not read the required map version: {}", error.message);
  }
  check->has_ended = true;
  check->ended.notify_all();
}

Task<> add_session_count(CoordinatorLoop recipient, const proto::CountSessionsRequest& request,
                         DatabaseSessions& sessions) {
  const auto result = co_await recipient.peer->call_method<proto::CountSessionsResponse>(
      request, kUncheckedEntryLifetime);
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

bool is_extended_by_outage(const LoopContext& loop, TimePoint expiry_time) {
  const std::optional<TimePoint>& start_time = loop.catalog_state.outage_start_time;
  return start_time && expiry_time >= *start_time - kMaxOutageDetectionDelay;
}

bool are_routines_confirmed(const LoopContext& loop) {
  const RoleCache& cache = loop.role_cache;
  return loop.catalog_state.outage_start_time &&
         cache.verified_announcement_count == cache.announcement_count &&
         loop.event_loop.get_time() < std::max(cache.expiry_time, cache.confirmation_expiry_time);
}

void register_catalog_handlers(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop] { update_outage_start_time(loop); });
  RpcNode& rpc_node = loop.rpc_node;
  DescriptorCache& cache = loop.descriptor_cache;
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
  rpc_node.register_handler<proto::InvalidateTablesRequest>(
      [&](const proto::InvalidateTablesRequest& request, RpcCaller caller) {
        apply_invalidation(request, cache);
        rpc_node.send_response(caller, proto::InvalidateTablesResponse());
      });
}

proto::InvalidateTablesRequest encode_invalidation(std::span<const CatalogKey> keys) {
  proto::InvalidateTablesRequest request;
  for (const CatalogKey& key : keys) {
    auto& encoded_key = *request.add_keys();
    encoded_key.set_database_oid(key.database_oid);
    encoded_key.set_schema(key.schema);
    encoded_key.set_name(key.name);
    encoded_key.set_name_qualifier(key.name_qualifier);
    encoded_key.set_oid(key.oid);
  }
  return request;
}

void apply_invalidation(const proto::InvalidateTablesRequest& request, DescriptorCache& cache) {
  for (const auto& key : request.keys())
    cache.invalidate_key(
        {key.database_oid(), key.schema(), key.name(), key.name_qualifier(), key.oid()});
}

Task<bool> broadcast_invalidation(LoopContext& loop, std::vector<CatalogKey> keys,
                                  bool waits_for_expiry) {
  EventLoop& event_loop = loop.event_loop;
  const TimePoint expiry_time = event_loop.get_time() + kUncheckedEntryLifetime;
  const auto map_check = std::make_shared<MapCheck>();
  event_loop.spawn_task(check_map_version(loop, loop.cluster_view.get_map().version, map_check));
  const proto::InvalidateTablesRequest request = encode_invalidation(keys);
  size_t unacknowledged_count = 0;
  TaskGroup calls(event_loop);
  for (const CoordinatorLoop& recipient :
       list_coordinator_loops(loop.rpc_node, loop.cluster_view)) {
    calls.start_task(
        send_invalidation(event_loop, recipient, request, waits_for_expiry, unacknowledged_count));
  }
  const bool has_departing_recipient = loop.cluster_view.has_departing_coordinator();
  co_await calls.wait_for_tasks();
  if (!map_check->has_ended)
    co_await map_check->ended.wait_for_notification(event_loop, expiry_time);
  if (map_check->has_all_coordinators && !has_departing_recipient)
    co_return unacknowledged_count == 0;
  if (waits_for_expiry && event_loop.get_time() < expiry_time)
    co_await event_loop.sleep_for(expiry_time - event_loop.get_time());
  co_return false;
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
