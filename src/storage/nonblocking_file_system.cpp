#include "storage/nonblocking_file_system.h"

#include <fcntl.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>
#include <unistd.h>
#include <xxhash.h>
#include <boost/endian/conversion.hpp>

#include <array>
#include <atomic>
#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "common/check.h"
#include "runtime/descriptor_limit.h"

namespace tessera {
namespace {

thread_local bool is_in_scope = false;
thread_local const std::string* corrupt_path = nullptr;
thread_local bool is_nonblocking_thread = false;
thread_local bool is_read_refused = false;
thread_local PendingReads pending_reads;

std::atomic<int> blocking_read_count = 0;
// When a blocking read last finished, or started as the only one.
std::atomic<std::chrono::steady_clock::time_point> read_progress_time;

std::atomic<size_t> table_descriptor_count = 0;

// Opens `path` for this read if `descriptor` is -1.
ssize_t read_file(int descriptor, const std::string& path, const iovec& target, off_t position) {
  if (descriptor >= 0) return preadv(descriptor, &target, 1, position);
  descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return -1;
  const ssize_t count = preadv(descriptor, &target, 1, position);
  const int read_error = errno;
  close(descriptor);
  errno = read_error;
  return count;
}

ssize_t read_blocking(int descriptor, const std::string& path, const iovec& target,
                      off_t position) {
  // A compaction has a low priority, so on a busy host it can wait for a core within the call.
  if (!is_in_scope) return read_file(descriptor, path, target, position);
  if (blocking_read_count == 0) read_progress_time = std::chrono::steady_clock::now();
  ++blocking_read_count;
  const ssize_t count = read_file(descriptor, path, target, position);
  read_progress_time = std::chrono::steady_clock::now();
  --blocking_read_count;
  return count;
}

rocksdb::IOStatus make_errno_status(const std::string& path) {
  return rocksdb::IOStatus::IOError(path, std::generic_category().message(errno));
}

// A block ends with its compression type and a checksum of both, as RocksDB's file format defines.
bool has_valid_checksum(std::string_view block) {
  constexpr size_t kTrailerSize = 5;
  constexpr uint32_t kTypeMultiplier = 0x6b9083d9;
  if (block.size() < kTrailerSize) return false;
  const size_t payload_size = block.size() - kTrailerSize;
  const auto* trailer = reinterpret_cast<const uint8_t*>(block.data() + payload_size);
  const auto payload_hash = static_cast<uint32_t>(XXH3_64bits(block.data(), payload_size));
  return boost::endian::load_little_u32(trailer + 1) ==
         (payload_hash ^ (trailer[0] * kTypeMultiplier));
}

// A footer has no checksum. A wrong block handle or magic number keeps RocksDB from opening the
// file. A wrong version would fail later reads, whose errors RocksDB can drop, and a wrong checksum
// type would let compactions copy corrupt blocks.
rocksdb::IOStatus verify_footer(const rocksdb::FSRandomAccessFile& file, uint64_t file_size,
                                const std::string& path) {
  constexpr size_t kFooterSize = 53;
  constexpr size_t kVersionOffset = 41;
  std::array<uint8_t, kFooterSize> footer{};
  rocksdb::Slice contents;
  rocksdb::IOStatus status =
      file.Read(file_size - std::min(file_size, kFooterSize), kFooterSize, {}, &contents,
                reinterpret_cast<char*>(footer.data()), /*dbg=*/nullptr);
  if (!status.ok()) return status;
  if (footer[0] != rocksdb::kXXH3 ||
      boost::endian::load_little_u32(&footer[kVersionOffset]) != kTableFormatVersion) {
    return rocksdb::IOStatus::Corruption("wrong checksum type or format version in the footer",
                                         path);
  }
  return status;
}

using FailureHandler = std::function<void(std::string_view)>;

void log_missing_nowait_support(const std::string& path) {
  static std::atomic<bool> has_logged = false;
  if (has_logged.exchange(true)) return;
  spdlog::warn(
      "the file system of \"{}\" lacks RWF_NOWAIT, so reads from the page cache use the slower "
      "thread pool",
      path);
}

void log_descriptor_shortage() {
  static std::atomic<bool> has_logged = false;
  if (has_logged.exchange(true)) return;
  spdlog::warn(
      "the limit of {} open files is too low for the table files, so some reads are slower",
      get_descriptor_limit());
}

// An immutable file. Readahead is a property of a descriptor, and only scans and compactions gain
// from it, so reads on event loops use a second one. Beyond get_table_descriptor_limit, a file
// keeps neither, and each of its reads blocks and opens it.
class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::string path, int descriptor, int random_descriptor, uint64_t size,
            const FailureHandler& failure_handler)
      : path_(std::move(path)),
        descriptor_(descriptor),
        random_descriptor_(random_descriptor),
        size_(size),
        failure_handler_(failure_handler) {
    posix_fadvise(random_descriptor_, 0, 0, POSIX_FADV_RANDOM);
    if ((table_descriptor_count += 2) <= get_table_descriptor_limit()) return;
    close_descriptors();
    log_descriptor_shortage();
  }
  ~TableFile() override { close_descriptors(); }

