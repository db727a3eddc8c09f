#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "replication/consensus/lease.h"
#include "replication/consensus/replica_context.h"
#include "replication/log/shard_append.h"
#include "replication/log/shared_log.h"
#include "replication/replica.h"

namespace tessera {

// Owns the replicas of one event loop and what they share, and passes them maps, requests and
// ticks. It starts to work once it has the first cluster map and has recovered its replicas.
class ReplicationLoop final : public SharedLogListener {
 public:
  ReplicationLoop(Runtime& runtime, size_t loop_index, ReplicationLoopContext context,
                  SharedLog& shared_log, CopyRateLimiter& copy_rate_limiter,
                  std::atomic<size_t>& worker_pinned_byte_count, const ReplicationOptions& options);
  ~ReplicationLoop() override;

  void fill_report(LoopReport& report);
  [[nodiscard]] Duration get_log_stall_duration() const { return log_writer_.get_stall_duration(); }
  // Calls `handle_closure` once the loop's last records are durable, and never during recovery.
  void close_log(Callback handle_closure);
  void handle_durable_batches(size_t batch_count) override;
  void start_checkpoint() override;

 private:
  [[nodiscard]] bool owns_shard(ShardId shard_id) const;
  // Returns null if this loop has no replica of the shard.
  ShardReplica* find_replica(ShardId shard_id);
  ShardReplica& create_replica(ShardId shard_id);
  ShardReplica& get_or_create_replica(ShardId shard_id);
  void handle_map_change();
  // Returns false if `report` needs nothing for the shard.
  bool add_shard_report(ShardId shard_id, LoopReport& report);
  Task<> recover_replicas();
  Task<> write_checkpoints();
  void handle_tick();
  // Submits the log batch and sends the links' requests at the end of this loop iteration.
  void request_flush();
  // Answers with an error, and returns false, if this process cannot handle `request`.
  template <typename Request>
  bool check_request(const Request& request, RpcCaller caller,
                     const std::optional<std::vector<ShardAppend>>& appends = {});
  void handle_request(const proto::ReplicationRequest& request,
                      std::span<const ShardAppend> appends, RpcCaller caller);

  Runtime& runtime_;
  const size_t loop_index_;
  EventLoop& event_loop_;
  ReplicationLoopContext context_;
  ClusterView& view_;
  SharedLog& shared_log_;
  const size_t unapplied_limit_;
  // Bounds the leases that this worker's earlier processes granted or held.
  const LeaseBound inherited_lease_bound_;
  LogWriter log_writer_;
  LogMemoryBudget memory_budget_;
  TimestampCeiling ceiling_;
  PeerLinkSet links_;
  ApplyQueue apply_queue_;
  ShardCopier copier_;
  ReplicaContext replica_context_;

  // Those of the first cluster map.
  std::vector<Epoch> initial_epochs_;
  ShardId next_recovered_shard_ = 0;
  size_t recovery_task_count_ = 0;
  bool is_recovered_ = false;
  // The map that the replicas have last seen.
  std::shared_ptr<const ClusterMap> handled_map_;
  // The shards of the last report, and those whose placement has changed since.
  std::set<ShardId> unsettled_shard_ids_;
  TimePoint full_report_time_ = TimePoint::min();

  // Sessions are never removed: a primary can return at any time, and must see its revocations.
  std::map<PeerKey, LeaseSession> sessions_;
  uint64_t tick_count_ = 0;
  bool is_flush_requested_ = false;

  // Indexed by ShardId. A replica is never destroyed before this object; a removed one is empty.
  std::vector<std::unique_ptr<ShardReplica>> replicas_by_shard_;
  std::vector<ShardReplica*> replicas_;
};

}  // namespace tessera
