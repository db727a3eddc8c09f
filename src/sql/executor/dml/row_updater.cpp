#include "sql/executor/dml/row_updater.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "sql/executor/dml/constraints.h"
#include "sql/executor/restrictions.h"
#include "types/row_codec.h"

namespace tessera {

bool assigns_key_column(const RelationDescriptor& relation,
                        std::span<const Assignment> assignments) {
  return std::ranges::any_of(assignments, [&](const Assignment& target) {
    return is_locked_key_column(relation, target.column_index);
  });
}

bool predict_key_change(const RelationDescriptor& relation, std::span<const Assignment> assignments,
                        std::span<const Value> row, ExecutionContext& context) {
  const auto is_generated_key = [&](uint32_t index) {
    return relation.columns[index].is_generated && is_locked_key_column(relation, index);
  };
  const bool has_generated_key =
      std::ranges::any_of(assignments, is_generated_key, &Assignment::column_index);
  Row new_row(row.data(), row.data() + relation.columns.size());
  try {
    for (const auto& [index, value] : assignments) {
      if (!relation.columns[index].is_generated &&
          (has_generated_key || is_locked_key_column(relation, index)))
        new_row[index] = evaluate_expression(*value, row, context);
    }
    for (const auto& [index, value] : assignments) {
      if (is_generated_key(index)) new_row[index] = evaluate_expression(*value, new_row, context);
    }
  } catch (const SqlError&) {
    return false;
  }
  return has_changed_key(relation, row, new_row);
}

bool assigns_only_constants(std::span<const Assignment> assignments) {
  return std::ranges::all_of(assignments, [](const Assignment& target) {
    return target.value->kind == ExpressionKind::kConstant ||
           target.value->kind == ExpressionKind::kParameter;
  });
}

void check_assigned_constants(const RelationDescriptor& relation, const UpdateNode& update,
                              std::span<const Value> row, ExecutionContext& context) {
  Row new_row(row.data(), row.data() + relation.columns.size());
  bool is_violated = false;
  for (const auto& [index, value] : update.assignments) {
    new_row[index] = evaluate_expression(*value, row, context);
    is_violated |= new_row[index].is_null() && relation.columns[index].is_not_null;
  }
  for (const ExpressionPtr& check : update.check_constraints) {
    if (is_violated || check->volatility != Volatility::kImmutable) break;
    bool has_old_value = false;
    visit_expression(*check, [&](const Expression& node) {
      has_old_value |=
          node.kind == ExpressionKind::kColumn &&
          std::ranges::count(update.assignments, node.index, &Assignment::column_index) == 0;
    });
    if (has_old_value) continue;
    const Value result = evaluate_expression(*check, new_row, context);
    is_violated = !result.is_null() && !result.get_bool();
  }
  if (is_violated) check_row_constraints(relation, update.check_constraints, new_row, context);
}

RowUpdater::RowUpdater(const RelationDescriptor& relation, std::span<const Assignment> assignments,
                       const ExpressionList& check_constraints, ExecutionContext& context)
    : relation_(relation),
      assignments_(assignments),
      check_constraints_(check_constraints),
      context_(context),
      assigns_primary_key_(std::ranges::any_of(
          assignments,
          [&](const Assignment& target) {
            return std::ranges::count(relation.primary_key, target.column_index) > 0 ||
                   relation.partitioning.is_key_column(target.column_index);
          })),
      compares_rows_(std::ranges::any_of(assignments, [&](const Assignment& target) {
        return is_locked_key_column(relation, target.column_index) ||
               is_reference_column(relation, target.column_index);
      })) {}

void RowUpdater::compute_row(std::span<Value> row) {
  assign_values(row);
  check_row(row);
}

void RowUpdater::assign_values(std::span<Value> row) {
  if (compares_rows_) old_row_.assign(row.data(), row.data() + relation_.columns.size());
  apply_assignments(row);
  for (const auto& [index, value] : assignments_) {
    if (relation_.columns[index].is_generated)
      row[index] = evaluate_expression(*value, row, context_);
  }
}

void RowUpdater::check_row(std::span<const Value> row) {
  check_row_constraints(relation_, check_constraints_, row.first(relation_.columns.size()),
                        context_);
}

bool RowUpdater::update_row(ShardId shard_id, std::string_view key, std::span<Value> row) {
  row = row.first(relation_.columns.size());
  if (compares_rows_) {
    encode_reference_changes(relation_, old_row_, row, context_.encoded_reference_changes);
    if (has_changed_key(relation_, old_row_, row)) return false;
  }
  return write_row(shard_id, key, row);
}

bool RowUpdater::write_row(ShardId shard_id, std::string_view key, std::span<const Value> row) {
  if (relation_.is_hash_distributed() &&
      get_row_shard(relation_, row, context_.shard_count) != shard_id) {
    context_.access->delete_relocated_row(shard_id, relation_.id, key);
    return true;
  }
  stored_row_.clear();
  stored_row_.reserve(get_row_memory_size(row));
  encode_row(row, stored_row_);
  if (assigns_primary_key_) encode_updated_key(relation_, row, key, new_key_);
  const std::string_view new_key = assigns_primary_key_ ? new_key_ : key;
  check_row_size(count_key_bytes(new_key, !relation_.primary_key.empty()) + stored_row_.size());
  if (new_key != key) return false;
  context_.access->write_row(shard_id, relation_.id, key, std::move(stored_row_));
  return true;
}

Task<> RowUpdater::change_key(ShardId shard_id, std::string_view key, std::span<const Value> row) {
  row = row.first(relation_.columns.size());
  co_await context_.access->upgrade_row_lock(shard_id, relation_.id, key);
  if (write_row(shard_id, key, row)) co_return;
  if (!co_await context_.access->move_row(shard_id, relation_.id, key, new_key_,
                                          std::move(stored_row_))) {
    throw make_duplicate_key_error(relation_, row, context_.functions);
  }
}

// Every assignment sees the old row. Generated columns become NULL.
void RowUpdater::apply_assignments(std::span<Value> row) {
  absl::InlinedVector<Value, 8> values;
  for (const Assignment& assignment : assignments_) {
    const bool is_generated = relation_.columns[assignment.column_index].is_generated;
    values.push_back(is_generated ? Value()
                                  : evaluate_expression(*assignment.value, row, context_));
  }
  for (size_t index = 0; index < values.size(); ++index) {
    row[assignments_[index].column_index] = std::move(values[index]);
  }
}

}  // namespace tessera
