#include "sql/executor/index/replay_operator.h"

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/index_writer.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Writes rows that have satisfied all constraints in another cluster, so it checks none.
class ReplayOperator final : public Operator {
 public:
  ReplayOperator(const IndexTaskNode& node, const RelationDescriptor& table,
                 ExecutionContext& context)
      : node_(node),
        table_(table),
        context_(context),
        access_(*context.access),
        writer_(table, node.indexes, context),
        has_unique_index_(std::ranges::any_of(
            node.indexes,
            [](const BoundIndex& index) { return index.descriptor.has_unique_entries(); })),
        old_row_(table.columns.size()),
        new_row_(table.columns.size()) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(0);
    co_await context_.yield_if_needed();
    const size_t earlier_change_size = context_.global_entry_changes.size();
    for (size_t count = 0; count < max_row_count && has_input(); ++count) {
      const Value key = decode_value(input_);
      const Value value = decode_value(input_);
      co_await replay_row(key.get_string(), value);
    }
    remove_key_checks(earlier_change_size);
    co_return has_input();
  }

 private:
  bool has_input() {
    while (input_.empty() && next_shard_index_ < context_.inputs.size()) {
      shard_id_ = access_.get_shards()[next_shard_index_];
      std::string_view encoded_input = context_.inputs[next_shard_index_++];
      shard_input_ = decode_value(encoded_input);
      input_ = shard_input_.get_string();
    }
    return !input_.empty();
  }

  Task<> replay_row(std::string_view key, const Value& value) {
    const bool is_insertion = node_.kind == IndexTaskNode::Kind::kReplayInsertions;
    const std::optional<std::string> old_value =
        co_await access_.lock_newest_row(shard_id_, table_.id, key);
    if (old_value ? is_insertion : value.is_null() || (has_unique_index_ && !is_insertion))
      co_return;
    if (writer_.has_indexes() && !value.is_null())
      decode_all_columns(value.get_string(), new_row_, table_.missing_values);
    if (!old_value) {
      co_await access_.insert_absent_row(shard_id_, table_.id, key,
                                         std::string(value.get_string()));
      if (writer_.has_indexes()) co_await writer_.insert_entries(shard_id_, key, new_row_);
      co_return;
    }
    bool is_deleted = value.is_null();
    if (writer_.has_indexes()) {
      decode_all_columns(*old_value, old_row_, table_.missing_values);
      const auto compare_rows = [&] {
        writer_.record_old_row(key, old_row_);
        is_deleted = is_deleted || changes_unique_key(key);
      };
      co_await ComputationStep(context_, compare_rows, has_expressions_);
      // update_entries would route a row of a removed partition to another one.
      if (is_deleted || (table_.partitioning &&
                         table_.partitioning.find_leaf(decode_storage_number(key)) == nullptr)) {
        co_await writer_.delete_entries(shard_id_);
        is_deleted |= has_unique_index_;
        if (!is_deleted) co_await writer_.insert_entries(shard_id_, key, new_row_);
      } else {
        co_await writer_.update_entries(shard_id_, new_row_);
      }
    }
    if (is_deleted) co_await access_.upgrade_row_lock(shard_id_, table_.id, key);
    access_.write_row(shard_id_, table_.id, key,
                      is_deleted ? std::nullopt : std::optional<std::string>(value.get_string()));
  }

  bool changes_unique_key(std::string_view key) {
    return std::ranges::any_of(node_.indexes, [&](const BoundIndex& index) {
      if (!index.descriptor.has_unique_entries()) return false;
      old_entry_.assign_row(index, old_row_, key, context_);
      new_entry_.assign_row(index, new_row_, key, context_);
      return old_entry_.get_local_key() != new_entry_.get_local_key();
    });
  }

  // Removes the checks of deferrable and exclusion constraints that follow `offset`.
  void remove_key_checks(size_t offset) {
    using Kind = GlobalEntryOperation::Kind;
    std::string& changes = context_.global_entry_changes;
    const std::string added_changes = changes.substr(offset);
    changes.resize(offset);
    for (std::string_view input = added_changes; !input.empty();) {
      const auto operation = GlobalEntryOperation::split_operation(input);
      if (operation.kind == Kind::kDelete || operation.kind == Kind::kInsert)
        changes += operation.bytes;
    }
  }

  const IndexTaskNode& node_;
  const RelationDescriptor& table_;
  ExecutionContext& context_;
  ShardAccess& access_;
  IndexWriter writer_;
  const bool has_unique_index_;
  const bool has_expressions_ = std::ranges::any_of(node_.indexes, [](const BoundIndex& index) {
    return index.predicate || index.descriptor.is_inverted || has_operations(index.keys);
  });
  size_t next_shard_index_ = 0;
  ShardId shard_id_ = 0;
  Value shard_input_;
  // The rest of `shard_input_`.
  std::string_view input_;
  Row old_row_;
  Row new_row_;
  IndexEntry old_entry_;
  IndexEntry new_entry_;
};

}  // namespace

OperatorPtr create_replay_operator(const IndexTaskNode& node, const RelationDescriptor& table,
                                   ExecutionContext& context) {
  return std::make_unique<ReplayOperator>(node, table, context);
}

}  // namespace tessera
