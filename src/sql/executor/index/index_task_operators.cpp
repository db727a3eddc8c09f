// Worker operators that build and check indexes.

#include <xxhash.h>

#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/index_writer.h"
#include "sql/executor/index/inverted_tasks.h"
#include "sql/executor/index/replay_operator.h"
#include "sql/executor/operator.h"
#include "sql/executor/restrictions.h"

namespace tessera {
namespace {

using TaskKind = IndexTaskNode::Kind;

// Bounds the time for which a request of a backfill keeps its rows locked.
constexpr size_t kMaxLockedRowCount = 4096;
// Bounds the size of a log entry.
constexpr size_t kMaxUnlockedByteCount = size_t{512} << 10;

class BuildOperator final : public Operator {
 public:
  BuildOperator(const IndexTaskNode& node, const ScanNode& scan, OperatorPtr input,
                ExecutionContext& context)
      : input_(std::move(input)),
        context_(context),
        writer_(*scan.relation, node.indexes, context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      co_await writer_.insert_entries(get_scanned_shard(row), get_scanned_key(row), row);
    }
    context_.affected_row_count += batch.get_row_count();
    batch.truncate_rows(0);
    co_return has_more;
  }

 private:
  OperatorPtr input_;
  ExecutionContext& context_;
  IndexWriter writer_;
};

class BackfillOperator final : public Operator {
 public:
  BackfillOperator(const IndexTaskNode& node, const ScanNode& scan, OperatorPtr input,
                   ExecutionContext& context)
      : scan_(scan),
        index_(node.indexes.at(0)),
        wait_policy_(node.kind == TaskKind::kBackfill ? LockWaitPolicy::kNoWait
                                                      : LockWaitPolicy::kWait),
        input_(std::move(input)),
        context_(context),
        writer_(*scan.relation, node.indexes, context) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) override {
    context_.access->mark_locks_internal();
    const bool has_more = co_await input_->read_batch(rows_, kBatchRowCount);
    batch.reset_rows(2);
    for (size_t start = 0, end = 0; start < rows_.get_row_count(); start = end) {
      const ShardId shard_id = get_scanned_shard(rows_.get_row(start));
      while (end < rows_.get_row_count() && get_scanned_shard(rows_.get_row(end)) == shard_id)
        ++end;
      if (shard_id_ != shard_id) {
        finish_shard(batch);
        shard_id_ = shard_id;
      }
      if (!is_blocked_) co_await backfill_rows(shard_id, start, end);
    }
    if (has_more) co_return true;
    finish_shard(batch);
    co_await context_.access->finish_backfill();
    co_return false;
  }

 private:
  // Processes `rows_` from `start` up to `end`, or up to the first row that it cannot lock.
  Task<> backfill_rows(ShardId shard_id, size_t start, size_t end) {
    const std::string last_key(get_scanned_key(rows_.get_row(end - 1)));
    const std::vector<size_t> remaining_positions =
        co_await write_unlocked_entries(shard_id, start, end);
    for (const size_t position : remaining_positions) {
      resume_key_ = get_scanned_key(rows_.get_row(position));
      is_blocked_ =
          ++locked_row_count_ > kMaxLockedRowCount / context_.access->get_shards().size() ||
          !co_await backfill_row(rows_.get_row(position));
      if (!is_blocked_) continue;
      context_.affected_row_count += position - start;
      co_return;
    }
    resume_key_ = last_key + '\0';
    context_.affected_row_count += end - start;
  }

  // Returns the ascending positions of the rows that need a lock.
  Task<std::vector<size_t>> write_unlocked_entries(ShardId shard_id, size_t start, size_t end) {
    std::vector<size_t> locked_positions;
    std::vector<size_t> entry_positions;
    entries_.clear_rows();
    const auto compute_entries = [&] {
      for (size_t position = start; position < end; ++position) {
        const std::span<const Value> row = rows_.get_row(position);
        if (index_.needs_backfill_locks() || !try_assign_entry(row)) {
          locked_positions.push_back(position);
        } else if (entry_.is_present()) {
          entries_.append_row(entry_.get_local_key(), get_scanned_key(row));
          entry_positions.push_back(position);
        }
      }
    };
    co_await ComputationStep(context_, compute_entries,
                             index_.predicate || has_operations(index_.keys));
    if (entry_positions.empty()) co_return locked_positions;
    const std::vector<size_t> omitted_entries =
        co_await context_.access->backfill_entries(shard_id, index_.descriptor.id, entries_);
    for (const size_t number : omitted_entries) locked_positions.push_back(entry_positions[number]);
    std::ranges::sort(locked_positions);
    co_return locked_positions;
  }

  // Returns false if `entries_` is full, or after an error, which counts only if the row's newest
  // version causes it too.
  bool try_assign_entry(std::span<const Value> row) {
    if (entries_.get_byte_count() > kMaxUnlockedByteCount) return false;
    try {
      entry_.assign_row(index_, row, get_scanned_key(row), context_);
      return true;
    } catch (const SqlError&) {
      return false;
    }
  }

