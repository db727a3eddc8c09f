#include "sql/executor/dml/trigger_operators.h"

#include <utility>

#include "catalog/triggers.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/dml/row_by_row_scope.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/partition_routing.h"
#include "sql/executor/spill/row_spool.h"
#include "sql/plan/trigger_conditions.h"

namespace tessera {
namespace {

Task<bool> test_trigger_condition(const Expression& condition, std::span<const Value> row,
                                  ExecutionContext& context) {
  co_return (co_await evaluate_session_expression(condition, row, context)).is_true();
}

// A statement of the trigger must find the earlier rows through global indexes too.
Task<bool> call_trigger(TriggerFunction& function, TriggerType event, std::span<Value> row,
                        ExecutionContext& context) {
  if (!context.global_entry_changes.empty() && !function.is_row_local())
    co_await write_global_entries(context);
  context.can_have_waited = true;
  co_return co_await function.call_function(event, row);
}

// Adds the triggers of the modifications in WITH whose results reach `node`.
void list_source_triggers(const PlanNode& node, const StatementPlan& plan,
                          std::vector<bool>& is_cte_visited,
                          std::vector<const TriggerSet*>& triggers) {
  const auto* trigger = std::get_if<TriggerNode>(&node.operation);
  if (trigger != nullptr && trigger->stage == TriggerNode::Stage::kStatement)
    triggers.push_back(trigger->triggers.get());
  for (const PlanNodePtr& input : node.inputs)
    list_source_triggers(*input, plan, is_cte_visited, triggers);
  const auto* scan = std::get_if<CteScanNode>(&node.operation);
  if (scan == nullptr || is_cte_visited[scan->cte_index]) return;
  is_cte_visited[scan->cte_index] = true;
  if (const PlanNodePtr& root = plan.ctes[scan->cte_index].root)
    list_source_triggers(*root, plan, is_cte_visited, triggers);
}

// Whether the modification `node` reads the result of another one, and a row trigger of either can
// observe how their rows alternate.
Task<bool> has_observable_row_order(const PlanNode& node, ExecutionContext& context) {
  std::vector<bool> is_cte_visited(context.plan->ctes.size());
  std::vector<const TriggerSet*> modifications;
  list_source_triggers(node, *context.plan, is_cte_visited, modifications);
  if (modifications.size() < 2) co_return false;
  for (const TriggerSet* triggers : modifications) {
    if (has_volatile_condition(*triggers)) co_return true;
    for (const BoundTrigger& trigger : triggers->triggers) {
      if ((trigger.descriptor->type & kRowTrigger) == 0) continue;
      const auto function =
          co_await context.services->load_trigger(*triggers->relation, *trigger.descriptor);
      if (function && !function->is_row_local()) co_return true;
    }
  }
  co_return false;
}

const std::vector<std::shared_ptr<TriggerFunction>>& get_functions(const TriggerSet& triggers,
                                                                   ExecutionContext& context) {
  return std::ranges::find_if(
             context.pending_keys->get_trigger_events(),
             [&](const TriggerEvents& events) { return events.triggers.get() == &triggers; })
      ->functions;
}

ConflictOutcome get_outcome(std::span<const Value> change_row) {
  return static_cast<ConflictOutcome>(change_row.back().get_integer());
}

TriggerType get_change_event(const TriggerSet& triggers, std::span<const Value> change_row) {
  const ConflictOutcome outcome = get_outcome(change_row);
  if (outcome == ConflictOutcome::kDeleted) return kDeleteEvent;
  if (outcome != ConflictOutcome::kNoConflict) return kUpdateEvent;
  return (triggers.events & kInsertEvent) != 0 ? kInsertEvent : triggers.events;
}

// Whether a key must be checked or cascaded for the change row `row`.
bool has_key_event(const RelationDescriptor& table, TriggerType event, std::span<const Value> row) {
  if (event != kUpdateEvent) return has_enforced_keys(table, event);
  const auto column_count = static_cast<uint32_t>(table.columns.size());
  for (uint32_t index = 0; index < column_count; ++index) {
    if (row[index] != row[column_count + index] && is_enforced_key_column(table, index))
      return true;
  }
  return false;
}

// For a BEFORE INSERT `trigger` whose result does not belong to `partition`, on which it has fired.
SqlError make_rerouted_row_error(const RelationDescriptor& table, const TriggerDescriptor& trigger,
                                 const Partition& partition) {
  if (table.get_declaring_oid(trigger.partition_oid) == partition.oid) {
    return {SqlState::kCheckViolation, R"(new row for relation "{}" violates partition constraint)",
            partition.properties.name};
  }
  return SqlError(SqlState::kFeatureNotSupported,
                  "moving row to another partition during a BEFORE FOR EACH ROW trigger is not "
                  "supported")
      .with_detail(fmt::format(R"(Trigger "{}" has changed the partition key.)", trigger.name));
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
      bool is_kept = false;
      try {
        is_kept = co_await fire_row_triggers(triggers_, event_, batch.get_row(index), context_);
      } catch (SqlError& error) {
        if (is_copy) error.row_ordinal = context_.services->find_copy_ordinal(/*skipped_count=*/0);
        throw;
      }
      if (is_kept && event_ == kUpdateEvent && triggers_.is_moved_row(batch.get_row(index)))
        is_kept = co_await start_movement(batch.get_row(index));
      if (is_kept) batch.move_row(index, kept_count++);
      if (is_copy && (!is_kept || is_view)) context_.services->take_copy_ordinal();
    }
    batch.truncate_rows(kept_count);
    if (is_view) context_.affected_row_count += kept_count;
    co_return has_more;
  }

