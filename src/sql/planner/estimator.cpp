#include "sql/planner/estimator.h"

#include <absl/algorithm/container.h>

#include <cmath>

#include "sql/executor/restrictions.h"
#include "sql/plan/array_comparison.h"
#include "sql/planner/conditions.h"
#include "sql/planner/restrictions.h"
#include "types/comparison.h"

namespace tessera {
namespace {

// The assumptions where statistics are missing or do not apply.
constexpr double kTableRowCount = 1e6;
constexpr double kSmallTableRowCount = 1000;
constexpr double kFunctionRowCount = 20;
constexpr double kLimitRowCount = 100;
constexpr double kRowsPerValue = 10;
constexpr double kShardCount = 2048;
constexpr double kSetSize = 4;
constexpr double kValueSelectivity = 0.005;
constexpr double kBooleanSelectivity = 0.2;
constexpr double kClosedRangeSelectivity = 0.01;
constexpr double kOpenRangeSelectivity = 0.2;
constexpr double kOtherSelectivity = 0.3;
// As selective as a closed range.
constexpr std::string_view kSearchOperators[] = {"@>", "<@",  "&&", "?",  "?|", "?&",  "@?",
                                                 "@@", "@@@", "%",  "<%", "%>", "<<%", "%>>"};
// Of one character at the start of a LIKE pattern.
constexpr double kCharacterSelectivity = 0.3;
// New rows can be outside the range of the sample.
constexpr double kMinRangeSelectivity = 1e-4;
// Longer lists are extrapolated from this many elements.
constexpr size_t kMaxExaminedCount = 32;
constexpr uint32_t kMaxEvaluatedNodeCount = 32;
constexpr uint32_t kMaxExaminedHeight = 32;

std::optional<double> find_integer(const ExpressionPtr& expression) {
  if (!expression || expression->kind != ExpressionKind::kConstant ||
      expression->value.get_kind() != ValueKind::kInteger) {
    return std::nullopt;
  }
  return static_cast<double>(expression->value.get_integer());
}

std::optional<double> convert_to_number(const Value& value) {
  if (value.get_kind() == ValueKind::kInteger) return static_cast<double>(value.get_integer());
  if (value.get_kind() == ValueKind::kFloat) return value.get_float();
  if (value.get_kind() != ValueKind::kNumeric || value.get_numeric_form() != NumericForm::kCompact)
    return std::nullopt;
  return static_cast<double>(value.get_integer()) / std::pow(10, value.get_numeric_scale());
}

// Returns the fraction of the rows whose value is less than `value`, or with `includes_equal` at
// most that.
double estimate_fraction_below(const Value& value, bool includes_equal,
                               const ColumnStatistics& column) {
  double fraction = 0;
  for (const auto& common : column.common_values) {
    if (compare_values(common.value, value) < (includes_equal ? 1 : 0)) fraction += common.fraction;
  }
  const Row& bounds = column.histogram;
  const auto upper = includes_equal ? std::ranges::upper_bound(bounds, value, is_value_less)
                                    : std::ranges::lower_bound(bounds, value, is_value_less);
  if (upper == bounds.begin()) return fraction;
  if (upper == bounds.end()) return fraction + column.get_other_fraction();
  const auto low = convert_to_number(upper[-1]);
  const auto high = convert_to_number(*upper);
  const auto number = convert_to_number(value);
  double offset = low && high && number ? (*number - *low) / (*high - *low) : 0.5;
  if (!std::isfinite(offset)) offset = 0.5;
  return fraction + column.get_other_fraction() *
                        (static_cast<double>(upper - bounds.begin() - 1) + offset) /
                        static_cast<double>(bounds.size() - 1);
}

double estimate_other_value(const ColumnStatistics& column) {
  const double count = column.distinct_count - static_cast<double>(column.common_values.size());
  return std::max(column.get_other_fraction() / std::max(count, 1.0),
                  count < 1 ? kMinRangeSelectivity : 0);
}

bool is_skewed(const ColumnStatistics& column) {
  if (column.common_values.empty()) return false;
  const double least_fraction = column.histogram.empty() ? column.common_values.back().fraction
                                                         : estimate_other_value(column);
  return column.common_values.front().fraction > std::max(0.05, 10 * least_fraction);
}

bool has_parameter(const ExpressionPtr& expression) {
  return expression && expression->contains_kind(ExpressionKind::kParameter);
}

bool is_unique_column(const RelationDescriptor& table, uint32_t column_index) {
  return (table.primary_key.size() == 1 && table.primary_key[0] == column_index) ||
         absl::c_any_of(table.indexes, [&](const IndexDescriptor& index) {
           return index.is_unique && index.predicate.empty() &&
                  table.is_covered(index.partition_oid) && index.keys.size() == 1 &&
                  index.keys[0].column == column_index;
         });
}

RowEstimate assume_rows(const RelationDescriptor& table, double row_count) {
  RowEstimate rows = estimate_computed_rows(row_count, table.columns.size() + 2);
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (!is_unique_column(table, index) && table.columns[index].name != "oid")
      rows.columns[index].distinct_count = std::max(1.0, row_count / kRowsPerValue);
  }
  return rows;
}

}  // namespace

