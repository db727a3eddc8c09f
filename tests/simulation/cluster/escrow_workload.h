#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/faulted_workload.h"

namespace tessera {

// Transfers between a few accounts whose balances are close to the limits of a CHECK constraint.
// Transfer n also adds 10^n to the escrow column `digits` of its accounts, so each row that is read
// lists the transfers that it includes, and how many times.
class EscrowWorkload final : public FaultedWorkload {
 public:
  EscrowWorkload(SimulatedCluster& cluster, int account_count, bool has_large_rows)
      : FaultedWorkload(cluster, {SqlState::kCheckViolation}),
        account_count_(account_count),
        has_large_rows_(has_large_rows) {}

  Task<> create_table(SqlClient& client) const override;
  Task<std::vector<std::string>> check_final_state(SqlClient& client) override;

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

  Task<> run_operation(SqlClient& client) override;
  [[nodiscard]] int get_burst_length() const override { return has_large_rows_ ? 2 : 5; }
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

  int account_count_;
  bool has_large_rows_;
  std::deque<Transfer> transfers_;
  std::vector<Read> reads_;
};

}  // namespace tessera
