// Selects the WHEN clause for each row of a MERGE, and passes the rows to the writes.

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/buffered_input.h"

namespace tessera {
namespace {

class MergeActionsOperator final : public Operator {
 public:
  MergeActionsOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        merge_(std::get<MergeNode>(node.operation)),
        shard_column_(merge_.relation->columns.size()),
        input_(std::move(input), context),
        context_(context),
        memory_(context) {
    context.allows_whole_statement = false;
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (!write_ && pending_writes_.empty()) co_await prepare_chunk();
    if (!write_ && !pending_writes_.empty()) start_write();
    if (write_ && !co_await write_->read_batch(batch, max_row_count)) {
      write_.reset();
      if (!context_.global_entry_changes.empty()) co_await write_global_entries(context_);
    } else if (!write_) {
      batch.reset_rows(0);
    }
    if (merge_.change_column_count == 0 || batch.get_row_count() == 0)
      batch.reset_rows(merge_.change_column_count);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      Value& outcome = batch.get_row(index).back();
      if (outcome.get_integer() != static_cast<int64_t>(ConflictOutcome::kMoveSkipped))
        outcome = Value::from_integer(static_cast<int64_t>(get_outcome()));
    }
    co_return write_ || !pending_writes_.empty() || !input_.is_exhausted();
  }

 private:
  static constexpr size_t kChunkRowCount = 8192;
  using Clause = MergeNode::Clause;

  // The rows of one run of a write, by their indexes in `rows_`.
  struct PendingWrite {
    const Clause* first_clause;
    std::vector<uint32_t> row_indexes;
  };

  [[nodiscard]] ConflictOutcome get_outcome() const {
    return write_event_ == kUpdateEvent   ? ConflictOutcome::kUpdated
           : write_event_ == kDeleteEvent ? ConflictOutcome::kDeleted
                                          : ConflictOutcome::kNoConflict;
  }

  // Returns null if no clause has an action for `row`.
  Task<const Clause*> select_clause(std::span<const Value> row, bool is_matched) {
    for (const Clause& clause : merge_.clauses) {
      if (clause.is_matched != is_matched) continue;
      if (clause.condition &&
          !(co_await evaluate_session_expression(*clause.condition, row, context_)).is_true())
        continue;
      co_return clause.event != 0 ? &clause : nullptr;
    }
    co_return nullptr;
  }

  Task<> prepare_chunk() {
    if (!input_.has_next_row()) {
      input_.clear_rows();
      const bool is_row_by_row = node_.is_row_by_row || context_.writes_row_by_row;
      co_await input_.buffer_rows(is_row_by_row ? 1 : kChunkRowCount, /*obeys_budget=*/true);
    }
    co_await take_input_rows();
    co_await lock_matched_rows();
    group_rows();
  }

  // Fills `rows_` with the next rows that have an action. It stops before the second action on a
  // target row, whose lock then fails if the first one has written that row.
  Task<> take_input_rows() {
    rows_.reset_rows(input_.get_rows().get_column_count());
    clauses_.clear();
    memory_.release_all_bytes();
    absl::flat_hash_set<std::pair<int64_t, std::string_view>> targets;
    for (; input_.has_next_row(); input_.skip_row()) {
      co_await context_.yield_if_needed();
      const std::span<const Value> row = input_.get_next_row();
      const Clause* clause = std::exchange(next_clause_, nullptr);
      if (clause == nullptr) clause = co_await select_clause(row, !row[shard_column_].is_null());
      if (clause == nullptr) continue;
      if (clause->is_matched &&
          !targets.emplace(row[shard_column_].get_integer(), row[shard_column_ + 1].get_string())
               .second) {
        next_clause_ = clause;
        break;
      }
      // `work_table_` has another copy.
      memory_.reserve_bytes(2 * get_row_memory_size(row));
      std::ranges::copy(row, rows_.append_row().begin());
      clauses_.push_back(clause);
    }
  }

