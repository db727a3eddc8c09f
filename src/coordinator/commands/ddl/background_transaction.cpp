#include "coordinator/commands/ddl/background_transaction.h"

#include <spdlog/spdlog.h>

#include "pgwire/null_client.h"

namespace tessera {
namespace {

constexpr Duration kFirstRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 60s;

// Runs `work` as one transaction of an idle session. Returns its error, or null.
Task<std::unique_ptr<SqlError>> run_transaction(SessionContext& session, Task<> work) {
  std::unique_ptr<SqlError> failure;
  try {
    co_await work;
    if (session.transaction.has_started()) co_await session.transaction.commit_transaction();
  } catch (SqlError& error) {
    failure = std::make_unique<SqlError>(std::move(error));
    session.transaction.abort_transaction();
  }
  session.access_share_locks.release_locks();
  // After an error, the outcome can be unknown.
  if (session.catalog.has_changes()) co_await session.catalog.publish_changes();
  co_return failure;
}

}  // namespace

Task<> run_in_background(LoopContext& loop, uint32_t database_oid, std::string_view action,
                         std::function<Task<>(SessionContext&)> work) {
  // The caller can be a session's destructor, which has yet to release its locks.
  co_await loop.event_loop.yield_thread();
  NullClient client;
  for (Duration interval = kFirstRetryInterval;;
       interval = std::min(2 * interval, kMaxRetryInterval)) {
    {
      SessionContext session(loop, {}, client);
      session.catalog.select_database(database_oid, "");
      const std::unique_ptr<SqlError> failure = co_await run_transaction(session, work(session));
      if (!failure) co_return;
      spdlog::info("will try again to {}: {}", action, failure->message);
    }
    co_await loop.event_loop.sleep_for(interval);
  }
}

}  // namespace tessera
