#include "replication/transfer/shard_copier.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/metrics.h"
#include "replication/consensus/shard_replica.h"
#include "replication/protocol_constants.h"
#include "runtime/background_throttle.h"
#include "runtime/disk_space_wait.h"
#include "runtime/task_group.h"
#include "storage/import_id.h"

namespace tessera {
namespace {

// An export duplicates the shard's buffered writes in memory, unless they are this much of all.
constexpr double kMinFlushedShare = 0.25;
constexpr size_t kMaxConcurrentImports = 8;
// While requests wait for CPU time, an export uses at least this share of a core.
constexpr double kMinExportShare = 0.1;
constexpr Duration kMaxExportPause = 100ms;
constexpr size_t kStatePartSize = size_t{1} << 20;
// An export keeps table files on the disk.
constexpr Duration kExportIdleTimeout = 60s;
constexpr Duration kResumeTimeout = 10s;
// A source with a hung disk keeps its connections, but loses its primaries.
constexpr Duration kPartTimeout = 60s;
constexpr Duration kDeposedSourceTimeout = 3s;

using PartResult = RpcResult<proto::ShardCopyResponse>;

// Returns nothing if the response is late and `replica` has left `epoch`.
Task<std::optional<PartResult>> request_part(RpcPeer& source, const ShardReplica& replica,
                                             Epoch epoch, const proto::ShardCopyRequest& request) {
  struct Call {
    std::optional<PartResult> result;
    WaitQueue finished;
  };
  const auto call = std::make_shared<Call>();
  source.start_call<proto::ShardCopyResponse>(request, kPartTimeout, [call](PartResult result) {
    call->result = std::move(result);
    call->finished.notify_all();
  });
  EventLoop& loop = source.get_loop();
  do {
    co_await call->finished.wait_for_notification(loop, loop.get_time() + kDeposedSourceTimeout);
  } while (!call->result && replica.get_epoch() == epoch);
  co_return std::move(call->result);
}

bool is_move_target(const ShardReplica& replica, NodeId node_id) {
  const ShardPlacement& placement = replica.get_placement();
  return !replica.is_appointed() &&
         contains_node(MemberList(placement.replicas).last(placement.added_replica_count), node_id);
}

}  // namespace

Task<> CopyRateLimiter::acquire_bytes(EventLoop& loop, size_t byte_count) {
  const TimePoint now = loop.get_time();
  Duration delay{};
  {
    const std::lock_guard lock(mutex_);
    next_time_ = std::max(next_time_, now);
    delay = next_time_ - now;
    next_time_ += Duration(byte_count * Duration(1s).count() / bytes_per_second_);
  }
  if (delay > Duration::zero()) co_await loop.sleep_for(delay);
}

Task<> ShardCopier::acquire_import_slot() {
  while (import_count_ >= kMaxConcurrentImports) {
    co_await import_finished_.wait_for_notification(loop_);
  }
  ++import_count_;
}

void ShardCopier::release_import_slot() {
  --import_count_;
  import_finished_.notify_all();
}

Task<> ShardCopier::import_chunk(ShardId shard_id, std::string chunk,
                                 proto::ReplicaReplacement& replacement) {
  if (co_await store_.import_shard_chunk(shard_id, chunk)) {
    replacement.add_chunks(std::move(chunk));
  } else {
    replacement.set_clears_store(false);
  }
}

Task<std::optional<proto::ShardCopyResponse>> ShardCopier::fetch_part(
    PeerLink& source, ShardReplica& replica, const proto::ShardCopyRequest& request) {
  const Epoch epoch = replica.get_epoch();
  std::optional<TimePoint> deadline;
  while (true) {
    std::optional<PartResult> outcome =
        co_await request_part(source.get_rpc_peer(), replica, epoch, request);
    if (!outcome) co_return std::nullopt;
    PartResult& result = *outcome;
    if (result.status == RpcStatus::kOk) {
      co_await rate_limiter_.acquire_bytes(loop_, result.response.chunk().size());
      co_return std::move(result.response);
    }
    spdlog::debug("could not copy shard {} from node {}: {}", request.shard_id(),
                  source.get_node_id(), result.error->message);
    if (!deadline) deadline = loop_.get_time() + kResumeTimeout;
    // A takeover, or a new epoch, calls for another source.
    if (result.status == RpcStatus::kRemoteError || loop_.get_time() >= *deadline ||
        replica.is_appointed() || replica.get_epoch() != epoch) {
      co_return std::nullopt;
    }
    co_await loop_.sleep_for(kReplicationTickInterval);
  }
}

Task<std::optional<ImportedShard>> ShardCopier::import_shard(PeerLink& source,
                                                             ShardReplica& replica) {
  get_counter("shard_copies_total", "Copies of a shard that this worker has started to receive.")
      .Increment();
  const ShardId shard_id = replica.get_shard_id();
  proto::ShardCopyRequest request;
  request.set_sender_id(view_.get_local_node_id());
  request.set_receiver_id(source.get_node_id());
  request.set_receiver_incarnation(source.get_incarnation());
  request.set_shard_id(shard_id);
  request.set_copy_id(loop_.generate_random());
  request.set_commit_index(replica.get_commit_index());
  request.set_commit_epoch(replica.get_log().get_epoch(replica.get_commit_index()));
  co_await store_.clear_shard(shard_id);
  while (store_.is_overloaded()) co_await loop_.sleep_for(kReplicationTickInterval);

  ImportedShard copy;
  copy.replacement.set_clears_store(true);
  bool was_placed = false;
  std::optional<proto::ShardCopyResponse> part = co_await fetch_part(source, replica, request);
  while (part) {
    copy.state += part->state_part();
    if (part->is_finished()) break;
    // The controller rolls such a move back. The deletion of its copy needs the disk ballast.
    while ((store_.is_disk_full() || has_recent_disk_space_wait()) &&
           is_move_target(replica, view_.get_local_node_id())) {
      was_placed = true;
      co_await loop_.sleep_for(kReplicationTickInterval);
    }
    // The move has been canceled if this worker has left the placement.
    const bool is_placed =
        contains_node(replica.get_placement().replicas, view_.get_local_node_id());
    if (std::exchange(was_placed, is_placed) && !is_placed) break;
    request.set_part_index(request.part_index() + 1);
    std::string chunk = std::move(*part->mutable_chunk());
    TaskGroup steps(loop_);
    steps.start_task(fetch_part(source, replica, request), part);
    if (!chunk.empty())
      steps.start_task(import_chunk(shard_id, std::move(chunk), copy.replacement));
    co_await steps.wait_for_tasks();
  }
  request.set_is_end(true);
  source.get_rpc_peer().send_message(request);
  if (!part || !part->is_finished()) co_return std::nullopt;
  copy.base = part->base();
  if (!copy.replacement.clears_store())
    copy.replacement.set_import_id(co_await read_import_id(store_, shard_id));
  co_return copy;
}

void ShardCopier::refuse_request(const proto::ShardCopyRequest& request, RpcCaller caller) {
  if (request.is_end()) return;
  rpc_node_.send_error(
      caller, SqlError(SqlState::kConnectionFailure, "copy {} of shard {} is not available",
                       request.copy_id(), request.shard_id()));
}

void ShardCopier::handle_request(const proto::ShardCopyRequest& request, RpcCaller caller,
                                 ShardReplica* replica) {
  if (const auto found = exports_.find(request.copy_id()); found != exports_.end()) {
    Export& shard_export = *found->second;
    if (shard_export.request.is_end() ||
        (request.part_index() < shard_export.request.part_index() && !request.is_end())) {
      return refuse_request(request, caller);
    }
    shard_export.request = request;
    if (!request.is_end()) shard_export.caller = caller;
    return shard_export.request_arrived.notify_all();
  }
  if (replica == nullptr || request.part_index() != 0 || request.is_end()) {
    return refuse_request(request, caller);
  }
  loop_.spawn_task(serve_export(*replica, request, caller));
}

Task<> ShardCopier::serve_export(ShardReplica& replica, proto::ShardCopyRequest request,
                                 RpcCaller caller) {
  Export shard_export{.request = request, .caller = caller};
  exports_.emplace(request.copy_id(), &shard_export);
  const absl::Cleanup unregister_export = [&] { exports_.erase(request.copy_id()); };
  co_await store_.limit_buffered_writes(request.shard_id(), kMinFlushedShare);
  if (auto saved = replica.save_state_for_copy(request.commit_index(), request.commit_epoch())) {
    shard_export.exporter = store_.export_shard(request.shard_id());
    std::tie(shard_export.base, shard_export.state) = std::move(*saved);
    co_await send_parts(replica, shard_export);
  }
  if (shard_export.caller) refuse_request(request, *shard_export.caller);
}

Task<> ShardCopier::send_parts(ShardReplica& replica, Export& shard_export) {
  uint64_t byte_count = 0;
  const auto record_progress = [&] {
    replica.get_catch_up_tracker().record_copy(
        shard_export.request.sender_id(), shard_export.base.index(), byte_count,
        shard_export.exporter->get_progress(), loop_.get_time());
  };
  record_progress();
  proto::ShardCopyResponse sent_part;
  uint64_t part_index = 0;
  for (; !sent_part.is_finished(); ++part_index) {
    const TimePoint start_time = loop_.get_time();
    proto::ShardCopyResponse part = co_await read_part(shard_export);
    const double share = std::max(kMinExportShare, get_background_share(loop_.get_time()));
    if (share < 1) {
      co_await loop_.sleep_for(std::min(
          kMaxExportPause,
          std::chrono::duration_cast<Duration>((loop_.get_time() - start_time) * (1 / share - 1))));
    }
    co_await rate_limiter_.acquire_bytes(loop_, part.chunk().size());
    if (!co_await wait_for_request(shard_export, part_index, sent_part, kExportIdleTimeout)) {
      co_return;
    }
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
    rpc_node_.send_response(*std::exchange(shard_export.caller, {}), part);
    byte_count += part.state_part().size() + part.chunk().size();
    record_progress();
    sent_part = std::move(part);
  }
  shard_export.exporter.reset();
  shard_export.state = std::string();
  co_await wait_for_request(shard_export, part_index, sent_part, kResumeTimeout);
  if (ShardPrimary* primary = replica.get_primary())
    primary->handle_copy_end(shard_export.request.sender_id());
}

Task<proto::ShardCopyResponse> ShardCopier::read_part(Export& shard_export) {
  proto::ShardCopyResponse part;
  *part.mutable_base() = shard_export.base;
  part.set_state_part(shard_export.state.substr(shard_export.sent_state_size, kStatePartSize));
  shard_export.sent_state_size += part.state_part().size();
  // Until its first chunk is read, an export retains all of the loop's later write buffers.
  if (std::optional<std::string> chunk = co_await shard_export.exporter->read_chunk()) {
    part.set_chunk(std::move(*chunk));
  } else {
    part.set_is_finished(shard_export.sent_state_size == shard_export.state.size());
  }
  co_return part;
}

Task<bool> ShardCopier::wait_for_request(Export& shard_export, uint64_t part_index,
                                         const proto::ShardCopyResponse& previous_part,
                                         Duration timeout) {
  const TimePoint deadline = loop_.get_time() + timeout;
  while (!shard_export.request.is_end()) {
    if (const std::optional<RpcCaller> caller = shard_export.caller) {
      if (shard_export.request.part_index() == part_index) co_return true;
      if (shard_export.request.part_index() + 1 != part_index) break;
      shard_export.caller.reset();
      rpc_node_.send_response(*caller, previous_part);
    }
    if (!co_await shard_export.request_arrived.wait_for_notification(loop_, deadline)) {
      break;
    }
  }
  co_return false;
}

}  // namespace tessera
