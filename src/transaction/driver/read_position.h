#pragma once

#include <string>
#include <vector>

#include "sql/executor/shard_dispatcher.h"
#include "transaction/driver/delivered_rows.h"
#include "transaction/driver/driver_context.h"

namespace tessera {

// The progress of a read of one worker event loop. After a failure, its shards are read
// again in order, at the same snapshot. If the new rows start with exactly the delivered ones, the
// rest of them completes the result.
class ReadPosition {
 public:
  // Protects `snapshot` from garbage collection.
  ReadPosition(DriverContext& context, Timestamp snapshot, std::vector<ShardInput> shards);
  ReadPosition(const ReadPosition&) = delete;
  ReadPosition& operator=(const ReadPosition&) = delete;
  ~ReadPosition();

  [[nodiscard]] Timestamp get_snapshot() const { return snapshot_; }
  [[nodiscard]] bool has_restarted() const { return has_restarted_; }
  // These two throw like DeliveredRows.
  void filter_batch(std::string& batch) { delivered_rows_.filter_batch(batch); }
  void restart_read() {
    delivered_rows_.restart_run();
    next_shard_index_ = 0;
    has_restarted_ = true;
  }
  // Returns the next consecutive shards with one primary, or none at the end. Throws 40001 if the
  // read ends before the delivered rows do.
  std::vector<ShardInput> take_next_shards();
  // The last `shard_count` shards have returned nothing, and must be taken again.
  void return_shards(size_t shard_count) { next_shard_index_ -= shard_count; }

 private:
  DriverContext& context_;
  const Timestamp snapshot_;
  const std::vector<ShardInput> shards_;
  size_t next_shard_index_ = shards_.size();
  bool has_restarted_ = false;
  DeliveredRows delivered_rows_;
};

}  // namespace tessera
