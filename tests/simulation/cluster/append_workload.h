#pragma once

#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/history.h"
#include "simulation/cluster/sql_client.h"

namespace tessera {

// Clients that append unique elements to lists, read the lists, look up transactions, delete and
// insert rows and run DDL, in every way that takes another path through the commit and snapshot
// protocols.
class AppendWorkload {
 public:
  AppendWorkload(SimulatedCluster& cluster, int key_count)
      : cluster_(cluster),
        key_count_(key_count),
        history_{.decision_retention = cluster.shape.decision_retention} {}

  Task<> create_tables(SqlClient& client) const;
  // Starts clients on every coordinator, now and after each restart.
  void start_clients(int clients_per_coordinator);
  // Clients end after their current transaction.
  void stop_clients() { is_stopping_ = true; }
  [[nodiscard]] int get_running_client_count() const { return running_client_count_; }
  [[nodiscard]] const History& get_history() const { return history_; }
  [[nodiscard]] const std::map<std::string, size_t>& get_error_counts() const {
    return error_counts_;
  }
  // Waits for the verdict of every known id, locks every table, and checks the history.
  Task<std::vector<std::string>> check_final_state(SqlClient& client);

 private:
  Task<> run_client(SimulatedCluster::CoordinatorNode& node, size_t loop_index);
  Task<> run_operation(SqlClient& client);
  Task<> run_append(SqlClient& client);
  Task<> append_in_one_statement(SqlClient& client, int element);
  Task<> append_in_block(SqlClient& client, int element);
  Task<> insert_attachments(SqlClient& client, int element);
  Task<> run_guarded_increment(SqlClient& client);
  Task<> run_token_move(SqlClient& client);
  Task<> draw_sequence_values(SqlClient& client);
  Task<> check_tokens(SqlClient& client);
  Task<> run_read(SqlClient& client);
  Task<> run_lookup(SqlClient& client);
  Task<> run_schema_change(SqlClient& client);
  void record_verdict(int element, Duration start_time, std::string status);
  void check_error(const SqlError& error);

  int draw_below(int limit) {
    return static_cast<int>(cluster_.simulator.generate_random() % limit);
  }
  std::vector<int> draw_keys(int max_key_count);
  [[nodiscard]] Duration get_time() const { return cluster_.simulator.get_elapsed_time(); }

  SimulatedCluster& cluster_;
  int key_count_;
  History history_;
  // By SQLSTATE.
  std::map<std::string, size_t> error_counts_;
  std::set<int64_t> sequence_values_;
  bool is_stopping_ = false;
  int running_client_count_ = 0;
};

}  // namespace tessera
