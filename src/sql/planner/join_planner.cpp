#include "sql/planner/join_planner.h"

#include <absl/algorithm/container.h>

#include "sql/binder/select_binder.h"
#include "sql/executor/restrictions.h"
#include "sql/planner/broadcasts.h"
#include "sql/planner/correlated_lookups.h"
#include "sql/planner/fetch_conditions.h"
#include "sql/planner/join_order.h"
#include "sql/planner/one_time_filter.h"
#include "sql/planner/paging.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/select_planner.h"
#include "sql/planner/source_order.h"

namespace tessera {
namespace {

constexpr uint32_t kMinPageRowCount = 32;
constexpr double kMaxFirstChunkRowCount = 4096;
// Relative to the estimate, if the join removes rows. A second page costs more than this margin.
constexpr double kFirstChunkFactor = 1.5;

// A pipeline, and the index in the FROM clause of each of its columns.
struct JoinedRows {
  Pipeline pipeline;
  std::vector<uint32_t> columns;
  bool is_read_on_demand = false;
  // The rows have an order that the later joins must keep.
  bool is_ordered = false;
};

ExpressionPtr map_columns(const ExpressionPtr& expression, const std::vector<uint32_t>& columns) {
  return replace_columns(expression, [&](const Expression& column) {
    return make_column(absl::c_find(columns, column.index) - columns.begin(), column.type);
  });
}

ColumnSet add_columns(ColumnSet columns, const ExpressionList& expressions) {
  for (const ExpressionPtr& expression : expressions) collect_columns(expression, columns);
  return columns;
}

void filter_rows(ExpressionList conditions, JoinedRows& rows) {
  if (conditions.empty()) return;
  const ExpressionPtr condition =
      map_columns(make_conjunction(std::move(conditions)), rows.columns);
  if (needs_coordinator(*condition)) rows.pipeline.gather_rows();
  rows.pipeline.add_operator(FilterNode{condition});
}

// Whether the tree `node` reads only key ranges that the key sets of `join` select.
bool is_lookup(const PlanNode& node, const JoinNode& join) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation)) {
    for (const uint32_t column_index : scan->relation->primary_key) {
      const ColumnRestriction* restriction = find_restriction(*scan, column_index);
      if (!is_equality(restriction)) break;
      if (restriction->equal_values.empty() && !restriction->equal_array &&
          std::ranges::count(join.keys, restriction->subquery_index, &JoinKey::key_set_index) > 0) {
        return true;
      }
    }
    return false;
  }
  const auto* inner_join = std::get_if<JoinNode>(&node.operation);
  return (inner_join != nullptr ? inner_join->is_lookup : node.inputs.size() == 1) &&
         is_lookup(*node.inputs[0], join);
}

// Moves the equalities between `left` and `right` from `conditions` to keys.
std::vector<JoinKey> take_join_keys(ExpressionList& conditions, const JoinedRows& left,
                                    const BoundFromItem& right) {
  const auto uses_only_left = [&](const ExpressionPtr& expression) {
    const ColumnSet columns = add_columns({}, {expression});
    return !columns.empty() && absl::c_all_of(columns, [&](const auto& entry) {
      return absl::c_linear_search(left.columns, entry.first);
    });
  };
  std::vector<JoinKey> keys;
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    if (!is_equality_test(*condition) || !is_movable(*condition)) return false;
    for (const size_t side : {0, 1}) {
      const ExpressionList& operands = condition->children;
      if (!uses_only_left(operands[side]) || !uses_only_item(operands[1 - side], right)) continue;
      keys.push_back({.left = operands[side], .right = operands[1 - side]});
      return true;
    }
    return false;
  });
  return keys;
}

// Sets the condition and the outputs of `join`. Returns the indexes of those in the FROM clause.
std::vector<uint32_t> define_pairs(JoinDefinition& join, const JoinedRows& left,
                                   const JoinedRows& right, ExpressionList conditions,
                                   const ColumnSet& used_columns) {
  join.reads_left_on_demand = left.is_read_on_demand;
  std::vector<uint32_t> pair_columns = left.columns;
  absl::c_copy(right.columns, std::back_inserter(pair_columns));
  if (!conditions.empty()) {
    join.condition = map_columns(make_conjunction(std::move(conditions)), pair_columns);
  }
  std::vector<uint32_t> columns;
  for (uint32_t index = 0; index < pair_columns.size(); ++index) {
    if (!used_columns.contains(pair_columns[index])) continue;
    join.output_columns.push_back(index);
    columns.push_back(pair_columns[index]);
  }
  return columns;
}

