#include "sql/planner/table_statistics.h"

#include <algorithm>
#include <cmath>

#include "sql/plan/evaluator.h"
#include "types/comparison.h"

namespace tessera {
namespace {

constexpr size_t kMaxCommonValueCount = 32;
constexpr size_t kMaxBucketCount = 64;
constexpr double kAssumedLongValueSize = 512;

// Equal values in a sorted sample.
struct Run {
  size_t first_index = 0;
  size_t length = 0;
};

std::vector<Run> list_runs(const Row& values) {
  std::vector<Run> runs;
  for (size_t index = 0; index < values.size(); ++index) {
    if (index == 0 || !are_values_equal(values[index - 1], values[index]))
      runs.push_back({.first_index = index});
    ++runs.back().length;
  }
  return runs;
}

// Haas and Stokes's estimator, for a sample of `sample_size` out of `value_count` values.
double estimate_distinct_count(double distinct_count, double singleton_count, double sample_size,
                               double value_count) {
  if (sample_size == 0 || sample_size >= value_count) return distinct_count;
  return sample_size * distinct_count /
         (sample_size - singleton_count + singleton_count * sample_size / value_count);
}

// Moves the runs whose frequency is evidently above the mean to the result, longest first. Those
// are all runs if the sample probably has every value.
std::vector<Run> take_common_runs(std::vector<Run>& runs, double mean_length, bool has_all_values) {
  const double min_length = has_all_values && runs.size() <= kMaxCommonValueCount
                                ? 0
                                : 2 + mean_length + 4 * std::sqrt(mean_length);
  std::ranges::sort(runs, std::greater{}, &Run::length);
  auto end = runs.begin();
  while (end != runs.end() && end - runs.begin() < std::ptrdiff_t{kMaxCommonValueCount} &&
         static_cast<double>(end->length) >= min_length) {
    ++end;
  }
  std::vector<Run> common_runs(runs.begin(), end);
  runs.erase(runs.begin(), end);
  std::ranges::sort(runs, {}, &Run::first_index);
  return common_runs;
}

Row build_histogram(const Row& values, const std::vector<Run>& runs) {
  std::vector<size_t> indexes;
  for (const Run& run : runs) indexes.insert(indexes.end(), run.length, run.first_index);
  if (indexes.size() < 2) return {};
  const size_t bucket_count = std::min(kMaxBucketCount, indexes.size() - 1);
  Row bounds;
  for (size_t bucket = 0; bucket <= bucket_count; ++bucket)
    bounds.push_back(values[indexes[bucket * (indexes.size() - 1) / bucket_count]]);
  return bounds;
}

ColumnStatistics compute_column_statistics(const RelationDescriptor& table, uint32_t column_index,
                                           TableSample& sample) {
  ColumnStatistics column{.type = table.columns[column_index].type.id};
  if (sample.rows.empty() || table.columns[column_index].is_dropped) return column;
  const auto sample_size = static_cast<double>(sample.rows.size());
  const auto long_count = static_cast<double>(sample.long_value_counts[column_index]);
  double memory_size = long_count * kAssumedLongValueSize;
  Row values;
  for (Row& row : sample.rows) {
    Value& value = row[column_index];
    memory_size += static_cast<double>(value.get_memory_size());
    if (!value.is_null() && value.get_kind() == get_value_kind(column.type))
      values.push_back(std::move(value));
  }
  std::ranges::sort(values, is_value_less);
  std::vector<Run> runs = list_runs(values);
  const double value_count = static_cast<double>(values.size()) + long_count;
  column.memory_size = memory_size / sample_size;
  column.null_fraction = std::max(0.0, 1 - value_count / sample_size);

  // The shards that were not read have other values of the distribution column.
  const bool is_distribution_column =
      table.is_hash_distributed() && table.placement.distribution_column == column_index;
  const double coverage = is_distribution_column ? sample.shard_fraction : 1;
  const double run_count = static_cast<double>(runs.size()) + long_count;
  const double covered_count = std::max(
      1.0,
      estimate_distinct_count(
          run_count, static_cast<double>(std::ranges::count(runs, 1U, &Run::length)) + long_count,
          value_count, sample.row_count * coverage * (1 - column.null_fraction)));
  column.distinct_count = covered_count / coverage;
  for (const Run& run :
       take_common_runs(runs, value_count / covered_count, column.distinct_count < run_count + 1)) {
    column.common_values.push_back(
        {values[run.first_index], static_cast<double>(run.length) / sample_size * coverage});
  }
  column.histogram = build_histogram(values, runs);
  return column;
}

bool differ_by_factor(double left, double right, double factor, double margin) {
  return std::max(left, right) + margin > factor * (std::min(left, right) + margin);
}

bool have_changed_much(const ColumnStatistics& old_column, const ColumnStatistics& column) {
  constexpr double kFractionMargin = 0.02;
  const auto has_changed_frequency = [&](const ColumnStatistics::CommonValue& common) {
    const auto old_value = std::ranges::find(old_column.common_values, common.value,
                                             &ColumnStatistics::CommonValue::value);
    const double old_fraction =
        old_value == old_column.common_values.end() ? 0 : old_value->fraction;
    return differ_by_factor(old_fraction, common.fraction, 3, kFractionMargin);
  };
  return differ_by_factor(old_column.distinct_count, column.distinct_count, 4, 1) ||
         differ_by_factor(old_column.null_fraction, column.null_fraction, 3, kFractionMargin) ||
         std::ranges::any_of(column.common_values, has_changed_frequency);
}

}  // namespace

double ColumnStatistics::get_other_fraction() const {
  double fraction = 1 - null_fraction;
  for (const CommonValue& common : common_values) fraction -= common.fraction;
  return std::max(fraction, 0.0);
}

TableStatistics compute_table_statistics(const RelationDescriptor& table, TableSample sample) {
  TableStatistics statistics{.row_count = std::round(sample.row_count)};
  for (uint32_t index = 0; index < table.columns.size(); ++index)
    statistics.columns.push_back(compute_column_statistics(table, index, sample));
  return statistics;
}

bool have_changed_much(const TableStatistics& old_statistics, const TableStatistics& statistics) {
  return differ_by_factor(old_statistics.row_count, statistics.row_count, 1.5, 100) ||
         !std::ranges::equal(old_statistics.columns, statistics.columns,
                             [](const ColumnStatistics& left, const ColumnStatistics& right) {
                               return !have_changed_much(left, right);
                             });
}

}  // namespace tessera
