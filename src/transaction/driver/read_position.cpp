#include "transaction/driver/read_position.h"

namespace tessera {

ReadPosition::ReadPosition(DriverContext& context, Timestamp snapshot,
                           std::vector<ShardInput> shards)
    : context_(context), snapshot_(snapshot), shards_(std::move(shards)) {
  // A later abandonment can invalidate only the snapshots that have been used.
  context.snapshot_validity.try_use_snapshot(context.cluster_view.get_map(), snapshot);
  context.snapshots.insert(snapshot);
}

ReadPosition::~ReadPosition() { context_.snapshots.erase(context_.snapshots.find(snapshot_)); }

std::vector<ShardInput> ReadPosition::take_next_shards() {
  ClusterView& view = context_.cluster_view;
  std::vector<ShardInput> shards;
  for (; next_shard_index_ < shards_.size(); ++next_shard_index_) {
    const ShardInput& shard = shards_[next_shard_index_];
    if (!shards.empty() &&
        &view.get_primary_peer(shard.shard_id) != &view.get_primary_peer(shards.front().shard_id))
      break;
    shards.push_back(shard);
  }
  if (!shards.empty()) {
    context_.snapshot_validity.check_snapshot(view.get_map(), snapshot_);
  } else {
    delivered_rows_.check_end_of_run();
  }
  return shards;
}

}  // namespace tessera
