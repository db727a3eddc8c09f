#include "coordinator/commands/ddl/row_size_check.h"

#include <absl/strings/str_join.h>

#include "coordinator/commands/ddl/table_storage.h"
#include "sql/binder/bound_statement.h"
#include "sql/executor/dml/constraints.h"
#include "sql/parser/parser.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Smaller values need no scan: a row that has passed the check has room for one in every column.
constexpr size_t kMaxUncheckedValueSize = size_t{16} << 10;
constexpr size_t kMaxEnlargedRowSize = size_t{70} << 20;
static_assert(kMaxEnlargedRowSize + kMaxTableColumnCount * kMaxUncheckedValueSize <
              kMaxRestoredRowSize);

size_t compute_encoded_size(std::span<const Value> row) {
  std::string encoded_row;
  encode_row(row, encoded_row);
  return encoded_row.size();
}

}  // namespace

// The scan need not block writers. A row that they write has at most kMaxRowSize bytes, and so
// have all missing values together.
Task<> check_enlarged_rows(SessionContext& session, DescriptorPtr stored,
                           const RelationDescriptor& changed) {
  const std::span<const Value> missing_values = changed.missing_values;
  if (compute_encoded_size(missing_values.last(1)) <= kMaxUncheckedValueSize) co_return;
  const size_t added_size = compute_encoded_size(missing_values.subspan(stored->columns.size()));
  std::vector<std::string> outputs;
  outputs.reserve(stored->columns.size());
  for (const ColumnDescriptor& column : stored->columns)
    outputs.push_back(column.is_dropped ? "NULL" : format_name(column.name));
  const std::string query = fmt::format("SELECT {} FROM {}.{}", absl::StrJoin(outputs, ", "),
                                        format_name(stored->schema), format_name(stored->name));
  std::vector<DescriptorPtr> tables{stored};
  const auto plan = co_await plan_definition_query(session, query, std::move(tables));
  const auto execution = session.transaction.start_plan(plan, {}, /*is_last_statement=*/false,
                                                        IsolationLevel::kReadCommitted);
  RowBatch batch;
  std::string key;
  for (bool has_more = true; has_more;) {
    has_more = co_await execution->read_rows(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      encode_primary_key(*stored, row, key);
      const size_t row_size = key.size() + compute_encoded_size(row) + added_size;
      if (row_size <= kMaxEnlargedRowSize) continue;
      throw SqlError(SqlState::kProgramLimitExceeded,
                     R"(row is too big with the default of column "{}": size {}, maximum size {})",
                     changed.columns.back().name, row_size, kMaxEnlargedRowSize);
    }
  }
}

}  // namespace tessera
