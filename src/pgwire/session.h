#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/speculative_lock_error.h"
#include "common/sql_error.h"
#include "runtime/event_loop.h"
#include "runtime/socket_address.h"
#include "runtime/task.h"

namespace tessera {

class OutputGate;

enum class WireFormat : uint8_t { kText = 0, kBinary = 1 };
// The values are the status bytes of ReadyForQuery.
enum class BlockStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };
// In the order in which client_min_messages suppresses them. It never suppresses kInfo.
enum class NoticeSeverity : uint8_t { kDebug, kLog, kNotice, kWarning, kInfo };

// A parameter or result value in its wire format. An empty optional is NULL.
using WireValue = std::optional<std::string_view>;

inline SqlError make_idle_timeout_error() {
  return {SqlState::kIdleInTransactionSessionTimeout,
          "terminating connection due to idle-in-transaction timeout"};
}

// One field of RowDescription.
struct FieldDescription {
  std::string_view name;
  uint32_t table_oid = 0;
  int16_t column_number = 0;
  uint32_t type_oid = 0;
  int16_t type_size = -1;
  int32_t type_modifier = -1;
  WireFormat format = WireFormat::kText;
};

// The client's side of a Session, implemented by the protocol layer. Each send_ method appends one
// message to the output buffer and never throws. The protocol layer decides when to write that
// buffer, and itself sends ParseComplete, BindComplete, CloseComplete, ErrorResponse and
// ReadyForQuery.
class SessionClient {
 public:
  virtual ~SessionClient() = default;

  virtual void send_parameter_description(std::span<const uint32_t> type_oids) = 0;
  virtual void send_row_description(std::span<const FieldDescription> fields) = 0;
  virtual void send_no_data() = 0;
  virtual void send_data_row(std::span<const WireValue> values) = 0;
  virtual void send_command_complete(std::string_view command_tag) = 0;
  virtual void send_empty_query_response() = 0;
  virtual void send_portal_suspended() = 0;
  virtual void send_parameter_status(std::string_view name, std::string_view value) = 0;
  virtual void send_notice(NoticeSeverity severity, const SqlError& notice) = 0;
  // Call it only between cycles.
  virtual void send_notification(int32_t /*process_id*/, std::string_view /*channel*/,
                                 std::string_view /*payload*/) {}

  // Backpressure: between batches of rows, the session awaits flush_output if is_output_full.
  [[nodiscard]] virtual bool is_output_full() const = 0;
  // Writes the output buffer. Throws SqlError 08006 if the connection has closed.
  virtual Task<> flush_output() = 0;
  // The same, but returns false instead of waiting beyond `deadline` or while has_input is true.
  virtual Task<bool> try_flush_output(TimePoint /*deadline*/) {
    co_await flush_output();
    co_return true;
  }
  // A cycle is a Query, or the messages up to a Sync. Returns true if all of the current one has
  // arrived and none of its output has been written, so that it can run again. Until release_cycle,
  // the output then stays in the buffer, and flush_output throws make_rerun_error.
  virtual bool try_hold_cycle() { return false; }
  virtual void release_cycle() {}

  virtual void send_copy_in_response(WireFormat format, size_t column_count) = 0;
  // Flushes the output and returns the payload of the next CopyData, valid until the next call, or
  // nothing at CopyDone. Skips Flush and Sync. Throws SqlError: 57014 at CopyFail, 08P01 at any
  // other message, 08006 if the connection has closed. If the session throws during COPY, the
  // protocol layer discards the remaining CopyData, CopyDone and CopyFail messages.
  virtual Task<std::optional<std::string_view>> read_copy_data() = 0;
  virtual void send_copy_out_response(WireFormat format, size_t column_count) = 0;
  virtual void send_copy_data(std::string_view data) = 0;
  virtual void send_copy_done() = 0;
  virtual void send_copy_both_response() {}
  // Whether the client has sent a part of another message.
  [[nodiscard]] virtual bool has_input() const { return false; }
  // Counts the reads of the connection that have returned bytes. It is 0 without a connection.
  [[nodiscard]] virtual uint64_t get_read_count() const { return 0; }

  // Returns true if no output is written while `gate` is closed. A null `gate` removes it, and
  // discards the output that it withholds.
  virtual bool set_output_gate(OutputGate* /*gate*/) { return false; }

  // While `error` is not null, flush_output and read_copy_data throw it instead of waiting for the
  // client, also if they are waiting already. It must stay valid until the next call.
  virtual void set_interruption(const SqlError* /*error*/) {}
  // Unless `timeout` is 0, the connection ends once the protocol layer has waited that long for the
  // client to send or accept a byte.
  virtual void set_stall_timeout(Duration /*timeout*/) {}

  // Sends `error` as FATAL and closes the connection. Called while no statement is running;
  // it must not destroy the session before it returns.
  virtual void terminate_connection(const SqlError& error) = 0;
};

// The contents of a Bind message. The session checks the counts against the statement.
struct BindRequest {
  std::string_view portal_name;
  std::string_view statement_name;
  // Each list of formats has no element (all text), one (for all values), or one per value.
  std::span<const WireFormat> parameter_formats;
  std::span<const WireValue> parameters;
  std::span<const WireFormat> result_formats;
};

// A Bind of the unnamed portal, and its Execute, that the session has yet to get.
struct PipelinedStatement {
  BindRequest bind;
  bool has_row_limit = false;
};

