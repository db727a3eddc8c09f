#include "sql/executor/dml/trigger_operators.h"

#include <utility>

#include "catalog/triggers.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/spill/row_spool.h"
#include "sql/plan/trigger_conditions.h"

namespace tessera {
namespace {

// A query of a trigger must find the earlier rows through global indexes too.
bool has_unwritten_entries(const ExecutionContext& context) {
  return context.writes_row_by_row && !context.global_entry_changes.empty();
}

Task<bool> test_trigger_condition(const Expression& condition, std::span<const Value> row,
                                  ExecutionContext& context) {
  if (condition.can_suspend() && has_unwritten_entries(context))
    co_await write_global_entries(context);
  co_return (co_await evaluate_session_expression(condition, row, context)).is_true();
}

TriggerType get_change_event(const TriggerSet& triggers, std::span<const Value> change_row) {
  const auto outcome = static_cast<ConflictOutcome>(change_row.back().get_integer());
  if (outcome == ConflictOutcome::kDeleted) return kDeleteEvent;
  if (outcome != ConflictOutcome::kNoConflict) return kUpdateEvent;
  return (triggers.events & kInsertEvent) != 0 ? kInsertEvent : triggers.events;
}

class RowTriggerOperator final : public Operator {
 public:
  RowTriggerOperator(const TriggerNode& node, OperatorPtr input, ExecutionContext& context)
      : triggers_(*node.triggers),
        event_(node.event),
        input_(std::move(input)),
        context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    // A COPY must take the ordinal of a skipped row between those of the inserted rows.
    const bool is_copy = context_.plan->command == CommandKind::kCopy;
    const bool is_view = triggers_.relation->kind == RelationKind::kView;
    const bool has_more = co_await input_->read_batch(
        batch, context_.writes_row_by_row || is_copy || is_view ? 1 : max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const bool is_kept =
          co_await fire_row_triggers(triggers_, event_, batch.get_row(index), context_);
      if (is_kept) batch.move_row(index, kept_count++);
      if (is_copy && (!is_kept || is_view)) context_.services->take_copy_ordinal();
    }
    batch.truncate_rows(kept_count);
    if (is_view) context_.affected_row_count += kept_count;
    co_return has_more;
  }

