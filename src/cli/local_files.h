#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace tessera {

// The functions of this file throw std::runtime_error that names the path and the cause.

// Owns a file descriptor, which is closed on exec.
class OpenFile {
 public:
  // `flags` are those of open(2). A created file is private to its owner.
  OpenFile(const std::filesystem::path& path, int flags);
  OpenFile(OpenFile&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  OpenFile& operator=(OpenFile&&) = delete;
  ~OpenFile();

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

// A new directory that is private to its owner, below $TMPDIR or else /var/tmp, because /tmp is
// often in memory. Destruction removes it with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(std::string_view name_prefix);
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

// Creates `path` and locks it until every process that inherited the descriptor has closed it or
// exited. Returns nullopt if it is locked already.
std::optional<OpenFile> try_lock_file(const std::filesystem::path& path);
// Does not take the lock. False if `path` does not exist.
bool is_file_locked(const std::filesystem::path& path);
// Creates `directory`, private to its owner, and locks it against other Tessera processes.
OpenFile lock_data_directory(const std::filesystem::path& directory);

std::string read_file(const std::filesystem::path& path);
// Replaces `path` atomically and durably with a file that is private to its owner. Concurrent
// calls for one path need a different `suffix` for their temporary files.
void replace_file(const std::filesystem::path& path, std::string_view contents,
                  std::string_view suffix = ".new");
// Refuses a file that other users can access. The error calls it `description`.
void require_private_file(const std::filesystem::path& path, std::string_view description);
// Returns the first line of `path`. Refuses an empty password and a file that others can access.
std::string read_password_file(const std::filesystem::path& path);

}  // namespace tessera
