#include "sql/binder/with_binder.h"

#include "sql/binder/errors.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/relation_uses.h"
#include "sql/binder/select_binder.h"

namespace tessera {

using State = CommonTableName::State;

WithScope::WithScope(StatementState& state, const ast::WithClause& clause, const Scope* outer_scope)
    : state_(state), scope_(outer_scope) {
  names_.reserve(clause.tables.size());
  for (const ast::CommonTable& table : clause.tables) {
    state.count_plan_level();
    for (const CommonTableName& other : names_) {
      if (other.syntax->name != table.name) continue;
      throw_at_position(table.position, SqlState::kDuplicateAlias,
                        "WITH query name \"{}\" specified more than once", table.name);
    }
    CommonTableName& name = names_.emplace_back(CommonTableName{.syntax = &table});
    if (clause.is_recursive) scope_.add_common_table(name);
  }
  for (CommonTableName& name : names_) {
    run_at_position(name.syntax->position, [&] { bind_query(name, clause.is_recursive); });
    if (!clause.is_recursive) scope_.add_common_table(name);
  }
}

void WithScope::bind_query(CommonTableName& name, bool is_recursive) {
  const ast::Statement& statement = *name.syntax->statement;
  const auto* select = std::get_if<ast::SelectStatement>(&statement.node);
  if (select == nullptr && scope_.get_parent() != nullptr) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "WITH clause containing a data-modifying statement must be at the top level");
  }
  Correlation correlation{.variable_count = state_.variable_count};
  Scope query_scope(&scope_, &correlation);
  if (is_recursive) {
    name.state = State::kInNonRecursiveTerm;
    query_scope.add_common_table(name);
    if (select != nullptr) state_.recursive_unions[select] = &name;
  }
  const size_t effect_count = state_.volatile_call_count + state_.locking_clause_count;
  const size_t subquery_start = state_.subqueries.size();
  const size_t reference_start = state_.cte_references.size();
  const size_t cte_start = state_.ctes.size();
  const std::vector<RelationUse>* uses = state_.context.relation_uses;
  const size_t use_start = uses == nullptr ? 0 : uses->size();
  ++state_.cte_depth;
  BoundStatement query = bind_command(state_, statement, &query_scope);
  --state_.cte_depth;
  const bool has_effects =
      select == nullptr || effect_count != state_.volatile_call_count + state_.locking_clause_count;
  if (correlation.is_correlated && has_effects) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "a correlated WITH query with volatile functions or locks is not supported");
  }
  set_common_table_columns(name, std::move(query.result_columns));
  name.state = State::kBound;
  name.index = state_.ctes.size();
  name.is_correlated = correlation.is_correlated;
  const bool is_materialized =
      has_effects || name.has_recursive_reference ||
      name.syntax->materialization == ast::CommonTable::Materialization::kAlways;
  state_.ctes.push_back({.command = std::move(query.node),
                         .is_materialized = is_materialized && !name.is_correlated,
                         .is_correlated = name.is_correlated,
                         .earlier_subquery_count = state_.subqueries.size()});
  if (select == nullptr) return;
  const bool has_nested_plan =
      name.index != cte_start || state_.subqueries.size() != subquery_start;
  const size_t use_end = uses == nullptr || has_nested_plan ? use_start : uses->size();
  state_.cte_extents.push_back({name.index, subquery_start, reference_start,
                                state_.cte_references.size(), use_start, use_end});
}

void mark_unread_relations(StatementState& state) {
  for (const StatementState::CteExtent& extent : state.cte_extents) {
    if (state.ctes[extent.cte_index].reference_count > 0) continue;
    for (size_t index = extent.use_start; index < extent.use_end; ++index)
      (*state.context.relation_uses)[index].is_unread = true;
  }
}

void clear_unused_subqueries(StatementState& state) {
  if (state.volatile_call_count == 0) return;
  constexpr uint32_t kUnusedReference = UINT32_MAX;
  std::vector<uint32_t> references = state.cte_references;
  for (size_t count = state.cte_extents.size(); count > 0; --count) {
    const StatementState::CteExtent& extent = state.cte_extents[count - 1];
    if (std::ranges::count(references, extent.cte_index) > 0) continue;
    for (size_t index = extent.reference_start; index < extent.reference_end; ++index)
      references[index] = kUnusedReference;
    const size_t subquery_end = state.ctes[extent.cte_index].earlier_subquery_count;
    for (size_t index = extent.subquery_start; index < subquery_end; ++index) {
      BoundSubquery& subquery = state.subqueries[index];
      // A subquery that is not volatile can be shared with another part of the statement.
      if (!subquery.is_volatile || subquery.is_correlated) continue;
      ExpressionList outputs;
      outputs.reserve(subquery.select.columns.size());
      for (const ResultColumn& column : subquery.select.columns)
        outputs.push_back(make_constant({}, column.type));
      subquery.select = project_source(ValuesNode{.rows = {{}}}, std::move(outputs));
    }
  }
}

BoundSource bind_common_table_reference(StatementState& state, CommonTableName& name) {
  const std::string& text = name.syntax->name;
  const auto column_count = static_cast<uint32_t>(name.columns.size());
  switch (name.state) {
    case State::kPending:
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a reference to the later WITH query \"{}\" is not supported", text);
    case State::kInNonRecursiveTerm:
      throw SqlError(SqlState::kInvalidRecursion,
                     "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                     "recursive-term",
                     text);
    case State::kInRecursiveTerm:
      if (std::exchange(name.has_recursive_reference, true)) {
        throw SqlError(SqlState::kInvalidRecursion,
                       "recursive reference to query \"{}\" must not appear more than once", text);
      }
      return WorkTableNode{name.index, column_count};
    case State::kBound:
      break;
  }
  BoundCte& cte = state.ctes[name.index];
  if (column_count == 0 && !std::holds_alternative<BoundSelect>(cte.command)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "WITH query \"{}\" does not have a RETURNING clause", text);
  }
  if (++cte.reference_count > 1 && cte.is_correlated) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "several references to the correlated WITH query \"{}\" are not supported",
                   text);
  }
  state.cte_references.push_back(name.index);
  return CteScanNode{name.index, column_count};
}

void set_common_table_columns(CommonTableName& name, std::vector<ResultColumn> columns) {
  const std::vector<std::string>& aliases = name.syntax->column_aliases;
  if (aliases.size() > columns.size()) {
    throw SqlError(SqlState::kInvalidColumnReference,
                   "WITH query \"{}\" has {} columns available but {} columns specified",
                   name.syntax->name, columns.size(), aliases.size());
  }
  for (size_t index = 0; index < aliases.size(); ++index) columns[index].name = aliases[index];
  name.columns = std::move(columns);
}

}  // namespace tessera