  // Returns false if another transaction has locked `row`.
  Task<bool> backfill_row(std::span<Value> row) {
    const OperatorPtr lock = create_lock_operator(scan_, {.policy = {kShareLock, wait_policy_}},
                                                  create_single_row_operator(row), context_);
    try {
      co_await lock->read_batch(locked_rows_, 1);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kLockNotAvailable) throw;
      co_return false;
    }
    if (locked_rows_.get_row_count() == 0) co_return true;
    const std::span<const Value> newest = locked_rows_.get_row(0);
    co_await writer_.insert_entries(get_scanned_shard(newest), get_scanned_key(newest), newest);
    co_return true;
  }

  void finish_shard(RowBatch& batch) {
    if (!shard_id_) return;
    const std::span<Value> output = batch.append_row();
    output[0] = Value::from_integer(*shard_id_);
    output[1] = Value::from_string(resume_key_);
    is_blocked_ = false;
    locked_row_count_ = 0;
  }

  const ScanNode& scan_;
  const BoundIndex& index_;
  LockWaitPolicy wait_policy_;
  OperatorPtr input_;
  ExecutionContext& context_;
  IndexWriter writer_;
  RowBatch rows_;
  RowBatch locked_rows_;
  IndexEntry entry_;
  RowBuffer entries_;
  std::optional<ShardId> shard_id_;
  std::string resume_key_;
  size_t locked_row_count_ = 0;
  bool is_blocked_ = false;
};

// Comparing checksums needs one sequential pass, and no request between shards.
class CheckOperator final : public Operator {
 public:
  CheckOperator(const IndexTaskNode& node, const ScanNode& scan, OperatorPtr input,
                ExecutionContext& context)
      : indexes_(node.indexes),
        table_(*scan.relation),
        input_(std::move(input)),
        context_(context),
        totals_(node.indexes.size()) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) override {
    co_await context_.access->fix_snapshot(context_.access->get_shards().front(), table_.id);
    for (bool has_more = true; has_more;) {
      has_more = co_await input_->read_batch(batch, kBatchRowCount);
      co_await ComputationStep(context_, [&] {
        for (size_t index = 0; index < batch.get_row_count(); ++index)
          add_row(batch.get_row(index));
      });
    }
    batch.reset_rows(4);
    for (size_t number = 0; number < indexes_.size(); ++number) {
      Totals& totals = totals_[number];
      for (const ShardId shard_id : context_.access->get_shards()) {
        co_await add_stored_entries(indexes_[number], shard_id, totals);
      }
      const std::span<Value> output = batch.append_row();
      output[0] = Value::from_integer(static_cast<int64_t>(number));
      output[1] = Value::from_integer(totals.expected_count);
      output[2] = Value::from_integer(totals.stored_count);
      output[3] = Value::from_integer(static_cast<int64_t>(totals.checksum));
    }
    co_return false;
  }

 private:
  struct Totals {
    int64_t expected_count = 0;
    int64_t stored_count = 0;
    uint64_t checksum = 0;
  };

  static uint64_t hash_entry(ShardId shard_id, std::string_view key, std::string_view value) {
    return XXH3_64bits_withSeed(value.data(), value.size(),
                                XXH3_64bits_withSeed(key.data(), key.size(), shard_id));
  }

  void add_row(std::span<const Value> row) {
    const ShardId shard_id = get_scanned_shard(row);
    if (const ShardId expected_id = get_row_shard(table_, row, context_.shard_count);
        shard_id != expected_id) {
      throw SqlError(SqlState::kDataCorrupted,
                     R"(shard {} has a row of table "{}" that belongs on shard {})", shard_id,
                     table_.name, expected_id);
    }
    for (size_t number = 0; number < indexes_.size(); ++number) {
      const BoundIndex& index = indexes_[number];
      Totals& totals = totals_[number];
      entry_.assign_row(index, row, get_scanned_key(row), context_);
      if (entry_.is_present() && !index.is_primary_key()) {
        ++totals.expected_count;
        totals.checksum ^= hash_entry(shard_id, entry_.get_local_key(), get_scanned_key(row));
      }
      if (entry_.has_global_entry(index)) {
        ++totals.expected_count;
        totals.checksum ^= hash_entry(entry_.get_global_shard(context_.shard_count),
                                      entry_.make_global_key(shard_id), encode_row_shard(shard_id));
      }
    }
  }

  Task<> add_stored_entries(const BoundIndex& index, ShardId shard_id, Totals& totals) {
    const auto cursor = context_.access->open_cursor(shard_id, index.descriptor.id, {KeyRange{}});
    for (bool has_more = true; has_more;) {
      has_more = co_await cursor->read_rows(kBatchRowCount, entries_);
      for (size_t row = 0; row < entries_.get_row_count(); ++row) {
        ++totals.stored_count;
        totals.checksum ^= hash_entry(shard_id, entries_.get_key(row), entries_.get_value(row));
      }
      co_await context_.yield_if_needed();
    }
  }

  const IndexList& indexes_;
  const RelationDescriptor& table_;
  OperatorPtr input_;
  ExecutionContext& context_;
  // Parallel to `indexes_`.
  std::vector<Totals> totals_;
  IndexEntry entry_;
  RowBuffer entries_;
};

}  // namespace

OperatorPtr create_index_task_operator(const IndexTaskNode& node, const ScanNode& scan,
                                       OperatorPtr input, ExecutionContext& context) {
  if (node.is_replay()) return create_replay_operator(node, *scan.relation, context);
  if (node.indexes.size() == 1 && node.indexes[0].descriptor.is_inverted)
    return create_inverted_task_operator(node, scan, std::move(input), context);
  if (node.kind == TaskKind::kBuild) {
    return std::make_unique<BuildOperator>(node, scan, std::move(input), context);
  }
  if (node.kind == TaskKind::kCheck) {
    return std::make_unique<CheckOperator>(node, scan, std::move(input), context);
  }
  return std::make_unique<BackfillOperator>(node, scan, std::move(input), context);
}

}  // namespace tessera
