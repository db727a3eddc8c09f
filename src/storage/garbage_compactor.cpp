#include "storage/garbage_compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "storage/compaction_inputs.h"
#include "storage/key_format.h"
#include "storage/table_file_sample.h"
#include "storage/version_filter.h"
#include "storage/write_failure_file_system.h"

namespace tessera {
namespace {

// A compaction must free this many bytes, and this share of the bytes that it reads.
constexpr double kMinGarbageSize = 256 << 10;
constexpr double kMinGarbageShare = 0.2;
// The second rewrite removes the tombstones whose older versions were in other files.
constexpr int kMaxRewriteCount = 2;

// CompactFiles creates its filter on the calling thread.
thread_local bool is_shadow_check_enabled = false;

// RocksDB reports a file by its path, or by its name with a leading separator.
std::string get_file_name(const std::string& path) {
  return std::filesystem::path(path).filename();
}

bool overlaps_range(const rocksdb::SstFileMetaData& file, const KeyRange& range) {
  return file.largestkey >= range.start && file.smallestkey <= range.end;
}

// Extrapolates the sum of measure(index) over the sampled entries to all entries of `stratum`.
template <typename Function>
double extrapolate_sum(const proto::TableFileSample::Stratum& stratum, const Function& measure) {
  double sum = 0;
  for (int index = 0; index < stratum.keys_size(); ++index) {
    sum += static_cast<double>(measure(index));
  }
  return sum * static_cast<double>(stratum.entry_count()) / std::max(1, stratum.keys_size());
}

}  // namespace

Timestamp GarbageCompactor::reclaim_space(const ReclaimOptions& options) {
  rewrite_ranges(options.rewritten_ranges);
  list_files();
  const Clock::time_point max_discovery_time = Clock::now() - options.min_file_age;
  has_canceled_compaction_ = false;
  bool has_checked_shadowing = false;
  while (true) {
    Timestamp awaited_horizon = kMaxTimestamp;
    // The files of level 0 overlap, so they are compacted together.
    bool has_compacted =
        compact_files(layout_.levels[0].files, 0, max_discovery_time, awaited_horizon);
    for (size_t level = 1; level < layout_.levels.size() && !has_compacted; ++level) {
      for (const rocksdb::SstFileMetaData& file : layout_.levels[level].files) {
        has_compacted |= compact_files({&file, 1}, level, max_discovery_time, awaited_horizon);
      }
    }
    if (!has_compacted && has_canceled_compaction_ && !std::exchange(has_checked_shadowing, true)) {
      has_compacted = remove_shadowed_versions();
    }
    if (!has_compacted) return awaited_horizon;
    list_files();
  }
}

void GarbageCompactor::compact_range(const KeyRange& range,
                                     rocksdb::BottommostLevelCompaction last_level_policy) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = last_level_policy;
  const rocksdb::Slice start(range.start);
  const rocksdb::Slice end(range.end);
  const rocksdb::Status status = database_.CompactRange(options, &start, &end);
  if (!status.ok() && !is_stopping_) {
    spdlog::warn("could not compact a key range: {}", status.ToString());
  }
}

void GarbageCompactor::list_files() {
  database_.GetColumnFamilyMetaData(&layout_);
  rocksdb::TablePropertiesCollection properties_by_path;
  // A file without properties is listed by the next call.
  database_.GetPropertiesOfAllTables(&properties_by_path).PermitUncheckedError();
  std::map<std::string, FileState> files;
  double stored_size = 1;
  double raw_size = 1;
  for (const auto& [path, properties] : properties_by_path) {
    stored_size += static_cast<double>(properties->data_size);
    raw_size += static_cast<double>(properties->raw_key_size + properties->raw_value_size);
    const std::string name = get_file_name(path);
    if (files.insert(files_.extract(name)).inserted) continue;
    const proto::TableFileSample sample = read_table_file_sample(*properties);
    files[name] = {.properties = properties,
                   .discovery_time = Clock::now(),
                   .max_timestamp = sample.max_timestamp(),
                   .has_tombstones = sample.row_tombstones().entry_count() > 0};
  }
  files_ = std::move(files);
  std::erase_if(rewrite_counts_, [&](const auto& entry) { return !files_.contains(entry.first); });
  compression_ratio_ = stored_size / raw_size;
}

void GarbageCompactor::rewrite_ranges(std::span<const KeyRange> ranges) {
  // Ranges that can share a file are combined, so that it is not rewritten for each of them.
  const uint64_t file_size = database_.GetOptions().target_file_size_base;
  std::vector<KeyRange> combined_ranges;
  for (const KeyRange& range : ranges) {
    if (!combined_ranges.empty() &&
        store_.estimate_size(combined_ranges.back().end, range.start) < file_size) {
      combined_ranges.back().end = range.end;
    } else {
      combined_ranges.push_back(range);
    }
  }
  for (int count = 0; count < kMaxRewriteCount && !combined_ranges.empty(); ++count) {
    for (const KeyRange& range : combined_ranges) {
      compact_range(range, rocksdb::BottommostLevelCompaction::kForceOptimized);
    }
    list_files();
    std::erase_if(combined_ranges, [&](const KeyRange& range) {
      return std::ranges::none_of(layout_.levels.back().files, [&](const auto& file) {
        if (!overlaps_range(file, range)) return false;
        const auto state = files_.find(get_file_name(file.name));
        return state == files_.end() || state->second.has_tombstones;
      });
    });
  }
}

