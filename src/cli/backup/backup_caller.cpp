#include "cli/backup/backup_caller.h"

#include <condition_variable>
#include <future>
#include <list>

#include "cli/backup/restore_session.h"
#include "coordinator/backup/backup_records.h"
#include "coordinator/coordinator.h"

namespace tessera::backup {
namespace {

using proto::BackupRequest;
using proto::BackupResponse;

constexpr Duration kLocalRetryDelay = 100ms;
// A base backup of an archive starts again after a longer outage of a shard.
constexpr Duration kMaxLocalRetryDuration = 10min;

// The event loop can still have it after the caller has stopped.
struct LocalCall {
  BackupRequest request;
  std::promise<BackupResponse> result{};
};

Task<> run_local_call(Coordinator& coordinator, size_t loop_index,
                      std::shared_ptr<LocalCall> call) {
  try {
    BackupResponse response;
    co_await coordinator.run_backup_request(loop_index, call->request, response);
    call->result.set_value(std::move(response));
  } catch (const SqlError&) {
    call->result.set_exception(std::current_exception());
  }
}

BackupResponse send_local_request(Runtime& runtime, Coordinator& coordinator,
                                  const BackupRequest& request, const std::stop_token& stop_token) {
  // One loop keeps the resolved timestamp and the samples of the clocks.
  const size_t loop_index =
      request.has_export_rows() ? request.export_rows().shard_id() % runtime.get_loop_count() : 0;
  EventLoop& loop = runtime.get_loop(loop_index);
  const auto call = std::make_shared<LocalCall>(LocalCall{request});
  std::future<BackupResponse> result = call->result.get_future();
  loop.post_callback([&loop, &coordinator, loop_index, call] {
    loop.spawn_task(run_local_call(coordinator, loop_index, call));
  });
  while (result.wait_for(kLocalRetryDelay) != std::future_status::ready) {
    if (stop_token.stop_requested()) throw StopRequest();
  }
  return result.get();
}

bool is_transient_error(const SqlError& error) {
  return error.sqlstate == SqlState::kOutOfMemory ||
         bench::StatementError{format_sqlstate(error.sqlstate), ""}.get_kind() !=
             bench::ErrorKind::kUnexpected;
}

// Opens a session for each concurrent call.
class SessionPool {
 public:
  BackupResponse send_request(const BackupRequest& request) {
    std::list<RestoreSession> used;
    if (const std::lock_guard lock(mutex_); !idle_sessions_.empty())
      used.splice(used.end(), idle_sessions_, idle_sessions_.begin());
    if (used.empty()) used.emplace_back("");
    BackupResponse response;
    used.front().run_with_retries(
        [&](SqlConnection& connection) { response = send_backup_request(connection, request); });
    const std::lock_guard lock(mutex_);
    idle_sessions_.splice(idle_sessions_.end(), used);
    return response;
  }

 private:
  std::mutex mutex_;
  std::list<RestoreSession> idle_sessions_;
};

}  // namespace

BackupCaller create_sql_caller() {
  // A wrong address or password is not retried.
  std::ignore = SqlConnection("");
  return std::bind_front(&SessionPool::send_request, std::make_shared<SessionPool>());
}

BackupCaller create_local_caller(Runtime& runtime, Coordinator& coordinator,
                                 std::stop_token stop_token) {
  return [&runtime, &coordinator, stop_token = std::move(stop_token)](const auto& request) {
    for (const auto deadline = std::chrono::steady_clock::now() + kMaxLocalRetryDuration;;) {
      if (stop_token.stop_requested()) throw StopRequest();
      try {
        return send_local_request(runtime, coordinator, request, stop_token);
      } catch (const SqlError& error) {
        if (!is_transient_error(error) || std::chrono::steady_clock::now() > deadline) throw;
      }
      sleep_unless_stopped(kLocalRetryDelay, stop_token);
    }
  };
}

BackupResponse send_backup_request(SqlConnection& connection, const BackupRequest& request) {
  try {
    return parse_backup_message<BackupResponse>(connection.fetch_binary_value(
        "SELECT tessera_backup_request($1)", request.SerializeAsString()));
  } catch (QueryError& error) {
    // Other statements release their memory in time.
    if (error.sqlstate == format_sqlstate(SqlState::kOutOfMemory))
      error.kind = bench::ErrorKind::kRetryable;
    if (error.sqlstate != format_sqlstate(SqlState::kUndefinedFunction)) throw;
    throw std::runtime_error(
        "the cluster runs an earlier release; use that release's program, or upgrade the cluster");
  }
}

BackupRequest make_request(BackupRequest::Empty* (BackupRequest::*open_operation)()) {
  BackupRequest request;
  (request.*open_operation)();
  return request;
}

void sleep_unless_stopped(std::chrono::nanoseconds duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  if (stop_token.stop_requested()) throw StopRequest();
}

}  // namespace tessera::backup
