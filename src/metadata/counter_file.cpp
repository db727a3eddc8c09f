#include "metadata/counter_file.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <array>
#include <stdexcept>

#include "metadata/heartbeat.pb.h"

namespace tessera {
namespace {

constexpr const char* kFileName = "cluster_counters";
constexpr uint32_t kFormatVersion = 1;
// The record is overwritten in place. It never shrinks, and fits one atomically written sector.
constexpr size_t kSectorSize = 512;

uint64_t compute_checksum(proto::ClusterCounterRecord record) {
  record.clear_checksum();
  const std::string bytes = record.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

ObservedCounters load_counters(FileSystem& file_system) {
  std::array<char, kSectorSize> buffer{};
  const size_t byte_count = file_system.open_file(kFileName)->read_at(0, buffer);
  file_system.sync_directory(".");
  if (byte_count == 0) return {};
  proto::ClusterCounterRecord record;
  if (!record.ParseFromArray(buffer.data(), static_cast<int>(byte_count)) ||
      record.checksum() != compute_checksum(record)) {
    spdlog::warn("ignoring the corrupt file {}", kFileName);
    file_system.remove_file(kFileName);
    return load_counters(file_system);
  }
  if (record.format_version() != kFormatVersion) {
    throw std::runtime_error(fmt::format("file {} has format version {}; expected {}", kFileName,
                                         record.format_version(), kFormatVersion));
  }
  return {
      .map_version = record.map_version(), .epoch = record.epoch(), .id_block = record.id_block()};
}

void save_counters(FileSystem& file_system, const ObservedCounters& counters) {
  proto::ClusterCounterRecord record;
  record.set_format_version(kFormatVersion);
  record.set_map_version(counters.map_version);
  record.set_epoch(counters.epoch);
  record.set_id_block(counters.id_block);
  record.set_checksum(compute_checksum(record));
  const std::unique_ptr<File> file = file_system.open_file(kFileName);
  file->write_at(0, record.SerializeAsString());
  file->sync_data();
}

}  // namespace tessera
