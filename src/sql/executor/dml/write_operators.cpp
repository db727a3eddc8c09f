// Operators that modify stored rows.

#include <algorithm>
#include <utility>

#include "common/exclusive_increments.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/dml/conflict_finder.h"
#include "sql/executor/dml/constraints.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/executor/dml/row_updater.h"
#include "sql/executor/dml/upsert_increment.h"
#include "sql/executor/index/index_writer.h"
#include "sql/executor/operator.h"
#include "sql/executor/partition_routing.h"
#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

class InsertOperator final : public Operator {
 public:
  InsertOperator(const InsertNode& node, ExecutionContext& context)
      : node_(node),
        relation_(*node.relation),
        context_(context),
        index_writer_(relation_, node.indexes, context),
        reports_key_changes_(node.on_conflict && !node.on_conflict->assignments.empty() &&
                             (index_writer_.has_global_unique_index() ||
                              spans_shards(node.on_conflict, relation_, node.indexes))) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (next_shard_index_ > 0) co_await context_.yield_if_needed();
    ShardAccess& access = *context_.access;
    const size_t column_count = relation_.columns.size();
    const bool returns_old_row = node_.on_conflict && node_.on_conflict->returns_old_row;
    batch.reset_rows(column_count + 2 + (returns_old_row ? column_count : 0));
    // The transaction can spill only between two batches.
    for (size_t row_count = 0, byte_count = 0;
         row_count < max_row_count && byte_count < kBatchByteCount && has_input_row();
         ++row_count) {
      // The ordinal is complemented for a row that must have a conflict, and NULL for the second
      // half of an update that moves a row, which has been counted and returned. A row's given key
      // replaces it.
      const Value sent_ordinal = decode_value(input_);
      const bool is_relocated = sent_ordinal.is_null();
      const bool has_given_key = sent_ordinal.get_kind() == ValueKind::kString;
      ordinal_ = is_relocated || has_given_key ? 0 : sent_ordinal.get_integer();
      can_insert_ = ordinal_ >= 0;
      outcome_ = ConflictOutcome::kNoConflict;
      if (!can_insert_) ordinal_ = ~ordinal_;
      if (first_error_.precedes_row(ordinal_) || (first_error_.has_error() && is_relocated)) {
        input_ = {};
        continue;
      }
      const std::string_view row_start = input_;
      decode_next_row(input_, row_);
      // The coordinator's encoding of the row is also the stored one.
      std::string stored_row(row_start.substr(0, row_start.size() - input_.size()));
      byte_count += stored_row.size();
      if (returns_old_row) {
        old_row_.assign(column_count, Value());
        split_triggered_row(stored_row);
      }
      try {
        const auto step = [&] {
          // The row security checks of an upsert are for the updated row.
          std::span checks(node_.check_constraints);
          if (node_.on_conflict) checks = checks.first(relation_.check_constraints.size());
          check_row_constraints(relation_, checks, row_, context_);
        };
        co_await ComputationStep(context_, step);
        if (has_given_key) {
          key_ = sent_ordinal.get_string();
        } else if (relation_.primary_key.empty() && !relation_.partitioning) {
          key_ = access.generate_row_key(shard_id_);
        } else {
          encode_primary_key(relation_, row_, key_);
          if (relation_.primary_key.empty()) key_ += access.generate_row_key(shard_id_);
        }
        check_row_size(count_key_bytes(key_, !relation_.primary_key.empty()) + stored_row.size(),
                       node_.is_restore);
        if (node_.on_conflict && !is_relocated) {
          if (!co_await insert_or_resolve_row(*node_.on_conflict, std::move(stored_row))) continue;
        } else if (!co_await access.insert_row(shard_id_, relation_.id, key_,
                                               std::move(stored_row))) {
          throw make_duplicate_key_error(relation_, row_, context_.functions);
        } else {
          encode_inserted_references(relation_, row_, is_relocated, get_row_position(ordinal_),
                                     context_.encoded_reference_changes);
          if (index_writer_.has_indexes())
            co_await index_writer_.insert_entries(shard_id_, key_, row_, ordinal_,
                                                  /*is_new_row=*/true);
        }
      } catch (SqlError& error) {
        error.row_ordinal = ordinal_;
        first_error_.record_error(error);
        continue;
      }
      if (is_relocated) continue;
      if (outcome_ != ConflictOutcome::kUpdatePending) ++context_.affected_row_count;
      if (!node_.returning.empty()) {
        const auto last_columns = std::ranges::move(row_, batch.append_row().begin()).out;
        last_columns[0] = Value::from_integer(ordinal_);
        last_columns[1] = Value::from_integer(static_cast<int64_t>(outcome_));
        std::ranges::move(old_row_, last_columns + 2);
      }
    }
    if (has_input_row()) co_return true;
    first_error_.throw_if_failed();
    co_return false;
  }

 private:
  // Moves the columns of `row_` that follow the proposed row to `triggered_row_`.
  void split_triggered_row(std::string& stored_row) {
    triggered_row_.assign(row_.begin() + std::ssize(relation_.columns), row_.end());
    if (triggered_row_.empty()) return;
    row_.resize(relation_.columns.size());
    stored_row.clear();
    encode_row(row_, stored_row);
  }

  // Sets `row_` to NEW of the BEFORE UPDATE triggers. `rows` has the existing and the proposed row.
  void compute_pending_update(const ConflictAction& action, std::span<const Value> rows) {
    row_ = old_row_;
    for (const auto& [index, value] : action.assignments) {
      if (!relation_.columns[index].is_generated)
        row_[index] = evaluate_expression(*value, rows, context_);
    }
    outcome_ = ConflictOutcome::kUpdatePending;
  }

  // Returns false if nothing was written. Otherwise `row_` is the written row.
  Task<bool> insert_or_resolve_row(const ConflictAction& action, std::string stored_row) {
    const bool is_update = !action.assignments.empty();
    IncrementAction increment_action = IncrementAction::kLockExclusively;
    if (node_.speculation && context_.access->can_speculate())
      increment_action = co_await increment_conflicting_row(node_, shard_id_, key_, row_, context_);
    if (increment_action == IncrementAction::kApply) {
      outcome_ = ConflictOutcome::kUpdated;
      co_return true;
    }
    ConflictFinder finder(node_, action, context_);
    const auto conflict = co_await finder.find_conflict(shard_id_, key_, row_);
    if (conflict && increment_action == IncrementAction::kSkip)
      count_exclusive_increment(ExclusiveReason::kChangedRow);
    // The row has been locked since before its BEFORE UPDATE triggers.
    const bool follows_triggers = !triggered_row_.empty();
    if (follows_triggers && (!conflict || conflict->row.is_written_by_nested_statement))
      throw make_triggered_change_error("updated");
    if (!conflict && !can_insert_) {
      finder.release_keys(shard_id_);
      GlobalEntryOperation{.kind = GlobalEntryOperation::Kind::kRetryRow, .ordinal = ordinal_}
          .encode_operation(context_.global_entry_changes);
      co_return false;
    }
    if (!conflict) {
      if (std::ranges::count(action.arbiters, BoundIndex::kPrimaryKey) > 0) {
        context_.access->write_row(shard_id_, relation_.id, key_, std::move(stored_row));
      } else if (!co_await context_.access->insert_row(shard_id_, relation_.id, key_,
                                                       std::move(stored_row))) {
        throw make_duplicate_key_error(relation_, row_, context_.functions);
      }
      encode_inserted_references(relation_, row_, /*is_relocated=*/false,
                                 get_row_position(ordinal_), context_.encoded_reference_changes);
      if (index_writer_.has_indexes())
        co_await index_writer_.insert_entries(shard_id_, key_, row_, ordinal_, /*is_new_row=*/true);
      if (reports_key_changes_)
        co_await index_writer_.report_key_changes(shard_id_, row_, /*is_update=*/false, ordinal_);
      co_return true;
    }
    if (!is_update) co_return false;
    if (conflict->row.is_written_by_statement) {
      throw SqlError(SqlState::kCardinalityViolation,
                     "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .with_hint("Remove the proposed rows that have the same unique key.");
    }
    Row row = decode_stored_row(relation_, conflict->row.value);
    if (action.returns_old_row) old_row_ = row;
    std::ranges::move(follows_triggers ? triggered_row_ : row_, std::back_inserter(row));
    bool is_matching = false;
    const auto test_step = [&] {
      is_matching = follows_triggers || evaluate_condition(action.condition, row, context_);
    };
    co_await ComputationStep(context_, test_step);
    if (!is_matching) co_return false;
    if (!action.triggered_assignments.empty() && !follows_triggers) {
      co_await ComputationStep(context_, [&] { compute_pending_update(action, row); });
      co_return true;
    }
    RowUpdater updater(relation_,
                       follows_triggers ? action.triggered_assignments : action.assignments,
                       node_.check_constraints, context_);
    const auto update_step = [&] {
      index_writer_.record_old_row(conflict->key, row);
      updater.compute_row(row);
    };
    co_await ComputationStep(context_, update_step);
    if (relation_.partitioning && relation_.partitioning.route_row(row).storage_number !=
                                      decode_storage_number(conflict->key)) {
      throw SqlError(SqlState::kFeatureNotSupported, "invalid ON UPDATE specification")
          .with_detail(
              "The result tuple would appear in a different partition than the original tuple.");
    }
    if (!updater.update_row(shard_id_, conflict->key, row))
      co_await updater.change_key(shard_id_, conflict->key, row);
    if (index_writer_.has_indexes()) co_await index_writer_.update_entries(shard_id_, row);
    if (reports_key_changes_)
      co_await index_writer_.report_key_changes(shard_id_, row, /*is_update=*/true, ordinal_);
    row.resize(relation_.columns.size());
    row_ = std::move(row);
    outcome_ = ConflictOutcome::kUpdated;
    if (get_row_shard(relation_, row_, context_.shard_count) != shard_id_) {
      GlobalEntryOperation{.kind = GlobalEntryOperation::Kind::kRelocateRow, .values = row_}
          .encode_operation(context_.global_entry_changes);
    }
    co_return true;
  }

  // Advances to the next shard that has input, if necessary.
  bool has_input_row() {
    while (input_.empty() && next_shard_index_ < context_.inputs.size()) {
      shard_id_ = context_.access->get_shards()[next_shard_index_];
      input_ = context_.inputs[next_shard_index_++];
    }
    return !input_.empty();
  }

  const InsertNode& node_;
  const RelationDescriptor& relation_;
  ExecutionContext& context_;
  IndexWriter index_writer_;
  const bool reports_key_changes_;
  // Another shard can have an earlier row with an error.
  FirstRowError first_error_;
  size_t next_shard_index_ = 0;
  ShardId shard_id_ = 0;
  std::string_view input_;
  Row row_;
  int64_t ordinal_ = 0;
  bool can_insert_ = true;
  ConflictOutcome outcome_ = ConflictOutcome::kNoConflict;
  // These two are empty without ConflictAction::returns_old_row.
  Row old_row_;
  Row triggered_row_;
  std::string key_;
};

