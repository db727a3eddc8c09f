#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "pgwire/session.h"
#include "runtime/runtime.h"
#include "runtime/wait_queue.h"

namespace tessera {

// What the sessions of a FakeSessionFactory have done.
struct SessionCounters {
  std::atomic<int> open_count = 0;
  std::atomic<int> waiting_count = 0;
  std::atomic<int> failure_count = 0;
  std::atomic<int> streamed_row_count = 0;
};

// A Session whose statement text names a behavior. Any other text is returned as one row.
class FakeSession : public Session {
 public:
  static constexpr int kStreamedRowCount = 10'000;

  FakeSession(EventLoop& loop, SessionClient& client, SessionCounters& counters)
      : loop_(loop), client_(client), counters_(counters) {
    ++counters_.open_count;
  }
  Task<> select_database(std::string name) override {
    if (name == "other") throw SqlError(SqlState::kInvalidCatalogName, "no database {}", name);
    co_return;
  }
  ~FakeSession() override {
    loop_.cancel_timer(timer_id_);
    --counters_.open_count;
  }

  Task<> execute_query(std::string_view text) override {
    parameters_ = {std::string(text)};
    return run_statement(std::string(text), /*should_describe=*/true);
  }
  Task<> parse_statement(std::string_view /*name*/, std::string_view text,
                         std::span<const uint32_t> parameter_type_oids) override {
    statement_ = text;
    type_oids_.assign(parameter_type_oids.begin(), parameter_type_oids.end());
    co_return;
  }
  // The portal returns its parameters as one row.
  void bind_portal(const BindRequest& request) override {
    parameters_.assign(request.parameters.begin(), request.parameters.end());
    format_ = request.result_formats.empty() ? WireFormat::kText : request.result_formats[0];
  }
  void describe_statement(std::string_view /*name*/) override {
    client_.send_parameter_description(type_oids_);
    client_.send_no_data();
  }
  void describe_portal(std::string_view /*name*/) override {
    client_.send_row_description(std::vector<FieldDescription>(
        parameters_.size(), {.name = "value", .type_oid = 25, .format = format_}));
  }
  Task<> execute_portal(std::string_view /*name*/, uint32_t max_row_count,
                        bool is_followed_by_sync) override {
    if (max_row_count > 0) co_return client_.send_portal_suspended();
    if (statement_ == "peek")
      co_return client_.send_command_complete(is_followed_by_sync ? "1" : "0");
    co_await run_statement(statement_, /*should_describe=*/false);
  }
  void close_statement(std::string_view /*name*/) override {}
  void close_portal(std::string_view /*name*/) override {}
  Task<> synchronize_pipeline() override {
    if (std::exchange(statement_, "") == "fail at commit") {
      throw SqlError(SqlState::kSerializationFailure, "commit failed");
    }
    co_return;
  }
  void fail_transaction() override { ++counters_.failure_count; }
  BlockStatus enter_idle_state() override {
    if (!std::exchange(has_reported_settings_, true)) {
      client_.send_parameter_status("server_version", "15.0");
    }
    return BlockStatus::kIdle;
  }
  void cancel_statement() override { cancellation_.notify_all(); }

 private:
  Task<> run_statement(std::string text, bool should_describe) {
    if (text == "fail") {
      throw SqlError(SqlState::kDivisionByZero, "division by zero").with_detail("Detail.");
    }
    if (text == "throw") throw std::logic_error("unexpected exception");
    if (text == "wait") {
      ++counters_.waiting_count;
      co_await cancellation_.wait_for_notification(loop_);
      throw SqlError(SqlState::kQueryCanceled, "canceling statement due to user request");
    }
    if (text == "terminate") {
      loop_.cancel_timer(timer_id_);
      timer_id_ = loop_.start_timer(loop_.get_time() + 1s, [this] {
        client_.terminate_connection(SqlError(SqlState::kIdleInTransactionSessionTimeout, "idle"));
      });
    } else if (text == "notice") {
      client_.send_notice(NoticeSeverity::kWarning, SqlError(SqlState::kWarning, "warning"));
    } else if (text == "stream") {
      co_await stream_rows();
    } else if (text == "copy in") {
      client_.send_copy_in_response(WireFormat::kText, 1);
      copied_data_.clear();
      while (const auto data = co_await client_.read_copy_data()) copied_data_ += *data;
    } else if (text == "copy out") {
      client_.send_copy_out_response(WireFormat::kText, 1);
      client_.send_copy_data(copied_data_);
      client_.send_copy_done();
    } else {
      if (should_describe) describe_portal("");
      client_.send_data_row(std::vector<WireValue>(parameters_.begin(), parameters_.end()));
    }
    client_.send_command_complete("OK");
  }

  Task<> stream_rows() {
    const std::string value(1000, 'x');
    for (int index = 0; index < kStreamedRowCount; ++index) {
      client_.send_data_row(std::array{WireValue(value)});
      ++counters_.streamed_row_count;
      if (client_.is_output_full()) co_await client_.flush_output();
    }
  }

  EventLoop& loop_;
  SessionClient& client_;
  SessionCounters& counters_;
  WaitQueue cancellation_;
  std::string statement_;
  std::vector<uint32_t> type_oids_;
  std::vector<std::optional<std::string>> parameters_;
  WireFormat format_ = WireFormat::kText;
  std::string copied_data_;
  TimerId timer_id_ = 0;
  bool has_reported_settings_ = false;
};

class FakeSessionFactory : public SessionFactory {
 public:
  explicit FakeSessionFactory(Runtime& runtime) : runtime_(runtime) {}
  std::unique_ptr<Session> create_session(size_t loop_index, const SessionStartup& /*startup*/,
                                          SessionClient& client) override {
    return std::make_unique<FakeSession>(runtime_.get_loop(loop_index), client, counters);
  }

  SessionCounters counters;

 private:
  Runtime& runtime_;
};

}  // namespace tessera
