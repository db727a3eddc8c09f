// The operator of an EscrowUpdate or a SpeculativeUpdate.

#include <algorithm>
#include <utility>

#include "sql/executor/dml/claim_limits.h"
#include "sql/executor/dml/increment_evaluator.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/long_calls.h"
#include "sql/executor/operator.h"
#include "sql/plan/speculative_update.h"
#include "sql/plan/subquery_comparison.h"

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
    if (!has_claim()) context.access->ignore_pending_increments();
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    // The scan waits for the prepared increments, so an increment that certainly applies omits it.
    // Every other result starts from the snapshot, as in PostgreSQL.
    if (!std::exchange(has_started_, true) && has_claim() &&
        context_.access->get_shards().size() == 1) {
      const KeyRangeSelection selection(scan_, context_);
      const std::span<const KeyRange> ranges = selection.get_ranges();
      const auto decide = [this](auto&... arguments) { return decide_on_loop({}, arguments...); };
      if (ranges.size() == 1 && ranges[0].is_single_key &&
          co_await context_.access->increment_row(
              describe_row(context_.access->get_shards()[0], ranges[0].start, /*is_scanned=*/false),
              decide) == IncrementAction::kApply) {
        ++context_.affected_row_count;
        batch.reset_rows(newest_row_.size());
        if (!node_.returning.empty()) std::ranges::move(newest_row_, batch.append_row().begin());
        co_return false;
      }
    }
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      if (has_claim() && !context_.access->scans_outdated_versions()) check_scanned_row(row);
      const auto decide = [&](auto&... arguments) { return decide_on_loop(row, arguments...); };
      evaluator_.begin_row();
      newest_row_.clear();
      const IncrementAction action = co_await context_.access->increment_row(
          describe_row(get_scanned_shard(row), get_scanned_key(row), /*is_scanned=*/true), decide);
      if (action == IncrementAction::kApply) {
        ++context_.affected_row_count;
        std::ranges::move(newest_row_, row.begin());
      } else if (action == IncrementAction::kSkip || !co_await update_exclusively(row)) {
        continue;
      }
      if (!node_.returning.empty()) batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    co_return has_more;
  }

 private:
  // Whether the result depends on the changed columns, or could without speculation.
  [[nodiscard]] bool has_claim() const {
    return speculation_ != nullptr || !increment_.guards.empty();
  }

  [[nodiscard]] IncrementedRow describe_row(ShardId shard_id, std::string_view key,
                                            bool is_scanned) const {
    return {.shard_id = shard_id,
            .relation_id = relation_.id,
            .key = key,
            .missing_values = relation_.missing_values,
            .column_count = relation_.columns.size(),
            .is_speculative = speculation_ != nullptr,
            .is_scanned = is_scanned};
  }

  // Throws the error that the increment gives for the snapshot's row, which needs no lock.
  void check_scanned_row(std::span<const Value> row) {
    const std::span<const Value> columns = row.first(relation_.columns.size());
    const Row values(columns.begin(), columns.end());
    try_compute_on_loop(context_, [&] {
      EscrowOutcomes outcomes{values, values, values};
      Increment increment;
      evaluator_.begin_row();
      evaluator_.decide_increment(columns, outcomes, increment);
    });
  }

  // An IncrementCallback cannot suspend, so a long call leaves the row to the update operator.
  IncrementAction decide_on_loop(std::span<const Value> scanned_row, EscrowOutcomes& outcomes,
                                 Increment& increment, SpeculationClaim& claim) {
    IncrementAction action = IncrementAction::kLockExclusively;
    if (outcomes.current.size() != relation_.columns.size()) return action;
    try_compute_on_loop(context_, [&] {
      action = has_claim() ? decide_claim(outcomes, increment, claim)
                           : decide_escrow_increment(scanned_row, outcomes, increment);
    });
    return action;
  }

  IncrementAction decide_claim(EscrowOutcomes& outcomes, Increment& increment,
                               SpeculationClaim& claim) {
    // The guard would be true for another row than the one that the transaction reads.
    if (outcomes.is_snapshot_retained) return IncrementAction::kLockExclusively;
    if (!compute_claim_margins(increment_, *scan_.filter, outcomes, context_, claim)) {
      const bool is_false = are_rows_equal(outcomes.lowest, outcomes.highest) &&
                            !evaluate_condition(scan_.filter, outcomes.current, context_);
      return is_false ? IncrementAction::kSkip : IncrementAction::kWait;
    }
    if (speculation_ != nullptr) {
      claim.changed_columns = speculation_->changed_columns;
      claim.read_columns = speculation_->read_columns;
    }
    newest_row_ = outcomes.current;
    evaluator_.begin_row();
    return evaluator_.decide_increment(newest_row_, outcomes, increment);
  }

  // READ COMMITTED evaluates the filter and the operands again if another column has changed.
  IncrementAction decide_escrow_increment(std::span<const Value> scanned_row,
                                          EscrowOutcomes& outcomes, Increment& increment) {
    std::span<const Value> row = newest_row_.empty() ? scanned_row : newest_row_;
    if (evaluator_.has_other_changes(row, outcomes.current)) {
      if (outcomes.is_snapshot_retained || !can_recheck_filter())
        return IncrementAction::kLockExclusively;
      Row changed_row(scanned_row.begin(), scanned_row.end());
      std::ranges::copy(outcomes.current, changed_row.begin());
      if (!evaluate_condition(scan_.filter, changed_row, context_)) return IncrementAction::kSkip;
      newest_row_ = std::move(changed_row);
      row = newest_row_;
      evaluator_.begin_row();
    }
    return evaluator_.decide_increment(row.first(relation_.columns.size()), outcomes, increment);
  }

  // The lock operator has the rules for a changed operand of a subquery or an outer join.
  [[nodiscard]] bool can_recheck_filter() const {
    const auto is_changed = [](uint32_t /*index*/) { return true; };
    return !scan_.recheck_guard &&
           (!scan_.filter || !has_subquery_operand_column(*scan_.filter, is_changed));
  }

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
  // Null for escrow columns.
  const SpeculativeUpdate* speculation_ = node_.speculation.get();
  const EscrowUpdate& increment_ =
      speculation_ != nullptr ? speculation_->increment : *node_.escrow;
  IncrementEvaluator evaluator_{node_, increment_, relation_, context_};
  // If not empty, it replaces the scanned row. It lacks the increment, which RETURNING does not
  // use.
  Row newest_row_;
  bool has_started_ = false;
};

}  // namespace

OperatorPtr create_increment_operator(const UpdateNode& node, const ScanNode& scan,
                                      OperatorPtr input, ExecutionContext& context) {
  return std::make_unique<IncrementOperator>(node, scan, std::move(input), context);
}

}  // namespace tessera