// Returns a query of the rows of `item` that pass `filters`. Appends the index in the FROM clause
// of each of its columns to `columns`.
BoundSelect project_item(BoundFromItem& item, ExpressionList filters, const ColumnSet& used_columns,
                         std::vector<uint32_t>& columns) {
  const int64_t offset = -int64_t{item.first_column};
  ExpressionList outputs;
  for (const auto& [index, column] : used_columns) {
    if (!item.has_column(index)) continue;
    columns.push_back(index);
    outputs.push_back(shift_columns(column, offset));
  }
  BoundSelect select = project_source(std::move(item.source), std::move(outputs));
  if (!filters.empty()) select.where = shift_columns(make_conjunction(std::move(filters)), offset);
  return select;
}

ColumnSet list_later_columns(const JoinGraph& graph, ColumnSet used_columns) {
  graph.collect_used_columns(used_columns);
  return used_columns;
}

// Whether the tree `node` is known to output at most one row.
bool has_one_row(const PlanNode& node) {
  const PlanOperation& operation = node.operation;
  if (const auto* scan = std::get_if<ScanNode>(&operation))
    return selects_one_row(*scan->relation, scan->filter);
  return (std::holds_alternative<ProjectNode>(operation) ||
          std::holds_alternative<FilterNode>(operation) ||
          std::holds_alternative<GatherNode>(operation)) &&
         has_one_row(*node.inputs[0]);
}

// Returns the longest prefix of `keys` that uses only one member of `graph`.
std::span<const SortKey> find_single_item_prefix(std::span<const SortKey> keys,
                                                 const JoinGraph& graph) {
  auto end = keys.begin();
  for (const JoinGraph::Member& member : graph.get_members()) {
    end = std::max(end, std::ranges::find_if_not(keys, [&](const SortKey& key) {
                     return uses_only_item(key.expression, *member.item);
                   }));
  }
  return {keys.begin(), end};
}

// In all methods, `used_columns` are those that the result must have if its items have them.
class JoinPlanner {
 public:
  // With `keeps_source_order`, the joins keep the order of a sorted subquery or a function. With
  // `keeps_lateral_order`, a LATERAL item keeps any order of the rows that it is joined to.
  JoinPlanner(PlanningContext& context, RowDemand demand, bool keeps_source_order = false,
              bool keeps_lateral_order = false)
      : context_(context),
        demand_(demand),
        keeps_source_order_(keeps_source_order),
        keeps_lateral_order_(keeps_lateral_order) {}

