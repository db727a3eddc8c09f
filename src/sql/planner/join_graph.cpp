#include "sql/planner/join_graph.h"

#include <absl/algorithm/container.h>

#include "sql/planner/rewrites.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/source_order.h"

namespace tessera {
namespace {

// Moves the bindings within `item` that use columns outside `boundary` to `bindings`.
void take_outer_bindings(BoundFromItem& item, const BoundFromItem& boundary,
                         std::vector<VariableBinding>& bindings) {
  std::erase_if(item.lateral_bindings, [&](const VariableBinding& binding) {
    if (uses_only_item(binding.value, boundary)) return false;
    bindings.push_back(binding);
    return true;
  });
  if (BoundJoin* join = find_nested_join(item)) {
    take_outer_bindings(join->left, boundary, bindings);
    take_outer_bindings(join->right, boundary, bindings);
  }
}

// Removes the NULL extension that `conditions` would discard, and turns a right join into a left
// one.
void simplify_join_kind(BoundJoin& join, const ExpressionList& conditions) {
  const auto can_be_null = [&](const BoundFromItem& item, JoinKind extending_kind) {
    return (join.kind == JoinKind::kFull || join.kind == extending_kind) &&
           absl::c_none_of(conditions,
                           [&](const auto& condition) { return rejects_nulls(*condition, item); });
  };
  const bool is_left_nullable = can_be_null(join.left, JoinKind::kRight);
  const bool is_right_nullable = can_be_null(join.right, JoinKind::kLeft);
  if (is_left_nullable && is_right_nullable) return;
  if (is_left_nullable) std::swap(join.left, join.right);
  join.kind = is_left_nullable || is_right_nullable ? JoinKind::kLeft : JoinKind::kInner;
}

}  // namespace

BoundJoin* find_nested_join(BoundFromItem& item) {
  auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&item.source);
  return join != nullptr && !(*join)->has_own_numbering ? join->get() : nullptr;
}

bool uses_only_item(const ExpressionPtr& expression, const BoundFromItem& item) {
  ColumnSet columns;
  collect_columns(expression, columns);
  return !columns.empty() && item.has_column(columns.begin()->first) &&
         item.has_column(columns.rbegin()->first);
}

bool can_start_with_semi_join(const JoinGraph::Member& member) {
  const BoundFromItem& item = *member.item;
  const auto is_key = [&](const ExpressionPtr& operand, const ExpressionPtr& value) {
    ColumnSet columns;
    collect_columns(value, columns);
    return find_plain_column(*operand) != nullptr && uses_only_item(operand, item) &&
           absl::c_none_of(columns,
                           [&](const auto& entry) { return item.has_column(entry.first); });
  };
  return member.kind == JoinKind::kSemi && member.bindings.empty() &&
         !member.required_columns.empty() &&
         absl::c_all_of(member.conditions, [&](const ExpressionPtr& condition) {
           const ExpressionList& operands = condition->children;
           return is_movable(*condition) &&
                  (uses_only_item(condition, item) ||
                   (is_equality_test(*condition) &&
                    (is_key(operands[0], operands[1]) || is_key(operands[1], operands[0]))));
         });
}

JoinGraph::JoinGraph(BoundFromItem& root, ExpressionList conditions, uint32_t& next_column,
                     PlanningContext& context) {
  add_item(root, conditions);
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    auto subquery = decorrelate_subquery(*condition, next_column, context);
    if (!subquery) return false;
    next_column += subquery->item.column_count;
    add_member(subquery->kind, subquery_items_.emplace_front(std::move(subquery->item)),
               std::move(subquery->conditions));
    return true;
  });
  add_derived_conditions(conditions);
  add_conditions(std::move(conditions));
}

void JoinGraph::add_conditions(ExpressionList conditions) {
  for (ExpressionPtr& expression : conditions) {
    Condition& condition = conditions_.emplace_back(Condition{.expression = std::move(expression)});
    collect_columns(condition.expression, condition.columns);
  }
}

// The left side of a left join is flattened too: a join with another member commutes with it,
// because conditions on its right side are evaluated only after it.
void JoinGraph::add_item(BoundFromItem& item, ExpressionList& conditions) {
  BoundJoin* join = find_nested_join(item);
  if (join != nullptr) simplify_join_kind(*join, conditions);
  if (join == nullptr || join->kind == JoinKind::kFull)
    return add_member(JoinKind::kInner, item, {});
  ExpressionList own_conditions;
  append_conjuncts(join->condition, join->kind == JoinKind::kInner ? conditions : own_conditions);
  add_item(join->left, conditions);
  if (join->kind == JoinKind::kInner) return add_item(join->right, conditions);
  add_member(join->kind, join->right, std::move(own_conditions));
}

