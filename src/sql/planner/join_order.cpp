#include "sql/planner/join_order.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <unordered_map>

#include "sql/planner/broadcasts.h"
#include "sql/planner/costs.h"
#include "sql/planner/disjunctions.h"
#include "sql/planner/query_estimates.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/scan_methods.h"

namespace tessera {
namespace {

// More members are joined in the order of the text.
constexpr size_t kMaxMemberCount = 128;
// Divided by the square of the member count, the partial orders that the search keeps for each
// length. It is exhaustive up to 7 members.
constexpr size_t kSearchBudget = 2048;
// Half of the limit at which a statement changes to its plan without broadcasts.
constexpr double kMaxBroadcastSize = 512 << 10;
// A condition on the nullable side of an outer join also sees the rows without a match.
constexpr double kMinOuterSelectivity = 0.1;
// An order must be this much cheaper to replace one that is nearer to the order of the text.
constexpr double kMinGain = 1.01;
// Reading in order costs further rounds if the estimate is too low.
constexpr double kOrderedCostFactor = 1.5;

using MemberSet = std::bitset<kMaxMemberCount>;

// A condition that is evaluated once all of `members` have been joined.
struct Predicate {
  MemberSet members;
  double selectivity = 1;
  bool is_equality = false;
};

// An equality that gives the values of a member's column once all of `sources` have been joined.
struct KeySource {
  MemberSet sources;
  uint32_t column_index = 0;
  double distinct_count = 1;
  // It equates the distribution columns of the member and of an inner member.
  bool is_colocated = false;
};

// What the search needs to know about a member.
struct Relation {
  const JoinGraph::Member* member = nullptr;
  // Null for other sources.
  std::shared_ptr<const RelationDescriptor> table;
  MemberSet required_members;
  // Over the member's own columns.
  ExpressionPtr filter;
  // After `filter`.
  RowEstimate rows;
  std::optional<ScanMethods> scan;
  // Those of its own join, and those that apply to the join's result.
  std::vector<Predicate> join_predicates;
  std::vector<Predicate> later_predicates;
  std::vector<KeySource> keys;
  bool can_broadcast = false;

  [[nodiscard]] bool is_distributed() const { return table && table->is_hash_distributed(); }
};

// The join of some members, in one order.
struct PartialOrder {
  MemberSet members;
  std::vector<JoinStep> steps{};
  double row_count = 1;
  double cost = 0;
  // The rows are still on the shards of this table.
  const RelationDescriptor* worker_table = nullptr;

  [[nodiscard]] double get_gather_cost() const {
    return worker_table != nullptr ? row_count * kGatheredRowCost : 0;
  }
  [[nodiscard]] double get_rank() const { return cost + get_gather_cost() / 2; }
};

class JoinOrderSearch {
 public:
  JoinOrderSearch(const JoinGraph& graph, const JoinGoal& goal, const PlanningContext& context)
      : goal_(goal), estimator_(context.estimator) {
    relations_.reserve(graph.get_members().size());
    for (const JoinGraph::Member& member : graph.get_members()) {
      Relation& relation = relations_.emplace_back();
      relation.member = &member;
      relation.rows = estimate_item(*member.item, clause_, context);
      max_row_count_ = std::max(max_row_count_, relation.rows.row_count);
      if (const auto* table = std::get_if<BoundTable>(&member.item->source))
        relation.table = table->relation;
    }
    for (Relation& relation : relations_) add_filters(relation, graph);
    clause_.row_count = max_row_count_;
    for (const JoinGraph::Condition& condition : graph.get_conditions()) add_condition(condition);
    for (Relation& relation : relations_) add_own_conditions(relation);
    if (context.session_accesses.has_side_effects()) require_effectful_members(context);
  }

