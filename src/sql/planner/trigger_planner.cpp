#include "sql/planner/trigger_planner.h"

#include "sql/binder/trigger_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/reference_changes.h"
#include "sql/plan/trigger_conditions.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/merge_planner.h"
#include "sql/planner/relocation.h"

namespace tessera {
namespace {

constexpr TriggerType kBeforeRow = kBeforeTrigger | kRowTrigger;

template <typename Statement>
constexpr TriggerType kStatementEvent =
    std::is_same_v<Statement, BoundDelete> ? kDeleteEvent : kUpdateEvent;

// Whether the write must take its rows from a TriggerNode of the stage kRows.
bool needs_row_stage(const TriggerSet& triggers, TriggerType event) {
  return triggers.has_trigger(kBeforeRow, triggers.get_row_events(event)) ||
         has_volatile_condition(triggers);
}

ExpressionList list_row_columns(const RelationDescriptor& relation, size_t first_index) {
  ExpressionList columns;
  for (const ColumnDescriptor& column : relation.columns)
    columns.push_back(make_column(first_index + columns.size(), column.type));
  return columns;
}

// An empty `old_row` or `new_row` stands for NULLs, and a null `outcome` for kNoConflict.
ExpressionList make_change_row(const RelationDescriptor& relation, const ExpressionList& old_row,
                               const ExpressionList& new_row,
                               const ExpressionPtr& outcome = nullptr) {
  ExpressionList row;
  for (const ExpressionList* part : {&old_row, &new_row}) {
    for (size_t index = 0; index < relation.columns.size(); ++index)
      row.push_back(part->empty() ? make_constant({}, relation.columns[index].type)
                                  : (*part)[index]);
  }
  row.push_back(outcome ? outcome : make_constant(Value::from_integer(0), TypeId::kInt4));
  return row;
}

// Builds the top of a plan. It replaces the RETURNING list of the write by the columns that it
// needs.
class TriggerRootBuilder {
 public:
  // `change_row` is over the same columns as `returning`.
  TriggerRootBuilder(std::shared_ptr<const TriggerSet> triggers, ExpressionList& returning,
                     const ExpressionList& change_row)
      : triggers_(std::move(triggers)), outputs_(std::exchange(returning, {})) {
    if (!outputs_.empty()) {
      returning = Pipeline::renumber_columns(list_uses(outputs_));
      if (returning.empty()) returning = {make_constant({}, TypeId::kBool)};
    }
    output_column_count_ = returning.size();
    returning.insert(returning.begin(), change_row.begin(), change_row.end());
  }

  PlanNodePtr take_root(PlanNodePtr write) {
    PlanNodePtr root =
        make_plan_node(TriggerNode{TriggerNode::Stage::kStatement, triggers_, output_column_count_},
                       std::move(write));
    if (outputs_.empty()) return root;
    return make_plan_node(ProjectNode{std::move(outputs_)}, std::move(root));
  }

