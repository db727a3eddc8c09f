#pragma once

#include "runtime/wait_queue.h"
#include "transaction/participant/spill/spill_set.h"

namespace tessera {

class ShardParticipant;

// Moves the rows of a primary's committed spills to their relations, purges the pending versions
// that cannot commit, and drops the spills.
class SpillMerger {
 public:
  explicit SpillMerger(ShardParticipant& primary) : primary_(primary) {}

  // Starts to merge or drop the spill. Call it when its transaction has ended.
  void release_spill(SpillId id);
  // Releases the spills whose transactions the previous primary has lost or ended.
  void release_inherited_spills();
  // Returns when no committed spill has a write of its own relation in `range`, or when the primary
  // has stopped.
  Task<> merge_range(RelationId relation_id, KeyRange range);

 private:
  Task<> remove_spill(SpillId id);
  [[nodiscard]] bool needs_pending_scan(const Spill& spill, const Spill::Relation& relation) const;
  // Returns a relation of the spill that must be merged before the spill is dropped.
  [[nodiscard]] std::optional<RelationId> find_unmerged_relation(SpillId id) const;
  // Returns when there is no such relation, or the primary has stopped.
  Task<> merge_spill(SpillId id);
  // Merges the first rows of the spill from `start_key` on, which is in one of its ranges.
  Task<> merge_batch(SpillId id, RelationId relation_id, std::string start_key);
  // These two add the start of the range of `batch` to it, and shorten that range accordingly.
  Task<> add_pending_versions(proto::SpillBatch& batch);
  Task<> add_spilled_rows(proto::SpillBatch& batch);

  ShardParticipant& primary_;
  // Requests merge one batch at a time, because many of them can need the same one.
  bool has_requested_batch_ = false;
  WaitQueue requested_batch_applied_;
};

}  // namespace tessera
