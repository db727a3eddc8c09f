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

  // In the order of the text, which is always a possible one.
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  [[nodiscard]] const std::vector<Condition>& get_conditions() const { return conditions_; }
  // Returns the first member that has side effects and needs no other, or null.
  [[nodiscard]] const BoundFromItem* find_effectful_item(const PlanningContext& context) const;
  // Returns the member whose order the result should have, or null. That is the first member if it
  // has an order, and otherwise the first sorted member that needs no other.
  [[nodiscard]] const BoundFromItem* find_ordered_item(const PlanningContext& context) const;

  Member take_member(const BoundFromItem* item);
  void add_conditions(ExpressionList conditions);
  // Removes the movable conditions whose columns are all in `item`.
  ExpressionList take_item_conditions(const BoundFromItem& item);
  // Removes the movable conditions over the members taken so far.
  ExpressionList take_available_conditions();
  // Removes the conditions with side effects that have columns, all in the members taken so far.
  ExpressionList take_effectful_conditions();
  ExpressionList take_remaining_conditions();
  // Adds the columns that the remaining members and conditions use.
  void collect_used_columns(ColumnSet& columns) const;

 private:
  void add_item(BoundFromItem& item, ExpressionList& conditions);
  void add_member(JoinKind kind, BoundFromItem& item, ExpressionList conditions);
  void add_derived_conditions(ExpressionList& conditions);
  ExpressionList take_conditions(absl::FunctionRef<bool(const Condition&)> predicate);
  // Whether the members taken so far have all columns of `condition`.
  [[nodiscard]] bool is_available(const Condition& condition) const;

  std::vector<Member> members_;
  std::vector<Condition> conditions_;
  std::vector<const BoundFromItem*> taken_items_;
  std::forward_list<BoundFromItem> subquery_items_;
};

// Whether `member` is a semi-join that only equates columns of its item with the other members. It
// is then an inner join with the distinct values of those columns.
bool can_start_with_semi_join(const JoinGraph::Member& member);

// Returns the join that `item` is, or nullptr for any other source.
BoundJoin* find_nested_join(BoundFromItem& item);

// Whether all columns of `expression`, which must have one, are in `item`.
bool uses_only_item(const ExpressionPtr& expression, const BoundFromItem& item);

}  // namespace tessera
