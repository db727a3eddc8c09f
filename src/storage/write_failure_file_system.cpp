#include "storage/write_failure_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <optional>
#include <system_error>
#include <tuple>
#include <utility>

#include "runtime/disk_ballast.h"
#include "runtime/disk_space_wait.h"
#include "storage/manifest_digest.h"

namespace tessera {
namespace {

using FailureHandler = std::function<void(std::string_view)>;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::string_view kCancellationMessage = "canceled a compaction for lack of disk space";

// RocksDB has no status code for EDQUOT.
bool is_out_of_space(const IOStatus& status) {
  return status.IsNoSpace() || (status.IsIOError() && status.ToString().ends_with(
                                                          std::generic_category().message(EDQUOT)));
}

class ReportingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ReportingFile(std::unique_ptr<rocksdb::FSWritableFile> file, const std::string& path,
                const FailureHandler& handler)
      : FSWritableFileOwnerWrapper(std::move(file)),
        descriptor_(open(path.c_str(), O_WRONLY | O_CLOEXEC)),
        handler_(handler) {
    if (is_manifest_path(path)) digest_writer_.emplace(path);
  }
  ~ReportingFile() override { close(descriptor_); }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    if (is_discarded_) return IOStatus::OK();
    // With delayed allocation, only the sync might fail, which cannot be repeated.
    const auto size = static_cast<off_t>(data.size());
    while (has_little_space() && fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, offset_, size) != 0 &&
           (errno == EINTR || try_acquire_space(errno))) {
    }
    if (is_discarded_) return IOStatus::OK();
    offset_ += size;
    if (digest_writer_) digest_writer_->append_data(data.ToStringView());
    return check_status(append_when_space_is_free(data, options, context));
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*verification*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }
  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& options,
                     IODebugContext* context) override {
    return check_status(target()->RangeSync(offset, size, options, context));
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return check_status(finish_sync(target()->Sync(options, context)));
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    return check_status(finish_sync(target()->Fsync(options, context)));
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    IOStatus status = target()->Close(options, context);
    if (!is_discarded_) return status;
    status = IOStatus::IOError(kCancellationMessage);
    // RocksDB then deletes the compaction's outputs and schedules it again.
    status.SetRetryable(true);
    return status;
  }

 private:
  // As wait_for_disk_space, except that a compaction is canceled instead of waiting: its outputs
  // would hold the space, and its inputs the garbage. Only Close reports the cancellation, because
  // RocksDB can fail an assertion after a failed Append.
  bool try_acquire_space(int error_number) {
    // Only compactions and memtable flushes set a priority, and the memtable stays empty.
    if (GetIOPriority() == rocksdb::Env::IO_TOTAL) return wait_for_disk_space(error_number);
    if (error_number != ENOSPC && error_number != EDQUOT) return false;
    if (try_release_disk_ballast()) return true;
    is_discarded_ = true;
    std::ignore = ftruncate(descriptor_, 0);
    return false;
  }
  // `data` ends at `offset_`. A failed Append can have written a prefix of it.
  IOStatus append_when_space_is_free(rocksdb::Slice data, const IOOptions& options,
                                     IODebugContext* context) {
    IOStatus status = target()->Append(data, options, context);
    while (is_out_of_space(status) && try_acquire_space(ENOSPC)) {
      struct stat file_status{};
      if (fstat(descriptor_, &file_status) != 0) break;
      const auto missing_size = static_cast<size_t>(offset_ - file_status.st_size);
      if (missing_size > data.size()) break;
      data.remove_prefix(data.size() - missing_size);
      // Adds that prefix to RocksDB's own count of the file's bytes.
      if (!target()->Truncate(file_status.st_size, options, context).ok()) break;
      status = target()->Append(data, options, context);
    }
    return is_discarded_ ? IOStatus::OK() : status;
  }
  // Allocating every append would fragment the files.
  [[nodiscard]] bool has_little_space() const {
    constexpr uint64_t kMinFreeSize = uint64_t{4} << 30;
    struct statvfs status{};
    return fstatvfs(descriptor_, &status) == 0 && status.f_bavail * status.f_frsize < kMinFreeSize;
  }
  IOStatus finish_sync(IOStatus status) {
    try {
      if (status.ok() && digest_writer_) digest_writer_->save_digest();
    } catch (const std::runtime_error& error) {
      return IOStatus::IOError(error.what());
    }
    return status;
  }
  [[nodiscard]] IOStatus check_status(IOStatus status) const {
    if (!status.ok()) handler_("could not write a RocksDB file: " + status.ToString());
    return status;
  }

  const int descriptor_;
  off_t offset_ = 0;
  bool is_discarded_ = false;
  const FailureHandler& handler_;
  std::optional<ManifestDigestWriter> digest_writer_;
};

// Returns operation(), which is repeated while it fails for lack of space.
template <typename Operation>
IOStatus repeat_until_space(const Operation& operation) {
  IOStatus status = operation();
  while (is_out_of_space(status) && wait_for_disk_space(ENOSPC)) status = operation();
  return status;
}

class ReportingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ReportingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base, FailureHandler handler)
      : FileSystemWrapper(base), handler_(std::move(handler)) {}

  [[nodiscard]] const char* Name() const override { return "TesseraReportingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status =
        repeat_until_space([&] { return target()->NewWritableFile(path, options, file, context); });
    if (!status.ok()) return status;
    *file = std::make_unique<ReportingFile>(std::move(*file), path, handler_);
    return status;
  }
  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* context) override {
    if (is_manifest_path(path)) {
      target()->DeleteFile(get_digest_path(path), options, context).PermitUncheckedError();
    }
    return target()->DeleteFile(path, options, context);
  }
  IOStatus LinkFile(const std::string& source_path, const std::string& target_path,
                    const IOOptions& options, IODebugContext* context) override {
    return repeat_until_space(
        [&] { return target()->LinkFile(source_path, target_path, options, context); });
  }

 private:
  const FailureHandler handler_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> report_write_failures(
    const std::shared_ptr<rocksdb::FileSystem>& base, FailureHandler handler) {
  return std::make_shared<ReportingFileSystem>(base, std::move(handler));
}

bool is_compaction_cancellation(const rocksdb::Status& status) {
  return status.IsIOError() && status.ToString().ends_with(kCancellationMessage);
}

}  // namespace tessera
