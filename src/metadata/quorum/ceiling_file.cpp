#include "metadata/quorum/ceiling_file.h"

#include <xxhash.h>

#include <array>
#include <bit>

namespace tessera {
namespace {

constexpr const char* kCeilingFileName = "quorum_ceiling";

// The whole file. It lies in one sector, so an overwrite is atomic.
struct CeilingFileContent {
  CeilingRecord record;
  uint64_t checksum = 0;
};
using CeilingFileBytes = std::array<char, sizeof(CeilingFileContent)>;
static_assert(std::endian::native == std::endian::little);

uint64_t compute_ceiling_checksum(const CeilingRecord& record) {
  return XXH64(&record, sizeof(record), 0);
}

}  // namespace

CeilingRecord read_ceiling_file(FileSystem& file_system) {
  CeilingFileBytes bytes{};
  if (file_system.open_file(kCeilingFileName)->read_at(0, bytes) != bytes.size()) return {};
  const auto content = std::bit_cast<CeilingFileContent>(bytes);
  if (content.checksum != compute_ceiling_checksum(content.record)) return {};
  return content.record;
}

void write_ceiling_file(FileSystem& file_system, const CeilingRecord& record,
                        bool syncs_directory) {
  const auto bytes =
      std::bit_cast<CeilingFileBytes>(CeilingFileContent{record, compute_ceiling_checksum(record)});
  const std::unique_ptr<File> file = file_system.open_file(kCeilingFileName);
  file->write_at(0, {bytes.data(), bytes.size()});
  file->sync_data();
  if (syncs_directory) file_system.sync_directory(".");
}

}  // namespace tessera
