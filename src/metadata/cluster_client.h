#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "metadata/cluster_view.h"

namespace tessera {

// The options that workers and coordinators share.
struct NodeOptions {
  std::string name;
  std::string cluster_name = "tessera";
  std::string zone;
  // Addresses have the form "host:port".
  std::string listen_address;
  // The address at which other nodes reach `listen_address`.
  std::string advertised_address;
  std::vector<std::string> controller_addresses;
  // Identifies `listen_address` in one network stack, so no two running processes have the same id.
  uint64_t listener_id = 0;
  VersionRange supported_versions{};
};

// A serving primary's report on a shard whose membership differs from its placement, or that has a
// transfer target.
struct ShardProgress {
  ShardId shard_id = 0;
  Epoch epoch = 0;
  // The committed voting membership.
  std::vector<NodeId> members;
  // Of the learner or transfer target that is furthest behind.
  uint64_t copied_byte_count = 0;
  uint64_t lag_entry_count = 0;
  // The shard admits no new transactions, has no unprepared ones, and the transfer target has its
  // whole log. The primary resumes by itself if the epoch does not change promptly.
  bool is_drained = false;
  // The transfer waits for a long transaction, and meanwhile costs nothing.
  bool is_blocked = false;
  // A learner or transfer target that has not responded for 30 s, or 0.
  NodeId unreachable_target = 0;
};

// A serving primary's report of a member that lacks committed entries and acknowledges none.
struct LaggingFollower {
  ShardId shard_id = 0;
  NodeId node_id = 0;
};

// Entries of the SchemaLag of worker `node_id`, and the epochs of the primaries that report them.
struct SchemaLagUpdate {
  NodeId node_id = 0;
  SchemaLag lag{};
  std::map<ShardId, Epoch> epochs{};
};

// What one event loop contributes to its node's heartbeat.
struct LoopReport {
  // Workers: the shards whose primary is here and does not serve requests.
  std::vector<ShardId> unserved_shards;
  // Workers: replicas that have not caught up with their primary.
  std::vector<ShardId> lagging_shards;
  // Workers: those of them that have no data, or have not caught up since their log was empty.
  std::vector<ShardId> incomplete_shards;
  // Workers: the lagging replicas that have caught up once since the process started.
  std::vector<ShardId> current_lagging_shards;
  std::vector<LaggingFollower> lagging_followers;
  // Workers: the entries that schema changes wait for, and those whose replicas have caught up.
  std::vector<SchemaLagUpdate> new_schema_lags;
  std::vector<SchemaLagUpdate> ended_schema_lags;
  // Workers: the most committed entries that a member lacks, among the primaries here.
  uint64_t max_follower_lag = 0;
  // Workers: a replica has a higher epoch than its shard has in the map.
  bool has_unmapped_epoch = false;
  // Coordinators: the newest snapshot in use. Workers: a bound on the timestamps served.
  Timestamp max_timestamp = 0;
  // Workers: the highest epoch of any replica, and the highest id block of any applied transaction.
  Epoch max_epoch = 0;
  uint64_t max_id_block = 0;
  // Workers with a map: the loop's clock, and at least 1.
  Timestamp clock = 0;
  // A lower bound of the snapshots in use.
  Timestamp oldest_snapshot = kMaxTimestamp;
  // Workers: the highest garbage collection horizon that keeps the changes for their consumers.
  Timestamp horizon_limit = kMaxTimestamp;
  std::vector<ShardProgress> shard_progress;
  // Coordinators: the process has no id block yet, so it cannot run writes. Workers: the replicas
  // have not been recovered yet.
  bool is_starting = false;
  // Workers: the loop has served requests recently, so the process probes its peers.
  bool is_active = false;
  // Workers: how long a write to the log currently waits for its sync, or reads have stalled.
  Duration sync_delay{};
  // Workers: the free disk space is below the reserve.
  bool is_disk_full = false;
  // Workers: the part of the free disk space that compactions need.
  uint64_t reserved_byte_count = 0;
  // Workers: a statement is running here, which an exit would fail.
  bool has_running_statement = false;
  // Workers: identifies the state of the log at the start of the process. 0 for an empty log.
  uint64_t recovered_log_id = 0;
  // Workers: see LogPosition and RecoveredDirectory in heartbeat.proto.
  uint64_t first_segment_id = 0;
  uint64_t frame_count = 0;
  std::span<const uint64_t> recovered_segment_ids;
  uint64_t recovered_frame_count = 0;
  uint64_t previous_first_segment_id = 0;
  uint64_t previous_frame_count = 0;
  // See Network::get_utilization_percent.
  uint32_t utilization_percent = 0;
};

// Hands out ids that are unique in the cluster's lifetime and below 2^50. Thread-safe.
class UniqueIdAllocator {
 public:
  virtual ~UniqueIdAllocator() = default;
  // Never waits: throws SqlError 40001 if no id is available.
  virtual uint64_t allocate_unique_id() = 0;
  // Whether this allocator owns `id` and has yet to return it.
  [[nodiscard]] virtual bool is_future_id(uint64_t id) const = 0;
};

// A worker's or coordinator's link to the controller: it registers the process, sends heartbeats
// and keeps each loop's ClusterView current. The first map that it installs was read from the
// metadata store after this process started.
class ClusterClient {
 public:
  virtual ~ClusterClient() = default;
  virtual ClusterView& get_view(size_t loop_index) = 0;
  // `reporter` is called on loop `loop_index` for each heartbeat. Call it before the loops run.
  virtual void add_reporter(size_t loop_index, std::function<void(LoopReport&)> reporter) = 0;
  // Collects the reports and sends a heartbeat now instead of at the next interval. Thread-safe.
  virtual void request_heartbeat() = 0;
  // See LogWitnesses. Thread-safe.
  virtual void record_synced_frame(uint64_t first_segment_id, uint64_t frame_count) = 0;
  // Asks the controller to give this worker's primaries to other replicas. Returns when an exit
  // would interrupt nothing, when waiting cannot achieve that, or after 10 s. Run it on loop 0.
  virtual Task<> hand_over_primaries() = 0;
  // Asks the controller to store the id of this worker's closed log. Returns when it has done so,
  // or after 500 ms. Run it on loop 0.
  virtual Task<> record_clean_stop(uint64_t final_log_id) = 0;
  // Returns a timestamp that no live node's snapshot is below, or 0. Thread-safe.
  [[nodiscard]] virtual Timestamp get_garbage_collection_horizon() const = 0;
  // The same with a shorter safety margin, for a client that waits. Thread-safe.
  [[nodiscard]] virtual Timestamp get_vacuum_horizon() const = 0;
  // Returns a stable timestamp that this worker's clocks must observe, because the clock of an idle
  // shard would hold back the expiry of decisions. Thread-safe.
  [[nodiscard]] virtual Timestamp get_min_clock_timestamp() const = 0;
  // Returns the highest id block that the controller knows of. Thread-safe.
  [[nodiscard]] virtual uint64_t get_max_known_id_block() const = 0;
};

std::unique_ptr<ClusterClient> create_cluster_client(Runtime& runtime, RpcServer& rpc_server,
                                                     NodeRole role, const NodeOptions& options);

}  // namespace tessera
