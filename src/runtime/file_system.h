#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tessera {

inline constexpr size_t kDirectIoAlignment = 4096;

// Every method blocks, so call it at startup or through EventLoop::submit_blocking, and throws
// std::system_error on failure. Thread-safe.
class File {
 public:
  virtual ~File() = default;
  // Returns the number of bytes read, which is below buffer.size() only at the end of the file.
  virtual size_t read_at(uint64_t offset, std::span<char> buffer) = 0;
  // A crash before sync_data returns can keep any subset of the written 512-byte sectors.
  virtual void write_at(uint64_t offset, std::string_view data) = 0;
  // After a failure, the unsynced data is in an unknown state and a retry proves nothing.
  virtual void sync_data() = 0;
  virtual uint64_t get_size() = 0;
  // If the file system supports it, evicts the file from the page cache and bypasses that cache.
  // Each later offset, size and buffer address must be a multiple of kDirectIoAlignment. Durability
  // still requires sync_data.
  virtual void enable_direct_io() = 0;
};

// The files of one node. Paths are relative to its data directory. Blocks and throws like File.
// A creation, rename or removal is durable after sync_directory of its parent.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  // Creates the file if it does not exist.
  virtual std::unique_ptr<File> open_file(const std::string& path) = 0;
  // Does nothing if the directory exists.
  virtual void create_directory(const std::string& path) = 0;
  // Returns sorted file names.
  virtual std::vector<std::string> list_directory(const std::string& path) = 0;
  virtual void rename_file(const std::string& source_path, const std::string& target_path) = 0;
  virtual void remove_file(const std::string& path) = 0;
  virtual void sync_directory(const std::string& path) = 0;
  // Returns the space that this process can still use, or UINT64_MAX if that is unknown.
  virtual uint64_t get_free_byte_count() = 0;
  // Returns nanoseconds since 1970, which a copy does not preserve, or 0 if they are unknown.
  virtual uint64_t get_creation_time(const std::string& /*path*/) { return 0; }
};

}  // namespace tessera
