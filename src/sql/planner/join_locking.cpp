#include "sql/planner/join_locking.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/plan/session_accesses.h"
#include "sql/plan/subquery_comparison.h"
#include "sql/planner/fetch_conditions.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/paging.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/row_security.h"

namespace tessera {
namespace {

// What locking needs to know about a tree of joins.
struct LockedJoin {
  struct Table {
    std::shared_ptr<const RelationDescriptor> relation;
    uint32_t first_column;
    // That of its row security policies, over the FROM clause, or null.
    ExpressionPtr policy_condition;
  };

  void add_source(const BoundSource& source, uint32_t first_column, bool is_nullable) {
    if (const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source)) {
      const JoinKind kind = (*join)->kind;
      if (const ExpressionPtr& condition = (*join)->condition) {
        (kind == JoinKind::kInner && !is_nullable ? conditions : outer_uses).push_back(condition);
      }
      add_item((*join)->left, is_nullable || kind == JoinKind::kRight || kind == JoinKind::kFull);
      add_item((*join)->right, is_nullable || kind == JoinKind::kLeft || kind == JoinKind::kFull);
    } else if (absl::c_linear_search(locked_tables, first_column) &&
               count_source_columns(source) > 0) {
      const BoundSelect* restricted = find_restricted_scan(source);
      const auto* table =
          std::get_if<BoundTable>(restricted != nullptr ? &restricted->source : &source);
      if (table == nullptr || is_nullable) {
        throw SqlError(SqlState::kFeatureNotSupported, "FOR UPDATE cannot be applied to {}",
                       is_nullable ? "the nullable side of an outer join" : "a system view");
      }
      tables.push_back({table->relation, first_column,
                        restricted != nullptr && restricted->where
                            ? shift_columns(restricted->where, first_column)
                            : nullptr});
    }
  }

  void add_item(const BoundFromItem& item, bool is_nullable) {
    for (const auto& binding : item.lateral_bindings) outer_uses.push_back(binding.value);
    add_source(item.source, item.first_column, is_nullable);
  }

  [[nodiscard]] bool uses_several_tables(const ExpressionPtr& expression) const {
    ColumnSet columns;
    collect_columns(expression, columns);
    const auto is_used = [&](const Table& table) {
      const auto column = columns.lower_bound(table.first_column);
      return column != columns.end() &&
             column->first < table.first_column + table.relation->columns.size();
    };
    return absl::c_count_if(tables, is_used) > 1;
  }

