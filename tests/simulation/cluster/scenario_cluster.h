#pragma once

#include <memory>
#include <string>
#include <vector>

#include "simulation/cluster/recovery_check.h"

namespace tessera {

// A cluster for directed scenarios, with the table accounts (id, balance, note). Ids 0 to 63 exist,
// with balance 0. Its constraint exclusive_balance makes increments take the exclusive lock.
class ScenarioCluster : public SimulatedCluster {
 public:
  struct Account {
    int id = 0;
    ShardId shard_id = 0;
    // The shard's placement when the cluster had started.
    SimulatedProcess* primary = nullptr;
    std::vector<SimulatedProcess*> followers;
  };
  // The first value of the result ("" without rows), or "error " and the SQLSTATE. It stays empty
  // while the query runs, and if its coordinator crashes.
  using Reply = std::shared_ptr<std::optional<std::string>>;

  explicit ScenarioCluster(const ClusterShape& cluster_shape = {}, uint64_t seed = 1);
  ScenarioCluster(const ScenarioCluster&) = delete;
  ScenarioCluster& operator=(const ScenarioCluster&) = delete;
  ~ScenarioCluster() { simulator.crash_all_processes(); }

  static Reply start_query(SqlClient& client, std::string text);
  // Returns "timeout" after kRecoveryTimeout.
  std::string wait_for_reply(const Reply& reply);
  std::string run_query(SqlClient& client, std::string text) {
    return wait_for_reply(start_query(client, std::move(text)));
  }
  // Runs the query in a new session of the last coordinator, and repeats it after 40001.
  std::string run_with_retries(const std::string& text);
  // Returns the first account whose primary differs from that of `account`.
  [[nodiscard]] const Account& find_remote_account(const Account& account) const;
  // Puts the clock of the first loop of `worker` ahead of its wall clock by `offset`, as a request
  // does whose timestamp the quorum has not seen.
  void raise_worker_clock(SimulatedProcess& worker, Duration offset);
  // Calls `action` inside the sender when a coordinator next sends a `Request`.
  template <typename Request>
  void intercept_request(std::function<void()> action) {
    tap.add_listener([action = std::move(action)](const TappedFrame& frame) mutable {
      if (action && frame.is_request<Request>() &&
          frame.source.get_name().starts_with("coordinator")) {
        std::exchange(action, nullptr)();
      }
    });
  }

  MessageTap tap;
  TrafficMonitor monitor;
  std::vector<Account> accounts;
};

// Return statements that add 1 to the balance and that read it.
std::string make_deposit(const ScenarioCluster::Account& account);
std::string make_balance_query(const ScenarioCluster::Account& account);

}  // namespace tessera
