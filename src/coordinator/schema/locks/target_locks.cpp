#include "coordinator/schema/locks/target_locks.h"

#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/table_locks.h"
#include "coordinator/schema/locks/queued_lock_request.h"
#include "coordinator/state/session_context.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

// Each further attempt needs a deadlock or another concurrent change of a table's definition.
constexpr int kMaxFailureCount = 16;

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
  auto holder = session.transaction.get_distributed_transaction().create_lock_holder();
  holder->begin_statement({.lock_timeout = lock_timeout});
  return holder;
}

Task<> transfer_target(std::unique_ptr<DistributedTransaction> holder, AdvisoryLocks::LockId id,
                       std::shared_ptr<Holders> holders) {
  co_await request_advisory_lock(*holder, id, /*waits=*/true);
  holders->push_back(std::move(holder));
}

// Waits until the shards grant `mode`, and releases it. Returns false if `table` is stale.
Task<bool> try_lock_briefly(SessionContext& session, const RelationDescriptor& table,
                            LockMode mode) {
  const auto holder = create_holder(session, session.transaction.get_lock_timeout());
  try {
    const auto stream = holder->start_request(make_lock_request(session, table, {mode}));
    std::string batch;
    co_await stream->read_batch(batch);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kStalePlan) throw;
    co_return false;
  }
  co_return true;
}

// `use` is not a plain read. The uses below a view have the mode of the view's use.
LockMode get_target_mode(const RelationUse& use, std::span<const RelationUse> uses) {
  if (use.column_reads) return LockMode::kRowExclusive;
  const bool has_written_view = std::ranges::any_of(uses, [&](const RelationUse& other) {
    return use.view != nullptr && other.relation == use.view &&
           other.privileges != kSelectPrivilege &&
           get_target_mode(other, uses) == LockMode::kRowExclusive;
  });
  return has_written_view ? LockMode::kRowExclusive : LockMode::kRowShare;
}

SqlError make_unpopulated_error(const RelationDescriptor& view) {
  return SqlError(SqlState::kObjectNotInPrerequisiteState,
                  R"(materialized view "{}" has not been populated)", view.name)
      .with_hint("Use the REFRESH MATERIALIZED VIEW command.");
}

bool is_target(const RelationUse& use) {
  return use.relation != nullptr && use.privileges != kSelectPrivilege &&
         use.relation->kind == RelationKind::kTable &&
         use.relation->persistence != RelationPersistence::kTemporary;
}

}  // namespace

TargetLocks::TargetLocks(SessionContext& session, bool locks_all)
    : session_(session),
      outer_locks_(std::exchange(session.target_locks, this)),
      locks_all_(locks_all),
      earlier_lock_count_(outer_locks_ == nullptr ? session.access_share_locks.count_earlier_locks()
                                                  : session.access_share_locks.get_lock_count()) {}

TargetLocks::~TargetLocks() { session_.target_locks = outer_locks_; }

bool TargetLocks::try_lock_relations(std::span<const DescriptorPtr> relations,
                                     std::span<const RelationUse> uses) {
  return session_.access_share_locks.try_lock_tables(relations) && record_targets(uses) == nullptr;
}

Task<bool> TargetLocks::lock_relations(std::span<const DescriptorPtr> relations,
                                       std::span<const RelationUse> uses,
                                       SessionCatalog::Stamp stamp) {
  if (!co_await session_.catalog.lock_resolved_relations(relations, stamp)) co_return false;
  const size_t target_count = targets_.size();
  const RelationUse* use = record_targets(uses);
  if (use == nullptr)
    co_return targets_.size() == target_count || session_.catalog.get_stamp() == stamp;
  const RelationDescriptor& table = *use->relation;
  AccessShareLocks& access_share_locks = session_.access_share_locks;
  const bool is_announced =
      access_share_locks.is_announced_by_other(make_writer_oid(table.get_root_oid()));
  // As in PostgreSQL, the transaction's snapshot precedes the wait.
  co_await session_.transaction.fix_snapshot();
  const LockMode mode = get_target_mode(*use, uses);
  QueuedLockRequest request(
      session_.loop, session_.transaction, make_writer_oid(table.get_root_oid()), mode,
      /*skips_queue=*/locks_all_ || !is_announced || !access_share_locks.can_wait_on_loop());
  const auto lock_shard = [&] {
    return try_lock_first_shard(session_, table, mode, earlier_lock_count_);
  };
  const std::optional<bool> result = co_await request.run_request<bool>(lock_shard);
  if (!result) co_return false;
  const bool is_locked = *result;
  if (!is_locked && ++failure_count_ == kMaxFailureCount)
    throw make_changing_table_error(table.name);
  if (is_locked) targets_.push_back({table.get_root_oid(), mode, /*is_locked=*/true});
  if (!is_locked || is_announced ||
      access_share_locks.is_announced_by_other(make_writer_oid(table.get_root_oid())))
    access_share_locks.record_wait();
  co_return false;
}

