#include "cli/backup/restore_plan.h"

#include <fmt/core.h>

#include <filesystem>
#include <ranges>

namespace tessera::backup {
namespace {

void plan_backup_restore(const BackupOptions& options, RestorePlan& plan) {
  plan.base = plan.files->read_file<proto::BackupManifest>(kBackupManifestName);
  if (options.target_time) {
    throw std::runtime_error(
        fmt::format(R"(--to-time needs an archive, but "{}" is a backup of {})",
                    plan.files->get_url(), format_wall_time(plan.base.end().wall_time())));
  }
  plan.source_id = plan.base.source_id();
  plan.point = plan.base.end();
  plan.transaction_id = plan.base.transaction_id();
  const std::string saved_url = plan.base.base_url();
  if (saved_url.empty()) return;
  proto::BackupLocation location = options.location;
  if (!options.base_url.empty()) {
    location.set_url(options.base_url);
  } else if (is_s3_url(saved_url) || is_s3_url(location.url())) {
    location.set_url(saved_url);
  } else {
    location.set_url(
        std::filesystem::weakly_canonical(std::filesystem::path(location.url()) / saved_url));
  }
  plan.base_files = std::make_shared<BackupFiles>(location);
  plan.incremental = std::exchange(
      plan.base, plan.base_files->read_file<proto::BackupManifest>(kBackupManifestName));
  if (plan.base.source_id() != plan.incremental->base_source_id())
    throw plan.base_files->make_file_error(kBackupManifestName, "is not that of the backup's base");
}

class ArchivePlanner {
 public:
  ArchivePlanner(RestorePlan& plan, proto::ArchiveHead head)
      : plan_(plan), files_(*plan.files), head_(std::move(head)) {}

  void select_latest_point(const proto::RestoreState& interrupted) {
    require_newest_files();
    const auto base = std::ranges::find_if(newest_entries_, &ArchiveEntry::is_base);
    if (base == newest_entries_.end())
      throw std::runtime_error(fmt::format(R"("{}" has no base backup yet)", files_.get_url()));
    plan_.source_id = base->timeline;
    for (const ArchiveEntry& entry : entries_) {
      if (entry.timeline == base->timeline && entry.end.timestamp() > plan_.point.timestamp())
        plan_.point = entry.end;
      if (entry.timeline == interrupted.source_id() &&
          entry.end.timestamp() == interrupted.timestamp()) {
        plan_.source_id = entry.timeline;
        plan_.point = entry.end;
        return;
      }
    }
  }

  // `wall_time` stands for a whole microsecond.
  void select_time(uint64_t wall_time) {
    constexpr uint64_t kRoundingError = 999;
    for (const ArchiveEntry& entry : newest_entries_) {
      if (wall_time + kRoundingError < entry.start.wall_time() || wall_time > entry.end.wall_time())
        continue;
      const proto::BackupManifest manifest = files_.read_file<proto::BackupManifest>(entry.name);
      std::vector samples{entry.start};
      samples.insert(samples.end(), manifest.samples().begin(), manifest.samples().end());
      samples.push_back(entry.end);
      plan_.source_id = entry.timeline;
      plan_.point.set_wall_time(wall_time);
      plan_.point.set_timestamp(
          convert_to_timestamp(samples, std::max(wall_time, entry.start.wall_time())).value());
      if (find_base() != nullptr) return;
    }
    require_newest_files();
    for (const ArchiveEntry& entry : entries_) {
      if (entry.start.wall_time() > wall_time && !entry.is_base) {
        reject_missing_predecessor(entry);
        break;
      }
    }
    throw std::runtime_error(fmt::format(R"("{}" cannot be restored to {}; it has {})",
                                         files_.get_url(), format_wall_time(wall_time),
                                         describe_time_ranges()));
  }

  // Segments can overlap, because a new owner repeats what the old one had not yet recorded.
  void select_manifests() {
    const ArchiveEntry& base = *find_base();
    plan_.base = files_.read_file<proto::BackupManifest>(base.name);
    Timestamp position = base.end.timestamp();
    for (const ArchiveEntry& entry : entries_) {
      if (position >= plan_.point.timestamp()) break;
      if (entry.timeline != base.timeline || entry.end.timestamp() <= position) continue;
      if (entry.start.timestamp() > position) {
        reject_missing_predecessor(entry);
        throw files_.make_file_error(entry.name, "does not continue an earlier one");
      }
      plan_.segments.push_back({entry.name, std::exchange(position, entry.end.timestamp())});
    }
    plan_.transaction_id = std::max(plan_.base.transaction_id(), read_newest_transaction_id());
  }

