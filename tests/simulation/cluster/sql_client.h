#pragma once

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
  explicit SqlClient(SimulatedCluster::CoordinatorNode& node, size_t loop_index = 0)
      : node_(node), loop_index_(loop_index) {}

  // Runs a simple query, after waiting for the coordinator to start. Throws SqlError.
  Task<TextRows> execute_query(std::string text);
  // Returns the first column of the only row.
  Task<std::string> query_value(std::string text);
  // Repeats the query after 40001, 40P01 and 08007.
  Task<TextRows> execute_with_retries(std::string text);
  void cancel_statement() { session_->cancel_statement(); }
  // Models a client that stops reading after the first row.
  void set_output_full(bool is_full) { is_output_full_ = is_full; }
  EventLoop& get_loop() { return node_.process.get_loop(loop_index_); }

 private:
  Task<> open_session();

  void send_data_row(std::span<const WireValue> values) override;
  void send_parameter_description(std::span<const uint32_t> /*type_oids*/) override {}
  void send_row_description(std::span<const FieldDescription> /*fields*/) override {}
  void send_no_data() override {}
  void send_command_complete(std::string_view /*command_tag*/) override {}
  void send_empty_query_response() override {}
  void send_portal_suspended() override {}
  void send_parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  void send_notice(NoticeSeverity /*severity*/, const SqlError& /*notice*/) override {}
  [[nodiscard]] bool is_output_full() const override { return is_output_full_ && !rows_.empty(); }
  Task<> flush_output() override {
    while (is_output_full()) co_await get_loop().sleep_for(10ms);
  }
  void send_copy_in_response(WireFormat /*format*/, size_t /*column_count*/) override {}
  Task<std::optional<std::string_view>> read_copy_data() override { co_return std::nullopt; }
  void send_copy_out_response(WireFormat /*format*/, size_t /*column_count*/) override {}
  void send_copy_data(std::string_view /*data*/) override {}
  void send_copy_done() override {}
  void terminate_connection(const SqlError& /*error*/) override {}

  SimulatedCluster::CoordinatorNode& node_;
  size_t loop_index_;
  std::unique_ptr<Session> session_;
  TextRows rows_;
  bool is_output_full_ = false;
};

// Returns a new client, which is destroyed when its coordinator crashes.
SqlClient& open_client(SimulatedCluster& cluster, size_t coordinator_index = 0);

}  // namespace tessera
