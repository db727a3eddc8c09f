#include "runtime/disk_space_wait.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <thread>

#include "runtime/disk_ballast.h"

namespace tessera {
namespace {

constexpr std::chrono::milliseconds kRetryInterval(100);
constexpr int kRetriesPerMessage = 600;

std::atomic<bool> is_wait_enabled = false;
std::atomic<int> retry_count = 0;
std::atomic<std::chrono::steady_clock::time_point> last_wait_time =
    std::chrono::steady_clock::time_point::min();

}  // namespace

void set_disk_space_wait_enabled(bool is_enabled) { is_wait_enabled = is_enabled; }

bool wait_for_disk_space(int error_number) {
  if ((error_number != ENOSPC && error_number != EDQUOT) || !is_wait_enabled) return false;
  last_wait_time = std::chrono::steady_clock::now();
  if (try_release_disk_ballast()) return true;
  if (retry_count++ % kRetriesPerMessage == 0) {
    spdlog::error("no space is left on the disk; a write waits until some is freed");
  }
  std::this_thread::sleep_for(kRetryInterval);
  return true;
}

bool has_recent_disk_space_wait() {
  return last_wait_time.load() > std::chrono::steady_clock::now() - std::chrono::seconds(1);
}

}  // namespace tessera