  std::vector<uint32_t> locked_tables;
  std::vector<Table> tables;
  // Those that every result row satisfies.
  ExpressionList conditions;
  // The conditions of outer joins and the values for LATERAL, which a worker cannot evaluate again.
  ExpressionList outer_uses;
};

// Returns the rows of the only table of `select` in the order of its ORDER BY.
Pipeline read_table_in_pages(BoundSelect& select, ExpressionUses uses, PlanningContext& context) {
  Pipeline pipeline(build_scan(std::get<BoundTable>(select.source).relation, select.where));
  read_in_pages(pipeline, list_sort_keys(select), std::move(uses), kMinLockedPageRowCount, context);
  return pipeline;
}

bool has_unbatchable_call(const ExpressionPtr& expression) {
  SessionAccesses accesses;
  accesses.add_calls(*expression);
  return accesses.has_unbatchable_effects();
}

// Appends the results of the calls in `outputs` to the rows, and a copy of the `locked_columns`.
// Both are over the values of `columns`, which gets the new ones. As in PostgreSQL, an output is
// then evaluated again only if the lock has found a newer version of a row.
void evaluate_calls_before_lock(ExpressionList& outputs, const ExpressionList& locked_columns,
                                ColumnSet& columns, Pipeline& pipeline) {
  // Above the columns of any FROM clause.
  constexpr uint32_t kFirstSavedColumn = 1U << 24;
  ExpressionList values;
  for (const auto& [index, column] : columns)
    values.push_back(make_column(values.size(), column->type));
  const auto save_value = [&](const ExpressionPtr& value) {
    const uint32_t position = values.size();
    values.push_back(value);
    columns[kFirstSavedColumn + position] = make_column(kFirstSavedColumn + position, value->type);
    return make_column(position, value->type);
  };
  ExpressionList tests = {make_constant(Value::from_bool(true), TypeId::kBool)};
  for (const ExpressionPtr& column : locked_columns) {
    tests.push_back(make_call(get_function_overloads(kTestIdentity).front(),
                              {column, save_value(column)}, TypeId::kBool));
  }
  const ExpressionPtr is_unchanged = make_conjunction(std::move(tests));
  for (ExpressionPtr& output : outputs) {
    if (!output->contains_kind(ExpressionKind::kSessionCall) ||
        output->contains_kind(ExpressionKind::kSetReturningCall))
      continue;
    output = make_expression(ExpressionKind::kCase, output->type,
                             {is_unchanged, save_value(output), output});
  }
  pipeline.project_rows(std::move(values));
}

// Whether PostgreSQL rechecks only the row of `source` that has matched. It scans a flattened UNION
// ALL again, which a WITH query or an inlined function can also contain.
bool has_fixed_recheck_row(const BoundSource& source) {
  if (const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source)) {
    return has_fixed_recheck_row((*join)->left.source) &&
           has_fixed_recheck_row((*join)->right.source);
  }
  if (const auto* select = std::get_if<std::unique_ptr<BoundSelect>>(&source))
    return !(*select)->is_function_item && has_fixed_recheck_row((*select)->source);
  if (const auto* operation = std::get_if<std::unique_ptr<BoundSetOperation>>(&source))
    return (*operation)->operation.kind != SetOperationKind::kUnion ||
           !(*operation)->operation.is_all;
  return std::holds_alternative<BoundTable>(source) || std::holds_alternative<ValuesNode>(source);
}

}  // namespace

void mark_joined_tests(ExpressionPtr& condition, const PlanningContext& context) {
  if (!condition || !condition->contains_kind(ExpressionKind::kInSubquery)) return;
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  for (ExpressionPtr& conjunct : conjuncts) {
    if (conjunct->kind != ExpressionKind::kInSubquery ||
        conjunct->index >= context.subqueries.size() || !is_movable(*conjunct))
      continue;
    const BoundSubquery& subquery = context.subqueries[conjunct->index];
    if (!subquery.is_joinable || subquery.select.is_function_item ||
        !(subquery.is_simple_union_all || has_fixed_recheck_row(subquery.select.source)))
      continue;
    Expression marked = *conjunct;
    marked.value = Value::from_bool(!subquery.is_simple_union_all);
    conjunct = make_expression(std::move(marked));
  }
  condition = make_conjunction(std::move(conjuncts));
}

bool has_calls_before_lock(const BoundSelect& select) {
  const auto is_movable_key = [&](const BoundSortKey& key) {
    return is_movable(*select.outputs[key.output_index]);
  };
  return select.lock_policy && select.lock_policy->wait_policy != LockWaitPolicy::kWait &&
         absl::c_any_of(select.outputs, has_unbatchable_call) &&
         absl::c_all_of(select.order_by, is_movable_key);
}

