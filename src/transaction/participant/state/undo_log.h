#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "transaction/participant/state/lock_set.h"
#include "transaction/participant/state/write_set.h"

namespace tessera {

// What a rollback to a savepoint needs. Locks that were first acquired after a savepoint need no
// record, because a LockSet is in order of acquisition.
struct UndoLog {
  // The state before the first request that followed a savepoint.
  struct Mark {
    uint32_t savepoint_id = 0;
    // Unlike `savepoint_id`, it is not used again after a rollback. What precedes all marks has
    // level 0.
    uint32_t level = 0;
    size_t row_count = 0;
    size_t changed_row_count = 0;
    size_t upgrade_count = 0;
    WriteSet::Totals writes;
    size_t relation_count = 0;
    size_t version_change_count = 0;
  };

  // DDL has replaced the `new_version` of the element `relation_index` of LockSet::relations.
  struct VersionChange {
    size_t relation_index = 0;
    std::optional<uint64_t> old_version;
  };

  // Reverts in `relations` the first `change_count` version changes, as far as they follow `mark`.
  void restore_versions(const Mark& mark, size_t change_count,
                        LockSet::RelationLocks& relations) const {
    while (change_count > mark.version_change_count) {
      const VersionChange& change = version_changes[--change_count];
      if (change.relation_index < relations.size())
        relations[change.relation_index].new_version = change.old_version;
    }
  }

  // Returns the number of row locks that only a rollback or the transaction's end may release.
  [[nodiscard]] size_t count_marked_rows() const {
    return marks.empty() ? 0 : marks.back().row_count;
  }
  // Call it before releasing a lock that was acquired after the last mark.
  void remove_upgrades(const Lock& lock) {
    const auto first =
        upgrades.begin() + static_cast<ptrdiff_t>(marks.empty() ? 0 : marks.back().upgrade_count);
    const auto is_released = [&](const auto& upgrade) { return upgrade.first == &lock; };
    upgrades.erase(std::remove_if(first, upgrades.end(), is_released), upgrades.end());
  }

  // In ascending order of `savepoint_id`.
  std::vector<Mark> marks;
  // The highest level so far.
  uint32_t level_count = 0;
  // One element for each write and increment.
  std::vector<RowEntry*> changed_rows;
  // Each lock with the modes that the transaction held before.
  std::vector<std::pair<Lock*, LockModes>> upgrades;
  std::vector<VersionChange> version_changes;
};

}  // namespace tessera
