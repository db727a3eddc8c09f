#include "sql/binder/modification_binder.h"

#include <map>
#include "sql/binder/binder.h"
#include "sql/binder/conflict_target.h"
#include "sql/binder/domains.h"
#include "sql/binder/errors.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/returned_xmax.h"
#include "sql/binder/row_address.h"
#include "sql/binder/row_security.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/select_list.h"
#include "sql/binder/set_function_levels.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/trigger_binder.h"
#include "sql/parser/copy_statement.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// The limit on the rows of INSERT ... VALUES times the columns of the table.
constexpr size_t kMaxInsertValueCount = size_t{1} << 24;

void validate_value_count(const ast::InsertStatement& insert, size_t target_count,
                          size_t value_count) {
  if (value_count > target_count) {
    throw SqlError(SqlState::kSyntaxError, "INSERT has more expressions than target columns");
  }
  if (value_count < insert.columns.size()) {
    throw_at_position(insert.columns[value_count].position, SqlState::kSyntaxError,
                      "INSERT has more target columns than expressions");
  }
}

// Returns null for DEFAULT.
ExpressionPtr bind_assigned_value(ExpressionBinder& binder, const ast::Expression& value) {
  return value.kind == ast::ExpressionKind::kDefault ? nullptr : binder.bind_expression(value);
}

bool has_domain_default(const ColumnDescriptor& column) {
  return is_domain_type(column.type.domain) && !column.is_generated &&
         !get_domain_definition(column.type.domain).default_expression.empty();
}

ExpressionPtr use_default(StatementState& state, const RelationDescriptor& relation,
                          const StoredExpressions& stored, size_t column_index) {
  const ExpressionPtr& value = stored.defaults[column_index];
  if (value == nullptr) return make_constant({}, relation.columns[column_index].type);
  record_session_calls(state, value);
  record_default_calls(state.context, relation, relation.columns[column_index]);
  return value;
}

// Appends an assignment to each generated column whose inputs are assigned. RowUpdater evaluates it
// for the new row. A stored value can also be from before the replacement of a function. As in
// PostgreSQL, only an UPDATE keeps that.
void assign_generated_columns(const BindingContext& context, const RelationDescriptor& relation,
                              const StoredExpressions& stored, const std::vector<bool>& is_assigned,
                              bool is_update_statement, std::vector<Assignment>& assignments) {
  const std::vector<Assignment> inputs = assignments;
  if (inputs.empty()) return;
  for (uint32_t index = 0; index < relation.columns.size(); ++index) {
    const ColumnDescriptor& column = relation.columns[index];
    if (!column.is_generated || is_assigned[index]) continue;
    // An inlined function need not read its argument.
    bool is_affected = std::ranges::any_of(inputs, [&](const Assignment& input) {
      return mentions_column(column.default_expression, input.column_index);
    });
    visit_expression(*stored.defaults[index], [&](const Expression& node) {
      is_affected |= node.kind == ExpressionKind::kColumn && is_assigned[node.index];
    });
    if (!is_affected && (is_update_statement || !mentions_function(column.default_expression)))
      continue;
    assignments.push_back({index, stored.defaults[index]});
    record_default_calls(context, relation, column);
  }
}

// Builds the rows that are inserted into one table.
class RowBuilder {
 public:
  // `targets` has the column index of each supplied value. `insert` is null for COPY.
  RowBuilder(StatementState& state, const RelationDescriptor& relation,
             const StoredExpressions& stored, std::span<const uint32_t> targets,
             const ast::InsertStatement* insert = nullptr)
      : state_(state),
        relation_(relation),
        stored_(stored),
        targets_(targets),
        insert_(insert),
        defaults_(relation.columns.size()) {}

  void allow_generated_values() { allows_generated_values_ = true; }

