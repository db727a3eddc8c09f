#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "replication/peer_link.h"
#include "runtime/wait_queue.h"
#include "storage/mvcc_store.h"

namespace tessera {

// Transfers whole shards between the stores of two workers, for one event loop. The receiver pulls
// one chunk at a time, so it sets the pace. A copy contains committed state only, and is valid
// whichever replica and epoch it comes from.
class ShardCopier {
 public:
  explicit ShardCopier(ReplicationLoop& loop) : loop_(loop) {}

  // ---- Receiver ----

  // Limits the number of concurrent imports.
  Task<> acquire_import_slot();
  void release_import_slot();
  // Replaces the shard's data in the store by the source's, which includes the committed entry
  // (`commit_index`, `commit_epoch`). Returns the state machine's state and its last entry, or
  // nothing after a failure.
  Task<std::optional<std::pair<proto::LogBase, std::string>>> import_shard(PeerLink& source,
                                                                           ShardId shard_id,
                                                                           LogIndex commit_index,
                                                                           Epoch commit_epoch);
  // Like MvccStore::flush_writes, but concurrent callers share one flush.
  Task<> flush_store();

  // ---- Source ----

  void handle_request(const proto::ShardCopyRequest& request, RpcCaller caller);
  // Ends the exports whose receiver has stopped asking.
  void expire_exports(TimePoint now);

 private:
  struct Export {
    std::unique_ptr<ShardExporter> exporter;
    proto::LogBase base;
    std::string state;
    size_t sent_state_size = 0;
    TimePoint expiry;
  };

  Task<> send_chunk(uint64_t copy_id, Export shard_export, RpcCaller caller);

  ReplicationLoop& loop_;
  size_t import_count_ = 0;
  WaitQueue import_finished_;
  uint64_t started_flush_count_ = 0;
  uint64_t finished_flush_count_ = 0;
  WaitQueue flush_finished_;
  uint64_t last_copy_id_ = 0;
  // The exports that wait for their next request, by copy id.
  std::map<uint64_t, Export> exports_;
};

}  // namespace tessera
