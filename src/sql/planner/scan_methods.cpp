#include "sql/planner/scan_methods.h"

#include <absl/algorithm/container.h>

#include "sql/binder/index_definition.h"
#include "sql/executor/restrictions.h"
#include "sql/plan/inverted_query.h"
#include "sql/planner/conditions.h"
#include "sql/planner/costs.h"
#include "sql/planner/restrictions.h"
#include "types/comparison.h"

namespace tessera {
namespace {

// Without statistics: the rows in a partial index, and the part of an ordered scan that LIMIT
// reads.
constexpr double kPredicateFraction = 0.1;
constexpr double kLimitFraction = 0.1;
constexpr double kTiedLimitFraction = 0.15;
// The rows that pass a filter are rarely spread evenly over the order.
constexpr double kOneShardLimitFactor = 2;
// Each worker event loop finds its own first rows, and merging its shards adds to their cost.
constexpr double kSeveralShardLimitFactor = 20;
constexpr double kMaxLookupFraction = 0.99;
// The rows that a search of an inverted index finds if no sampled value passes it.
constexpr double kRareSearchFraction = 0.001;

// Returns the fraction of the rows that have the first value of `column` in the order of `key`, or
// 0 if that value is rare.
double estimate_first_value_fraction(const ColumnStatistics& column, const SortKey& key) {
  if (key.is_nulls_first && column.null_fraction > 0) return column.null_fraction;
  if (column.common_values.empty()) return 0;
  const auto is_before = [&](const Value& left, const Value& right) {
    const int order = compare_values(left, right);
    return key.is_descending ? order > 0 : order < 0;
  };
  const auto first = std::ranges::min_element(column.common_values, is_before,
                                              &ColumnStatistics::CommonValue::value);
  const bool has_earlier_value = absl::c_any_of(
      column.histogram, [&](const Value& bound) { return is_before(bound, first->value); });
  return has_earlier_value ? 0 : first->fraction;
}

}  // namespace

ScanMethods::ScanMethods(std::shared_ptr<const RelationDescriptor> table, ExpressionPtr filter,
                         const OrderRequest& order, bool can_select_shards,
                         const Estimator& estimator)
    : table_(std::move(table)),
      filter_(std::move(filter)),
      order_(order),
      can_select_shards_(can_select_shards),
      estimator_(estimator),
      rows_(assume_table_rows(*table_)) {
  if (table_->is_hash_distributed()) {
    const uint32_t index = table_->placement.distribution_column;
    distribution_key_ = make_key(*make_column(index, table_->columns[index].type));
  }
  if (table_->primary_key.empty()) methods_.emplace_back();
  IndexList inverted_indexes;
  for (BoundIndex& index : bind_table_indexes(table_, estimator.get_context())) {
    if (!can_scan_index(index, filter_, estimator.get_context())) continue;
    if (index.descriptor.is_inverted) {
      inverted_indexes.push_back(std::move(index));
      continue;
    }
    const ScanOrder scan_order = find_scan_order(*table_, index, filter_, order.keys);
    Method& method = methods_.emplace_back();
    for (const ExpressionPtr& key : index.keys) method.keys.push_back(make_key(*key));
    // Without a limit, a forward scan and a sort are faster than a backward or partial order.
    if (order.row_limit || (scan_order.key_count == order.keys.size() && !scan_order.is_backward))
      method.order = scan_order;
    method.index = std::move(index);
  }
  if (!inverted_indexes.empty()) add_inverted_method(inverted_indexes);
  estimate_keys();
}

void ScanMethods::add_inverted_method(const IndexList& indexes) {
  ExpressionList conjuncts;
  append_conjuncts(filter_, conjuncts);
  const auto is_searched = [&](const ExpressionPtr& conjunct, const BoundIndex& index) {
    return is_index_searchable(*conjunct, index, indexes);
  };
  for (const BoundIndex& index : indexes) {
    if (absl::c_any_of(conjuncts,
                       [&](const auto& conjunct) { return is_searched(conjunct, index); }))
      inverted_indexes_.push_back(index);
  }
  if (inverted_indexes_.empty()) return;
  std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    return absl::c_none_of(indexes, std::bind_front(is_searched, conjunct));
  });
  inverted_condition_ = make_conjunction(std::move(conjuncts));
  // The first method reads the table.
  Method method = methods_.front();
  method.order = {};
  method.is_inverted = true;
  methods_.push_back(std::move(method));
}

ScanMethods::Key ScanMethods::make_key(const Expression& expression) const {
  Key key{.restriction = derive_restriction(filter_, expression)};
  if (expression.kind == ExpressionKind::kColumn) key.column_index = expression.index;
  key.range_count = estimator_.count_key_ranges(key.restriction);
  return key;
}

