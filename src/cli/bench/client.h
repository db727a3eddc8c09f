#pragma once

#include <bitset>
#include <cstdint>
#include <future>
#include <optional>

#include "cli/bench/libpq_support.h"
#include "cli/bench/run_options.h"
#include "cli/bench/statistics.h"

namespace tessera::bench {

class Client;

enum class Outcome : uint8_t { kCommitted, kFailed, kUnknown };

struct FinishedTransaction {
  const Transaction& transaction;
  Outcome outcome;
  Clock::time_point start_time;
  int retry_count;
};

// A transaction that has yet to commit or fail.
struct PendingTransaction {
  Transaction transaction;
  // The latency counts from this time.
  Clock::time_point start_time;
  int retry_count = 0;
};

// The event loop that runs Clients. It must not call back into a Client from these methods.
class ClientOwner {
 public:
  virtual ~ClientOwner() = default;
  // As in Connector.
  virtual std::future<ConnectionHandle> start_connection(size_t endpoint_index) = 0;
  // Calls client.handle_socket while `descriptor` has one of the epoll `events`, until it is
  // closed.
  virtual void watch_socket(Client& client, int descriptor, uint32_t events) = 0;
  // Calls handle_timer on every client at `time`. That also happens several times per second.
  virtual void request_timer(Clock::time_point time) = 0;
  // `client` is connected and has no transaction.
  virtual void add_idle_client(Client& client) = 0;
  // Runs the next try on an idle client, as a connection pool would.
  virtual void reassign_transaction(const PendingTransaction& pending) = 0;
  virtual void record_transaction(const FinishedTransaction& finished) = 0;
  virtual void record_error(const StatementError& error) = 0;
  virtual void record_connection_failure(bool was_connected, const std::string& message) = 0;
};

// One non-blocking connection that runs one transaction at a time, with retries. After a
// connection failure it returns the transaction to its owner, and connects to the next endpoint.
class Client {
 public:
  Client(ClientOwner& owner, const RunOptions& options, const Scripts& scripts,
         size_t endpoint_index);

  void start_connecting();
  // Requires is_idle().
  void start_transaction(const PendingTransaction& pending);
  void handle_socket();
  void handle_timer(Clock::time_point now);
  // Closes the connection for good and ends its transaction.
  void close_client();

  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle; }
  [[nodiscard]] bool has_transaction() const { return transaction_.has_value(); }

 private:
  enum class State : uint8_t {
    kDisconnected,
    kConnecting,
    kIdle,
    kPreparing,
    kExecuting,
    kRollingBack,
    kDelayingRetry,
  };
  static constexpr size_t kMaxScriptLength = 16;

  void set_state(State state, Clock::duration timeout);
  void continue_connecting();
  void handle_connection_failure(const std::string& message);
  // Ends the transaction as unknown if it may have committed.
  void close_connection();
  // Starts the next try of the transaction, if there is one.
  void resume_work();
  void send_statement();
  // `send_status` is the result of a PQsend function.
  void await_reply(State state, int send_status);
  void flush_output();
  void read_results();
  void accept_result(PGresult* result);
  void handle_reply();
  void handle_error(const StatementError& error);
  void count_failed_try();
  void delay_retry();
  void finish_transaction(Outcome outcome);
  [[nodiscard]] const Statement& get_statement() const;
  [[nodiscard]] size_t get_statement_id() const;
  [[nodiscard]] bool is_last_statement() const;

  ClientOwner& owner_;
  const RunOptions& options_;
  const Scripts& scripts_;
  const bool uses_simple_protocol_;
  const bool uses_prepared_statements_;
  size_t endpoint_index_;
  std::future<ConnectionHandle> pending_connection_;
  ConnectionHandle connection_;
  State state_ = State::kDisconnected;
  Clock::time_point deadline_ = Clock::time_point::max();
  bool has_unsent_output_ = false;
  // The running statement has succeeded, whatever error follows.
  bool has_result_ = false;
  std::bitset<kTransactionTypeCount * kMaxScriptLength> prepared_statements_;

  std::optional<Transaction> transaction_;
  Clock::time_point start_time_;
  size_t statement_index_ = 0;
  int retry_count_ = 0;
  // The first error of the reply that is being read.
  std::optional<StatementError> error_;
};

}  // namespace tessera::bench
