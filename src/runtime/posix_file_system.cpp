#include "runtime/posix_file_system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <system_error>
#include <utility>

#include "common/corruption_error.h"
#include "runtime/disk_space_wait.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// Calls `system_call` until it is not interrupted, and throws if it fails.
template <typename SystemCall>
auto run_system_call(std::string_view action, const fs::path& path, SystemCall system_call) {
  while (true) {
    const auto result = system_call();
    if (result >= 0) return result;
    const int error_number = errno;
    if (error_number == EINTR || (action != "sync" && wait_for_disk_space(error_number))) continue;
    const std::system_error error(error_number, std::generic_category(),
                                  fmt::format("could not {} \"{}\"", action, path.native()));
    if (error_number == EIO) throw CorruptionError(error.what());
    throw std::system_error(error);
  }
}

class PosixFile : public File {
 public:
  PosixFile(fs::path path, int flags)
      : path_(std::move(path)), descriptor_(run_system_call("open", path_, [&] {
          return ::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
        })) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  size_t read_at(uint64_t offset, std::span<char> buffer) override {
    size_t total_byte_count = 0;
    while (total_byte_count < buffer.size()) {
      const std::span<char> remainder = buffer.subspan(total_byte_count);
      const ssize_t byte_count = run_system_call("read", path_, [&] {
        return ::pread(descriptor_, remainder.data(), remainder.size(),
                       static_cast<off_t>(offset + total_byte_count));
      });
      if (byte_count == 0) break;
      total_byte_count += byte_count;
    }
    return total_byte_count;
  }

  void write_at(uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const ssize_t byte_count = run_system_call("write", path_, [&] {
        return ::pwrite(descriptor_, data.data(), data.size(), static_cast<off_t>(offset));
      });
      offset += byte_count;
      data.remove_prefix(byte_count);
    }
  }

  void sync_data() override {
    run_system_call("sync", path_, [&] { return ::fdatasync(descriptor_); });
  }
  void sync_all() {
    run_system_call("sync", path_, [&] { return ::fsync(descriptor_); });
  }

  uint64_t get_size() override {
    struct stat status{};
    run_system_call("stat", path_, [&] { return ::fstat(descriptor_, &status); });
    return status.st_size;
  }

  void enable_direct_io() override {
    struct statx status{};
    run_system_call("stat", path_, [&] {
      return ::statx(descriptor_, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
    });
    // Both are 0 without support, as on tmpfs and before Linux 6.1.
    const size_t alignment = std::max(status.stx_dio_mem_align, status.stx_dio_offset_align);
    if (alignment == 0 || kDirectIoAlignment % alignment != 0) return;
    run_system_call("configure", path_, [&] { return ::fcntl(descriptor_, F_SETFL, O_DIRECT); });
    // Otherwise each direct write would have to evict its pages.
    ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  }

 private:
  const fs::path path_;
  const int descriptor_;
};

void sync_directory_entries(const fs::path& path) {
  PosixFile(path, O_RDONLY | O_DIRECTORY).sync_all();
}

class PosixFileSystem : public FileSystem {
 public:
  explicit PosixFileSystem(const std::string& root_directory)
      : root_(fs::absolute(root_directory)) {
    create_private_directory(root_);
  }

  std::unique_ptr<File> open_file(const std::string& path) override {
    return std::make_unique<PosixFile>(root_ / path, O_RDWR | O_CREAT);
  }
  void create_directory(const std::string& path) override { fs::create_directory(root_ / path); }
  std::vector<std::string> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(root_ / path)) {
      names.push_back(entry.path().filename());
    }
    std::sort(names.begin(), names.end());
    return names;
  }
  void rename_file(const std::string& source_path, const std::string& target_path) override {
    const fs::path source = root_ / source_path;
    const fs::path target = root_ / target_path;
    run_system_call("rename", source, [&] { return ::rename(source.c_str(), target.c_str()); });
  }
  void remove_file(const std::string& path) override {
    const fs::path full_path = root_ / path;
    run_system_call("remove", full_path, [&] { return ::unlink(full_path.c_str()); });
  }
  void sync_directory(const std::string& path) override { sync_directory_entries(root_ / path); }
  uint64_t get_free_byte_count() override {
    std::error_code error;
    const fs::space_info space = fs::space(root_, error);
    return error ? UINT64_MAX : space.available;
  }
  uint64_t get_creation_time(const std::string& path) override {
    const fs::path full_path = root_ / path;
    struct statx status{};
    run_system_call("stat", full_path,
                    [&] { return ::statx(AT_FDCWD, full_path.c_str(), 0, STATX_BTIME, &status); });
    if ((status.stx_mask & STATX_BTIME) == 0) return 0;
    return status.stx_btime.tv_sec * uint64_t{1'000'000'000} + status.stx_btime.tv_nsec;
  }

 private:
  const fs::path root_;
};

}  // namespace

void create_private_directory(const fs::path& path) {
  // The canonical form of a missing directory can end with a separator.
  const fs::path directory = (fs::weakly_canonical(fs::absolute(path)) / "").parent_path();
  fs::path existing_ancestor = directory;
  while (!fs::exists(existing_ancestor)) existing_ancestor = existing_ancestor.parent_path();
  if (fs::create_directories(directory)) fs::permissions(directory, fs::perms::owner_all);
  for (fs::path created = directory; created != existing_ancestor;) {
    created = created.parent_path();
    sync_directory_entries(created);
  }
}

std::unique_ptr<FileSystem> create_posix_file_system(const std::string& root_directory) {
  return std::make_unique<PosixFileSystem>(root_directory);
}

}  // namespace tessera
