#include "cli/page_retention.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

// glibc does not define MADV_COLLAPSE before version 2.37.
#include <linux/mman.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>
#include <vector>

#include "cli/allocator_values.h"
#include "cli/huge_pages.h"
#include "cli/memory_purger.h"
#include "runtime/background_throttle.h"
#include "runtime/page_retention_policy.h"

namespace tessera {
namespace {

constexpr Duration kRetentionPollInterval = 200ms;

// The arena for oversized allocations follows these, and always returns its pages at once.
void set_pages_retained(bool is_retained) {
  ssize_t decay_milliseconds =
      is_retained ? -1 : read_allocator_value<ssize_t>("opt.dirty_decay_ms");
  const auto arena_count = read_allocator_value<unsigned>("opt.narenas");
  for (unsigned index = 0; index < arena_count; ++index) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", index).c_str(), nullptr, nullptr,
            &decay_milliseconds, sizeof(decay_milliseconds));
    // The new decay time does not wake jemalloc's background thread.
    if (!is_retained)
      mallctl(fmt::format("arena.{}.purge", index).c_str(), nullptr, nullptr, nullptr, 0);
  }
}

// Returns the aligned ranges of kHugePageSize bytes in the anonymous mappings, followed by those of
// the code.
std::vector<void*> list_mergeable_blocks() {
  std::vector<void*> blocks;
  std::ifstream mappings("/proc/self/maps");
  uintptr_t start = 0;
  uintptr_t end = 0;
  char separator = 0;
  for (std::string attributes;
       std::getline(mappings >> std::hex >> start >> separator >> end, attributes);) {
    if (!attributes.starts_with(" rw-p 00000000 00:00 0") && !attributes.starts_with(" r-xp"))
      continue;
    for (uintptr_t index = (start + kHugePageSize - 1) / kHugePageSize; index < end / kHugePageSize;
         ++index)
      blocks.push_back(reinterpret_cast<void*>(index * kHugePageSize));  // NOLINT(*-int-to-ptr)
  }
  std::ranges::reverse(blocks);
  return blocks;
}

// MADV_COLLAPSE changes no contents, so it is harmless if the mapping has been replaced.
void merge_small_pages(void* block) {
  if (measure_resident_size(block) >= kHugePageSize / 4)
    madvise(block, kHugePageSize, MADV_COLLAPSE);
}

// A thread that uses a block waits while the kernel copies it, so the copies are spread out.
Task<> merge_blocks_until(EventLoop& loop, std::vector<void*>& blocks, TimePoint deadline) {
  for (; !blocks.empty() && loop.get_time() < deadline; blocks.pop_back()) {
    co_await loop.run_blocking(BlockingPool::kRead,
                               [block = blocks.back()] { merge_small_pages(block); });
    co_await loop.sleep_for(2ms);
  }
}

Task<> retain_pages_while_busy(EventLoop& loop, size_t max_resident_size) {
  bool is_retaining = false;
  std::vector<void*> unmerged_blocks;
  PageRetentionPolicy policy(loop.get_time(), max_resident_size);
  while (true) {
    const TimePoint start_time = loop.get_time();
    const Duration start_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    if (unmerged_blocks.empty()) co_await loop.sleep_for(kRetentionPollInterval);
    co_await merge_blocks_until(loop, unmerged_blocks, start_time + kRetentionPollInterval);
    const TimePoint now = loop.get_time();
    const std::chrono::duration<double> cpu_time =
        read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_time;
    policy.record_sample({.end_time = now,
                          .core_share = cpu_time / (now - start_time),
                          .resident_size = read_resident_size(),
                          .are_huge_pages_enabled = are_huge_pages_enabled()});
    if (is_retaining == policy.should_retain_pages()) continue;
    is_retaining = !is_retaining;
    co_await loop.run_blocking(BlockingPool::kRead, [&] {
      set_pages_retained(is_retaining);
      unmerged_blocks = is_retaining ? list_mergeable_blocks() : std::vector<void*>();
    });
    spdlog::debug("page retention is {}", is_retaining ? "on" : "off");
  }
}

}  // namespace

void start_page_retention(Runtime& runtime, size_t memory_size) {
  EventLoop& loop = runtime.get_monitor_loop();
  if (mallctl != nullptr) loop.spawn_task(retain_pages_while_busy(loop, memory_size / 4 * 3));
}

}  // namespace tessera
