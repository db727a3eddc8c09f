#include "sql/fragment/evaluation_order.h"

#include <algorithm>
#include <map>

#include "sql/plan/plan_traversal.h"
#include "sql/plan/session_accesses.h"

namespace tessera {
namespace {

bool is_modification(const PlanNode& node) {
  const auto* gather = std::get_if<KeyedGatherNode>(&node.operation);
  return std::holds_alternative<RoutedInsertNode>(node.operation) ||
         std::holds_alternative<MergeNode>(node.operation) ||
         (gather != nullptr && gather->fragment.writes_rows);
}

bool reads_all_input_first(const PlanNode& node) {
  const auto* aggregate = std::get_if<AggregateNode>(&node.operation);
  return std::holds_alternative<SortNode>(node.operation) ||
         (aggregate != nullptr && !aggregate->is_input_sorted) ||
         std::holds_alternative<RelocateNode>(node.operation);
}

bool writes_table(const PlanNode& node) {
  return is_modification(node) || std::holds_alternative<RelocateNode>(node.operation);
}

// Whether `node` only completes a modification before its RETURNING list is evaluated.
bool is_returning_buffer(const PlanNode& node) {
  return std::holds_alternative<SortNode>(node.operation) && writes_table(*node.inputs[0]);
}

// Whether each row of `node` is the result of a write.
bool returns_written_rows(const PlanNode& node) {
  if (std::holds_alternative<ProjectNode>(node.operation) && !node.inputs.empty())
    return returns_written_rows(*node.inputs[0]);
  const auto* trigger = std::get_if<TriggerNode>(&node.operation);
  return writes_table(node) || is_returning_buffer(node) ||
         (trigger != nullptr && trigger->stage == TriggerNode::Stage::kStatement);
}

// Whether a call of either side can read what the other side changes.
bool can_exchange_state(const SessionAccesses& left, const SessionAccesses& right) {
  return left.reads_from(right) || right.reads_from(left);
}

// Whether a stored function can run between two batches of the input of `node`.
bool can_call_between_batches(const PlanNode& node) {
  const auto* trigger = std::get_if<TriggerNode>(&node.operation);
  if (trigger == nullptr || trigger->stage == TriggerNode::Stage::kRows)
    return !reads_all_input_first(node);
  return node.is_row_by_row ||
         std::ranges::any_of(trigger->triggers->triggers, [](const BoundTrigger& bound) {
           return bound.condition && bound.condition->can_suspend();
         });
}

// A stored function can run statements, which cannot start while a request is locking rows.
// `has_reader` is false for the root of the statement.
void complete_locking_requests(const StatementPlan& plan, PlanNodePtr& node, bool has_reader) {
  if (!node) return;
  for (PlanNodePtr& input : node->inputs)
    complete_locking_requests(plan, input, can_call_between_batches(*node));
  const auto* gather = std::get_if<GatherNode>(&node->operation);
  const bool is_insert = std::holds_alternative<RoutedInsertNode>(node->operation);
  node->is_row_by_row |= is_insert && plan.has_user_calls;
  if (has_reader && gather != nullptr && gather->fragment.takes_locks)
    node = make_plan_node(SortNode{}, std::move(node));
}

class EvaluationOrder {
 public:
  explicit EvaluationOrder(StatementPlan& plan) : plan_(plan), cte_readers_(plan.ctes.size()) {}

  void mark_plan() {
    mark_tree(plan_.root, {});
    for (Subquery& subquery : plan_.subqueries) {
      if (!subquery.root) continue;
      mark_tree(subquery.root, {});
      // ANY stops at its first match, so it cannot request an exact row count as LIMIT does.
      subquery.root->is_row_by_row |= subquery.kind == Subquery::Kind::kAny &&
                                      collect_tree_accesses(*subquery.root).has_side_effects();
    }
    // A WITH query can read only those before it.
    for (size_t index = plan_.ctes.size(); index-- > 0;) {
      if (plan_.ctes[index].root) mark_tree(plan_.ctes[index].root, cte_readers_[index]);
    }
    for (Subquery& subquery : plan_.subqueries) {
      if (changes_settings_ && !subquery.variables.empty()) subquery.is_cacheable = false;
    }
  }

 private:
  SessionAccesses collect_node_accesses(PlanNode& node) {
    SessionAccesses accesses;
    for_each_expression(node.operation, [&](const ExpressionPtr& expression) {
      accesses.add_calls(*expression);
      if (!expression->contains_kind(ExpressionKind::kSubplan)) return;
      visit_expression(*expression, [&](const Expression& part) {
        if (part.kind == ExpressionKind::kSubplan && plan_.subqueries[part.index].root)
          accesses.add_accesses(collect_tree_accesses(*plan_.subqueries[part.index].root));
      });
    });
    return accesses;
  }

  const SessionAccesses& collect_tree_accesses(PlanNode& node) {
    if (const auto entry = tree_accesses_.find(&node); entry != tree_accesses_.end())
      return entry->second;
    SessionAccesses& accesses = tree_accesses_[&node];
    accesses = collect_node_accesses(node);
    for (const PlanNodePtr& input : node.inputs)
      accesses.add_accesses(collect_tree_accesses(*input));
    if (const auto* scan = std::get_if<CteScanNode>(&node.operation);
        scan != nullptr && plan_.ctes[scan->cte_index].root) {
      accesses.add_accesses(collect_tree_accesses(*plan_.ctes[scan->cte_index].root));
    }
    return accesses;
  }