 private:
  std::shared_ptr<const TriggerSet> triggers_;
  ExpressionList outputs_;
  uint32_t output_column_count_ = 0;
};

// Returns `outputs`, which are over the FROM clause, for each row that `statement` modifies. The
// rows of a table are locked and have their newest values.
template <typename Statement>
Pipeline plan_modified_rows(Statement& statement, ExpressionList outputs,
                            PlanningContext& context) {
  if (statement.locked_rows)
    return read_locked_rows(*statement.locked_rows, statement.where, std::move(outputs));
  BoundFromItem source{.source = BoundTable{statement.relation}};
  source.column_count = count_source_columns(source.source);
  const bool is_view = statement.view_rows != nullptr;
  const bool is_join = statement.from.has_value();
  // A volatile function in WHERE or FROM sees the changes of the earlier rows.
  const bool selects_on_demand =
      context.session_accesses.changes_tables() &&
      (is_join || (statement.where && needs_coordinator(*statement.where)));
  if (is_view) source.source = std::move(statement.view_rows);
  if (statement.from) source = join_items(std::move(source), std::move(*statement.from));
  if (is_view) {
    Pipeline rows =
        plan_joins(std::move(source.source), statement.where, list_uses(outputs), context);
    rows.gather_columns(list_uses(outputs));
    if (!selects_on_demand) rows.add_operator(SortNode{});
    rows.project_rows(std::move(outputs));
    return rows;
  }
  ExpressionList identity = make_row_identity(*statement.relation, 0);
  ExpressionUses uses = list_uses(outputs);
  for (ExpressionPtr& column : identity) uses.push_back(&column);
  KeyedScanBuilder scan(statement.relation, 0, statement.where, context);
  PlanNodePtr fragment = scan.take_locking_fragment(nullptr, uses);
  fragment->inputs[0]->operation =
      LockNode{.policy = {std::is_same_v<Statement, BoundDelete> ? kUpdateLock : kNoKeyUpdateLock},
               .precedes_write = true};
  Pipeline rows =
      plan_joins(std::move(source.source), statement.where, list_uses(scan.get_inputs()), context);
  rows.project_rows(scan.get_inputs());
  rows.add_keyed_gather({}, std::move(fragment));
  if (is_join) rows.add_operator(DistinctNode{std::move(identity)});
  if (!selects_on_demand) rows.add_operator(SortNode{});
  rows.project_rows(std::move(outputs));
  return rows;
}

// Plans an UPDATE or DELETE of a view. RETURNING sees the part of `change_row` at `result_offset`.
template <typename Statement>
PlanNodePtr plan_view_change(Statement& statement, ExpressionList change_row, size_t result_offset,
                             PlanningContext& context) {
  TriggerRootBuilder builder(statement.triggers, statement.returning, {});
  for (ExpressionPtr& output : statement.returning) {
    output = replace_columns(output, [&](const Expression& column) {
      if (column.index < statement.relation->columns.size())
        return make_column(result_offset + column.index, column.type);
      change_row.push_back(make_column(column.index, column.type));
      return make_column(change_row.size() - 1, column.type);
    });
  }
  const auto column_count = static_cast<uint32_t>(change_row.size());
  Pipeline rows = plan_modified_rows(statement, std::move(change_row), context);
  rows.add_operator(TriggerNode{TriggerNode::Stage::kRows, statement.triggers, column_count,
                                kStatementEvent<Statement>});
  rows.project_rows(std::move(statement.returning));
  return builder.take_root(rows.take_root());
}

// Returns the row security check `check` over a change row. The rows that a RelocateNode checks
// pass.
ExpressionPtr make_change_row_check(const TriggerSet& triggers, const ExpressionPtr& check) {
  ExpressionPtr result = shift_columns(triggers.substitute_stored_values(check),
                                       std::ssize(triggers.relation->columns));
  if (!triggers.relocates_moved_rows()) return result;
  const auto outcome = Value::from_integer(static_cast<int64_t>(ConflictOutcome::kMovePending));
  const ExpressionPtr is_moved =
      make_call(get_function_overloads(kTestIdentity).front(),
                {make_column(triggers.count_change_columns() - 1, TypeId::kInt4),
                 make_constant(outcome, TypeId::kInt4)},
                TypeId::kBool);
  return make_expression(ExpressionKind::kCase, TypeId::kBool,
                         {is_moved, make_constant(Value::from_bool(true), TypeId::kBool), result});
}

// In the expressions of a keyed write, the columns from this index on are those of the change row.
constexpr uint32_t kFirstChangeColumn = 1U << 24;

// Returns a tree that locks the rows of `statement`, computes `change_row` for each, runs the
// BEFORE ROW triggers, and runs `write` on `scan`.
template <typename Statement>
PlanNodePtr plan_keyed_write(Statement& statement, ExpressionList change_row,
                             KeyedScanBuilder& scan, PlanOperation write,
                             PlanningContext& context) {
  for (ExpressionPtr& input : scan.get_inputs()) {
    if (input->index < kFirstChangeColumn) change_row.push_back(input);
    input = make_column(input->index < kFirstChangeColumn ? change_row.size() - 1
                                                          : input->index - kFirstChangeColumn,
                        input->type);
  }
  const auto column_count = static_cast<uint32_t>(change_row.size());
  Pipeline rows = plan_modified_rows(statement, std::move(change_row), context);
  rows.add_operator(TriggerNode{TriggerNode::Stage::kRows, statement.triggers, column_count,
                                kStatementEvent<Statement>});
  if (const ExpressionPtr& check = statement.policies.update_check)
    rows.add_operator(FilterNode{make_change_row_check(*statement.triggers, check)});
  rows.project_rows(scan.get_inputs());
  rows.add_keyed_gather({}, make_plan_node(std::move(write), scan.take_scan()));
  return rows.take_root();
}

// Returns the assignments that store the triggers' result, which starts at `first_index`.
std::vector<Assignment> assign_triggered_row(const TriggerSet& triggers, size_t first_index) {
  std::vector<Assignment> assignments;
  for (uint32_t index = 0; const ColumnDescriptor& column : triggers.relation->columns) {
    assignments.push_back({index, column.is_generated
                                      ? triggers.stored_values[index]
                                      : make_column(first_index + index, column.type)});
    ++index;
  }
  return assignments;
}

bool assigns_enforced_key(const RelationDescriptor& table,
                          std::span<const Assignment> assignments) {
  return std::ranges::any_of(assignments, [&](const Assignment& assignment) {
    return is_enforced_key_column(table, assignment.column_index);
  });
}

// Gives a modification of `table` a set of `triggers`, which can be empty.
void record_row_order(std::shared_ptr<const TriggerSet>& triggers,
                      const std::shared_ptr<const RelationDescriptor>& table, TriggerType events,
                      std::span<const Assignment> assignments, const BindingContext& context) {
  TriggerSet result = triggers ? *triggers : *create_trigger_set(context, table, events, {});
  // A BEFORE trigger can change any column.
  result.captures_keys = has_enforced_keys(*table, events) ||
                         assigns_enforced_key(*table, assignments) ||
                         result.has_trigger(kBeforeRow, kUpdateEvent);
  triggers = std::make_shared<TriggerSet>(std::move(result));
}

void record_row_order(BoundCommand& command, const BindingContext& context) {
  std::span<const Assignment> assignments;
  if (auto* insert = std::get_if<BoundInsert>(&command)) {
    if (insert->on_conflict) assignments = insert->on_conflict->assignments;
    record_row_order(insert->triggers, insert->relation,
                     assignments.empty() ? kInsertEvent : kInsertEvent | kUpdateEvent, assignments,
                     context);
  } else if (auto* update = std::get_if<BoundUpdate>(&command)) {
    record_row_order(update->triggers, update->relation, kUpdateEvent, update->assignments,
                     context);
  } else if (auto* deletion = std::get_if<BoundDelete>(&command)) {
    record_row_order(deletion->triggers, deletion->relation, kDeleteEvent, {}, context);
  } else {
    BoundMerge& merge = *std::get<std::unique_ptr<BoundMerge>>(command);
    TriggerType events = 0;
    for (const MergeNode::Clause& clause : merge.node.clauses) events |= clause.event;
    if (merge.update) assignments = merge.update->assignments;
    record_row_order(merge.triggers, merge.node.relation, events, assignments, context);
  }
}

const TriggerSet* find_triggers(const BoundCommand& command) {
  return std::visit(
      Overloaded{[](const BoundSelect& /*select*/) -> const TriggerSet* { return nullptr; },
                 [](const std::unique_ptr<BoundMerge>& merge) { return merge->triggers.get(); },
                 [](const auto& modification) { return modification.triggers.get(); }},
      command);
}

}  // namespace

void prepare_combined_modifications(BoundCommand& main_command, PlanningContext& context) {
  std::vector<BoundCommand*> commands = {&main_command};
  for (BoundCte& cte : context.ctes) commands.push_back(&cte.command);
  std::erase_if(commands, [](const BoundCommand* command) {
    return std::holds_alternative<BoundSelect>(*command);
  });
  if (commands.size() < 2 || std::ranges::none_of(commands, [](const BoundCommand* command) {
        return find_triggers(*command) != nullptr;
      }))
    return;
  for (BoundCommand* command : commands) {
    record_row_order(*command, context.estimator.get_context());
    const TriggerSet& triggers = *find_triggers(*command);
    context.has_trigger_between_rows |=
        triggers.has_early_row_trigger() || has_volatile_condition(triggers);
  }
}

PlanNodePtr plan_with_triggers(BoundInsert& insert, PlanningContext& context) {
  const std::shared_ptr<const TriggerSet> triggers = insert.triggers;
  const RelationDescriptor& relation = *triggers->relation;
  const size_t column_count = relation.columns.size();
  const bool is_view = relation.kind == RelationKind::kView;
  const bool defers_updates = triggers->has_trigger(kBeforeRow, kUpdateEvent) ||
                              (insert.on_conflict && insert.on_conflict->deferred);
  ExpressionList change_row;
  if (triggers->captures_rows() || defers_updates) {
    if (insert.on_conflict) insert.on_conflict->returns_old_row = true;
    change_row = make_change_row(
        relation,
        insert.on_conflict ? list_row_columns(relation, column_count + 2) : ExpressionList(),
        list_row_columns(relation, 0), make_column(column_count + 1, TypeId::kInt4));
  }
  if (defers_updates && insert.on_conflict) {
    insert.on_conflict->triggers = triggers;
    insert.on_conflict->triggered_assignments = assign_triggered_row(*triggers, column_count);
  }
  TriggerRootBuilder builder(triggers, insert.returning, change_row);
  PlanNodePtr write = plan_node(std::move(insert), context).root;
  if (is_view || needs_row_stage(*triggers, kInsertEvent)) {
    PlanNodePtr& rows = write->inputs[0];
    const bool has_generated_column =
        std::ranges::any_of(relation.columns, &ColumnDescriptor::is_generated);
    rows = make_plan_node(ProjectNode{make_change_row(relation, {}, list_row_columns(relation, 0))},
                          std::move(rows));
    rows = make_plan_node(
        TriggerNode{TriggerNode::Stage::kRows, triggers,
                    static_cast<uint32_t>(triggers->count_change_columns()), kInsertEvent},
        std::move(rows));
    rows = make_plan_node(ProjectNode{list_row_columns(relation, column_count)}, std::move(rows));
    if (has_generated_column)
      rows = make_plan_node(ProjectNode{triggers->stored_values}, std::move(rows));
  }
  if (is_view)
    write->operation = ProjectNode{std::get<RoutedInsertNode>(write->operation).returning};
  return builder.take_root(std::move(write));
}

PlanNodePtr plan_with_triggers(BoundUpdate& update, PlanningContext& context) {
  const std::shared_ptr<const TriggerSet> triggers = update.triggers;
  const RelationDescriptor& relation = *triggers->relation;
  const size_t first_new_column = kFirstChangeColumn + relation.columns.size();
  const ExpressionList columns = list_row_columns(relation, 0);
  ExpressionList new_row = columns;
  for (const auto& [index, value] : update.assignments) {
    if (!relation.columns[index].is_generated) new_row[index] = value;
  }
  ExpressionList change_row = make_change_row(relation, columns, new_row);
  if (update.view_rows)
    return plan_view_change(update, std::move(change_row), columns.size(), context);
  TriggerRootBuilder builder(
      triggers, update.returning,
      triggers->captures_rows() ? make_change_row(relation, {}, columns) : ExpressionList());
  if (!needs_row_stage(*triggers, kUpdateEvent) && !update.policies.update_check)
    return builder.take_root(plan_node(std::move(update), context).root);
  UpdateNode write{assign_triggered_row(*triggers, first_new_column), update.check_constraints,
                   update.returning};
  write.returns_old_row = triggers->captures_rows();
  write.relocates_moved_rows = triggers->relocates_moved_rows();
  KeyedScanBuilder scan(update.relation, 0, nullptr, context);
  PlanNodePtr relocation = prepare_relocation(update.relation, write);
  if (write.relocates_moved_rows) {
    auto& node = std::get<RelocateNode>(relocation->operation);
    node.triggers = triggers;
    node.policy_check = update.policies.update_check;
    for (uint32_t index = 0; index < node.output_column_count; ++index) {
      const Expression& output = *write.returning[index];
      if (output.kind == ExpressionKind::kColumn && output.index < columns.size())
        node.new_columns.emplace_back(index, output.index);
    }
  }
  for (Assignment& target : write.assignments) target.value = scan.localize_columns(target.value);
  for (ExpressionPtr& output : write.returning) output = scan.localize_columns(output);
  PlanNodePtr root =
      plan_keyed_write(update, std::move(change_row), scan, std::move(write), context);
  if (!relocation) return builder.take_root(std::move(root));
  relocation->inputs[0] = std::move(root);
  return builder.take_root(std::move(relocation));
}

PlanNodePtr plan_with_triggers(BoundDelete& deletion, PlanningContext& context) {
  const std::shared_ptr<const TriggerSet> triggers = deletion.triggers;
  ExpressionList change_row =
      make_change_row(*triggers->relation, list_row_columns(*triggers->relation, 0), {});
  if (deletion.view_rows)
    return plan_view_change(deletion, std::move(change_row), /*result_offset=*/0, context);
  TriggerRootBuilder builder(triggers, deletion.returning,
                             triggers->captures_rows() ? change_row : ExpressionList());
  if (!needs_row_stage(*triggers, kDeleteEvent))
    return builder.take_root(plan_node(std::move(deletion), context).root);
  KeyedScanBuilder scan(deletion.relation, 0, nullptr, context);
  for (ExpressionPtr& output : deletion.returning) output = scan.localize_columns(output);
  return builder.take_root(plan_keyed_write(deletion, std::move(change_row), scan,
                                            DeleteNode{deletion.returning}, context));
}

}  // namespace tessera
