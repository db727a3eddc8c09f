#include "coordinator/execution/statement_context.h"

#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

constexpr uint32_t kMaxStatementDepth = 256;

}  // namespace

Task<> reject_changed_active_tables(SessionContext& session) {
  for (const StatementContext* level = session.statement->outer; level != nullptr;
       level = level->outer) {
    if (level->plan == nullptr) continue;
    for (const DescriptorPtr& table : level->plan->relations) {
      if (!session.catalog.has_changed_entry(*table)) continue;
      if (is_same_version(table, co_await session.catalog.find_object(table->oid))) continue;
      throw SqlError(
          SqlState::kObjectInUse,
          R"(cannot change "{}" because it is being used by active queries in this session)",
          table->name);
    }
  }
}

NestedStatementScope::NestedStatementScope(SessionContext& session, StatementCaller caller)
    : session_(session),
      caller_(caller),
      outer_context_(session.statement),
      outer_state_(session.transaction.get_distributed_transaction().suspend_statement()),
      context_{.depth = outer_context_->depth + 1,
               .trigger_depth = outer_context_->trigger_depth,
               .is_within_plan =
                   outer_context_->is_within_plan ||
                   (caller == StatementCaller::kPlan &&
                    (outer_context_->plan == nullptr || outer_context_->plan->takes_locks)),
               .outer = outer_context_} {
  if (context_.depth > kMaxStatementDepth) {
    throw SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded")
        .with_detail(fmt::format("Statements can be nested {} levels deep.", kMaxStatementDepth));
  }
  context_.is_within_order_dependent_plan =
      outer_context_->is_within_order_dependent_plan ||
      (caller == StatementCaller::kPlan && !outer_context_->allows_nested_increments);
  session.statement = &context_;
}

NestedStatementScope::~NestedStatementScope() {
  session_.statement = outer_context_;
  // A command sends no further request, and its transaction can have ended.
  if (caller_ == StatementCaller::kPlan) session_.transaction.resume_statement(outer_state_);
}

}  // namespace tessera
