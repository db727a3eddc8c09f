#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "replication/consensus/peer_link.h"
#include "runtime/wait_queue.h"
#include "storage/mvcc_store.h"

namespace tessera {

// Limits the copy traffic of one worker. Thread-safe.
class CopyRateLimiter {
 public:
  explicit CopyRateLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}
  // Returns when `byte_count` more bytes may be transferred.
  Task<> acquire_bytes(EventLoop& loop, size_t byte_count);

 private:
  const uint64_t bytes_per_second_;
  std::mutex mutex_;
  TimePoint next_time_ = TimePoint::min();
};

// A copy whose rows are in the store.
struct ImportedShard {
  // The state machine's state, and its last entry.
  std::string state;
  proto::LogBase base;
  // What a recovery needs to restore the rows. It has no checkpoint yet.
  proto::ReplicaReplacement replacement;
};

// Transfers whole shards between the stores of two workers, for one event loop. The receiver pulls
// parts of about 1 MiB, so it sets the pace. While it imports one part, the next one travels and
// the source reads a third. After a broken connection it asks for the same part again. A copy
// contains committed state only, and is valid whichever replica and epoch it comes from.
class ShardCopier {
 public:
  ShardCopier(RpcNode& rpc_node, const ClusterView& view, MvccStore& store,
              CopyRateLimiter& rate_limiter)
      : rpc_node_(rpc_node),
        loop_(rpc_node.get_loop()),
        view_(view),
        store_(store),
        rate_limiter_(rate_limiter) {}

  // ---- Receiver ----

  // Limits the number of concurrent imports.
  Task<> acquire_import_slot();
  void release_import_slot();
  // Replaces the shard's data in the store by the source's, which includes the committed entries of
  // `replica`. Returns nothing after a failure.
  Task<std::optional<ImportedShard>> import_shard(PeerLink& source, ShardReplica& replica);

  // ---- Source ----

  // `replica` is that of the requested shard, or null.
  void handle_request(const proto::ShardCopyRequest& request, RpcCaller caller,
                      ShardReplica* replica);

 private:
  struct Export {
    std::unique_ptr<ShardExporter> exporter;
    proto::LogBase base;
    std::string state;
    size_t sent_state_size = 0;
    // The last request, and its caller until that has been answered.
    proto::ShardCopyRequest request;
    std::optional<RpcCaller> caller;
    WaitQueue request_arrived;
  };

  Task<> import_chunk(ShardId shard_id, std::string chunk, proto::ReplicaReplacement& replacement);
  // Returns nothing after a failure that repeating `request` does not overcome.
  Task<std::optional<proto::ShardCopyResponse>> fetch_part(PeerLink& source, ShardReplica& replica,
                                                           const proto::ShardCopyRequest& request);
  Task<> serve_export(ShardReplica& replica, proto::ShardCopyRequest request, RpcCaller caller);
  Task<> send_parts(ShardReplica& replica, Export& shard_export);
  static Task<proto::ShardCopyResponse> read_part(Export& shard_export);
  // Answers repeated requests with `previous_part`. Returns false if the receiver is gone.
  Task<bool> wait_for_request(Export& shard_export, uint64_t part_index,
                              const proto::ShardCopyResponse& previous_part, Duration timeout);
  void refuse_request(const proto::ShardCopyRequest& request, RpcCaller caller);

  RpcNode& rpc_node_;
  EventLoop& loop_;
  const ClusterView& view_;
  MvccStore& store_;
  CopyRateLimiter& rate_limiter_;
  size_t import_count_ = 0;
  WaitQueue import_finished_;
  // By copy id. Each belongs to its serve_export task.
  std::map<uint64_t, Export*> exports_;
};

}  // namespace tessera
