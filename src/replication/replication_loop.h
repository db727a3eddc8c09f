#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "replication/consensus/lease.h"
#include "replication/consensus/peer_link.h"
#include "replication/log/log_writer.h"
#include "replication/log/shard_log.h"
#include "replication/log/shared_log.h"
#include "replication/replica.h"
#include "replication/transfer/shard_copier.h"

namespace tessera {

// The replicas of one event loop and what they share: links, leases, log batches and one timer.
// It starts to work once it has the first cluster map and has recovered its replicas.
class ReplicationLoop final : public SharedLogListener {
 public:
  ReplicationLoop(Runtime& runtime, size_t loop_index, ReplicationLoopContext context,
                  SharedLog& shared_log, CopyRateLimiter& copy_rate_limiter,
                  std::atomic<size_t>& worker_pinned_byte_count, const ReplicationOptions& options);
  ~ReplicationLoop() override;

  void fill_report(LoopReport& report);
  // Calls `handle_closure` once the loop's last records are durable, and never during recovery.
  void close_log(Callback handle_closure);
  void handle_durable_batches(size_t batch_count) override;
  void start_checkpoint() override;

  // Submits the log batch and sends the links' requests at the end of this loop iteration.
  void request_flush();
  void enqueue_apply(ShardReplica& replica);
  // Asks the local disk and all followers to store a ceiling of at least `ceiling`.
  void request_ceiling(Timestamp ceiling);
  // Records that `timestamp` is about to be served, which keeps the ceiling ahead of it.
  void use_ceiling(Timestamp timestamp, TimePoint now);
  void terminate_process(std::string_view reason) { runtime_.terminate_process(reason); }

  // Returns null if this loop has no replica of the shard.
  ShardReplica* find_replica(ShardId shard_id);
  // Returns the link to the current process of `node_id`, or null if the map has no such peer or it
  // is abandoned.
  PeerLink* find_link(NodeId node_id, ShardId shard_id);
  uint64_t allocate_stream_id() { return ++last_stream_id_; }

  // True if this loop has served no timestamp for kCeilingIdleTimeout.
  [[nodiscard]] bool is_idle(TimePoint now) const {
    return now - kCeilingIdleTimeout >= last_ceiling_use_time_;
  }
  [[nodiscard]] size_t get_loop_index() const { return loop_index_; }
  [[nodiscard]] TimePoint get_time() const { return event_loop_.get_time(); }
  [[nodiscard]] NodeId get_local_node_id() const { return get_view().get_local_node_id(); }
  [[nodiscard]] ClusterView& get_view() const { return context_.cluster_view; }
  [[nodiscard]] Timestamp get_requested_ceiling() const { return requested_ceiling_; }
  [[nodiscard]] size_t get_retention_limit() const { return retention_limit_; }
  // What the worker's other loops leave of the limit, because one hot shard can need all of it.
  [[nodiscard]] size_t get_catch_up_limit() const {
    const size_t other_byte_count = worker_pinned_byte_count_ - memory_usage_.pinned_byte_count;
    return catch_up_limit_ -
           std::min(other_byte_count,
                    catch_up_limit_ - catch_up_limit_ / runtime_.get_loop_count());
  }
  // Returns the epoch in the first cluster map.
  [[nodiscard]] Epoch get_initial_epoch(ShardId shard_id) const {
    return initial_epochs_[shard_id];
  }
  // Returns a bound on the leases that this worker's earlier processes granted or held.
  [[nodiscard]] LeaseBound get_inherited_lease_bound() const { return inherited_lease_bound_; }
  ReplicationLoopContext& get_context() { return context_; }
  EventLoop& get_event_loop() { return event_loop_; }
  MvccStore& get_store() { return context_.store; }
  LogWriter& get_log_writer() { return log_writer_; }
  ShardCopier& get_copier() { return copier_; }
  LogMemoryUsage& get_memory_usage() { return memory_usage_; }
  // Reused for every record, to avoid allocations.
  proto::LogRecord& get_scratch_record() { return scratch_record_; }

 private:
  // A node, an incarnation and a loop index.
  using PeerKey = std::tuple<NodeId, uint64_t, uint32_t>;

  [[nodiscard]] bool owns_shard(ShardId shard_id) const;
  ShardReplica& create_replica(ShardId shard_id);
  ShardReplica& get_or_create_replica(ShardId shard_id);
  void handle_map_change();
  // Returns false if `report` needs nothing for the shard.
  bool add_shard_report(ShardId shard_id, LoopReport& report);
  Task<> recover_replicas();
  Task<> write_checkpoints();
  void handle_tick();
  void schedule_apply();
  void schedule_apply_retry();
  void apply_entries();
  // Answers with an error, and returns false, if this process cannot handle `request`.
  template <typename Request>
  bool check_request(const Request& request, RpcCaller caller);
  void handle_request(proto::ReplicationRequest& request, RpcCaller caller);

  Runtime& runtime_;
  const size_t loop_index_;
  EventLoop& event_loop_;
  ReplicationLoopContext context_;
  SharedLog& shared_log_;
  const size_t retention_limit_;
  const size_t catch_up_limit_;
  std::atomic<size_t>& worker_pinned_byte_count_;
  const size_t unapplied_limit_;
  const LeaseBound inherited_lease_bound_;
  LogWriter log_writer_;
  ShardCopier copier_;
  LogMemoryUsage memory_usage_;
  proto::LogRecord scratch_record_;

  std::vector<Epoch> initial_epochs_;
  ShardId next_recovered_shard_ = 0;
  size_t recovery_task_count_ = 0;
  bool is_recovered_ = false;
  // The map that the replicas have last seen.
  std::shared_ptr<const ClusterMap> handled_map_;
  // The shards of the last report, and those whose placement has changed since.
  std::set<ShardId> unsettled_shard_ids_;
  TimePoint full_report_time_ = TimePoint::min();

  std::map<PeerKey, PeerLink> links_;
  // Sessions are never removed: a primary can return at any time, and must see its revocations.
  std::map<PeerKey, LeaseSession> sessions_;
  uint64_t last_stream_id_ = 0;
  uint64_t tick_count_ = 0;
  bool is_flush_requested_ = false;

  Timestamp requested_ceiling_ = 0;
  Timestamp highest_used_timestamp_ = 0;
  TimePoint last_ceiling_use_time_ = TimePoint::min();

  // The replicas of appointed primaries are applied first, and also while the store is overloaded.
  std::deque<ShardReplica*> primary_apply_queue_;
  std::deque<ShardReplica*> follower_apply_queue_;
  bool is_apply_scheduled_ = false;
  bool is_apply_retry_scheduled_ = false;

  // Indexed by ShardId. A replica is never destroyed before this object; a removed one is empty.
  std::vector<std::unique_ptr<ShardReplica>> replicas_by_shard_;
  std::vector<ShardReplica*> replicas_;
};

}  // namespace tessera
