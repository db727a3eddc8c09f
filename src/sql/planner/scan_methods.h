#pragma once

#include <optional>
#include <span>

#include "sql/planner/estimator.h"
#include "sql/planner/index_order.h"

namespace tessera {

// What the operators above a Scan would gain from an order of its rows.
struct OrderRequest {
  // Over the table's columns.
  std::span<const SortKey> keys;
  // If set, only this many rows in that order are expected to be used.
  std::optional<double> row_limit = std::nullopt;
  // If not 0, `row_limit` counts the distinct values of at most this many leading keys.
  size_t distinct_key_count = 0;
};

// A column for which a join would give the scan `value_count` values.
struct LookupKey {
  uint32_t column_index = 0;
  double value_count = 1;
};

// The ways to find the rows of a table that pass a filter, and their costs.
class ScanMethods {
 public:
  // `filter` can be null. `can_select_shards` tells that the scan selects its fragment's shards.
  // The arguments must outlive this object.
  ScanMethods(std::shared_ptr<const RelationDescriptor> table, ExpressionPtr filter,
              const OrderRequest& order, bool can_select_shards, const Estimator& estimator);

  // Returns the cost of the best method if the filter also had `keys`.
  [[nodiscard]] double estimate_cost(std::span<const LookupKey> keys = {}) const;
  // Sets the index and the direction of `scan`. Returns the number of leading keys of the requested
  // order that its rows then have.
  uint32_t apply_best_method(ScanNode& scan);
  // Without this call, the costs are from assumptions.
  void use_statistics();
  // Whether the best method can depend on the statistics.
  [[nodiscard]] bool has_choice() const;

 private:
  // What the filter implies about one key of an index.
  struct Key {
    ColumnRestriction restriction;
    std::optional<uint32_t> column_index;
    double fraction = 1;
    double range_count = 1;
  };
  struct Method {
    // Empty for a table without a primary key.
    std::optional<BoundIndex> index;
    std::vector<Key> keys{};
    double predicate_fraction = 1;
    ScanOrder order{};
    // It searches `inverted_indexes_` within the key ranges of the table.
    bool is_inverted = false;
  };
  struct Cost {
    double total = 0;
    bool selects_shards = false;
  };

  [[nodiscard]] Key make_key(const Expression& expression) const;
  // Keeps those of `indexes` that can narrow the rows, and adds a method if there are any.
  void add_inverted_method(const IndexList& indexes);
  void estimate_keys();
  [[nodiscard]] Key add_lookup(const Key& key, std::span<const LookupKey> lookup_keys) const;
  // Whether the rows that `method` reads for the row limit depend on the number of ties.
  [[nodiscard]] bool reads_tied_rows(const Method& method) const;
  // Returns the part of its key ranges that `method` reads for the row limit.
  [[nodiscard]] double estimate_limit_fraction(const Method& method, double shard_count) const;
  [[nodiscard]] Cost estimate_method(const Method& method, std::span<const LookupKey> keys) const;

  std::shared_ptr<const RelationDescriptor> table_;
  ExpressionPtr filter_;
  OrderRequest order_;
  bool can_select_shards_;
  const Estimator& estimator_;
  RowEstimate rows_;
  // The rows that pass the filter. Empty without statistics.
  std::optional<double> match_count_;
  Key distribution_key_;
  std::vector<Method> methods_;
  IndexList inverted_indexes_;
  // The conjuncts of the filter that they search for, and the fraction of the rows that pass those.
  ExpressionPtr inverted_condition_;
  double inverted_fraction_ = 1;
};

}  // namespace tessera