// The SQL state of one connection, driven by the protocol layer on one event loop.
//
// One method runs at a time, except for cancel_statement. Arguments must stay valid until the
// method or its task ends; for COPY FROM STDIN, only until the first read_copy_data. The session
// validates the encoding of statement texts and parameters.
//
// Methods report errors by throwing SqlError. The caller then calls fail_transaction, sends
// ErrorResponse and, in the extended protocol, discards messages until Sync. In errors and notices
// that leave a session, SqlError::position counts characters, as the protocol requires.
//
// Destruction aborts the open transaction. No method may be running then, unless the event loop has
// stopped: if the connection closes during a call, use cancel_statement and await the call.
class Session {
 public:
  virtual ~Session() = default;

  // Call it first, and send its error as FATAL: 3D000 if there is no such database.
  virtual Task<> select_database(std::string /*name*/) { co_return; }

  // Query: runs all statements of `text`, and ends an implicit transaction.
  virtual Task<> execute_query(std::string_view text) = 0;

  // Parse. An element of `parameter_type_oids` is 0 if the type is to be inferred.
  virtual Task<> parse_statement(std::string_view name, std::string_view text,
                                 std::span<const uint32_t> parameter_type_oids) = 0;
  virtual void bind_portal(const BindRequest& request) = 0;
  // Whether Bind must compile the prepared statement `name` again.
  [[nodiscard]] virtual bool is_statement_evicted(std::string_view /*name*/) const { return false; }
  // Replaces bind_portal for a large message or an evicted statement.
  virtual Task<> bind_large_portal(BindRequest request) { co_return bind_portal(request); }
  // Charges the `byte_count` bytes of the current message to the node's budget, or throws 53200.
  virtual void set_message_size(size_t /*byte_count*/) {}
  // Sends ParameterDescription, then RowDescription or NoData.
  virtual void describe_statement(std::string_view name) = 0;
  // Sends RowDescription or NoData.
  virtual void describe_portal(std::string_view name) = 0;
  // Execute. A `max_row_count` of 0 means no limit. `is_followed_by_sync` says that the next
  // message, already received, is Sync, which lets an implicit transaction commit within the
  // statement's last request. The caller still calls synchronize_pipeline for that Sync.
  virtual Task<> execute_portal(std::string_view name, uint32_t max_row_count,
                                bool is_followed_by_sync) = 0;
  // These two can precede an Execute of the unnamed portal. If can_start_group is true, start_group
  // may run that portal together with some of `next_statements`. Unless there is an error, the
  // session must then get exactly their messages, and any Describe of their portals.
  virtual bool can_start_group(bool /*has_row_limit*/) { return false; }
  virtual Task<> start_group(std::span<const PipelinedStatement> /*next_statements*/) { co_return; }
  virtual void close_statement(std::string_view name) = 0;
  virtual void close_portal(std::string_view name) = 0;
  // Parse and Bind defer their snapshots. Call this before the client can get their responses,
  // other than at Sync.
  virtual Task<> acquire_deferred_snapshots() { co_return; }
  // Whether only the portal `name` has a deferred snapshot, and its Execute waits for nothing that
  // Bind does not wait for in PostgreSQL. That Execute can then precede an earlier Flush.
  virtual bool can_execute_before_flush(std::string_view /*name*/) { return false; }
  // Sync: commits an implicit transaction. If it throws, no messages are discarded.
  virtual Task<> synchronize_pipeline() = 0;

  // The next transaction has timed out in the admission queue. Its first statement that uses a
  // table throws `error`. Drivers and pools assume that others, such as BEGIN and RESET, cannot
  // fail.
  virtual void report_overload(const SqlError& error) { throw SqlError(error); }
  // Precedes fail_transaction in a held cycle. If it returns true, the session has its state from
  // before the cycle. The caller then discards `error` and the output, and runs the cycle again.
  virtual bool try_undo_cycle(const SqlError& /*error*/) { return false; }
  // Precedes that run, which must not find the locks of the undone one. Throws if it is canceled.
  virtual Task<> wait_before_rerun() { co_return; }
  // Whether `error` is the reason for which the session must end.
  [[nodiscard]] virtual bool is_termination(const SqlError& /*error*/) const { return false; }
  // Aborts the open transaction; a transaction block enters the failed state. Call it for every
  // ErrorResponse, also for the protocol layer's own errors.
  virtual void fail_transaction() = 0;
  // Follows fail_transaction. Returns when other sessions can have the locks that it has released,
  // or after a short timeout. Never throws.
  virtual Task<> wait_for_releases() { co_return; }
  // Call it directly before each ReadyForQuery, the first one too, which gets the result. Sends
  // ParameterStatus for the settings that the client does not know yet, and starts
  // idle_in_transaction_session_timeout.
  virtual BlockStatus enter_idle_state() = 0;
  // Makes the running statement, if any, fail with 57014 unless it commits first.
  virtual void cancel_statement() = 0;
  // The server is about to stop. Ends a statement that would never finish by itself.
  virtual void prepare_shutdown() {}
};

struct SessionStartup {
  // The result of pg_backend_pid(), as in BackendKeyData.
  int32_t process_id = 0;
  // All name-value pairs of StartupMessage in their order, with "user", "database" and "options",
  // and without protocol extensions ("_pq_.").
  std::vector<std::pair<std::string, std::string>> parameters;
  SocketAddress client_address{};
  SocketAddress server_address{};
  // The server runs the session for "user", who need not be allowed to log in.
  bool is_background = false;
};

// Creates the sessions of authenticated clients.
class SessionFactory {
 public:
  virtual ~SessionFactory() = default;
  // Must be called on event loop `loop_index`. `client` must outlive the result. Throws SqlError,
  // to be sent as FATAL: 57P03 while the node is starting, or the error of an invalid setting.
  virtual std::unique_ptr<Session> create_session(size_t loop_index, const SessionStartup& startup,
                                                  SessionClient& client) = 0;
};

}  // namespace tessera
