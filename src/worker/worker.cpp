#include "worker/worker.h"

#include <deque>
#include <functional>

#include "changes/change_service.h"
#include "changes/notification_relay.h"
#include "metadata/quorum/quorum_member.h"
#include "metadata/wall_clocks.h"
#include "sql/executor/spill/spill_storage.h"
#include "sql/routines/pure_calls.h"
#include "storage/key_value_store.h"
#include "worker/ceiling_service.h"
#include "worker/checksum_service.h"
#include "worker/participant_service.h"
#include "worker/sample_service.h"
#include "worker/vacuum_service.h"

namespace tessera {
namespace {

// The controller treats reads that stall for this long like a slow sync.
constexpr Duration kMinReadStall = 500ms;

// What one event loop of the worker owns.
struct WorkerLoop {
  WorkerLoop(RpcNode& rpc_node, ClusterView& cluster_view, MvccStore& store,
             Duration decision_retention, std::unique_ptr<SpillStorage> loop_spill_storage)
      : spill_storage(std::move(loop_spill_storage)),
        program_runner(create_fragment_runner(spill_storage.get())),
        participant(rpc_node, cluster_view, store, clock, *program_runner, decision_retention) {}

  HybridClock clock;
  std::unique_ptr<SpillStorage> spill_storage;
  std::unique_ptr<ProgramRunner> program_runner;
  ParticipantService participant;
};

}  // namespace

struct Worker::Components {
  KeyValueStore& key_value_store;
  std::shared_ptr<RestartRecord> restart_record;
  std::optional<RestartProof> restart_proof;
  std::unique_ptr<RpcServer> rpc_server;
  std::unique_ptr<ClusterClient> cluster_client;
  std::unique_ptr<StorageEngine> storage;
  std::deque<WorkerLoop> loops;
  std::deque<DiskWatchdog> disk_watchdogs;
  std::unique_ptr<ReplicationService> replication;
  std::optional<QuorumMember> quorum_member;

  void fill_report(size_t loop_index, LoopReport& report) {
    loops[loop_index].clock.observe_timestamp(cluster_client->get_min_clock_timestamp());
    replication->fill_report(loop_index, report);
    report.previous_first_segment_id = restart_proof->get_previous_first_segment_id();
    report.previous_frame_count = restart_proof->get_previous_frame_count();
    report.reserved_byte_count = key_value_store.get_compaction_space();
    if (const Duration stall = key_value_store.get_read_stall_duration(); stall >= kMinReadStall)
      report.sync_delay = std::max(report.sync_delay, stall);
    loops[loop_index].participant.fill_report(report,
                                              cluster_client->get_view(loop_index).has_map());
    storage->get_store(loop_index)
        .raise_garbage_collection_horizon(cluster_client->get_garbage_collection_horizon());
    storage->get_store(loop_index).get_transaction_memory().resize_caches();
  }
};

Worker::Worker(Runtime& runtime, KeyValueStore& key_value_store, const WorkerOptions& options)
    : components_(std::make_unique<Components>(key_value_store, options.restart_record)) {
  install_pure_routine_runner();
  Components& parts = *components_;
  parts.rpc_server =
      create_rpc_server(runtime, options.node.listen_address, options.node.cluster_name);
  parts.cluster_client =
      create_cluster_client(runtime, *parts.rpc_server, NodeRole::kWorker, options.node);
  parts.storage = create_storage_engine(runtime, key_value_store, options.transaction_memory_size);
  parts.storage->start_space_management(options.replication.segment_size);

  std::vector<ReplicationLoopContext> loop_contexts;
  for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
    RpcNode& rpc_node = parts.rpc_server->get_node(index);
    ClusterView& cluster_view = parts.cluster_client->get_view(index);
    MvccStore& store = parts.storage->get_store(index);
    WorkerLoop& loop = parts.loops.emplace_back(
        rpc_node, cluster_view, store, options.decision_retention,
        create_spill_storage(runtime, index, store.get_transaction_memory().get_pool()));
    register_change_service(rpc_node, cluster_view, loop.participant.get_shards());
    register_notification_relay(rpc_node, cluster_view, loop.participant.get_shards());
    register_wall_clock_handler(rpc_node);
    register_checksum_service(rpc_node, cluster_view, loop.participant.get_shards());
    register_ceiling_service(rpc_node, cluster_view, loop.participant.get_shards());
    DiskWatchdog& watchdog = parts.disk_watchdogs.emplace_back(
        rpc_node, [&parts, index] { return parts.replication->get_log_stall_duration(index); });
    register_sample_service(rpc_node, watchdog, loop.participant.get_shards());
    register_vacuum_handler(rpc_node, watchdog, *parts.cluster_client, cluster_view, store,
                            loop.clock, index, runtime.get_loop_count());
    loop.participant.get_shards().get_environment().spill_options = options.spill;
    loop_contexts.push_back(
        {.rpc_node = rpc_node,
         .cluster_view = cluster_view,
         .store = store,
         .clock = loop.clock,
         .create_state_machine =
             [&loop](ShardId shard_id, Replica& replica) {
               return loop.participant.get_shards().create_state_machine(shard_id, replica);
             },
         .request_report = [&parts] { parts.cluster_client->request_heartbeat(); }});
    parts.cluster_client->add_reporter(
        index, [&parts, index](LoopReport& report) { parts.fill_report(index, report); });
  }
  ReplicationOptions replication_options = options.replication;
  replication_options.restart_proof = &parts.restart_proof.emplace(*parts.restart_record);
  replication_options.synced_frame_listener = [&parts](uint64_t segment_id, uint64_t frame_count) {
    parts.restart_proof->record_synced_frame(segment_id, frame_count);
    parts.cluster_client->record_synced_frame(segment_id, frame_count);
  };
  parts.replication =
      create_replication_service(runtime, std::move(loop_contexts), replication_options);
  parts.quorum_member.emplace(runtime, *parts.rpc_server, &runtime.get_file_system(),
                              &parts.restart_record->quorum_member);
  for (size_t index = 0; index < runtime.get_loop_count(); ++index)
    parts.cluster_client->get_view(index).get_quorum().set_local_member(*parts.quorum_member);
}

Worker::~Worker() = default;

Task<> Worker::prepare_exit(ShutdownMode mode) {
  if (mode == ShutdownMode::kGraceful) co_await components_->cluster_client->hand_over_primaries();
  const uint64_t log_id = co_await components_->replication->close_log();
  if (log_id != 0) co_await components_->cluster_client->record_clean_stop(log_id);
}

}  // namespace tessera
