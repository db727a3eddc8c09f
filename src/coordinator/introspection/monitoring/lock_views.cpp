#include "coordinator/introspection/monitoring/lock_views.h"

#include <set>

#include "coordinator/introspection/monitoring/relation_resolver.h"
#include "coordinator/introspection/monitoring/worker_query.h"
#include "coordinator/introspection/session_activity.pb.h"
#include "coordinator/state/session_context.h"
#include "transaction/monitoring.pb.h"
#include "transaction/participant/locks/lock_table.h"
#include "types/array.h"

namespace tessera {
namespace {

using proto::LockListResponse;
using LockRecord = LockListResponse::Lock;

// pg_stat_activity must stay usable while a worker hangs.
constexpr Duration kWaitEventTimeout = 500ms;

// The locks of all shards, and the sessions that the transactions had directly afterwards.
class ClusterLocks {
 public:
  static Task<ClusterLocks> fetch_locks(LoopContext& loop, bool includes_granted) {
    proto::LockListRequest request;
    request.set_includes_granted(includes_granted);
    auto merged = co_await query_workers<LockListResponse>(loop, request, kNoTimeout);
    merged.require_all_shards();
    ClusterLocks result;
    result.workers = std::move(merged.response);
    if (!includes_granted && result.workers.locks().empty()) co_return result;
    result.coordinators = co_await fetch_locking_sessions(loop);
    for (const auto& session : result.coordinators.sessions()) {
      for (const TransactionId id : session.transaction_ids())
        result.process_ids_[id] = session.process_id();
    }
    result.add_queued_requests();
    co_return result;
  }

  [[nodiscard]] std::optional<int32_t> find_process_id(const LockRecord& lock) const {
    const auto queued = queued_process_ids_.find(&lock);
    return queued != queued_process_ids_.end() ? queued->second
                                               : find_process_id(lock.transaction_id());
  }

  [[nodiscard]] std::optional<int32_t> find_process_id(TransactionId id) const {
    const auto entry = process_ids_.find(id);
    return entry == process_ids_.end() ? std::nullopt : std::optional(entry->second);
  }

  LockListResponse workers;
  proto::SessionActivityResponse coordinators;

 private:
  // A request that waits on its loop has the lock and the blockers of one that it waits behind.
  void add_queued_requests() {
    absl::flat_hash_map<TransactionId, const LockRecord*> waits;
    for (const LockRecord& lock : workers.locks()) {
      if (lock.has_wait_microseconds()) waits[lock.transaction_id()] = &lock;
    }
    for (const auto& session : coordinators.sessions()) {
      const auto& ids = session.preceding_transaction_ids();
      const auto id = std::ranges::find_if(
          ids, [&](TransactionId preceding_id) { return waits.contains(preceding_id); });
      if (id == ids.end()) continue;
      LockRecord& lock = *workers.add_locks() = *waits.at(*id);
      lock.set_transaction_id(session.transaction_ids().empty() ? 0 : session.transaction_ids(0));
      lock.set_wait_microseconds(session.queue_wait_microseconds());
      queued_process_ids_[&lock] = session.process_id();
    }
  }

