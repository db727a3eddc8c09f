#include "sql/planner/join_planner.h"

#include <absl/algorithm/container.h>

#include "sql/binder/select_binder.h"
#include "sql/executor/restrictions.h"
#include "sql/planner/broadcasts.h"
#include "sql/planner/join_graph.h"
#include "sql/planner/select_planner.h"

namespace tessera {
namespace {

// A pipeline, and the index in the FROM clause of each of its columns.
struct JoinedRows {
  Pipeline pipeline;
  std::vector<uint32_t> columns;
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

// In all methods, `used_columns` are those that the result must have if its items have them.
class JoinPlanner {
 public:
  JoinPlanner(uint32_t column_count, PlanningContext& context, bool allows_broadcasts)
      : next_column_(column_count), context_(context), allows_broadcasts_(allows_broadcasts) {}

  JoinedRows plan_tree(BoundFromItem& root, ExpressionList conditions,
                       const ColumnSet& used_columns) {
    JoinGraph graph(root, std::move(conditions), next_column_, context_);
    const auto list_later_columns = [&] {
      ColumnSet columns = used_columns;
      graph.collect_used_columns(columns);
      return columns;
    };
    BoundFromItem& first_item = *graph.take_best_member(allows_broadcasts_).item;
    ExpressionList filters = graph.take_item_conditions(first_item);
    JoinedRows rows = plan_inner_member(first_item, std::move(filters), list_later_columns());
    while (graph.has_members()) {
      JoinGraph::Member member = graph.take_best_member();
      if (member.kind == JoinKind::kInner) member.conditions = graph.take_available_conditions();
      rows = join_member(std::move(rows), std::move(member), list_later_columns());
      filter_rows(graph.take_available_conditions(), rows);
    }
    filter_rows(graph.take_remaining_conditions(), rows);
    return rows;
  }

 private:
  JoinedRows plan_inner_member(BoundFromItem& item, ExpressionList filters,
                               const ColumnSet& used_columns) {
    if (BoundJoin* join = find_nested_join(item)) {
      JoinedRows rows = plan_full_join(*join, add_columns(used_columns, filters));
      filter_rows(std::move(filters), rows);
      return rows;
    }
    const int64_t offset = -int64_t{item.first_column};
    std::vector<uint32_t> columns;
    ExpressionList outputs;
    for (const auto& [index, column] : used_columns) {
      if (!item.has_column(index)) continue;
      columns.push_back(index);
      outputs.push_back(shift_columns(column, offset));
    }
    BoundSelect select = project_source(std::move(item.source), std::move(outputs));
    if (!filters.empty())
      select.where = shift_columns(make_conjunction(std::move(filters)), offset);
    return {plan_query(std::move(select), context_), std::move(columns)};
  }

  JoinedRows plan_full_join(BoundJoin& join, const ColumnSet& used_columns) {
    ExpressionList conditions;
    append_conjuncts(join.condition, conditions);
    const ColumnSet input_columns = add_columns(used_columns, conditions);
    JoinedRows left = plan_tree(join.left, {}, input_columns);
    JoinedRows right = plan_tree(join.right, {}, input_columns);
    JoinNode node;
    node.kind = JoinKind::kFull;
    node.keys = take_join_keys(conditions, left, join.right);
    return finish_join(std::move(node), std::move(left), std::move(right), std::move(conditions),
                       used_columns);
  }

  JoinedRows join_member(JoinedRows left, JoinGraph::Member member, const ColumnSet& used_columns) {
    BoundFromItem& item = *member.item;
    ExpressionList filters;
    std::erase_if(member.conditions, [&](const ExpressionPtr& condition) {
      if (condition->volatility == Volatility::kVolatile || !uses_only_item(condition, item)) {
        return false;
      }
      filters.push_back(condition);
      return true;
    });
    const ColumnSet right_columns = add_columns(used_columns, member.conditions);
    const bool is_broadcast = allows_broadcasts_ && member.bindings.empty() &&
                              can_broadcast(left.pipeline, item, filters, member.conditions);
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
      filters.push_back(
          make_expression(ExpressionKind::kInSubquery, TypeId::kBool, {key.right}, index));
    }
    JoinedRows right = member.kind == JoinKind::kInner
                           ? plan_inner_member(item, std::move(filters), right_columns)
                           : plan_tree(item, std::move(filters), right_columns);
    if (member.bindings.empty()) {
      node.is_lookup = is_lookup(right.pipeline.get_root(), node);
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
    return {Pipeline(std::move(lateral), std::move(inputs)), std::move(columns)};
  }

  static JoinedRows finish_join(JoinNode node, JoinedRows left, JoinedRows right,
                                ExpressionList conditions, const ColumnSet& used_columns) {
    for (JoinKey& key : node.keys) {
      key.left = map_columns(key.left, left.columns);
      key.right = map_columns(key.right, right.columns);
    }
    auto columns = define_pairs(node, left, right, std::move(conditions), used_columns);
    return {
        Pipeline::join_rows(std::move(node), std::move(left.pipeline), std::move(right.pipeline)),
        std::move(columns)};
  }

  uint32_t next_column_;
  PlanningContext& context_;
  bool allows_broadcasts_;
};

}  // namespace

Pipeline plan_joins(BoundSource source, const ExpressionPtr& condition, const ExpressionUses& uses,
                    PlanningContext& context, bool is_reduced) {
  if (auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source)) {
    (*join)->has_own_numbering = false;
  }
  const uint32_t column_count = count_source_columns(source);
  BoundFromItem root{.source = std::move(source), .column_count = column_count};
  ExpressionList conditions;
  append_conjuncts(condition, conditions);
  ColumnSet used_columns;
  for (const ExpressionPtr* use : uses) collect_columns(*use, used_columns);
  JoinedRows rows = JoinPlanner(column_count, context, is_reduced && context.allows_broadcasts)
                        .plan_tree(root, std::move(conditions), used_columns);
  for (ExpressionPtr* use : uses) *use = map_columns(*use, rows.columns);
  return std::move(rows.pipeline);
}

}  // namespace tessera
