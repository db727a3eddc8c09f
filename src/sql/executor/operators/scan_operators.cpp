// Operators that read and lock stored rows.

#include <algorithm>
#include <utility>

#include <boost/optional/optional.hpp>
#include "common/recheck_error.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/dml/constraints.h"
#include "sql/executor/dml/row_updater.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/batch_sizer.h"
#include "sql/executor/operators/merging_cursor.h"
#include "sql/executor/operators/scan_cursors.h"
#include "sql/executor/operators/update_lock_operator.h"
#include "sql/executor/partition_routing.h"
#include "sql/plan/reference_changes.h"
#include "sql/plan/subquery_comparison.h"
#include "types/comparison.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

// Decodes the used columns of `stored_row` into `row`. Returns false, without decoding all of
// them, if the row does not pass `filter`.
bool decode_matching_row(const ScanNode& scan, const ExpressionPtr& filter,
                         std::string_view stored_row, std::span<Value> row,
                         ExecutionContext& context) {
  if (!scan.filter_columns.empty())
    decode_columns(stored_row, scan.filter_columns, row, scan.relation->missing_values);
  if (!evaluate_condition(filter, row, context)) return false;
  if (!scan.output_columns.empty())
    decode_columns(stored_row, scan.output_columns, row, scan.relation->missing_values);
  return true;
}

