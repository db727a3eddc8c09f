#include "cli/backup/backup.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <thread>

#include "cli/backup/restore_session.h"
#include "cli/backup/snapshot_export.h"
#include "cli/backup/sql_text/backup_directory.h"
#include "cli/local_files.h"
#include "cli/parallel_jobs.h"
#include "common/sql_state.h"
#include "runtime/posix_file_system.h"

namespace tessera::backup {
namespace {

constexpr int kMaxStartCount = 10;

// Creates the directory if necessary. The result keeps other backups out of it.
OpenFile lock_backup_directory(const std::filesystem::path& path) {
  create_private_directory(path);
  OpenFile directory(path, O_RDONLY | O_DIRECTORY);
  // Some network file systems cannot lock a directory.
  if (flock(directory.get_descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw std::runtime_error(
        fmt::format(R"(directory "{}" is in use by another backup)", path.string()));
  }
  return directory;
}

class BackupWriter {
 public:
  explicit BackupWriter(const BackupOptions& options)
      : options_(options), files_(options.location) {
    if (!options.base_url.empty()) read_base();
  }

  void write_backup() {
    const std::string& url = files_.get_url();
    std::optional<OpenFile> directory_lock;
    if (!is_s3_url(url)) directory_lock.emplace(lock_backup_directory(url));
    if (!files_.get_store().list_objects().empty())
      throw std::runtime_error(fmt::format(R"("{}" is not empty)", url));
    // Only its owner can change the mode. The files are private in any case.
    if (std::error_code ignored_error; directory_lock)
      std::filesystem::permissions(url, std::filesystem::perms::owner_all, ignored_error);
    for (int start_count = 1;; ++start_count) {
      try {
        return save_snapshot();
      } catch (const QueryError& error) {
        if (start_count == kMaxStartCount ||
            (error.kind == bench::ErrorKind::kUnexpected &&
             error.sqlstate != format_sqlstate(SqlState::kSnapshotTooOld)))
          throw;
        fmt::print(stderr, "Starting again with a new snapshot: {}\n", error.what());
      }
      for (const std::string& name : files_.get_store().list_objects()) {
        if (name.starts_with(name_prefix_)) files_.get_store().delete_object(name);
      }
      std::this_thread::sleep_for(start_count * kRetryDelay);
    }
  }

 private:
  void read_base() {
    proto::BackupLocation location = options_.location;
    location.set_url(options_.base_url);
    base_files_.emplace(location);
    if (is_text_backup(options_.base_url)) return;
    base_ = base_files_->read_file<proto::BackupManifest>(kBackupManifestName);
    if (base_.base_url().empty()) return;
    throw std::runtime_error(
        fmt::format(R"(--base needs a full backup, but "{}" is incremental; its base is "{}")",
                    options_.base_url, base_.base_url()));
  }

  void save_snapshot() {
    const uint64_t id = generate_random_id();
    name_prefix_ = fmt::format("{:016x}-", id);
    // The slot ends with this session.
    SqlConnection slot_owner("");
    proto::BackupRequest request;
    request.mutable_create_slot()->set_name(fmt::format("tessera_backup_{:016x}", id));
    const proto::BackupResponse cluster = send_backup_request(slot_owner, request);
    ProgressMeter progress("Saved", 0);
    const SnapshotExport snapshot{send_request_,
                                  files_,
                                  name_prefix_,
                                  cluster.snapshot().timestamp(),
                                  cluster.shard_count(),
                                  options_.thread_count,
                                  std::bind_front(&ProgressMeter::add_bytes, &progress)};
    proto::BackupManifest manifest =
        make_manifest(cluster, id, cluster.snapshot(), cluster.snapshot());
    save_rows(snapshot, manifest);
    const proto::BackupRequest description =
        make_request(&proto::BackupRequest::mutable_describe_cluster);
    if (send_request_(description).abandonment_version() != cluster.abandonment_version())
      throw QueryError({"40001", "a worker was abandoned, so commits can be lost"}, nullptr);
    files_.write_file(kBackupManifestName, manifest);
    progress.print_progress();
    try {
      slot_owner.run_query(
          fmt::format("SELECT pg_drop_replication_slot('{}')", request.create_slot().name()));
    } catch (const QueryError& error) {
      fmt::print(stderr, "The backup's replication slot ends with its session: {}\n", error.what());
    }
  }

  void save_rows(const SnapshotExport& snapshot, proto::BackupManifest& manifest) const {
    const std::vector<StoredTable> tables = snapshot.save_catalog(manifest);
    if (!base_files_ || base_.shard_count() != manifest.shard_count()) {
      if (base_files_)
        fmt::print(stderr, "Saving a full backup: the base has another format or shard count\n");
      *manifest.add_snapshots() = snapshot.save_tables(tables);
      return;
    }
    manifest.set_base_source_id(base_.source_id());
    manifest.set_base_url(
        is_s3_url(options_.base_url) || is_s3_url(files_.get_url())
            ? options_.base_url
            : std::filesystem::relative(options_.base_url, files_.get_url()).string());
    *manifest.mutable_changes() =
        snapshot.save_differences(tables, *base_files_, base_.snapshots().at(0).rows());
  }

  const BackupOptions& options_;
  const BackupCaller send_request_ = create_sql_caller();
  const BackupFiles files_;
  std::optional<BackupFiles> base_files_;
  // Empty if the base is from an earlier release.
  proto::BackupManifest base_;
  // Of the current attempt's files.
  std::string name_prefix_;
};

}  // namespace

void create_backup(const BackupOptions& options) { BackupWriter(options).write_backup(); }

}  // namespace tessera::backup