Task<bool> TargetLocks::wait_for_targets(std::span<const RelationUse> uses) {
  const RelationUse* use = record_targets(uses);
  if (use == nullptr) co_return true;
  if (session_.transaction.get_distributed_transaction().has_transaction_id())
    co_return co_await lock_relations({}, uses, session_.catalog.get_stamp());
  // A lock of its own would give the reserved id to a transaction that may only prepare a
  // statement.
  co_await session_.transaction.fix_snapshot();
  session_.access_share_locks.release_locks(earlier_lock_count_);
  const LockMode mode = get_target_mode(*use, uses);
  QueuedLockRequest request(
      session_.loop, session_.transaction, make_writer_oid(use->relation->get_root_oid()), mode,
      /*skips_queue=*/locks_all_ || !session_.access_share_locks.can_wait_on_loop());
  const auto lock_shards = [&] { return try_lock_briefly(session_, *use->relation, mode); };
  if (!(co_await request.run_request<bool>(lock_shards)).has_value()) co_return false;
  targets_.push_back({use->relation->get_root_oid(), mode, /*is_locked=*/true});
  session_.access_share_locks.record_wait();
  co_return false;
}

const RelationUse* TargetLocks::record_targets(std::span<const RelationUse> uses) {
  for (const RelationUse& use : uses) {
    if (use.relation != nullptr && !use.relation->get_view().is_populated)
      throw make_unpopulated_error(*use.relation);
    if (!is_target(use)) continue;
    const uint32_t table_oid = use.relation->get_root_oid();
    const LockMode mode = get_target_mode(use, uses);
    if (std::ranges::any_of(targets_, [&](const Target& target) {
          return target.table_oid == table_oid && target.mode == mode;
        })) {
      continue;
    }
    AccessShareLocks& locks = session_.access_share_locks;
    const bool is_locked = locks.has_shard_lock(table_oid, mode);
    if (!is_locked && (locks_all_ || locks.is_announced_by_other(make_writer_oid(table_oid))))
      return &use;
    targets_.push_back({table_oid, mode, is_locked});
  }
  return nullptr;
}

Task<> TargetLocks::retain_targets(std::span<const RelationUse> uses) {
  for (const RelationUse& use : uses) {
    if (!is_target(use)) continue;
    const LockMode mode = get_target_mode(use, uses);
    if (session_.access_share_locks.has_shard_lock(use.relation->get_root_oid(), mode)) continue;
    if (co_await try_lock_on_shards(session_, *use.relation, {mode}))
      session_.access_share_locks.record_shard_lock(use.relation->get_root_oid(), mode);
  }
}

void TargetLocks::record_write() {
  if (targets_.size() == 1)
    session_.access_share_locks.record_shard_lock(targets_[0].table_oid, targets_[0].mode);
}

LockModes TargetLocks::start_transfers(const LockAnnouncement& announcement, Duration lock_timeout,
                                       TaskGroup& transfers) {
  LockModes modes = outer_locks_ == nullptr
                        ? 0
                        : outer_locks_->start_transfers(announcement, lock_timeout, transfers);
  for (const Target& target : targets_) {
    if (target.is_locked ||
        std::ranges::count(announcement.table_oids, make_writer_oid(target.table_oid)) == 0)
      continue;
    modes |= get_mode_bit(target.mode);
    if (!holders_) holders_ = std::make_shared<Holders>();
    transfers.start_task(transfer_target(
        create_holder(session_, lock_timeout),
        {make_statement_key(target.table_oid, target.mode, announcement.transaction_id), true},
        holders_));
  }
  return modes;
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
    const AdvisoryLocks::LockId id{make_statement_key(table.get_root_oid(), mode, announcing_id),
                                   false};
    if (!co_await request_advisory_lock(*holder, id, policy.wait_policy == LockWaitPolicy::kWait))
      throw make_table_lock_error(table);
  }
}

}  // namespace tessera