  // Shortens `goal.order` to the keys by which the result is sorted.
  Pipeline plan_source(BoundSource source, const ExpressionPtr& condition,
                       const ExpressionUses& uses, JoinGoal& goal) {
    if (auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source)) {
      (*join)->has_own_numbering = false;
    }
    next_column_ = count_source_columns(source);
    BoundFromItem root{.source = std::move(source), .column_count = next_column_};
    ExpressionList conditions;
    append_conjuncts(condition, conditions);
    ColumnSet used_columns;
    for (const ExpressionPtr* use : uses) collect_columns(*use, used_columns);
    JoinGraph graph(root, std::move(conditions), next_column_, context_);
    const bool is_on_demand = demand_ != RowDemand::kAllRows;
    // The conditions of the other items must see the result of a set_config.
    if (is_on_demand || context_.session_accesses.changes_settings())
      goal.first_item = graph.find_effectful_item(context_);
    const bool has_effectful_item = goal.first_item != nullptr;
    if (!has_effectful_item && keeps_source_order_)
      goal.first_item = graph.find_ordered_item(context_);
    const std::span<const SortKey> prefix = find_single_item_prefix(goal.order, graph);
    goal.needs_ties |= prefix.size() < goal.order.size();
    goal.order = prefix;
    const JoinOrder order = choose_join_order(graph, goal, context_);
    const bool reads_single_rows =
        is_on_demand &&
        (has_effectful_item || has_fetch_condition_before_lateral_items(graph, context_));
    JoinedRows rows = order.ordered_row_count > 0 ? plan_in_order(graph, order, goal, used_columns)
                      : reads_single_rows
                          ? plan_on_demand(graph, order, used_columns)
                          : plan_graph(graph, order, used_columns,
                                       goal.first_item != nullptr ? demand_ : RowDemand::kAllRows);
    if (order.ordered_row_count == 0) goal.order = {};
    for (ExpressionPtr* use : uses) *use = map_columns(*use, rows.columns);
    return std::move(rows.pipeline);
  }

 private:
  // With `is_ordered`, the result has the order of `root`.
  JoinedRows plan_tree(BoundFromItem& root, ExpressionList conditions,
                       const ColumnSet& used_columns, bool is_ordered = false) {
    JoinGraph graph(root, std::move(conditions), next_column_, context_);
    const JoinGoal goal{.first_item = is_ordered ? graph.find_ordered_item(context_) : nullptr};
    return plan_graph(graph, choose_join_order(graph, goal, context_), used_columns,
                      RowDemand::kAllRows);
  }

  JoinedRows plan_graph(JoinGraph& graph, const JoinOrder& order, const ColumnSet& used_columns,
                        RowDemand demand) {
    JoinedRows rows = plan_first_member(graph, order, used_columns, demand);
    return join_remaining_members(graph, order, std::move(rows), used_columns);
  }

  // Reads no row of the first member before the result's reader needs it.
  JoinedRows plan_on_demand(JoinGraph& graph, const JoinOrder& order,
                            const ColumnSet& used_columns) {
    JoinedRows rows = plan_first_member(graph, order, used_columns, demand_);
    rows.is_read_on_demand = true;
    rows.pipeline.gather_rows();
    return join_remaining_members(graph, order, std::move(rows), used_columns);
  }

  // Must precede the planning of `item`, which moves its source.
  [[nodiscard]] SourceOrder derive_kept_order(const BoundFromItem& item) const {
    return keeps_source_order_ ? derive_source_order(item.source, context_) : SourceOrder::kNone;
  }

  JoinedRows plan_first_member(JoinGraph& graph, const JoinOrder& order,
                               const ColumnSet& used_columns, RowDemand demand) {
    const bool is_ordered = derive_kept_order(*order.steps[0].item) != SourceOrder::kNone;
    JoinedRows rows = read_first_member(graph, order, used_columns, demand);
    rows.is_ordered = is_ordered;
    return rows;
  }

  JoinedRows read_first_member(JoinGraph& graph, const JoinOrder& order,
                               const ColumnSet& used_columns, RowDemand demand) {
    JoinGraph::Member member = graph.take_member(order.steps[0].item);
    BoundFromItem& item = *member.item;
    // A LATERAL item that uses only enclosing queries needs a join to set its variables.
    if (!member.bindings.empty()) {
      member.conditions = graph.take_item_conditions(item);
      return join_member({Pipeline(ValuesNode{{ExpressionList()}}), {}}, std::move(member),
                         order.steps[0], order.clause, list_later_columns(graph, used_columns));
    }
    if (member.kind == JoinKind::kInner) {
      ExpressionList filters = graph.take_item_conditions(item);
      return plan_inner_member(item, std::move(filters), list_later_columns(graph, used_columns),
                               demand);
    }
    graph.add_conditions(std::move(member.conditions));
    ExpressionList filters = graph.take_item_conditions(item);
    std::vector<uint32_t> columns;
    BoundSelect keys =
        project_item(item, std::move(filters), list_later_columns(graph, {}), columns);
    keys.is_distinct = true;
    return {plan_query(std::move(keys), context_), std::move(columns)};
  }

  JoinedRows join_remaining_members(JoinGraph& graph, const JoinOrder& order, JoinedRows rows,
                                    const ColumnSet& used_columns) {
    for (const JoinStep& step : std::span(order.steps).subspan(1)) {
      apply_effectful_conditions(graph, rows);
      JoinGraph::Member member = graph.take_member(step.item);
      // An aggregate can rely on the order of the member's rows within each left row.
      const SourceOrder member_order = derive_kept_order(*member.item);
      const bool adds_order = member_order == SourceOrder::kSorted ||
                              (member_order == SourceOrder::kGenerated && !member.bindings.empty());
      if (member.kind == JoinKind::kInner) member.conditions = graph.take_available_conditions();
      rows = join_member(std::move(rows), std::move(member), step, order.clause,
                         list_later_columns(graph, used_columns));
      rows.is_ordered |= adds_order;
      filter_rows(graph.take_available_conditions(), rows);
    }
    filter_rows(graph.take_remaining_conditions(), rows);
    return rows;
  }

  // PostgreSQL evaluates a condition before the left joins whose columns it does not use, so they
  // must not multiply its calls.
  void apply_effectful_conditions(JoinGraph& graph, JoinedRows& rows) const {
    if (!absl::c_all_of(graph.get_members(), [](const JoinGraph::Member& member) {
          return member.kind == JoinKind::kLeft;
        })) {
      return;
    }
    ExpressionList conditions = graph.take_effectful_conditions();
    rows.is_read_on_demand |= !conditions.empty() && demand_ != RowDemand::kAllRows;
    filter_rows(std::move(conditions), rows);
  }

  // Reads the first member in the order of `goal`. A join does not keep the order of its rows, so
  // each chunk of them is joined and sorted by itself.
  JoinedRows plan_in_order(JoinGraph& graph, const JoinOrder& order, const JoinGoal& goal,
                           const ColumnSet& used_columns) {
    ColumnSet first_columns = used_columns;
    std::vector<SortKey> keys(goal.order.begin(), goal.order.end());
    for (const SortKey& key : keys) collect_columns(key.expression, first_columns);
    JoinedRows first = plan_first_member(graph, order, first_columns, RowDemand::kAllRows);
    ForEachChunkNode loop{context_.work_table_count++};
    if (goal.needs_ties || order.ordered_row_count > kFirstChunkFactor * goal.row_limit) {
      loop.min_row_count = static_cast<uint32_t>(
          std::min(kFirstChunkFactor * order.ordered_row_count, kMaxFirstChunkRowCount));
    }
    std::vector<SortKey> first_keys = keys;
    for (SortKey& key : first_keys) key.expression = map_columns(key.expression, first.columns);
    const ColumnSet later_columns = list_later_columns(graph, first_columns);
    ExpressionList values;
    for (const uint32_t index : first.columns)
      values.push_back(make_column(values.size(), later_columns.at(index)->type));
    read_in_pages(first.pipeline, std::move(first_keys), list_uses(values),
                  std::max(kMinPageRowCount, loop.min_row_count), context_);
    first.pipeline.project_rows(std::move(values));
    std::vector<Pipeline> inputs;
    inputs.push_back(std::move(first.pipeline));

    const WorkTableNode chunk{loop.work_table_index, static_cast<uint32_t>(first.columns.size())};
    JoinedRows rows = join_remaining_members(
        graph, order, {Pipeline(chunk), std::move(first.columns)}, first_columns);
    for (SortKey& key : keys) key.expression = map_columns(key.expression, rows.columns);
    rows.pipeline.add_operator(SortNode{std::move(keys)});
    inputs.push_back(std::move(rows.pipeline));
    return {Pipeline(loop, std::move(inputs)), std::move(rows.columns)};
  }

  JoinedRows plan_inner_member(BoundFromItem& item, ExpressionList filters,
                               const ColumnSet& used_columns,
                               RowDemand demand = RowDemand::kAllRows) {
    if (BoundJoin* join = find_nested_join(item)) {
      JoinedRows rows = plan_full_join(*join, add_columns(used_columns, filters));
      filter_rows(std::move(filters), rows);
      return rows;
    }
    std::vector<uint32_t> columns;
    BoundSelect select = project_item(item, std::move(filters), used_columns, columns);
    return {plan_query(std::move(select), context_, demand), std::move(columns)};
  }

  JoinedRows plan_full_join(BoundJoin& join, const ColumnSet& used_columns) {
    ExpressionList conditions;
    append_conjuncts(join.condition, conditions);
    const ColumnSet input_columns = add_columns(used_columns, conditions);
    JoinedRows left = plan_tree(join.left, {}, input_columns, keeps_source_order_);
    JoinedRows right = plan_tree(join.right, {}, input_columns);
    JoinNode node;
    node.kind = JoinKind::kFull;
    node.keys = take_join_keys(conditions, left, join.right);
    return finish_join(std::move(node), std::move(left), std::move(right), std::move(conditions),
                       used_columns);
  }

  // Joins `lookup` instead of the LATERAL item of `member`, under new column indexes.
  JoinedRows join_batched_lookup(JoinedRows left, const JoinGraph::Member& member,
                                 const JoinStep& step, const RowEstimate& clause,
                                 BatchedLookup lookup, const ColumnSet& used_columns) {
    const BoundFromItem& lateral_item = *member.item;
    const uint32_t offset = lookup.item.first_column - lateral_item.first_column;
    next_column_ += lookup.item.column_count;
    const auto renumber_columns = [&](const ExpressionPtr& expression) {
      return replace_columns(expression, [&](const Expression& column) {
        return make_column(column.index + (lateral_item.has_column(column.index) ? offset : 0),
                           column.type);
      });
    };
    for (const ExpressionPtr& condition : member.conditions)
      lookup.conditions.push_back(renumber_columns(condition));
    ColumnSet columns;
    for (const auto& [index, column] : used_columns)
      collect_columns(renumber_columns(column), columns);
    JoinedRows rows = join_member(
        std::move(left),
        {.kind = member.kind, .item = &lookup.item, .conditions = std::move(lookup.conditions)},
        step, clause, columns, /*is_batched_lateral=*/true);
    for (uint32_t& index : rows.columns) index -= lookup.item.has_column(index) ? offset : 0;
    return rows;
  }

  // With `is_batched_lateral`, `member` replaces a subquery that runs again for each left row.
  JoinedRows join_member(JoinedRows left, JoinGraph::Member member, const JoinStep& step,
                         const RowEstimate& clause, const ColumnSet& used_columns,
                         bool is_batched_lateral = false) {
    BoundFromItem& item = *member.item;
    if (!member.bindings.empty() && !keeps_lateral_order_ &&
        !has_one_row(left.pipeline.get_root())) {
      if (auto lookup = batch_lateral_lookup(item.source, member.bindings, next_column_))
        return join_batched_lookup(std::move(left), member, step, clause, std::move(*lookup),
                                   used_columns);
    }
    ExpressionList filters;
    std::erase_if(member.conditions, [&](const ExpressionPtr& condition) {
      if (condition->volatility == Volatility::kVolatile || !uses_only_item(condition, item)) {
        return false;
      }
      filters.push_back(condition);
      return true;
    });
    const ColumnSet right_columns = add_columns(used_columns, member.conditions);
    const bool is_broadcast =
        step.is_broadcast && can_broadcast(left.pipeline, filters, member.conditions);
    JoinNode node;
    node.kind = member.kind;
    if (member.bindings.empty()) node.keys = take_join_keys(member.conditions, left, item);
    if (is_broadcast) {
      JoinedRows right = plan_inner_member(item, std::move(filters), right_columns);
      right.pipeline = broadcast_rows(std::move(right.pipeline), context_);
      return finish_join(std::move(node), std::move(left), std::move(right),
                         std::move(member.conditions), used_columns);
    }
    for (JoinKey& key : node.keys) {
      const uint32_t index = context_.add_key_set();
      key.key_set_index = index;
      context_.estimator.set_value_count(
          index, std::max(1.0, std::min(step.left_row_count,
                                        clause.get_column(*key.left).distinct_count)));
      filters.push_back(
          make_expression(ExpressionKind::kInSubquery, TypeId::kBool, {key.right}, index));
    }
    const bool is_on_demand = demand_ != RowDemand::kAllRows && !member.bindings.empty() &&
                              find_nested_join(item) == nullptr &&
                              has_side_effects(item.source, context_);
    JoinedRows right = member.kind == JoinKind::kInner || is_on_demand
                           ? plan_inner_member(item, std::move(filters), right_columns,
                                               is_on_demand ? demand_ : RowDemand::kAllRows)
                           : plan_tree(item, std::move(filters), right_columns);
    if (member.bindings.empty()) {
      const bool reads_whole_table = step.prefers_whole_table && demand_ == RowDemand::kAllRows;
      node.allows_lookup =
          is_batched_lateral ||
          (!reads_whole_table && has_repeatable_rows(right.pipeline.get_root(), context_));
      node.is_lookup = node.allows_lookup && is_lookup(right.pipeline.get_root(), node);
      return finish_join(std::move(node), std::move(left), std::move(right),
                         std::move(member.conditions), used_columns);
    }
    LateralJoinNode lateral;
    lateral.kind = member.kind;
    for (const auto& [variable_index, value] : member.bindings) {
      lateral.bindings.push_back({variable_index, map_columns(value, left.columns)});
    }
    auto columns = define_pairs(lateral, left, right, std::move(member.conditions), used_columns);
    std::vector<Pipeline> inputs;
    inputs.push_back(std::move(left.pipeline));
    inputs.push_back(std::move(right.pipeline));
    return {Pipeline(std::move(lateral), std::move(inputs)), std::move(columns),
            left.is_read_on_demand || is_on_demand, left.is_ordered};
  }

  static JoinedRows finish_join(JoinNode node, JoinedRows left, JoinedRows right,
                                ExpressionList conditions, const ColumnSet& used_columns) {
    for (JoinKey& key : node.keys) {
      key.left = map_columns(key.left, left.columns);
      key.right = map_columns(key.right, right.columns);
    }
    node.keeps_left_order = left.is_ordered;
    auto columns = define_pairs(node, left, right, std::move(conditions), used_columns);
    return {
        Pipeline::join_rows(std::move(node), std::move(left.pipeline), std::move(right.pipeline)),
        std::move(columns), left.is_read_on_demand, left.is_ordered};
  }

  uint32_t next_column_ = 0;
  PlanningContext& context_;
  RowDemand demand_;
  bool keeps_source_order_;
  bool keeps_lateral_order_;
};

}  // namespace