class UpdateOperator final : public Operator {
 public:
  UpdateOperator(const UpdateNode& node, const RelationDescriptor& relation, OperatorPtr input,
                 ExecutionContext& context)
      : node_(node),
        relation_(relation),
        input_(std::move(input)),
        context_(context),
        updater_(relation, node.assignments, node.check_constraints, context),
        index_writer_(relation, node.indexes, context),
        reports_key_changes_(index_writer_.has_global_unique_index() ||
                             can_relocate_rows(relation, node)) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    if (node_.returns_old_row) old_rows_ = std::make_unique<RowBatch>(batch);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      const ShardId shard_id = get_scanned_shard(row);
      const std::string_view key = get_scanned_key(row);
      bool is_relocated = false;
      const auto step = [&] {
        if (index_writer_.has_indexes() || reports_key_changes_)
          index_writer_.record_old_row(key, row);
        updater_.assign_values(row);
        const Partition* leaf =
            node_.relocates_moved_rows ? find_row_leaf(relation_, row) : nullptr;
        is_relocated = leaf != nullptr && leaf->storage_number != decode_storage_number(key);
        if (!is_relocated) updater_.check_row(row);
      };
      co_await ComputationStep(context_, step);
      if (is_relocated) {
        co_await context_.access->upgrade_row_lock(shard_id, relation_.id, key);
        context_.access->delete_relocated_row(shard_id, relation_.id, key);
        co_await index_writer_.delete_entries(shard_id);
        continue;
      }
      if (!updater_.update_row(shard_id, key, row))
        co_await updater_.change_key(shard_id, key, row);
      if (index_writer_.has_indexes()) co_await index_writer_.update_entries(shard_id, row);
      if (reports_key_changes_)
        co_await index_writer_.report_key_changes(shard_id, row, /*is_update=*/true);
    }
    context_.affected_row_count += batch.get_row_count();
    if (node_.returning.empty()) batch.truncate_rows(0);
    if (old_rows_) {
      const auto results = std::make_unique<RowBatch>();
      co_await ComputationStep(context_, [&] { compute_results(batch, *results); });
      batch = std::move(*results);
    }
    co_return has_more;
  }

 private:
  void compute_results(const RowBatch& new_rows, RowBatch& results) {
    results.reset_rows(node_.returning.size());
    for (size_t index = 0; index < new_rows.get_row_count(); ++index) {
      const std::span<Value> result = results.append_row();
      evaluate_expressions(node_.returning, new_rows.get_row(index), context_, result);
      const std::span<const Value> old_row = old_rows_->get_row(index);
      // The row identity follows the table's columns.
      std::ranges::copy(old_row.first(old_row.size() - 2), result.begin());
    }
  }

  const UpdateNode& node_;
  const RelationDescriptor& relation_;
  // For UpdateNode::returns_old_row, with which this operator evaluates RETURNING itself.
  std::unique_ptr<RowBatch> old_rows_;
  OperatorPtr input_;
  ExecutionContext& context_;
  RowUpdater updater_;
  IndexWriter index_writer_;
  const bool reports_key_changes_;
};

