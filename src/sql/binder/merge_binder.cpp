#include "sql/binder/merge_binder.h"

#include <algorithm>
#include <map>
#include <utility>

#include "sql/binder/expression_binder.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/row_security.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/trigger_binder.h"

namespace tessera {
namespace {

using MergeAction = ast::MergeClause::Action;

Privileges get_merge_privileges(const ast::MergeStatement& merge) {
  Privileges privileges = 0;
  for (const ast::MergeClause& clause : merge.clauses) {
    privileges |= clause.action == MergeAction::kInsert   ? kInsertPrivilege
                  : clause.action == MergeAction::kUpdate ? kUpdatePrivilege
                  : clause.action == MergeAction::kDelete ? kDeletePrivilege
                                                          : kSelectPrivilege;
  }
  return privileges;
}

const ast::TableName& validate_merge_target(const BindingContext& context,
                                            const ast::TableName& name) {
  const ResolvedTable target = resolve_table(context, name);
  if (target.is_virtual || target.relation->kind == RelationKind::kView ||
      target.relation->is_materialized_view()) {
    throw SqlError(SqlState::kFeatureNotSupported, R"(cannot execute MERGE on relation "{}")",
                   name.name)
        .with_detail("The target of MERGE must be a table.");
  }
  if (name.is_only && target.relation->is_partitioned())
    throw SqlError(SqlState::kFeatureNotSupported,
                   "MERGE INTO ONLY a partitioned table is not supported");
  return name;
}

// Combines all clauses with the same action into one modification, whose values depend on the
// index of the row's clause.
class MergeBinder {
 public:
  MergeBinder(StatementState& state, const ast::MergeStatement& merge)
      : state_(state),
        merge_(merge),
        target_(state, validate_merge_target(state.context, merge.table),
                get_merge_privileges(merge)),
        relation_(target_.get_table()),
        stored_(load_target_expressions(state.context, target_)),
        from_clause_(state, state.command_scope) {}

  BoundMerge bind_statement() {
    BoundFromItem source =
        std::move(*from_clause_.bind_target(target_, merge_.alias, {&merge_.source, 1}));
    const Scope& scope = from_clause_.get_scope();
    BoundMerge bound{
        .node = {.relation = relation_,
                 .match_condition = ExpressionBinder(state_, scope, {.name = "JOIN conditions"})
                                        .bind_condition(merge_.condition, "JOIN/ON"),
                 .work_table_index = state_.work_table_count++}};
    const WorkTableNode rows{bound.node.work_table_index, scope.get_column_count() + 1};
    clause_index_ = make_column(scope.get_column_count(), TypeId::kInt4);
    bound.column_count = rows.column_count;
    Scope source_scope = scope;
    source_scope.hide_first_relation();
    ++state_.lazy_subquery_depth;
    for (const ast::MergeClause& clause : merge_.clauses)
      bound.node.clauses.push_back(bind_clause(clause, clause.is_matched ? scope : source_scope));
    --state_.lazy_subquery_depth;
    bind_modifications(rows, bound);
    bind_join(std::move(source), bound);
    return bound;
  }

 private:
  // The values of one column, with the index of each one's clause.
  using ClauseValues = std::vector<std::pair<size_t, ExpressionPtr>>;

  MergeNode::Clause bind_clause(const ast::MergeClause& clause, const Scope& scope) {
    const size_t clause_index = &clause - merge_.clauses.data();
    MergeNode::Clause bound{.is_matched = clause.is_matched};
    if (clause.condition) {
      bound.condition = ExpressionBinder(state_, scope, {.name = "MERGE WHEN conditions"})
                            .bind_condition(*clause.condition, "WHEN");
    }
    if (clause.action == MergeAction::kDelete) bound.event = kDeleteEvent;
    if (clause.action == MergeAction::kUpdate) {
      bound.event = kUpdateEvent;
      for (auto& [index, value] :
           bind_assignments(state_, scope, target_, *stored_, clause.assignments))
        updated_values_[index].emplace_back(clause_index, std::move(value));
    }
    if (clause.action == MergeAction::kInsert) {
      bound.event = kInsertEvent;
      const ExpressionList row =
          bind_inserted_row(state_, scope, target_, *stored_, clause.insert, clause.values);
      for (uint32_t index = 0; index < row.size(); ++index)
        inserted_values_[index].emplace_back(clause_index, row[index]);
    }
    events_ |= bound.event;
    return bound;
  }

