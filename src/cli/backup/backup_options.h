#pragma once

#include <chrono>
#include <filesystem>

namespace tessera::backup {

// A step that a failover interrupts is repeated.
inline constexpr int kMaxAttemptCount = 60;
inline constexpr std::chrono::milliseconds kRetryDelay{500};

struct BackupOptions {
  std::filesystem::path path;
  // The full backup on which an incremental one depends, or empty.
  std::filesystem::path base_path;
  size_t thread_count = 8;
};

}  // namespace tessera::backup
