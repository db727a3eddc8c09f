#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <mutex>
#include <random>
#include <vector>

#include "cli/bench/client.h"
#include "cli/bench/connector.h"

namespace tessera::bench {

struct RunSchedule {
  Clock::time_point start_time;
  // The end of the warm-up.
  Clock::time_point measurement_start_time;
  // No transaction starts after it.
  Clock::time_point end_time;
};

// The clients of one thread, and their epoll loop.
class ClientGroup final : private ClientOwner {
 public:
  // Takes every options.thread_count-th client, starting with `group_index`.
  ClientGroup(const RunOptions& options, const Workload& workload, Connector& connector,
              size_t group_index);
  ~ClientGroup() override;

  // Returns when all clients are connected. Throws std::runtime_error if one of them cannot be.
  void connect_clients();
  // Runs transactions until the schedule ends, and waits up to the timeout for the open ones.
  RunStatistics run_transactions(const RunSchedule& schedule);
  // Returns the statistics of all types since the previous call. Thread-safe.
  TransactionStatistics take_interval_statistics();

 private:
  std::future<ConnectionHandle> start_connection(size_t endpoint_index) override {
    return connector_.start_connection(endpoint_index);
  }
  void watch_socket(Client& client, int descriptor, uint32_t events) override;
  void request_timer(Clock::time_point time) override { timer_ = std::min(timer_, time); }
  void add_idle_client(Client& client) override;
  void reassign_transaction(const PendingTransaction& pending) override {
    reassigned_transactions_.push_back(pending);
  }
  void record_transaction(const FinishedTransaction& finished) override;
  void record_error(const StatementError& error) override;
  void record_connection_failure(bool was_connected, const std::string& message) override;

  // Handles the next socket events and timers, or returns at `deadline`.
  void poll_events(Clock::time_point deadline);
  // Starts the reassigned transactions, and then those that arrive by `time`, on idle clients.
  void start_due_transactions(Clock::time_point time);
  // Returns the scheduled start of the next transaction of a fixed-rate run, and advances it.
  Clock::time_point take_arrival_time();

  const RunOptions& options_;
  Connector& connector_;
  const int epoll_descriptor_;
  std::deque<Client> clients_;
  // In FIFO order, so that a low rate still uses all connections. Clients can have been
  // disconnected since they were added.
  std::deque<Client*> idle_clients_;
  absl::flat_hash_set<Client*> idle_client_set_;
  std::deque<PendingTransaction> reassigned_transactions_;
  Clock::time_point timer_;
  bool is_running_ = false;
  RunSchedule schedule_;

  std::mt19937_64 random_;
  std::unique_ptr<TransactionSource> source_;
  // This group's share of the offered rate.
  double offered_rate_ = 0;
  Clock::time_point next_arrival_time_;

  RunStatistics statistics_;
  std::mutex interval_mutex_;
  TransactionStatistics interval_statistics_;
};

}  // namespace tessera::bench
