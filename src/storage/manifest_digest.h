#pragma once

#include <boost/crc.hpp>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>

#include "runtime/file_system.h"

namespace tessera {

// RocksDB cannot tell a torn last record of its MANIFEST from a corrupt one. It refuses some torn
// records, and silently opens an older state after some corrupt ones. A digest file beside each
// MANIFEST therefore holds the size and the checksum of its synced part.

bool is_manifest_path(const std::filesystem::path& path);
std::filesystem::path get_digest_path(const std::filesystem::path& manifest_path);

// Maintains the digest file of a new MANIFEST. Throws like File.
class ManifestDigestWriter {
 public:
  explicit ManifestDigestWriter(const std::filesystem::path& manifest_path);

  void append_data(std::string_view data);
  // Call it after the MANIFEST's sync, and before RocksDB learns of that.
  void save_digest();

 private:
  std::filesystem::path digest_path_;
  std::unique_ptr<File> file_;
  uint64_t byte_count_ = 0;
  boost::crc_32_type checksum_;
};

// Truncates the current MANIFEST in `directory` to its synced part. Throws CorruptionError if that
// part is missing or has changed. No process may have the database open.
void recover_manifest(const std::filesystem::path& directory);

}  // namespace tessera
