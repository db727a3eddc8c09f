#include "sql/binder/modification_target.h"

#include <absl/algorithm/container.h>

#include "catalog/column_order.h"
#include "sql/binder/errors.h"
#include "sql/binder/relation_uses.h"
#include "sql/binder/row_security.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/internal_functions.h"

namespace tessera {
namespace {

SqlError make_read_only_error(const RelationDescriptor& view) {
  return SqlError(SqlState::kObjectNotInPrerequisiteState, R"(cannot modify view "{}")", view.name)
      .with_detail(
          "An updatable view selects from one table or updatable view, without WITH, DISTINCT, "
          "GROUP BY, LIMIT, aggregates, windows or set operations.");
}

bool has_instead_trigger(const RelationDescriptor& view, Privileges privileges) {
  const TriggerType event = (privileges & kInsertPrivilege) != 0   ? kInsertEvent
                            : (privileges & kDeletePrivilege) != 0 ? kDeleteEvent
                                                                   : kUpdateEvent;
  return std::ranges::any_of(view.triggers, [&](const TriggerDescriptor& trigger) {
    return trigger.matches_type(kInsteadTrigger | kRowTrigger, event);
  });
}

// Whether `view`, which has been expanded, and the views below it each select from one relation.
bool has_single_table(const BindingContext& context, const RelationDescriptor& view,
                      Privileges privileges) {
  const ast::SelectStatement query = parse_view_query(view);
  const auto* name =
      query.from.size() == 1 ? std::get_if<ast::TableName>(&query.from[0].source) : nullptr;
  if (name == nullptr || !query.with.tables.empty()) return false;
  const ResolvedTable source = resolve_source(context, &view, *name);
  if (has_instead_trigger(*source.relation, privileges)) {
    throw SqlError(
        SqlState::kFeatureNotSupported,
        R"(modifying view "{}" through the INSTEAD OF trigger of view "{}" is not supported)",
        view.name, source.relation->name);
  }
  return !source.is_virtual && !source.relation->is_materialized_view() &&
         (source.relation->kind == RelationKind::kTable ||
          has_single_table(context, *source.relation, privileges));
}

// Replaces column i in `expression`, which can be null, by values[i].
ExpressionPtr substitute_columns(const ExpressionPtr& expression, const ExpressionList& values) {
  if (!expression) return nullptr;
  return rewrite_expression(expression, [&](const ExpressionPtr& node) {
    return node->kind == ExpressionKind::kColumn ? values[node->index] : nullptr;
  });
}

}  // namespace

ModificationTarget::ModificationTarget(StatementState& state, const ast::TableName& name,
                                       Privileges privileges)
    : privileges_(privileges) {
  for (const auto& transition_table : state.context.transition_tables) {
    if (!name.schema.empty() || name.name != transition_table->name) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(relation "{}" cannot be the target of a modifying statement)", name.name);
  }
  const ResolvedTable resolved = resolve_table(state.context, name);
  named_relation_ = table_ = resolved.relation;
  if (resolved.is_virtual) {
    throw_at_position(name.position, SqlState::kObjectNotInPrerequisiteState,
                      R"(cannot modify view "{}")", name.name);
  }
  if (table_->get_view().is_sequence) {
    throw SqlError(SqlState::kWrongObjectType, R"(cannot change sequence "{}")", name.name);
  }
  access_ = get_column_access(state, *named_relation_);
  if (has_instead_trigger(*table_, privileges)) {
    column_uses_ = record_relation_write(state, *table_, privileges, std::nullopt);
    return;
  }
  const std::vector<RelationUse>* uses = state.context.relation_uses;
  const size_t first_use_index = uses != nullptr ? uses->size() : 0;
  if (table_->kind == RelationKind::kView) {
    state.target_view = &reading_view_;
    const BoundSelect select = expand_view(state, *named_relation_);
    state.target_view = nullptr;
    if (!has_single_table(state.context, *named_relation_, privileges))
      throw make_read_only_error(*named_relation_);
    flatten_view(select);
    for (const ExpressionPtr& value : view_values_) {
      visit_expression(*value, [&](const Expression& node) {
        if (node.kind == ExpressionKind::kSubplan) state.subqueries[node.index].is_shared = true;
      });
    }
  }
  if (table_->is_materialized_view()) {
    throw SqlError(SqlState::kWrongObjectType, R"(cannot change materialized view "{}")",
                   table_->name);
  }
  if (name.is_only && named_relation_->is_partitioned())
    view_condition_ = make_constant(Value::from_bool(false), TypeId::kBool);
  column_uses_ = record_relation_write(state, *named_relation_, privileges, first_use_index);
}

std::unique_ptr<BoundSelect> ModificationTarget::bind_view_rows(StatementState& state) const {
  if (table_->kind != RelationKind::kView) return nullptr;
  BoundSelect rows = expand_view(state, *table_);
  ExpressionList outputs;
  for (const ColumnDescriptor& column : table_->columns)
    outputs.push_back(make_column(outputs.size(), column.type));
  outputs.push_back(make_constant({}, TypeId::kInt4));
  outputs.push_back(make_constant({}, TypeId::kBytea));
  return std::make_unique<BoundSelect>(project_select(std::move(rows), std::move(outputs)));
}

BoundPolicies ModificationTarget::bind_policies(StatementState& state) const {
  return bind_write_policies(state, reading_view_, *table_,
                             privileges_ | (reads_rows() ? kSelectPrivilege : 0));
}

void ModificationTarget::flatten_view(const BoundSelect& select) {
  if (select.grouping || select.having || !select.windows.empty() ||
      !select.set_returning_calls.empty() || select.is_distinct || !select.distinct_on.empty() ||
      select.limit || select.offset) {
    throw make_read_only_error(*named_relation_);
  }
  ExpressionList values(select.outputs.begin(),
                        select.outputs.begin() + std::ssize(select.columns));
  ExpressionPtr condition = select.where;
  if (const auto* table = std::get_if<BoundTable>(&select.source)) {
    table_ = table->relation;
  } else {
    flatten_view(*std::get<std::unique_ptr<BoundSelect>>(select.source));
    for (ExpressionPtr& value : values) value = substitute_columns(value, view_values_);
    condition = substitute_columns(condition, view_values_);
  }
  view_values_ = std::move(values);
  view_condition_ = restrict_condition(std::move(condition));
}

void ModificationTarget::add_to_scope(Scope& scope, std::string_view alias) const {
  Scope::ColumnAccess access = access_;
  if (column_uses_ != nullptr) access.uses = &column_uses_->reads;
  if (!is_view()) return scope.add_table(*table_, alias, {}, access);
  ExpressionList table_columns;
  for (const ColumnDescriptor& column : table_->columns) {
    table_columns.push_back(
        make_column(scope.get_column_count() + table_columns.size(), column.type));
  }
  ExpressionList values;
  for (const ExpressionPtr& value : view_values_)
    values.push_back(substitute_columns(value, table_columns));
  scope.add_computed_view(*named_relation_, alias, std::move(values), table_columns.size(), access);
}

ExpressionPtr ModificationTarget::restrict_condition(ExpressionPtr where) const {
  if (!view_condition_) return where;
  return where ? make_conjunction({view_condition_, std::move(where)}) : view_condition_;
}

ExpressionPtr ModificationTarget::guard_condition(ExpressionBuilder& builder,
                                                  ExpressionPtr where) const {
  if (!view_condition_) return where;
  const ExpressionBuilder::ConditionalRegion region(builder);
  const ExpressionPtr is_visible =
      make_expression(ExpressionKind::kCoalesce, TypeId::kBool,
                      {view_condition_, make_constant(Value::from_bool(false), TypeId::kBool)});
  ExpressionPtr check = builder.build_internal_call(
      kCheckViewRow, TypeId::kBool,
      {is_visible, make_constant(Value::from_string(named_relation_->name), TypeId::kText)});
  return where ? make_conjunction({std::move(check), std::move(where)}) : check;
}

uint32_t ModificationTarget::resolve_column(const ast::ColumnName& column, bool is_inserted) const {
  const std::optional<uint32_t> index = named_relation_->find_column(column.name);
  if (!index) {
    throw_at_position(column.position, SqlState::kUndefinedColumn,
                      R"(column "{}" of relation "{}" does not exist)", column.name,
                      named_relation_->name);
  }
  if (access_.uses != nullptr) (*access_.uses)[*index] = true;
  if (column_uses_ != nullptr)
    (is_inserted ? column_uses_->insertions : column_uses_->updates)[*index] = true;
  if (!is_view()) return *index;
  if (view_values_[*index]->kind == ExpressionKind::kColumn) return view_values_[*index]->index;
  throw SqlError(SqlState::kFeatureNotSupported, R"(cannot modify column "{}" of view "{}")",
                 column.name, named_relation_->name)
      .with_detail("View columns that are not columns of their base relation are not updatable.");
}

std::vector<uint32_t> ModificationTarget::resolve_columns(std::span<const ast::ColumnName> columns,
                                                          size_t max_count) const {
  std::vector<uint32_t> indexes;
  indexes.reserve(table_->columns.size());
  if (columns.empty() && !is_view()) {
    for (const uint32_t index : list_ordered_columns(*table_)) {
      if (table_->columns[index].is_dropped) continue;
      if (access_.uses != nullptr && indexes.size() < max_count) (*access_.uses)[index] = true;
      if (column_uses_ != nullptr && indexes.size() < max_count)
        column_uses_->insertions[index] = true;
      indexes.push_back(index);
    }
    return indexes;
  }
  const auto add_column = [&](const ast::ColumnName& column) {
    const uint32_t index = resolve_column(column, /*is_inserted=*/true);
    const size_t first_use = absl::c_find(indexes, index) - indexes.begin();
    if (first_use < indexes.size() && !(column.part && columns[first_use].part)) {
      throw_at_position(column.position, SqlState::kDuplicateColumn,
                        R"(column "{}" specified more than once)", column.name);
    }
    indexes.push_back(index);
  };
  for (const ast::ColumnName& column : columns) add_column(column);
  for (const ColumnDescriptor& column : named_relation_->columns) {
    if (columns.empty() && indexes.size() < max_count) add_column({column.name});
  }
  return indexes;
}

}  // namespace tessera
