#pragma once

#include <span>

#include "cli/backup/backup_files.h"

// The names of an archive's files, whose numbers are hexadecimal:
//
//   archive                                         the ArchiveHead
//   TIMELINE-START-END-STARTTIME-ENDTIME.base       the manifest of a base backup
//   TIMELINE-START-END-STARTTIME-ENDTIME.changes    the manifest of a segment
//   TIMELINE-START-RANDOM.rows                      blocks of a manifest with that start
//
// A timeline is an unbroken history of commits. Its id is its first timestamp.
namespace tessera::backup {

inline constexpr const char* kArchiveHeadName = "archive";

// What the name of a manifest says.
struct ArchiveEntry {
  std::string name;
  bool is_base = false;
  Timestamp timeline = 0;
  // These two are equal for a base backup.
  proto::ClockSample start{};
  proto::ClockSample end{};
};

std::string make_manifest_name(const proto::BackupManifest& manifest, bool is_base);
std::string make_row_file_prefix(Timestamp timeline, Timestamp start);
// Returns the manifests among `names`, in their order.
std::vector<ArchiveEntry> parse_archive_entries(std::span<const std::string> names);

// Returns the files that no restore needs to a time within `retention` nanoseconds before `now`,
// in the order in which to delete them.
std::vector<std::string> list_expired_files(std::span<const std::string> names,
                                            const proto::ClockSample& now, uint64_t retention);

// Returns the wall time of `timestamp`, which lies within `samples`.
uint64_t convert_to_wall_time(std::span<const proto::ClockSample> samples, Timestamp timestamp);
// Returns the last timestamp at which the wall time passes `wall_time`, if any.
std::optional<Timestamp> convert_to_timestamp(std::span<const proto::ClockSample> samples,
                                              uint64_t wall_time);
// As a timestamptz in UTC.
std::string format_wall_time(uint64_t wall_time);

}  // namespace tessera::backup
