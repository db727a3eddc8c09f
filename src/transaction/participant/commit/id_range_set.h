#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "common/ids.h"
#include "transaction/log_entries.pb.h"

namespace tessera {

// The replicated ranges of unique ids that coordinators have reserved on one id shard. An id that
// is in no shard's set belongs to another cluster, or to none, and gets no verdict.
class IdRangeSet {
 public:
  [[nodiscard]] bool is_empty() const { return end_ids_.empty(); }
  [[nodiscard]] bool contains_id(uint64_t unique_id) const {
    const auto next = end_ids_.upper_bound(unique_id);
    return next != end_ids_.begin() && unique_id < std::prev(next)->second;
  }
  // Two ranges have the same `first_id`, or are disjoint.
  void add_range(uint64_t first_id, uint64_t end_id) {
    uint64_t& stored_end_id = end_ids_[first_id];
    stored_end_id = std::max(stored_end_id, end_id);
  }

  void save_state(proto::SavedShardState& state) const {
    for (const auto& [first_id, end_id] : end_ids_) {
      proto::IdRangeRequest& range = *state.add_id_ranges();
      range.set_first_id(first_id);
      range.set_end_id(end_id);
    }
  }
  void restore_state(const proto::SavedShardState& state) {
    end_ids_.clear();
    for (const auto& range : state.id_ranges()) add_range(range.first_id(), range.end_id());
  }

 private:
  // Maps the first id of each range to its exclusive end.
  absl::btree_map<uint64_t, uint64_t> end_ids_;
};

}  // namespace tessera