  // Whether the rows of `node` come from a modification whose row triggers can change a sequence or
  // a setting. The executor decides whether that modification itself needs single rows.
  bool has_triggered_rows(const PlanNode& node) {
    if (!plan_.has_triggers) return false;
    if (const auto entry = triggered_nodes_.find(&node); entry != triggered_nodes_.end())
      return entry->second;
    bool result = false;
    if (const auto* trigger = std::get_if<TriggerNode>(&node.operation);
        trigger != nullptr && trigger->stage == TriggerNode::Stage::kStatement)
      result = trigger->triggers->has_early_row_trigger();
    if (const auto* scan = std::get_if<CteScanNode>(&node.operation);
        scan != nullptr && plan_.ctes[scan->cte_index].root)
      result = has_triggered_rows(*plan_.ctes[scan->cte_index].root);
    for (const PlanNodePtr& input : node.inputs) result = result || has_triggered_rows(*input);
    return triggered_nodes_[&node] = result;
  }

  // Whether the ON CONFLICT clause of `node` reads a setting that its input changes.
  bool has_dependent_conflict_action(PlanNode& node) {
    const auto* insert = std::get_if<RoutedInsertNode>(&node.operation);
    if (insert == nullptr || !insert->on_conflict || insert->on_conflict->assignments.empty())
      return false;
    SessionAccesses readers;
    for_each_expression(node.operation, [&](const ExpressionPtr& expression) {
      visit_expression(*expression, [&](const Expression& part) {
        if (part.kind == ExpressionKind::kSubquery && plan_.subqueries[part.index].is_hoisted_call)
          readers.add_accesses(collect_tree_accesses(*plan_.subqueries[part.index].root));
      });
    });
    return readers.reads_from(collect_tree_accesses(*node.inputs[0]));
  }

  // `readers` are the calls that PostgreSQL runs between two rows of `node`.
  void mark_tree(PlanNodePtr& node, SessionAccesses readers) {
    const SessionAccesses accesses = collect_tree_accesses(*node);
    changes_settings_ |= accesses.changes_settings();
    const bool has_dependency =
        can_exchange_state(readers, accesses) ||
        (readers.shares_sequence(accesses) && returns_written_rows(*node)) ||
        (readers.changes_tables() && returns_written_rows(*node)) ||
        (readers.reads_session_state() && has_triggered_rows(*node));
    if (has_dependency && is_returning_buffer(*node)) node = std::move(node->inputs[0]);
    // A modification needs a request for each row, so it stays batched unless a call can observe
    // the batch.
    if (is_modification(*node)) {
      node->is_row_by_row =
          has_dependency || accesses.changes_tables() || has_dependent_conflict_action(*node);
    } else if (std::holds_alternative<RelocateNode>(node->operation)) {
      node->is_row_by_row = has_dependency || accesses.changes_tables();
    } else {
      node->is_row_by_row = has_dependency || accesses.has_unbatchable_effects() ||
                            (accesses.has_side_effects() && readers.has_side_effects());
    }
    if (const auto* scan = std::get_if<CteScanNode>(&node->operation))
      cte_readers_[scan->cte_index].add_accesses(readers);
    if (reads_all_input_first(*node)) readers = {};
    readers.add_accesses(collect_node_accesses(*node));
    if (auto* join = std::get_if<JoinNode>(&node->operation);
        join != nullptr && join->kind != JoinKind::kFull) {
      // Reading on demand can cost a lookup for each row. The planner requests it below a LIMIT.
      const SessionAccesses& left = collect_tree_accesses(*node->inputs[0]);
      join->reads_left_on_demand |=
          readers.reads_from(left) ||
          (readers.has_unbatchable_effects() && left.has_unbatchable_effects());
    }
    for (size_t index = node->inputs.size(); index-- > 0;) {
      mark_tree(node->inputs[index], readers);
      if (std::holds_alternative<LateralJoinNode>(node->operation))
        readers.add_accesses(collect_tree_accesses(*node->inputs[index]));
    }
    // An INSERT writes each batch of its input at once.
    if (std::holds_alternative<RoutedInsertNode>(node->operation) && !node->inputs.empty())
      node->inputs[0]->is_row_by_row |= readers.changes_tables();
    // WITH TIES cannot request an exact row count.
    if (const auto* limit = std::get_if<LimitNode>(&node->operation))
      node->inputs[0]->is_row_by_row |= !limit->tie_keys.empty() && accesses.has_side_effects();
    if (auto* window = std::get_if<WindowNode>(&node->operation))
      window->reads_on_demand |= node->inputs[0]->is_row_by_row;
    if (auto* project = std::get_if<ProjectSetNode>(&node->operation))
      project->reads_on_demand |= node->inputs[0]->is_row_by_row;
  }

  StatementPlan& plan_;
  std::vector<SessionAccesses> cte_readers_;
  std::map<const PlanNode*, SessionAccesses> tree_accesses_;
  std::map<const PlanNode*, bool> triggered_nodes_;
  bool changes_settings_ = false;
};

}  // namespace

void enforce_evaluation_order(StatementPlan& plan) {
  if (plan.has_session_calls) EvaluationOrder(plan).mark_plan();
  if (!plan.has_user_calls && !plan.has_triggers) return;
  complete_locking_requests(plan, plan.root, /*has_reader=*/false);
  for (Subquery& subquery : plan.subqueries)
    complete_locking_requests(plan, subquery.root, /*has_reader=*/true);
  for (CtePlan& cte : plan.ctes) complete_locking_requests(plan, cte.root, /*has_reader=*/true);
}

}  // namespace tessera
