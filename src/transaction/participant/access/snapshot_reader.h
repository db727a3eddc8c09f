#pragma once

#include "transaction/participant/access/read_validator.h"
#include "transaction/participant/access/relation_checker.h"
#include "transaction/participant/access/request_context.h"
#include "transaction/participant/early_release/provisional_reader.h"

namespace tessera {

// Takes a request's snapshot, and waits until the versions at or below it are in the store.
class SnapshotReader {
 public:
  SnapshotReader(RequestContext& context, RelationChecker& relations, ReadValidator& validator,
                 ProvisionalReader& provisional)
      : context_(context),
        relations_(relations),
        validator_(validator),
        provisional_(provisional) {}

  std::unique_ptr<RowCursor> open_cursor(ShardId shard_id, RelationId relation_id,
                                         std::vector<KeyRange> ranges);
  Task<> fix_snapshot(ShardId shard_id, RelationId relation_id);
  void find_cached_rows(RelationId relation_id, std::span<RowLookup> lookups);
  ShardMatches search_shards(const ShardSearch& search);
  Task<> record_empty_read(const RequestTarget& target, RelationId relation_id);
  void ignore_pending_increments();
  // Stabilizes all targets of a long read, because it can reach one after that has moved.
  Task<> stabilize_targets();
  // Call it before the first of several batches. A read then continues even if its shard moves.
  Task<> prepare_streaming();
  // Whether a cursor can have missed versions at or below the snapshot.
  [[nodiscard]] bool scans_outdated_versions() const {
    return ignores_pending_increments_ || provisional_.scans_outdated_versions();
  }

 private:
  friend class SnapshotCursor;

  // Whether the store has exactly the rows that the request must see in `ranges`. Requires that
  // the shards have not changed.
  [[nodiscard]] bool are_rows_stored(const RequestTarget& target, RelationId relation_id,
                                     std::span<const KeyRange> ranges) const;
  // Fixes the snapshot if necessary, and waits until `ranges` cannot change at or below it.
  Task<> stabilize_ranges(RequestTarget& target, RelationId relation_id,
                          std::span<const KeyRange> ranges);

  RequestContext& context_;
  RelationChecker& relations_;
  ReadValidator& validator_;
  ProvisionalReader& provisional_;
  bool ignores_pending_increments_ = false;
};

}  // namespace tessera
