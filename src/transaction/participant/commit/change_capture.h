#pragma once

#include <absl/container/btree_map.h>

#include "runtime/wait_queue.h"
#include "transaction/participant/spill/spill_set.h"

namespace tessera {

class ChangeCapture;

// What the replicas of one event loop keep for the consumers of committed changes.
struct ChangeRetention {
  [[nodiscard]] bool has_consumers() const { return !captures.empty(); }
  // Returns the highest garbage collection horizon that keeps those changes. After a restart, the
  // horizon stays where it is until a coordinator reports `consumed_timestamp` again.
  [[nodiscard]] Timestamp get_horizon_limit(const MvccStore& store) const {
    if (captures.empty()) return kMaxTimestamp;
    return std::max(consumed_timestamp, store.get_garbage_collection_horizon());
  }

  // Those that are enabled.
  absl::btree_map<ShardId, ChangeCapture*> captures;
  WaitQueue capture_started;
  Timestamp consumed_timestamp = 0;
};

// While a shard has the relation kChangeIndexId, each replica indexes its new versions, and keeps
// the rows of a dropped relation until the garbage collection horizon has passed the drop.
class ChangeCapture {
 public:
  ChangeCapture(ChangeRetention& retention, MvccStore& store, SpillSet& spills, ShardId shard_id)
      : retention_(retention), store_(store), spills_(spills), shard_id_(shard_id) {
    set_enabled(false);
  }
  ChangeCapture(const ChangeCapture&) = delete;
  ChangeCapture& operator=(const ChangeCapture&) = delete;
  ~ChangeCapture() { retention_.captures.erase(shard_id_); }

  void set_enabled(bool is_enabled);
  // Deletes the relation's rows, now or in a later call of drop_expired_relations.
  void drop_relation(RelationId id, Timestamp commit_timestamp);
  void drop_expired_relations();
  void save_state(proto::SavedShardState& state) const;
  void restore_state(const proto::SavedShardState& state);

 private:
  void delete_rows(RelationId id);

  ChangeRetention& retention_;
  MvccStore& store_;
  SpillSet& spills_;
  ShardId shard_id_;
  // The dropped relations that still have rows, with the commit timestamps of their drops.
  absl::btree_map<RelationId, Timestamp> drop_timestamps_;
};

}  // namespace tessera
