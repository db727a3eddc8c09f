#include "changes/shard_resolution.h"

namespace tessera {

Timestamp resolve_shard(ShardParticipant& primary, Timestamp limit) {
  ShardEnvironment& environment = primary.get_environment();
  // The clock keeps this primary's later commits above `limit`, and the lease its successors'.
  environment.clock.observe_timestamp(limit);
  if (!primary.has_shared_lease(limit) && !primary.has_lease(limit)) return 0;
  Timestamp resolved = limit;
  if (environment.undecided_counts[primary.get_shard_id()] > 0) {
    for (const auto& [id, transaction] : primary.get_locks().get_transactions()) {
      if (transaction->commit.is_undecided())
        resolved = std::min(resolved, transaction->commit.get_timestamp() - 1);
    }
  }
  for (const auto& [id, spill] : primary.get_spills().get_spills()) {
    if (spill.is_committed() && !spill.relations.empty())
      resolved = std::min(resolved, spill.commit_timestamp - 1);
  }
  return resolved;
}

proto::ResolvedTimestampResponse resolve_shards(ShardSet& shards,
                                                const proto::ResolvedTimestampRequest& request) {
  HybridClock& clock = shards.get_environment().clock;
  clock.observe_timestamp(request.max_timestamp());
  proto::ResolvedTimestampResponse response;
  response.set_clock(clock.generate_timestamp());
  for (const ShardId shard_id : request.shard_ids()) {
    const auto primary = shards.find_primary(shard_id);
    response.add_timestamps(primary ? resolve_shard(*primary, request.max_timestamp()) : 0);
  }
  return response;
}

}  // namespace tessera