ColumnEstimate RowEstimate::get_column(const Expression& expression) const {
  const Expression* operand = &expression;
  while (operand->kind == ExpressionKind::kCast) operand = operand->children[0].get();
  if (operand->kind == ExpressionKind::kColumn && operand->index < columns.size())
    return columns[operand->index];
  return {.distinct_count = expression.is_row_independent() ? 1 : std::max(1.0, row_count)};
}

double RowEstimate::count_groups(std::span<const ExpressionPtr> keys) const {
  double count = 1;
  for (const ExpressionPtr& key : keys)
    count = std::min(count * get_column(*key).distinct_count, std::max(1.0, row_count));
  return count;
}

void RowEstimate::project_columns(std::span<const ExpressionPtr> expressions) {
  std::vector<ColumnEstimate> outputs;
  outputs.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) outputs.push_back(get_column(*expression));
  columns = std::move(outputs);
}

void RowEstimate::aggregate_rows(const AggregateNode& aggregate) {
  const double group_count = count_groups(aggregate.group_keys);
  project_columns(aggregate.group_keys);
  columns.resize(columns.size() + aggregate.aggregates.size(), {.distinct_count = group_count});
  input_factor *= std::max(1.0, row_count / group_count);
  row_count = group_count;
}

void RowEstimate::limit_rows(const ExpressionPtr& count, const ExpressionPtr& offset) {
  row_count = std::max(1.0, row_count - find_integer(offset).value_or(0));
  if (count) row_count = std::min(row_count, count_limited_rows(count, nullptr));
}

RowEstimate estimate_computed_rows(double row_count, size_t column_count) {
  return {row_count,
          std::vector<ColumnEstimate>(column_count, {nullptr, std::max(1.0, row_count)})};
}

RowEstimate estimate_function_rows(const FunctionScanNode& scan) {
  if (!scan.is_series()) return estimate_computed_rows(kFunctionRowCount, 1);
  const auto start = find_integer(scan.arguments[0]);
  const auto stop = find_integer(scan.arguments[1]);
  const auto step = find_integer(scan.arguments.back());
  const bool is_known = start && stop && step && *step != 0;
  return estimate_computed_rows(
      is_known ? std::max(1.0, (*stop - *start) / *step + 1) : kFunctionRowCount, 1);
}

RowEstimate estimate_virtual_rows(const VirtualTableNode& table) {
  RowEstimate rows = assume_rows(*table.relation, kSmallTableRowCount);
  rows.columns.resize(table.relation->columns.size());
  return rows;
}

RowEstimate assume_table_rows(const RelationDescriptor& table) {
  return assume_rows(table, table.placement.is_reference ? kSmallTableRowCount : kTableRowCount);
}

double count_limited_rows(const ExpressionPtr& count, const ExpressionPtr& offset) {
  return std::max(1.0,
                  find_integer(count).value_or(kLimitRowCount) + find_integer(offset).value_or(0));
}

