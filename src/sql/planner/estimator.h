#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "sql/binder/binding_context.h"
#include "sql/plan/plan.h"
#include "sql/planner/table_statistics.h"

namespace tessera {

struct ColumnEstimate {
  // Null unless the values are those of a sampled column.
  const ColumnStatistics* statistics = nullptr;
  // It can exceed the number of rows: only a condition on the column itself reduces it.
  double distinct_count = 1;
};

// The expected result of a query or an operator.
struct RowEstimate {
  double row_count = 1;
  std::vector<ColumnEstimate> columns{};
  // The rows that are read for each of the result's, as by an aggregate.
  double input_factor = 1;

  [[nodiscard]] ColumnEstimate get_column(const Expression& expression) const;
  // The number of distinct values of `keys`.
  [[nodiscard]] double count_groups(std::span<const ExpressionPtr> keys) const;
  void project_columns(std::span<const ExpressionPtr> expressions);
  void aggregate_rows(const AggregateNode& aggregate);
  // Both expressions can be null.
  void limit_rows(const ExpressionPtr& count, const ExpressionPtr& offset);
};

// Returns `row_count` rows with distinct values.
RowEstimate estimate_computed_rows(double row_count, size_t column_count);
RowEstimate estimate_function_rows(const FunctionScanNode& scan);
RowEstimate estimate_virtual_rows(const VirtualTableNode& table);
// For a table without statistics.
RowEstimate assume_table_rows(const RelationDescriptor& table);
// Returns the rows that LIMIT `count` OFFSET `offset` reads. Only `offset` can be null.
double count_limited_rows(const ExpressionPtr& count, const ExpressionPtr& offset);
// Returns the rows of a join in which each of `left_count` rows has `match_count` matches.
double count_joined_rows(JoinKind kind, double left_count, double match_count);

// Estimates the effect of the conditions of one statement.
class Estimator {
 public:
  // `context` must outlive this object.
  explicit Estimator(const BindingContext& context) : context_(&context) {}

  [[nodiscard]] const BindingContext& get_context() const { return *context_; }
  [[nodiscard]] double get_shard_count() const;
  // The event loops that answer a request to all shards. At least 1.
  [[nodiscard]] uint32_t count_worker_loops() const;
  // Requests the statistics. The result has the columns of a Scan.
  [[nodiscard]] RowEstimate estimate_table(
      const std::shared_ptr<const RelationDescriptor>& table) const;

  // Returns the fraction of `rows` that pass `condition`, which can be null.
  [[nodiscard]] double estimate_selectivity(const ExpressionPtr& condition,
                                            const RowEstimate& rows) const;
  // The same, from the results of a `condition` on one column for its sampled values. Returns
  // nothing if it has another form, or if there are none.
  [[nodiscard]] std::optional<double> test_sampled_values(const ExpressionPtr& condition,
                                                          const RowEstimate& rows) const;
  void filter_rows(const ExpressionPtr& condition, RowEstimate& rows) const;
  // Returns the fraction of the rows in the key ranges of `restriction`.
  [[nodiscard]] double estimate_key_ranges(const ColumnRestriction& restriction, TypeId type,
                                           const ColumnEstimate& column) const;
  // Returns the number of those ranges.
  [[nodiscard]] double count_key_ranges(const ColumnRestriction& restriction) const;

  // Records the expected number of values of an IN subquery or of a join's key set.
  void set_value_count(uint32_t subquery_index, double count) {
    value_counts_[subquery_index] = count;
  }

 private:
  // Returns the value of `expression` as one of `column`, if it is known while planning.
  [[nodiscard]] std::optional<Value> find_value(const ExpressionPtr& expression,
                                                const ColumnStatistics& column) const;
  [[nodiscard]] std::optional<Value> evaluate_value(const ExpressionPtr& expression) const;
  [[nodiscard]] double estimate_equality(const ColumnRestriction& restriction,
                                         const ColumnEstimate& column) const;
  [[nodiscard]] std::optional<double> estimate_bounds(const ColumnRestriction& restriction,
                                                      const ColumnStatistics& column) const;
  [[nodiscard]] double estimate_pattern(const ExpressionPtr& pattern,
                                        const ColumnEstimate& column) const;
  [[nodiscard]] double estimate_other_condition(const Expression& condition,
                                                const RowEstimate& rows) const;
  // Also reduces the distinct counts of `narrowed_rows`, unless that is null.
  double estimate_conjuncts(const ExpressionPtr& condition, const RowEstimate& rows,
                            RowEstimate* narrowed_rows) const;

  const BindingContext* context_;
  absl::flat_hash_map<uint32_t, double> value_counts_;
};

}  // namespace tessera
