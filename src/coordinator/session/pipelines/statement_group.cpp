#include "coordinator/session/pipelines/statement_group.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/session/pipelines/group_member.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

using Members = std::vector<std::unique_ptr<GroupMember>>;

// Limits the memory of a group's withheld requests.
constexpr size_t kMaxGroupByteCount = size_t{1} << 20;

// A statement that runs again may call nextval again, and no other session function. The members of
// a group would share one statement_timestamp.
bool is_repeatable(const ExpressionList& expressions) {
  bool result = true;
  for (const ExpressionPtr& expression : expressions) {
    visit_expression(*expression, [&](const Expression& node) {
      result &=
          node.kind != ExpressionKind::kSessionCall || node.session_function->name == "nextval";
      result &= node.function == nullptr || node.function->name != "statement_timestamp";
    });
  }
  return result;
}

bool has_repeatable_values(const PlanNode& node) {
  if (const auto* project = std::get_if<ProjectNode>(&node.operation))
    return is_repeatable(project->expressions) && has_repeatable_values(*node.inputs[0]);
  const auto* values = std::get_if<ValuesNode>(&node.operation);
  return values != nullptr && std::ranges::all_of(values->rows, is_repeatable);
}

std::optional<GroupKind> find_plan_kind(const StatementPlan& plan) {
  // These run further statements, or send requests that depend on earlier responses.
  if (plan.relations.size() != 1 || !plan.subqueries.empty() || !plan.ctes.empty() ||
      plan.fallback || plan.has_several_cursors || plan.changes_references ||
      !plan.global_entry_fragments.empty()) {
    return std::nullopt;
  }
  if (!plan.takes_locks) {
    const bool is_read = !plan.has_session_calls && plan.scans.size() == 1 &&
                         is_single_shard_scan(*plan.scans[0]) && can_suspend_plan(plan);
    return is_read ? std::optional(GroupKind::kRead) : std::nullopt;
  }
  if (const auto* insert = std::get_if<RoutedInsertNode>(&plan.root->operation)) {
    const bool is_insert =
        !insert->on_conflict && has_repeatable_values(*plan.root->inputs[0]) &&
        std::ranges::none_of(plan.relations[0]->indexes, &IndexDescriptor::is_deferrable);
    return is_insert ? std::optional(GroupKind::kInsert) : std::nullopt;
  }
  // With the option, an increment can speculate if it runs alone, which matters more for a hot row.
  if (const SpeculationTraits& traits = plan.speculation;
      traits.role == SpeculationRole::kLockedWrite ||
      (traits.role == SpeculationRole::kIncrement && !traits.has_table_option))
    return GroupKind::kKeyedWrite;
  return std::nullopt;
}

class GroupRun {
 public:
  GroupRun(SessionContext& session, GroupKind kind)
      : session_(session),
        transaction_(session.transaction.get_distributed_transaction()),
        kind_(kind),
        tasks_(session.loop.event_loop) {}

