// The worker operator that reads and writes the global entries of an index.

#include <absl/container/btree_set.h>

#include <utility>

#include "sql/executor/dml/row_errors.h"
#include "sql/executor/index/exclusion_entries.h"
#include "sql/executor/index/index_entries.h"
#include "sql/executor/operator.h"
#include "types/key_codec.h"

namespace tessera {
namespace {

using Kind = GlobalEntryOperation::Kind;

class GlobalEntriesOperator final : public Operator {
 public:
  GlobalEntriesOperator(const GlobalEntriesNode& node, ExecutionContext& context)
      : node_(node),
        index_id_(node.index.descriptor.id),
        context_(context),
        access_(*context.access) {}

  // A batch can exceed `max_row_count` by the shards of one lookup.
  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (next_shard_index_ > 0) co_await context_.yield_if_needed();
    batch.reset_rows(2);
    for (size_t count = 0;
         count < max_row_count && batch.get_row_count() < max_row_count && has_input(); ++count) {
      const auto operation = GlobalEntryOperation::decode_operation(input_);
      if (first_error_.has_error() &&
          (operation.ordinal < 0 || first_error_.precedes_row(operation.ordinal)))
        continue;
      co_await (node_.takes_locks ? change_entry(operation, batch) : look_up_key(operation, batch));
    }
    if (has_input()) co_return true;
    first_error_.throw_if_failed();
    co_return false;
  }

 private:
  bool has_input() {
    while (input_.empty() && next_shard_index_ < context_.inputs.size()) {
      input_ = context_.inputs[next_shard_index_++];
    }
    return !input_.empty();
  }

  static void append_result(int64_t ordinal, ShardId row_shard, RowBatch& batch) {
    const std::span<Value> row = batch.append_row();
    row[0] = Value::from_integer(ordinal);
    row[1] = Value::from_integer(row_shard);
  }

  // For a kVerify `operation` that has failed.
  void report_violation(const GlobalEntryOperation& operation, RowBatch& batch) const {
    if (operation.ordinal < 0) throw make_violation_error(operation);
    append_result(operation.ordinal, operation.entry_shard, batch);
  }

  Task<> look_up_key(const GlobalEntryOperation& operation, RowBatch& batch) {
    if (node_.index.descriptor.is_exclusion && operation.kind == Kind::kLookUp) {
      if (co_await has_conflicting_entry(access_, node_.index.descriptor, operation))
        append_result(operation.ordinal, operation.entry_shard, batch);
      co_return;
    }
    if (node_.index.descriptor.find_overlap_key()) {
      if (co_await has_overlapping_entries(access_, node_.index.descriptor, operation))
        report_violation(operation, batch);
      co_return;
    }
    const bool is_unique = node_.index.descriptor.has_unique_entries();
    const auto cursor = access_.open_cursor(
        operation.entry_shard, index_id_,
        {{operation.key, is_unique ? "" : get_prefix_successor(operation.key), is_unique}});
    absl::btree_set<ShardId> row_shards;
    size_t entry_count = 0;
    for (bool has_more = true; has_more;) {
      has_more = co_await cursor->read_rows(kBatchRowCount, entries_);
      if (operation.kind == Kind::kVerify) {
        entry_count += entries_.get_row_count();
        if (entry_count <= 1) continue;
        co_return report_violation(operation, batch);
      }
      for (size_t index = 0; index < entries_.get_row_count(); ++index) {
        row_shards.insert(decode_row_shard(entries_.get_value(index)));
      }
      if (has_more) co_await context_.yield_if_needed();
    }
    for (const ShardId row_shard : row_shards) append_result(operation.ordinal, row_shard, batch);
  }

  Task<> change_entry(const GlobalEntryOperation& operation, RowBatch& batch) {
    const ShardId shard_id = operation.entry_shard;
    const std::string& key = operation.key;
    if (operation.kind == Kind::kDelete) {
      co_await access_.overwrite_row(shard_id, index_id_, key, std::nullopt);
    } else if (operation.kind == Kind::kLockValues) {
      co_await access_.lock_newest_row(shard_id, index_id_, key);
    } else if (operation.kind == Kind::kRelease) {
      access_.release_unused_lock(shard_id, index_id_, key);
    } else if (operation.kind == Kind::kProbe) {
      if (const auto found = co_await access_.find_conflicting_row(shard_id, index_id_, key,
                                                                   /*locks_existing_row=*/false)) {
        append_result(operation.ordinal, decode_row_shard(found->value), batch);
      }
    } else if (operation.kind == Kind::kAwaitOwner) {
      // A primary key has no local entries: its values are the row's key.
      const bool is_primary_key = node_.index.is_primary_key();
      std::string row_key;
      if (is_primary_key) {
        for (const Value& value : operation.values) append_key_value(value, row_key);
      }
      co_await access_.wait_for_entry_owner(shard_id,
                                            is_primary_key ? node_.relation->id : index_id_,
                                            is_primary_key ? row_key : key);
    } else if (!node_.index.descriptor.has_unique_entries()) {
      co_await access_.overwrite_row(shard_id, index_id_, key,
                                     encode_row_shard(operation.row_shard));
    } else if (!co_await access_.insert_row(shard_id, index_id_, key,
                                            encode_row_shard(operation.row_shard))) {
      if (operation.kind == Kind::kTryInsert) co_return co_await report_conflict(operation, batch);
      first_error_.record_error(make_violation_error(operation));
    }
  }

  Task<> report_conflict(const GlobalEntryOperation& operation, RowBatch& batch) {
    const std::optional<std::string> entry =
        co_await access_.lock_newest_row(operation.entry_shard, index_id_, operation.key);
    access_.release_unused_lock(operation.entry_shard, index_id_, operation.key);
    std::string encoded_operation;
    operation.encode_operation(encoded_operation);
    const std::span<Value> row = batch.append_row();
    row[0] = Value::from_string(encoded_operation);
    // insert_row can fail without the lock, so the entry can be gone. Any shard will then do.
    row[1] = Value::from_integer(entry ? decode_row_shard(*entry) : operation.row_shard);
  }

  [[nodiscard]] SqlError make_violation_error(const GlobalEntryOperation& operation) const {
    SqlError error = make_unique_violation_error(*node_.relation, node_.index, operation.values,
                                                 context_.functions);
    if (operation.ordinal >= 0) error.row_ordinal = operation.ordinal;
    return error;
  }

  const GlobalEntriesNode& node_;
  RelationId index_id_;
  ExecutionContext& context_;
  ShardAccess& access_;
  size_t next_shard_index_ = 0;
  std::string_view input_;
  RowBuffer entries_;
  FirstRowError first_error_;
};

}  // namespace

OperatorPtr create_global_entries_operator(const GlobalEntriesNode& node,
                                           ExecutionContext& context) {
  return std::make_unique<GlobalEntriesOperator>(node, context);
}

}  // namespace tessera
