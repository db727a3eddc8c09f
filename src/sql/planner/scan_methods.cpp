#include "sql/planner/scan_methods.h"

#include <absl/algorithm/container.h>

#include <optional>

#include "sql/binder/implication.h"
#include "sql/executor/restrictions.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

// There are no statistics, so costs are assumed fractions of the cost of reading the whole table.
constexpr double kUniqueKeySelectivity = 1e-7;
constexpr double kValueSelectivity = 0.005;
constexpr double kBooleanSelectivity = 0.2;
constexpr double kClosedRangeSelectivity = 0.01;
constexpr double kOpenRangeSelectivity = 0.2;
constexpr double kPredicateSelectivity = 0.1;
// The part of an ordered scan that LIMIT reads.
constexpr double kLimitFraction = 0.1;
// The cost of a row that is found through an index entry, relative to that of a scanned one.
constexpr double kIndexedRowCost = 4;
constexpr double kSortCost = 1.1;
// The assumed number of values in a subquery or in a key set of a join.
constexpr double kSetSize = 4;

struct ScanMethod {
  // Empty for the table's own order.
  std::optional<IndexAccess> access;
  double cost = 1;
  bool has_all_key_values = false;
  bool is_ordered = false;
  bool is_backward = false;
};

double count_values(const ColumnRestriction& restriction) {
  if (!restriction.equal_values.empty())
    return static_cast<double>(restriction.equal_values.size());
  return restriction.is_null && !is_equality(&restriction) ? 1 : kSetSize;
}

double estimate_selectivity(const ColumnRestriction& restriction, TypeId type) {
  if (is_equality(&restriction) && type != TypeId::kBool) {
    // Any list is assumed to be more selective than a range with one bound.
    return std::min(count_values(restriction) * kValueSelectivity, kOpenRangeSelectivity / 2);
  }
  if (is_equality(&restriction) || restriction.is_null) return kBooleanSelectivity;
  return restriction.like_pattern || (restriction.lower_bound && restriction.upper_bound)
             ? kClosedRangeSelectivity
             : kOpenRangeSelectivity;
}

class MethodChooser {
 public:
  MethodChooser(const ScanNode& scan, const OrderRequest& order)
      : scan_(scan), table_(*scan.relation), order_(order) {}

  [[nodiscard]] ScanMethod evaluate_index(const BoundIndex& index) const {
    IndexAccess access{.index = index};
    ScanMethod method{.cost = index.predicate ? kPredicateSelectivity : 1};
    size_t value_count = 0;
    for (const ExpressionPtr& key : index.keys) {
      ColumnRestriction restriction = derive_restriction(scan_.filter, *key);
      if (!is_restricted(restriction)) {
        // An ordered scan must not start with many NULLs.
        if (restriction.is_not_null && !order_.keys.empty())
          access.restrictions.push_back(std::move(restriction));
        break;
      }
      method.cost *= estimate_selectivity(restriction, key->type.id);
      const ColumnRestriction& added = access.restrictions.emplace_back(std::move(restriction));
      if (is_equality(&added)) {
        ++value_count;
      } else if (!added.is_null) {
        break;
      }
    }
    method.has_all_key_values = value_count == index.keys.size();
    if (method.has_all_key_values && index.descriptor.is_unique) {
      method.cost = kUniqueKeySelectivity;
      for (const auto& restriction : access.restrictions) method.cost *= count_values(restriction);
    }
    if (!index.is_primary_key()) method.cost *= kIndexedRowCost;
    apply_order(index, method);
    method.access = std::move(access);
    return method;
  }

 private:
  // Whether all rows that pass the filter have the same value of `expression`.
  [[nodiscard]] bool has_one_value(const Expression& expression) const {
    const ColumnRestriction restriction = derive_restriction(scan_.filter, expression);
    return restriction.equal_values.size() == 1 || restriction.is_null;
  }