  // Returns all columns. A null or missing element of `values` gives the default. `syntax` is
  // empty or parallel to `values`, and provides the positions of errors.
  ExpressionList build_row(ExpressionList values, std::span<const ast::Expression> syntax = {}) {
    if (insert_ != nullptr) combine_column_parts(values);
    ExpressionList row(relation_.columns.size());
    for (size_t index = 0; index < values.size(); ++index) {
      if (values[index] == nullptr) continue;
      row[targets_[index]] = run_at_position(syntax.empty() ? 0 : syntax[index].position, [&] {
        return state_.builder.coerce_to_column(std::move(values[index]),
                                               relation_.columns[targets_[index]]);
      });
      if (!accepts_value(relation_.columns[targets_[index]])) row[targets_[index]] = nullptr;
    }
    for (size_t index = 0; index < row.size(); ++index) {
      if (row[index] != nullptr) continue;
      if (defaults_[index] == nullptr) {
        const ColumnDescriptor& column = relation_.columns[index];
        if (column.is_generated) record_default_calls(state_.context, relation_, column);
        defaults_[index] = column.is_generated ? make_constant({}, column.type)
                                               : use_default(state_, relation_, stored_, index);
      }
      row[index] = defaults_[index];
    }
    return row;
  }

 private:
  // For INSERT INTO t (a.x, a.y): gives the first of a column's `values` the whole column, and
  // clears the others.
  void combine_column_parts(ExpressionList& values) {
    for (size_t index = 0; index < std::min(insert_->columns.size(), values.size()); ++index) {
      const ast::Expression* part = insert_->columns[index].part.get();
      if (part == nullptr) continue;
      const Scope scope(state_.command_scope);
      const ExpressionPtr value = std::exchange(values[index], nullptr);
      ExpressionPtr& container =
          values[std::ranges::find(targets_, targets_[index]) - targets_.begin()];
      if (container == nullptr)
        container = make_constant({}, relation_.columns[targets_[index]].type);
      container = ExpressionBinder(state_, scope, {.name = "INSERT"})
                      .bind_partial_assignment(*part, container, value);
    }
  }

  // Returns false if the column gets its default although the statement supplies a value.
  [[nodiscard]] bool accepts_value(const ColumnDescriptor& column) const {
    if (column.is_generated && !allows_generated_values_) {
      throw SqlError(
          insert_ != nullptr ? SqlState::kGeneratedAlways : SqlState::kInvalidColumnReference,
          R"(cannot insert a non-DEFAULT value into column "{}")", column.name)
          .with_detail("It is a generated column.");
    }
    if (column.identity == ColumnIdentity::kNone || insert_ == nullptr) return true;
    if (insert_->overrides_user_value) return false;
    if (column.identity == ColumnIdentity::kAlways && !insert_->overrides_system_value) {
      throw SqlError(SqlState::kGeneratedAlways,
                     R"(cannot insert a non-DEFAULT value into column "{}")", column.name)
          .with_hint("The column is GENERATED ALWAYS. Use OVERRIDING SYSTEM VALUE.");
    }
    return true;
  }

  StatementState& state_;
  const RelationDescriptor& relation_;
  const StoredExpressions& stored_;
  std::span<const uint32_t> targets_;
  const ast::InsertStatement* insert_;
  bool allows_generated_values_ = false;
  // Set on first use, and shared by all rows.
  ExpressionList defaults_;
};

// Returns a query of `values`, whose rows have all columns of the table. As in PostgreSQL, it
// evaluates a row's columns `targets` in that order, and then the defaults of the others.
BoundSelect evaluate_defaults_last(ValuesNode values, std::span<const uint32_t> targets) {
  ExpressionList outputs = values.rows[0];
  for (uint32_t index = 0; index < targets.size(); ++index)
    outputs[targets[index]] = make_column(index, outputs[targets[index]]->type);
  for (ExpressionList& row : values.rows) {
    ExpressionList listed_values;
    for (const uint32_t target : targets) listed_values.push_back(std::move(row[target]));
    row = std::move(listed_values);
  }
  return project_source(std::move(values), std::move(outputs));
}