 private:
  const TriggerSet& triggers_;
  TriggerType event_;
  OperatorPtr input_;
  ExecutionContext& context_;
};

class StatementTriggerOperator final : public Operator {
 public:
  StatementTriggerOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(std::get<TriggerNode>(node.operation)),
        triggers_(*node_.triggers),
        is_row_by_row_(node.is_row_by_row),
        input_(std::move(input)),
        context_(context),
        changed_rows_(context),
        output_rows_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!std::exchange(is_started_, true)) co_await start_modification();
    // The reader can call a function that must not see the later rows.
    if (is_row_by_row_) co_return co_await modify_rows(batch, max_row_count);
    if (!output_) co_await buffer_output(batch);
    co_return co_await output_->read_batch(batch, max_row_count);
  }

 private:
  Task<> start_modification() {
    context_.writes_row_by_row |= has_volatile_condition(triggers_);
    for (const BoundTrigger& trigger : triggers_.triggers) {
      auto function =
          co_await context_.services->load_trigger(*triggers_.relation, *trigger.descriptor);
      context_.writes_row_by_row |=
          function && trigger.matches_type(kBeforeTrigger | kRowTrigger, triggers_.events) &&
          !function->is_row_local();
      functions_.push_back(std::move(function));
    }
    // The modifications of one statement share the statement triggers of a table.
    std::vector<TriggerEvents>& started = context_.pending_keys->get_trigger_events();
    TriggerType new_events = triggers_.events;
    for (const TriggerEvents& other : started) {
      if (other.triggers->relation->oid == triggers_.relation->oid)
        new_events &= ~other.triggers->events;
    }
    started.push_back({node_.triggers, functions_,
                       triggers_.captures_rows() ? changed_rows_.get_spool() : nullptr});
    for (const TriggerType event : {kInsertEvent, kUpdateEvent, kDeleteEvent}) {
      for (size_t index = 0; index < functions_.size(); ++index) {
        const BoundTrigger& trigger = triggers_.triggers[index];
        if (!functions_[index] || !trigger.matches_type(kBeforeTrigger, event & new_events))
          continue;
        if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, {}, context_))
          continue;
        context_.can_have_waited = true;
        co_await functions_[index]->call_function(event, {});
      }
    }
  }

  // Replaces `batch` with the output columns of the next modified rows.
  Task<bool> modify_rows(RowBatch& batch, size_t max_row_count) {
    const bool has_more = co_await input_->read_batch(input_rows_, max_row_count);
    const bool captures_rows = triggers_.captures_rows();
    batch.reset_rows(node_.output_column_count);
    for (size_t index = 0; index < input_rows_.get_row_count(); ++index) {
      const std::span<Value> row = input_rows_.get_row(index);
      if (node_.output_column_count > 0)
        std::ranges::copy(row.last(node_.output_column_count), batch.append_row().begin());
      if (captures_rows) co_await capture_row(row.first(triggers_.count_change_columns()));
    }
    co_await changed_rows_.enforce_budget();
    if (!has_more) {
      input_.reset();
      changed_rows_.get_spool()->close_block();
    }
    co_return has_more;
  }

  Task<> buffer_output(RowBatch& batch) {
    for (bool has_more = true; has_more;) {
      has_more = co_await modify_rows(batch, kBatchRowCount);
      for (size_t index = 0; index < batch.get_row_count(); ++index)
        output_rows_.get_spool()->append_row(batch.get_row(index));
      co_await output_rows_.enforce_budget();
    }
    output_ = create_spool_operator(output_rows_.get_spool(), node_.output_column_count, context_);
  }

  // Appends the change row `row` to TriggerEvents::rows, unless no trigger needs it.
  Task<> capture_row(std::span<Value> row) {
    const TriggerType event = get_change_event(triggers_, row);
    std::string firing_flags(functions_.size(), 0);
    for (size_t index = 0; index < functions_.size(); ++index) {
      const BoundTrigger& trigger = triggers_.triggers[index];
      if (!functions_[index] || !trigger.matches_type(kRowTrigger, event)) continue;
      if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, row, context_))
        continue;
      firing_flags[index] = 1;
    }
    // RowOrderedActions takes the referenced keys from these rows.
    const bool can_cascade = event != kInsertEvent && !triggers_.relation->referencing_keys.empty();
    if (std::ranges::count(firing_flags, 1) == 0 && !can_cascade &&
        !triggers_.has_transition_table())
      co_return;
    event_row_.assign(row.begin(), row.end());
    event_row_.back() = Value::from_integer(event);
    event_row_.push_back(Value::from_string(firing_flags));
    changed_rows_.get_spool()->append_row(event_row_);
  }

  const TriggerNode& node_;
  const TriggerSet& triggers_;
  bool is_row_by_row_;
  bool is_started_ = false;
  OperatorPtr input_;
  RowBatch input_rows_;
  OperatorPtr output_;
  ExecutionContext& context_;
  // As in TriggerEvents.
  std::vector<std::shared_ptr<TriggerFunction>> functions_;
  BudgetedSpool changed_rows_;
  BudgetedSpool output_rows_;
  Row event_row_;
};

}  // namespace

OperatorPtr create_trigger_operator(const PlanNode& node, OperatorPtr input,
                                    ExecutionContext& context) {
  const auto& trigger = std::get<TriggerNode>(node.operation);
  if (trigger.stage == TriggerNode::Stage::kRows)
    return std::make_unique<RowTriggerOperator>(trigger, std::move(input), context);
  return std::make_unique<StatementTriggerOperator>(node, std::move(input), context);
}

Task<bool> fire_row_triggers(const TriggerSet& triggers, TriggerType event, std::span<Value> row,
                             ExecutionContext& context) {
  co_await context.yield_if_needed();
  if (has_unwritten_entries(context)) co_await write_global_entries(context);
  const auto& functions = std::ranges::find_if(context.pending_keys->get_trigger_events(),
                                               [&](const TriggerEvents& events) {
                                                 return events.triggers.get() == &triggers;
                                               })
                              ->functions;
  const RelationDescriptor& relation = *triggers.relation;
  for (size_t index = 0; index < relation.columns.size(); ++index) {
    if (relation.columns[index].is_generated) row[relation.columns.size() + index] = {};
  }
  const TriggerType kind =
      kRowTrigger | (relation.kind == RelationKind::kView ? kInsteadTrigger : kBeforeTrigger);
  for (size_t index = 0; index < functions.size(); ++index) {
    const BoundTrigger& trigger = triggers.triggers[index];
    if (!functions[index] || !trigger.matches_type(kind, event) ||
        !is_trigger_applicable(relation, *trigger.descriptor, event, row))
      continue;
    if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, row, context))
      continue;
    context.can_have_waited = true;
    if (!co_await functions[index]->call_function(event, row)) co_return false;
  }
  co_return true;
}

}  // namespace tessera