double GarbageCompactor::estimate_garbage_size(FileState& file) {
  if (file.garbage_size) return *file.garbage_size;
  const proto::TableFileSample sample = read_table_file_sample(*file.properties);
  const std::unique_ptr<KeyValueCursor> cursor = store_.open_cursor({.is_point_lookup = true});
  const auto measure_older_version = [&](const std::string& key) {
    return seek_older_version(*cursor, key) ? key.size() + cursor->get_value().size() : 0;
  };
  const auto& values = sample.row_values();
  const auto& tombstones = sample.row_tombstones();
  const auto& ranges = sample.range_deletions();
  const double raw_size =
      extrapolate_sum(values,
                      [&](int index) { return measure_older_version(values.keys(index)); }) +
      extrapolate_sum(tombstones, [&](int index) {
        return tombstones.keys(index).size() + measure_older_version(tombstones.keys(index));
      });
  file.garbage_size = raw_size * compression_ratio_ + extrapolate_sum(ranges, [&](int index) {
                        return store_.estimate_size(ranges.keys(index), ranges.end_keys(index));
                      });
  return *file.garbage_size;
}

bool GarbageCompactor::compact_files(FileSpan inputs, size_t level,
                                     Clock::time_point max_discovery_time,
                                     Timestamp& awaited_horizon) {
  std::vector<std::string> input_names;
  KeyRange range{.start = std::string(kKeySpaceEnd)};
  Timestamp max_timestamp = 0;
  uint64_t read_size = 0;
  int rewrite_count = 0;
  for (const rocksdb::SstFileMetaData& file : inputs) {
    const std::string name = get_file_name(file.name);
    const auto state = files_.find(name);
    if (state == files_.end() || file.being_compacted || is_stopping_) return false;
    if (const auto count = rewrite_counts_.find(name); count != rewrite_counts_.end()) {
      rewrite_count = count->second;
    } else if (state->second.discovery_time > max_discovery_time &&
               state->second.max_timestamp != 0) {
      // Under load, RocksDB is about to compact it.
      return false;
    }
    input_names.push_back(file.name);
    range = {std::min(range.start, file.smallestkey), std::max(range.end, file.largestkey)};
    max_timestamp = std::max(max_timestamp, state->second.max_timestamp);
    read_size += file.size;
  }
  if (rewrite_count >= kMaxRewriteCount) return false;
  double garbage_size = 0;
  for (const std::string& name : input_names) {
    garbage_size += estimate_garbage_size(files_.at(get_file_name(name)));
  }
  if (garbage_size < kMinGarbageSize) return false;

  const size_t last_level = layout_.levels.size() - 1;
  size_t output_level = std::min(level + 1, last_level);
  // The levels above the base level must stay empty.
  while (level == 0 && output_level < last_level && layout_.levels[output_level].files.empty()) {
    ++output_level;
  }
  for (const rocksdb::SstFileMetaData& file : layout_.levels[output_level].files) {
    if (output_level != level && overlaps_range(file, range)) read_size += file.size;
  }
  if (garbage_size < kMinGarbageShare * static_cast<double>(read_size)) return false;
  if (max_timestamp > horizon_) {
    awaited_horizon = std::min(awaited_horizon, max_timestamp);
    return false;
  }
  return try_compaction(input_names, output_level, output_level == level ? rewrite_count + 1 : 0);
}

bool GarbageCompactor::is_removing_shadowed_versions() { return is_shadow_check_enabled; }

bool GarbageCompactor::remove_shadowed_versions() {
  const auto has_shadowed_versions = [this](const FileState& file) {
    const proto::TableFileSample sample = read_table_file_sample(*file.properties);
    const auto& values = sample.row_values();
    const std::unique_ptr<KeyValueCursor> cursor = store_.open_cursor({.is_point_lookup = true});
    const double shadowed_count = extrapolate_sum(values, [&](int index) {
      return is_version_shadowed(*cursor, values.keys(index), horizon_);
    });
    return shadowed_count > kMinGarbageShare * static_cast<double>(file.properties->num_entries);
  };
  bool has_compacted = false;
  // From the last level up, because above other files a removed version leaves a deletion marker.
  for (size_t level = layout_.levels.size() - 1; level > 0; --level) {
    for (const rocksdb::SstFileMetaData& file : layout_.levels[level].files) {
      const auto state = files_.find(get_file_name(file.name));
      if (is_stopping_ || state == files_.end() || !has_shadowed_versions(state->second)) continue;
      is_shadow_check_enabled = true;
      has_compacted |= try_compaction({file.name}, level, /*rewrite_count=*/0);
      is_shadow_check_enabled = false;
    }
  }
  return has_compacted;
}

bool GarbageCompactor::try_compaction(const std::vector<std::string>& input_names,
                                      size_t output_level, int rewrite_count) {
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;
  options.output_file_size_limit = database_.GetOptions().target_file_size_base;
  std::vector<std::string> output_paths;
  for (const std::string& name : input_names)
    compaction_input_files.push_back(files_.at(get_file_name(name)).properties);
  const rocksdb::Status status = database_.CompactFiles(
      options, input_names, static_cast<int>(output_level), /*output_path_id=*/-1, &output_paths);
  compaction_input_files.clear();
  if (is_compaction_cancellation(status)) {
    spdlog::warn("could not reclaim space: {}", status.ToString());
    has_canceled_compaction_ = true;
  }
  // RocksDB refuses if one of its own compactions has taken a file since list_files.
  if (!status.ok()) return false;
  for (const std::string& path : output_paths) {
    rewrite_counts_[get_file_name(path)] = rewrite_count;
  }
  return true;
}

}  // namespace tessera
