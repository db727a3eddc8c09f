#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "pgwire/output_gate.h"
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

// Stays closed until `open_time`. A wait fails after kTimeout.
class FakeGate final : public OutputGate {
 public:
  static constexpr Duration kTimeout = 200ms;

  explicit FakeGate(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] bool is_open() const override { return loop_.get_time() >= open_time; }
  Task<> wait_until_open() override {
    co_await loop_.sleep_for(std::min(open_time - loop_.get_time(), kTimeout));
    if (!is_open()) throw SqlError(SqlState::kSerializationFailure, "the gate is closed");
  }
  void record_discarded_output() override { open_time = TimePoint::min(); }

  TimePoint open_time = TimePoint::min();

 private:
  EventLoop& loop_;
};

// A Session whose statement text names a behavior. Any other text is returned as one row.
class FakeSession : public Session {
 public:
  static constexpr int kStreamedRowCount = 10'000;

  FakeSession(EventLoop& loop, SessionClient& client, SessionCounters& counters)
      : loop_(loop), client_(client), counters_(counters) {
    ++counters_.open_count;
    client_.set_output_gate(&gate_);
  }
  Task<> select_database(std::string name) override {
    if (name == "other") throw SqlError(SqlState::kInvalidCatalogName, "no database {}", name);
    co_return;
  }
  ~FakeSession() override {
    loop_.cancel_timer(timer_id_);
    client_.set_output_gate(nullptr);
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
    // "1:fail" closes the gate for 100 ms, and then runs "fail".
    if (text.size() > 2 && text[1] == ':') {
      gate_.open_time = loop_.get_time() + (text[0] - '0') * 100ms;
      text.erase(0, 2);
    }
    if (text == "notice and wait") {
      client_.send_notice(NoticeSeverity::kWarning, SqlError(SqlState::kWarning, "warning"));
      text = "wait";
    }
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
  FakeGate gate_{loop_};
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
