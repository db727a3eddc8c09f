#pragma once

#include <algorithm>
#include <set>

#include "coordinator/logical/lsn.h"

namespace tessera {

// Chooses the LSNs of one stream. The commits below `legacy_limit` keep the LSNs of release 0.4,
// because subscribers compare them with LSNs that they have stored.
class StreamLsnMapper {
 public:
  StreamLsnMapper(Timestamp legacy_limit, Timestamp start_position)
      : legacy_limit_(legacy_limit), end_position_(start_position) {}

  [[nodiscard]] Lsn get_start_lsn(Timestamp position) const {
    return position < legacy_limit_ ? position : convert_position_to_lsn(position);
  }
  // The result plus 1 confirms no commit at `position`.
  [[nodiscard]] Lsn get_progress_lsn(Timestamp position) const {
    return position < legacy_limit_ ? position - 1 : convert_position_to_lsn(position);
  }
  [[nodiscard]] Lsn get_final_lsn(Timestamp commit_timestamp) const {
    return commit_timestamp < legacy_limit_ ? commit_timestamp : get_commit_lsn(commit_timestamp);
  }
  [[nodiscard]] Lsn get_end_lsn(Timestamp commit_timestamp) const {
    return commit_timestamp < legacy_limit_ ? commit_timestamp + 1
                                            : convert_position_to_lsn(commit_timestamp + 1);
  }

  [[nodiscard]] Timestamp get_end_position() const { return end_position_; }

  // Call it before the first message of each transaction.
  void register_commit(Timestamp commit_timestamp) {
    if (commit_timestamp < legacy_limit_ && commit_timestamp == end_position_)
      ambiguous_lsns_.insert(commit_timestamp + 1);
    end_position_ = commit_timestamp + 1;
  }

  // Returns the LSN to store for a client's `flushed_lsn`. Its position is at most `max_position`.
  Lsn resolve_confirmation(Lsn flushed_lsn, Timestamp max_position) {
    if (flushed_lsn <= kMaxLegacyLsn) flushed_lsn = std::min(flushed_lsn, legacy_limit_);
    const Lsn max_lsn = get_final_lsn(max_position);
    const Lsn lsn = upgrade_lsn(flushed_lsn) > upgrade_lsn(max_lsn) ? max_lsn : flushed_lsn;
    ambiguous_lsns_.erase(ambiguous_lsns_.begin(), ambiguous_lsns_.lower_bound(lsn));
    return ambiguous_lsns_.contains(lsn) ? lsn - 1 : lsn;
  }

 private:
  const Timestamp legacy_limit_;
  // The position after the last registered commit.
  Timestamp end_position_;
  // Legacy end LSNs that are also the previous end LSN plus 1, and so do not confirm their commit.
  std::set<Lsn> ambiguous_lsns_;
};

}  // namespace tessera
