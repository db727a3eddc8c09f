#include "sql/fragment/plan_finalizer.h"

#include <algorithm>
#include <utility>

#include "common/sql_error.h"
#include "sql/fragment/evaluation_order.h"
#include "sql/fragment/fragment_codec.h"
#include "sql/fragment/point_plan.h"
#include "sql/plan/constant_operands.h"
#include "sql/plan/escrow_update.h"
#include "sql/plan/exclusion_arbiter.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/reference_changes.h"
#include "sql/plan/session_accesses.h"
#include "sql/plan/speculation_traits.h"
#include "sql/plan/update_strategy.h"
#include "sql/plan/user_function.h"

namespace tessera {

namespace {

// See Fragment::is_keyed.
bool is_keyed_tree(const PlanNode& node) {
  const auto* scan = std::get_if<ScanNode>(&node.operation);
  if (scan != nullptr) return selects_one_key(*scan);
  return std::holds_alternative<InsertNode>(node.operation)
             ? node.inputs.empty()
             : node.inputs.size() == 1 && is_keyed_tree(*node.inputs[0]);
}

// Completes a StatementPlan from its definition.
std::optional<Fragment> create_shard_probe(const ScanNode& scan) {
  if (!scan.filter || scan.filter->volatility == Volatility::kVolatile || scan.shard_lookup ||
      is_single_shard_scan(scan)) {
    return std::nullopt;
  }
  PlanNodePtr first_rows = make_plan_node(ScanNode{.relation = scan.relation,
                                                   .filter = scan.filter,
                                                   .restrictions = scan.restrictions,
                                                   .index = scan.index,
                                                   .inverted_indexes = scan.inverted_indexes,
                                                   .shard_row_limit = 1});
  const ProjectNode shard_id{{make_column(scan.relation->columns.size(), TypeId::kInt4)}};
  Fragment probe = encode_fragment(*make_plan_node(shard_id, std::move(first_rows)), scan.relation);
  limit_commit_waits(probe);
  return probe;
}

// Returns the relation in which `node` locks the rows of its first input with NOWAIT.
std::optional<RelationId> find_nowait_relation(const PlanNode& node) {
  if (const auto* lock = std::get_if<RoutedLockNode>(&node.operation);
      lock != nullptr && lock->policy.wait_policy == LockWaitPolicy::kNoWait)
    return lock->relation->id;
  if (!std::holds_alternative<KeyedGatherNode>(node.operation)) return std::nullopt;
  for (const PlanNode* input = node.inputs[1].get(); !input->inputs.empty();
       input = input->inputs[0].get()) {
    const auto* lock = std::get_if<LockNode>(&input->operation);
    if (lock != nullptr && lock->policy.wait_policy == LockWaitPolicy::kNoWait)
      return find_scan(*input)->relation->id;
  }
  return std::nullopt;
}

// Whether the operator of `operation` can suspend while it evaluates its member `expression`.
bool can_await(PlanOperation& operation, const ExpressionPtr& expression) {
  if (const JoinDefinition* join = find_join(operation)) return &expression == &join->condition;
  if (const auto* insert = std::get_if<RoutedInsertNode>(&operation);
      insert != nullptr && insert->on_conflict && insert->on_conflict->deferred) {
    const auto& [assignments, condition, check] = *insert->on_conflict->deferred;
    return &expression == &condition || &expression == &check ||
           std::ranges::any_of(assignments, [&](const Assignment& assignment) {
             return &expression == &assignment.value;
           });
  }
  if (const auto* window = std::get_if<WindowNode>(&operation)) {
    const auto is_part_of = [&](const FrameBound& bound) {
      return &expression == &bound.offset || &expression == &bound.range_limit;
    };
    return !is_part_of(window->frame.start) && !is_part_of(window->frame.end);
  }
  return std::holds_alternative<ValuesNode>(operation) ||
         std::holds_alternative<MergeNode>(operation) ||
         std::holds_alternative<RelocateNode>(operation) ||
         std::holds_alternative<FilterNode>(operation) ||
         std::holds_alternative<ProjectNode>(operation);
}

class PlanFinalizer {
 public:
  explicit PlanFinalizer(StatementPlan& plan) : plan_(plan) {}