class ScanOperator final : public Operator {
 public:
  ScanOperator(const ScanNode& node, ExecutionContext& context)
      : node_(node),
        context_(context),
        shards_(context.access->get_shards()),
        partition_filter_(*node.relation) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!cursors_) {
      co_await ComputationStep(context_, [&] { cursors_.emplace(node_, context_); });
      if (merges_shards()) {
        cursor_ = open_merging_cursor(node_, *cursors_, row_shard_ids_, context_);
        reset_row_limit();
      }
    }
    if (std::exchange(has_started_, true)) {
      batch_sizer_.finish_batch(context_.get_time(), next_index_ - batch_start_index_);
      co_await context_.yield_if_needed();
    }
    batch.reset_rows(node_.relation->columns.size() + (node_.probed_lock_mode ? 3 : 2));
    if (next_index_ == stored_rows_.get_row_count()) {
      if (!cursor_ && !open_next_cursor()) co_return false;
      // The first fetch is as small as the parent's LIMIT. If the filter rejects rows, they grow.
      fetch_row_count_ = std::max<uint64_t>(
          std::min(2 * fetch_row_count_, merges_shards() ? kMaxMergeReadAhead : kBatchRowCount),
          std::min<uint64_t>(max_row_count, remaining_row_count_));
      next_index_ = 0;
      if (!co_await cursor_->read_rows(fetch_row_count_, stored_rows_)) cursor_.reset();
      cursor_row_count_ += stored_rows_.get_row_count();
      if (!cursor_ && is_shard_cursor_ && cursors_->was_cursor_avoidable(cursor_row_count_))
        co_await context_.access->record_empty_read(shard_id_, cursors_->get_read_relation_id());
    }
    batch_sizer_.start_batch(context_.get_time());
    batch_start_index_ = next_index_;
    const auto step = [&] {
      decode_rows(batch, std::min<uint64_t>(max_row_count, remaining_row_count_));
    };
    co_await ComputationStep(context_, step);
    if (node_.probed_lock_mode) co_await probe_rows(batch, *node_.probed_lock_mode);
    remaining_row_count_ -= batch.get_row_count();
    if (remaining_row_count_ == 0) {
      cursor_.reset();
      next_index_ = stored_rows_.get_row_count();
    }
    co_return next_index_ < stored_rows_.get_row_count() || cursor_ || !input_keys_.empty() ||
        (!merges_shards() && cursors_->has_more_shards());
  }

 private:
  // Each merged row costs a lookup, so larger fetches save nothing.
  static constexpr size_t kMaxMergeReadAhead = 32;
  // Bounds the cost for a scan whose rows are sorted afterwards.
  static constexpr size_t kMaxProbedRowCount = 1024;

  [[nodiscard]] bool merges_shards() const { return cursors_->is_ordered() && shards_.size() > 1; }

  Task<> probe_rows(RowBatch& batch, RowLockMode mode) {
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      const std::span<const Value> scanned_row = row.first(row.size() - 1);
      RowProbe probe = kUnknownRowProbe;
      if (++probed_row_count_ <= kMaxProbedRowCount) {
        probe = co_await context_.access->probe_row(
            get_scanned_shard(scanned_row), node_.relation->id, get_scanned_key(scanned_row), mode);
      }
      row.back() = Value::from_integer(probe);
    }
  }

  void reset_row_limit() {
    remaining_row_count_ = node_.shard_row_limit == 0 ? UINT64_MAX : node_.shard_row_limit;
    if (node_.shard_row_limit != 0) fetch_row_count_ = 0;
  }

  // Returns false if there is none.
  bool open_next_cursor() {
    cursor_row_count_ = 0;
    is_shard_cursor_ = false;
    while (!cursor_) {
      if (!input_keys_.empty()) {
        // The variables change from key to key, so each needs its own cursor.
        cursor_ = context_.access->open_cursor(
            shard_id_, node_.relation->id,
            {{.start = std::string(decode_value(input_keys_).get_string()),
              .is_single_key = true}});
        for (const uint32_t index : node_.input_variables) {
          context_.parameters[index] = decode_value(input_keys_);
          context_.membership_indexes.clear();
        }
        break;
      }
      cursor_ = cursors_->open_listed_cursor(row_shard_ids_);
      if (cursor_) break;
      row_shard_ids_.clear();
      const std::optional<size_t> shard_index = cursors_->take_next_shard();
      if (!shard_index) return false;
      shard_id_ = shards_[*shard_index];
      if (node_.reads_input_keys) {
        input_keys_ = context_.inputs[*shard_index];
      } else {
        cursor_ = cursors_->open_shard_cursor(*shard_index);
        is_shard_cursor_ = cursor_ != nullptr;
      }
    }
    reset_row_limit();
    return true;
  }

  void decode_rows(RowBatch& batch, size_t max_row_count) {
    const ExpressionPtr no_filter;
    const ExpressionPtr& filter = node_.reads_input_keys ? no_filter : node_.filter;
    const size_t end_index =
        std::min(stored_rows_.get_row_count(), batch_start_index_ + batch_sizer_.get_row_limit());
    batch.reserve_rows(std::min(max_row_count, end_index - next_index_));
    const bool has_partitions = static_cast<bool>(node_.relation->partitioning);
    for (; next_index_ < end_index && batch.get_row_count() < max_row_count; ++next_index_) {
      if (has_partitions && !partition_filter_.accepts_key(stored_rows_.get_key(next_index_)))
        continue;
      const std::span<Value> row = batch.append_row();
      if (!decode_matching_row(node_, filter, stored_rows_.get_value(next_index_), row, context_)) {
        batch.remove_last_row();
        continue;
      }
      if (node_.outputs_row_identity) {
        const size_t shard_column = node_.relation->columns.size();
        row[shard_column] =
            Value::from_integer(row_shard_ids_.empty() ? shard_id_ : row_shard_ids_[next_index_]);
        row[shard_column + 1] = Value::from_string(stored_rows_.get_key(next_index_));
      }
    }
  }

  const ScanNode& node_;
  ExecutionContext& context_;
  std::span<const ShardId> shards_;
  PartitionRowFilter partition_filter_;
  // Set by the first read_batch, because it evaluates the key ranges.
  boost::optional<ScanCursors> cursors_;
  // The rows that the current cursor may still output.
  uint64_t remaining_row_count_ = 0;
  bool has_started_ = false;
  size_t probed_row_count_ = 0;
  ShardId shard_id_ = 0;
  // Replaces `shard_id_` for a cursor of several shards. Then it is parallel to `stored_rows_`.
  std::vector<ShardId> row_shard_ids_;
  // For ScanNode::reads_input_keys: the current shard's remaining input.
  std::string_view input_keys_;
  std::unique_ptr<RowCursor> cursor_;
  // `cursor_` reads all ranges of `shard_id_`.
  bool is_shard_cursor_ = false;
  size_t cursor_row_count_ = 0;
  size_t fetch_row_count_ = 0;
  RowBuffer stored_rows_;
  size_t next_index_ = 0;
  size_t batch_start_index_ = 0;
  BatchSizer batch_sizer_;
};

class SingleRowOperator final : public Operator {
 public:
  explicit SingleRowOperator(std::span<const Value> row) : row_(row) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) override {
    batch.reset_rows(row_.size());
    std::ranges::copy(row_, batch.append_row().begin());
    co_return false;
  }

 private:
  std::span<const Value> row_;
};

// Replaces the states that depend on the relation's key columns.
void resolve_key_share(const ScanNode& scan, LockedRow& row) {
  using enum LockedRow::State;
  if (row.state != kConflictIfKeyChanged && row.state != kUpdatedIfKeyChanged) return;
  const auto old_row = decode_stored_row(*scan.relation, row.snapshot_value);
  const auto new_row = decode_stored_row(*scan.relation, row.value);
  const bool is_key_changed = has_changed_key(*scan.relation, old_row, new_row);
  if (is_key_changed && row.state == kConflictIfKeyChanged) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent update");
  }
  row.state = is_key_changed ? kUpdated : kUnchanged;
}

