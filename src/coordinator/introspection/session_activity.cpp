#include "coordinator/introspection/session_activity.h"

#include <re2/re2.h>

#include "coordinator/commands/roles/revocation_blockers.h"
#include "coordinator/introspection/monitoring/lock_views.h"
#include "coordinator/introspection/session_activity.pb.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/schema/locks/queued_lock_request.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/normalization.h"
#include "types/time_zone.h"
#include "types/utf8.h"

#include "common/metrics.h"

namespace tessera {
namespace {

using Request = proto::SessionActivityRequest;
using Response = proto::SessionActivityResponse;

// As with PostgreSQL's default track_activity_query_size.
constexpr size_t kMaxQuerySize = 1023;
constexpr Duration kActivityTimeout = 2s;

Task<> add_sessions(RpcPeer& peer, const Request& request, Response& merged) {
  merged.MergeFrom((co_await peer.call_method<Response>(request, kActivityTimeout)).response);
}

Task<> confirm_session_absence(RpcPeer& peer, const Request& request, bool& is_absent) {
  const auto result = co_await peer.call_method<Response>(request, kActivityTimeout);
  if (result.error || !result.response.sessions().empty()) is_absent = false;
}

// Omits the sessions of coordinators that do not answer.
Task<Response> fetch_sessions(LoopContext& loop, Request request) {
  Response merged;
  co_await call_coordinators(loop.rpc_node, loop.cluster_view,
                             [&](RpcPeer& peer) { return add_sessions(peer, request, merged); });
  co_return merged;
}

Task<> write_sessions(SessionContext& caller, SystemRows& rows) {
  const RoleRights rights = co_await caller.access.load_rights();
  const Response response = co_await fetch_sessions(caller.loop, {});
  const auto can_wait = [](const Response::Session& session) {
    return session.state() == "active" && !session.transaction_ids().empty();
  };
  std::map<TransactionId, std::string_view> wait_events;
  if (std::ranges::any_of(response.sessions(), can_wait))
    wait_events = co_await fetch_wait_events(caller.loop);
  for (const Response::Session& session : response.sessions()) {
    rows.add_row({{"datid", session.database_oid()},
                  {"datname", session.database_name()},
                  {"pid", session.process_id()},
                  {"usesysid", session.role_oid()},
                  {"usename", session.role_name()},
                  {"application_name", session.application_name()},
                  {"query", "<insufficient privilege>"}});
    if (!rights.has_rights_of(session.role_oid()) && !rights.has_rights_of(kReadAllStatsRoleOid))
      continue;
    rows.set_fields({{"backend_start", session.start_time()},
                     {"state_change", session.state_change_time()},
                     {"state", session.state()},
                     {"query", session.query()},
                     {"backend_type", "client backend"}});
    if (session.has_queue_wait_microseconds())
      rows.set_fields({{"wait_event_type", "Lock"}, {"wait_event", "relation"}});
    for (const TransactionId id : session.transaction_ids()) {
      if (const auto event = wait_events.find(id); event != wait_events.end())
        rows.set_fields({{"wait_event_type", "Lock"}, {"wait_event", event->second}});
    }
    if (session.has_transaction_start_time()) {
      rows.set_fields({{"xact_start", session.transaction_start_time()}});
    }
    if (session.has_query_start_time())
      rows.set_fields({{"query_start", session.query_start_time()}});
  }
}

Task<> authorize_signal(SessionContext& caller, uint32_t target_role_oid) {
  const RoleRights rights = co_await caller.access.load_rights();
  if (rights.is_superuser()) co_return;
  if ((co_await caller.access.load_rights(target_role_oid)).is_superuser())
    rights.require_superuser("signal a superuser's session");
  if (rights.has_rights_of(target_role_oid) || rights.has_rights_of(kSignalBackendRoleOid))
    co_return;
  throw SqlError(SqlState::kInsufficientPrivilege,
                 "must be a member of the session's role or of pg_signal_backend");
}

// It can contain the password of a publisher.
bool can_have_connection_string(std::string_view query) {
  static const RE2 kPattern(R"((?is)\bsubscription\b.*\bconnection)");
  return RE2::PartialMatch({query.data(), query.size()}, kPattern);
}

prometheus::Gauge& get_session_gauge() { return get_gauge("sessions", "Open SQL sessions."); }

// The times are timestamptz values.
void record_transaction(LoopContext& loop, int64_t start_time, int64_t end_time, bool has_failed) {
  thread_local prometheus::Histogram& histogram = get_duration_histogram(
      "transaction_duration_seconds",
      "Time from a transaction's first statement until the session is idle again.");
  const int64_t microseconds = std::max<int64_t>(end_time - start_time, 0);
  histogram.Observe(static_cast<double>(microseconds) / 1e6);
  loop.transaction_history.record_transaction(end_time / 1'000'000, microseconds, has_failed);
}

}  // namespace

SessionActivity::SessionActivity(SessionContext& session)
    : session_(session),
      position_(session.loop.sessions.insert(session.loop.sessions.end(), this)) {
  if (session.process_id != 0) get_session_gauge().Increment();
}

SessionActivity::~SessionActivity() {
  session_.loop.sessions.erase(position_);
  if (session_.process_id != 0) get_session_gauge().Decrement();
}

int64_t SessionActivity::read_clock() const {
  return convert_unix_nanoseconds_to_timestamp(
      static_cast<int64_t>(session_.loop.event_loop.get_wall_time()));
}

void SessionActivity::record_statement(std::string_view text) {
  size_t size = std::min(text.size(), kMaxQuerySize);
  while (size < text.size() && is_continuation_byte(text[size])) --size;
  query_.assign(text.substr(0, size));
  idle_status_.reset();
  query_start_time_ = state_change_time_ = session_.transaction.get_statement_timestamp();
  if (!transaction_start_time_) transaction_start_time_ = query_start_time_;
}

void SessionActivity::record_transaction_end(bool is_committed) {
  using enum UsageCounters::Event;
  if (!transaction_start_time_) return;
  session_.loop.statement_recorder.get_usage().record_event(session_.catalog.get_database_oid(),
                                                            is_committed ? kCommit : kRollback);
}

void SessionActivity::record_idle_state(BlockStatus status) {
  idle_status_ = status;
  state_change_time_ = read_clock();
  if (status == BlockStatus::kIdle && transaction_start_time_) {
    record_transaction(session_.loop, *transaction_start_time_, state_change_time_, has_failed_);
    transaction_start_time_.reset();
  }
  has_failed_ = status == BlockStatus::kFailed;
}

void SessionActivity::record_suspended_scans(std::span<const RelationId> index_ids) {
  const uint64_t number = session_.access_share_locks.get_transaction_number();
  if (std::exchange(suspended_transaction_number_, number) != number) suspended_index_ids_.clear();
  suspended_index_ids_.insert(index_ids.begin(), index_ids.end());
}

void SessionActivity::describe_session(Response::Session& description) const {
  description.set_process_id(session_.process_id);
  const RoleIdentity& role = session_.settings.get_login_role();
  description.set_role_oid(role.oid);
  description.set_role_name(role.name);
  for (const uint32_t oid : list_changed_owners(session_)) description.add_changed_owner_oids(oid);
  description.set_database_oid(session_.catalog.get_database_oid());
  description.set_database_name(session_.catalog.get_database_name());
  description.set_application_name(session_.settings.get_setting("application_name"));
  description.set_state(!idle_status_                          ? "active"
                        : idle_status_ == BlockStatus::kIdle   ? "idle"
                        : idle_status_ == BlockStatus::kFailed ? "idle in transaction (aborted)"
                                                               : "idle in transaction");
  description.set_query(can_have_connection_string(query_) ? normalize_statement(query_).text
                                                           : query_);
  description.set_snapshot(
      session_.transaction.get_distributed_transaction().get_shareable_snapshot());
  for (const TransactionId id :
       session_.transaction.get_distributed_transaction().list_transaction_ids()) {
    description.add_transaction_ids(id);
  }
  for (size_t index = 0; index < session_.access_share_locks.get_lock_count(); ++index)
    description.add_locked_table_oids(session_.access_share_locks.get_table_oid(index));
  if (suspended_transaction_number_ == session_.access_share_locks.get_transaction_number()) {
    for (const RelationId id : suspended_index_ids_) description.add_suspended_index_ids(id);
  }
  if (const QueuedLockRequest* request = session_.transaction.get_queued_request();
      request != nullptr && request->is_waiting()) {
    description.set_queue_wait_microseconds(request->get_wait_duration() / 1us);
    for (const TransactionId id : request->list_preceding_ids())
      description.add_preceding_transaction_ids(id);
  }
  description.set_start_time(start_time_);
  description.set_state_change_time(state_change_time_);
  if (transaction_start_time_) description.set_transaction_start_time(*transaction_start_time_);
  if (query_start_time_) description.set_query_start_time(*query_start_time_);
}

void register_activity_handler(LoopContext& loop) {
  loop.rpc_node.register_handler<Request>([&loop](const Request& request, RpcCaller caller) {
    Response response;
    for (SessionActivity* activity : loop.sessions) {
      SessionContext& session = activity->get_session();
      if (request.process_id() != 0 && request.process_id() != session.process_id) continue;
      if (request.requires_locks() && session.access_share_locks.get_lock_count() == 0 &&
          session.transaction.get_queued_request() == nullptr &&
          session.transaction.get_distributed_transaction().list_transaction_ids().empty()) {
        continue;
      }
      activity->describe_session(*response.add_sessions());
      if (request.signal() == Request::TERMINATE) {
        if (activity->terminate_session) activity->terminate_session();
      } else if (request.signal() == Request::CANCEL) {
        session.transaction.cancel_statement(
            {SqlState::kQueryCanceled, "canceling statement due to user request"});
      }
    }
    loop.rpc_node.send_response(caller, response);
  });
}

Task<Response> fetch_locking_sessions(LoopContext& loop) {
  Request request;
  request.set_requires_locks(true);
  return fetch_sessions(loop, request);
}

Task<bool> has_session(LoopContext& loop, int32_t process_id) {
  Request request;
  request.set_process_id(process_id);
  co_return !(co_await fetch_sessions(loop, request)).sessions().empty();
}

Task<bool> has_session_ended(LoopContext& loop, int32_t process_id) {
  Request request;
  request.set_process_id(process_id);
  bool has_ended = true;
  co_await call_coordinators(loop.rpc_node, loop.cluster_view, [&](RpcPeer& peer) {
    return confirm_session_absence(peer, request, has_ended);
  });
  co_return has_ended;
}

Task<bool> is_snapshot_in_use(LoopContext& loop, int32_t process_id, Timestamp snapshot) {
  Request request;
  request.set_process_id(process_id);
  const Response response = co_await fetch_sessions(loop, request);
  co_return std::ranges::count(response.sessions(), snapshot, &Response::Session::snapshot) > 0;
}

Task<bool> signal_session(SessionContext& caller, int32_t process_id, bool is_termination) {
  Request request;
  request.set_process_id(process_id);
  Response targets;
  if (process_id != 0) targets = co_await fetch_sessions(caller.loop, request);
  const int session_count = targets.sessions_size();
  // Coordinators number their sessions independently, from random starts.
  if (session_count > 1) {
    throw SqlError(SqlState::kCardinalityViolation, "{} sessions have PID {}", session_count,
                   process_id);
  }
  if (session_count == 0) {
    caller.send_notice(
        NoticeSeverity::kWarning,
        {SqlState::kWarning, "PID {} is not a PostgreSQL backend process", process_id});
    co_return false;
  }
  co_await authorize_signal(caller, targets.sessions(0).role_oid());
  request.set_signal(is_termination ? Request::TERMINATE : Request::CANCEL);
  co_return (co_await fetch_sessions(caller.loop, request)).sessions_size() > 0;
}

Task<> authorize_database_termination(SessionContext& caller, uint32_t database_oid) {
  const Response response = co_await fetch_sessions(caller.loop, {});
  for (const Response::Session& session : response.sessions()) {
    // A background session has no process id, and is not terminated.
    if (session.database_oid() == database_oid && session.process_id() != 0)
      co_await authorize_signal(caller, session.role_oid());
  }
}

void add_activity_view(SystemTableList& list) {
  list.add_session_view(
      "pg_stat_activity",
      "datid oid, datname name, pid int4, leader_pid int4, usesysid oid, usename name, "
      "application_name text, client_addr text, client_hostname text, client_port int4, "
      "backend_start timestamptz, xact_start timestamptz, query_start timestamptz, "
      "state_change timestamptz, wait_event_type text, wait_event text, state text, "
      "backend_xid xid, backend_xmin xid, query_id int8, query text, backend_type text",
      write_sessions);
}

}  // namespace tessera