  absl::flat_hash_map<TransactionId, int32_t> process_ids_;
  // The keys point into `workers`.
  absl::flat_hash_map<const LockRecord*, int32_t> queued_process_ids_;
};

// What a lock is in PostgreSQL's terms.
struct LockTag {
  std::string_view type;
  LockMode mode = LockMode::kShare;
  // For a relation. It is 0 if the relation is known only by its RelationId.
  uint32_t table_oid = 0;
  // For an advisory lock.
  uint32_t database_oid = 0;
  Row numbers{};
};

LockTag classify_lock(const LockRecord& lock) {
  const auto mode = static_cast<LockMode>(lock.mode());
  if (lock.kind() == LockListResponse::RELATION) return {"relation", mode};
  // In PostgreSQL, a writer waits for a row by asking for a lock on the holder's transaction.
  if (lock.kind() != LockListResponse::ROW || lock.relation_id() != kAdvisoryLockRelationId)
    return {"transactionid"};
  auto [database_oid, numbers] = decode_advisory_key(lock.key());
  const bool is_shared = mode != LockMode::kExclusive;
  if (database_oid == 0) {
    const auto table_oid = static_cast<uint32_t>(numbers.at(0).get_integer());
    // See NotificationClient::acquire_commit_lock.
    if (table_oid == 0) return {"object", is_shared ? LockMode::kShare : mode};
    // See AccessShareLocks.
    if (numbers.size() == 1)
      return {"relation", is_shared ? LockMode::kAccessShare : LockMode::kAccessExclusive,
              table_oid};
    // See TargetLocks. LOCK TABLE appears with the weakest mode that conflicts with the target's.
    const auto target_mode = static_cast<LockMode>(numbers[1].get_integer());
    const LockMode conflicting_mode =
        target_mode == LockMode::kRowShare ? LockMode::kExclusive : LockMode::kShare;
    return {"relation", is_shared ? target_mode : conflicting_mode, table_oid};
  }
  return {"advisory", is_shared ? LockMode::kShare : mode, 0, database_oid, std::move(numbers)};
}

std::string_view format_lock_mode(LockMode mode) {
  constexpr std::string_view kNames[] = {
      "AccessShareLock", "RowShareLock",          "RowExclusiveLock", "ShareUpdateExclusiveLock",
      "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",    "AccessExclusiveLock"};
  return kNames[static_cast<size_t>(mode)];
}

// Returns 0 if the lock is not on a relation of the session's database, or on one of its rows.
uint32_t find_relation_oid(const LockRecord& lock, const LockTag& tag,
                           const RelationResolver& resolver) {
  const RelationObject* relation = resolver.find_relation(lock.relation_id());
  return relation == nullptr ? tag.table_oid : relation->oid;
}

// Writes the rows of pg_locks. A lock that a transaction has on several shards is one row.
class LockRowWriter {
 public:
  LockRowWriter(SessionContext& session, const ClusterLocks& locks,
                const RelationResolver& resolver, SystemRows& rows)
      : session_(session), locks_(locks), resolver_(resolver), rows_(rows) {}

  void write_rows() {
    for (const LockRecord& lock : locks_.workers.locks()) write_shard_lock(lock);
    const auto& listed_ids = locks_.workers.transaction_ids();
    for (const TransactionId id : std::set(listed_ids.begin(), listed_ids.end())) {
      add_row("transactionid", id, locks_.find_process_id(id), LockMode::kExclusive);
      rows_.set_fields({{"transactionid", static_cast<uint32_t>(id)}});
    }
    for (const auto& session : locks_.coordinators.sessions()) {
      const TransactionId id = session.transaction_ids().empty() ? 0 : session.transaction_ids(0);
      for (const uint32_t oid : session.locked_table_oids()) {
        if (!written_locks_.emplace(session.process_id(), oid, LockMode::kAccessShare, false)
                 .second)
          continue;
        add_row("relation", id, session.process_id(), LockMode::kAccessShare);
        rows_.set_fields(
            {{"database", session.database_oid()}, {"relation", oid}, {"fastpath", true}});
      }
    }
  }

 private:
  void add_row(std::string_view type, TransactionId id, std::optional<int32_t> process_id,
               LockMode mode) {
    rows_.add_row({{"locktype", type},
                   {"virtualtransaction", fmt::format("{}/{}", process_id.value_or(-1), id)},
                   {"pid", process_id},
                   {"mode", format_lock_mode(mode)}});
  }

  void add_shard_row(const LockRecord& lock, const LockTag& tag) {
    add_row(tag.type, lock.transaction_id(), locks_.find_process_id(lock), tag.mode);
    if (!lock.has_wait_microseconds()) return;
    rows_.set_fields({{"granted", false},
                      {"waitstart", session_.transaction.get_statement_timestamp() -
                                        static_cast<int64_t>(lock.wait_microseconds())}});
  }

  void write_shard_lock(const LockRecord& lock) {
    const LockTag tag = classify_lock(lock);
    if (tag.type == "relation") return write_relation_lock(lock, tag);
    add_shard_row(lock, tag);
    if (tag.type == "advisory") {
      const bool is_pair = tag.numbers.size() == 2;
      const int64_t first_number = tag.numbers.front().get_integer();
      rows_.set_fields({{"database", tag.database_oid},
                        {"classid", static_cast<uint32_t>(first_number >> (is_pair ? 0 : 32))},
                        {"objid", static_cast<uint32_t>(tag.numbers.back().get_integer())},
                        {"objsubid", tag.numbers.size()}});
    } else if (!lock.blocking_transaction_ids().empty()) {
      rows_.set_fields(
          {{"transactionid", static_cast<uint32_t>(lock.blocking_transaction_ids(0))}});
    }
  }