// Replaces the state kReusedKey. Only a column that differs proves that `scanned_row` is not the
// deleted row.
void resolve_reused_key(const ScanNode& scan, std::span<const Value> scanned_row, LockedRow& row,
                        ExecutionContext& context) {
  const auto has_scanned_values = [&](std::string_view stored_row) {
    Row decoded_row(scanned_row.begin(), scanned_row.end());
    decode_matching_row(scan, /*filter=*/nullptr, stored_row, decoded_row, context);
    return std::ranges::equal(decoded_row, scanned_row);
  };
  if (has_scanned_values(row.snapshot_value) || !has_scanned_values(row.value)) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent delete");
  }
  row.state = LockedRow::State::kUnchanged;
}

// Whether a conjunct of `condition` for which is_joined_test holds has another operand in
// `new_row`. `old_row` can be empty if no such operand has a column.
bool has_changed_join_operand(const Expression& condition, std::span<const Value> old_row,
                              std::span<const Value> new_row, ExecutionContext& context) {
  if (condition.kind == ExpressionKind::kAnd) {
    return std::ranges::any_of(condition.children, [&](const ExpressionPtr& conjunct) {
      return has_changed_join_operand(*conjunct, old_row, new_row, context);
    });
  }
  if (!is_joined_test(condition)) return false;
  const Expression& operand = *condition.children[0];
  return !are_rows_equal(Row{evaluate_expression(operand, old_row, context)},
                         Row{evaluate_expression(operand, new_row, context)});
}

// Replaces the scanned version in `row` with `stored_row`. Returns whether that still matches.
// Throws a recheck error where PostgreSQL's answer depends on its plan: as a join, `x IN (SELECT
// ...)` compares a changed `x` only with the subquery row that matched before, and as a subplan
// with all of them.
bool recheck_updated_row(const ScanNode& scan, std::string_view stored_row, std::span<Value> row,
                         std::span<const Value> scanned_row, ExecutionContext& context) {
  if (!decode_matching_row(scan, scan.filter, stored_row, row, context)) return false;
  if (scan.filter && has_changed_join_operand(*scan.filter, scanned_row, row, context))
    return false;
  const auto is_changed = [&](uint32_t index) { return row[index] != scanned_row[index]; };
  if (!evaluate_condition(scan.recheck_guard, row, context) ||
      (!scanned_row.empty() && has_subquery_operand_column(*scan.filter, is_changed))) {
    throw make_recheck_error("A column that a subquery or an outer join uses has changed.");
  }
  return true;
}

// Implements READ COMMITTED: after a lock wait, the row's newest version replaces the scanned one
// if it still passes the filter.
class LockOperator final : public Operator {
 public:
  LockOperator(const ScanNode& scan, LockNode lock, OperatorPtr input, ExecutionContext& context,
               std::span<const Assignment> assignments = {},
               const UpdateNode* constant_update = nullptr)
      : scan_(scan),
        policy_(lock.policy),
        precedes_write_(lock.precedes_write),
        rejects_written_rows_(lock.rejects_written_rows),
        key_change_condition_(std::move(lock.key_change_condition)),
        assignments_(assignments),
        constant_update_(constant_update),
        input_(std::move(input)),
        context_(context) {}

