#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>
#include <vector>

#include "metadata/quorum/quorum_client.h"
#include "replication/hybrid_clock.h"
#include "runtime/wait_queue.h"
#include "transaction/participant/bulk/unpublished_relations.h"
#include "transaction/participant/commit/change_capture.h"
#include "transaction/participant/commit/decision_log.h"
#include "transaction/participant/commit/id_range_set.h"
#include "transaction/participant/commit/increment_merger.h"
#include "transaction/participant/commit/retention_clock.h"
#include "transaction/participant/hot_key_sampler.h"
#include "transaction/participant/spill/spill_options.h"
#include "transaction/participant/spill/spill_set.h"
#include "transaction/transaction_outcome.h"

namespace tessera {

class ReplicaBarrier;

// What the shards of one worker event loop share.
struct ShardEnvironment {
  // A report of the horizon can precede that of the minimum clock timestamp.
  Timestamp generate_snapshot() {
    clock.observe_timestamp(store.get_garbage_collection_horizon());
    return clock.generate_timestamp();
  }

  EventLoop& loop;
  MvccStore& store;
  HybridClock& clock;
  QuorumClient& quorum;
  // Reused for each entry, so that applying one allocates nothing.
  proto::ShardEntry entry_buffer;
  proto::WriteSet write_set_buffer;
  // The chunks of large transactions that are in flight, on all shards.
  size_t chunk_count = 0;
  WaitQueue chunk_finished;
  HotKeySampler hot_keys{loop.get_time()};
  // Has the accesses from Access::kWait on, which can be too rare for the samples of `hot_keys`.
  HotKeySampler contended_keys{loop.get_time()};
  SpillOptions spill_options;
  // ClusterMap::lost_id_block.
  uint64_t lost_id_block = 0;
  // The spills that are being merged in the background.
  size_t merge_count = 0;
  WaitQueue merge_finished;
  // Increases when a primary starts or stops, and when a shard's relations or spills change.
  uint64_t shard_generation = 0;
  // Indexed by ShardId: the number of undecided transactions on its primary.
  std::vector<uint32_t> undecided_counts;
  // The maxima of ShardState::get_max_timestamp and of the primaries' start timestamps.
  Timestamp max_shard_timestamp = 0;
  Timestamp max_start_timestamp = 0;
  ChangeRetention change_retention;
  ReplicaBarrier* replica_barrier = nullptr;
};

// The state that every replica of a shard derives from its log: rows (in the store), relation
// versions, prepared transactions, spills and commit decisions.
class ShardState {
 public:
  struct Relation {
    // 0 if the relation is built in or does not exist.
    uint64_t version = 0;
    Timestamp creation_timestamp = 0;
  };

  using Relations = absl::btree_map<RelationId, Relation>;

  struct PreparedTransaction {
    Timestamp prepare_timestamp = 0;
    // Serialized WriteSets that have not been applied.
    absl::InlinedVector<std::string, 1> write_sets;
    // The timestamp of the PREPARE entry that has a CommitVote, or of a later commit of a
    // predecessor. 0 without a vote, or with a void one.
    Timestamp vote_timestamp = 0;
    std::vector<ShardId> participant_shard_ids;
    // Those of the vote that have not committed.
    std::vector<TransactionId> predecessor_ids;
    // apply_commit_early has written the only remaining WriteSet. Not replicated.
    bool is_applied_early = false;
    // The first of WriteSet.changed_objects, once that has been applied.
    std::string changed_object{};
  };

  // The last entry that has committed a schema change, until all replicas are known to have it.
  struct SchemaCommit {
    // 0 if there is none.
    LogIndex log_index = 0;
    std::string object_name;
  };

  ShardState(ShardEnvironment& environment, ShardId shard_id)
      : environment_(environment),
        shard_id_(shard_id),
        decisions_(environment.store, shard_id),
        increments_(environment.store, shard_id),
        spills_(environment.store, shard_id) {}