BoundSelect bind_inserted_values(StatementState& state, const RelationDescriptor& relation,
                                 std::span<const std::vector<ast::Expression>> rows,
                                 std::span<const uint32_t> targets, RowBuilder& row_builder) {
  if (rows.size() * relation.columns.size() > kMaxInsertValueCount) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "INSERT has {} rows of {} columns, but at most {} values are allowed",
                   rows.size(), relation.columns.size(), kMaxInsertValueCount)
        .with_hint("Use COPY or several statements.");
  }
  const Scope scope(state.command_scope);
  std::vector<FunctionScanNode> calls;
  ExpressionBinder binder(
      state, scope, {.name = "VALUES", .set_returning_calls = rows.size() == 1 ? &calls : nullptr});
  ValuesNode values;
  values.rows.reserve(rows.size());
  for (const auto& row : rows) {
    ExpressionList row_values;
    row_values.reserve(row.size());
    for (const auto& value : row) row_values.push_back(bind_assigned_value(binder, value));
    values.rows.push_back(row_builder.build_row(std::move(row_values), row));
  }
  if (values.rows.size() == 1) {
    BoundSelect select = project_source(ValuesNode{.rows = {{}}}, std::move(values.rows[0]));
    select.set_returning_calls = std::move(calls);
    separate_nested_calls(select);
    return select;
  }
  targets = targets.first(rows[0].size());
  const auto has_listed_call = [&](const ExpressionList& row) {
    return std::ranges::any_of(targets, [&](uint32_t index) { return row[index]->can_suspend(); });
  };
  if (std::ranges::any_of(values.rows, has_listed_call)) {
    std::vector<uint32_t> distinct_targets;
    for (const uint32_t target : targets) {
      if (std::ranges::count(distinct_targets, target) == 0) distinct_targets.push_back(target);
    }
    return evaluate_defaults_last(std::move(values), distinct_targets);
  }
  ExpressionList outputs;
  for (const auto& column : relation.columns) {
    outputs.push_back(make_column(outputs.size(), column.type));
  }
  return project_source(std::move(values), std::move(outputs));
}

bool has_field_expansion(const std::vector<ast::Expression>& row) {
  return std::ranges::any_of(row, is_field_expansion);
}

BoundSelect bind_inserted_rows(StatementState& state, const ast::InsertStatement& insert,
                               const ModificationTarget& target, const StoredExpressions& stored) {
  const RelationDescriptor& relation = *target.get_table();
  if (insert.source == nullptr) {
    return project_source(ValuesNode{.rows = {{}}},
                          RowBuilder(state, relation, stored, {}, &insert).build_row({}));
  }
  const ast::SelectStatement& source = *insert.source;
  if (!source.values.empty() && source.order_by.empty() && !source.limit && !source.offset &&
      !source.locking && source.with.tables.empty() &&
      std::ranges::none_of(source.values, has_field_expansion)) {
    const std::vector<uint32_t> targets =
        target.resolve_columns(insert.columns, source.values[0].size());
    RowBuilder row_builder(state, relation, stored, targets, &insert);
    validate_values_sizes(source.values);
    validate_value_count(insert, targets.size(), source.values[0].size());
    return bind_inserted_values(state, relation, source.values, targets, row_builder);
  }

  // As in PostgreSQL, an error in the column list comes first.
  std::ignore = target.resolve_columns(insert.columns, 0);
  BoundSelect select = bind_untyped_select(state, source, state.command_scope);
  const size_t value_count = select.columns.size() - (state.context.assigns_row_keys ? 1 : 0);
  const std::vector<uint32_t> targets = target.resolve_columns(insert.columns, value_count);
  RowBuilder row_builder(state, relation, stored, targets, &insert);
  validate_value_count(insert, targets.size(), value_count);
  ExpressionList values;
  for (uint32_t index = 0; index < value_count; ++index) {
    ExpressionPtr& output = select.outputs[index];
    // An untyped literal or parameter moves out of the query, to get the column's type.
    values.push_back(output->type.id == TypeId::kUnknown
                         ? std::exchange(output, make_constant({}, TypeId::kText))
                         : make_column(index, output->type));
  }
  ExpressionList row = row_builder.build_row(std::move(values));
  if (state.context.assigns_row_keys) row.push_back(make_column(value_count, TypeId::kBytea));
  return project_select(std::move(select), std::move(row));
}