  JoinOrder choose_order() {
    std::vector<PartialOrder> starts;
    for (size_t index = 0; index < relations_.size(); ++index) {
      if (can_start(relations_[index])) starts.push_back(start_order(index));
    }
    PartialOrder best = complete_orders(std::move(starts));
    double ordered_row_count = 0;
    if (const std::optional<size_t> index = find_ordering_member()) {
      const double row_count = relations_[*index].rows.row_count;
      const double fraction = goal_.row_limit / best.row_count + estimate_tie_fraction(*index);
      const double needed_count = row_count * std::min(1.0, fraction);
      PartialOrder ordered = complete_orders({start_sorted_order(*index, needed_count)});
      if (ordered.cost * kOrderedCostFactor < best.cost) {
        best = std::move(ordered);
        ordered_row_count = needed_count;
      }
    }
    return {std::move(best.steps), ordered_row_count, std::move(clause_)};
  }

 private:
  [[nodiscard]] MemberSet find_members(const ColumnSet& columns) const {
    MemberSet members;
    for (size_t index = 0; index < relations_.size(); ++index) {
      const BoundFromItem& item = *relations_[index].member->item;
      const auto column = columns.lower_bound(item.first_column);
      members[index] = column != columns.end() && item.has_column(column->first);
    }
    return members;
  }

  [[nodiscard]] MemberSet find_members(const ExpressionPtr& expression) const {
    ColumnSet columns;
    collect_columns(expression, columns);
    return find_members(columns);
  }

  // A left join must not multiply the calls of a LATERAL item that precedes it in the text.
  void require_effectful_members(const PlanningContext& context) {
    MemberSet effectful_members;
    for (size_t index = 0; index < relations_.size(); ++index) {
      const JoinGraph::Member& member = *relations_[index].member;
      if (member.kind == JoinKind::kLeft) relations_[index].required_members |= effectful_members;
      effectful_members[index] =
          !member.bindings.empty() && has_side_effects(member.item->source, context);
    }
  }

  void add_filters(Relation& relation, const JoinGraph& graph) {
    const JoinGraph::Member& member = *relation.member;
    const BoundFromItem& item = *member.item;
    ExpressionList conditions = member.conditions;
    for (const JoinGraph::Condition& condition : graph.get_conditions()) {
      if (member.kind == JoinKind::kInner && !condition.columns.empty() &&
          item.has_column(condition.columns.begin()->first)) {
        conditions.push_back(condition.expression);
      }
    }
    std::erase_if(conditions, [&](const ExpressionPtr& condition) {
      return !is_movable(*condition) || !uses_only_item(condition, item);
    });
    relation.required_members = find_members(member.required_columns);
    relation.can_broadcast =
        goal_.allows_broadcasts && relation.table && can_evaluate_first(conditions);
    const ExpressionPtr filter = make_conjunction(std::move(conditions));
    clause_.row_count = relation.rows.row_count;
    estimator_.filter_rows(filter, clause_);
    relation.rows.row_count = clause_.row_count;
    if (!relation.table) return;
    if (filter) relation.filter = shift_columns(filter, -int64_t{item.first_column});
    relation.scan.emplace(relation.table, relation.filter, OrderRequest{},
                          /*can_select_shards=*/true, estimator_);
    relation.scan->use_statistics();
    // The join is assumed to need two columns.
    double memory_size = 0;
    for (uint32_t index = 0; index < relation.table->columns.size(); ++index) {
      const ColumnStatistics* statistics = clause_.columns[item.first_column + index].statistics;
      memory_size += statistics != nullptr ? statistics->memory_size : sizeof(Value);
    }
    memory_size *= std::min(1.0, 2.0 / static_cast<double>(relation.table->columns.size()));
    relation.can_broadcast &= relation.rows.row_count * memory_size <= kMaxBroadcastSize;
  }

  [[nodiscard]] Predicate make_predicate(const ExpressionPtr& condition, MemberSet members) const {
    return {members, estimator_.estimate_selectivity(condition, clause_),
            is_equality_test(*condition)};
  }

