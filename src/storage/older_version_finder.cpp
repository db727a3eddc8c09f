#include "storage/older_version_finder.h"

#include <algorithm>
#include <utility>

#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr size_t kMaxCursorStepCount = 32;
constexpr size_t kMaxLookupBackoff = 256;
// After this many consecutive keys with an older version, one in kMatchSampleInterval is read.
constexpr size_t kMinSampledMatchCount = 128;
constexpr size_t kMatchSampleInterval = 64;

}  // namespace

bool seek_older_version(KeyValueCursor& cursor, std::string_view version_key) {
  const Timestamp timestamp = get_timestamp(version_key);
  if (timestamp == 0) return false;
  std::string older_key(remove_timestamp(version_key));
  append_timestamp(older_key, timestamp - 1);
  cursor.seek_key(older_key);
  return cursor.is_valid() && cursor.get_key().starts_with(remove_timestamp(version_key));
}

bool OlderVersionFinder::can_have_older_version(std::string_view version_key) {
  const bool is_skipped = consecutive_match_count_ >= kMinSampledMatchCount &&
                          consecutive_match_count_ % kMatchSampleInterval != 0;
  const bool is_match = is_skipped || has_older_version(version_key);
  consecutive_match_count_ = is_match ? consecutive_match_count_ + 1 : 0;
  return is_match;
}

bool OlderVersionFinder::has_older_version(std::string_view version_key) {
  if (remaining_lookup_count_ == 0) {
    if (const std::optional<bool> result = scan_for_older_version(version_key)) return *result;
    remaining_lookup_count_ = lookup_backoff_ = std::min(4 * lookup_backoff_, kMaxLookupBackoff);
  }
  --remaining_lookup_count_;
  if (!point_cursor_) point_cursor_ = open_cursor_({.is_point_lookup = true});
  return seek_older_version(*point_cursor_, version_key);
}

std::optional<bool> OlderVersionFinder::scan_for_older_version(std::string_view version_key) {
  if (!scan_cursor_) scan_cursor_ = open_cursor_({});
  KeyValueCursor& cursor = *scan_cursor_;
  // A move that throws leaves the cursor invalid, as at the store's end, so a seek must follow.
  if (!std::exchange(is_scanning_, false)) cursor.seek_key(version_key);
  for (size_t step_count = 0; cursor.is_valid() && cursor.get_key() <= version_key; ++step_count) {
    if (step_count == kMaxCursorStepCount) return std::nullopt;
    cursor.move_next();
  }
  is_scanning_ = true;
  if (lookup_backoff_ > 1) --lookup_backoff_;
  return cursor.is_valid() && cursor.get_key().starts_with(remove_timestamp(version_key));
}

}  // namespace tessera
