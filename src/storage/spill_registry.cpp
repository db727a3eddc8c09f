#include "storage/spill_registry.h"

namespace tessera {

void SpillRegistry::add_spill(TableShard table) {
  const std::lock_guard lock(mutex_);
  spills_.emplace(table.shard_id, table.relation_id);
}

void SpillRegistry::remove_spill(TableShard table) {
  const std::lock_guard lock(mutex_);
  spills_.erase({table.shard_id, table.relation_id});
}

void SpillRegistry::remove_shard(ShardId shard_id) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(spills_, [shard_id](const auto& spill) { return spill.first == shard_id; });
}

void SpillRegistry::append_spills(std::vector<TableShard>& spills) {
  const std::lock_guard lock(mutex_);
  for (const auto& [shard_id, relation_id] : spills_) spills.push_back({relation_id, shard_id});
}

}  // namespace tessera
