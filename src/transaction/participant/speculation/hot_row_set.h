#pragma once

#include <map>

#include "transaction/participant/locks/row_entry.h"

namespace tessera {

// The rows of a shard on which speculative increments are worthwhile. No result depends on it.
class HotRowSet {
 public:
  // An increment that finds this many waiters or pending increments makes its row hot.
  static constexpr size_t kMinContenderCount = 4;

  [[nodiscard]] bool is_empty() const { return rows_.empty(); }
  void mark_hot(const RowId& row_id, TimePoint now);
  // Counts a request for a lock that has to wait for all pending increments of the row.
  void record_conflicting_request(const RowId& row_id, bool is_autocommit);
  // Counts an increment that may speculate, and returns whether it should.
  bool admit_increment(RowIdView row_id, TimePoint now);

 private:
  struct HotRow {
    TimePoint expiry_time;
    // Conflicting requests raise it, and each increment lowers it by 1.
    int conflict_score = 0;
  };

  std::map<RowId, HotRow, RowIdOrder> rows_;
  TimePoint next_sweep_time_;
};

}  // namespace tessera
