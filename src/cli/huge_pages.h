#pragma once

namespace tessera {

// Selects whether this process's heap uses transparent huge pages from now on. They save a tenth of
// a busy node's CPU time, and add tens of MiB to an idle node (journal/cpu-per-transaction.md).
void set_huge_pages_enabled(bool is_enabled);

}  // namespace tessera
