#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "common/ids.h"
#include "replication/log/shard_append.h"
#include "simulation/cluster/message_tap.h"

namespace tessera {

// How often each rare path was taken, by name.
using PathCounts = std::map<std::string, size_t>;

// Infers from the RPC traffic which rare paths the nodes take and which snapshots they retain.
class TrafficMonitor {
 public:
  explicit TrafficMonitor(MessageTap& tap);

  [[nodiscard]] const PathCounts& get_path_counts() const { return path_counts_; }
  // Maps a node's name to the oldest snapshot in its latest heartbeat.
  [[nodiscard]] const std::map<std::string, Timestamp>& get_oldest_snapshots() const {
    return oldest_snapshots_;
  }

  // The shard and transaction of each COMMIT_PREPARED entry, in the order of first sending.
  [[nodiscard]] const std::vector<std::pair<ShardId, TransactionId>>& get_committed_ids() const {
    return committed_ids_;
  }

 private:
  std::vector<std::pair<ShardId, TransactionId>> committed_ids_;
  void inspect_frame(const TappedFrame& frame);
  void inspect_entry(ShardId shard_id, const LogEntryView& log_entry);

  PathCounts path_counts_;
  std::map<std::string, Timestamp> oldest_snapshots_;
  std::set<std::tuple<ShardId, Epoch, LogIndex>> inspected_entries_;
  // The epoch of each PREPARE entry whose outcome has not been seen.
  std::map<std::pair<ShardId, TransactionId>, Epoch> prepare_epochs_;
};

}  // namespace tessera
