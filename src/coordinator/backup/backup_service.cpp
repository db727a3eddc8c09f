#include "coordinator/backup/backup_service.h"

#include "changes/change_reader.h"
#include "changes/resolved_timestamp.h"
#include "coordinator/backup/archive_state.h"
#include "coordinator/backup/replay_steps.h"
#include "coordinator/backup/restore_steps.h"
#include "coordinator/backup/standby_state.h"
#include "coordinator/backup/table_copy.h"
#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/logical/slot_commands.h"
#include "metadata/wall_clocks.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

using proto::BackupRequest;
using proto::BackupResponse;

constexpr Duration kShardReadTimeout = 10s;
// Returns control to the client, which repeats the request unless it is stopping.
constexpr Duration kMaxChangeWait = 1s;
constexpr int kMaxBatchAttemptCount = 5;

void describe_cluster(LoopContext& loop, BackupResponse& response) {
  response.set_cluster_name(loop.options.node.cluster_name);
  response.set_shard_count(loop.cluster_view.get_shard_count());
  response.set_transaction_id(make_transaction_id(loop.id_allocator.allocate_unique_id(), 0));
  response.set_abandonment_version(loop.cluster_view.get_map().abandonment_version);
}

template <typename Response, typename Request>
Task<Response> call_shard_primary(LoopContext& loop, const Request& request) {
  if (request.shard_id() >= loop.cluster_view.get_shard_count())
    throw SqlError(SqlState::kUndefinedObject, "shard {} does not exist", request.shard_id());
  RpcPeer& peer = loop.cluster_view.get_primary_peer(request.shard_id());
  RpcResult<Response> result = co_await peer.call_method<Response>(request, kShardReadTimeout);
  if (result.error) throw SqlError(*result.error);
  co_return std::move(result.response);
}

Task<> search_all_shards(LoopContext& loop, proto::NonemptyShardRequest request,
                         BackupResponse& response) {
  std::vector<ShardId> shard_ids = list_all_shards(loop.cluster_view);
  request.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
  shard_ids = co_await find_nonempty_shards(loop.event_loop, loop.cluster_view, std::move(request));
  response.mutable_nonempty_shards()->mutable_shard_ids()->Assign(shard_ids.begin(),
                                                                  shard_ids.end());
}

// Adds the samples above `timestamp`, with the coordinators' median wall time.
Task<> add_clock_samples(LoopContext& loop, Timestamp timestamp, BackupResponse& response) {
  const Duration offset = co_await measure_median_clock_offset(loop.rpc_node, loop.cluster_view);
  for (const proto::ClockSample& sample : loop.resolved_timestamp->get_samples()) {
    if (sample.timestamp() <= timestamp) continue;
    proto::ClockSample& added = *response.add_samples();
    added.set_timestamp(sample.timestamp());
    added.set_wall_time(sample.wall_time() + offset.count());
  }
}

Task<> create_backup_slot(SessionContext& session, std::string name, BackupResponse& response) {
  LoopContext& loop = session.loop;
  ReplicationSlot slot{.name = std::move(name),
                       .id = loop.id_allocator.allocate_unique_id(),
                       .owner_id = session.process_id,
                       .abandonment_version = loop.cluster_view.get_map().abandonment_version,
                       .max_lag = session.settings.get_values().max_slot_lag};
  co_await reject_lost_tables(session);
  // A slot without a position retains everything, and ends with its owner.
  if (slot.name.starts_with(kArchiveSlotPrefix))
    slot.confirmed_lsn = convert_position_to_lsn(co_await fetch_current_timestamp(session));
  co_await insert_slot(loop, slot);
  loop.resolved_timestamp->continue_sampling();
  const Timestamp point = co_await find_consistent_point(session);
  while (loop.resolved_timestamp->get_sampled_timestamp() <= point) {
    loop.resolved_timestamp->continue_sampling();
    co_await loop.resolved_timestamp->wait_for_advance();
  }
  co_await add_clock_samples(loop, point, response);
  *response.mutable_snapshot() = response.samples(0);
  describe_cluster(loop, response);
  response.set_abandonment_version(slot.abandonment_version);
}

Task<> wait_for_changes(SessionContext& session, TimePoint deadline) {
  if (session.get_time() > deadline)
    throw SqlError(SqlState::kSerializationFailure, "a shard is unavailable");
  session.loop.resolved_timestamp->continue_sampling();
  return session.loop.resolved_timestamp->wait_for_advance();
}

