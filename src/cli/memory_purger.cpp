#include "cli/memory_purger.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <fstream>

// Sanitizer builds do not link jemalloc.
#pragma weak mallctl

namespace tessera {
namespace {

// Pages are purged once less than this remains of the budget.
constexpr size_t kPurgeMargin = size_t{64} << 20;
// The shorter interval applies within twice that margin.
constexpr Duration kShortPollInterval = 20ms;
constexpr Duration kLongPollInterval = 200ms;

void purge_arenas() {
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
}

Task<> run_purger(EventLoop& loop, size_t memory_size) {
  while (true) {
    const size_t resident_size = read_resident_size();
    if (resident_size + kPurgeMargin > memory_size)
      co_await loop.run_blocking(BlockingPool::kRead, purge_arenas);
    co_await loop.sleep_for(resident_size + 2 * kPurgeMargin > memory_size ? kShortPollInterval
                                                                           : kLongPollInterval);
  }
}

}  // namespace

size_t read_resident_size() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

void start_memory_purger(Runtime& runtime, size_t memory_size) {
  EventLoop& loop = runtime.get_monitor_loop();
  if (mallctl != nullptr) loop.spawn_task(run_purger(loop, memory_size));
}

}  // namespace tessera
