#pragma once

#include <cstdint>

#include "common/ids.h"
#include "runtime/file_system.h"

namespace tessera {

struct CeilingRecord {
  // 0 if the file is missing or damaged.
  uint64_t disk_id = 0;
  // No member with this data directory has answered a round with a higher value.
  Timestamp ceiling = 0;
};

// Both functions block, and throw std::system_error.
CeilingRecord read_ceiling_file(FileSystem& file_system);
// Returns once `record` is durable. With `syncs_directory`, the file's name is durable too.
void write_ceiling_file(FileSystem& file_system, const CeilingRecord& record, bool syncs_directory);

}  // namespace tessera
