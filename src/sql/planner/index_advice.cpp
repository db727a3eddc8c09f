#include "sql/planner/index_advice.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/executor/restrictions.h"
#include "sql/functions/quoting.h"
#include "sql/plan/stored_text.h"
#include "sql/planner/estimator.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/table_statistics.h"

namespace tessera {
namespace {

// The rows of a more frequent value are on nearly all workers anyway, and its entries on one shard.
constexpr double kMaxRowsPerKey = 16;
// In a smaller table, every column has few rows for each value.
constexpr double kMinTableRowCount = 1000;

bool is_all_worker_scan(const ScanNode* scan) {
  const RelationDescriptor& table = *scan->relation;
  return table.is_hash_distributed() && !scan->shard_lookup &&
         !is_equality(find_restriction(*scan, table.placement.distribution_column));
}

// Returns the most selective equalities of `scan`, or none if together they leave too many rows.
std::vector<std::string> choose_columns(const ScanNode& scan, const RowEstimate& rows) {
  std::vector<uint32_t> columns;
  for (uint32_t index = 0; index < scan.relation->columns.size(); ++index) {
    const ColumnRestriction restriction =
        derive_restriction(scan.filter, *make_column(index, scan.relation->columns[index].type));
    if (is_equality(&restriction)) columns.push_back(index);
  }
  const auto count_values = [&](uint32_t index) { return rows.columns[index].distinct_count; };
  std::ranges::sort(columns, std::greater(), count_values);
  std::vector<std::string> names;
  double row_count = rows.row_count;
  for (const uint32_t index : columns) {
    names.push_back(quote_identifier(scan.relation->columns[index].name));
    row_count /= std::max(1.0, count_values(index));
    if (row_count <= kMaxRowsPerKey) return names;
  }
  return {};
}

// Returns the keys of the scan's local index if it searches for equal values in all of them, and
// those are selective. Unlike choose_columns, it finds expressions.
std::vector<std::string> copy_index_keys(const ScanNode& scan, const RowEstimate& rows) {
  if (!scan.index) return {};
  const std::vector<IndexKey>& keys = scan.index->index.descriptor.keys;
  const std::vector<ColumnRestriction>& restrictions = scan.index->restrictions;
  if (restrictions.size() != keys.size() || !is_equality(&restrictions.back())) return {};
  std::vector<std::string> texts;
  double value_count = 1;
  for (const IndexKey& key : keys) {
    texts.push_back(key.column
                        ? quote_identifier(scan.relation->columns[*key.column].name)
                        : fmt::format("({})", expand_stored_text(*scan.relation, key.expression)));
    // An expression has no statistics, and at most as many values as its columns.
    for (uint32_t column = 0; column < scan.relation->columns.size(); ++column) {
      if (key.column == column || (!key.column && mentions_column(key.expression, column)))
        value_count *= std::max(1.0, rows.columns[column].distinct_count);
    }
  }
  return rows.row_count / value_count <= kMaxRowsPerKey ? texts : std::vector<std::string>();
}

}  // namespace

bool asks_all_workers(const StatementPlan& plan) {
  return std::ranges::any_of(plan.scans, is_all_worker_scan);
}

std::vector<std::string> suggest_global_indexes(const StatementPlan& plan,
                                                const BindingContext& context) {
  std::vector<std::string> statements;
  for (const ScanNode* scan : plan.scans) {
    if (!is_all_worker_scan(scan) || context.statistics->find_statistics(scan->relation) == nullptr)
      continue;
    const RowEstimate rows = Estimator(context).estimate_table(scan->relation);
    if (rows.row_count <= kMinTableRowCount) continue;
    std::vector<std::string> keys = choose_columns(*scan, rows);
    if (keys.empty()) keys = copy_index_keys(*scan, rows);
    if (keys.empty()) continue;
    std::string statement = fmt::format(
        "CREATE INDEX ON {}.{} ({}) WITH (global = true)", quote_identifier(scan->relation->schema),
        quote_identifier(scan->relation->name), fmt::join(keys, ", "));
    if (std::ranges::count(statements, statement) == 0) statements.push_back(std::move(statement));
  }
  return statements;
}

}  // namespace tessera