  void add_condition(const JoinGraph::Condition& condition) {
    if (!is_movable(*condition.expression)) return;
    const MemberSet members = find_members(condition.columns);
    for (size_t index = 0; index < relations_.size(); ++index) {
      Relation& relation = relations_[index];
      const bool is_inner = relation.member->kind == JoinKind::kInner;
      if (!members[index] || (is_inner && members.count() == 1)) continue;
      Predicate predicate = make_predicate(condition.expression, members);
      if (is_inner) {
        relation.join_predicates.push_back(predicate);
        add_key_source(*condition.expression, relation);
      } else {
        predicate.selectivity = std::max(predicate.selectivity, kMinOuterSelectivity);
        relation.later_predicates.push_back(predicate);
      }
    }
  }

  // The equalities of a semi-join also apply to the other members if it is first.
  void add_own_conditions(Relation& relation) {
    const JoinGraph::Member& member = *relation.member;
    for (const ExpressionPtr& condition : member.conditions) {
      if (uses_only_item(condition, *member.item)) continue;
      const MemberSet members = find_members(condition);
      const Predicate predicate = make_predicate(condition, members);
      for (size_t index = 0; index < relations_.size(); ++index) {
        Relation& other = relations_[index];
        if (&other != &relation && (!members[index] || member.kind != JoinKind::kSemi)) continue;
        other.join_predicates.push_back(predicate);
        add_key_source(*condition, other);
      }
    }
  }

  [[nodiscard]] static bool is_distribution_column(const Relation& relation,
                                                   const Expression& expression) {
    const Expression* column = find_plain_column(expression);
    return column != nullptr && relation.is_distributed() &&
           column->index ==
               relation.member->item->first_column + relation.table->placement.distribution_column;
  }

  void add_key_source(const Expression& condition, Relation& relation) const {
    if (!is_equality_test(condition)) return;
    const BoundFromItem& item = *relation.member->item;
    for (const size_t side : {0, 1}) {
      const Expression* column = find_plain_column(*condition.children[side]);
      const ExpressionPtr& value = condition.children[1 - side];
      if (column == nullptr || !item.has_column(column->index)) continue;
      const bool is_colocated =
          is_distribution_column(relation, *column) &&
          absl::c_any_of(relations_, [&](const Relation& other) {
            return other.member->kind == JoinKind::kInner && is_distribution_column(other, *value);
          });
      relation.keys.push_back({find_members(value), column->index - item.first_column,
                               clause_.get_column(*value).distinct_count, is_colocated});
    }
  }

  [[nodiscard]] bool can_start(const Relation& relation) const {
    const JoinGraph::Member& member = *relation.member;
    if (goal_.first_item != nullptr) return member.item == goal_.first_item;
    return member.kind == JoinKind::kInner ? member.required_columns.empty()
                                           : can_start_with_semi_join(member);
  }

  // Returns the table that has all columns of the goal's order, if joining its rows chunk by chunk
  // is possible.
  [[nodiscard]] std::optional<size_t> find_ordering_member() const {
    if (goal_.order.empty()) return std::nullopt;
    std::optional<size_t> ordering_index;
    for (size_t index = 0; index < relations_.size(); ++index) {
      const JoinGraph::Member& member = *relations_[index].member;
      // A LATERAL item runs for each row anyway. Any other subquery would run for each chunk.
      if (!member.bindings.empty()) continue;
      if (!relations_[index].table) return std::nullopt;
      if (member.kind == JoinKind::kInner && absl::c_all_of(goal_.order, [&](const SortKey& key) {
            return uses_only_item(key.expression, *member.item);
          })) {
        ordering_index = index;
      }
    }
    return ordering_index;
  }

  // Returns the part of the ordering member `index` that is read beyond the goal's row limit.
  [[nodiscard]] double estimate_tie_fraction(size_t index) const {
    if (!goal_.needs_ties) return 0;
    const Relation& relation = relations_[index];
    ExpressionList keys;
    for (const SortKey& key : goal_.order)
      keys.push_back(shift_columns(key.expression, -int64_t{relation.member->item->first_column}));
    return 1 / relation.rows.count_groups(keys);
  }