Task<> read_sampled_changes(SessionContext& session, const BackupRequest::ReadChanges& request,
                            BackupResponse& response) {
  LoopContext& loop = session.loop;
  const ResolvedTimestampTracker& resolved = *loop.resolved_timestamp;
  const auto wait = [&session, deadline = session.get_time() + kMaxChangeWait] {
    return wait_for_changes(session, deadline);
  };
  Timestamp last = 0;
  while ((last = std::min(resolved.get_timestamp(), resolved.get_sampled_timestamp())) <
         request.first_timestamp())
    co_await wait();
  ChangeReader reader(loop.event_loop, loop.cluster_view, loop.get_memory_pool(), wait);
  reader.set_batch_span(request.batch_span());
  ChangeReader::Batch batch;
  // The reader shrinks its batches each time that the memory budget refuses one.
  for (int attempt_count = 0; !batch.charge && attempt_count < kMaxBatchAttemptCount;
       ++attempt_count)
    batch = co_await reader.read_batch(request.first_timestamp(), last, request.filter(),
                                       list_all_shards(loop.cluster_view));
  response.mutable_batch()->mutable_changes()->Add(std::make_move_iterator(batch.changes.begin()),
                                                   std::make_move_iterator(batch.changes.end()));
  response.mutable_batch()->set_end_timestamp(batch.end_timestamp);
  response.set_batch_span(reader.get_batch_span());
  response.set_is_caught_up(batch.end_timestamp > last);
  co_await add_clock_samples(loop, request.sampled_timestamp(), response);
  describe_cluster(loop, response);
}

}  // namespace

Task<BackupResponse> handle_backup_request(SessionContext& session, BackupRequest request) {
  LoopContext& loop = session.loop;
  BackupResponse response;
  switch (request.operation_case()) {
    case BackupRequest::kDescribeCluster:
      describe_cluster(loop, response);
      break;
    case BackupRequest::kReadClock:
      response.mutable_snapshot()->set_timestamp(co_await fetch_current_timestamp(session));
      break;
    case BackupRequest::kCreateSlot:
      co_await create_backup_slot(session, request.create_slot().name(), response);
      break;
    case BackupRequest::kExportRows:
      *response.mutable_rows() =
          co_await call_shard_primary<proto::RowExport>(loop, request.export_rows());
      break;
    case BackupRequest::kFindNonemptyShards:
      co_await search_all_shards(loop, request.find_nonempty_shards(), response);
      break;
    case BackupRequest::kReadChanges:
      co_await read_sampled_changes(session, request.read_changes(), response);
      break;
    case BackupRequest::kReadChangePage:
      *response.mutable_page() =
          co_await call_shard_primary<proto::ChangePage>(loop, request.read_change_page());
      break;
    case BackupRequest::kReadArchiveState:
      if (auto state = co_await read_archive_state(loop))
        *response.mutable_archive_state() = std::move(*state);
      break;
    case BackupRequest::kWriteArchiveState:
      // The clocks are also sampled while the archive's owner is busy with its destination.
      loop.resolved_timestamp->continue_sampling();
      response.set_is_applied(co_await write_archive_state(loop, request.write_archive_state()));
      break;
    case BackupRequest::kDeleteArchiveState:
      co_await delete_archive_state(loop);
      break;
    case BackupRequest::kReadRestoreState:
      if (auto state = co_await read_restore_state(session))
        *response.mutable_restore_state() = std::move(*state);
      break;
    case BackupRequest::kBeginRestore:
      co_await begin_restore(session, request.begin_restore());
      break;
    case BackupRequest::kBeginStep:
      response.set_is_applied(co_await begin_restore_step(session, request.begin_step()));
      break;
    case BackupRequest::kCreateTable:
      co_await create_restored_table(session, request.create_table());
      break;
    case BackupRequest::kLoadRows:
      co_await load_restored_rows(session, *request.mutable_load_rows());
      break;
    case BackupRequest::kBuildIndex:
      co_await build_restored_index(session, request.build_index());
      break;
    case BackupRequest::kClearCatalog:
      co_await clear_unused_catalog(session);
      break;
    case BackupRequest::kInsertEntries:
      co_await insert_restored_entries(session, request.insert_entries());
      break;
    case BackupRequest::kInsertTableCopy:
      co_await insert_table_copy(session, request.insert_table_copy(), response);
      break;
    case BackupRequest::kReadStandbyState:
      if (auto state = co_await read_standby_state(loop))
        *response.mutable_standby_state() = std::move(*state);
      break;
    case BackupRequest::kWriteStandbyState:
      response.set_is_applied(co_await write_standby_state(session, request.write_standby_state()));
      break;
    case BackupRequest::kBeginStandby:
      co_await change_standby_mode(session, /*is_standby=*/true, request.begin_standby());
      break;
    case BackupRequest::kListTables:
      co_await list_all_tables(session, response);
      break;
    case BackupRequest::kReplayRows:
      co_await replay_rows(session, request.replay_rows());
      break;
    case BackupRequest::kReplayEntries:
      co_await replay_entries(session, request.replay_entries());
      break;
    case BackupRequest::OPERATION_NOT_SET:
      throw SqlError(SqlState::kFeatureNotSupported, "this backup request is not supported");
  }
  co_return response;
}

}  // namespace tessera
