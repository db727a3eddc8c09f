#pragma once

#include <memory>

#include "metadata/cluster_client.h"
#include "replication/replica.h"
#include "replication/restart_proof.h"
#include "transaction/participant/spill/spill_options.h"

namespace tessera {

struct WorkerOptions {
  NodeOptions node;
  ReplicationOptions replication;
  // How long the outcome of a transaction can be looked up, at least.
  Duration decision_retention = 24h;
  // Bytes for open transactions, for running statements, and for the row and block caches.
  size_t transaction_memory_size = kUnlimitedMemorySize;
  SpillOptions spill;
  // The same memory for each process of this worker on one machine.
  std::shared_ptr<RestartRecord> restart_record = std::make_shared<RestartRecord>();
};

// The worker role: shard replicas, and the transactions and plan fragments that run on them.
// Runtime describes when it is constructed and destroyed.
class Worker {
 public:
  // Throws std::runtime_error if the port or the log cannot be opened.
  Worker(Runtime& runtime, KeyValueStore& key_value_store, const WorkerOptions& options);
  ~Worker();

  // Hands over the primaries if `mode` is graceful, and records a clean stop. The worker
  // acknowledges no entry afterwards. Run it on loop 0.
  Task<> prepare_exit(ShutdownMode mode);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tessera
