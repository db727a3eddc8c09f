#include "transaction/participant/access/replica_wait.h"

#include <vector>

namespace tessera {
namespace {

constexpr Duration kReplicaWaitTimeout = 1s;
constexpr Duration kReplicaPollInterval = 20ms;

}  // namespace

Task<> wait_for_all_replicas(RequestContext& context) {
  EventLoop& loop = context.environment.loop;
  const TimePoint deadline = loop.get_time() + kReplicaWaitTimeout;
  const auto get_replica = [&](const RequestTarget& target) -> const Replica& {
    context.check_target(target);
    // Only a stable target passes check_target after its primary has stopped.
    if (target.primary->is_stopped()) throw make_unavailable_error(target.primary->get_shard_id());
    return target.primary->get_replica();
  };
  std::vector<LogIndex> applied_indexes;
  for (const RequestTarget& target : context.get_targets())
    applied_indexes.push_back(get_replica(target).get_applied_index());
  for (size_t index = 0; index < applied_indexes.size(); ++index) {
    const RequestTarget& target = context.get_targets()[index];
    while (get_replica(target).get_replicated_index() < applied_indexes[index]) {
      if (loop.get_time() >= deadline) {
        throw SqlError(SqlState::kLockNotAvailable, "a replica of shard {} lacks entry {}",
                       target.primary->get_shard_id(), applied_indexes[index]);
      }
      co_await loop.sleep_for(kReplicaPollInterval);
    }
  }
}

}  // namespace tessera
