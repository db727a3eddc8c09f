#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {

// The primaries of one event loop at one ShardEnvironment::shard_generation. A request for many
// shards finds here what they have in common, without a cache miss for each ShardParticipant.
class PrimaryTable {
 public:
  using Primaries = absl::btree_map<ShardId, std::shared_ptr<ShardParticipant>>;
  struct Entry {
    std::shared_ptr<ShardParticipant> primary;
    Epoch epoch = 0;
    bool has_spills = false;
  };

  PrimaryTable(const ShardEnvironment& environment, const Primaries& primaries);

  [[nodiscard]] bool is_current() const { return generation_ == environment_.shard_generation; }
  // Whether the entries are exactly these shards with these epochs, and have no spills.
  [[nodiscard]] bool has_only_shards(std::span<const ShardId> shard_ids,
                                     std::span<const Epoch> epochs) const {
    return !has_spills_ && std::ranges::equal(shard_ids, shard_ids_) &&
           std::ranges::equal(epochs, epochs_);
  }
  // Returns null if the shard had no primary here.
  [[nodiscard]] const Entry* find_entry(ShardId shard_id) const {
    if (shard_id >= indexes_.size() || indexes_[shard_id] == kNoIndex) return nullptr;
    return &entries_[indexes_[shard_id]];
  }
  // True only if ShardParticipant::has_lease is true for every entry.
  [[nodiscard]] bool has_leases(Timestamp timestamp) const {
    return is_current() && !entries_.empty() &&
           entries_.front().primary->has_shared_lease(timestamp);
  }
  // True only if every entry accepts the relation's version, and had it at `snapshot`. Requires
  // is_current.
  bool has_relation(RelationVersion relation, Timestamp snapshot);

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  // Returns the latest creation timestamp, and nothing if the versions differ.
  [[nodiscard]] std::optional<ShardState::Relation> find_common_relation(RelationId id) const;

  const ShardEnvironment& environment_;
  uint64_t generation_;
  std::vector<Entry> entries_;
  // Parallel to `entries_`.
  std::vector<ShardId> shard_ids_;
  std::vector<Epoch> epochs_;
  bool has_spills_ = false;
  // In `entries_`, by ShardId.
  std::vector<uint32_t> indexes_;
  // The results of find_common_relation.
  absl::flat_hash_map<RelationId, std::optional<ShardState::Relation>> relations_;
};

}  // namespace tessera