SelectList bind_returning(StatementState& state, const Scope& scope, RelationId target_id,
                          std::span<const ast::SelectItem> items) {
  const size_t earlier_lock_count = state.nonblocking_relation_ids.size();
  const bool has_read_cte = !state.cte_references.empty();
  SelectList list = bind_select_list(state, scope, {.name = "RETURNING"}, items);
  // In PostgreSQL, such a subquery runs after the first row's write, and here after a whole batch.
  const bool is_first_cte_reader = !has_read_cte && !state.cte_references.empty();
  if (std::ranges::count(std::span(state.nonblocking_relation_ids)
                             .subspan(is_first_cte_reader ? 0 : earlier_lock_count),
                         target_id) > 0) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "SKIP LOCKED or NOWAIT on the modified table is not supported in RETURNING");
  }
  if (!items.empty() && list.outputs.empty()) {
    throw SqlError(SqlState::kSyntaxError, "RETURNING must have at least one column");
  }
  if (std::ranges::any_of(list.outputs, uses_stored_key)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "ctid of a table without a primary key is not supported in RETURNING");
  }
  resolve_output_types(state.builder, list.outputs, list.columns);
  return list;
}

// `table_scope` has only the target table. `rows` gets the check of the arbiters' parameters.
std::optional<ConflictAction> bind_conflict_action(StatementState& state, const Scope& table_scope,
                                                   const ModificationTarget& target,
                                                   const StoredExpressions& stored,
                                                   const ast::OnConflictClause& clause,
                                                   StatementState::ConflictClause clause_state,
                                                   BoundSelect& rows) {
  if (!clause.constraint_name.empty()) target.record_row_read();
  Scope scope = table_scope;
  target.add_to_scope(scope, "excluded");
  state.conflict_clause = &clause_state;
  ConflictAction action{bind_assignments(state, scope, target, stored, clause.assignments),
                        bind_where(state, scope, clause.where)};
  state.conflict_clause = nullptr;
  action.dependent_subqueries = std::move(clause_state.dependent_subqueries);
  if (!action.assignments.empty())
    action.condition = target.guard_condition(state.builder, action.condition);
  if (const ExpressionPtr check =
          infer_arbiters(state, table_scope, *target.get_table(), stored.indexes, clause, action)) {
    ExpressionPtr& filter = rows.grouping ? rows.having : rows.where;
    filter = filter ? make_conjunction({check, filter}) : check;
  }
  if (action.arbiters.empty()) return std::nullopt;
  return action;
}

Privileges get_insert_privileges(const ast::InsertStatement& insert) {
  const ast::OnConflictClause* clause = insert.on_conflict.get();
  Privileges privileges = kInsertPrivilege;
  if (clause == nullptr) return privileges;
  if (!clause->index_keys.empty() || !clause->constraint_name.empty())
    privileges |= kSelectPrivilege;
  return clause->assignments.empty() ? privileges : privileges | kUpdatePrivilege;
}

// Clears `is_shared` for the subqueries of a view's columns that the statement refers to only once.
void unshare_single_use_subqueries(StatementState& state, const ExpressionPtr& where,
                                   ExpressionList expressions,
                                   std::span<const Assignment> assignments = {}) {
  if (!where) return;
  expressions.push_back(where);
  for (const Assignment& assignment : assignments) expressions.push_back(assignment.value);
  std::map<uint32_t, size_t> use_counts;
  for (const ExpressionPtr& expression : expressions) {
    visit_expression(*expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kSubplan) ++use_counts[node.index];
    });
  }
  for (const auto& [index, use_count] : use_counts) {
    if (use_count == 1) state.subqueries[index].is_shared = false;
  }
}

}  // namespace

