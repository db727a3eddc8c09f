#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/sql_error.h"
#include "runtime/event_loop.h"

struct pg_conn;
struct pg_result;

namespace tessera {

// Throws 42601 unless libpq can parse `text`. The error quotes no part of it.
void validate_connection_string(const std::string& text);

// A libpq connection that never blocks the event loop. Its text formats lose nothing, and its
// search_path is empty. The methods throw SqlError, with the publisher's SQLSTATE or 08006.
class PublisherConnection {
 public:
  // NULL is an empty string.
  using Rows = std::vector<std::vector<std::string>>;

  // Each wait calls `check_cancellation` regularly, and ends with its exception.
  PublisherConnection(EventLoop& loop, std::function<void()> check_cancellation);

  Task<> open_connection(std::string connection_string, std::string application_name,
                         bool is_replication);
  [[nodiscard]] int32_t get_process_id() const;
  // As in server_version_num.
  [[nodiscard]] int get_server_version() const;

  // Returns the rows of the last statement, or returns once a COPY or a stream has started.
  Task<Rows> run_query(std::string text);
  // Returns the next CopyData, which is valid until the next call, or nothing if none has arrived.
  // An empty one ends the data: call finish_command then.
  std::optional<std::string_view> take_copy_data();
  Task<Rows> finish_command();
  // Reads more input. Returns false if there was none within a short timeout.
  Task<bool> wait_for_input();
  // Drops `data` if earlier output is still unsent.
  void offer_copy_data(std::string_view data);

 private:
  [[nodiscard]] SqlError make_error(const pg_result* result = nullptr) const;
  Task<bool> wait_for_socket(bool includes_writable);

  EventLoop& loop_;
  const std::function<void()> check_cancellation_;
  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::unique_ptr<char, void (*)(void*)> copy_data_;
};

}  // namespace tessera
