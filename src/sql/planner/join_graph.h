#pragma once

#include <forward_list>
#include <optional>
#include <vector>

#include "sql/planner/conditions.h"
#include "sql/planner/planning_context.h"

namespace tessera {

// A tree of joins as a list of members that can be joined one by one, in any order in which the
// columns that each one requires are available.
class JoinGraph {
 public:
  struct Member {
    // kInner, or the kind of the join that has `item` as its right side.
    JoinKind kind = JoinKind::kInner;
    // An inner member is a full join or no join.
    BoundFromItem* item = nullptr;
    // Those of its own join, unless it is inner.
    ExpressionList conditions;
    // The variables that LATERAL items within it take from other members.
    std::vector<VariableBinding> bindings;
    ColumnSet required_columns;
  };
  // A condition that every result row satisfies.
  struct Condition {
    ExpressionPtr expression;
    ColumnSet columns;
  };

  // `root` must outlive the graph. Subqueries that become joins get column indexes from
  // `next_column` on, which is advanced.
  JoinGraph(BoundFromItem& root, ExpressionList conditions, uint32_t& next_column,
            PlanningContext& context);

  [[nodiscard]] bool has_members() const { return !members_.empty(); }
  // Removes the member that is expected to add the fewest rows to those taken so far.
  // With `postpones_references`, a reference table comes later if it can then be broadcast.
  Member take_best_member(bool postpones_references = false);
  // Removes the table that has all columns of `keys`, as the first member, if joining its rows
  // chunk by chunk is possible, and no member is expected to have only a few rows.
  std::optional<Member> take_ordering_member(std::span<const SortKey> keys);
  // Removes the first member that has side effects and needs no other, if there is one.
  std::optional<Member> take_effectful_member(const PlanningContext& context);
  // Removes the movable conditions whose columns are all in `item`.
  ExpressionList take_item_conditions(const BoundFromItem& item);
  // Removes the movable conditions over the members taken so far.
  ExpressionList take_available_conditions();
  ExpressionList take_remaining_conditions();
  // Adds the columns that the remaining members and conditions use.
  void collect_used_columns(ColumnSet& columns) const;

 private:
  void add_item(BoundFromItem& item, ExpressionList& conditions);
  void add_member(JoinKind kind, BoundFromItem& item, ExpressionList conditions);
  void add_derived_conditions(ExpressionList& conditions);
  Member take_member(size_t index);
  // Whether the conditions on the table `item` limit it to a key prefix or to listed shards.
  [[nodiscard]] bool has_key_prefix(const BoundFromItem& item) const;
  ExpressionList take_conditions(absl::FunctionRef<bool(const Condition&)> predicate);
  [[nodiscard]] bool is_available(uint32_t column_index) const;
  // Whether a distributed member exists, and no member has a key that `item` gives values for.
  [[nodiscard]] bool is_worth_broadcasting(const BoundFromItem& item) const;
  [[nodiscard]] int rank_member(const Member& member) const;

  std::vector<Member> members_;
  std::vector<Condition> conditions_;
  std::vector<const BoundFromItem*> taken_items_;
  std::forward_list<BoundFromItem> subquery_items_;
};

// Returns the join that `item` is, or nullptr for any other source.
BoundJoin* find_nested_join(BoundFromItem& item);

// Whether all columns of `expression`, which must have one, are in `item`.
bool uses_only_item(const ExpressionPtr& expression, const BoundFromItem& item);

}  // namespace tessera
