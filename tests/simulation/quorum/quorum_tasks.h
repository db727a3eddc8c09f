#pragma once

#include "metadata/quorum/quorum_client.h"
#include "runtime/task.h"

namespace tessera {

// The waits of a QuorumClient as tasks, for Simulator::run_task.
inline Task<std::optional<QuorumValues>> await_bound(QuorumClient& client, RoundNumber round_number,
                                                     TimePoint deadline) {
  co_return co_await client.wait_for_bound(round_number, deadline);
}

inline Task<bool> await_stability(QuorumClient& client, QuorumValues values, TimePoint deadline) {
  co_return co_await client.wait_until_stable(values, deadline);
}

}  // namespace tessera