Pipeline plan_locked_join(BoundSelect& select, RowLockPolicy policy, PlanningContext& context,
                          RowDemand demand) {
  LockedJoin join{.locked_tables = select.locked_tables};
  if (std::holds_alternative<BoundTable>(select.source) ||
      find_restricted_scan(select.source) != nullptr)
    join.locked_tables = {0};
  join.add_source(select.source, 0, /*is_nullable=*/false);
  if (join.tables.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "FOR UPDATE with this subquery in FROM is not supported");
  }
  if (select.where) join.conditions.push_back(select.where);
  const ExpressionPtr where = make_conjunction(join.conditions);

  // Every step outputs these columns, in this order.
  ColumnSet columns;
  collect_columns(where, columns);
  for (const ExpressionPtr& use : join.outer_uses) collect_columns(use, columns);
  for (const ExpressionPtr& output : select.outputs) collect_columns(output, columns);
  for (const auto& [relation, first_column, policy_condition] : join.tables) {
    collect_columns(policy_condition, columns);
    for (const auto& column : make_row_identity(*relation, first_column)) {
      collect_columns(column, columns);
    }
  }
  ExpressionList locked_columns;
  const bool calls_before_lock = has_calls_before_lock(select);
  for (const auto& [relation, first_column, policy_condition] : join.tables) {
    for (uint32_t index = 0; calls_before_lock && index < relation->columns.size(); ++index) {
      if (relation->columns[index].is_dropped) continue;
      locked_columns.push_back(make_column(first_column + index, relation->columns[index].type));
      collect_columns(locked_columns.back(), columns);
    }
  }
  const auto map_columns = [&](const ExpressionPtr& expression) {
    return replace_columns(expression, [&](const Expression& column) {
      return make_column(std::distance(columns.begin(), columns.find(column.index)), column.type);
    });
  };
  ExpressionList values;
  for (const auto& [index, column] : columns) values.push_back(column);
  select.lock_policy.reset();
  const bool is_ordered =
      demand != RowDemand::kAllRows || !select.order_by.empty() || select.limit != nullptr;
  const bool is_paged = std::holds_alternative<BoundTable>(select.source) &&
                        (!select.where || is_movable(*select.where)) &&
                        derive_limit_demand(select, demand) == RowDemand::kFewRows;
  const ExpressionPtr later_condition =
      take_fetch_conditions(select, context, derive_source_demand(select, demand));
  Pipeline pipeline = is_paged ? read_table_in_pages(select, list_uses(values), context)
                               : plan_query_joins(select, list_uses(values), context, demand);
  pipeline.project_rows(std::move(values));
  pipeline.gather_rows();
  if (later_condition) pipeline.add_operator(FilterNode{map_columns(later_condition)});
  for (ExpressionPtr& output : select.outputs) output = map_columns(output);
  SortNode sort;
  for (const BoundSortKey& key : select.order_by) {
    sort.keys.push_back({select.outputs[key.output_index], key.is_descending, key.is_nulls_first});
  }
  if (!sort.keys.empty() && !is_paged) pipeline.add_operator(std::move(sort));
  if (calls_before_lock) {
    for (ExpressionPtr& column : locked_columns) column = map_columns(column);
    evaluate_calls_before_lock(select.outputs, locked_columns, columns, pipeline);
  }

  // One transaction can have changed several of the locked rows, so a conjunct over several locked
  // tables is evaluated after the last lock, when all of its columns have their newest values.
  ExpressionList conjuncts;
  append_conjuncts(where, conjuncts);
  ExpressionPtr scan_condition;
  ExpressionPtr final_condition;
  ExpressionList guarded_uses = join.outer_uses;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (!join.uses_several_tables(conjunct)) {
      add_conjunct(conjunct, scan_condition);
    } else if (is_movable(*conjunct) &&
               !has_subquery_operand_column(*conjunct, [](uint32_t /*index*/) { return true; })) {
      add_conjunct(map_columns(conjunct), final_condition);
    } else {
      guarded_uses.push_back(conjunct);
    }
  }

  for (const auto& [relation, first_column, policy_condition] : join.tables) {
    // The other conjuncts must not reveal a newer version that the policies hide.
    ExpressionPtr condition = scan_condition;
    apply_policy_filter(policy_condition, condition);
    KeyedScanBuilder scan(relation, first_column, condition, context);
    for (const ExpressionPtr& use : guarded_uses) scan.guard_columns(use);
    ProjectNode projection;
    for (const auto& [index, column] : columns) {
      projection.expressions.push_back(scan.localize_columns(column));
    }
    ExpressionList inputs;
    for (const ExpressionPtr& input : scan.get_inputs()) inputs.push_back(map_columns(input));
    pipeline.project_rows(std::move(inputs));
    pipeline.add_keyed_gather(
        {.is_ordered = is_ordered},
        make_plan_node(std::move(projection), make_plan_node(LockNode{policy}, scan.take_scan())));
  }
  if (final_condition) pipeline.add_operator(FilterNode{std::move(final_condition)});
  return pipeline;
}

}  // namespace tessera