double count_joined_rows(JoinKind kind, double left_count, double match_count) {
  constexpr double kMaxRowCount = 1e30;
  constexpr double kMinUnmatchedFraction = 0.05;
  double factor = std::max(1.0, match_count);
  if (kind == JoinKind::kInner) factor = match_count;
  if (kind == JoinKind::kSemi) factor = std::min(1.0, match_count);
  if (kind == JoinKind::kAnti) factor = std::max(kMinUnmatchedFraction, 1 - match_count);
  return std::clamp(left_count * factor, 1.0, kMaxRowCount);
}

double Estimator::get_shard_count() const {
  return context_->statistics != nullptr ? context_->statistics->get_shard_count() : kShardCount;
}

uint32_t Estimator::count_worker_loops() const {
  const StatisticsSource* source = context_->statistics;
  return source == nullptr
             ? 1
             : std::clamp(source->count_worker_loops(), 1U, source->get_shard_count());
}

RowEstimate Estimator::estimate_table(
    const std::shared_ptr<const RelationDescriptor>& table) const {
  const TableStatistics* statistics =
      context_->statistics == nullptr ? nullptr : context_->statistics->find_statistics(table);
  if (statistics == nullptr) return assume_table_rows(*table);
  // The transaction itself can have filled a table that seems to be empty.
  if (statistics->row_count == 0) return assume_rows(*table, kSmallTableRowCount);
  RowEstimate rows = assume_rows(*table, statistics->row_count);
  for (size_t index = 0; index < std::min(table->columns.size(), statistics->columns.size());
       ++index) {
    const ColumnStatistics& column = statistics->columns[index];
    if (column.type == table->columns[index].type.id)
      rows.columns[index] = {&column, column.distinct_count};
  }
  return rows;
}

std::optional<Value> Estimator::evaluate_value(const ExpressionPtr& expression) const {
  using enum ExpressionKind;
  if (expression->kind == kConstant) return expression->value;
  if (!expression->is_row_independent() || expression->node_count > kMaxEvaluatedNodeCount ||
      absl::c_any_of(std::array{kParameter, kVariable, kSubquery, kInSubquery, kSessionCall},
                     [&](ExpressionKind kind) { return expression->contains_kind(kind); })) {
    return std::nullopt;
  }
  try {
    FunctionContext functions{context_->format_context};
    functions.statement_timestamp = functions.transaction_timestamp;
    return evaluate_constant_expression(*expression, functions);
  } catch (const SqlError&) {
    return std::nullopt;
  }
}

std::optional<Value> Estimator::find_value(const ExpressionPtr& expression,
                                           const ColumnStatistics& column) const {
  const std::optional<Value> value = evaluate_value(expression);
  if (!value || !can_convert_exactly(expression->type.id, column.type)) return std::nullopt;
  return convert_value_exactly(*value, expression->type.id, column.type);
}

double Estimator::count_key_ranges(const ColumnRestriction& restriction) const {
  if (!restriction.equal_values.empty())
    return static_cast<double>(restriction.equal_values.size());
  if (restriction.equal_array) {
    const std::optional<Value> array = evaluate_value(restriction.equal_array);
    return array ? std::max(1.0, static_cast<double>(sort_array_elements(*array).size()))
                 : kSetSize;
  }
  if (!restriction.subquery_index) return 1;
  const auto count = value_counts_.find(*restriction.subquery_index);
  return count == value_counts_.end() ? kSetSize : count->second;
}

double Estimator::estimate_equality(const ColumnRestriction& restriction,
                                    const ColumnEstimate& column) const {
  const double value_count = count_key_ranges(restriction);
  if (column.statistics == nullptr) {
    // Any list is assumed to be more selective than a range with one bound.
    return is_key_set(restriction)
               ? std::min(1.0, value_count / column.distinct_count)
               : std::min(value_count * kValueSelectivity, kOpenRangeSelectivity / 2);
  }
  const ColumnStatistics& statistics = *column.statistics;
  const double mean_fraction = (1 - statistics.null_fraction) / statistics.distinct_count;
  const std::span values = std::span(restriction.equal_values)
                               .first(std::min(restriction.equal_values.size(), kMaxExaminedCount));
  if ((absl::c_any_of(values, has_parameter) || has_parameter(restriction.equal_array)) &&
      is_skewed(statistics)) {
    context_->statistics->record_parameter_dependence();
  }
  double fraction = (value_count - static_cast<double>(values.size())) * mean_fraction;
  for (const ExpressionPtr& expression : values) {
    const std::optional<Value> value = find_value(expression, statistics);
    const auto common = absl::c_find_if(statistics.common_values, [&](const auto& candidate) {
      return value && are_values_equal(candidate.value, *value);
    });
    fraction += common != statistics.common_values.end() ? common->fraction
                : value                                  ? estimate_other_value(statistics)
                                                         : mean_fraction;
  }
  return std::min(fraction, 1.0);
}

