// The operator of an EscrowUpdate.

#include <algorithm>
#include <utility>

#include "sql/executor/dml/increment_evaluator.h"
#include "sql/executor/long_calls.h"
#include "sql/executor/operator.h"

namespace tessera {

namespace {

// A row that cannot be incremented goes through the ordinary lock and update operators.
class IncrementOperator final : public Operator {
 public:
  IncrementOperator(const UpdateNode& node, const ScanNode& scan, OperatorPtr input,
                    ExecutionContext& context)
      : node_(node),
        scan_(scan),
        relation_(*scan.relation),
        input_(std::move(input)),
        context_(context) {
    context.access->ignore_pending_increments();
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      const auto decide = [&](EscrowOutcomes& outcomes, Increment& increment) {
        // The callback cannot suspend, so a long call leaves the row to the update operator.
        IncrementAction action = IncrementAction::kLockExclusively;
        try_compute_on_loop(context_, [&] {
          action =
              evaluator_.decide_increment(row.first(relation_.columns.size()), outcomes, increment);
        });
        return action;
      };
      evaluator_.begin_row();
      if (co_await context_.access->increment_row(get_scanned_shard(row), relation_.id,
                                                  get_scanned_key(row), relation_.missing_values,
                                                  decide)) {
        ++context_.affected_row_count;
      } else if (!co_await update_exclusively(row)) {
        continue;
      }
      if (!node_.returning.empty()) batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    co_return has_more;
  }

 private:
  // Returns true if the update operator has output a row, which then replaces `row`.
  Task<bool> update_exclusively(std::span<Value> row) {
    const OperatorPtr update = create_update_operator(
        node_, relation_,
        create_lock_operator(scan_, {.policy = {kNoKeyUpdateLock}, .precedes_write = true},
                             create_single_row_operator(row), context_),
        context_);
    RowBatch result;
    co_await update->read_batch(result, 1);
    if (result.get_row_count() == 0) co_return false;
    std::ranges::move(result.get_row(0), row.begin());
    co_return true;
  }

  const UpdateNode& node_;
  const ScanNode& scan_;
  const RelationDescriptor& relation_;
  OperatorPtr input_;
  ExecutionContext& context_;
  IncrementEvaluator evaluator_{node_, *node_.escrow, relation_, context_};
};

}  // namespace

OperatorPtr create_increment_operator(const UpdateNode& node, const ScanNode& scan,
                                      OperatorPtr input, ExecutionContext& context) {
  return std::make_unique<IncrementOperator>(node, scan, std::move(input), context);
}

}  // namespace tessera