  [[nodiscard]] bool can_be_null(const Expression& expression) const {
    return (expression.kind != ExpressionKind::kColumn ||
            !table_.columns[expression.index].is_not_null) &&
           !derive_restriction(scan_.filter, expression).is_not_null;
  }

  // Returns the order of the entries of `index`, without the keys that have one value.
  [[nodiscard]] std::vector<SortKey> list_stored_order(const BoundIndex& index) const {
    std::vector<SortKey> keys;
    for (size_t position = 0; position < index.keys.size(); ++position) {
      const IndexKey& key = index.descriptor.keys[position];
      keys.push_back({index.keys[position], key.is_descending, key.has_nulls_first});
    }
    for (const uint32_t column : table_.primary_key) {
      const auto is_key = [&](const IndexKey& key) { return key.column == column; };
      if (absl::c_any_of(index.descriptor.keys, is_key)) continue;
      keys.push_back({.expression = make_column(column, table_.columns[column].type)});
    }
    std::erase_if(keys, [&](const SortKey& key) { return has_one_value(*key.expression); });
    return keys;
  }

  void apply_order(const BoundIndex& index, ScanMethod& method) const {
    if (order_.keys.empty()) return;
    const std::vector<SortKey> stored_keys = list_stored_order(index);
    size_t position = 0;
    bool is_backward = false;
    method.is_ordered = absl::c_all_of(order_.keys, [&](const SortKey& key) {
      // With a primary key, the stored keys identify a row.
      if (position == stored_keys.size() && !table_.primary_key.empty()) return true;
      if (has_one_value(*key.expression)) return true;
      if (position == stored_keys.size()) return false;
      const SortKey& stored = stored_keys[position];
      if (position++ == 0) is_backward = key.is_descending != stored.is_descending;
      return are_expressions_equal(*key.expression, *stored.expression) &&
             is_backward == (key.is_descending != stored.is_descending) &&
             (is_backward == (key.is_nulls_first != stored.is_nulls_first) ||
              !can_be_null(*key.expression));
    });
    // Without a limit, a forward scan and a sort are faster than a backward scan.
    if (is_backward && !order_.has_limit) method.is_ordered = false;
    method.is_backward = method.is_ordered && is_backward;
    method.cost *= !method.is_ordered ? kSortCost : order_.has_limit ? kLimitFraction : 1;
  }
  const ScanNode& scan_;
  const RelationDescriptor& table_;
  const OrderRequest& order_;
};

}  // namespace

bool choose_scan_method(ScanNode& scan, const IndexList& indexes, const OrderRequest& order,
                        bool can_select_shards) {
  const RelationDescriptor& table = *scan.relation;
  can_select_shards &= table.is_hash_distributed() &&
                       !is_equality(find_restriction(scan, table.placement.distribution_column));
  const auto selects_shards = [&](const ScanMethod& method) {
    return can_select_shards && method.has_all_key_values && method.access->index.is_global;
  };
  const MethodChooser chooser(scan, order);
  ScanMethod best{.cost = order.keys.empty() ? 1 : kSortCost};
  for (const BoundIndex& index : indexes) {
    if (index.descriptor.state != IndexState::kValid ||
        !implies_predicate(scan.filter, index.predicate)) {
      continue;
    }
    ScanMethod method = chooser.evaluate_index(index);
    if (selects_shards(method)) method.cost *= kValueSelectivity;
    if (method.cost < best.cost || index.is_primary_key()) best = std::move(method);
  }
  if (!best.access) return false;
  if (selects_shards(best)) {
    scan.shard_lookup = best.access;
    scan.input_use = ScanNode::InputUse::kRangeNumbers;
  }
  if (!best.access->index.is_primary_key()) scan.index = std::move(best.access);
  scan.is_ordered = best.is_ordered;
  scan.is_backward = best.is_backward;
  return best.is_ordered;
}

}  // namespace tessera
