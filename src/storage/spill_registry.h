#pragma once

#include <absl/container/btree_set.h>

#include <mutex>
#include <utility>
#include <vector>

#include "storage/mvcc_store.h"

namespace tessera {

// The spills that one MvccStore has written since its process started, and has not dropped. Their
// merges will write their rows again, which no primary can refuse. Thread-safe.
class SpillRegistry {
 public:
  // These two ignore a table that is no spill.
  void record_write(TableShard table) {
    if (is_spill(table)) add_spill(table);
  }
  void remove_spill(TableShard table);
  void remove_shard(ShardId shard_id);
  void append_spills(std::vector<TableShard>& spills);

 private:
  // See make_spill_id.
  static bool is_spill(TableShard table) { return table.relation_id >> 63 != 0; }
  void add_spill(TableShard table);

  std::mutex mutex_;
  absl::btree_set<std::pair<ShardId, RelationId>> spills_;
};

}  // namespace tessera
