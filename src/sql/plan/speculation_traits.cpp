#include "sql/plan/speculation_traits.h"

#include <algorithm>
#include <bit>

#include "sql/plan/exclusion_arbiter.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/reference_changes.h"
#include "sql/plan/speculative_update.h"

namespace tessera {
namespace {

// Returns the Values that `node` only projects, or null.
const ValuesNode* find_constant_rows(const PlanNode& node) {
  return std::holds_alternative<ProjectNode>(node.operation)
             ? find_constant_rows(*node.inputs[0])
             : std::get_if<ValuesNode>(&node.operation);
}

bool has_one_input_row(const PlanNode& node) {
  const ValuesNode* values = node.inputs.empty() ? nullptr : find_constant_rows(*node.inputs[0]);
  return values != nullptr && values->rows.size() == 1;
}

template <typename... Nodes>
bool holds_any_of(const PlanOperation& operation) {
  return (std::holds_alternative<Nodes>(operation) || ...);
}

// Whether the result of `operation` depends only on its inputs and expressions.
bool is_computation(const PlanOperation& operation) {
  // Only a transition table has no OID.
  if (const auto* table = std::get_if<VirtualTableNode>(&operation))
    return table->relation->oid == 0;
  return holds_any_of<ValuesNode, FunctionScanNode, FilterNode, ProjectNode, AggregateNode,
                      DistinctNode, SortNode, LimitNode, JoinNode, LateralJoinNode,
                      SetOperationNode, CteScanNode, WindowNode, ProjectSetNode>(operation);
}

// Whether an assignment has the form `column = column + operand` or `column - operand`.
bool has_addition(std::span<const Assignment> assignments) {
  const auto skip_casts = [](const Expression* node) {
    while (node->kind == ExpressionKind::kCast) node = node->children[0].get();
    return node;
  };
  return std::ranges::any_of(assignments, [&](const Assignment& assignment) {
    const Expression& node = *skip_casts(assignment.value.get());
    return node.kind == ExpressionKind::kCall &&
           (node.function->name == "+" || node.function->name == "-") &&
           std::ranges::any_of(node.children, [&](const ExpressionPtr& child) {
             const Expression& operand = *skip_casts(child.get());
             return operand.kind == ExpressionKind::kColumn &&
                    operand.index == assignment.column_index;
           });
  });
}

bool has_deferrable_index(const RelationDescriptor& relation) {
  return std::ranges::any_of(relation.indexes, &IndexDescriptor::is_deferrable);
}

// Classifies the nodes of all trees of a plan.
class PlanAnalysis {
 public:
  explicit PlanAnalysis(StatementPlan& plan) : plan_(plan) {
    visit_plan_expressions(plan, [this](const Expression& root) {
      reads_clock_ |= depends_on_execution_time(root);
      has_volatile_expression_ |= root.volatility == Volatility::kVolatile;
    });
    add_tree(plan.root);
    for (const Subquery& subquery : plan.subqueries) add_tree(subquery.root);
    for (const CtePlan& cte : plan.ctes) add_tree(cte.root);
  }

  [[nodiscard]] SpeculationTraits get_traits() const {
    using enum SpeculationRole;
    SpeculationTraits traits{.role = choose_role()};
    // A query reads at a snapshot that precedes its calls.
    traits.allows_nested_increments = traits.role != kOrderDependent ||
                                      (!plan_.takes_locks && !reads_clock_ && !reads_system_table_);
    if (traits.role == kIncrement || traits.role == kCompound) {
      traits.increment_count = increment_count_;
      traits.statement_hash = statement_hash_;
    }
    traits.exclusive_increment_count =
        addition_count_ - std::min(addition_count_, traits.increment_count);
    traits.has_table_option =
        traits.role == kIncrement && has_speculation_option(*plan_.relations[0]);
    traits.is_single_increment =
        traits.role == kIncrement || (traits.increment_count == 1 && is_one_write() &&
                                      !plan_.changes_references && has_one_input_row(*plan_.root));
    return traits;
  }

 private:
  [[nodiscard]] bool is_one_write() const {
    return plan_.subqueries.empty() && plan_.ctes.empty() && !plan_.has_session_calls &&
           holds_any_of<GatherNode, RoutedInsertNode>(plan_.root->operation);
  }

  [[nodiscard]] SpeculationRole choose_role() const {
    using enum SpeculationRole;
    if (has_unlocked_access_ || reads_clock_) return kOrderDependent;
    if (!is_one_write()) return kCompound;
    if (const auto* insert = std::get_if<RoutedInsertNode>(&plan_.root->operation)) {
      return !insert->on_conflict && find_constant_rows(*plan_.root->inputs[0]) != nullptr
                 ? kLockedWrite
                 : kCompound;
    }
    if (increment_count_ == 0) return kLockedWrite;
    // Revalidation executes an increment again, so it must be deterministic.
    return has_volatile_expression_ ? kCompound : kIncrement;
  }

