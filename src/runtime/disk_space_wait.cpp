#include "runtime/disk_space_wait.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <thread>

namespace tessera {
namespace {

constexpr std::chrono::milliseconds kRetryInterval(100);
constexpr int kRetriesPerMessage = 600;

std::atomic<bool> is_wait_enabled = false;
std::atomic<int> retry_count = 0;

}  // namespace

void set_disk_space_wait_enabled(bool is_enabled) { is_wait_enabled = is_enabled; }

bool wait_for_disk_space(int error_number) {
  if ((error_number != ENOSPC && error_number != EDQUOT) || !is_wait_enabled) return false;
  if (retry_count++ % kRetriesPerMessage == 0) {
    spdlog::error("no space is left on the disk; a write waits until some is freed");
  }
  std::this_thread::sleep_for(kRetryInterval);
  return true;
}

}  // namespace tessera