void ScanMethods::estimate_keys() {
  const auto estimate_key = [&](Key& key, TypeId type) {
    if (!is_restricted(key.restriction)) return;
    const ColumnEstimate column = key.column_index ? rows_.columns[*key.column_index]
                                                   : ColumnEstimate{nullptr, rows_.row_count};
    key.fraction = estimator_.estimate_key_ranges(key.restriction, type, column);
  };
  if (const auto index = distribution_key_.column_index)
    estimate_key(distribution_key_, table_->columns[*index].type.id);
  if (inverted_condition_)
    inverted_fraction_ = estimator_.estimate_selectivity(inverted_condition_, rows_);
  for (Method& method : methods_) {
    if (!method.index) continue;
    for (size_t position = 0; position < method.keys.size(); ++position)
      estimate_key(method.keys[position], method.index->keys[position]->type.id);
    if (!method.index->predicate) continue;
    method.predicate_fraction =
        match_count_ ? estimator_.estimate_selectivity(method.index->predicate, rows_)
                     : kPredicateFraction;
  }
}

void ScanMethods::use_statistics() {
  rows_ = estimator_.estimate_table(table_);
  match_count_ = std::max(1.0, rows_.row_count * estimator_.estimate_selectivity(filter_, rows_));
  estimate_keys();
  if (!inverted_condition_ || !order_.row_limit) return;
  // An ordered scan for a rare value reads the whole table, so the choice needs evidence.
  const double fraction = std::max(
      kRareSearchFraction, estimator_.test_sampled_values(inverted_condition_, rows_).value_or(0));
  match_count_ = std::max(1.0, *match_count_ * fraction / std::max(inverted_fraction_, 1e-9));
  inverted_fraction_ = fraction;
}

bool ScanMethods::has_choice() const {
  const auto is_secondary = [](const Method& method) {
    return method.is_inverted || (method.index && !method.index->is_primary_key());
  };
  if (absl::c_none_of(methods_, is_secondary) || (filter_ && selects_one_row(*table_, filter_)))
    return false;
  return absl::c_any_of(methods_, [&](const Method& method) {
    if (!is_secondary(method)) return false;
    if (method.is_inverted || reads_tied_rows(method)) return true;
    if (!filter_) return false;
    if (method.order.key_count > 0 && !is_equality(&distribution_key_.restriction)) return true;
    for (const Key& key : method.keys) {
      if (!is_restricted(key.restriction)) break;
      if (!key.column_index || key.column_index != distribution_key_.column_index) return true;
    }
    return false;
  });
}

ScanMethods::Key ScanMethods::add_lookup(const Key& key,
                                         std::span<const LookupKey> lookup_keys) const {
  const auto lookup = std::ranges::find(lookup_keys, key.column_index, &LookupKey::column_index);
  if (lookup == lookup_keys.end() || is_equality(&key.restriction)) return key;
  const double distinct_count = rows_.columns[lookup->column_index].distinct_count;
  return {.restriction = {.subquery_index = 0},
          .column_index = key.column_index,
          .fraction = std::min(key.fraction, lookup->value_count / distinct_count),
          .range_count = lookup->value_count};
}

bool ScanMethods::reads_tied_rows(const Method& method) const {
  return method.order.key_count > 0 &&
         (method.order.key_count < order_.keys.size() || order_.distinct_key_count > 0);
}

double ScanMethods::estimate_limit_fraction(const Method& method, double shard_count) const {
  if (method.order.key_count == 0 || !order_.row_limit) return 1;
  if (!match_count_) return reads_tied_rows(method) ? kTiedLimitFraction : kLimitFraction;
  const auto count_groups = [&](size_t key_count) {
    ExpressionList keys;
    for (const SortKey& key : order_.keys.first(key_count)) keys.push_back(key.expression);
    return rows_.count_groups(keys);
  };
  const double factor = shard_count > 1 ? kSeveralShardLimitFactor : kOneShardLimitFactor;
  double fraction = *order_.row_limit * factor / *match_count_;
  if (reads_tied_rows(method)) {
    double tied_fraction = 1 / count_groups(method.order.key_count);
    const SortKey& key = order_.keys[0];
    if (const ColumnStatistics* column = rows_.get_column(*key.expression).statistics;
        column != nullptr && method.order.key_count == 1)
      tied_fraction = std::max(tied_fraction, estimate_first_value_fraction(*column, key));
    fraction += tied_fraction;
  }
  if (const size_t key_count = std::min<size_t>(order_.distinct_key_count, method.order.key_count))
    fraction += *order_.row_limit / count_groups(key_count);
  return std::min(1.0, fraction);
}