  void add_tree(const PlanNodePtr& node, bool is_in_fragment = false) {
    if (!node) return;
    PlanOperation& operation = node->operation;
    auto* gather = std::get_if<GatherNode>(&operation);
    if (gather != nullptr) {
      add_gather(*gather, *node->inputs[0]);
    } else if (auto* insert = std::get_if<RoutedInsertNode>(&operation)) {
      add_insert(*insert, has_one_input_row(*node));
    } else if (const auto* update = std::get_if<UpdateNode>(&operation)) {
      if (update->strategy != UpdateNode::Strategy::kEscrow && has_addition(update->assignments))
        ++addition_count_;
    } else if (const auto* trigger_node = std::get_if<TriggerNode>(&operation)) {
      for (const BoundTrigger& trigger : trigger_node->triggers->triggers)
        reads_clock_ |= trigger.condition && depends_on_execution_time(*trigger.condition);
    } else if (!is_in_fragment && !is_computation(operation)) {
      has_unlocked_access_ = true;
      reads_system_table_ |= std::holds_alternative<VirtualTableNode>(operation);
    }
    for (const PlanNodePtr& input : node->inputs)
      add_tree(input, is_in_fragment || gather != nullptr);
  }

  void add_gather(GatherNode& gather, const PlanNode& write) {
    const auto* update = std::get_if<UpdateNode>(&write.operation);
    const auto* scan = update != nullptr || std::holds_alternative<DeleteNode>(write.operation)
                           ? std::get_if<ScanNode>(&write.inputs[0]->operation)
                           : nullptr;
    if (scan == nullptr || !selects_one_key(*scan) || can_change_references(write) ||
        has_deferrable_index(*scan->relation)) {
      has_unlocked_access_ = true;
      return;
    }
    using enum UpdateNode::Strategy;
    gather.is_increment =
        update != nullptr &&
        (update->strategy == kProvisional || update->strategy == kProvisionalAfterReceipts) &&
        analyze_speculative_update(*update, *scan);
    if (gather.is_increment) add_increment(gather.fragment);
  }

  // The foreign key checks of an INSERT lock the referenced rows, and DO UPDATE locks each
  // conflicting row. DO NOTHING does not, which the row count reveals only for a single row.
  void add_insert(RoutedInsertNode& insert, bool has_one_row) {
    has_unlocked_access_ |= has_deferrable_index(*insert.relation);
    if (!insert.on_conflict) return;
    const ConflictAction& action = *insert.on_conflict;
    if (has_addition(action.assignments)) ++addition_count_;
    const auto changes_reference = [&](const Assignment& assignment) {
      return is_reference_column(*insert.relation, assignment.column_index);
    };
    if (action.deferred || has_exclusion_arbiter(action, insert.indexes) ||
        spans_shards(insert.on_conflict, *insert.relation, insert.indexes) ||
        std::ranges::any_of(action.assignments, changes_reference) ||
        (action.assignments.empty() && !has_one_row)) {
      has_unlocked_access_ = true;
      return;
    }
    insert.is_increment =
        analyze_speculative_upsert({insert.relation, insert.check_constraints, insert.returning,
                                    insert.on_conflict, insert.indexes}) != nullptr;
    if (insert.is_increment) add_increment(insert.fragment);
  }

  void add_increment(const Fragment& fragment) {
    ++increment_count_;
    statement_hash_ = std::rotl(statement_hash_, 1) ^ std::hash<std::string>()(fragment.program);
  }

  const StatementPlan& plan_;
  bool reads_clock_ = false;
  bool has_volatile_expression_ = false;
  // The result can depend on a row that the statement does not keep locked.
  bool has_unlocked_access_ = false;
  bool reads_system_table_ = false;
  // The writes for which has_addition holds, and those of them that can take a claim.
  uint16_t addition_count_ = 0;
  uint16_t increment_count_ = 0;
  uint64_t statement_hash_ = 0;
};

}  // namespace

// Random values are volatile, but reveal no order of execution.
bool depends_on_execution_time(const Expression& root) {
  bool is_found = false;
  visit_expression(root, [&](const Expression& node) {
    if (node.function == nullptr) return;
    const ScalarFunction& function = *node.function;
    is_found |= function.volatility == Volatility::kVolatile
                    ? function.name != "random" && function.name != "gen_random_uuid"
                    : function.name == "statement_timestamp";
  });
  return is_found;
}

SpeculationTraits analyze_speculation_traits(StatementPlan& plan) {
  return PlanAnalysis(plan).get_traits();
}

}  // namespace tessera
