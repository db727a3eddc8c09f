#include <utility>

#include "sql/executor/operator.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

// Distinguishes equal values with different texts, such as 1.0 and 1.00.
std::string encode_result(const SubqueryResult& result) {
  if (result.error) return format_sqlstate(result.error->sqlstate);
  std::string encoded_values;
  for (const Value& value : result.values) encode_value(value, encoded_values);
  return encoded_values;
}

// PostgreSQL runs such a subquery after the first row that has a conflict. Only workers know that
// row, so the result must be the same after every row.
class ConflictInputOperator final : public Operator {
 public:
  ConflictInputOperator(const ConflictAction& action, OperatorPtr input, ExecutionContext& context)
      : action_(action), input_(std::move(input)), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) override {
    const bool has_more = co_await input_->read_batch(batch, 1);
    if (batch.get_row_count() == 0) co_return has_more;
    for (const uint32_t index : action_.dependent_subqueries) {
      const std::string previous_result = encode_result(context_.subqueries[index]);
      co_await context_.subplan_runner->run_uncorrelated_subquery(index);
      if (has_results_ && encode_result(context_.subqueries[index]) != previous_result) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "a subquery in ON CONFLICT whose result changes between the inserted rows "
                       "is not supported");
      }
    }
    has_results_ = true;
    co_return has_more;
  }

 private:
  const ConflictAction& action_;
  OperatorPtr input_;
  ExecutionContext& context_;
  bool has_results_ = false;
};

}  // namespace

OperatorPtr create_conflict_input_operator(const ConflictAction& action, OperatorPtr input,
                                           ExecutionContext& context) {
  // A statement without input rows still sends a request, with one value for each scalar subquery.
  for (const uint32_t index : action.dependent_subqueries)
    context.subqueries[index].values = {Value()};
  return std::make_unique<ConflictInputOperator>(action, std::move(input), context);
}

}  // namespace tessera