  void apply_entry(LogIndex index, std::string_view payload);
  // Makes the writes of a prepared transaction with one WriteSet and no increments visible before
  // its COMMIT_PREPARED entry is applied. The commit must be final: the home shard's COMMIT
  // entry, or the commit vote of every shard, is durable. That makes these writes part of every
  // future of this shard.
  void apply_commit_early(TransactionId id, Timestamp commit_timestamp);
  void record_data_loss(uint64_t lost_id_block);
  [[nodiscard]] std::string save_state() const;
  [[nodiscard]] size_t count_prepared_bytes() const;
  void restore_state(std::string_view bytes);

  [[nodiscard]] ShardId get_shard_id() const { return shard_id_; }
  [[nodiscard]] const Relations& get_relations() const { return relations_; }
  [[nodiscard]] const UnpublishedRelations& get_unpublished_relations() const {
    return unpublished_relations_;
  }
  [[nodiscard]] const DecisionLog& get_decisions() const { return decisions_; }
  [[nodiscard]] const SchemaCommit& get_schema_commit() const { return schema_commit_; }
  [[nodiscard]] const RetentionClock& get_retention_clock() const { return retention_clock_; }
  [[nodiscard]] const IncrementMerger& get_increments() const { return increments_; }
  [[nodiscard]] const SpillSet& get_spills() const { return spills_; }
  [[nodiscard]] const absl::btree_map<TransactionId, PreparedTransaction>&
  get_prepared_transactions() const {
    return prepared_transactions_;
  }
  // The open transactions that a new primary restores.
  [[nodiscard]] const auto& get_migrated_transactions() const { return migrated_transactions_; }
  // Returns null unless the transaction is prepared with a vote of a parallel commit.
  [[nodiscard]] const PreparedTransaction* find_vote(TransactionId id) const;
  // No row version of this shard is newer.
  [[nodiscard]] Timestamp get_max_timestamp() const { return max_timestamp_; }
  [[nodiscard]] uint64_t get_max_id_block() const { return max_id_block_; }
  // False while this shard cannot know the blocks that shard 0 granted up to release 0.3.
  [[nodiscard]] bool can_grant_id_blocks() const {
    return shard_id_ == 0 || !id_ranges_.is_empty();
  }
  [[nodiscard]] bool is_id_reserved(uint64_t unique_id) const;

 private:
  void observe_timestamp(Timestamp timestamp);
  void apply_id_range(const proto::IdRangeRequest& range);
  // The result is valid until the next call.
  const proto::WriteSet& parse_write_set(const std::string& bytes);
  void apply_write_set(const proto::WriteSet& write_set, TransactionId id,
                       Timestamp commit_timestamp);
  void apply_prepare(const proto::ShardEntry& entry);
  void remove_prepared(TransactionId id, TransactionOutcome outcome);
  void abort_increments(TransactionId id);
  void apply_oldest_chunk(PreparedTransaction& prepared, TransactionId id,
                          Timestamp commit_timestamp);
  void apply_commit_prepared(LogIndex index, TransactionId id, Timestamp commit_timestamp);

  ShardEnvironment& environment_;
  ShardId shard_id_;
  Timestamp max_timestamp_ = 0;
  uint64_t max_id_block_ = 0;
  IdRangeSet id_ranges_;
  Relations relations_;
  UnpublishedRelations unpublished_relations_{environment_.store, shard_id_};
  absl::btree_map<TransactionId, PreparedTransaction> prepared_transactions_;
  // The inverse of `predecessor_ids`, for prepared predecessors.
  absl::btree_multimap<TransactionId, TransactionId> successor_ids_;
  google::protobuf::RepeatedPtrField<proto::MigratedTransaction> migrated_transactions_;
  DecisionLog decisions_;
  SchemaCommit schema_commit_;
  RetentionClock retention_clock_;
  IncrementMerger increments_;
  SpillSet spills_;
  ChangeCapture change_capture_{environment_.change_retention, environment_.store, spills_,
                                shard_id_};
};

}  // namespace tessera
