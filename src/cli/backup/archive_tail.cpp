#include "cli/backup/archive_tail.h"

#include <fmt/core.h>

namespace tessera::backup {

std::optional<RestorePlan> ArchiveTail::plan_next_segments(size_t max_segment_count,
                                                           bool is_exhaustive) {
  if (segments_.empty()) find_segments(is_exhaustive);
  if (segments_.empty()) return std::nullopt;
  RestorePlan plan;
  plan.base_files = plan.files = files_;
  plan.base.set_shard_count(shard_count_);
  for (; !segments_.empty() && plan.segments.size() < max_segment_count; segments_.pop_front()) {
    plan.segments.push_back({segments_.front().name, state_.position().timestamp()});
    *state_.mutable_position() = segments_.front().end;
  }
  plan.point = state_.position();
  return plan;
}

// A listing costs time in proportion to the archive's age, so it is avoided while the head names
// the very next segment.
void ArchiveTail::find_segments(bool is_exhaustive) {
  const auto head = files_->read_file<proto::ArchiveHead>(kArchiveHeadName);
  if (head.cluster_id() != state_.archive_id()) {
    throw GapError(fmt::format(R"("{}" is not the archive that this standby has followed)",
                               files_->get_url()));
  }
  const Timestamp timeline = state_.timeline();
  Timestamp position = state_.position().timestamp();
  std::vector<ArchiveEntry> entries = parse_archive_entries({&head.last_segment_name(), 1});
  const ArchiveEntry newest = entries.empty() ? ArchiveEntry() : entries.front();
  const bool has_later_commits =
      std::pair(newest.timeline, newest.end.timestamp()) > std::pair(timeline, position);
  if (is_exhaustive || (has_later_commits && newest.start.timestamp() > position)) {
    entries = parse_archive_entries(files_->get_store().list_objects_after(
        make_row_file_prefix(timeline, last_start_timestamp_)));
  }
  for (const ArchiveEntry& entry : entries) {
    if (entry.is_base || entry.timeline != timeline || entry.start.timestamp() > position ||
        entry.end.timestamp() <= position)
      continue;
    segments_.push_back(entry);
    position = entry.end.timestamp();
    last_start_timestamp_ = entry.start.timestamp();
  }
  if (!segments_.empty() || !has_later_commits) return;
  throw GapError(fmt::format(
      R"("{}" lacks the commits after {}, because {}; promote the standby with pg_promote(), or )"
      "start a new one",
      files_->get_url(), format_wall_time(state_.position().wall_time()),
      newest.timeline == timeline ? "a file is missing or has expired" : "the archive has a gap"));
}

}  // namespace tessera::backup
