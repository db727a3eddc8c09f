#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/sql_client.h"
#include "simulation/cluster/traffic_monitor.h"

namespace tessera {

// Transfers between a few accounts whose balances are close to the limits of a CHECK constraint.
// Transfer n also adds 10^n to the escrow column `digits` of its accounts, so each row that is read
// lists the transfers that it includes, and how many times.
class EscrowWorkload {
 public:
  EscrowWorkload(SimulatedCluster& cluster, int account_count, bool has_large_rows)
      : cluster_(cluster), account_count_(account_count), has_large_rows_(has_large_rows) {}

  Task<> create_table(SqlClient& client) const;
  void start_clients(int clients_per_coordinator);
  void stop_clients() { is_stopping_ = true; }
  // Returns all violations. The clients must have ended.
  Task<std::vector<std::string>> check_final_state(SqlClient& client);

  [[nodiscard]] int get_running_client_count() const { return running_client_count_; }
  [[nodiscard]] PathCounts& get_path_counts() { return path_counts_; }

 private:
  struct Transfer {
    // By account. They add up to 0.
    std::map<int, int> amounts;
    bool is_aborted = false;
    Duration acknowledgement_time = Duration::max();
  };
  struct Read {
    Duration start_time{};
    // The included transfers, by account.
    std::map<int, std::set<int>> transfers;
  };

  Task<> run_client(SimulatedCluster::CoordinatorNode& node, size_t loop_index);
  Task<> run_operation(SqlClient& client);
  Task<> run_transfer(SqlClient& client);
  Task<> transfer_in_one_statement(SqlClient& client, int number);
  // Returns false if it rolled back.
  Task<bool> transfer_in_block(SqlClient& client, int number);
  Task<> change_account(SqlClient& client, int number, int account, int amount);
  Task<> run_read(SqlClient& client);
  // Checks each row of (id, balance, digits) by itself, and adds it to `read`.
  void add_rows(const TextRows& rows, Read& read);
  void check_read(const Read& read, const Read& final_read);
  void check_read_order();
  int draw_below(int limit) {
    return static_cast<int>(cluster_.simulator.generate_random() % limit);
  }
  [[nodiscard]] Duration get_time() const { return cluster_.simulator.get_elapsed_time(); }

  SimulatedCluster& cluster_;
  int account_count_;
  bool has_large_rows_;
  bool is_stopping_ = false;
  int running_client_count_ = 0;
  std::deque<Transfer> transfers_;
  std::vector<Read> reads_;
  std::vector<std::string> violations_;
  PathCounts path_counts_;
};

}  // namespace tessera
