#pragma once

#include <memory>

#include "sql/executor/execution_context.h"

namespace tessera {

// Like collect_global_entry_changes, for a request with `is_load`. Its changes take no locks, and
// are all insertions or all deletions, so they are forwarded in any order, without waiting for each
// request. All of them have been written when the result ends.
std::unique_ptr<ShardStream> load_global_entries(std::unique_ptr<ShardStream> stream,
                                                 ExecutionContext& context);

}  // namespace tessera
