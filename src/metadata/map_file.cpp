#include "metadata/map_file.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <optional>
#include <stdexcept>

#include "common/corruption_error.h"

namespace tessera {
namespace {

constexpr std::array kFileNames = {"cluster_map.0", "cluster_map.1"};
constexpr uint32_t kFormatVersion = 1;

// Precedes a SavedClusterMap.
struct FileHeader {
  boost::endian::little_uint32_buf_t format_version;
  boost::endian::little_uint32_buf_t body_size;
  // Of the body, seeded with `format_version`.
  boost::endian::little_uint64_buf_t checksum;
};

std::string read_contents(File& file) {
  std::string bytes(file.get_size(), '\0');
  bytes.resize(file.read_at(0, bytes));
  return bytes;
}

std::optional<proto::SavedClusterMap> read_map(FileSystem& file_system, const char* file_name) {
  const std::string bytes = read_contents(*file_system.open_file(file_name));
  if (bytes.size() < sizeof(FileHeader)) return std::nullopt;
  FileHeader header{};
  std::memcpy(&header, bytes.data(), sizeof(header));
  const std::string body = bytes.substr(sizeof(header), header.body_size.value());
  const uint32_t format_version = header.format_version.value();
  if (XXH3_64bits_withSeed(body.data(), body.size(), format_version) != header.checksum.value()) {
    spdlog::warn("ignoring the incomplete or corrupt file {}", file_name);
    return std::nullopt;
  }
  if (format_version != kFormatVersion) {
    throw std::runtime_error(fmt::format("file {} has format version {}; expected {}", file_name,
                                         format_version, kFormatVersion));
  }
  proto::SavedClusterMap saved_map;
  if (!saved_map.ParseFromString(body)) return std::nullopt;
  return saved_map;
}

}  // namespace

proto::SavedClusterMap MapFile::load_map() {
  proto::SavedClusterMap newest;
  for (size_t index = 0; index < kFileNames.size(); ++index) {
    std::optional<proto::SavedClusterMap> saved_map = read_map(file_system_, kFileNames[index]);
    if (!saved_map || saved_map->map().version() <= newest.map().version()) continue;
    newest = std::move(*saved_map);
    next_file_index_ = 1 - index;
  }
  file_system_.sync_directory(".");
  must_sync_loaded_file_ = newest.map().version() > 0;
  return newest;
}

void MapFile::remove_unreadable_files() {
  for (const char* file_name : kFileNames) {
    try {
      read_contents(*file_system_.open_file(file_name));
    } catch (const CorruptionError& error) {
      spdlog::warn("removing the file {}: {}", file_name, error.what());
      file_system_.remove_file(file_name);
    }
  }
}

void MapFile::save_map(const proto::SavedClusterMap& saved_map) {
  // After a kill or a failed sync, the loaded file can exist only in the page cache, and the other
  // one has the only durable map. A failed sync leaves the pages clean, so they are written again.
  if (must_sync_loaded_file_) {
    const std::unique_ptr<File> file = file_system_.open_file(kFileNames[1 - next_file_index_]);
    file->write_at(0, read_contents(*file));
    file->sync_data();
    must_sync_loaded_file_ = false;
  }
  const std::string body = saved_map.SerializeAsString();
  FileHeader header{};
  header.format_version = kFormatVersion;
  header.body_size = body.size();
  header.checksum = XXH3_64bits_withSeed(body.data(), body.size(), kFormatVersion);
  const std::unique_ptr<File> file = file_system_.open_file(kFileNames[next_file_index_]);
  file->write_at(0, std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + body);
  file->sync_data();
  next_file_index_ = 1 - next_file_index_;
}

bool must_save_delta(const proto::ClusterMapDelta& delta, const proto::ClusterMapDelta& whole_map,
                     NodeId worker_id) {
  // The skipped versions can have added a replica here and removed it again.
  if (delta.version() != whole_map.version() + 1 || !delta.nodes().empty() ||
      whole_map.shards().empty() || delta.skipped_id_block() != whole_map.skipped_id_block() ||
      delta.quorum().SerializeAsString() != whole_map.quorum().SerializeAsString() ||
      delta.required_cluster_version() != whole_map.required_cluster_version())
    return true;
  return std::ranges::any_of(delta.shards(), [&](const proto::ClusterShardRecord& shard) {
    const proto::ClusterShardRecord& previous = whole_map.shards(static_cast<int>(shard.id()));
    return (shard.epoch() != previous.epoch() ||
            shard.is_initialized() != previous.is_initialized() ||
            shard.missing_logs_size() != previous.missing_logs_size() ||
            shard.replicas_version() != previous.replicas_version()) &&
           (std::ranges::count(previous.replicas(), worker_id) > 0 ||
            std::ranges::count(shard.replicas(), worker_id) > 0);
  });
}

}  // namespace tessera
