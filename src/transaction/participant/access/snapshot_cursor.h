#pragma once

#include <vector>

#include "transaction/participant/access/snapshot_reader.h"

namespace tessera {

// Reads key ranges of one shard at the execution's snapshot, merged with the writes of the
// transaction's earlier statements. Every scan of a table or an index gets its rows from here.
class SnapshotCursor final : public RowCursor {
 public:
  SnapshotCursor(SnapshotReader& reader, RequestTarget& target, RelationId relation_id,
                 std::vector<KeyRange> ranges)
      : reader_(reader),
        context_(reader.context_),
        target_(target),
        relation_id_(relation_id),
        ranges_(std::move(ranges)) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override;

 private:
  // Reads the next ranges before `end_index` from the row cache, as far as they are single keys
  // that it has. Returns false if it has read none.
  bool read_cached_keys(size_t end_index, RowBuffer& rows);
  // Like MvccStore::scan_rows, with the writes in spills.
  Task<std::optional<std::string>> read_stored_rows(const KeyRange& range, size_t max_row_count,
                                                    RowBuffer& rows);
  // `stored_rows` covers `range` up to `remainder`. Returns the start of the unmerged remainder.
  std::optional<std::string> merge_own_writes(const KeyRange& range, const RowBuffer& stored_rows,
                                              std::optional<std::string> remainder,
                                              size_t max_row_count, RowBuffer& rows) const;

  SnapshotReader& reader_;
  RequestContext& context_;
  RequestTarget& target_;
  RelationId relation_id_;
  // The start of the current range advances as it is read.
  std::vector<KeyRange> ranges_;
  size_t range_index_ = 0;
  // Cleared by a group of keys that read_cached_keys could not finish.
  bool are_keys_cached_ = true;
  bool is_stable_ = false;
  bool has_found_row_ = false;
};

}  // namespace tessera