// As in PostgreSQL, a view's column has the default of its domain, which hides that of the table.
std::shared_ptr<const StoredExpressions> load_target_expressions(const BindingContext& context,
                                                                 const ModificationTarget& target) {
  auto stored = StoredExpressionCache::load_expressions(context, target.get_table());
  record_constraint_calls(context, *target.get_table());
  if (!target.is_view()) return stored;
  const auto result = std::make_shared<StoredExpressions>(*stored);
  for (uint32_t index = 0; index < result->defaults.size(); ++index) {
    const ColumnDescriptor& column = target.get_table()->columns[index];
    if (has_domain_default(column) && target.is_view_column(index))
      result->defaults[index] = bind_inherited_default(copy_without_relation_uses(context), column);
  }
  return result;
}

BoundSelect compute_generated_columns(BoundSelect rows, const RelationDescriptor& relation,
                                      const StoredExpressions& stored,
                                      std::span<const uint32_t> supplied_columns) {
  if (std::ranges::none_of(relation.columns, &ColumnDescriptor::is_generated)) return rows;
  // plan_with_triggers computes them from the result of the triggers.
  if (std::ranges::any_of(relation.triggers, [](const TriggerDescriptor& trigger) {
        return trigger.firing_mode != 'D' &&
               trigger.matches_type(kBeforeTrigger | kRowTrigger, kInsertEvent);
      }))
    return rows;
  ExpressionList outputs;
  for (const ColumnDescriptor& column : relation.columns) {
    const size_t index = outputs.size();
    const bool is_computed =
        column.is_generated && std::ranges::count(supplied_columns, index) == 0;
    outputs.push_back(is_computed ? stored.defaults[index] : make_column(index, column.type));
  }
  // See BindingContext::assigns_row_keys.
  if (rows.columns.size() > outputs.size())
    outputs.push_back(make_column(outputs.size(), TypeId::kBytea));
  return project_select(std::move(rows), std::move(outputs));
}

std::vector<Assignment> bind_assignments(StatementState& state, const Scope& scope,
                                         const ModificationTarget& target,
                                         const StoredExpressions& stored,
                                         std::span<const ast::Assignment> syntax,
                                         bool is_update_statement) {
  const RelationDescriptor& relation = *target.get_table();
  ExpressionBinder binder(state, scope, {.name = "UPDATE"});
  std::vector<Assignment> assignments;
  assignments.reserve(syntax.size());
  for (const ast::Assignment& assignment : syntax) {
    if (ast::is_partial_assignment(assignment.value)) continue;
    assignments.push_back({.value = bind_assigned_value(binder, assignment.value)});
  }
  std::vector<bool> is_assigned(relation.columns.size());
  // The columns whose fields or elements are assigned, with their new values.
  std::map<uint32_t, ExpressionPtr> containers;
  auto next_assignment = assignments.begin();
  for (const ast::Assignment& assignment : syntax) {
    const uint32_t column_index = target.resolve_column(assignment.column);
    const ColumnDescriptor& column = relation.columns[column_index];
    const bool is_partial = ast::is_partial_assignment(assignment.value);
    if (is_assigned[column_index] && !(is_partial && containers.contains(column_index))) {
      throw SqlError(SqlState::kSyntaxError, "multiple assignments to same column \"{}\"",
                     column.name);
    }
    is_assigned[column_index] = true;
    if (assignment.value.kind != ast::ExpressionKind::kDefault &&
        ((column.identity == ColumnIdentity::kAlways && !assignment.overrides_system_value) ||
         column.is_generated)) {
      throw SqlError(SqlState::kGeneratedAlways, R"(column "{}" can only be updated to DEFAULT)",
                     column.name);
    }
    if (is_partial) {
      ExpressionPtr& container =
          containers.try_emplace(column_index, make_column(column_index, column.type))
              .first->second;
      container = binder.bind_partial_assignment(assignment.value, container);
      continue;
    }
    next_assignment->column_index = column_index;
    ExpressionPtr& value = next_assignment++->value;
    // As in PostgreSQL, UPDATE uses the view's own default, which only a domain provides.
    if (value == nullptr && target.is_view() && !column.is_generated && !has_domain_default(column))
      value = make_constant({}, column.type.get_base_type());
    value = run_at_position(assignment.value.position, [&] {
      return value == nullptr ? use_default(state, relation, stored, column_index)
                              : state.builder.coerce_to_column(value, column);
    });
  }
  for (auto& [column_index, value] : containers)
    assignments.push_back({column_index, state.builder.coerce_to_column(
                                             std::move(value), relation.columns[column_index])});
  // PostgreSQL evaluates the assignments in the order of the columns.
  std::ranges::sort(assignments, {}, &Assignment::column_index);
  assign_generated_columns(state.context, relation, stored, is_assigned, is_update_statement,
                           assignments);
  return assignments;
}

