#include "cli/restart_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <system_error>

#include "cli/local_files.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// Each record has a symbolic link to its data directory, with this extension.
constexpr const char* kLinkExtension = ".directory";

// Another user could forge a record, and a disk could return an older one.
fs::path open_record_directory() {
  fs::path directory = fmt::format("/dev/shm/tessera-{}", geteuid());
  mkdir(directory.c_str(), S_IRWXU);
  struct stat status{};
  struct statfs file_system{};
  if (lstat(directory.c_str(), &status) != 0 || status.st_uid != geteuid() ||
      status.st_mode != (S_IFDIR | S_IRWXU) || statfs(directory.c_str(), &file_system) != 0 ||
      file_system.f_type != TMPFS_MAGIC) {
    throw std::runtime_error(
        fmt::format("{} is not a private directory in memory", directory.string()));
  }
  return directory;
}

// Removes the records of crashed workers whose data directories have been deleted.
void remove_orphaned_records(const fs::path& directory) {
  for (fs::path path : fs::directory_iterator(directory)) {
    std::error_code error;
    if (path.extension() != kLinkExtension || fs::exists(path, error) || error) continue;
    const fs::path link_path = path;
    // A running worker in another mount namespace has a directory that this process cannot see.
    if (is_file_locked(path.replace_extension())) continue;
    fs::remove(path);
    fs::remove(link_path);
  }
}

std::shared_ptr<RestartRecord> map_record_file(const fs::path& data_directory) {
  const fs::path directory = open_record_directory();
  remove_orphaned_records(directory);
  const fs::path path =
      directory / fmt::format("v1-{:016x}",
                              XXH3_64bits(data_directory.c_str(), data_directory.native().size()));
  const fs::path link_path = path.string() + kLinkExtension;
  std::optional<OpenFile> lock = try_lock_file(path);
  if (!lock) throw std::runtime_error(fmt::format("another process uses {}", path.string()));
  if (!fs::is_symlink(link_path)) fs::create_directory_symlink(data_directory, link_path);
  // A store to an unallocated page of a full file system would raise SIGBUS.
  if (fallocate(lock->get_descriptor(), 0, 0, sizeof(RestartRecord)) != 0)
    throw std::system_error(errno, std::generic_category(), "could not allocate " + path.string());
  void* memory = mmap(nullptr, sizeof(RestartRecord), PROT_READ | PROT_WRITE, MAP_SHARED,
                      lock->get_descriptor(), 0);
  if (memory == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "could not map " + path.string());
  auto* const record = static_cast<RestartRecord*>(memory);
  return {record, [path, link_path, file = std::make_shared<OpenFile>(std::move(*lock)),
                   previous_id = record->first_segment_id.load()](RestartRecord* mapped_record) {
            const bool is_needed =
                previous_id != 0 && mapped_record->first_segment_id == previous_id;
            munmap(mapped_record, sizeof(RestartRecord));
            if (is_needed) return;
            unlink(path.c_str());
            unlink(link_path.c_str());
          }};
}

}  // namespace

std::shared_ptr<RestartRecord> map_restart_record(const fs::path& data_directory) {
  try {
    return map_record_file(fs::canonical(data_directory));
  } catch (const std::runtime_error& error) {
    spdlog::warn("after a crash, this worker must catch up before its replicas count: {}",
                 error.what());
    return std::make_shared<RestartRecord>();
  }
}

}  // namespace tessera
