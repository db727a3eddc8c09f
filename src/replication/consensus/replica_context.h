#pragma once

#include <functional>

#include "replication/consensus/apply_queue.h"
#include "replication/consensus/peer_link_set.h"
#include "replication/consensus/shared_lease.h"
#include "replication/consensus/timestamp_ceiling.h"
#include "replication/log/log_memory_budget.h"
#include "replication/log/log_writer.h"
#include "replication/restart_proof.h"
#include "replication/transfer/shard_copier.h"

namespace tessera {

// What the replicas of one event loop share. All of it outlives them.
struct ReplicaContext {
  Runtime& runtime;
  EventLoop& event_loop;
  const ClusterView& view;
  MvccStore& store;
  HybridClock& clock;
  LogWriter& log_writer;
  LogMemoryBudget& memory_budget;
  TimestampCeiling& ceiling;
  PeerLinkSet& links;
  ApplyQueue& apply_queue;
  ShardCopier& copier;
  // See ReplicationLoopContext.
  const std::function<void()>& request_report;
  // See ReplicationOptions.
  RestartProof* restart_proof;
  SharedLease shared_lease{};
};

}  // namespace tessera