  void set_row_limit(uint64_t /*row_count*/) override { has_row_limit_ = true; }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    has_row_limit_ |= max_row_count < kBatchRowCount;
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      if (const UpdateNode* update = std::exchange(constant_update_, nullptr)) {
        const auto step = [&] {
          check_assigned_constants(*scan_.relation, *update, row, context_);
        };
        co_await ComputationStep(context_, step);
      }
      RowLockPolicy policy = policy_;
      if (!assignments_.empty() || key_change_condition_) {
        const auto step = [&] {
          if (needs_update_lock(row)) policy.mode = kUpdateLock;
        };
        co_await ComputationStep(context_, step);
      }
      LockedRow locked_row;
      try {
        locked_row = co_await context_.access->lock_row(get_scanned_shard(row), scan_.relation->id,
                                                        get_scanned_key(row), policy);
      } catch (SqlError& error) {
        if (try_defer_error(error)) continue;
        if (error.sqlstate == SqlState::kLockNotAvailable &&
            policy_.wait_policy == LockWaitPolicy::kNoWait) {
          error.message =
              fmt::format("could not obtain lock on row in relation \"{}\"", scan_.relation->name);
        }
        throw;
      }
      if (recheck_error_) continue;
      if (locked_row.is_written_by_nested_statement && precedes_write_)
        throw make_triggered_change_error(policy_.mode == kUpdateLock ? "deleted" : "updated");
      if (locked_row.is_written_by_statement && rejects_written_rows_) {
        throw SqlError(SqlState::kCardinalityViolation,
                       "MERGE command cannot affect row a second time")
            .with_hint("Remove the source rows that match the same target row.");
      }
      if (locked_row.new_key && scan_.relation->partitioning &&
          decode_storage_number(*locked_row.new_key) !=
              decode_storage_number(get_scanned_key(row))) {
        throw SqlError(
            SqlState::kSerializationFailure,
            "tuple to be locked was already moved to another partition due to concurrent update");
      }
      if (locked_row.state == LockedRow::State::kReusedKey)
        resolve_reused_key(scan_, row, locked_row, context_);
      if (policy_.mode == kKeyShareLock) resolve_key_share(scan_, locked_row);
      bool is_matching = locked_row.state == LockedRow::State::kUnchanged;
      if (locked_row.state == LockedRow::State::kUpdated) {
        // A copy, because `step` overwrites `row` and can run twice.
        Row scanned_row;
        if (scan_.filter &&
            has_subquery_operand_column(*scan_.filter, [](uint32_t /*index*/) { return true; }))
          scanned_row.assign(row.begin(), row.end());
        const auto step = [&] {
          is_matching = recheck_updated_row(scan_, locked_row.value, row, scanned_row, context_);
        };
        try {
          co_await ComputationStep(context_, step);
        } catch (const SqlError& error) {
          if (!try_defer_error(error)) throw;
        }
      }
      if (is_matching) {
        if (locked_row.new_key) row.back() = Value::from_string(*locked_row.new_key);
        batch.move_row(index, kept_count++);
      } else if (locked_row.state == LockedRow::State::kUpdated) {
        co_await context_.access->confirm_provisional_versions();
      }
    }
    if (recheck_error_ && !has_more) throw SqlError(*recheck_error_);
    batch.truncate_rows(recheck_error_ ? 0 : kept_count);
    co_return has_more;
  }

 private:
  // After a recheck error, the remaining rows are locked but not returned. Otherwise each of them
  // could fail another attempt of the statement.
  bool try_defer_error(const SqlError& error) {
    if (error.cause != ErrorCause::kChangedRow || has_row_limit_) return false;
    recheck_error_ = std::make_unique<SqlError>(error);
    return true;
  }

  bool needs_update_lock(std::span<const Value> row) {
    if (!key_change_condition_)
      return predict_key_change(*scan_.relation, assignments_, row, context_);
    try {
      return evaluate_condition(key_change_condition_, row, context_);
    } catch (const SqlError&) {
      return false;
    }
  }

  const ScanNode& scan_;
  RowLockPolicy policy_;
  bool precedes_write_;
  bool rejects_written_rows_;
  ExpressionPtr key_change_condition_;
  // Those of an update that assigns a key column, otherwise empty.
  std::span<const Assignment> assignments_;
  // An update for which assigns_only_constants holds, until the first row has been checked.
  const UpdateNode* constant_update_;
  OperatorPtr input_;
  ExecutionContext& context_;
  bool has_row_limit_ = false;
  std::unique_ptr<SqlError> recheck_error_;
};

}  // namespace

OperatorPtr create_scan_operator(const ScanNode& node, ExecutionContext& context) {
  return std::make_unique<ScanOperator>(node, context);
}

OperatorPtr create_single_row_operator(std::span<const Value> row) {
  return std::make_unique<SingleRowOperator>(row);
}

OperatorPtr create_lock_operator(const ScanNode& scan, LockNode lock, OperatorPtr input,
                                 ExecutionContext& context) {
  return std::make_unique<LockOperator>(scan, std::move(lock), std::move(input), context);
}

OperatorPtr create_update_lock_operator(const ScanNode& scan, const UpdateNode& update,
                                        OperatorPtr input, ExecutionContext& context) {
  std::span<const Assignment> assignments = update.assignments;
  if (!assigns_key_column(*scan.relation, assignments)) assignments = {};
  return std::make_unique<LockOperator>(
      scan, LockNode{.policy = {kNoKeyUpdateLock}, .precedes_write = true}, std::move(input),
      context, assignments, assigns_only_constants(update.assignments) ? &update : nullptr);
}

}  // namespace tessera
