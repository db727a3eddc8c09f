#include "transaction/participant/commit/change_capture.h"

#include <algorithm>

#include "storage/change_index.h"

namespace tessera {

void ChangeCapture::set_enabled(bool is_enabled) {
  store_.set_change_indexing(shard_id_, is_enabled);
  if (is_enabled) {
    retention_.captures[shard_id_] = this;
    retention_.capture_started.notify_all();
  } else {
    retention_.captures.erase(shard_id_);
  }
}

void ChangeCapture::drop_relation(RelationId id, Timestamp commit_timestamp) {
  if (id == kChangeIndexId) {
    set_enabled(false);
    for (const auto& [dropped_id, timestamp] : std::exchange(drop_timestamps_, {}))
      delete_rows(dropped_id);
  }
  if (!retention_.captures.contains(shard_id_)) return delete_rows(id);
  drop_timestamps_[id] = commit_timestamp;
}

void ChangeCapture::drop_expired_relations() {
  absl::erase_if(drop_timestamps_, [&](const auto& drop) {
    // The spills are replicated state, which a replica must not change by its own horizon.
    const auto is_merging = [&](const auto& spill) {
      return spill.second.relations.contains(drop.first);
    };
    if (drop.second > store_.get_garbage_collection_horizon() ||
        std::ranges::any_of(spills_.get_spills(), is_merging))
      return false;
    delete_rows(drop.first);
    return true;
  });
}

void ChangeCapture::delete_rows(RelationId id) {
  spills_.drop_relation(id);
  store_.drop_table({id, shard_id_});
}

void ChangeCapture::save_state(proto::SavedShardState& state) const {
  for (const auto& [id, timestamp] : drop_timestamps_) {
    auto& saved = *state.add_dropped_relations();
    saved.set_relation_id(id);
    saved.set_drop_timestamp(timestamp);
  }
}

void ChangeCapture::restore_state(const proto::SavedShardState& state) {
  set_enabled(std::ranges::count(state.relations(), kChangeIndexId,
                                 &proto::SavedShardState::Relation::relation_id) > 0);
  drop_timestamps_.clear();
  for (const auto& saved : state.dropped_relations())
    drop_timestamps_[saved.relation_id()] = saved.drop_timestamp();
}

}  // namespace tessera