ExpressionList bind_inserted_row(StatementState& state, const Scope& scope,
                                 const ModificationTarget& target, const StoredExpressions& stored,
                                 const ast::InsertStatement& insert,
                                 std::span<const ast::Expression> syntax) {
  ExpressionBinder binder(state, scope, {.name = "VALUES"});
  ExpressionList values;
  for (const ast::Expression& value : syntax) {
    if (is_field_expansion(value) || value.kind == ast::ExpressionKind::kStar) {
      std::ranges::move(binder.bind_row_fields(std::span(&value, 1)), std::back_inserter(values));
    } else {
      values.push_back(bind_assigned_value(binder, value));
    }
  }
  const std::vector<uint32_t> targets = target.resolve_columns(insert.columns, values.size());
  validate_value_count(insert, targets.size(), values.size());
  if (values.size() != syntax.size()) syntax = {};
  return RowBuilder(state, *target.get_table(), stored, targets, &insert)
      .build_row(std::move(values), syntax);
}

BoundStatement bind_insert(StatementState& state, const ast::InsertStatement& insert) {
  const ModificationTarget target(state, insert.table, get_insert_privileges(insert));
  const auto& relation = target.get_table();
  const auto stored = load_target_expressions(state.context, target);
  const bool has_cte_side_effects = !state.side_effects.empty();
  BoundSelect rows = compute_generated_columns(bind_inserted_rows(state, insert, target, *stored),
                                               *relation, *stored);
  Scope scope(state.command_scope);
  target.add_to_scope(scope, insert.alias);
  std::optional<ConflictAction> on_conflict;
  if (insert.on_conflict) {
    on_conflict = bind_conflict_action(state, scope, target, *stored, *insert.on_conflict,
                                       {is_single_row(rows), has_cte_side_effects}, rows);
  }
  add_row_address(scope);
  if (!target.is_view()) scope.add_system_column("xmax", make_xmax_column(*relation));
  SelectList returning = bind_returning(state, scope, relation->id, insert.returning);
  validate_xmax_uses(*relation, returning.outputs);
  BoundInsert bound{relation, std::move(rows), stored->checks, std::move(returning.outputs),
                    std::move(on_conflict)};
  const bool can_update = insert.on_conflict && !insert.on_conflict->assignments.empty();
  bound.triggers = can_update && bound.on_conflict
                       ? bind_triggers(state.context, relation, kInsertEvent | kUpdateEvent,
                                       bound.on_conflict->assignments, /*is_upsert=*/true)
                       : bind_triggers(state.context, relation, kInsertEvent);
  bound.policies = target.bind_policies(state);
  resolve_returned_sequence_values(state, bound);
  return {.node = std::move(bound), .result_columns = std::move(returning.columns)};
}