 private:
  // Runs the BEFORE DELETE triggers for a row that leaves its partition. Returns false if one of
  // them skips it.
  Task<bool> start_movement(std::span<Value> row) {
    const std::span<Value> change_row = row.first(triggers_.count_change_columns());
    change_row.back() = Value::from_integer(static_cast<int64_t>(ConflictOutcome::kMovePending));
    Row deletion(change_row.begin(), change_row.end());
    co_return co_await fire_row_triggers(triggers_, kDeleteEvent, deletion, context_);
  }

  const TriggerSet& triggers_;
  TriggerType event_;
  OperatorPtr input_;
  ExecutionContext& context_;
};

class StatementTriggerOperator final : public Operator {
 public:
  StatementTriggerOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : plan_node_(node),
        node_(std::get<TriggerNode>(node.operation)),
        triggers_(*node_.triggers),
        input_(std::move(input)),
        context_(context),
        changed_rows_(context),
        output_rows_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!std::exchange(has_started_, true)) co_await start_modification();
    // The reader can run a trigger or a function that must not see the later rows.
    if (!output_ && (plan_node_.is_row_by_row || context_.writes_row_by_row))
      co_return co_await modify_rows(batch, /*max_row_count=*/1);
    if (!output_) co_await buffer_output(batch);
    co_return co_await output_->read_batch(batch, max_row_count);
  }

 private:
  Task<> start_modification() {
    writes_row_by_row_ = has_volatile_condition(triggers_);
    if (!context_.plan->ctes.empty())
      writes_row_by_row_ |= co_await has_observable_row_order(plan_node_, context_);
    for (const BoundTrigger& trigger : triggers_.triggers) {
      auto function =
          co_await context_.services->load_trigger(*triggers_.relation, *trigger.descriptor);
      writes_row_by_row_ |= function &&
                            trigger.matches_type(kBeforeTrigger | kRowTrigger, triggers_.events) &&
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
    modification_index_ = started.size();
    started.push_back({node_.triggers, functions_,
                       triggers_.captures_rows() ? changed_rows_.get_spool() : nullptr,
                       std::vector<bool>(functions_.size())});
    writes_row_by_row_ |= has_observable_movement();
    for (const TriggerType event : {kInsertEvent, kUpdateEvent, kDeleteEvent}) {
      for (size_t index = 0; index < functions_.size(); ++index) {
        const BoundTrigger& trigger = triggers_.triggers[index];
        if (!functions_[index] || !trigger.matches_type(kBeforeTrigger, event & new_events))
          continue;
        if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, {}, context_))
          continue;
        co_await call_trigger(*functions_[index], event, {}, context_);
      }
    }
  }

  // Whether the triggers of a row that moves to another partition could observe the batches.
  [[nodiscard]] bool has_observable_movement() const {
    bool can_move = triggers_.movement == TriggerSet::Movement::kByAssignment;
    if (triggers_.movement == TriggerSet::Movement::kByTrigger) {
      for (uint32_t index = 0; index < triggers_.relation->columns.size(); ++index) {
        can_move |= triggers_.relation->partitioning.is_key_column(index) &&
                    can_triggers_change_column(triggers_, index, context_);
      }
    }
    for (size_t index = 0; can_move && index < functions_.size(); ++index) {
      const BoundTrigger& trigger = triggers_.triggers[index];
      if (!functions_[index]) continue;
      if (trigger.matches_type(kBeforeTrigger | kRowTrigger, kInsertEvent) ||
          (trigger.matches_type(kBeforeTrigger | kRowTrigger, kDeleteEvent) &&
           !functions_[index]->is_row_local()))
        return true;
    }
    return false;
  }

  // Replaces `batch` with the output for the next modified rows. The modification ends in a call
  // that returns no rows, so that its statement triggers follow the events of its last row's
  // reader.
  Task<bool> modify_rows(RowBatch& batch, size_t max_row_count) {
    batch.reset_rows(node_.output_column_count);
    if (!input_) {
      changed_rows_.get_spool()->close_block();
      context_.pending_keys->record_modification_end(modification_index_);
      co_return false;
    }
    {
      const RowByRowScope scope(context_, context_.writes_row_by_row || writes_row_by_row_);
      if (!co_await input_->read_batch(input_rows_, max_row_count)) input_.reset();
    }
    const bool captures_rows = triggers_.captures_rows();
    for (size_t index = 0; index < input_rows_.get_row_count(); ++index) {
      const std::span<Value> row = input_rows_.get_row(index);
      if (captures_rows) {
        const std::span<Value> change_row = row.first(triggers_.count_change_columns());
        co_await capture_row(change_row);
        if (get_outcome(change_row) == ConflictOutcome::kMoveSkipped) continue;
      }
      if (node_.output_column_count > 0)
        std::ranges::move(row.last(node_.output_column_count), batch.append_row().begin());
    }
    co_await changed_rows_.enforce_budget();
    co_return true;
  }

  Task<> buffer_output(RowBatch& batch) {
    while (co_await modify_rows(batch, kBatchRowCount)) {
      for (size_t index = 0; index < batch.get_row_count(); ++index)
        output_rows_.get_spool()->append_row(batch.get_row(index));
      co_await output_rows_.enforce_budget();
    }
    output_ = create_spool_operator(output_rows_.get_spool(), node_.output_column_count, context_);
  }

  // Appends the events of the change row `row` to TriggerEvents::rows.
  Task<> capture_row(std::span<Value> row) {
    const TriggerType event = get_change_event(triggers_, row);
    if (event == kUpdateEvent && triggers_.is_moved_row(row)) return capture_movement(row);
    return append_event(row, event);
  }

  // As in PostgreSQL 15, the transition tables have an update for UPDATE, and a deletion and an
  // insertion for MERGE. The keys that reference the row have an update if it still exists.
  Task<> capture_movement(std::span<Value> row) {
    constexpr EventOmissions kOmitsTransitionRows = kOmitsOldTransitionRow | kOmitsNewTransitionRow;
    const bool is_merge = std::holds_alternative<MergeNode>(plan_node_.inputs[0]->operation);
    const EventOmissions part_omissions = is_merge ? 0 : kOmitsTransitionRows;
    EventOmissions update_omissions = kOmitsNewKeys | (is_merge ? kOmitsTransitionRows : 0);
    if (get_outcome(row) == ConflictOutcome::kMoveSkipped) {
      co_await append_event(row, kDeleteEvent, part_omissions);
      update_omissions |= kOmitsOldKeys | kOmitsNewTransitionRow;
    } else {
      co_await append_event(row, kDeleteEvent, part_omissions | kOmitsOldKeys);
      co_await append_event(row, kInsertEvent, part_omissions);
    }
    co_await append_event(row, kUpdateEvent, update_omissions, /*fires_triggers=*/false);
  }

  // Omits an event that no trigger and no key needs.
  Task<> append_event(std::span<Value> row, TriggerType event, EventOmissions omissions = 0,
                      bool fires_triggers = true) {
    std::string firing_flags(functions_.size(), 0);
    for (size_t index = 0; fires_triggers && index < functions_.size(); ++index) {
      const BoundTrigger& trigger = triggers_.triggers[index];
      if (!functions_[index] || !trigger.matches_type(kRowTrigger, event) ||
          !is_trigger_applicable(*triggers_.relation, *trigger.descriptor, event, row))
        continue;
      if (trigger.condition && !co_await test_trigger_condition(*trigger.condition, row, context_))
        continue;
      firing_flags[index] = 1;
      context_.pending_keys->get_trigger_events()[modification_index_].fires_row_trigger[index] =
          true;
    }
    if (std::ranges::count(firing_flags, 1) == 0 && !triggers_.has_transition_table() &&
        !has_key_event(*triggers_.relation, event, row))
      co_return;
    event_row_.assign(row.begin(), row.end());
    event_row_.back() = Value::from_integer(event | omissions);
    event_row_.push_back(Value::from_string(firing_flags));
    changed_rows_.get_spool()->append_row(event_row_);
    context_.pending_keys->record_changed_row(modification_index_);
  }

  const PlanNode& plan_node_;
  const TriggerNode& node_;
  const TriggerSet& triggers_;
  OperatorPtr input_;
  OperatorPtr output_;
  ExecutionContext& context_;
  // As in TriggerEvents.
  std::vector<std::shared_ptr<TriggerFunction>> functions_;
  BudgetedSpool changed_rows_;
  BudgetedSpool output_rows_;
  RowBatch input_rows_;
  Row event_row_;
  // In StatementEvents::trigger_events.
  size_t modification_index_ = 0;
  bool has_started_ = false;
  bool writes_row_by_row_ = false;
};

}  // namespace

