#pragma once

#include <memory>
#include <vector>

#include "catalog/relation_descriptor.h"

// What a sample tells about a table. It can be arbitrarily outdated, so no result depends on it.
namespace tessera {

// The fractions are of all rows of the table.
struct ColumnStatistics {
  struct CommonValue {
    Value value;
    double fraction = 0;
  };

  // The column's type when it was sampled.
  TypeId type = TypeId::kUnknown;
  double null_fraction = 0;
  // Without NULL. At least 1.
  double distinct_count = 1;
  // The mean of Value::get_memory_size.
  double memory_size = sizeof(Value);
  // The most frequent one is first.
  std::vector<CommonValue> common_values;
  // Ascending bounds that divide the other values into equally many. Empty, or at least 2.
  Row histogram;

  // The fraction of the rows that have neither NULL nor a common value.
  [[nodiscard]] double get_other_fraction() const;
};

struct TableStatistics {
  double row_count = 0;
  std::vector<ColumnStatistics> columns;
};

struct TableSample {
  // Random rows of the shards that were read. A long value is replaced with NULL.
  std::vector<Row> rows;
  // By column, the number of the replaced values.
  std::vector<size_t> long_value_counts;
  // Of the whole table.
  double row_count = 0;
  // The fraction of the table's shards that were read.
  double shard_fraction = 1;
};

TableStatistics compute_table_statistics(const RelationDescriptor& table, TableSample sample);

// Whether plans that were made with `old_statistics` should be made again.
bool have_changed_much(const TableStatistics& old_statistics, const TableStatistics& statistics);

// Gives the statistics to the planner of one statement, which requests them only if it has a
// choice.
class StatisticsSource {
 public:
  virtual ~StatisticsSource() = default;
  [[nodiscard]] virtual uint32_t get_shard_count() const = 0;
  [[nodiscard]] virtual uint32_t count_worker_loops() const = 0;
  // Returns null if there are none. The result is valid as long as this object.
  virtual const TableStatistics* find_statistics(
      const std::shared_ptr<const RelationDescriptor>& table) = 0;
  // Tells that the value of a parameter could have changed an estimate much.
  virtual void record_parameter_dependence() = 0;
};

}  // namespace tessera