std::optional<double> Estimator::estimate_bounds(const ColumnRestriction& restriction,
                                                 const ColumnStatistics& column) const {
  if (has_parameter(restriction.lower_bound) || has_parameter(restriction.upper_bound))
    context_->statistics->record_parameter_dependence();
  double fraction = 1 - column.null_fraction;
  if (restriction.upper_bound) {
    const std::optional<Value> bound = find_value(restriction.upper_bound, column);
    if (!bound) return std::nullopt;
    fraction = estimate_fraction_below(*bound, restriction.is_upper_inclusive, column);
  }
  if (restriction.lower_bound) {
    const std::optional<Value> bound = find_value(restriction.lower_bound, column);
    if (!bound) return std::nullopt;
    fraction -= estimate_fraction_below(*bound, !restriction.is_lower_inclusive, column);
  }
  return std::max(fraction, kMinRangeSelectivity);
}

double Estimator::estimate_pattern(const ExpressionPtr& pattern,
                                   const ColumnEstimate& column) const {
  if (column.statistics != nullptr && has_parameter(pattern))
    context_->statistics->record_parameter_dependence();
  const std::optional<Value> value = evaluate_value(pattern);
  if (!value || value->is_null()) return kClosedRangeSelectivity;
  const std::string_view text = value->get_string();
  const std::string_view prefix = text.substr(0, text.find_first_of("%_"));
  if (prefix.empty()) return 1;
  if (column.statistics == nullptr || get_value_kind(column.statistics->type) != ValueKind::kString)
    return kClosedRangeSelectivity;
  const auto estimate_below = [&](std::string_view suffix) {
    return estimate_fraction_below(Value::from_parts(ValueKind::kString, prefix, suffix),
                                   /*includes_equal=*/false, *column.statistics);
  };
  return std::max({estimate_below("\xFF") - estimate_below(""), 1 / column.distinct_count,
                   kClosedRangeSelectivity * std::pow(kCharacterSelectivity, prefix.size() - 1)});
}

double Estimator::estimate_key_ranges(const ColumnRestriction& restriction, TypeId type,
                                      const ColumnEstimate& column) const {
  const ColumnStatistics* statistics = column.statistics;
  if (is_equality(&restriction)) {
    return type == TypeId::kBool && statistics == nullptr ? kBooleanSelectivity
                                                          : estimate_equality(restriction, column);
  }
  if (restriction.is_null) {
    return statistics == nullptr ? kBooleanSelectivity
                                 : std::max(statistics->null_fraction, kMinRangeSelectivity);
  }
  if (restriction.like_pattern) return estimate_pattern(restriction.like_pattern, column);
  const double assumed_fraction = restriction.lower_bound && restriction.upper_bound
                                      ? kClosedRangeSelectivity
                                      : kOpenRangeSelectivity;
  return statistics == nullptr
             ? assumed_fraction
             : estimate_bounds(restriction, *statistics).value_or(assumed_fraction);
}

