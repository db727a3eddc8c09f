#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace tessera {

// Drives a Session as the protocol layer does, and records the replies as a transcript with one
// word per message, named by the protocol's type byte: T(names) D(values) C(tag) E(SQLSTATE)
// N(SQLSTATE) S(name=value) t(OIDs) d(data) Z(status), and n, s, I, G, H and c.
//
// Each method runs the simulation until its message has been processed.
class RecordingClient final : private SessionClient {
 public:
  RecordingClient(Simulator& simulator, SimulatedCluster::CoordinatorNode& node);

  void select_database(const std::string& name) {
    simulator_.run_task(loop_, session_->select_database(name));
  }
  // These three return the transcript since the last of them.
  std::string run_query(const std::string& text);
  std::string send_sync();
  std::string wait_for_query();
  // Sends Query without waiting for the result.
  void start_query(const std::string& text);
  [[nodiscard]] bool is_query_running() const { return is_query_running_; }

  void send_parse(const std::string& name, const std::string& text,
                  const std::vector<uint32_t>& type_oids = {});
  void send_bind(const std::string& portal, const std::string& statement,
                 const std::vector<WireValue>& parameters = {});
  void send_describe(const std::string& statement);
  void send_execute(const std::string& portal, uint32_t max_row_count = 0,
                    bool is_followed_by_sync = false);
  // Sends Parse, Bind and Execute for the unnamed statement.
  void send_statement(const std::string& text, bool is_followed_by_sync = false);
  void report_overload() {
    session_->report_overload({SqlState::kSerializationFailure, "overloaded"});
  }
  void cancel_statement() { session_->cancel_statement(); }

  // The CopyData messages for the next COPY FROM. The element "FAIL" stands for CopyFail.
  std::deque<std::string> copy_input;
  std::string transcript;
  std::unique_ptr<SqlError> last_error;

 private:
  Task<> open_session(Coordinator& coordinator);
  Task<> process_query(std::string text);
  // Runs `action` unless an error has occurred since the last Sync.
  void process_message(absl::FunctionRef<void()> action);
  void record_error(const SqlError& error);
  void record_message(std::string_view word);
  void record_ready_for_query();

  void send_parameter_description(std::span<const uint32_t> type_oids) override;
  void send_row_description(std::span<const FieldDescription> fields) override;
  void send_no_data() override { record_message("n"); }
  void send_data_row(std::span<const WireValue> values) override;
  void send_command_complete(std::string_view command_tag) override;
  void send_empty_query_response() override { record_message("I"); }
  void send_portal_suspended() override { record_message("s"); }
  void send_parameter_status(std::string_view name, std::string_view value) override;
  void send_notice(NoticeSeverity severity, const SqlError& notice) override;
  [[nodiscard]] bool is_output_full() const override { return false; }
  Task<> flush_output() override { co_return; }
  void send_copy_in_response(WireFormat /*format*/, size_t /*column_count*/) override {
    record_message("G");
  }
  Task<std::optional<std::string_view>> read_copy_data() override;
  void send_copy_out_response(WireFormat /*format*/, size_t /*column_count*/) override {
    record_message("H");
  }
  void send_copy_data(std::string_view data) override;
  void send_copy_done() override { record_message("c"); }
  void terminate_connection(const SqlError& error) override;

  Simulator& simulator_;
  EventLoop& loop_;
  std::unique_ptr<Session> session_;
  bool is_query_running_ = false;
  bool is_skipping_until_sync_ = false;
  std::string copy_data_;
};

}  // namespace tessera