 private:
  // The margin of the skipped ids covers the manifests that cannot be read.
  [[nodiscard]] TransactionId read_newest_transaction_id() const {
    for (const ArchiveEntry& entry : newest_entries_) {
      try {
        return files_.read_file<proto::BackupManifest>(entry.name).transaction_id();
      } catch (const FileError& error) {
        fmt::print(stderr, "Warning: {}\n", error.what());
      }
    }
    return 0;
  }

  void require_listed_file(const std::string& name) const {
    if (!name.empty() && !std::ranges::binary_search(names_, name))
      throw files_.make_file_error(name, "is missing");
  }

  void require_newest_files() const {
    require_listed_file(head_.last_segment_name());
    // The head's base backup can have expired just after a newer one was stored.
    const auto base = std::ranges::find_if(newest_entries_, &ArchiveEntry::is_base);
    if (base == newest_entries_.end() || base->name < head_.last_base_name())
      require_listed_file(head_.last_base_name());
  }

  // The predecessor of a timeline's first remaining segment has expired.
  void reject_missing_predecessor(const ArchiveEntry& segment) const {
    if (segment.is_base || !std::ranges::any_of(entries_, [&](const ArchiveEntry& entry) {
          return entry.is_base && entry.timeline == segment.timeline &&
                 entry.end.timestamp() < segment.start.timestamp();
        }))
      return;
    require_listed_file(files_.read_file<proto::BackupManifest>(segment.name).predecessor_name());
  }

  // Returns the newest one that does not follow the selected point, or null.
  [[nodiscard]] const ArchiveEntry* find_base() const {
    const auto base = std::ranges::find_if(newest_entries_, [&](const ArchiveEntry& entry) {
      return entry.is_base && entry.timeline == plan_.source_id &&
             entry.end.timestamp() <= plan_.point.timestamp();
    });
    return base == newest_entries_.end() ? nullptr : &*base;
  }

  [[nodiscard]] std::string describe_time_ranges() const {
    std::map<Timestamp, std::pair<uint64_t, uint64_t>> ranges;
    for (const ArchiveEntry& entry : entries_) {
      if (entry.is_base) ranges.try_emplace(entry.timeline, entry.end.wall_time(), 0);
      if (const auto range = ranges.find(entry.timeline); range != ranges.end())
        range->second.second = std::max(range->second.second, entry.end.wall_time());
    }
    std::string text;
    for (const auto& [timeline, range] : ranges) {
      text += fmt::format("{}{} to {}", text.empty() ? "" : ", and after a gap ",
                          format_wall_time(range.first), format_wall_time(range.second));
    }
    return text.empty() ? "no base backup" : text;
  }

  RestorePlan& plan_;
  const BackupFiles& files_;
  const proto::ArchiveHead head_;
  // Listed after the head was read.
  const std::vector<std::string> names_ = files_.get_store().list_objects();
  // By timeline and start.
  const std::vector<ArchiveEntry> entries_ = parse_archive_entries(names_);
  const std::vector<ArchiveEntry> newest_entries_{entries_.rbegin(), entries_.rend()};
};

}  // namespace

RestorePlan plan_restore(const BackupOptions& options, const proto::RestoreState& interrupted) {
  RestorePlan plan;
  plan.base_files = plan.files = std::make_shared<BackupFiles>(options.location);
  proto::ArchiveHead head;
  if (!plan.files->try_read_file(kArchiveHeadName, head)) {
    if (!parse_archive_entries(plan.files->get_store().list_objects()).empty())
      throw plan.files->make_file_error(kArchiveHeadName, "is missing");
    plan_backup_restore(options, plan);
    return plan;
  }
  plan.archive_id = head.cluster_id();
  ArchivePlanner planner(plan, std::move(head));
  if (options.target_time) {
    planner.select_time(*options.target_time);
  } else {
    planner.select_latest_point(interrupted);
  }
  planner.select_manifests();
  return plan;
}

}  // namespace tessera::backup