  void finalize_plan() {
    const size_t defined_subquery_count = plan_.subqueries.size();
    for (uint32_t index = 0; index < defined_subquery_count; ++index) {
      if (!plan_.subqueries[index].root) continue;
      finalize_node(*plan_.subqueries[index].root, /*is_in_fragment=*/false);
      if (plan_.subqueries[index].is_correlated) {
        repeats_scans_ = true;
      } else if (plan_.subqueries[index].kind == Subquery::Kind::kBroadcast) {
        plan_.subquery_order.insert(plan_.subquery_order.begin(), index);
      } else if (!plan_.subqueries[index].follows_input_rows) {
        plan_.subquery_order.push_back(index);
      }
    }
    for (uint32_t index = 0; index < plan_.ctes.size(); ++index) finalize_cte(index);
    finalize_node(*plan_.root, /*is_in_fragment=*/false);
    plan_.has_several_cursors |=
        plan_.scans.size() > 1 ||
        ((repeats_scans_ || has_call_before_scans_) && !plan_.scans.empty());
  }

 private:
  void finalize_node(PlanNode& node, bool is_in_fragment) {
    PlanOperation& operation = node.operation;
    auto* gather = std::get_if<GatherNode>(&operation);
    auto* keyed_gather = std::get_if<KeyedGatherNode>(&operation);
    nowait_relation_ids_.push_back(find_nowait_relation(node));
    for (const PlanNodePtr& input : node.inputs) {
      finalize_node(*input, is_in_fragment || gather != nullptr ||
                                (keyed_gather != nullptr && input == node.inputs[1]));
    }
    nowait_relation_ids_.pop_back();
    if (const auto* lock = std::get_if<LockNode>(&operation);
        lock != nullptr && lock->policy.wait_policy == LockWaitPolicy::kNoWait) {
      last_nowait_relation_id_ = find_scan(node)->relation->id;
    }
    JoinDefinition* join = find_join(operation);
    has_fragment_join_ |= join != nullptr && is_in_fragment;
    repeats_scans_ |= (join != nullptr && !is_in_fragment) ||
                      std::holds_alternative<RecursiveUnionNode>(operation) ||
                      std::holds_alternative<PagedReadNode>(operation);
    for_each_expression(operation, [&](ExpressionPtr& expression) {
      const bool is_condition = std::holds_alternative<FilterNode>(operation) ||
                                (join != nullptr && &expression == &join->condition);
      expression = remove_decided_calls(expression, is_condition);
      plan_.has_time_dependent_rows |=
          plan_.command == CommandKind::kSelect && reads_time_settings(expression);
      if (!expression->can_suspend()) return;
      plan_.has_session_calls |= expression->contains_kind(ExpressionKind::kSessionCall);
      visit_expression(*expression, [this](const Expression& part) {
        if (part.session_function != nullptr)
          plan_.has_commit_work |= part.session_function->has_commit_work;
        plan_.has_volatile_session_calls |=
            part.kind == ExpressionKind::kSessionCall &&
            part.session_function->volatility == Volatility::kVolatile;
        if (part.user_function) plan_.has_user_calls = true;
      });
      record_stable_calls(*expression);
      has_call_before_scans_ |=
          plan_.scans.empty() && expression->volatility == Volatility::kVolatile;
      if (is_in_fragment || !can_await(operation, expression))
        expression = hoist_session_calls(expression, operation);
    });

    if (auto* update = std::get_if<UpdateNode>(&operation)) {
      update->strategy = choose_update_strategy(node);
    }
    // Like a trigger, the probe of an exclusion constraint is a nested statement.
    if (const auto* insert = std::get_if<RoutedInsertNode>(&operation);
        insert != nullptr && insert->on_conflict &&
        has_exclusion_arbiter(*insert->on_conflict, insert->indexes))
      plan_.has_triggers = plan_.has_session_calls = has_call_before_scans_ = true;
    if (const auto* trigger_node = std::get_if<TriggerNode>(&operation)) {
      plan_.has_triggers = plan_.has_session_calls = has_call_before_scans_ = true;
      for (const BoundTrigger& trigger : trigger_node->triggers->triggers) {
        if (trigger.condition) record_stable_calls(*trigger.condition);
      }
    }
    plan_.changes_references |= can_change_references(node);
    if (const auto* scan = std::get_if<CteScanNode>(&operation)) finalize_cte(scan->cte_index);
    if (gather != nullptr) {
      const ScanNode* scan = find_scan(*node.inputs[0]);
      if (scan == nullptr) throw SqlError(SqlState::kInternalError, "fragment has no table scan");
      plan_.scans.push_back(scan);
      const bool has_join = std::exchange(has_fragment_join_, false);
      // The only shard of a join takes the snapshot for all of its tables.
      repeats_scans_ |= has_join && (scan->shard_lookup || !is_single_shard_scan(*scan));
      if (scan->shard_lookup)
        add_global_entry_fragment({scan->relation, scan->shard_lookup->index});
      gather->fragment = create_fragment(*node.inputs[0], scan->relation);
      if (gather->fragment.takes_locks && !has_join)
        gather->shard_probe = create_shard_probe(*scan);
    } else if (keyed_gather != nullptr) {
      const ScanNode* scan = find_scan(*node.inputs[1]);
      // Start keys come from no other scan, whose shards the snapshot would cover.
      if (scan->input_use == ScanNode::InputUse::kStartKey) plan_.scans.push_back(scan);
      keyed_gather->fragment = create_fragment(*node.inputs[1], scan->relation);
      plan_.has_several_cursors = true;
    } else if (auto* insert = std::get_if<RoutedInsertNode>(&operation)) {
      InsertNode worker_node{insert->relation,    insert->check_constraints, insert->returning,
                             insert->on_conflict, insert->indexes,           insert->is_restore};
      if (worker_node.on_conflict) worker_node.on_conflict->deferred.reset();
      if (!worker_node.returning.empty()) {
        worker_node.returning.push_back(
            make_column(insert->relation->columns.size(), TypeId::kInt8));
      }
      insert->fragment = create_fragment(*make_plan_node(std::move(worker_node)), insert->relation);
    } else if (auto* lock = std::get_if<RoutedLockNode>(&operation)) {
      PlanNodePtr scan = make_plan_node(
          ScanNode{.relation = lock->relation, .filter = lock->filter, .reads_input_keys = true});
      lock->fragment =
          create_fragment(*make_plan_node(LockNode{lock->policy}, std::move(scan)), lock->relation);
      plan_.has_several_cursors = true;
    }
  }

