#pragma once

#include "common/ids.h"
#include "types/lsn_value.h"

// A position in the change stream is a timestamp, and follows the commits below it. Each position
// has two LSNs, so a client that confirms a message's LSN plus 1 confirms the same commits.
namespace tessera {

// The LSNs up to this one come from release 0.4, where an LSN was the position itself.
inline constexpr Lsn kMaxLegacyLsn = Lsn{1} << 61;

// Returns the lower LSN of `position`, which is the end LSN of a commit at `position` - 1.
constexpr Lsn convert_position_to_lsn(Timestamp position) {
  return kMaxLegacyLsn + 2 * position + 1;
}

// Returns the higher LSN of the position before the commit.
constexpr Lsn get_commit_lsn(Timestamp commit_timestamp) {
  return convert_position_to_lsn(commit_timestamp) + 1;
}

constexpr Timestamp convert_lsn_to_position(Lsn lsn) {
  return lsn <= kMaxLegacyLsn ? lsn : (lsn - kMaxLegacyLsn - 1) / 2;
}

// Makes a stored or received `lsn` comparable with the current ones.
constexpr Lsn upgrade_lsn(Lsn lsn) {
  return lsn > kMaxLegacyLsn ? lsn : convert_position_to_lsn(lsn);
}

}  // namespace tessera
