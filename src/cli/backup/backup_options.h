#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "coordinator/backup/backup_messages.pb.h"

namespace tessera::backup {

// A step that a failover interrupts is repeated.
inline constexpr int kMaxAttemptCount = 60;
inline constexpr std::chrono::milliseconds kRetryDelay{500};

struct BackupOptions {
  proto::BackupLocation location;
  // The URL of the full backup on which an incremental one depends, or empty.
  std::string base_url{};
  size_t thread_count = 8;
  // For the restore of an archive: a wall time, in nanoseconds since 1970.
  std::optional<uint64_t> target_time{};
};

}  // namespace tessera::backup