  // An IMMUTABLE function can read tables too, and so can the functions of an aggregate.
  void record_stable_calls(const Expression& expression) {
    visit_expression(expression, [this](const Expression& part) {
      plan_.has_stable_user_calls |=
          part.user_function && (part.user_function->volatility != Volatility::kVolatile ||
                                 part.user_function->aggregation);
    });
  }

  // Called at the first reader, which the subqueries that it adds must precede.
  void finalize_cte(uint32_t index) {
    is_cte_finalized_.resize(plan_.ctes.size());
    if (is_cte_finalized_[index] || !plan_.ctes[index].root) return;
    is_cte_finalized_[index] = true;
    finalize_node(*plan_.ctes[index].root, /*is_in_fragment=*/false);
  }

  // Whether `root` uses the result of a subquery with Subquery::follows_input_rows.
  [[nodiscard]] bool follows_input_rows(const Expression& root) const {
    bool is_found = false;
    visit_expression(root, [&](const Expression& node) {
      is_found |=
          (node.kind == ExpressionKind::kSubquery || node.kind == ExpressionKind::kInSubquery) &&
          plan_.subqueries[node.index].follows_input_rows;
    });
    return is_found;
  }

  // Replaces each session call in `root`, an expression of `operation`, with a new scalar subquery.
  ExpressionPtr hoist_session_calls(const ExpressionPtr& root, PlanOperation& operation) {
    return rewrite_expression(root, [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (!node->can_suspend()) return node;
      if (node->kind == ExpressionKind::kSubplan) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a correlated subquery is not supported in this clause");
      }
      if (node->kind != ExpressionKind::kSessionCall) return nullptr;
      const bool is_dependent = follows_input_rows(*node);
      auto* insert = std::get_if<RoutedInsertNode>(&operation);
      ConflictAction* action =
          insert != nullptr && insert->on_conflict ? &*insert->on_conflict : nullptr;
      if (!node->is_row_independent() || node->contains_kind(ExpressionKind::kVariable) ||
          (is_dependent && action == nullptr)) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "calling {}() for each row is not supported in this clause",
                       node->session_function->name);
      }
      const auto index = static_cast<uint32_t>(plan_.subqueries.size());
      plan_.subqueries.push_back(
          {.root = make_plan_node(ValuesNode{{{node}}}), .is_hoisted_call = true});
      plan_.subqueries.back().follows_input_rows = is_dependent;
      (is_dependent ? action->dependent_subqueries : plan_.subquery_order).push_back(index);
      return make_expression(ExpressionKind::kSubquery, node->type, {}, index);
    });
  }

  Fragment create_fragment(const PlanNode& root,
                           const std::shared_ptr<const RelationDescriptor>& relation) {
    Fragment fragment = encode_fragment(root, relation);
    const auto is_nowait = [&](const std::shared_ptr<const RelationDescriptor>& table) {
      return std::ranges::count(nowait_relation_ids_, table->id) > 0;
    };
    if (is_nowait(relation) || std::ranges::any_of(fragment.joined_relations, is_nowait)) {
      limit_commit_waits(fragment);
    }
    plan_.takes_locks |= fragment.takes_locks;
    fragment.writes_rows = std::holds_alternative<InsertNode>(root.operation) ||
                           std::holds_alternative<UpdateNode>(root.operation) ||
                           std::holds_alternative<DeleteNode>(root.operation);
    fragment.is_keyed = fragment.joined_relations.empty() && is_keyed_tree(root);
    add_relation(relation);
    if (const IndexList* indexes = find_maintained_indexes(root.operation)) {
      for (const BoundIndex& index : *indexes) {
        if (index.needs_coordinator())
          add_global_entry_fragment({relation, index, /*takes_locks=*/true});
      }
    }
    for (const auto& joined_relation : fragment.joined_relations) {
      add_relation(joined_relation);
    }
    return fragment;
  }

  void add_global_entry_fragment(const GlobalEntriesNode& node) {
    Fragment fragment = encode_fragment(*make_plan_node(node), node.relation);
    fragment.writes_rows = fragment.is_keyed = node.takes_locks;
    if (node.relation->id == last_nowait_relation_id_ ||
        std::ranges::count(nowait_relation_ids_, node.relation->id) > 0)
      limit_commit_waits(fragment);
    plan_.global_entry_fragments.try_emplace({node.index.descriptor.id, node.takes_locks},
                                             std::move(fragment));
  }

  void add_relation(const std::shared_ptr<const RelationDescriptor>& relation) {
    if (std::ranges::none_of(plan_.relations, [&](const auto& other) {
          return other->id == relation->id && other->oid == relation->oid;
        })) {
      plan_.relations.push_back(relation);
    }
  }

  StatementPlan& plan_;
  std::vector<bool> is_cte_finalized_;
  // The results of find_nowait_relation for the ancestors of the current node.
  std::vector<std::optional<RelationId>> nowait_relation_ids_;
  // The table of the last LockNode with NOWAIT. The Gather above the node can look up global
  // entries.
  std::optional<RelationId> last_nowait_relation_id_;
  // A fragment has several scans or can run several times.
  bool repeats_scans_ = false;
  // Since the last Gather.
  bool has_fragment_join_ = false;
  // A session function, such as pg_advisory_lock, can wait. The snapshot must precede it.
  bool has_call_before_scans_ = false;
};

}  // namespace

std::shared_ptr<const StatementPlan> create_statement_plan(StatementDefinition definition) {
  auto plan = std::make_shared<StatementPlan>();
  static_cast<StatementDefinition&>(*plan) = std::move(definition);
  PlanFinalizer(*plan).finalize_plan();
  enforce_evaluation_order(*plan);
  plan->speculation = analyze_speculation_traits(*plan);
  plan->point_source = find_point_source(*plan);
  return plan;
}

}  // namespace tessera
