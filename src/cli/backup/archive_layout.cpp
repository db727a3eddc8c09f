#include "cli/backup/archive_layout.h"

#include <absl/numeric/int128.h>
#include <absl/time/time.h>
#include <fmt/core.h>
#include <re2/re2.h>

#include <algorithm>

namespace tessera::backup {
namespace {

// Returns the value that is as far from `low` to `high` as `point` is from `start` to `end`.
uint64_t interpolate_value(uint64_t point, uint64_t start, uint64_t end, uint64_t low,
                           uint64_t high) {
  if (point == end) return high;
  return static_cast<uint64_t>(low + (absl::int128(high) - low) * (point - start) / (end - start));
}

}  // namespace

std::string make_manifest_name(const proto::BackupManifest& manifest, bool is_base) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}.{}",
                     make_row_file_prefix(manifest.source_id(), manifest.start().timestamp()),
                     manifest.end().timestamp(), manifest.start().wall_time(),
                     manifest.end().wall_time(), is_base ? "base" : "changes");
}

std::string make_row_file_prefix(Timestamp timeline, Timestamp start) {
  return fmt::format("{:016x}-{:016x}-", timeline, start);
}

std::vector<ArchiveEntry> parse_archive_entries(std::span<const std::string> names) {
  static const RE2 kPattern(R"((\w{16})-(\w{16})-(\w{16})-(\w{16})-(\w{16})\.(base|changes))");
  std::vector<ArchiveEntry> entries;
  for (const std::string& name : names) {
    uint64_t numbers[5];
    std::string kind;
    if (!RE2::FullMatch(name, kPattern, RE2::Hex(&numbers[0]), RE2::Hex(&numbers[1]),
                        RE2::Hex(&numbers[2]), RE2::Hex(&numbers[3]), RE2::Hex(&numbers[4]), &kind))
      continue;
    ArchiveEntry& entry = entries.emplace_back(ArchiveEntry{name, kind == "base", numbers[0]});
    entry.start.set_timestamp(numbers[1]);
    entry.end.set_timestamp(numbers[2]);
    entry.start.set_wall_time(numbers[3]);
    entry.end.set_wall_time(numbers[4]);
  }
  return entries;
}

std::vector<std::string> list_expired_files(std::span<const std::string> names,
                                            const proto::ClockSample& now, uint64_t retention) {
  const std::vector<ArchiveEntry> entries = parse_archive_entries(names);
  // A jump of only one of the two clocks expires nothing.
  const auto is_old_base = [&](const ArchiveEntry& entry) {
    return entry.is_base && entry.end.timestamp() + retention <= now.timestamp() &&
           entry.end.wall_time() + retention <= now.wall_time();
  };
  const auto oldest_base = std::find_if(entries.rbegin(), entries.rend(), is_old_base);
  if (oldest_base == entries.rend()) return {};
  const std::pair base_position(oldest_base->timeline, oldest_base->end.timestamp());
  std::pair first_position = base_position;
  std::vector<std::string> expired_names;
  for (const bool is_base : {true, false}) {
    for (const ArchiveEntry& entry : entries) {
      if (entry.is_base != is_base) continue;
      if (&entry != &*oldest_base &&
          std::pair(entry.timeline, entry.end.timestamp()) <= base_position) {
        expired_names.push_back(entry.name);
      } else {
        // After a change of the owner, a segment can begin before the base backup that needs it.
        first_position = std::min(first_position, {entry.timeline, entry.start.timestamp()});
      }
    }
  }
  static const RE2 kRowFilePattern(R"([0-9a-f]{16}-[0-9a-f]{16}-.*\.(rows|new))");
  const std::string first_prefix =
      make_row_file_prefix(first_position.first, first_position.second);
  for (const std::string& name : names) {
    if (name < first_prefix && RE2::FullMatch(name, kRowFilePattern)) expired_names.push_back(name);
  }
  return expired_names;
}

uint64_t convert_to_wall_time(std::span<const proto::ClockSample> samples, Timestamp timestamp) {
  const auto next =
      std::ranges::lower_bound(samples, timestamp, {}, &proto::ClockSample::timestamp);
  if (next == samples.end()) return samples.back().wall_time();
  if (next == samples.begin()) return next->wall_time();
  return interpolate_value(timestamp, next[-1].timestamp(), next->timestamp(), next[-1].wall_time(),
                           next->wall_time());
}

std::optional<Timestamp> convert_to_timestamp(std::span<const proto::ClockSample> samples,
                                              uint64_t wall_time) {
  for (size_t index = samples.size(); index-- > 1;) {
    const proto::ClockSample& start = samples[index - 1];
    const proto::ClockSample& end = samples[index];
    if (start.wall_time() <= wall_time && wall_time <= end.wall_time()) {
      return interpolate_value(wall_time, start.wall_time(), end.wall_time(), start.timestamp(),
                               end.timestamp());
    }
  }
  return std::nullopt;
}

std::string format_wall_time(uint64_t wall_time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00",
                          absl::FromUnixNanos(static_cast<int64_t>(wall_time)),
                          absl::UTCTimeZone());
}

}  // namespace tessera::backup
