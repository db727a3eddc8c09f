#include "replication/replication_loop.h"

#include <algorithm>
#include <stdexcept>

#include "common/corruption_error.h"
#include "replication/consensus/shard_replica.h"
#include "replication/protocol_constants.h"
#include "runtime/background_throttle.h"

namespace tessera {
namespace {

constexpr size_t kRecoveryTaskCount = 32;
constexpr uint64_t kTicksPerRemovalCheck = 2;
constexpr Duration kCheckpointSliceDuration = 1ms;
constexpr size_t kMaxTransientStateSize = size_t{16} << 20;
constexpr Duration kTransientStateTimeout = 120s;
// A checkpoint copies the unapplied entries, so it first lets a burst drain, for a bounded time.
constexpr size_t kMaxCheckpointBacklogBytes = size_t{8} << 20;
constexpr Duration kCheckpointBacklogTimeout = 5s;
// Each step of a move causes a report. More frequent ones than this skip the settled shards.
constexpr Duration kMinFullReportInterval = 50ms;

}  // namespace

ReplicationLoop::ReplicationLoop(Runtime& runtime, size_t loop_index,
                                 ReplicationLoopContext context, SharedLog& shared_log,
                                 CopyRateLimiter& copy_rate_limiter,
                                 std::atomic<size_t>& worker_pinned_byte_count,
                                 const ReplicationOptions& options)
    : runtime_(runtime),
      loop_index_(loop_index),
      event_loop_(runtime.get_loop(loop_index)),
      context_(std::move(context)),
      view_(context_.cluster_view),
      shared_log_(shared_log),
      unapplied_limit_(options.unapplied_entry_bytes),
      inherited_lease_bound_{event_loop_.get_time() + kMaxLeaseDuration,
                             shared_log.get_recovered_ceiling()},
      log_writer_(shared_log, loop_index, [this] { request_flush(); }),
      memory_budget_(options, runtime.get_loop_count(), worker_pinned_byte_count),
      ceiling_(log_writer_, context_.clock, [this] { request_flush(); }),
      links_({.event_loop = event_loop_,
              .loop_index = loop_index,
              .view = view_,
              .ceiling = ceiling_,
              .clock = context_.clock,
              .request_flush = [this] { request_flush(); },
              .find_replica = [this](ShardId id) { return find_replica(id); }}),
      apply_queue_(event_loop_, context_.store),
      copier_(context_.rpc_node, view_, context_.store, copy_rate_limiter),
      replica_context_{runtime,
                       event_loop_,
                       view_,
                       context_.store,
                       context_.clock,
                       log_writer_,
                       memory_budget_,
                       ceiling_,
                       links_,
                       apply_queue_,
                       copier_,
                       context_.request_report,
                       options.restart_proof} {
  shared_log.set_listener(loop_index, *this);
  context_.rpc_node.register_handler<proto::ReplicationRequest>(
      [this](const proto::ReplicationRequest& request, RpcCaller caller) {
        const std::optional<std::vector<ShardAppend>> appends = parse_appends(request.appends());
        if (check_request(request, caller, appends)) handle_request(request, *appends, caller);
      });
  context_.rpc_node.register_handler<proto::ShardCopyRequest>(
      [this](const proto::ShardCopyRequest& request, RpcCaller caller) {
        if (check_request(request, caller))
          copier_.handle_request(request, caller, find_replica(request.shard_id()));
      });
  view_.add_listener([this] { handle_map_change(); });
  if (view_.has_map()) event_loop_.post_callback([this] { handle_map_change(); });
}

ReplicationLoop::~ReplicationLoop() = default;

bool ReplicationLoop::owns_shard(ShardId shard_id) const {
  const size_t shard_count = view_.get_shard_count();
  return shard_id < shard_count &&
         get_owning_loop(shard_id, shard_count, runtime_.get_loop_count()) == loop_index_;
}

ShardReplica* ReplicationLoop::find_replica(ShardId shard_id) {
  return shard_id < replicas_by_shard_.size() ? replicas_by_shard_[shard_id].get() : nullptr;
}

ShardReplica& ReplicationLoop::create_replica(ShardId shard_id) {
  replicas_by_shard_[shard_id] =
      std::make_unique<ShardReplica>(replica_context_, shard_id, initial_epochs_[shard_id],
                                     inherited_lease_bound_, context_.create_state_machine);
  return *replicas_.emplace_back(replicas_by_shard_[shard_id].get());
}

ShardReplica& ReplicationLoop::get_or_create_replica(ShardId shard_id) {
  if (ShardReplica* replica = find_replica(shard_id)) return *replica;
  ShardReplica& replica = create_replica(shard_id);
  replica.handle_map_change();
  return replica;
}

void ReplicationLoop::handle_map_change() {
  const ClusterMap& map = view_.get_map();
  if (initial_epochs_.empty()) {
    for (const ShardPlacement& placement : map.shards) initial_epochs_.push_back(placement.epoch);
    replicas_by_shard_.resize(map.shards.size());
    if (RestartProof* proof = replica_context_.restart_proof) {
      LoopReport log;
      shared_log_.fill_report(log);
      const auto node = map.nodes.find(view_.get_local_node_id());
      proof->adopt_record(log.first_segment_id, log.recovered_frame_count,
                          node != map.nodes.end() && node->second.has_restart_proof,
                          node != map.nodes.end() && node->second.has_verified_log);
    }
    recovery_task_count_ = kRecoveryTaskCount;
    for (size_t index = 0; index < kRecoveryTaskCount; ++index) {
      event_loop_.spawn_task(recover_replicas());
    }
    return;
  }
  if (!is_recovered_) return;
  const auto previous_map = std::exchange(handled_map_, view_.share_map());
  const bool has_same_nodes = previous_map != nullptr && previous_map->nodes == map.nodes;
  for (ShardId shard_id = 0; shard_id < map.shards.size(); ++shard_id) {
    if (!owns_shard(shard_id) ||
        (has_same_nodes && previous_map->shards[shard_id] == map.shards[shard_id])) {
      continue;
    }
    unsettled_shard_ids_.insert(shard_id);
    if (ShardReplica* replica = find_replica(shard_id)) {
      replica->handle_map_change();
    } else if (contains_node(map.shards[shard_id].replicas, view_.get_local_node_id())) {
      get_or_create_replica(shard_id);
    }
  }
}

Task<> ReplicationLoop::recover_replicas() {
  co_await event_loop_.yield_thread();
  while (next_recovered_shard_ < replicas_by_shard_.size()) {
    const ShardId shard_id = next_recovered_shard_++;
    if (!owns_shard(shard_id)) continue;
    std::optional<std::string> checkpoint = co_await read_checkpoint(context_.store, shard_id);
    std::string records = shared_log_.take_recovered_records(shard_id);
    const uint64_t last_sequence = shared_log_.get_recovered_sequence(shard_id);
    if (!checkpoint && last_sequence == 0) {
      if (RestartProof* proof = replica_context_.restart_proof)
        proof->set_record_sequence(shard_id, 0);
      continue;
    }
    try {
      co_await create_replica(shard_id).recover_state(std::move(checkpoint), std::move(records),
                                                      last_sequence);
    } catch (const CorruptionError& error) {
      runtime_.terminate_on_corruption(
          fmt::format("shard {} is corrupt: {}", shard_id, error.what()));
      co_return;
    } catch (const std::runtime_error& error) {
      runtime_.terminate_process(
          fmt::format("cannot recover shard {}: {}", shard_id, error.what()));
      co_return;
    }
    co_await event_loop_.yield_thread();
  }
  if (--recovery_task_count_ > 0) co_return;
  is_recovered_ = true;
  handle_map_change();
  handle_tick();
}

void ReplicationLoop::start_checkpoint() { event_loop_.spawn_task(write_checkpoints()); }

Task<> ReplicationLoop::write_checkpoints() {
  while (!is_recovered_) co_await event_loop_.sleep_for(kReplicationTickInterval);
  const TimePoint backlog_deadline = event_loop_.get_time() + kCheckpointBacklogTimeout;
  while (memory_budget_.get_usage().unapplied_byte_count > kMaxCheckpointBacklogBytes &&
         event_loop_.get_time() < backlog_deadline) {
    co_await event_loop_.sleep_for(kReplicationTickInterval);
  }
  const TimePoint transient_state_deadline = event_loop_.get_time() + kTransientStateTimeout;
  TimePoint slice_end = event_loop_.get_time() + kCheckpointSliceDuration;
  // NOLINTNEXTLINE(modernize-loop-convert): `replicas_` can grow during the suspension.
  for (size_t index = 0; index < replicas_.size(); ++index) {
    while (replicas_[index]->get_state_machine().get_transient_state_size() >
               kMaxTransientStateSize &&
           event_loop_.get_time() < transient_state_deadline) {
      co_await event_loop_.sleep_for(kReplicationTickInterval);
    }
    // No checkpoint is stored any more, so no segment may be deleted.
    if (log_writer_.is_closed()) co_return;
    replicas_[index]->write_checkpoint();
    if (event_loop_.get_time() < slice_end) continue;
    co_await event_loop_.yield_thread();
    slice_end = event_loop_.get_time() + kCheckpointSliceDuration;
  }
  co_await context_.store.flush_writes_gradually();
  shared_log_.finish_checkpoint(loop_index_);
}

void ReplicationLoop::close_log(Callback handle_closure) {
  if (!is_recovered_) return;
  for (ShardReplica* replica : replicas_) replica->write_stop_record();
  log_writer_.close_log();
  log_writer_.call_when_durable(std::move(handle_closure));
}

void ReplicationLoop::handle_durable_batches(size_t batch_count) {
  log_writer_.handle_durable_batches(batch_count);
}

void ReplicationLoop::request_flush() {
  if (std::exchange(is_flush_requested_, true)) return;
  event_loop_.defer_callback([this] {
    log_writer_.submit_batch();
    links_.send_requests();
    is_flush_requested_ = false;
  });
}

void ReplicationLoop::handle_tick() {
  const TimePoint now = event_loop_.get_time();
  event_loop_.start_timer(now + kReplicationTickInterval, [this] { handle_tick(); });
  log_writer_.handle_tick(kReplicationTickInterval);
  ceiling_.handle_tick(now);
  const bool is_removal_check_due = ++tick_count_ % kTicksPerRemovalCheck == 0;
  size_t pinned_byte_count = 0;
  for (ShardReplica* replica : replicas_) {
    replica->handle_tick(now, is_removal_check_due);
    pinned_byte_count += replica->get_pinned_byte_count();
  }
  memory_budget_.set_pinned_byte_count(pinned_byte_count);
  links_.handle_tick(now);
}

template <typename Request>
bool ReplicationLoop::check_request(const Request& request, RpcCaller caller,
                                    const std::optional<std::vector<ShardAppend>>& appends) {
  std::string reason;
  if (!is_recovered_) {
    reason = "the worker is starting";
  } else if (request.receiver_id() != view_.get_local_node_id() ||
             request.receiver_incarnation() != view_.get_local_incarnation()) {
    reason = fmt::format("it is addressed to incarnation {} of node {}",
                         request.receiver_incarnation(), request.receiver_id());
  } else if constexpr (std::is_same_v<Request, proto::ReplicationRequest>) {
    const auto is_owned = [this](ShardId shard_id) { return owns_shard(shard_id); };
    if (!appends) {
      reason = "its appends are malformed";
    } else if (!std::ranges::all_of(*appends, is_owned, &ShardAppend::shard_id) ||
               !std::ranges::all_of(request.fences(), is_owned, &proto::ShardFence::shard_id)) {
      reason = fmt::format("it names a shard that loop {} does not own", loop_index_);
    }
  }
  if (reason.empty()) return true;
  context_.rpc_node.send_error(
      caller,
      SqlError(SqlState::kConnectionFailure, "could not handle replication request: {}", reason));
  return false;
}

void ReplicationLoop::handle_request(const proto::ReplicationRequest& request,
                                     std::span<const ShardAppend> appends, RpcCaller caller) {
  LeaseSession& session =
      sessions_[{request.sender_id(), request.sender_incarnation(), request.sender_loop()}];
  const TimePoint now = event_loop_.get_time();
  session.renew_lease(request, now);
  log_writer_.raise_ceiling(request.timestamp_ceiling());

  proto::ReplicationResponse response;
  for (size_t index = 0; index < appends.size(); ++index) {
    const ShardAppend& append = appends[index];
    ShardReplica& replica = get_or_create_replica(append.shard_id);
    if (std::optional<proto::AppendRejection> rejection =
            replica.handle_append(append, request.sender_id(), session)) {
      rejection->set_append_index(index);
      *response.add_rejections() = std::move(*rejection);
    } else if (replica.is_backlogged()) {
      response.add_backlogged_append_indexes(index);
    }
  }
  size_t fetched_byte_count = 0;
  for (const proto::ShardFence& fence : request.fences()) {
    get_or_create_replica(fence.shard_id())
        .handle_fence(fence, *response.add_votes(), fetched_byte_count);
  }
  for (const ShardId shard_id : request.removal_queries()) {
    ShardReplica* replica = find_replica(shard_id);
    proto::ReplicaRemoval& removal = *response.add_removals();
    if (replica != nullptr && replica->is_serving() &&
        replica->get_primary()->is_replica_removed(request.sender_id())) {
      removal.set_epoch(replica->get_epoch());
      removal.set_index(replica->get_commit_index());
    }
  }

  auto send_response = [this, &session, caller, response = std::move(response)]() mutable {
    session.add_revocations(response);
    response.set_is_congested(memory_budget_.get_usage().unapplied_byte_count > unapplied_limit_ &&
                              context_.store.is_overloaded());
    response.set_log_stall_milliseconds(log_writer_.get_stall_duration() / 1ms);
    response.set_lost_id_block(view_.get_map().lost_id_block);
    response.set_is_disk_full(context_.store.is_disk_full());
    response.set_is_spill_space_exhausted(context_.store.is_spill_space_exhausted());
    response.set_withheld_share(
        static_cast<float>(1 - get_background_share(event_loop_.get_time())));
    context_.rpc_node.send_response(caller, response);
  };
  if (request.timestamp_ceiling() == 0 && request.appends().empty() && request.fences().empty()) {
    return send_response();
  }
  log_writer_.call_when_durable(std::move(send_response));
}

void ReplicationLoop::fill_report(LoopReport& report) {
  report.recovered_log_id = shared_log_.get_recovered_log_id();
  shared_log_.fill_report(report);
  report.is_starting |= !is_recovered_;
  if (!view_.has_map()) return;
  report.max_timestamp = std::max(report.max_timestamp, ceiling_.get_requested_ceiling());
  for (ShardReplica* replica : replicas_) {
    if (replica->is_serving())
      report.max_follower_lag =
          std::max(report.max_follower_lag, replica->get_primary()->find_max_follower_lag());
    report.max_epoch = std::max(report.max_epoch, replica->get_epoch());
    report.has_unmapped_epoch |= replica->get_epoch() > replica->get_placement().epoch;
  }
  report.is_active |= !ceiling_.is_idle(event_loop_.get_time());
  report.is_disk_full = context_.store.is_disk_full();
  report.sync_delay = log_writer_.sample_sync_delay(event_loop_);
  if (is_recovered_ && event_loop_.get_time() - kMinFullReportInterval < full_report_time_) {
    std::erase_if(unsettled_shard_ids_, [&](ShardId id) { return !add_shard_report(id, report); });
    return;
  }
  full_report_time_ = event_loop_.get_time();
  unsettled_shard_ids_.clear();
  for (ShardId shard_id = 0; shard_id < view_.get_shard_count(); ++shard_id) {
    if (owns_shard(shard_id) && add_shard_report(shard_id, report)) {
      unsettled_shard_ids_.insert(shard_id);
    }
  }
}

bool ReplicationLoop::add_shard_report(ShardId shard_id, LoopReport& report) {
  const ShardPlacement& placement = view_.get_map().shards[shard_id];
  ShardReplica* replica = find_replica(shard_id);
  const bool is_serving = replica != nullptr && replica->is_serving();
  const std::optional<ShardProgress> progress =
      is_serving ? replica->get_primary()->create_progress_report() : std::nullopt;
  const bool is_unserved = placement.primary == view_.get_local_node_id() && !is_serving;
  const bool is_lagging = contains_node(placement.replicas, view_.get_local_node_id()) &&
                          (replica == nullptr || replica->is_lagging());
  if (progress) report.shard_progress.push_back(*progress);
  if (is_unserved) report.unserved_shards.push_back(shard_id);
  if (is_lagging) report.lagging_shards.push_back(shard_id);
  if (is_lagging && is_recovered_ && replica != nullptr &&
      (replica->is_incomplete() || replica->is_data_missing())) {
    report.incomplete_shards.push_back(shard_id);
  }
  if (is_lagging && replica != nullptr && replica->has_current_log()) {
    report.current_lagging_shards.push_back(shard_id);
  }
  const bool has_lagging_follower =
      is_serving && replica->get_primary()->report_lagging_followers(report);
  return progress || is_unserved || is_lagging || has_lagging_follower;
}

}  // namespace tessera
