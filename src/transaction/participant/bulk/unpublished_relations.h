#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <string_view>

#include "storage/mvcc_store.h"
#include "transaction/log_entries.pb.h"

namespace tessera {

// Appends one write to LoadedRows::rows. An empty `value` deletes the row.
void append_loaded_row(std::string_view key, std::optional<std::string_view> value,
                       std::string& rows);

// The relations that have rows from LOAD entries on one shard, and that no commit has created or
// dropped since. It is replicated state.
class UnpublishedRelations {
 public:
  using Owners = absl::btree_map<RelationId, TransactionId>;

  UnpublishedRelations(MvccStore& store, ShardId shard_id) : store_(store), shard_id_(shard_id) {}

  void apply_load(const proto::ShardEntry& entry);
  // Drops the rows of the entry's relations, unless they have been published.
  void apply_discard(const proto::ShardEntry& entry);
  // Call it when a commit changes the version of `relation_id`.
  void remove_relation(RelationId relation_id) { owners_.erase(relation_id); }
  [[nodiscard]] const Owners& get_owners() const { return owners_; }

  void save_state(proto::SavedShardState& state) const;
  void restore_state(const proto::SavedShardState& state);

 private:
  MvccStore& store_;
  ShardId shard_id_;
  Owners owners_;
};

}  // namespace tessera
