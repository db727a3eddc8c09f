#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "common/row_buffer.h"
#include "storage/key_value_store.h"

namespace tessera {

// The keys from `prefix` + `start` up to `prefix` + `end`. An empty `end` is unbounded.
struct ScanRange {
  std::string_view prefix;
  std::string_view start;
  std::string_view end;
  // If set, the keys are rows, and only each row's newest version at or below it is read.
  std::optional<Timestamp> snapshot;
  // Pending versions are returned as they are stored, and `snapshot` can be below the horizon.
  bool is_raw = false;
};

struct ScanLimits {
  // Bounds the work: tombstones and rows without a visible version count too.
  size_t max_key_count = 0;
  size_t max_byte_count = 0;
};

// What one source (the store or a write buffer) holds for the start of a ScanRange.
struct ScanResult {
  // Keys without prefix and timestamp, and values in the stored format, tombstones included.
  RowBuffer entries;
  // The commit timestamp of each entry; 0 for records.
  absl::InlinedVector<Timestamp, 8> timestamps;
  // The start of the unread remainder of the range, which is after all of `entries`.
  std::optional<std::string> resume_key;
};

// Reads `range` until a limit is reached, but at least one key. If `cursor` becomes incomplete,
// the result is meaningless.
ScanResult scan_cursor(KeyValueCursor& cursor, const ScanRange& range, const ScanLimits& limits);

// Returns the smallest of the last `key_count` row keys that `cursor` has in `range`, whatever
// their versions are, or the start of `range` if it has fewer.
std::string find_tail_start(KeyValueCursor& cursor, const ScanRange& range, size_t key_count);

// Merges the result of a newer source for the same range into `result`. For a key that both have,
// `newer_result` takes precedence unless its timestamp is lower. The merged result ends at the
// smaller resume key.
void merge_newer_result(ScanResult& result, const ScanResult& newer_result);

}  // namespace tessera