OperatorPtr create_trigger_operator(const PlanNode& node, OperatorPtr input,
                                    ExecutionContext& context) {
  const auto& trigger = std::get<TriggerNode>(node.operation);
  if (trigger.stage == TriggerNode::Stage::kRows)
    return std::make_unique<RowTriggerOperator>(trigger, std::move(input), context);
  return std::make_unique<StatementTriggerOperator>(node, std::move(input), context);
}

bool can_triggers_change_column(const TriggerSet& triggers, uint32_t column_index,
                                ExecutionContext& context) {
  const ColumnDescriptor& column = triggers.relation->columns[column_index];
  const auto& functions = get_functions(triggers, context);
  for (size_t index = 0; index < functions.size(); ++index) {
    if (functions[index] &&
        triggers.triggers[index].matches_type(kBeforeTrigger | kRowTrigger, kUpdateEvent) &&
        (column.is_generated || functions[index]->can_change_column(column.name)))
      return true;
  }
  return false;
}

Task<bool> fire_row_triggers(const TriggerSet& triggers, TriggerType event, std::span<Value> row,
                             ExecutionContext& context) {
  co_await context.yield_if_needed();
  const auto& functions = get_functions(triggers, context);
  const RelationDescriptor& relation = *triggers.relation;
  for (size_t index = 0; index < relation.columns.size(); ++index) {
    if (relation.columns[index].is_generated) row[relation.columns.size() + index] = {};
  }
  const Partition* partition = nullptr;
  if (event == kInsertEvent && relation.is_partitioned()) {
    partition = find_row_leaf(relation, row.subspan(relation.columns.size()));
    // The insertion reports the error.
    if (partition == nullptr) co_return true;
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
    if (!co_await call_trigger(*functions[index], event, row, context)) co_return false;
    if (partition != nullptr && partition != &find_trigger_partition(relation, event, row))
      throw make_rerouted_row_error(relation, *trigger.descriptor, *partition);
  }
  co_return true;
}

}  // namespace tessera