  void write_relation_lock(const LockRecord& lock, const LockTag& tag) {
    const uint32_t oid = find_relation_oid(lock, tag, resolver_);
    // The catalog's own relations have no OID.
    if (oid == 0 && lock.relation_id() < kFirstUserRelationId && !lock.has_wait_microseconds())
      return;
    const std::optional<int32_t> process_id = locks_.find_process_id(lock);
    if (!written_locks_
             .emplace(process_id ? *process_id : lock.transaction_id(),
                      oid != 0 ? oid : lock.relation_id(), tag.mode, lock.has_wait_microseconds())
             .second) {
      return;
    }
    add_shard_row(lock, tag);
    if (oid != 0) rows_.set_fields({{"relation", oid}});
    if (resolver_.has_relation(oid))
      rows_.set_fields({{"database", session_.catalog.get_database_oid()}});
  }

  SessionContext& session_;
  const ClusterLocks& locks_;
  const RelationResolver& resolver_;
  SystemRows& rows_;
  // The process or transaction, the relation, the mode, and whether the request waits.
  std::set<std::tuple<uint64_t, uint64_t, LockMode, bool>> written_locks_;
};

Task<> write_locks(SessionContext& session, SystemRows& rows) {
  const RelationResolver resolver = co_await RelationResolver::load_relations(session);
  const auto locks = co_await ClusterLocks::fetch_locks(session.loop, /*includes_granted=*/true);
  LockRowWriter(session, locks, resolver, rows).write_rows();
}

Task<> write_lock_waits(SessionContext& session, SystemRows& rows) {
  const auto locks = co_await ClusterLocks::fetch_locks(session.loop, /*includes_granted=*/false);
  if (locks.workers.locks().empty()) co_return;
  const RelationResolver resolver = co_await RelationResolver::load_relations(session);
  for (const LockRecord& lock : locks.workers.locks()) {
    const uint32_t oid = find_relation_oid(lock, classify_lock(lock), resolver);
    const RelationObject* relation = resolver.find_relation(lock.relation_id());
    const Value key = relation != nullptr && lock.kind() == LockListResponse::ROW
                          ? resolver.format_key(*relation, lock.key())
                          : Value();
    for (const TransactionId blocking_id : lock.blocking_transaction_ids()) {
      rows.add_values(
          {lock.transaction_id() == 0 ? SystemValue() : lock.transaction_id(), blocking_id,
           lock.shard_id(),
           Value::from_interval({.microseconds = static_cast<int64_t>(lock.wait_microseconds())}),
           locks.find_process_id(lock), locks.find_process_id(blocking_id),
           oid == 0 ? SystemValue() : oid, key});
    }
  }
}

}  // namespace

Task<Value> find_blocking_process_ids(SessionContext& caller, int32_t process_id) {
  BlockerCache& cache = caller.activity.blocker_cache;
  if (cache.statement_number != caller.transaction.get_statement_number()) {
    const auto locks = co_await ClusterLocks::fetch_locks(caller.loop, /*includes_granted=*/false);
    cache = {.statement_number = caller.transaction.get_statement_number()};
    for (const LockRecord& lock : locks.workers.locks()) {
      const std::optional<int32_t> waiter = locks.find_process_id(lock);
      if (!waiter) continue;
      for (const TransactionId id : lock.blocking_transaction_ids())
        cache.blocking_process_ids[*waiter].push_back(locks.find_process_id(id).value_or(0));
    }
  }
  const std::vector<int32_t>& blockers = cache.blocking_process_ids[process_id];
  ArrayBuilder builder;
  for (const int32_t blocker : std::set(blockers.begin(), blockers.end()))
    builder.append_element(Value::from_integer(blocker));
  co_return builder.build_array();
}

Task<std::map<TransactionId, std::string_view>> fetch_wait_events(LoopContext& loop) {
  const auto merged =
      co_await query_workers<LockListResponse>(loop, proto::LockListRequest(), kWaitEventTimeout);
  std::map<TransactionId, std::string_view> events;
  for (const LockRecord& lock : merged.response.locks())
    events[lock.transaction_id()] = classify_lock(lock).type;
  co_return events;
}

void add_lock_views(SystemTableList& list) {
  list.add_session_view(
      "pg_locks",
      "locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text, "
      "transactionid xid, classid oid, objid oid, objsubid int2, virtualtransaction text, "
      "pid int4, mode text, granted bool=t, fastpath bool=f, waitstart timestamptz",
      write_locks);
  list.add_session_view("tessera_lock_waits",
                        "xact_id int8, blocking_xact_id int8, shard_id int8, age interval, "
                        "pid int4, blocking_pid int4, relation oid, key text",
                        write_lock_waits);
}

}  // namespace tessera
