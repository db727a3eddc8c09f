#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "storage/key_value_store.h"

namespace tessera {

// Moves `cursor` to the version that precedes `version_key` in time. Returns false if there is
// none.
bool seek_older_version(KeyValueCursor& cursor, std::string_view version_key);

using CursorFactory = std::function<std::unique_ptr<KeyValueCursor>(const CursorOptions&)>;

// Tests ascending version keys for older versions in a store. A seek costs as much as 30 steps of a
// cursor, so adjacent keys share one sequential scan (journal/space-reclamation.md).
class OlderVersionFinder {
 public:
  explicit OlderVersionFinder(CursorFactory open_cursor) : open_cursor_(std::move(open_cursor)) {}

  // Returns false only if the cursors have no older version of the row. After many consecutive keys
  // that have one, it reads only a sample, and returns true for the others. Blocks.
  bool can_have_older_version(std::string_view version_key);

 private:
  bool has_older_version(std::string_view version_key);
  // Returns nothing if `version_key` is too far from the previous key.
  std::optional<bool> scan_for_older_version(std::string_view version_key);

  CursorFactory open_cursor_;
  std::unique_ptr<KeyValueCursor> point_cursor_;
  std::unique_ptr<KeyValueCursor> scan_cursor_;
  // True if `scan_cursor_` is at the first entry after the previous key.
  bool is_scanning_ = false;
  // The point lookups before the next scan, and their number after the next failed scan.
  size_t remaining_lookup_count_ = 1;
  size_t lookup_backoff_ = 1;
  size_t consecutive_match_count_ = 0;
};

}  // namespace tessera
