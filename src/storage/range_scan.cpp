#include "storage/range_scan.h"

#include "storage/key_format.h"

namespace tessera {
namespace {

// A seek costs about as much as this many steps.
constexpr int kMaxStepCount = 8;

// Moves `cursor` past the versions of `row` above `timestamp`, or past all of them if `timestamp`
// is empty. The cost does not depend on their number.
void skip_versions(KeyValueCursor& cursor, const std::string& row,
                   std::optional<Timestamp> timestamp) {
  for (int step_count = 0; step_count < kMaxStepCount; ++step_count) {
    if (!cursor.is_valid()) return;
    const std::string_view key = cursor.get_key();
    if (!key.starts_with(row) || (timestamp && get_timestamp(key) <= *timestamp)) return;
    cursor.move_next();
  }
  if (!cursor.is_valid() || !cursor.get_key().starts_with(row)) return;
  std::string target_key = row;
  append_timestamp(target_key, timestamp.value_or(0));
  if (!timestamp) target_key.push_back('\0');
  cursor.seek_key(target_key);
}

}  // namespace

ScanResult scan_cursor(KeyValueCursor& cursor, const ScanRange& range, const ScanLimits& limits) {
  ScanResult result;
  std::string row(range.prefix);
  cursor.seek_key(row.append(range.start));
  size_t key_count = 0;
  while (cursor.is_valid() && cursor.get_key().starts_with(range.prefix)) {
    row = range.snapshot ? remove_timestamp(cursor.get_key()) : cursor.get_key();
    const std::string_view key = std::string_view(row).substr(range.prefix.size());
    // Bounds are compared with row keys, never with version keys: a row key that is a proper prefix
    // of a bound is below it, although its timestamp bytes can sort above the rest of the bound.
    if (!range.end.empty() && key >= range.end) break;
    if (key_count == 0 && key < range.start) {
      skip_versions(cursor, row, std::nullopt);
      continue;
    }
    if (key_count > 0 && (key_count >= limits.max_key_count ||
                          result.entries.get_byte_count() >= limits.max_byte_count)) {
      result.resume_key = key;
      break;
    }
    ++key_count;
    if (!range.snapshot) {
      result.entries.append_row(key, cursor.get_value());
      result.timestamps.push_back(0);
      cursor.move_next();
      continue;
    }
    skip_versions(cursor, row, range.snapshot);
    if (cursor.is_valid() && cursor.get_key().starts_with(row)) {
      result.entries.append_row(key, cursor.get_value());
      result.timestamps.push_back(get_timestamp(cursor.get_key()));
      skip_versions(cursor, row, std::nullopt);
    }
  }
  return result;
}

std::string find_tail_start(KeyValueCursor& cursor, const ScanRange& range, size_t key_count) {
  std::string row = range.end.empty() ? get_prefix_end(range.prefix)
                                      : std::string(range.prefix).append(range.end);
  for (; key_count > 0; --key_count) {
    cursor.seek_backward(row);
    if (!cursor.is_valid() || !cursor.get_key().starts_with(range.prefix))
      return std::string(range.start);
    row = remove_timestamp(cursor.get_key());
    if (std::string_view(row).substr(range.prefix.size()) <= range.start)
      return std::string(range.start);
  }
  return row.substr(range.prefix.size());
}

void merge_newer_result(ScanResult& result, const ScanResult& newer_result) {
  const RowBuffer& older = result.entries;
  const RowBuffer& newer = newer_result.entries;
  if (newer.get_row_count() == 0 && !newer_result.resume_key) return;
  if (newer_result.resume_key &&
      (!result.resume_key || *newer_result.resume_key < *result.resume_key)) {
    result.resume_key = newer_result.resume_key;
  }
  ScanResult merged;
  size_t older_index = 0;
  size_t newer_index = 0;
  while (older_index < older.get_row_count() || newer_index < newer.get_row_count()) {
    int order = older_index == older.get_row_count() ? 1 : -1;
    if (older_index < older.get_row_count() && newer_index < newer.get_row_count()) {
      order = older.get_key(older_index).compare(newer.get_key(newer_index));
    }
    const bool takes_older = order < 0 || (order == 0 && result.timestamps[older_index] >
                                                             newer_result.timestamps[newer_index]);
    const ScanResult& source = takes_older ? result : newer_result;
    const size_t index = takes_older ? older_index : newer_index;
    if (result.resume_key && source.entries.get_key(index) >= *result.resume_key) break;
    merged.entries.append_row(source.entries.get_key(index), source.entries.get_value(index));
    merged.timestamps.push_back(source.timestamps[index]);
    if (order <= 0) ++older_index;
    if (order >= 0) ++newer_index;
  }
  result.entries = std::move(merged.entries);
  result.timestamps = std::move(merged.timestamps);
}

}  // namespace tessera