double Estimator::estimate_other_condition(const Expression& condition,
                                           const RowEstimate& rows) const {
  const ExpressionList& children = condition.children;
  if (!condition.contains_kind(ExpressionKind::kColumn)) return 1;
  if (condition.height > kMaxExaminedHeight) return kOtherSelectivity;
  if (condition.kind == ExpressionKind::kNot)
    return std::max(1 - estimate_selectivity(children[0], rows), kMinRangeSelectivity);
  if (condition.kind == ExpressionKind::kOr) {
    const size_t examined_count = std::min(children.size(), kMaxExaminedCount);
    double rejected_fraction = 1;
    for (size_t index = 0; index < examined_count; ++index)
      rejected_fraction *= 1 - estimate_selectivity(children[index], rows);
    return 1 - std::pow(rejected_fraction,
                        static_cast<double>(children.size()) / static_cast<double>(examined_count));
  }
  if (condition.function != nullptr &&
      absl::c_linear_search(kSearchOperators, condition.function->name))
    return kClosedRangeSelectivity;
  if (condition.kind == ExpressionKind::kArrayComparison && condition.index == 0 &&
      condition.function->name.starts_with("~"))
    return kClosedRangeSelectivity;
  if (condition.kind != ExpressionKind::kCall) return kOtherSelectivity;
  if (condition.function->name.starts_with("~")) return kClosedRangeSelectivity;
  const auto comparison = condition.function->comparison;
  if (comparison != ComparisonKind::kEqual && comparison != ComparisonKind::kNotEqual)
    return kOtherSelectivity;
  const ColumnEstimate left = rows.get_column(*children[0]);
  const ColumnEstimate right = rows.get_column(*children[1]);
  const bool is_unknown =
      find_tested_operand(condition) && left.statistics == nullptr && right.statistics == nullptr;
  const double equal_fraction =
      is_unknown ? kValueSelectivity : 1 / std::max(left.distinct_count, right.distinct_count);
  return comparison == ComparisonKind::kEqual ? equal_fraction : std::max(1 - equal_fraction, 0.5);
}

// The conjuncts that restrict one column are estimated together, so that bounds form a range.
double Estimator::estimate_conjuncts(const ExpressionPtr& condition, const RowEstimate& rows,
                                     RowEstimate* narrowed_rows) const {
  ExpressionList conjuncts;
  append_conjuncts(condition, conjuncts);
  double selectivity = 1;
  ColumnSet restricted_columns;
  for (const ExpressionPtr& conjunct : conjuncts) {
    ColumnSet columns;
    collect_columns(conjunct, columns);
    if (columns.size() == 1 &&
        is_restricted(derive_restriction(conjunct, *columns.begin()->second))) {
      restricted_columns.insert(*columns.begin());
    } else {
      selectivity *= estimate_other_condition(*conjunct, rows);
    }
  }
  for (const auto& [index, column] : restricted_columns) {
    const ColumnRestriction restriction = derive_restriction(condition, *column);
    double fraction = estimate_key_ranges(restriction, column->type.id, rows.get_column(*column));
    if (restriction.like_pattern && fraction == 1) fraction = kClosedRangeSelectivity;
    selectivity *= fraction;
    if (narrowed_rows == nullptr || index >= rows.columns.size()) continue;
    double& count = narrowed_rows->columns[index].distinct_count;
    count = std::clamp(is_equality(&restriction) ? count_key_ranges(restriction) : count * fraction,
                       1.0, std::max(count, 1.0));
  }
  return selectivity;
}

double Estimator::estimate_selectivity(const ExpressionPtr& condition,
                                       const RowEstimate& rows) const {
  return estimate_conjuncts(condition, rows, nullptr);
}

std::optional<double> Estimator::test_sampled_values(const ExpressionPtr& condition,
                                                     const RowEstimate& rows) const {
  ColumnSet columns;
  collect_columns(condition, columns);
  const ColumnStatistics* column =
      columns.size() == 1 ? rows.get_column(*columns.begin()->second).statistics : nullptr;
  if (column == nullptr || (column->common_values.empty() && column->histogram.empty()))
    return std::nullopt;
  if (has_parameter(condition)) context_->statistics->record_parameter_dependence();
  std::vector<ColumnStatistics::CommonValue> samples = column->common_values;
  for (const Value& bound : column->histogram)
    samples.push_back(
        {bound, column->get_other_fraction() / static_cast<double>(column->histogram.size())});
  double fraction = 0;
  for (const ColumnStatistics::CommonValue& sample : samples) {
    const std::optional<Value> result = evaluate_value(replace_columns(
        condition, [&](const Expression& use) { return make_constant(sample.value, use.type); }));
    if (!result) return std::nullopt;
    if (result->is_true()) fraction += sample.fraction;
  }
  return fraction;
}

void Estimator::filter_rows(const ExpressionPtr& condition, RowEstimate& rows) const {
  rows.row_count = std::max(1.0, rows.row_count * estimate_conjuncts(condition, rows, &rows));
}

}  // namespace tessera
