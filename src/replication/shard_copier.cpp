#include "replication/shard_copier.h"

#include <spdlog/spdlog.h>

#include "replication/protocol_constants.h"
#include "replication/replication_loop.h"
#include "replication/shard_replica.h"

namespace tessera {
namespace {

constexpr size_t kMaxConcurrentImports = 4;
constexpr size_t kStatePartSize = size_t{1} << 20;
constexpr Duration kExportIdleTimeout = 60s;

}  // namespace

Task<> ShardCopier::acquire_import_slot() {
  while (import_count_ >= kMaxConcurrentImports) {
    co_await import_finished_.wait_for_notification(loop_.get_event_loop());
  }
  ++import_count_;
}

void ShardCopier::release_import_slot() {
  --import_count_;
  import_finished_.notify_all();
}

Task<> ShardCopier::flush_store() {
  // A flush that is already running can have missed the caller's writes.
  const uint64_t required_count = started_flush_count_ + 1;
  while (finished_flush_count_ < required_count) {
    if (started_flush_count_ > finished_flush_count_) {
      co_await flush_finished_.wait_for_notification(loop_.get_event_loop());
      continue;
    }
    ++started_flush_count_;
    co_await loop_.get_store().flush_writes();
    ++finished_flush_count_;
    flush_finished_.notify_all();
  }
}

Task<std::optional<std::pair<proto::LogBase, std::string>>> ShardCopier::import_shard(
    PeerLink& source, ShardId shard_id, LogIndex commit_index, Epoch commit_epoch) {
  MvccStore& store = loop_.get_store();
  proto::ShardCopyRequest request;
  request.set_version(kReplicationProtocolVersion);
  request.set_receiver_id(source.get_node_id());
  request.set_receiver_incarnation(source.get_incarnation());
  request.set_shard_id(shard_id);
  request.set_commit_index(commit_index);
  request.set_commit_epoch(commit_epoch);
  std::string state;
  while (true) {
    while (store.is_overloaded()) {
      co_await loop_.get_event_loop().sleep_for(kReplicationTickInterval);
    }
    const RpcResult<proto::ShardCopyResponse> result =
        co_await source.get_rpc_peer().call_method<proto::ShardCopyResponse>(request);
    if (result.status != RpcStatus::kOk) {
      spdlog::debug("could not copy shard {} from node {}: {}", shard_id, source.get_node_id(),
                    result.error->message);
      co_return std::nullopt;
    }
    const proto::ShardCopyResponse& response = result.response;
    if (request.copy_id() == 0) co_await store.clear_shard(shard_id);
    request.set_copy_id(response.copy_id());
    state += response.state_part();
    if (response.has_chunk()) co_await store.import_shard_chunk(shard_id, response.chunk());
    if (response.is_finished()) co_return std::pair(response.base(), std::move(state));
  }
}

void ShardCopier::handle_request(const proto::ShardCopyRequest& request, RpcCaller caller) {
  ShardReplica* replica = loop_.find_replica(request.shard_id());
  if (replica != nullptr && request.copy_id() == 0) {
    if (auto saved = replica->save_state_for_copy(request.commit_index(), request.commit_epoch())) {
      return loop_.get_event_loop().spawn_task(
          send_chunk(++last_copy_id_,
                     {.exporter = loop_.get_store().export_shard(request.shard_id()),
                      .base = std::move(saved->first),
                      .state = std::move(saved->second)},
                     caller));
    }
  } else if (auto node = exports_.extract(request.copy_id()); node && replica != nullptr) {
    replica->extend_pin();
    return loop_.get_event_loop().spawn_task(
        send_chunk(request.copy_id(), std::move(node.mapped()), caller));
  }
  loop_.get_context().rpc_node.send_error(
      caller, SqlError(SqlState::kConnectionFailure, "copy {} of shard {} is not available",
                       request.copy_id(), request.shard_id()));
}

Task<> ShardCopier::send_chunk(uint64_t copy_id, Export shard_export, RpcCaller caller) {
  proto::ShardCopyResponse response;
  response.set_copy_id(copy_id);
  *response.mutable_base() = shard_export.base;
  response.set_state_part(shard_export.state.substr(shard_export.sent_state_size, kStatePartSize));
  shard_export.sent_state_size += response.state_part().size();
  if (shard_export.sent_state_size == shard_export.state.size()) {
    if (std::optional<std::string> chunk = co_await shard_export.exporter->read_chunk()) {
      response.set_chunk(std::move(*chunk));
    } else {
      response.set_is_finished(true);
    }
  }
  loop_.get_context().rpc_node.send_response(caller, response);
  if (response.is_finished()) co_return;
  shard_export.expiry = loop_.get_time() + kExportIdleTimeout;
  exports_.emplace(copy_id, std::move(shard_export));
}

void ShardCopier::expire_exports(TimePoint now) {
  std::erase_if(exports_, [now](const auto& entry) { return entry.second.expiry < now; });
}

}  // namespace tessera
