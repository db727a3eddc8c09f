#pragma once

#include <set>

#include "simulation/cluster/sql_client.h"

namespace tessera {

// A logical replication client that keeps a copy of one table with REPLICA IDENTITY FULL. It checks
// each old row against the copy, and reconnects after errors and crashes of its coordinator.
class Subscriber {
 public:
  using Rows = std::multiset<std::vector<std::string>>;

  Subscriber(SimulatedCluster& cluster, std::string table_name)
      : cluster_(cluster), table_name_(std::move(table_name)) {}

  // Creates a publication and a slot, copies the table at the slot's snapshot, and starts to
  // stream. `client` belongs to the first coordinator.
  Task<> start_subscription(SqlClient& client);
  // Returns whether the copy becomes equal to the table, which must not change, within 10 s.
  Task<bool> wait_for_table(SqlClient& client);

  // As of the last streamed transaction.
  Rows rows;
  int transaction_count = 0;
  std::vector<std::string> violations;
  // Called after each transaction.
  std::function<void()> check_rows = [] {};
  // While it is set, the subscriber accepts no data.
  bool is_paused = false;
  // While it is set, the subscriber confirms each LSN plus 1, and reconnects after each commit.
  bool confirms_next_lsn = false;
  // While it is set, the subscriber reports keepalives as received, but confirms only commits.
  bool ignores_keepalives = false;
  std::vector<Timestamp> commit_timestamps;
  // Unless it is empty, the value of tessera.max_slot_lag with which the slot is created.
  std::string max_slot_lag;

 private:
  class Connection;

  void schedule_connection();
  Task<> stream_changes(SimulatedCluster::CoordinatorNode& node);

  SimulatedCluster& cluster_;
  const std::string table_name_;
  uint64_t confirmed_lsn_ = 0;
  bool is_connected_ = false;
};

}  // namespace tessera