  // Returns the cost of finding the `row_count` rows of `relation` that have `keys`.
  [[nodiscard]] double estimate_access(const Relation& relation, std::span<const LookupKey> keys,
                                       double row_count) const {
    if (!relation.scan) return row_count * relation.rows.input_factor * kComputedRowCost;
    const double cost = relation.scan->estimate_cost(keys);
    if (!keys.empty() || !can_split_disjunction(*relation.table, relation.filter)) return cost;
    return std::min(cost, kRequestCost + estimator_.get_shard_count() * (kShardCost + kSeekCost) +
                              row_count * kIndexedRowCost);
  }

  [[nodiscard]] PartialOrder start_order(size_t index) const {
    const Relation& relation = relations_[index];
    PartialOrder order{.steps = {{relation.member->item}}, .row_count = relation.rows.row_count};
    order.members.set(index);
    order.cost = estimate_access(relation, {}, order.row_count);
    if (relation.member->kind == JoinKind::kInner) {
      order.worker_table = relation.table.get();
    } else {
      order.cost += kRequestCost + order.row_count * kGatheredRowCost;
    }
    return order;
  }

  [[nodiscard]] PartialOrder start_sorted_order(size_t index, double row_count) const {
    const Relation& relation = relations_[index];
    std::vector<SortKey> keys(goal_.order.begin(), goal_.order.end());
    for (SortKey& key : keys)
      key.expression = shift_columns(key.expression, -int64_t{relation.member->item->first_column});
    ScanMethods scan(relation.table, relation.filter, {keys, row_count}, /*can_select_shards=*/true,
                     estimator_);
    scan.use_statistics();
    PartialOrder order{.steps = {{relation.member->item}},
                       .row_count = std::max(1.0, row_count),
                       .cost = scan.estimate_cost() + row_count * kGatheredRowCost};
    order.members.set(index);
    return order;
  }

  // The equalities of a key with several columns are not independent.
  [[nodiscard]] double estimate_selectivity(std::span<const Predicate> predicates,
                                            const MemberSet& members) const {
    double equality_selectivity = 1;
    double other_selectivity = 1;
    for (const Predicate& predicate : predicates) {
      if ((predicate.members & ~members).any()) continue;
      (predicate.is_equality ? equality_selectivity : other_selectivity) *= predicate.selectivity;
    }
    return std::max(equality_selectivity, 1 / max_row_count_) * other_selectivity;
  }

