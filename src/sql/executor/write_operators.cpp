// Operators that modify stored rows.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "sql/executor/constraints.h"
#include "sql/executor/operator.h"
#include "sql/executor/restrictions.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

class InsertOperator final : public Operator {
 public:
  InsertOperator(const InsertNode& node, ExecutionContext& context)
      : node_(node), relation_(*node.relation), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (next_shard_index_ > 0) co_await context_.yield_if_needed();
    ShardAccess& access = *context_.access;
    batch.reset_rows(relation_.columns.size() + 1);
    for (size_t row_count = 0; row_count < max_row_count && has_input_row(); ++row_count) {
      Value ordinal = decode_value(input_);
      const std::string_view row_start = input_;
      decode_next_row(input_, row_);
      // The coordinator's encoding of the row is also the stored one.
      std::string stored_row(row_start.substr(0, row_start.size() - input_.size()));
      try {
        check_row_constraints(relation_, node_.check_constraints, row_, context_);
        if (relation_.primary_key.empty()) {
          key_ = access.generate_row_key(shard_id_);
        } else {
          encode_primary_key(relation_, row_, key_);
        }
        check_row_size(key_.size() + stored_row.size());
        if (!co_await access.insert_row(shard_id_, relation_.id, key_, std::move(stored_row))) {
          throw make_duplicate_key_error(relation_, row_, context_.functions);
        }
      } catch (SqlError& error) {
        attach_input_row_index(error, ordinal.get_integer());
        throw;
      }
      ++context_.affected_row_count;
      if (!node_.returning.empty()) {
        *std::ranges::move(row_, batch.append_row().begin()).out = std::move(ordinal);
      }
    }
    co_return has_input_row();
  }

 private:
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
  size_t next_shard_index_ = 0;
  ShardId shard_id_ = 0;
  std::string_view input_;
  Row row_;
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
        assigns_primary_key_(std::ranges::any_of(node.assignments, [&](const Assignment& target) {
          return std::ranges::count(relation.primary_key, target.column_index) > 0;
        })) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    ShardAccess& access = *context_.access;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const ShardId shard_id = get_scanned_shard(batch.get_row(index));
      const std::string_view old_key = get_scanned_key(batch.get_row(index));
      const std::span<Value> row = batch.get_row(index).first(relation_.columns.size());
      apply_assignments(row);
      check_row_constraints(relation_, node_.check_constraints, row, context_);
      check_row_shard(row, shard_id);
      std::string stored_row;
      stored_row.reserve(get_row_memory_size(row));
      encode_row(row, stored_row);
      if (assigns_primary_key_) encode_primary_key(relation_, row, new_key_);
      const std::string_view key = assigns_primary_key_ ? new_key_ : old_key;
      check_row_size(key.size() + stored_row.size());
      if (key == old_key) {
        access.write_row(shard_id, relation_.id, key, std::move(stored_row));
        continue;
      }
      if (!co_await access.move_row(shard_id, relation_.id, old_key, key, std::move(stored_row))) {
        throw make_duplicate_key_error(relation_, row, context_.functions);
      }
    }
    context_.affected_row_count += batch.get_row_count();
    if (node_.returning.empty()) batch.truncate_rows(0);
    co_return has_more;
  }

 private:
  // Every assignment sees the old row.
  void apply_assignments(std::span<Value> row) {
    absl::InlinedVector<Value, 8> values;
    for (const Assignment& assignment : node_.assignments) {
      values.push_back(evaluate_expression(*assignment.value, row, context_));
    }
    for (size_t index = 0; index < values.size(); ++index) {
      row[node_.assignments[index].column_index] = std::move(values[index]);
    }
  }

  void check_row_shard(std::span<const Value> row, ShardId shard_id) const {
    if (!relation_.is_hash_distributed() ||
        get_row_shard(relation_, row, context_.shard_count) == shard_id) {
      return;
    }
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(changing the distribution column "{}" of relation "{}" is not supported)",
                   relation_.columns[relation_.placement.distribution_column].name, relation_.name)
        .with_detail("The new value belongs to another shard.")
        .with_hint("Delete the row and insert it again in one transaction.");
  }

  const UpdateNode& node_;
  const RelationDescriptor& relation_;
  OperatorPtr input_;
  ExecutionContext& context_;
  bool assigns_primary_key_;
  std::string new_key_;
};

class DeleteOperator final : public Operator {
 public:
  DeleteOperator(const DeleteNode& node, const RelationDescriptor& relation, OperatorPtr input,
                 ExecutionContext& context)
      : node_(node), relation_(relation), input_(std::move(input)), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      context_.access->write_row(get_scanned_shard(row), relation_.id, get_scanned_key(row),
                                 std::nullopt);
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