ScanMethods::Cost ScanMethods::estimate_method(const Method& method,
                                               std::span<const LookupKey> keys) const {
  const double total_shard_count = table_->is_hash_distributed() ? estimator_.get_shard_count() : 1;
  const Key distribution_key = add_lookup(distribution_key_, keys);
  const bool is_routed = is_equality(&distribution_key.restriction);
  double shard_count =
      std::min(total_shard_count, is_routed ? distribution_key.range_count : total_shard_count);
  double row_count = rows_.row_count * method.predicate_fraction;
  double range_count = 1;
  size_t value_key_count = 0;
  bool has_routed_ranges = false;
  bool has_key_set = false;
  for (const Key& filter_key : method.keys) {
    const Key key = add_lookup(filter_key, keys);
    if (!is_restricted(key.restriction)) break;
    row_count *= key.fraction;
    range_count *= key.range_count;
    if (is_equality(&key.restriction)) {
      ++value_key_count;
      has_key_set |= is_key_set(key.restriction);
      has_routed_ranges |= is_routed && key.column_index == distribution_key.column_index;
    } else if (!key.restriction.is_null) {
      break;
    }
  }
  const double shard_fraction =
      is_routed ? std::max(distribution_key.fraction, shard_count / total_shard_count) : 1;
  if (!has_routed_ranges) row_count *= shard_fraction;
  const bool has_all_values = method.index && value_key_count == method.keys.size();
  if (has_all_values && method.index->descriptor.is_unique)
    row_count = std::min(row_count, range_count);

  Cost cost{.selects_shards = can_select_shards_ && table_->is_hash_distributed() && !is_routed &&
                              has_all_values && method.index->is_global};
  double seek_count = has_routed_ranges ? range_count : range_count * shard_count;
  if (cost.selects_shards) {
    shard_count = std::min(shard_count, row_count);
    seek_count = range_count + std::min(seek_count, row_count);
  }
  row_count *= estimate_limit_fraction(method, shard_count);
  if (method.is_inverted) {
    row_count *= inverted_fraction_;
    seek_count += shard_count;
  }
  const bool is_secondary = method.is_inverted || (method.index && !method.index->is_primary_key());
  const double row_cost = (is_secondary ? kIndexedRowCost : 1) +
                          (method.order.key_count == order_.keys.size() ? 0 : kSortedRowCost);
  // Between many ranges, a scan passes the entries instead of seeking.
  const double range_cost =
      std::min(seek_count * kSeekCost,
               shard_count * kSeekCost + rows_.row_count * shard_fraction * kSkippedEntryCost);
  cost.total = shard_count * kShardCost + range_cost + row_count * row_cost;
  // A join stops its lookups once they cost more than a scan, so they are always the better start.
  if (has_key_set) {
    cost.total = std::min(cost.total, total_shard_count * (kShardCost + kSeekCost) +
                                          rows_.row_count * kMaxLookupFraction);
  }
  return cost;
}

double ScanMethods::estimate_cost(std::span<const LookupKey> keys) const {
  double cost = std::numeric_limits<double>::max();
  for (const Method& method : methods_) cost = std::min(cost, estimate_method(method, keys).total);
  return cost;
}

uint32_t ScanMethods::apply_best_method(ScanNode& scan) {
  Method& best = *std::ranges::min_element(
      methods_, {}, [&](const Method& method) { return estimate_method(method, {}).total; });
  if (best.is_inverted) scan.inverted_indexes = std::move(inverted_indexes_);
  if (!best.index || best.is_inverted) return 0;
  const bool selects_shards = estimate_method(best, {}).selects_shards;
  IndexAccess access{.index = std::move(*best.index)};
  for (Key& key : best.keys) {
    ColumnRestriction& restriction = key.restriction;
    const bool allows_next_key = is_equality(&restriction) || restriction.is_null;
    // An ordered scan must not start with many NULLs.
    if (is_restricted(restriction) || (restriction.is_not_null && !order_.keys.empty()))
      access.restrictions.push_back(std::move(restriction));
    if (!allows_next_key) break;
  }
  if (selects_shards) {
    scan.shard_lookup = access;
    scan.input_use = ScanNode::InputUse::kRangeNumbers;
  }
  if (!access.index.is_primary_key()) scan.index = std::move(access);
  scan.is_ordered = best.order.key_count > 0;
  scan.is_backward = best.order.is_backward;
  return best.order.key_count;
}

}  // namespace tessera
