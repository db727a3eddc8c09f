#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>

#include "transaction/participant/spill/spilled_row.h"

namespace tessera {

// What every replica knows about one spill.
struct Spill {
  struct Relation {
    // From start to end. Disjoint, and they cover every row that has not been merged.
    absl::btree_map<std::string, std::string> ranges;
    bool has_writes = false;
    // Where its rows are: in the spill's own relation, or in this one.
    bool has_spilled_rows = false;
    bool has_pending_versions = false;
  };

  [[nodiscard]] bool is_committed() const { return commit_timestamp != 0; }
  // Returns null if the spill has no rows of that relation left.
  [[nodiscard]] const Relation* find_relation(RelationId relation_id) const;
  [[nodiscard]] bool contains_key(RelationId relation_id, std::string_view key) const;
  // Returns the first part of `range` that can have writes. It is bounded and no single key.
  [[nodiscard]] std::optional<KeyRange> find_written_range(RelationId relation_id,
                                                           const KeyRange& range) const;
  [[nodiscard]] bool can_have_writes(RelationId relation_id,
                                     std::span<const KeyRange> ranges) const;

  TransactionId transaction_id = 0;
  // These two are set by the commit.
  Timestamp commit_timestamp = 0;
  UndoneLevels undone_levels;
  absl::btree_map<RelationId, Relation> relations;
  // Whether any relation has had the flag.
  bool has_spilled_rows = false;
  bool has_pending_versions = false;
  // The bytes that purging the pending versions would write. Not saved.
  uint64_t purge_size = 0;
  // Set when it is dropped.
  Timestamp expiry_timestamp = 0;
};

// The spills of one shard, as its log determines them. Their rows are in the store.
class SpillSet {
 public:
  using Spills = absl::btree_map<SpillId, Spill>;
  using SpillIds = absl::InlinedVector<SpillId, 2>;

  SpillSet(MvccStore& store, ShardId shard_id) : store_(&store), shard_id_(shard_id) {}

  // These three apply the entries SPILL, MERGE_SPILL and DROP_SPILL.
  void add_rows(const proto::ShardEntry& entry);
  void merge_rows(const proto::SpillBatch& batch);
  void drop_spill(const proto::SpillBatch& batch);
  // Applies a committed chunk of the spill's transaction, whose writes replace the spilled ones.
  void apply_write_set(const proto::WriteSet& write_set, Timestamp commit_timestamp);
  void drop_relation(RelationId relation_id);
  void save_state(proto::SavedShardState& state) const;
  void restore_state(const proto::SavedShardState& state);

  [[nodiscard]] bool is_empty() const { return spills_.empty(); }
  // No pending version or purge is newer.
  [[nodiscard]] Timestamp get_max_timestamp() const { return max_timestamp_; }
  [[nodiscard]] const Spills& get_spills() const { return spills_; }
  // The result is valid until the next suspension.
  [[nodiscard]] const Spill* find_spill(SpillId id) const;
  // Returns the spills that can have the row.
  [[nodiscard]] SpillIds list_spills(RelationId relation_id, std::string_view key) const;

 private:
  // Tells the store how to read the pending versions.
  void update_pending_writers();
  void reserve_purge_space();

  MvccStore* store_;
  ShardId shard_id_;
  Spills spills_;
  // The dropped spills with pending versions, until the garbage collection horizon passes them.
  Spills dropped_spills_;
  Timestamp max_timestamp_ = 0;
};

}  // namespace tessera
