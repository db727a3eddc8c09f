#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/older_version_finder.h"

namespace tessera {

// True if the row of `version_key` has a later version at or below `horizon`, so that no read sees
// this one. `cursor` must be for point lookups.
bool is_version_shadowed(KeyValueCursor& cursor, std::string_view version_key, Timestamp horizon);

// Finds the row versions that no snapshot at or above a horizon can see. It is given any subset of
// the store's entries in ascending key order, such as the input of one compaction.
class VersionFilter {
 public:
  // The cursors of `open_cursor` can omit the entries that the filter is given, if its garbage is
  // removed atomically. If it is null, every tombstone that is its row's newest version at
  // `horizon` is kept.
  VersionFilter(Timestamp horizon, CursorFactory open_cursor) : horizon_(horizon) {
    if (open_cursor) finder_.emplace(std::move(open_cursor));
  }

  // May block if the filter has `open_cursor`.
  bool is_garbage(std::string_view key, std::string_view value);

 private:
  Timestamp horizon_;
  std::optional<OlderVersionFinder> finder_;
  // The last row with a version at or below the horizon, which hides the versions that follow it.
  std::string shadowed_row_;
};

}  // namespace tessera