void JoinGraph::add_member(JoinKind kind, BoundFromItem& item, ExpressionList conditions) {
  Member member{.kind = kind, .item = &item, .conditions = std::move(conditions)};
  take_outer_bindings(item, item, member.bindings);
  for (const auto& binding : member.bindings)
    collect_columns(binding.value, member.required_columns);
  for (const auto& condition : member.conditions)
    collect_columns(condition, member.required_columns);
  absl::erase_if(member.required_columns,
                 [&](const auto& entry) { return item.has_column(entry.first); });
  members_.push_back(std::move(member));
}

void JoinGraph::add_derived_conditions(ExpressionList& conditions) {
  if (members_.size() == 1) return;
  absl::c_move(propagate_equalities(conditions, conditions, [](uint32_t) { return true; }),
               std::back_inserter(conditions));
  // What holds for a member's own columns also holds in the result, unless they are NULL, in which
  // case no equality does.
  ExpressionList facts = conditions;
  for (Member& member : members_) {
    if (member.conditions.empty()) continue;
    std::erase_if(facts, [](const ExpressionPtr& fact) { return !find_tested_operand(*fact); });
    ExpressionList member_facts = member.conditions;
    // A condition on the member's columns that is evaluated after its join must stay there.
    absl::c_copy_if(facts, std::back_inserter(member_facts),
                    [&](const ExpressionPtr& fact) { return !uses_only_item(fact, *member.item); });
    absl::c_move(
        propagate_equalities(member_facts, member.conditions,
                             [&](uint32_t index) { return member.item->has_column(index); }),
        std::back_inserter(member.conditions));
    absl::c_copy_if(member.conditions, std::back_inserter(facts),
                    [&](const ExpressionPtr& fact) { return uses_only_item(fact, *member.item); });
  }
}

bool JoinGraph::is_available(const Condition& condition) const {
  return absl::c_all_of(condition.columns, [&](const auto& entry) {
    return absl::c_any_of(taken_items_,
                          [&](const BoundFromItem* item) { return item->has_column(entry.first); });
  });
}

const BoundFromItem* JoinGraph::find_effectful_item(const PlanningContext& context) const {
  const auto member = absl::c_find_if(members_, [&](const Member& candidate) {
    return candidate.kind == JoinKind::kInner && candidate.bindings.empty() &&
           find_nested_join(*candidate.item) == nullptr &&
           has_side_effects(candidate.item->source, context);
  });
  return member == members_.end() ? nullptr : member->item;
}

const BoundFromItem* JoinGraph::find_ordered_item(const PlanningContext& context) const {
  const auto member = absl::c_find_if(members_, [&](const Member& candidate) {
    if (candidate.kind != JoinKind::kInner || !candidate.required_columns.empty()) return false;
    const SourceOrder order = derive_source_order(candidate.item->source, context);
    return order == SourceOrder::kSorted ||
           (order == SourceOrder::kGenerated && &candidate == members_.data());
  });
  return member == members_.end() ? nullptr : member->item;
}

JoinGraph::Member JoinGraph::take_member(const BoundFromItem* item) {
  const auto position = std::ranges::find(members_, item, &Member::item);
  Member member = std::move(*position);
  members_.erase(position);
  taken_items_.push_back(item);
  return member;
}

ExpressionList JoinGraph::take_conditions(absl::FunctionRef<bool(const Condition&)> predicate) {
  ExpressionList taken;
  std::erase_if(conditions_, [&](const Condition& condition) {
    if (!predicate(condition)) return false;
    taken.push_back(condition.expression);
    return true;
  });
  return taken;
}

ExpressionList JoinGraph::take_item_conditions(const BoundFromItem& item) {
  return take_conditions([&](const Condition& condition) {
    return is_movable(*condition.expression) &&
           absl::c_all_of(condition.columns,
                          [&](const auto& entry) { return item.has_column(entry.first); });
  });
}

ExpressionList JoinGraph::take_available_conditions() {
  return take_conditions([&](const Condition& condition) {
    return is_movable(*condition.expression) && is_available(condition);
  });
}

ExpressionList JoinGraph::take_effectful_conditions() {
  return take_conditions([&](const Condition& condition) {
    return has_effectful_call(condition.expression) && !condition.columns.empty() &&
           is_available(condition);
  });
}

ExpressionList JoinGraph::take_remaining_conditions() {
  return take_conditions([](const Condition& /*condition*/) { return true; });
}

void JoinGraph::collect_used_columns(ColumnSet& columns) const {
  for (const Member& member : members_) {
    columns.insert(member.required_columns.begin(), member.required_columns.end());
  }
  for (const Condition& condition : conditions_) {
    columns.insert(condition.columns.begin(), condition.columns.end());
  }
}

}  // namespace tessera
