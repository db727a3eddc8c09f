#include "sql/executor/dml/trigger_operators.h"

#include <utility>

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

// Returns the event of a row that has no conflict.
TriggerType get_main_event(const TriggerSet& triggers) {
  return (triggers.events & kInsertEvent) != 0 ? kInsertEvent : triggers.events;
}

class RowTriggerOperator final : public Operator {
 public:
  RowTriggerOperator(const TriggerSet& triggers, OperatorPtr input, ExecutionContext& context)
      : triggers_(triggers), input_(std::move(input)), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    // A COPY must take the ordinal of a skipped row between those of the inserted rows.
    const bool is_copy = context_.plan->command == CommandKind::kCopy;
    const bool is_view = triggers_.relation->kind == RelationKind::kView;
    const bool has_more = co_await input_->read_batch(
        batch, context_.writes_row_by_row || is_copy || is_view ? 1 : max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const bool is_kept = co_await fire_row_triggers(triggers_, get_main_event(triggers_),
                                                      batch.get_row(index), context_);
      if (is_kept) batch.move_row(index, kept_count++);
      if (is_copy && (!is_kept || is_view)) context_.services->take_copy_ordinal();
    }
    batch.truncate_rows(kept_count);
    if (is_view) context_.affected_row_count += kept_count;
    co_return has_more;
  }

 private:
  const TriggerSet& triggers_;
  OperatorPtr input_;
  ExecutionContext& context_;
};

class StatementTriggerOperator final : public Operator {
 public:
  StatementTriggerOperator(const TriggerNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        triggers_(*node.triggers),
        input_(std::move(input)),
        context_(context),
        changed_rows_(context),
        output_rows_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!output_) {
      co_await start_modification();
      co_await read_input(batch);
    }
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
    for (TriggerType event = kInsertEvent; event <= kUpdateEvent; event *= 2) {
      for (size_t index = 0; index < functions_.size(); ++index) {
        const BoundTrigger& trigger = triggers_.triggers[index];
        if (!functions_[index] || !trigger.matches_type(kBeforeTrigger, event & new_events))
          continue;
        if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, {}, context_))
          continue;
        co_await functions_[index]->call_function(event, {});
      }
    }
  }

  Task<> read_input(RowBatch& batch) {
    const bool captures_rows = triggers_.captures_rows();
    for (bool has_more = true; has_more;) {
      has_more = co_await input_->read_batch(batch, kBatchRowCount);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        const std::span<Value> row = batch.get_row(index);
        if (node_.output_column_count > 0)
          output_rows_.get_spool()->append_row(row.last(node_.output_column_count));
        if (captures_rows) co_await capture_row(row.first(triggers_.count_change_columns()));
      }
      co_await changed_rows_.enforce_budget();
      co_await output_rows_.enforce_budget();
    }
    input_.reset();
    changed_rows_.get_spool()->close_block();
    output_ = create_spool_operator(output_rows_.get_spool(), node_.output_column_count, context_);
  }

  // Appends the change row `row` to TriggerEvents::rows, unless no trigger needs it.
  Task<> capture_row(std::span<Value> row) {
    const TriggerType event =
        row.back().get_integer() != 0 ? kUpdateEvent : get_main_event(triggers_);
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
  OperatorPtr input_;
  OperatorPtr output_;
  ExecutionContext& context_;
  // As in TriggerEvents.
  std::vector<std::shared_ptr<TriggerFunction>> functions_;
  BudgetedSpool changed_rows_;
  BudgetedSpool output_rows_;
  Row event_row_;
};

}  // namespace

OperatorPtr create_trigger_operator(const TriggerNode& node, OperatorPtr input,
                                    ExecutionContext& context) {
  if (node.stage == TriggerNode::Stage::kRows)
    return std::make_unique<RowTriggerOperator>(*node.triggers, std::move(input), context);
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
    if (!functions[index] || !trigger.matches_type(kind, event)) continue;
    if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, row, context))
      continue;
    if (!co_await functions[index]->call_function(event, row)) co_return false;
  }
  co_return true;
}

}  // namespace tessera
