#include "cli/backup/archive_writer.h"

#include <spdlog/spdlog.h>

#include "cli/backup/segment_reader.h"
#include "cli/parallel_jobs.h"
#include "common/sql_error.h"
#include "coordinator/backup/archive_state.h"
#include "runtime/blocking_thread_pool.h"
#include "runtime/posix_file_system.h"

namespace tessera::backup {
namespace {

using proto::ArchiveState;
using proto::BackupRequest;

constexpr std::chrono::seconds kSegmentRetryDelay{1};
constexpr std::chrono::seconds kBaseRetryDelay{5};

proto::ArchiveHead make_archive_head(const std::string& cluster_name, const ArchiveState& state) {
  proto::ArchiveHead head;
  head.set_cluster_name(cluster_name);
  head.set_cluster_id(state.cluster_id());
  return head;
}

// Throws unless `files` is the archive of the cluster in `head`. With `can_create`, it can also be
// empty.
void check_archive_head(const BackupFiles& files, const proto::ArchiveHead& head, bool can_create) {
  if (proto::ArchiveHead stored; files.try_read_file(kArchiveHeadName, stored)) {
    if (stored.cluster_id() == head.cluster_id()) return;
    throw std::runtime_error(fmt::format(
        R"("{}" is the archive of cluster "{}"{})", files.get_url(), stored.cluster_name(),
        stored.cluster_name() == head.cluster_name() ? ", another one with the same name" : ""));
  }
  if (!can_create) throw files.make_file_error(kArchiveHeadName, "is missing");
  if (!files.get_store().list_objects().empty())
    throw std::runtime_error(fmt::format(R"("{}" is not empty)", files.get_url()));
  if (!is_s3_url(files.get_url())) create_private_directory(files.get_url());
  files.write_file(kArchiveHeadName, head);
}

void write_segment(const BackupFiles& files, const std::string& name,
                   const proto::BackupManifest& segment, const ArchiveState& state) {
  proto::ArchiveHead head = make_archive_head(segment.cluster_name(), state);
  // An archive that has been deleted must not seem to continue.
  check_archive_head(files, head, /*can_create=*/false);
  files.write_file(name, segment);
  // Until then, the head describes the previous timeline.
  if (!state.has_last_base()) return;
  head.set_last_segment_name(name);
  head.set_last_base_name(state.last_base_name());
  files.write_file(kArchiveHeadName, head);
}

// Returns the wall time of the oldest base backup that remains.
uint64_t delete_expired_files(const BackupFiles& files, const ArchiveState& state) {
  const std::vector<std::string> names = files.get_store().list_objects();
  std::vector<ArchiveEntry> bases = parse_archive_entries(names);
  std::erase_if(bases, [](const ArchiveEntry& entry) { return !entry.is_base; });
  const std::vector<std::string> expired_names =
      list_expired_files(names, state.position(), state.retention());
  // No base backup outlives a file that it needs.
  size_t base_count = 0;
  for (;
       base_count < expired_names.size() && expired_names[base_count] == bases.at(base_count).name;
       ++base_count)
    files.get_store().delete_object(expired_names[base_count]);
  run_parallel_jobs(expired_names.size() - base_count, state.thread_count(),
                    [&](size_t index, size_t /*thread_index*/) {
                      files.get_store().delete_object(expired_names[base_count + index]);
                    });
  return bases.at(base_count).end.wall_time();
}

}  // namespace

ArchiveWriter::ArchiveWriter(CallerFactory create_caller, ArchiveState state)
    : create_caller_(std::move(create_caller)),
      state_(std::move(state)),
      segment_thread_(std::bind_front(&ArchiveWriter::run_segment_thread, this)) {}

ArchiveState ArchiveWriter::change_state(const StateChange& change) {
  const std::lock_guard lock(state_mutex_);
  change(state_);
  state_.set_retained_timestamp(base_timestamp_.value_or(state_.position().timestamp()));
  if (!base_timestamp_) state_.clear_base_byte_count();
  return state_;
}

bool ArchiveWriter::try_store_state(const BackupCaller& send_request) {
  const std::lock_guard lock(store_mutex_);
  BackupRequest request;
  BackupRequest::WriteArchiveState& write = *request.mutable_write_archive_state();
  *write.mutable_state() =
      change_state([](ArchiveState& state) { state.set_version(state.version() + 1); });
  write.set_expected_owner_id(write.state().owner_id());
  if (send_request(request).is_applied()) return true;
  // An earlier attempt of that request can have committed.
  return send_request(make_request(&BackupRequest::mutable_read_archive_state))
             .archive_state()
             .owner_id() == write.expected_owner_id();
}

ArchiveState ArchiveWriter::store_change(const BackupCaller& send_request,
                                         const StateChange& change) {
  ArchiveState state = change_state(change);
  if (!try_store_state(send_request)) throw StopRequest();
  return state;
}

void ArchiveWriter::run_segment_thread(const std::stop_token& stop_token) try {
  set_current_thread_name("archive");
  while (true) {
    try {
      write_segments(stop_token);
    } catch (const std::exception& error) {
      const auto* sql_error = dynamic_cast<const SqlError*>(&error);
      if (sql_error != nullptr && sql_error->sqlstate == SqlState::kSnapshotTooOld) {
        end_timeline(error.what());
      } else {
        change_state([&](ArchiveState& state) {
          if (state.segment_error() != error.what())
            spdlog::warn("could not archive the changes: {}", error.what());
          state.set_segment_error(error.what());
        });
      }
    }
    sleep_unless_stopped(kSegmentRetryDelay, stop_token);
  }
} catch (const StopRequest&) {
  base_thread_ = {};
}

void ArchiveWriter::write_segments(const std::stop_token& stop_token) {
  const BackupCaller send_request = create_caller_(stop_token);
  ArchiveState state = change_state([](ArchiveState&) {});
  const BackupFiles files(state.location(), stop_token);
  const auto cluster = send_request(make_request(&BackupRequest::mutable_describe_cluster));
  check_archive_head(files, make_archive_head(cluster.cluster_name(), state),
                     /*can_create=*/!state.is_initialized());
  if (state.timeline() == 0) start_timeline(send_request);
  SegmentReader reader(send_request, files, change_state([](ArchiveState&) {}), stop_token);
  while (true) {
    start_base_if_due();
    proto::BackupManifest segment = reader.read_segment();
    state = change_state([](ArchiveState&) {});
    segment.set_predecessor_name(state.last_segment_name());
    const std::string name = make_manifest_name(segment, /*is_base=*/false);
    write_segment(files, name, segment, state);
    store_change(send_request, [&](ArchiveState& changed) {
      *changed.mutable_position() = segment.end();
      changed.set_last_segment_name(name);
      changed.clear_segment_error();
    });
  }
}

void ArchiveWriter::start_timeline(const BackupCaller& send_request) {
  BackupRequest request;
  request.mutable_create_slot()->set_name(
      fmt::format("{}{:016x}", kArchiveSlotPrefix, generate_random_id()));
  store_change(send_request, [&](ArchiveState& state) {
    state.set_is_initialized(true);
    state.set_slot_name(request.create_slot().name());
  });
  // Only now is it certain that the slot has not ended because the archive was stopped.
  if (const std::string reason = std::exchange(gap_reason_, ""); !reason.empty())
    spdlog::warn("the archive has a gap, and continues with a new base backup: {}", reason);
  const proto::BackupResponse cluster = send_request(request);
  store_change(send_request, [&](ArchiveState& state) {
    state.set_timeline(cluster.snapshot().timestamp());
    state.set_abandonment_version(cluster.abandonment_version());
    *state.mutable_position() = cluster.snapshot();
  });
}

void ArchiveWriter::end_timeline(std::string_view reason) {
  gap_reason_ = reason;
  base_thread_ = {};
  change_state([](ArchiveState& state) {
    if (state.has_last_base()) state.set_gap_start_time(state.position().wall_time());
    state.clear_gap_end_time();
    state.clear_timeline();
    state.clear_position();
    state.clear_last_segment_name();
    state.clear_last_base();
    state.clear_last_base_name();
  });
}

void ArchiveWriter::start_base_if_due() {
  bool is_due = false;
  ArchiveState snapshot = change_state([&](ArchiveState& state) {
    is_due = !base_timestamp_ && std::chrono::steady_clock::now() >= next_base_attempt_time_ &&
             (!state.has_last_base() || state.position().wall_time() >=
                                            state.last_base().wall_time() + state.base_interval());
    if (!is_due) return;
    base_timestamp_ = state.position().timestamp();
    state.set_base_byte_count(0);
  });
  if (is_due)
    base_thread_ =
        std::jthread(std::bind_front(&ArchiveWriter::run_base_thread, this), std::move(snapshot));
}

void ArchiveWriter::run_base_thread(const std::stop_token& stop_token, const ArchiveState& state) {
  set_current_thread_name("base-backup");
  std::string failure;
  try {
    write_base(stop_token, state);
  } catch (const std::exception& error) {
    failure = error.what();
    spdlog::warn("could not write a base backup of the archive: {}", failure);
  } catch (const StopRequest&) {
    spdlog::info("canceled a base backup of the archive");
  }
  change_state([&](ArchiveState& changed) {
    base_timestamp_.reset();
    changed.set_base_error(failure);
    if (!failure.empty())
      next_base_attempt_time_ = std::chrono::steady_clock::now() + kBaseRetryDelay;
  });
}

void ArchiveWriter::write_base(const std::stop_token& stop_token, const ArchiveState& state) {
  const BackupCaller send_request = create_caller_(stop_token);
  const BackupFiles files(state.location(), stop_token);
  const BackupRequest description = make_request(&BackupRequest::mutable_describe_cluster);
  const proto::ClockSample& point = state.position();
  proto::BackupManifest base =
      make_manifest(send_request(description), state.timeline(), point, point);
  const auto record_progress = [this](uint64_t byte_count) {
    const std::lock_guard lock(state_mutex_);
    state_.set_base_byte_count(state_.base_byte_count() + byte_count);
  };
  const SnapshotExport snapshot{send_request,
                                files,
                                make_row_file_prefix(state.timeline(), point.timestamp()),
                                point.timestamp(),
                                base.shard_count(),
                                state.thread_count(),
                                record_progress};
  const std::vector<StoredTable> tables = snapshot.save_catalog(base);
  *base.add_snapshots() = snapshot.save_tables(tables);
  if (send_request(description).abandonment_version() != state.abandonment_version())
    throw std::runtime_error("a worker was abandoned");
  const std::string name = make_manifest_name(base, /*is_base=*/true);
  files.write_file(name, base);
  const ArchiveState current = change_state([&](ArchiveState& changed) {
    if (changed.gap_start_time() != 0 && !changed.has_last_base())
      changed.set_gap_end_time(point.wall_time());
    if (changed.first_restorable_time() == 0) changed.set_first_restorable_time(point.wall_time());
    *changed.mutable_last_base() = point;
    changed.set_last_base_name(name);
  });
  const uint64_t first_time = delete_expired_files(files, current);
  store_change(send_request,
               [&](ArchiveState& changed) { changed.set_first_restorable_time(first_time); });
}

}  // namespace tessera::backup
