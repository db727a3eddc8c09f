#include "cli/huge_pages.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <utility>

#include "cli/allocator_values.h"

// Sanitizer builds do not link jemalloc.
#pragma weak mallocx
#pragma weak dallocx

// jemalloc reads its options from this symbol. It marks all of its memory for huge pages, which has
// no effect while the process has disabled them. A thread returns freed pages within a second, so
// that they do not count against a worker's memory budget, and event loops do not wait for that.
// Without the last option, a small allocation would not use a large free extent, such as the
// reserve.
const char* malloc_conf =
    "thp:always,metadata_thp:auto,dirty_decay_ms:1000,background_thread:true,"
    "max_background_threads:1,lg_extent_max_active_fit:16";

namespace tessera {
namespace {

constexpr Duration kIdlePollInterval = 100ms;
constexpr Duration kBusyPollInterval = 10ms;
// A loop that allocates less between two polls is idle.
constexpr uint64_t kMinBusyByteCount = 256 << 10;
constexpr size_t kPageSize = 4096;
constexpr size_t kReservedBlockCount = 4;
// jemalloc returns a free extent of this size to the kernel at once. The reserve would reach its
// default of 8 MiB.
constexpr size_t kMinImmediatelyPurgedSize = 64 << 20;

// jemalloc reuses freed pages before it maps others, so the reserve is simply freed memory.
void fill_reserve(unsigned arena_index) {
  size_t min_purged_size = kMinImmediatelyPurgedSize;
  mallctl(fmt::format("arena.{}.oversize_threshold", arena_index).c_str(), nullptr, nullptr,
          &min_purged_size, sizeof(min_purged_size));
  const int flags = MALLOCX_ARENA(arena_index) | MALLOCX_TCACHE_NONE | MALLOCX_ALIGN(kPageSize);
  for (size_t round = 0; round < kReservedBlockCount; ++round) {
    std::array<void*, kReservedBlockCount> resident_blocks{};
    void* new_block = nullptr;
    for (void*& block : resident_blocks) {
      block = mallocx(kHugePageSize, flags);
      if (block == nullptr || measure_resident_size(block) == kHugePageSize) continue;
      std::swap(block, new_block);
      break;
    }
    // The loop can use these during the page faults.
    for (void* block : resident_blocks) {
      if (block != nullptr) dallocx(block, MALLOCX_TCACHE_NONE);
    }
    if (new_block == nullptr) return;
    for (size_t offset = 0; offset < kHugePageSize; offset += kPageSize)
      static_cast<volatile char*>(new_block)[offset] = 0;
    dallocx(new_block, MALLOCX_TCACHE_NONE);
  }
}

Task<> use_huge_pages(EventLoop& loop, size_t min_resident_size) {
  for (rusage usage{}; std::cmp_less(usage.ru_maxrss, min_resident_size >> 10);
       getrusage(RUSAGE_SELF, &usage)) {
    co_await loop.sleep_for(kIdlePollInterval);
  }
  set_huge_pages_enabled(true);
  if (mallctl == nullptr) co_return;
  bool is_busy = false;
  for (uint64_t last_byte_count = 0;;) {
    co_await loop.sleep_for(is_busy ? kBusyPollInterval : kIdlePollInterval);
    // Both values change when the loop moves to another thread.
    const auto byte_count = read_allocator_value<uint64_t>("thread.allocated");
    const auto arena_index = read_allocator_value<unsigned>("thread.arena");
    is_busy = byte_count - std::exchange(last_byte_count, byte_count) >= kMinBusyByteCount;
    if (is_busy)
      co_await loop.run_blocking(BlockingPool::kRead, [arena_index] { fill_reserve(arena_index); });
  }
}

}  // namespace

size_t measure_resident_size(void* block) {
  std::array<unsigned char, kHugePageSize / kPageSize> states{};
  if (mincore(block, kHugePageSize, states.data()) != 0) return kHugePageSize;
  return kPageSize *
         std::ranges::count_if(states, [](unsigned char state) { return (state & 1) != 0; });
}

void set_huge_pages_enabled(bool is_enabled) {
  prctl(PR_SET_THP_DISABLE, is_enabled ? 0 : 1, 0, 0, 0);
}

bool are_huge_pages_enabled() {
  // MADV_COLLAPSE ignores the host's setting.
  static const bool kIsDisabledOnHost = [] {
    std::string modes;
    std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), modes);
    return modes.find("[never]") != std::string::npos;
  }();
  return !kIsDisabledOnHost && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 0;
}

void start_using_huge_pages(Runtime& runtime, size_t min_resident_size) {
  for (size_t index = 0; index < runtime.get_loop_count(); ++index) {
    EventLoop& loop = runtime.get_loop(index);
    loop.spawn_task(use_huge_pages(loop, min_resident_size));
  }
}

}  // namespace tessera
