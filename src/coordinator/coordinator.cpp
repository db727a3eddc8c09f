#include "coordinator/coordinator.h"

#include "changes/resolved_timestamp.h"
#include "common/shared_memory_pool.h"
#include "coordinator/background_scheduler.h"
#include "coordinator/backup/backup_service.h"
#include "coordinator/commands/ddl/abandonment_watcher.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/temporary_tables.h"
#include "coordinator/introspection/monitoring/statistics_views.h"
#include "coordinator/introspection/progress/progress_views.h"
#include "coordinator/introspection/session_activity.h"
#include "coordinator/logical/slot_retention.h"
#include "coordinator/notifications/notification_client.h"
#include "coordinator/routines/lost_session_locks.h"
#include "coordinator/routines/sequences/uncommitted_states.h"
#include "coordinator/schema/catalog/cache_prefetch.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/schema/locks/lock_announcements.h"
#include "coordinator/schema/statistics/statistics_cache.h"
#include "coordinator/schema/statistics/table_analysis.h"
#include "coordinator/session/shared_address.h"
#include "coordinator/session/sql_session.h"
#include "coordinator/state/id_block_client.h"
#include "coordinator/state/membership_lease.h"
#include "coordinator/state/session_identity.h"
#include "coordinator/state/settings.h"
#include "coordinator/state/stored_settings.h"
#include "metadata/quorum/quorum_member.h"
#include "metadata/wall_clocks.h"
#include "pgwire/server.h"
#include "sql/routines/pure_calls.h"
#include "types/time_zone.h"

namespace tessera {

namespace {

std::shared_ptr<const SettingValues> create_node_settings(const CoordinatorOptions& options) {
  SessionSettings settings(create_default_settings(options.user), {});
  settings.change_setting("log_min_duration_statement", options.log_min_duration_statement,
                          /*is_local=*/false);
  const auto values = std::make_shared<SettingValues>(settings.get_values());
  const size_t index =
      find_setting_definition("max_connections") - get_setting_definitions().data();
  values->texts[index] = std::to_string(options.max_connection_count);
  values->is_overridden.reset();
  return values;
}

Task<> store_backup_response(SessionContext& session, const proto::BackupRequest& request,
                             proto::BackupResponse& response) {
  response = co_await handle_backup_request(session, request);
}

}  // namespace

struct Coordinator::Components {
  LoopContext& get_started_loop(size_t loop_index) {
    LoopContext& loop = *loops[loop_index];
    if (!loop.cluster_view.has_map()) {
      throw SqlError(SqlState::kCannotConnectNow, "the database system is starting up")
          .with_detail("The coordinator has not received the shard map from the controller yet.");
    }
    return loop;
  }

