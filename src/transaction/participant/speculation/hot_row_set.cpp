#include "transaction/participant/speculation/hot_row_set.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr Duration kHotDuration = 1s;

// Increments hold their lock through the log syncs that early release takes out of an exclusive
// lock's hold time. Speculation therefore stops unless there are this many increments for each
// conflicting request. Early release gains most for autocommit statements.
constexpr int kConflictCost = 4;
constexpr int kAutocommitConflictCost = 32;
constexpr int kConflictScoreThreshold = 64;

}  // namespace

void HotRowSet::mark_hot(const RowId& row_id, TimePoint now) {
  rows_[row_id].expiry_time = now + kHotDuration;
}

void HotRowSet::record_conflicting_request(const RowId& row_id, bool is_autocommit) {
  const auto row = rows_.find(row_id);
  if (row == rows_.end()) return;
  int& score = row->second.conflict_score;
  score = std::min(score + (is_autocommit ? kAutocommitConflictCost : kConflictCost),
                   2 * kConflictScoreThreshold);
}

bool HotRowSet::admit_increment(RowIdView row_id, TimePoint now) {
  if (now >= next_sweep_time_) {
    std::erase_if(rows_, [now](const auto& row) { return row.second.expiry_time <= now; });
    next_sweep_time_ = now + kHotDuration;
  }
  const auto row = rows_.find(row_id);
  if (row == rows_.end() || row->second.expiry_time <= now) return false;
  int& score = row->second.conflict_score;
  score = std::max(score - 1, 0);
  return score < kConflictScoreThreshold;
}

}  // namespace tessera
