#pragma once

#include <map>
#include <string_view>

#include "common/ids.h"
#include "runtime/task.h"
#include "types/value.h"

// pg_locks, tessera_lock_waits and pg_blocking_pids, which join the workers' lock tables with the
// coordinators' sessions.
namespace tessera {

struct LoopContext;
struct SessionContext;

// pg_blocking_pids. A transaction without a session has the process id 0.
Task<Value> find_blocking_process_ids(SessionContext& caller, int32_t process_id);

// Returns pg_locks.locktype for each transaction that waits on a worker that responds promptly.
Task<std::map<TransactionId, std::string_view>> fetch_wait_events(LoopContext& loop);

}  // namespace tessera