  CoordinatorOptions options;
  SharedMemoryPool memory_pool{options.statement_memory_size};
  SharedMemoryPool copy_line_pool{options.statement_memory_size / 2};
  SharedMemoryPool idle_statement_pool{options.statement_memory_size / 8};
  std::unique_ptr<RpcServer> rpc_server;
  std::unique_ptr<ClusterClient> cluster_client;
  std::optional<QuorumMember> quorum_member;
  std::unique_ptr<IdBlockClient> id_allocator;
  std::deque<ResolvedTimestampTracker> resolved_timestamps;
  SharedDescriptorCache shared_descriptor_cache;
  StatisticsCache statistics_cache;
  std::vector<std::unique_ptr<LoopContext>> loops;
  std::deque<NotificationClient> notification_clients;
  std::unique_ptr<PgwireServer> pgwire_server;
};

Coordinator::Coordinator(Runtime& runtime, const CoordinatorOptions& options)
    : components_(std::make_unique<Components>(options)) {
  install_pure_routine_runner();
  load_time_zone_names();
  auto& rpc_server = components_->rpc_server;
  auto& cluster_client = components_->cluster_client;
  rpc_server = create_rpc_server(runtime, options.node.listen_address, options.node.cluster_name);
  cluster_client =
      create_cluster_client(runtime, *rpc_server, NodeRole::kCoordinator, options.node);
  components_->quorum_member.emplace(runtime, *rpc_server, /*file_system=*/nullptr);
  for (size_t index = 0; index < runtime.get_loop_count(); ++index)
    cluster_client->get_view(index).get_quorum().set_local_member(*components_->quorum_member);
  components_->id_allocator = std::make_unique<IdBlockClient>(runtime.get_loop(0), *cluster_client);
  IdBlockClient& id_allocator = *components_->id_allocator;
  for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
    RpcNode& rpc_node = rpc_server->get_node(index);
    ClusterView& view = cluster_client->get_view(index);
    LoopContext& loop = *components_->loops.emplace_back(std::make_unique<LoopContext>(
        components_->options, runtime.get_loop(index), rpc_node, view, id_allocator,
        create_transaction_driver(rpc_node, view, id_allocator), create_node_settings(options),
        components_->statistics_cache));
    loop.descriptor_cache.set_shared_cache(components_->shared_descriptor_cache);
    loop.spill_storage = create_spill_storage(runtime, index, components_->memory_pool);
    loop.copy_line_pool = &components_->copy_line_pool;
    loop.idle_statement_pool = &components_->idle_statement_pool;
    loop.resolved_timestamp = &components_->resolved_timestamps.emplace_back(loop.event_loop, view);
    loop.notification_client = &components_->notification_clients.emplace_back(loop);
    register_retention_handler(loop);
    register_wall_clock_handler(loop.rpc_node);
    register_catalog_handlers(loop);
    register_reload_handler(loop);
    serve_lock_announcements(loop);
    register_lost_lock_handler(loop);
    loop.event_loop.spawn_task(confirm_departures(loop));
    if (index == 0) watch_for_abandoned_schemas(loop);
    if (index == 0) watch_for_abandoned_states(loop);
    if (index == 0) watch_for_abandonments(loop);
    if (index == 0) loop.event_loop.spawn_task(prefetch_descriptors(loop));
    if (index == 0) loop.event_loop.spawn_task(schedule_background_work(loop, id_allocator));
    register_analyze_handler(loop);
    register_activity_handler(loop);
    register_progress_handler(loop);
    register_statistics_handlers(loop);
    cluster_client->add_reporter(
        index, [&loop](LoopReport& report) { loop.transaction_driver->fill_report(report); });
  }
  if (options.sql_listen_address.empty()) return;
  PgwireOptions pgwire_options{
      .listen_address = options.sql_listen_address,
      .user = options.user,
      .password = options.password,
      .find_verifier = std::bind_front(&Coordinator::find_verifier, this),
      .check_started = [this](size_t index) { components_->get_started_loop(index); },
      .count_usable_loops = options.count_usable_loops,
      .tls_context = options.tls_context,
      .is_tls_required = options.is_tls_required,
      .max_connection_count = options.max_connection_count};
  const bool has_shared_address = !options.shared_sql_listen_address.empty();
  if (has_shared_address) {
    pgwire_options.forward_cancel_request = [this](size_t loop_index, CancelKey key) {
      return forward_cancel_request(*components_->loops[loop_index], key);
    };
  }
  components_->pgwire_server = create_pgwire_server(runtime, pgwire_options, *this);
  if (has_shared_address) {
    serve_shared_address(runtime, components_->loops, *components_->pgwire_server,
                         options.shared_sql_listen_address);
  }
}

Coordinator::~Coordinator() = default;

Task<> Coordinator::prepare_exit(ShutdownMode mode) {
  if (mode == ShutdownMode::kGraceful && components_->pgwire_server)
    co_await components_->pgwire_server->drain_connections();
}

std::unique_ptr<Session> Coordinator::create_session(size_t loop_index,
                                                     const SessionStartup& startup,
                                                     SessionClient& client) {
  return create_sql_session(components_->get_started_loop(loop_index), *components_->id_allocator,
                            startup, client);
}

Task<> Coordinator::run_backup_request(size_t loop_index, const proto::BackupRequest& request,
                                       proto::BackupResponse& response) {
  return run_in_new_session(components_->get_started_loop(loop_index), [&](auto& session) {
    return store_backup_response(session, request, response);
  });
}

Task<std::optional<ScramVerifier>> Coordinator::find_verifier(size_t loop_index, std::string user) {
  return find_role_verifier(components_->get_started_loop(loop_index), std::move(user));
}

}  // namespace tessera
