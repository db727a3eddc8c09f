#include "coordinator/locks/target_locks.h"

#include "coordinator/locks/lock_announcements.h"
#include "coordinator/locks/table_locks.h"
#include "coordinator/session_context.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

using Holders = std::vector<std::unique_ptr<DistributedTransaction>>;

// Each announcing transaction has its own keys, so that those do not wait for each other here.
// No database has the OID 0, so clients cannot name them.
std::string make_statement_key(uint32_t table_oid, LockMode target_mode,
                               TransactionId announcing_id) {
  const Row numbers{Value::from_integer(table_oid),
                    Value::from_integer(static_cast<int64_t>(target_mode)),
                    Value::from_integer(static_cast<int64_t>(announcing_id))};
  return encode_advisory_key(/*database_oid=*/0, numbers);
}

std::unique_ptr<DistributedTransaction> create_holder(SessionContext& session,
                                                      Duration lock_timeout) {
  auto holder = session.transaction.get_distributed_transaction().create_group_member();
  holder->begin_statement({.lock_timeout = lock_timeout});
  return holder;
}

Task<> transfer_target(std::unique_ptr<DistributedTransaction> holder, AdvisoryLocks::LockId id,
                       std::shared_ptr<Holders> holders) {
  co_await request_advisory_lock(*holder, id, /*waits=*/true);
  holders->push_back(std::move(holder));
}

// `use` is not a plain read. The uses below a view have the mode of the view's use.
LockMode get_target_mode(const RelationUse& use, std::span<const RelationUse> uses) {
  if (use.column_reads) return LockMode::kRowExclusive;
  const bool has_written_view = std::ranges::any_of(uses, [&](const RelationUse& other) {
    return other.relation == use.view && other.privileges != kSelectPrivilege &&
           get_target_mode(other, uses) == LockMode::kRowExclusive;
  });
  return has_written_view ? LockMode::kRowExclusive : LockMode::kRowShare;
}

}  // namespace

TargetLocks::~TargetLocks() {
  if (session_.target_locks == this) session_.target_locks = nullptr;
}

Task<bool> TargetLocks::lock_targets(const CompiledStatement& compiled) {
  return add_targets(compiled, /*locks_all=*/false);
}

Task<bool> TargetLocks::lock_cursor_targets(const CompiledStatement& compiled) {
  return add_targets(compiled, /*locks_all=*/true);
}

Task<bool> TargetLocks::add_targets(const CompiledStatement& compiled, bool locks_all) {
  // As in PostgreSQL, the snapshot of a stricter level precedes the statement's locks.
  if (session_.transaction.is_repeatable_read()) co_return true;
  session_.target_locks = this;
  for (const RelationUse& use : compiled.relation_uses) {
    const RelationDescriptor& table = *use.relation;
    if (use.privileges == kSelectPrivilege || table.kind != RelationKind::kTable ||
        table.persistence == RelationPersistence::kTemporary) {
      continue;
    }
    const LockMode mode = get_target_mode(use, compiled.relation_uses);
    if (std::ranges::any_of(targets_, [&](const Target& target) {
          return target.table_oid == table.oid && target.mode == mode;
        })) {
      continue;
    }
    const bool needs_lock = locks_all || can_be_announced(session_.loop, table.oid);
    if (needs_lock && !co_await try_lock_on_shards(session_, table, {mode})) co_return false;
    targets_.push_back({table.oid, mode, needs_lock});
  }
  co_return true;
}

void TargetLocks::start_transfers(const LockAnnouncement& announcement, Duration lock_timeout,
                                  TaskGroup& transfers) {
  for (const Target& target : targets_) {
    if (target.is_locked || std::ranges::count(announcement.table_oids, target.table_oid) == 0)
      continue;
    if (!holders_) holders_ = std::make_shared<Holders>();
    transfers.start_task(transfer_target(
        create_holder(session_, lock_timeout),
        {make_statement_key(target.table_oid, target.mode, announcement.transaction_id), true},
        holders_));
  }
}

bool can_read_before_locking(const StatementPlan& plan) {
  if (!plan.takes_locks) return false;
  if (plan.has_several_cursors) return true;
  if (plan.scans.empty()) return false;
  const auto* gather = std::get_if<GatherNode>(&plan.root->operation);
  return gather == nullptr || !gather->fragment.takes_locks ||
         !is_single_shard_scan(*plan.scans.front());
}

Task<> wait_for_target_statements(SessionContext& session, const RelationDescriptor& table,
                                  LockPolicy policy) {
  const TransactionId announcing_id =
      co_await session.transaction.get_distributed_transaction().acquire_transaction_id();
  for (const LockMode mode : {LockMode::kRowShare, LockMode::kRowExclusive}) {
    if ((get_conflicting_modes(policy.mode) & get_mode_bit(mode)) == 0) continue;
    session.transaction.throw_if_canceled();
    const auto holder = create_holder(session, session.settings.get_values().lock_timeout);
    const AdvisoryLocks::LockId id{make_statement_key(table.oid, mode, announcing_id), false};
    if (!co_await request_advisory_lock(*holder, id, policy.wait_policy == LockWaitPolicy::kWait))
      throw make_table_lock_error(table);
  }
}

}  // namespace tessera
