#include "cli/huge_pages.h"

#include <sys/prctl.h>
#include <sys/resource.h>

// jemalloc reads its options from this symbol. It marks all of its memory for huge pages, which has
// no effect while the process has disabled them. A thread returns freed pages within a second, so
// that they do not count against a worker's memory budget, and event loops do not wait for that.
extern "C" const char* const malloc_conf =
    "thp:always,metadata_thp:auto,dirty_decay_ms:1000,background_thread:true,max_background_"
    "threads:1";

namespace tessera {
namespace {

constexpr int64_t kMinResidentKib = 64 << 10;
constexpr Duration kPollInterval = 250ms;

}  // namespace

void set_huge_pages_enabled(bool is_enabled) {
  prctl(PR_SET_THP_DISABLE, is_enabled ? 0 : 1, 0, 0, 0);
}

Task<> enable_huge_pages_after_growth(EventLoop& loop) {
  for (rusage usage{}; usage.ru_maxrss < kMinResidentKib; getrusage(RUSAGE_SELF, &usage)) {
    co_await loop.sleep_for(kPollInterval);
  }
  set_huge_pages_enabled(true);
}

}  // namespace tessera
