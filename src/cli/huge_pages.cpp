#include "cli/huge_pages.h"

#include <sys/prctl.h>

// jemalloc reads its options from this symbol. It marks all of its memory for huge pages, which has
// no effect while the process has disabled them.
extern "C" const char* const malloc_conf = "thp:always,metadata_thp:auto";

namespace tessera {

void set_huge_pages_enabled(bool is_enabled) {
  prctl(PR_SET_THP_DISABLE, is_enabled ? 0 : 1, 0, 0, 0);
}

}  // namespace tessera
