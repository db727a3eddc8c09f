#include "storage/manifest_digest.h"

#include <fmt/core.h>
#include <boost/endian/arithmetic.hpp>

#include <cstddef>
#include <cstring>
#include <optional>
#include <string>

#include "common/corruption_error.h"
#include "runtime/posix_file_system.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

struct Digest {
  boost::endian::little_uint64_t manifest_size;
  boost::endian::little_uint32_t manifest_checksum;
  // Covers the preceding fields.
  boost::endian::little_uint32_t own_checksum;
};

uint32_t compute_checksum(const void* data, size_t byte_count) {
  boost::crc_32_type checksum;
  checksum.process_bytes(data, byte_count);
  return checksum.checksum();
}

uint32_t compute_own_checksum(const Digest& digest) {
  return compute_checksum(&digest, offsetof(Digest, own_checksum));
}

std::unique_ptr<File> open_file(const fs::path& path) {
  return create_posix_file_system(path.parent_path())->open_file(path.filename());
}

std::optional<std::string> read_existing_file(const fs::path& path) {
  if (!fs::exists(path)) return std::nullopt;
  const std::unique_ptr<File> file = open_file(path);
  std::string contents(file->get_size(), '\0');
  contents.resize(file->read_at(0, contents));
  return contents;
}

// Releases up to 0.2 wrote no digest. A torn one implies that the whole MANIFEST was synced.
std::optional<Digest> load_digest(const fs::path& manifest_path) {
  const std::optional<std::string> contents = read_existing_file(get_digest_path(manifest_path));
  if (!contents || contents->size() != sizeof(Digest)) return std::nullopt;
  Digest digest{};
  std::memcpy(&digest, contents->data(), sizeof(digest));
  if (digest.own_checksum != compute_own_checksum(digest)) return std::nullopt;
  return digest;
}

}  // namespace

bool is_manifest_path(const fs::path& path) {
  return path.filename().native().starts_with("MANIFEST-");
}

fs::path get_digest_path(const fs::path& manifest_path) {
  return manifest_path.parent_path() / ("digest-" + manifest_path.filename().native());
}

ManifestDigestWriter::ManifestDigestWriter(const fs::path& manifest_path)
    : digest_path_(get_digest_path(manifest_path)) {}

void ManifestDigestWriter::append_data(std::string_view data) {
  byte_count_ += data.size();
  checksum_.process_bytes(data.data(), data.size());
}

void ManifestDigestWriter::save_digest() {
  Digest digest{.manifest_size = byte_count_, .manifest_checksum = checksum_.checksum()};
  digest.own_checksum = compute_own_checksum(digest);
  // RocksDB syncs the directory when it makes the MANIFEST current.
  if (!file_) file_ = open_file(digest_path_);
  file_->write_at(0, {reinterpret_cast<const char*>(&digest), sizeof(digest)});
  file_->sync_data();
}

void recover_manifest(const fs::path& directory) {
  const std::optional<std::string> current = read_existing_file(directory / "CURRENT");
  if (!current) {
    // RocksDB would create an empty store, and delete the table files.
    for (const fs::path& path : fs::directory_iterator(directory)) {
      if (path.extension() == ".sst")
        throw CorruptionError(fmt::format(R"("{}/CURRENT" is missing)", directory.native()));
    }
    return;
  }
  const fs::path path = directory / current->substr(0, current->find('\n'));
  const std::optional<std::string> manifest =
      is_manifest_path(path) ? read_existing_file(path) : std::nullopt;
  if (!manifest) {
    throw CorruptionError(
        fmt::format(R"("{}/CURRENT" names no existing MANIFEST)", directory.native()));
  }
  const std::optional<Digest> digest = load_digest(path);
  if (!digest) return;
  const uint64_t synced_size = digest->manifest_size;
  if (manifest->size() < synced_size ||
      compute_checksum(manifest->data(), synced_size) != digest->manifest_checksum) {
    throw CorruptionError(
        fmt::format(R"(the {} synced bytes of "{}" have changed)", synced_size, path.native()));
  }
  // This needs no sync, because the digest stays valid until another MANIFEST is current.
  if (manifest->size() > synced_size) fs::resize_file(path, synced_size);
}

}  // namespace tessera