  rocksdb::IOStatus Read(uint64_t offset, size_t byte_count, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*debug_context*/) const override {
    *result = {scratch, 0};
    byte_count = std::min(byte_count, size_ - std::min(offset, size_));
    if (is_nonblocking_thread && descriptor_ < 0) {
      is_read_refused = true;
      return rocksdb::IOStatus::Busy();
    }
    size_t read_count = 0;
    while (read_count < byte_count) {
      const iovec target{scratch + read_count, byte_count - read_count};
      const auto position = static_cast<off_t>(offset + read_count);
      const ssize_t count = is_nonblocking_thread
                                ? preadv2(random_descriptor_, &target, 1, position, RWF_NOWAIT)
                                : read_blocking(descriptor_, path_, target, position);
      if (count > 0) {
        read_count += count;
      } else if (is_nonblocking_thread) {
        // If this is a real error, the blocking read that follows reports it.
        is_read_refused = true;
        if (count < 0 && errno == EAGAIN) {
          pending_reads.push_back({random_descriptor_, offset + byte_count - 1});
        } else if (count < 0 && errno == EOPNOTSUPP) {
          log_missing_nowait_support(path_);
        }
        return rocksdb::IOStatus::Busy();
      } else if (count == 0) {
        break;
      } else if (errno != EINTR) {
        const std::string reason = "could not read " + make_errno_status(path_).ToString();
        failure_handler_(reason);
        TESSERA_CHECK(false, "{}", reason);
      }
    }
    *result = {scratch, read_count};
    if (is_in_scope && !has_valid_checksum(result->ToStringView())) corrupt_path = &path_;
    return rocksdb::IOStatus::OK();
  }

  // The kernel detects sequential reads. Without this, RocksDB would add its own readahead buffer.
  rocksdb::IOStatus Prefetch(uint64_t /*offset*/, size_t /*byte_count*/,
                             const rocksdb::IOOptions& /*options*/,
                             rocksdb::IODebugContext* /*debug_context*/) override {
    return rocksdb::IOStatus::OK();
  }

 private:
  void close_descriptors() {
    if (descriptor_ < 0) return;
    close(std::exchange(descriptor_, -1));
    close(std::exchange(random_descriptor_, -1));
    table_descriptor_count -= 2;
  }

  std::string path_;
  int descriptor_;
  int random_descriptor_;
  uint64_t size_;
  const FailureHandler& failure_handler_;
};

class NonBlockingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit NonBlockingFileSystem(FailureHandler failure_handler)
      : FileSystemWrapper(rocksdb::FileSystem::Default()),
        failure_handler_(std::move(failure_handler)) {}

  [[nodiscard]] const char* Name() const override { return "TesseraNonBlockingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug_context) override {
    uint64_t size = 0;
    rocksdb::IOStatus status = GetFileSize(path, options.io_options, &size, debug_context);
    if (!status.ok()) return status;
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return make_errno_status(path);
    const int random_descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (random_descriptor < 0) {
      status = make_errno_status(path);
      close(descriptor);
      return status;
    }
    *file =
        std::make_unique<TableFile>(path, descriptor, random_descriptor, size, failure_handler_);
    return path.ends_with(".sst") ? verify_footer(**file, size, path) : status;
  }

 private:
  const FailureHandler failure_handler_;
};

}  // namespace

std::chrono::nanoseconds get_table_read_stall_duration() {
  if (blocking_read_count == 0) return {};
  return std::chrono::steady_clock::now() - read_progress_time.load();
}

bool PendingRead::is_finished() const {
  char byte = 0;
  const iovec target{&byte, 1};
  return preadv2(descriptor, &target, 1, static_cast<off_t>(last_offset), RWF_NOWAIT) >= 0 ||
         errno != EAGAIN;
}

NonBlockingReadScope::NonBlockingReadScope(bool is_enabled) {
  is_nonblocking_thread = is_enabled;
  is_read_refused = false;
  pending_reads.clear();
  is_in_scope = true;
  corrupt_path = nullptr;
}

NonBlockingReadScope::~NonBlockingReadScope() {
  is_nonblocking_thread = false;
  is_in_scope = false;
}

bool NonBlockingReadScope::has_refused_read() const { return is_read_refused; }

const PendingReads& NonBlockingReadScope::get_pending_reads() const { return pending_reads; }

const std::string* NonBlockingReadScope::find_corrupt_file() const { return corrupt_path; }

std::shared_ptr<rocksdb::FileSystem> create_nonblocking_file_system(
    FailureHandler failure_handler) {
  return std::make_shared<NonBlockingFileSystem>(std::move(failure_handler));
}

}  // namespace tessera
