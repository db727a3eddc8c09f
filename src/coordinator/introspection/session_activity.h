#pragma once

#include <absl/functional/any_invocable.h>

#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "pgwire/session.h"

namespace tessera {

namespace proto {
class SessionActivityResponse;
class SessionActivityResponse_Session;  // NOLINT(readability-identifier-naming)
}  // namespace proto

struct LoopContext;
struct SessionContext;

// The result of pg_blocking_pids for all waiting sessions, which one statement fetches only once.
struct BlockerCache {
  // SessionTransaction::get_statement_number.
  uint64_t statement_number = 0;
  std::map<int32_t, std::vector<int32_t>> blocking_process_ids;
};

// What pg_stat_activity shows of one session. It is listed in its loop while it exists.
class SessionActivity {
 public:
  explicit SessionActivity(SessionContext& session);
  SessionActivity(const SessionActivity&) = delete;
  SessionActivity& operator=(const SessionActivity&) = delete;
  ~SessionActivity();

  // Keeps the start of `text`.
  void record_statement(std::string_view text);
  void record_error() { has_failed_ = true; }
  void record_recovery() { has_failed_ = false; }
  void record_transaction_end(bool is_committed);
  void record_idle_state(BlockStatus status);
  // A cursor or portal can continue to read `index_ids` until the transaction ends.
  void record_suspended_scans(std::span<const RelationId> index_ids);
  void describe_session(proto::SessionActivityResponse_Session& description) const;
  [[nodiscard]] SessionContext& get_session() const { return session_; }

  // Makes the session close its connection once its statement, if any, has been canceled.
  absl::AnyInvocable<void()> terminate_session;
  BlockerCache blocker_cache;

 private:
  [[nodiscard]] int64_t read_clock() const;

  SessionContext& session_;
  std::list<SessionActivity*>::iterator position_;
  std::string query_;
  // Empty while a statement runs.
  std::optional<BlockStatus> idle_status_ = BlockStatus::kIdle;
  // Whether the current transaction has had an error that no ROLLBACK TO has undone.
  bool has_failed_ = false;
  // These are timestamptz values.
  const int64_t start_time_ = read_clock();
  int64_t state_change_time_ = start_time_;
  std::optional<int64_t> transaction_start_time_;
  std::optional<int64_t> query_start_time_;
  // For the transaction with this AccessShareLocks::get_transaction_number.
  std::set<RelationId> suspended_index_ids_;
  uint64_t suspended_transaction_number_ = 0;
};

void register_activity_handler(LoopContext& loop);

// Returns the sessions that have a transaction id or a table lock, on the coordinators that answer.
Task<proto::SessionActivityResponse> fetch_locking_sessions(LoopContext& loop);

// Whether a coordinator that answers has the session `process_id`.
Task<bool> has_session(LoopContext& loop, int32_t process_id);
// Whether all coordinators that are alive confirm that they do not have it.
Task<bool> has_session_ended(LoopContext& loop, int32_t process_id);
// Whether the session `process_id`, on any coordinator, has `snapshot` as its shareable snapshot.
Task<bool> is_snapshot_in_use(LoopContext& loop, int32_t process_id, Timestamp snapshot);

// pg_cancel_backend and pg_terminate_backend. Returns false if no coordinator has the session.
Task<bool> signal_session(SessionContext& caller, int32_t process_id, bool is_termination);
// Throws 42501 unless `caller` may terminate every session of the database.
Task<> authorize_database_termination(SessionContext& caller, uint32_t database_oid);

}  // namespace tessera