  // As in PostgreSQL, the clause of a concurrently updated row is selected again. A row that has
  // been deleted or no longer matches leaves its source row unmatched.
  Task<> lock_matched_rows() {
    work_table_.reset_rows(rows_.get_column_count());
    std::vector<bool> is_unmatched(clauses_.size());
    for (uint32_t index = 0; index < clauses_.size(); ++index) {
      is_unmatched[index] = clauses_[index]->is_matched;
      if (is_unmatched[index]) append_work_row(index, index);
    }
    if (work_table_.get_row_count() == 0) co_return;
    std::vector<size_t> changed_indexes;
    const OperatorPtr lock = create_chunk_operator(MergeNode::kLockInputIndex);
    RowBatch locked_rows;
    for (bool has_more = true; has_more;) {
      has_more = co_await lock->read_batch(locked_rows, kBatchRowCount);
      for (size_t index = 0; index < locked_rows.get_row_count(); ++index) {
        const std::span<Value> locked_row = locked_rows.get_row(index);
        const auto row_index = static_cast<size_t>(locked_row[0].get_integer());
        is_unmatched[row_index] = false;
        if (replace_target_columns(locked_row.subspan(1), rows_.get_row(row_index)))
          changed_indexes.push_back(row_index);
      }
    }
    for (const size_t index : changed_indexes) {
      const std::span<const Value> row = rows_.get_row(index);
      is_unmatched[index] =
          !(co_await evaluate_session_expression(*merge_.match_condition, row, context_)).is_true();
      if (!is_unmatched[index]) clauses_[index] = co_await select_clause(row, /*is_matched=*/true);
    }
    for (size_t index = 0; index < clauses_.size(); ++index) {
      if (is_unmatched[index])
        clauses_[index] = co_await select_clause(rows_.get_row(index), /*is_matched=*/false);
    }
  }

  // Returns whether `row` has changed.
  bool replace_target_columns(std::span<Value> values, std::span<Value> row) const {
    bool is_changed = false;
    for (size_t index = 0; index < values.size(); ++index) {
      Value& value = row[merge_.locked_columns[index]];
      is_changed |= value != values[index];
      value = std::move(values[index]);
    }
    return is_changed;
  }

  // Unless a function can observe the order of the rows, each write runs once. Deletions are first
  // and insertions last, so that no unique key is violated that the input order would have freed.
  void group_rows() {
    const auto append_rows = [&](std::optional<TriggerType> event) {
      for (uint32_t index = 0; index < clauses_.size(); ++index) {
        const Clause* clause = clauses_[index];
        if (clause == nullptr || clause->event != event.value_or(clause->event)) continue;
        if (pending_writes_.empty() || pending_writes_.back().first_clause->event != clause->event)
          pending_writes_.push_back({clause, {}});
        pending_writes_.back().row_indexes.push_back(index);
      }
    };
    if (context_.plan->has_triggers || context_.plan->has_user_calls)
      return append_rows(std::nullopt);
    for (const TriggerType event : {kDeleteEvent, kUpdateEvent, kInsertEvent}) append_rows(event);
  }

  void start_write() {
    const PendingWrite& pending = pending_writes_.front();
    work_table_.reset_rows(rows_.get_column_count());
    for (const uint32_t index : pending.row_indexes)
      append_work_row(index, clauses_[index] - merge_.clauses.data());
    write_event_ = pending.first_clause->event;
    write_ = create_chunk_operator(pending.first_clause->input_index);
    pending_writes_.pop_front();
  }

  void append_work_row(size_t row_index, int64_t last_value) {
    const std::span<Value> row = work_table_.append_row();
    std::ranges::copy(rows_.get_row(row_index), row.begin());
    row.back() = Value::from_integer(last_value);
  }

  OperatorPtr create_chunk_operator(size_t input_index) {
    std::vector<const RowBatch*>& tables = context_.work_tables;
    tables.resize(std::max<size_t>(tables.size(), merge_.work_table_index + 1));
    tables[merge_.work_table_index] = &work_table_;
    return create_operator(*node_.inputs[input_index], context_);
  }

  const PlanNode& node_;
  const MergeNode& merge_;
  const size_t shard_column_;
  BufferedInput input_;
  ExecutionContext& context_;
  MemoryReservation memory_;
  // That of the next input row, if it has been selected.
  const Clause* next_clause_ = nullptr;
  RowBatch rows_;
  // Parallel to `rows_`. Null for a row that has lost its action.
  std::vector<const Clause*> clauses_;
  std::deque<PendingWrite> pending_writes_;
  RowBatch work_table_;
  // Null between two writes.
  OperatorPtr write_;
  TriggerType write_event_ = 0;
};

}  // namespace

OperatorPtr create_merge_actions_operator(const PlanNode& node, OperatorPtr input,
                                          ExecutionContext& context) {
  return std::make_unique<MergeActionsOperator>(node, std::move(input), context);
}

}  // namespace tessera