BoundStatement bind_update(StatementState& state, const ast::UpdateStatement& update) {
  const ModificationTarget target(state, update.table, kUpdatePrivilege);
  const auto& relation = target.get_table();
  const auto stored = load_target_expressions(state.context, target);
  FromClause from_clause(state, state.command_scope);
  auto from = from_clause.bind_target(target, update.alias, update.from);
  const Scope& scope = from_clause.get_scope();
  ExpressionPtr where = target.restrict_condition(bind_where(state, scope, update.where));
  SelectList returning = bind_returning(state, scope, relation->id, update.returning);
  BoundUpdate bound{relation,
                    std::move(from),
                    std::move(where),
                    bind_assignments(state, scope, target, *stored, update.assignments,
                                     /*is_update_statement=*/true),
                    stored->checks,
                    std::move(returning.outputs)};
  bound.triggers = bind_triggers(state.context, relation, kUpdateEvent, bound.assignments);
  bound.view_rows = target.bind_view_rows(state);
  if (target.is_view())
    unshare_single_use_subqueries(state, bound.where, bound.returning, bound.assignments);
  bound.policies = target.bind_policies(state);
  resolve_returned_sequence_values(state, bound);
  return {.node = std::move(bound), .result_columns = std::move(returning.columns)};
}

BoundStatement bind_delete(StatementState& state, const ast::DeleteStatement& deletion) {
  const ModificationTarget target(state, deletion.table, kDeletePrivilege);
  const auto& relation = target.get_table();
  FromClause from_clause(state, state.command_scope);
  auto from = from_clause.bind_target(target, deletion.alias, deletion.from);
  const Scope& scope = from_clause.get_scope();
  ExpressionPtr where = target.restrict_condition(bind_where(state, scope, deletion.where));
  SelectList returning = bind_returning(state, scope, relation->id, deletion.returning);
  if (target.is_view()) unshare_single_use_subqueries(state, where, returning.outputs);
  return {
      .node = BoundDelete{relation, std::move(from), std::move(where), std::move(returning.outputs),
                          bind_triggers(state.context, relation, kDeleteEvent),
                          target.bind_view_rows(state), target.bind_policies(state)},
      .result_columns = std::move(returning.columns)};
}

BoundCopy bind_copy_from(const ast::CopyStatement& copy, const BindingContext& context) {
  if (const auto view = resolve_table(context, copy.table).relation;
      view->kind == RelationKind::kView) {
    if (bind_triggers(context, view, kInsertEvent))
      throw SqlError(SqlState::kFeatureNotSupported,
                     "COPY into a view with triggers is not supported");
    throw SqlError(SqlState::kWrongObjectType, R"(cannot copy to view "{}")", copy.table.name);
  }
  StatementState state(context);
  const ModificationTarget named_target(state, copy.table, kInsertPrivilege);
  const auto& relation = named_target.get_table();
  if (is_table_restricted(context, nullptr, *relation)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "COPY FROM not supported with row-level security")
        .with_hint("Use INSERT statements instead.");
  }
  std::vector<uint32_t> targets = named_target.resolve_columns(copy.columns);
  if (copy.columns.empty()) {
    std::erase_if(targets, [&](uint32_t index) { return relation->columns[index].is_generated; });
  }
  ExpressionList values;
  for (const uint32_t target : targets) {
    const ExpressionPtr value = make_column(values.size(), relation->columns[target].type);
    // A backup must restore values that fail their domain, such as the NULL of an outer join.
    values.push_back(includes_generated_columns(copy) ? value : state.builder.check_input(value));
  }
  const auto stored = StoredExpressionCache::load_expressions(state.context, relation);
  record_constraint_calls(context, *relation);
  RowBuilder builder(state, *relation, *stored, targets);
  if (includes_generated_columns(copy)) builder.allow_generated_values();
  BoundSelect rows = project_source(CopySourceNode{static_cast<uint32_t>(targets.size())},
                                    builder.build_row(values));
  return {BoundInsert{relation,
                      compute_generated_columns(std::move(rows), *relation, *stored, targets),
                      stored->checks,
                      {},
                      std::nullopt,
                      bind_triggers(context, relation, kInsertEvent)},
          std::move(targets)};
}

}  // namespace tessera
