#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <string>
#include <vector>

#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {

inline constexpr std::string_view kSchemaLossRefusal = "would lose schema changes";
inline constexpr std::string_view kLostTableError = "error 55000";

// The workers in `lost` fail for good, and `lagging` has missed their last commits. So shard 0
// loses commits, and the shards with a replica on `other` lose none. If `lagging` and `other` are
// swapped, shard 0 loses none.
class SchemaLossFixture : public LostMember {
 protected:
  explicit SchemaLossFixture(Duration decision_retention = 24h)
      : LostMember(
            {.worker_count = 4, .shard_count = 32, .decision_retention = decision_retention}) {
    assign_roles(/*shard_id=*/0);
  }

  // Makes `lagging` a follower of the shard, and `lost` its other replicas.
  void assign_roles(ShardId shard_id) {
    const auto read_column = [&](std::string_view column) {
      return run_with_retries(
          fmt::format("SELECT {} FROM tessera_shards WHERE shard_id = {}", column, shard_id));
    };
    const std::string names = read_column("replica_workers");
    const std::string primary_name = read_column("primary_worker");
    lagging = nullptr;
    lost.clear();
    for (WorkerNode& worker : workers) {
      if (names.find(worker.process.get_name()) == std::string::npos) {
        other = &worker;
      } else if (lagging == nullptr && worker.process.get_name() != primary_name) {
        lagging = &worker;
      } else {
        lost.push_back(&worker);
      }
    }
  }

  void stop_lagging_worker() {
    simulator.run_for(5s);
    lagging->process.crash_process();
    simulator.run_for(3s);
  }
  void lose_workers() {
    for (WorkerNode* worker : lost) worker->process.crash_process();
    lagging->process.restart_process();
    simulator.run_for(3s);
  }
  // Returns the first refusal, or an empty string.
  std::string abandon_lost_workers() {
    for (WorkerNode* worker : lost) {
      if (std::string error = abandon_worker(*worker); !error.empty()) return error;
    }
    return "";
  }
  void force_abandonments() {
    for (WorkerNode* worker : lost)
      ASSERT_EQ(abandon_worker(*worker, /*accepts_table_loss=*/true), "");
  }
  // Returns the number and a hash of the table's rows, or an error.
  std::string read_table_digest(const std::string& name) {
    return run_with_retries(fmt::format(
        "SELECT count(*) || ' ' || coalesce(md5(string_agg(r::text, ',' ORDER BY r::text)), '') "
        "FROM {} r",
        name));
  }

  WorkerNode* lagging = nullptr;
  WorkerNode* other = nullptr;
  std::vector<WorkerNode*> lost;
};

}  // namespace tessera
