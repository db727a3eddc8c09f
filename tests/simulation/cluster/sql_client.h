#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace tessera {

// Rows in text format; NULL is an empty string.
using TextRows = std::vector<std::vector<std::string>>;

// A client that runs inside a coordinator's process, and so ends when it crashes.
class SqlClient final : private SessionClient {
 public:
  struct BoundStatement {
    std::string text;
    std::vector<std::string> parameters;
  };
  struct StatementResult {
    std::string command_tag;
    TextRows rows;
  };

  explicit SqlClient(SimulatedCluster::CoordinatorNode& node, size_t loop_index = 0)
      : node_(node), loop_index_(loop_index) {}

  // Runs a simple query, after waiting for the coordinator to start. Throws SqlError.
  Task<TextRows> execute_query(std::string text);
  // Returns the first column of the only row.
  Task<std::string> query_value(std::string text);
  // Repeats the query after 40001, 40P01 and 08007.
  Task<TextRows> execute_with_retries(std::string text);
  // Runs `statements` in the extended protocol, followed by one Sync. The session prepares each
  // text once. `is_sync_buffered` says that the Sync arrives with the last Execute. Throws
  // SqlError.
  Task<> execute_pipeline(std::vector<BoundStatement> statements, bool is_sync_buffered);
  // Returns the result of each completed statement of the last query or pipeline.
  [[nodiscard]] const std::vector<StatementResult>& get_results() const { return results_; }
  [[nodiscard]] int get_rerun_count() const { return rerun_count_; }
  // Starts the wait for the next request, during which notifications arrive.
  void enter_idle_state() { session_->enter_idle_state(); }
  [[nodiscard]] const std::vector<std::string>& get_notification_payloads() const {
    return notification_payloads_;
  }
  [[nodiscard]] bool is_terminated() const { return is_terminated_; }
  // Disconnects. The next query opens a new session.
  void close_session();
  void cancel_statement() { session_->cancel_statement(); }
  // Models a client that reads no more than the first row until `duration` has passed.
  void block_output_for(Duration duration) {
    output_resume_time_ = get_loop().get_time() + duration;
  }
  [[nodiscard]] const std::string& get_coordinator_name() const { return node_.process.get_name(); }
  [[nodiscard]] EventLoop& get_loop() const { return node_.process.get_loop(loop_index_); }

 private:
  // Opens the session if necessary, and discards the previous results.
  Task<> begin_request();
  // Handles an error of the request as the protocol layer does: runs it again, or rethrows.
  Task<> run_request(std::function<Task<>()> start_request);
  Task<> send_pipeline(std::vector<BoundStatement> statements, bool is_sync_buffered);
  // Returns the name of the prepared statement.
  Task<std::string> prepare_statement(std::string text);
  // Like the protocol layer, shows the session the statements up to the next Parse.
  Task<> start_group(std::span<const BoundStatement> next_statements);

  void send_data_row(std::span<const WireValue> values) override;
  void send_parameter_description(std::span<const uint32_t> /*type_oids*/) override {}
  void send_row_description(std::span<const FieldDescription> /*fields*/) override {}
  void send_no_data() override {}
  void send_command_complete(std::string_view command_tag) override;
  void send_empty_query_response() override {}
  void send_portal_suspended() override {}
  void send_parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  void send_notice(NoticeSeverity /*severity*/, const SqlError& /*notice*/) override {}
  [[nodiscard]] bool is_output_full() const override {
    return !rows_.empty() && get_loop().get_time() < output_resume_time_;
  }
  Task<> flush_output() override;
  bool try_hold_cycle() override {
    return is_cycle_buffered_ && get_loop().get_time() >= output_resume_time_;
  }
  [[nodiscard]] uint64_t get_read_count() const override { return read_count_; }
  bool set_output_gate(OutputGate* gate) override {
    gate_ = gate;
    return true;
  }
  void set_interruption(const SqlError* error) override { interruption_ = error; }
  void send_copy_in_response(WireFormat /*format*/, size_t /*column_count*/) override {}
  Task<std::optional<std::string_view>> read_copy_data() override { co_return std::nullopt; }
  void send_copy_out_response(WireFormat /*format*/, size_t /*column_count*/) override {}
  void send_copy_data(std::string_view /*data*/) override {}
  void send_copy_done() override {}
  void send_notification(int32_t /*process_id*/, std::string_view /*channel*/,
                         std::string_view payload) override {
    notification_payloads_.emplace_back(payload);
  }
  void terminate_connection(const SqlError& /*error*/) override { is_terminated_ = true; }

  SimulatedCluster::CoordinatorNode& node_;
  size_t loop_index_;
  // By statement text.
  std::map<std::string, std::string> statement_names_;
  std::vector<StatementResult> results_;
  // Of the running statement.
  TextRows rows_;
  TimePoint output_resume_time_ = TimePoint::min();
  bool is_cycle_buffered_ = false;
  int rerun_count_ = 0;
  std::vector<std::string> notification_payloads_;
  bool is_terminated_ = false;
  uint64_t read_count_ = 0;
  OutputGate* gate_ = nullptr;
  const SqlError* interruption_ = nullptr;
  std::unique_ptr<Session> session_;
};

// Returns a new client, which is destroyed when its coordinator crashes.
SqlClient& open_client(SimulatedCluster& cluster, size_t coordinator_index = 0);

}  // namespace tessera