  // Returns the value for the row's clause, or `other_value` for one that is not in `values`.
  ExpressionPtr select_value(std::span<const ClauseValues::value_type> values,
                             ExpressionPtr other_value, DataType type) {
    if (values.empty()) return other_value;
    ExpressionList children;
    for (const auto& [index, value] : values) {
      const ExpressionPtr number =
          make_constant(Value::from_integer(static_cast<int64_t>(index)), TypeId::kInt4);
      children.push_back(state_.builder.build_operator("=", {clause_index_, number}));
      children.push_back(value);
    }
    children.push_back(std::move(other_value));
    return make_expression(ExpressionKind::kCase, type, std::move(children));
  }

  // The same if `values` has every clause of its action.
  ExpressionPtr select_value(const ClauseValues& values, DataType type) {
    return select_value(std::span(values).first(values.size() - 1), values.back().second, type);
  }

  std::vector<Assignment> combine_assignments() {
    const size_t clause_count =
        std::ranges::count(merge_.clauses, MergeAction::kUpdate, &ast::MergeClause::action);
    std::vector<Assignment> assignments;
    for (const auto& [index, values] : updated_values_) {
      const ColumnDescriptor& column = relation_->columns[index];
      assignments.push_back(
          {index, column.is_generated ? values[0].second
                  : values.size() == clause_count
                      ? select_value(values, column.type)
                      : select_value(values, make_column(index, column.type), column.type)});
    }
    return assignments;
  }

  void bind_modifications(const WorkTableNode& rows, BoundMerge& bound) {
    std::vector<Assignment> assignments = combine_assignments();
    bound.triggers = bind_triggers(state_.context, relation_, events_, assignments);
    const MergePolicies policies =
        bind_merge_policies(state_, *relation_, events_, target_.reads_rows());
    if ((events_ & kDeleteEvent) != 0) {
      bound.deletion = {
          .relation = relation_, .where = policies.deleted_row_check, .locked_rows = rows};
    }
    if ((events_ & kUpdateEvent) != 0) {
      bound.update = {.relation = relation_,
                      .where = policies.updated_row_check,
                      .assignments = std::move(assignments),
                      .check_constraints = stored_->checks,
                      .policies = {.update_check = policies.update_check},
                      .locked_rows = rows};
    }
    if ((events_ & kInsertEvent) == 0) return;
    ExpressionList row;
    for (const auto& [index, values] : inserted_values_)
      row.push_back(select_value(values, relation_->columns[index].type));
    bound.insert = {.relation = relation_,
                    .rows = compute_generated_columns(project_source(rows, std::move(row)),
                                                      *relation_, *stored_),
                    .check_constraints = stored_->checks,
                    .policies = {.insert_check = policies.insert_check}};
  }

  void bind_join(BoundFromItem source, BoundMerge& bound) {
    BoundFromItem table{.source = BoundTable{relation_}, .column_count = source.first_column};
    if (target_.reads_rows())
      table.source = restrict_table(state_, BoundTable{relation_}, /*is_locked=*/false);
    ExpressionPtr& condition = bound.node.match_condition;
    const auto* visible_rows = std::get_if<std::unique_ptr<BoundSelect>>(&table.source);
    const ExpressionPtr is_visible = visible_rows != nullptr ? (*visible_rows)->where : nullptr;
    bound.join = join_items(std::move(table), std::move(source)).source;
    BoundJoin& join = *std::get<std::unique_ptr<BoundJoin>>(bound.join);
    join.kind = (events_ & kInsertEvent) != 0 ? JoinKind::kRight : JoinKind::kInner;
    join.condition = condition;
    if (is_visible) {
      condition = make_expression(
          ExpressionKind::kCase, TypeId::kBool,
          {is_visible, condition, make_constant(Value::from_bool(false), TypeId::kBool)});
    }
    visit_expression(*condition, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kSubplan) state_.subqueries[node.index].is_shared = true;
    });
  }

  StatementState& state_;
  const ast::MergeStatement& merge_;
  const ModificationTarget target_;
  const std::shared_ptr<const RelationDescriptor> relation_;
  const std::shared_ptr<const StoredExpressions> stored_;
  FromClause from_clause_;
  // The last column of the work table.
  ExpressionPtr clause_index_;
  TriggerType events_ = 0;
  // By column index.
  std::map<uint32_t, ClauseValues> updated_values_;
  std::map<uint32_t, ClauseValues> inserted_values_;
};

}  // namespace

BoundStatement bind_merge(StatementState& state, const ast::MergeStatement& merge) {
  return {.node = std::make_unique<BoundMerge>(MergeBinder(state, merge).bind_statement())};
}

}  // namespace tessera
