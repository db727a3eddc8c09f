#include "simulation/session/recording_client.h"

#include <fmt/format.h>

#include "common/check.h"

namespace tessera {

RecordingClient::RecordingClient(Simulator& simulator, SimulatedCluster::CoordinatorNode& node)
    : simulator_(simulator), loop_(node.process.get_loop(0)) {
  simulator.run_task(loop_, open_session(*node.role));
  session_->enter_idle_state();
  transcript.clear();
}

Task<> RecordingClient::open_session(Coordinator& coordinator) {
  while (true) {
    try {
      session_ = coordinator.create_session(0, {.process_id = 7}, *this);
      co_return;
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kCannotConnectNow) throw;
    }
    co_await loop_.sleep_for(10ms);
  }
}

std::string RecordingClient::run_query(const std::string& text) {
  start_query(text);
  return wait_for_query();
}

void RecordingClient::start_query(const std::string& text) {
  is_query_running_ = true;
  loop_.spawn_task(process_query(text));
}

std::string RecordingClient::wait_for_query() {
  TESSERA_CHECK(simulator_.run_until([this] { return !is_query_running_; }),
                "the query did not end; transcript: {}", transcript);
  return std::exchange(transcript, "");
}

Task<> RecordingClient::process_query(std::string text) {
  try {
    co_await session_->execute_query(text);
  } catch (const SqlError& error) {
    record_error(error);
  }
  record_ready_for_query();
  is_query_running_ = false;
}

std::string RecordingClient::send_sync() {
  is_skipping_until_sync_ = false;
  process_message([&] { simulator_.run_task(loop_, session_->synchronize_pipeline()); });
  record_ready_for_query();
  return std::exchange(transcript, "");
}

void RecordingClient::send_parse(const std::string& name, const std::string& text,
                                 const std::vector<uint32_t>& type_oids) {
  process_message(
      [&] { simulator_.run_task(loop_, session_->parse_statement(name, text, type_oids)); });
}

void RecordingClient::send_bind(const std::string& portal, const std::string& statement,
                                const std::vector<WireValue>& parameters) {
  process_message([&] {
    session_->bind_portal(
        {.portal_name = portal, .statement_name = statement, .parameters = parameters});
  });
}

void RecordingClient::send_describe(const std::string& statement) {
  process_message([&] { session_->describe_statement(statement); });
}

void RecordingClient::send_execute(const std::string& portal, uint32_t max_row_count,
                                   bool is_followed_by_sync) {
  process_message([&] {
    simulator_.run_task(loop_,
                        session_->execute_portal(portal, max_row_count, is_followed_by_sync));
  });
}

void RecordingClient::send_statement(const std::string& text, bool is_followed_by_sync) {
  send_parse("", text);
  send_bind("", "");
  send_execute("", 0, is_followed_by_sync);
}

void RecordingClient::process_message(absl::FunctionRef<void()> action) {
  if (is_skipping_until_sync_) return;
  try {
    action();
  } catch (const SqlError& error) {
    record_error(error);
    is_skipping_until_sync_ = true;
  }
}

void RecordingClient::record_error(const SqlError& error) {
  session_->fail_transaction();
  last_error = std::make_unique<SqlError>(error);
  record_message(fmt::format("E({})", format_sqlstate(error.sqlstate)));
}

void RecordingClient::record_message(std::string_view word) {
  if (!transcript.empty()) transcript += ' ';
  transcript += word;
}

void RecordingClient::record_ready_for_query() {
  is_skipping_until_sync_ = false;
  record_message(fmt::format("Z({})", static_cast<char>(session_->enter_idle_state())));
}

void RecordingClient::send_parameter_description(std::span<const uint32_t> type_oids) {
  record_message(fmt::format("t({})", fmt::join(type_oids, ",")));
}

void RecordingClient::send_row_description(std::span<const FieldDescription> fields) {
  std::vector<std::string_view> names;
  for (const FieldDescription& field : fields) names.push_back(field.name);
  record_message(fmt::format("T({})", fmt::join(names, ",")));
}

void RecordingClient::send_data_row(std::span<const WireValue> values) {
  std::vector<std::string_view> texts;
  for (const WireValue& value : values) texts.push_back(value.value_or("NULL"));
  record_message(fmt::format("D({})", fmt::join(texts, ",")));
}

void RecordingClient::send_command_complete(std::string_view command_tag) {
  record_message(fmt::format("C({})", command_tag));
}

void RecordingClient::send_parameter_status(std::string_view name, std::string_view value) {
  record_message(fmt::format("S({}={})", name, value));
}

void RecordingClient::send_notice(NoticeSeverity /*severity*/, const SqlError& notice) {
  record_message(fmt::format("N({})", format_sqlstate(notice.sqlstate)));
}

Task<std::optional<std::string_view>> RecordingClient::read_copy_data() {
  if (copy_input.empty()) co_return std::nullopt;
  copy_data_ = std::move(copy_input.front());
  copy_input.pop_front();
  if (copy_data_ == "FAIL") throw SqlError(SqlState::kQueryCanceled, "COPY from stdin failed");
  co_return copy_data_;
}

void RecordingClient::send_copy_data(std::string_view data) {
  record_message(fmt::format("d({})", data));
}

void RecordingClient::terminate_connection(const SqlError& error) {
  record_message(fmt::format("FATAL({})", format_sqlstate(error.sqlstate)));
}

}  // namespace tessera
