#include "cli/local_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <stdexcept>
#include <system_error>

#include "runtime/posix_file_system.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void throw_file_error(std::string_view action, const fs::path& path) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("could not {} \"{}\"", action, path.string()));
}

void write_contents(const OpenFile& file, const fs::path& path, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t byte_count = write(file.get_descriptor(), contents.data(), contents.size());
    if (byte_count < 0) throw_file_error("write", path);
    contents.remove_prefix(byte_count);
  }
}

void sync_file(const OpenFile& file, const fs::path& path) {
  if (fsync(file.get_descriptor()) != 0) throw_file_error("sync", path);
}

}  // namespace

OpenFile::OpenFile(const fs::path& path, int flags)
    : descriptor_(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) throw_file_error("open", path);
}

OpenFile::~OpenFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

TemporaryDirectory::TemporaryDirectory(std::string_view name_prefix) {
  const char* variable = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  const fs::path parent = variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
  path_ = parent / fmt::format("{}XXXXXX", name_prefix);
  if (mkdtemp(path_.data()) == nullptr) throw_file_error("create a temporary directory in", parent);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  fs::remove_all(path_, ignored_error);
}

std::optional<OpenFile> try_lock_file(const fs::path& path) {
  OpenFile file(path, O_RDWR | O_CREAT);
  const struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.get_descriptor(), F_OFD_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN) throw_file_error("lock", path);
  return std::nullopt;
}

bool is_file_locked(const fs::path& path) {
  if (!fs::exists(path)) return false;
  const OpenFile file(path, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.get_descriptor(), F_OFD_GETLK, &lock) != 0) {
    throw_file_error("test the lock of", path);
  }
  return lock.l_type != F_UNLCK;
}

OpenFile lock_data_directory(const fs::path& directory) {
  create_private_directory(directory);
  const fs::path path = directory / "tessera.lock";
  std::optional<OpenFile> file = try_lock_file(path);
  if (!file.has_value()) {
    throw std::runtime_error(fmt::format("data directory \"{}\" is in use by process {}",
                                         directory.string(), read_file(path)));
  }
  if (ftruncate(file->get_descriptor(), 0) != 0) throw_file_error("truncate", path);
  write_contents(*file, path, std::to_string(getpid()));
  return std::move(*file);
}

std::string read_file(const fs::path& path) {
  const OpenFile file(path, O_RDONLY);
  std::string contents;
  std::array<char, 65536> buffer{};
  while (const ssize_t byte_count = read(file.get_descriptor(), buffer.data(), buffer.size())) {
    if (byte_count < 0) throw_file_error("read", path);
    contents.append(buffer.data(), byte_count);
  }
  return contents;
}

void replace_file(const fs::path& path, std::string_view contents, std::string_view suffix) {
  const fs::path temporary_path = fs::path(path).concat(suffix);
  const OpenFile file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  write_contents(file, temporary_path, contents);
  sync_file(file, temporary_path);
  fs::rename(temporary_path, path);
  const fs::path directory = fs::absolute(path).parent_path();
  sync_file(OpenFile(directory, O_RDONLY | O_DIRECTORY), directory);
}

void require_private_file(const fs::path& path, std::string_view description) {
  const fs::perms permissions = fs::status(path).permissions();
  if ((permissions & (fs::perms::group_all | fs::perms::others_all)) == fs::perms::none) return;
  throw std::runtime_error(fmt::format(
      "{} \"{}\" is accessible to other users; set its mode to 0600", description, path.string()));
}

std::string read_password_file(const fs::path& path) {
  const std::string contents = read_file(path);
  require_private_file(path, "password file");
  std::string password = contents.substr(0, contents.find_first_of("\r\n"));
  // Some editors start a UTF-8 file with this invisible prefix.
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (password.starts_with(kByteOrderMark)) password.erase(0, kByteOrderMark.size());
  if (password.empty()) {
    throw std::runtime_error(
        fmt::format("the first line of password file \"{}\" is empty", path.string()));
  }
  return password;
}

}  // namespace tessera
