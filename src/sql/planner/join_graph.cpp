#include "sql/planner/join_graph.h"

#include <absl/algorithm/container.h>

#include <limits>

#include "sql/planner/broadcasts.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/row_demand.h"

namespace tessera {
namespace {

// Plans have no statistics, so members are ordered by how their rows can be found.
enum Rank : uint8_t {
  kSingleRow,
  kKeyPrefix,
  // The first member with a filter, or a later one with a join key.
  kSelective,
  kOther,
  // The first member without a filter, or a cross product.
  kWholeTable,
  kBroadcast,
};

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

// Adds the columns of `item` that `condition` equates with values from elsewhere.
void collect_equated_columns(const Expression& condition, const BoundFromItem& item,
                             std::vector<uint32_t>& indexes) {
  const bool is_list =
      condition.kind == ExpressionKind::kInList || condition.kind == ExpressionKind::kInSubquery;
  if (!is_list && !is_equality_test(condition)) return;
  for (size_t side = 0; side < (is_list ? 1 : 2); ++side) {
    const Expression* column = find_plain_column(*condition.children[side]);
    if (column != nullptr && item.has_column(column->index) &&
        (is_list || !uses_only_item(condition.children[1 - side], item))) {
      indexes.push_back(column->index - item.first_column);
    }
  }
}

// Ranks the best of the table's primary key and indexes.
Rank rank_keys(const RelationDescriptor& table, const std::vector<uint32_t>& equated_columns) {
  const auto is_equated = [&](std::optional<uint32_t> column) {
    return absl::c_linear_search(equated_columns, column);
  };
  if (!table.primary_key.empty() && absl::c_all_of(table.primary_key, is_equated))
    return kSingleRow;
  Rank rank = !table.primary_key.empty() && is_equated(table.primary_key[0]) ? kKeyPrefix : kOther;
  for (const IndexDescriptor& index : table.indexes) {
    if (index.state != IndexState::kValid || !index.predicate.empty()) continue;
    if (index.is_unique && std::ranges::all_of(index.keys, is_equated, &IndexKey::column))
      return kSingleRow;
    if (is_equated(index.keys[0].column)) rank = kKeyPrefix;
  }
  return rank;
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

bool JoinGraph::is_available(uint32_t column_index) const {
  return absl::c_any_of(taken_items_,
                        [&](const BoundFromItem* item) { return item->has_column(column_index); });
}

int JoinGraph::rank_member(const Member& member) const {
  const BoundFromItem& item = *member.item;
  std::vector<uint32_t> equated_columns;
  bool has_filter = false;
  bool is_connected = member.kind != JoinKind::kInner;
  bool has_join_key = false;
  const auto add_condition = [&](const ExpressionPtr& condition) {
    collect_equated_columns(*condition, item, equated_columns);
    const bool is_filter = uses_only_item(condition, item);
    has_filter |= is_filter;
    is_connected |= !is_filter;
    has_join_key |= !is_filter && is_equality_test(*condition);
  };
  for (const ExpressionPtr& condition : member.conditions) add_condition(condition);
  for (const auto& [expression, columns] : conditions_) {
    const auto is_own = [&](const auto& entry) { return item.has_column(entry.first); };
    if (member.kind == JoinKind::kInner && absl::c_any_of(columns, is_own) &&
        absl::c_all_of(columns, [&](const auto& entry) {
          return is_own(entry) || is_available(entry.first);
        })) {
      add_condition(expression);
    }
  }

  const bool is_first = taken_items_.empty();
  if (!member.bindings.empty()) return kOther;
  const auto* table = std::get_if<BoundTable>(&item.source);
  if (table != nullptr) {
    const Rank rank = rank_keys(*table->relation, equated_columns);
    if (rank == kSingleRow || (rank == kKeyPrefix && (is_first || is_connected))) return rank;
  }
  if (!is_first) return has_join_key ? kSelective : is_connected ? kOther : kWholeTable;
  if (table != nullptr) return has_filter ? kSelective : kWholeTable;
  const bool is_query = std::holds_alternative<std::unique_ptr<BoundSelect>>(item.source) ||
                        std::holds_alternative<std::unique_ptr<BoundJoin>>(item.source) ||
                        std::holds_alternative<std::unique_ptr<BoundSetOperation>>(item.source);
  return !is_query ? kKeyPrefix : has_filter ? kSelective : kOther;
}

bool JoinGraph::is_worth_broadcasting(const BoundFromItem& item) const {
  if (!is_reference_table(item)) return false;
  bool has_distributed_member = false;
  for (const Member& member : members_) {
    const auto* table = std::get_if<BoundTable>(&member.item->source);
    if (table == nullptr || member.kind != JoinKind::kInner ||
        !table->relation->is_hash_distributed())
      continue;
    has_distributed_member = true;
    std::vector<uint32_t> equated_columns;
    for (const auto& [expression, columns] : conditions_) {
      if (absl::c_any_of(columns,
                         [&](const auto& entry) { return item.has_column(entry.first); })) {
        collect_equated_columns(*expression, *member.item, equated_columns);
      }
    }
    const RelationDescriptor& relation = *table->relation;
    if (absl::c_any_of(equated_columns, [&](uint32_t column) {
          return (!relation.primary_key.empty() && relation.primary_key[0] == column) ||
                 absl::c_any_of(relation.indexes,
                                [&](const auto& index) { return index.keys[0].column == column; });
        })) {
      return false;
    }
  }
  return has_distributed_member;
}

// The first of the remaining members is always eligible, because they are in the order of the text.
JoinGraph::Member JoinGraph::take_best_member(bool postpones_references) {
  size_t best_index = 0;
  int best_rank = std::numeric_limits<int>::max();
  for (size_t index = 0; index < members_.size() && members_.size() > 1; ++index) {
    const Member& member = members_[index];
    if ((taken_items_.empty() && member.kind != JoinKind::kInner) ||
        !absl::c_all_of(member.required_columns,
                        [&](const auto& entry) { return is_available(entry.first); })) {
      continue;
    }
    int rank = rank_member(member);
    if (postpones_references && rank != kSingleRow && is_worth_broadcasting(*member.item))
      rank = kBroadcast;
    if (rank < best_rank) {
      best_rank = rank;
      best_index = index;
    }
  }
  return take_member(best_index);
}

bool JoinGraph::has_key_prefix(const BoundFromItem& item) const {
  std::vector<uint32_t> equated_columns;
  for (const Condition& condition : conditions_) {
    if (uses_only_item(condition.expression, item))
      collect_equated_columns(*condition.expression, item, equated_columns);
  }
  const RelationDescriptor& table = *std::get<BoundTable>(item.source).relation;
  if (rank_keys(table, equated_columns) == kSingleRow) return true;
  if (table.is_hash_distributed())
    return absl::c_linear_search(equated_columns, table.placement.distribution_column);
  return !table.primary_key.empty() && absl::c_linear_search(equated_columns, table.primary_key[0]);
}

std::optional<JoinGraph::Member> JoinGraph::take_ordering_member(std::span<const SortKey> keys) {
  std::optional<size_t> ordering_index;
  for (size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    // A LATERAL item runs for each row anyway. Any other subquery would run for each chunk.
    if (!member.bindings.empty()) continue;
    if (!std::holds_alternative<BoundTable>(member.item->source)) return std::nullopt;
    if (member.kind != JoinKind::kInner) continue;
    const bool has_keys = absl::c_all_of(
        keys, [&](const SortKey& key) { return uses_only_item(key.expression, *member.item); });
    if (has_keys ? has_key_prefix(*member.item) : rank_member(member) <= kKeyPrefix)
      return std::nullopt;
    if (has_keys) ordering_index = index;
  }
  if (!ordering_index) return std::nullopt;
  return take_member(*ordering_index);
}

std::optional<JoinGraph::Member> JoinGraph::take_effectful_member(const PlanningContext& context) {
  const auto member = absl::c_find_if(members_, [&](const Member& candidate) {
    return candidate.kind == JoinKind::kInner && candidate.bindings.empty() &&
           find_nested_join(*candidate.item) == nullptr &&
           has_side_effects(candidate.item->source, context);
  });
  if (member == members_.end()) return std::nullopt;
  return take_member(member - members_.begin());
}

JoinGraph::Member JoinGraph::take_member(size_t index) {
  Member member = std::move(members_[index]);
  members_.erase(members_.begin() + index);
  taken_items_.push_back(member.item);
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
    return is_movable(*condition.expression) &&
           absl::c_all_of(condition.columns,
                          [&](const auto& entry) { return is_available(entry.first); });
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