  // Returns `left` joined with the member `index`, without `steps`, and the new step.
  [[nodiscard]] std::pair<PartialOrder, JoinStep> extend_order(const PartialOrder& left,
                                                               size_t index) const {
    const Relation& relation = relations_[index];
    PartialOrder order{.members = left.members, .cost = left.cost};
    order.members.set(index);
    JoinStep step{relation.member->item, left.row_count};
    const double match_count =
        relation.rows.row_count * estimate_selectivity(relation.join_predicates, order.members);
    const double joined_count =
        count_joined_rows(relation.member->kind, left.row_count, match_count);
    order.row_count = std::max(
        1.0, joined_count * estimate_selectivity(relation.later_predicates, order.members));
    order.cost += (left.row_count + joined_count) * kJoinedRowCost;
    if (!relation.member->bindings.empty()) {
      order.cost += left.get_gather_cost() + left.row_count * kLateralRunCost;
      return {order, step};
    }

    absl::InlinedVector<LookupKey, 4> keys;
    bool is_colocated = left.worker_table != nullptr && relation.table &&
                        !relation.is_distributed() &&
                        left.worker_table->placement == relation.table->placement;
    for (const KeySource& key : relation.keys) {
      if ((key.sources & ~left.members).any()) continue;
      keys.push_back({key.column_index, std::min(left.row_count, key.distinct_count)});
      is_colocated |= key.is_colocated && left.worker_table != nullptr &&
                      left.worker_table->is_hash_distributed();
    }
    const double right_count =
        keys.empty() ? relation.rows.row_count
                     : std::min(relation.rows.row_count, left.row_count * match_count);
    double cost = estimate_access(relation, keys, right_count) + right_count * kJoinedRowCost;
    if (is_colocated) {
      order.worker_table = left.worker_table;
    } else if (relation.table) {
      cost += left.get_gather_cost() + kRequestCost + right_count * kGatheredRowCost;
      // Each chunk of left rows fetches its matches, even if an earlier one had the same keys.
      step.prefers_whole_table =
          left.row_count >= kMinHashedRowCount &&
          left.row_count * (kSeekCost + match_count * (kIndexedRowCost + kGatheredRowCost)) >
              estimate_access(relation, {}, relation.rows.row_count) +
                  relation.rows.row_count * kGatheredRowCost;
    } else {
      cost += left.get_gather_cost();
    }
    if (!is_colocated && relation.can_broadcast && left.worker_table != nullptr &&
        left.worker_table->is_hash_distributed()) {
      const double row_count = relation.rows.row_count;
      const double broadcast_cost =
          kRequestCost + estimate_access(relation, {}, row_count) + row_count * kBroadcastRowCost;
      step.is_broadcast =
          broadcast_cost + (goal_.is_reduced ? 0 : order.row_count * kGatheredRowCost) < cost;
      if (step.is_broadcast) {
        cost = broadcast_cost;
        order.worker_table = left.worker_table;
      }
    }
    order.cost += cost;
    return {order, step};
  }

  // Dynamic programming over sets of members, which keeps only the best sets of each size.
  [[nodiscard]] PartialOrder complete_orders(std::vector<PartialOrder> orders) const {
    const size_t max_order_count =
        std::max<size_t>(2, kSearchBudget / (relations_.size() * relations_.size()));
    for (size_t length = 1; length < relations_.size(); ++length) {
      const bool is_last = length + 1 == relations_.size();
      const auto get_rank = [&](const PartialOrder& order) {
        if (!is_last) return order.get_rank();
        return order.cost + (goal_.is_reduced ? 0 : order.get_gather_cost());
      };
      if (orders.size() > max_order_count) {
        std::ranges::sort(orders, {}, &PartialOrder::get_rank);
        orders.resize(max_order_count);
      }
      std::vector<PartialOrder> longer_orders;
      std::unordered_map<MemberSet, size_t> order_indexes;
      for (const PartialOrder& left : orders) {
        for (size_t index = 0; index < relations_.size(); ++index) {
          if (left.members[index] || (relations_[index].required_members & ~left.members).any())
            continue;
          auto [order, step] = extend_order(left, index);
          const auto [entry, is_new] =
              order_indexes.try_emplace(order.members, longer_orders.size());
          if (!is_new && get_rank(order) * kMinGain >= get_rank(longer_orders[entry->second]))
            continue;
          order.steps = left.steps;
          order.steps.push_back(step);
          (is_new ? longer_orders.emplace_back() : longer_orders[entry->second]) = std::move(order);
        }
      }
      orders = std::move(longer_orders);
    }
    return std::move(orders.at(0));
  }

  const JoinGoal& goal_;
  const Estimator& estimator_;
  std::vector<Relation> relations_;
  RowEstimate clause_;
  double max_row_count_ = 1;
};

}  // namespace

JoinOrder choose_join_order(const JoinGraph& graph, const JoinGoal& goal,
                            const PlanningContext& context) {
  const std::vector<JoinGraph::Member>& members = graph.get_members();
  if (members.size() > 1 && members.size() <= kMaxMemberCount)
    return JoinOrderSearch(graph, goal, context).choose_order();
  JoinOrder order;
  for (const JoinGraph::Member& member : members) {
    order.steps.insert(member.item == goal.first_item ? order.steps.begin() : order.steps.end(),
                       JoinStep{member.item});
  }
  return order;
}

}  // namespace tessera