  Task<GroupExecutions> run_members(std::span<const std::shared_ptr<Portal>> portals) {
    CacheValidation& validation = session_.transaction.get_cache_validation();
    const CacheValidation::Mark mark = validation.create_mark();
    const bool is_confirmed = validation.try_confirm_mark(mark);
    session_.statement->has_deferred_validation = true;
    const absl::Cleanup end_deferral = [this] {
      session_.statement->has_deferred_validation = false;
    };
    session_.transaction.begin_statement();
    for (const std::shared_ptr<Portal>& portal : portals) {
      if (!co_await add_member(*portal)) break;
    }
    std::optional<uint32_t> savepoint_id;
    TransactionSpeculation& speculation = session_.transaction.get_speculation();
    const size_t increment_count = speculation.count_increments();
    if (accepted_count_ >= kMinGroupSize)
      savepoint_id = co_await try_begin_attempt(portals.first(accepted_count_));
    if (!savepoint_id) accepted_count_ = 0;
    for (size_t index = 0; index < members_.size(); ++index) {
      index < accepted_count_ ? members_[index]->release_requests()
                              : members_[index]->discard_requests();
    }
    co_await tasks_.wait_for_tasks();
    members_.resize(accepted_count_);
    // No lock protects the absence of a matching row.
    bool is_valid = std::ranges::none_of(members_, [&](const auto& member) {
      return member->has_failed() ||
             (kind_ != GroupKind::kRead && member->get_affected_row_count() == 0);
    });
    if (is_valid && savepoint_id && !is_confirmed)
      is_valid = co_await validation.confirm_mark(mark);
    if (is_valid || !savepoint_id) {
      for (const std::shared_ptr<Portal>& portal : portals.first(accepted_count_))
        speculation.record_group_member(*portal->statement->compiled->plan, exclusive_reason_);
      co_return GroupExecutions(std::move_iterator(members_.begin()),
                                std::move_iterator(members_.end()));
    }
    members_.clear();
    transaction_.discard_speculative_increments(increment_count);
    if (!co_await transaction_.try_undo_statement(*savepoint_id, UndoReason::kDiscardedAttempt)) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not undo the statements of a pipeline");
    }
    co_return GroupExecutions();
  }

 private:
  // The members evaluate their expressions one after the other. Returns false if the group ends
  // before this one.
  Task<bool> add_member(const Portal& portal) {
    GroupMember& member = *members_.emplace_back(
        std::make_unique<GroupMember>(session_.loop.event_loop, session_.transaction,
                                      portal.statement->compiled->plan, portal.parameters));
    tasks_.start_task(member.prefetch_rows());
    co_await member.wait_until_blocked();
    const auto earlier_count = std::ssize(shard_ids_);
    member.list_shards(shard_ids_);
    if (member.has_failed() || std::ssize(shard_ids_) == earlier_count) co_return false;
    // With several requests, it can be waiting for the first one before it evaluates further rows.
    const ShardRequest* request = member.find_only_request();
    if (request == nullptr) co_return false;
    byte_count_ += request->arguments.size();
    for (const ShardInput& input : request->shards) byte_count_ += input.data.size();
    if (byte_count_ > kMaxGroupByteCount) co_return false;
    // A shard can interleave its requests.
    if (kind_ == GroupKind::kKeyedWrite && std::ranges::count(shard_ids_, shard_ids_.back()) > 1)
      co_return false;
    ++accepted_count_;
    co_return true;
  }

  // Returns the savepoint id of the undo, or nothing after an error, which the first statement then
  // finds again. The members take their locks in no order, so none may wait for one.
  Task<std::optional<uint32_t>> try_begin_attempt(
      std::span<const std::shared_ptr<Portal>> portals) {
    // The members share one statement, so all of their increments take claims or none does.
    bool has_increment = false;
    for (const std::shared_ptr<Portal>& portal : portals) {
      const StatementPlan& plan = *portal->statement->compiled->plan;
      if (plan.speculation.increment_count == 0 || exclusive_reason_) continue;
      has_increment = true;
      exclusive_reason_ = session_.transaction.get_speculation().find_exclusive_reason(
          plan, *session_.statement, /*is_last_statement=*/false);
    }
    const uint32_t savepoint_id = transaction_.begin_attempt();
    try {
      session_.transaction.begin_statement_without_waits();
      transaction_.allow_speculation(has_increment && !exclusive_reason_);
      if (session_.transaction.is_repeatable_read()) {
        co_await transaction_.acquire_snapshot(SnapshotKind::kStable);
      } else if (kind_ == GroupKind::kRead) {
        co_await transaction_.acquire_snapshot(SnapshotKind::kHinted);
      }
    } catch (const SqlError&) {
      co_return std::nullopt;
    }
    co_return savepoint_id;
  }

  SessionContext& session_;
  DistributedTransaction& transaction_;
  const GroupKind kind_;
  // Only the last one can be beyond `accepted_count_`.
  Members members_;
  size_t accepted_count_ = 0;
  size_t byte_count_ = 0;
  std::optional<ExclusiveReason> exclusive_reason_;
  std::vector<ShardId> shard_ids_;
  TaskGroup tasks_;
};

}  // namespace

std::optional<GroupKind> find_group_kind(SessionContext& session, const StatementCompiler& compiler,
                                         const Portal& portal) {
  const CompiledStatement& compiled = *portal.statement->compiled;
  if (portal.has_started || !portal.enum_parameters.empty() || !compiled.plan ||
      !compiled.syntax->is_plannable() ||
      session.transaction.get_isolation_level() == IsolationLevel::kSerializable ||
      !session.transaction.get_speculation().allows_statement_group(compiled.plan->speculation) ||
      !session.transaction.get_id_reservation().allows_write()) {
    return std::nullopt;
  }
  // A member resolves nextval('name') in each call, so two calls could reach different sequences.
  if (compiled.sequence_name_count > 1) return std::nullopt;
  const std::optional<GroupKind> kind = find_plan_kind(*compiled.plan);
  // The first statement's timeout would include the time of all members.
  const bool is_allowed =
      session.settings.get_values().get_statement_timeout() == Duration::zero() &&
      (kind == GroupKind::kRead || !session.settings.get_transaction_modes().is_read_only);
  if (!kind || !is_allowed || !compiler.is_current(*portal.statement) ||
      !is_statement_authorized(session, compiled) ||
      !TargetLocks(session).try_lock_relations(compiled.locked_relations, compiled.relation_uses)) {
    return std::nullopt;
  }
  return kind;
}

Task<GroupExecutions> start_statement_group(SessionContext& session, GroupKind kind,
                                            std::span<const std::shared_ptr<Portal>> portals) {
  TargetLocks target_locks(session);
  for (const std::shared_ptr<Portal>& portal : portals) {
    const CompiledStatement& compiled = *portal->statement->compiled;
    if (!target_locks.try_lock_relations({}, compiled.relation_uses)) co_return GroupExecutions();
  }
  GroupRun run(session, kind);
  co_return co_await run.run_members(portals);
}

}  // namespace tessera