class DeleteOperator final : public Operator {
 public:
  DeleteOperator(const DeleteNode& node, const RelationDescriptor& relation, OperatorPtr input,
                 ExecutionContext& context)
      : node_(node),
        relation_(relation),
        input_(std::move(input)),
        context_(context),
        index_writer_(relation, node.indexes, context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      context_.access->write_row(get_scanned_shard(row), relation_.id, get_scanned_key(row),
                                 std::nullopt);
      encode_reference_changes(relation_, row, {}, context_.encoded_reference_changes);
      if (!index_writer_.has_indexes()) continue;
      co_await ComputationStep(context_,
                               [&] { index_writer_.record_old_row(get_scanned_key(row), row); });
      co_await index_writer_.delete_entries(get_scanned_shard(row));
    }
    context_.affected_row_count += batch.get_row_count();
    if (node_.returning.empty()) batch.truncate_rows(0);
    co_return has_more;
  }

 private:
  const DeleteNode& node_;
  const RelationDescriptor& relation_;
  OperatorPtr input_;
  ExecutionContext& context_;
  IndexWriter index_writer_;
};

}  // namespace

OperatorPtr create_insert_operator(const InsertNode& node, ExecutionContext& context) {
  return std::make_unique<InsertOperator>(node, context);
}

OperatorPtr create_update_operator(const UpdateNode& node, const RelationDescriptor& relation,
                                   OperatorPtr input, ExecutionContext& context) {
  return std::make_unique<UpdateOperator>(node, relation, std::move(input), context);
}

OperatorPtr create_delete_operator(const DeleteNode& node, const RelationDescriptor& relation,
                                   OperatorPtr input, ExecutionContext& context) {
  return std::make_unique<DeleteOperator>(node, relation, std::move(input), context);
}

}  // namespace tessera