Pipeline plan_joins(BoundSource source, const ExpressionPtr& condition, const ExpressionUses& uses,
                    PlanningContext& context) {
  JoinGoal goal;
  ExpressionPtr where = condition;
  ExpressionPtr one_time_filter = take_one_time_filter(source, where, context);
  Pipeline pipeline =
      JoinPlanner(context, RowDemand::kAllRows).plan_source(std::move(source), where, uses, goal);
  add_one_time_filter(std::move(one_time_filter), uses, pipeline);
  return pipeline;
}

Pipeline plan_query_joins(BoundSelect& select, const ExpressionUses& uses, PlanningContext& context,
                          RowDemand demand) {
  const RowDemand source_demand = derive_source_demand(select, demand);
  // Joining chunks of sorted rows would make the calls depend on the sizes of the chunks.
  const std::vector<SortKey> order =
      has_calls_before_sort(select, context) ? std::vector<SortKey>() : list_limited_order(select);
  JoinGoal goal{
      .order = order,
      .row_limit = order.empty() ? 0 : count_limited_rows(select.limit, select.offset),
      .needs_ties = select.has_ties,
      .is_reduced =
          select.grouping || select.is_distinct || (select.limit && !select.order_by.empty()),
      .allows_broadcasts = context.allows_broadcasts && source_demand == RowDemand::kAllRows};
  const BoundSource* first_source = &select.source;
  while (const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(first_source))
    first_source = &(*join)->left.source;
  const bool keeps_lateral_order = !can_reorder_rows(select, *first_source, context);
  Pipeline pipeline =
      JoinPlanner(context, source_demand, depends_on_source_order(select), keeps_lateral_order)
          .plan_source(std::move(select.source), std::exchange(select.where, nullptr), uses, goal);
  if (!goal.order.empty()) select.presorted_key_count = goal.order.size();
  return pipeline;
}

}  // namespace tessera
