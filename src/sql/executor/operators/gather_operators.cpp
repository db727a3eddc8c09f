// Coordinator operators that read rows from shards.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <limits>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/lock_attempts.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/batch_sizer.h"
#include "sql/executor/operators/buffered_input.h"
#include "sql/executor/operators/row_locking_operator.h"
#include "sql/executor/ordered_locks.h"
#include "sql/executor/shard_requests.h"
#include "sql/plan/plan_traversal.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

std::vector<ShardInput> list_shard_inputs(absl::btree_map<ShardId, std::string> data_by_shard) {
  std::vector<ShardInput> inputs;
  inputs.reserve(data_by_shard.size());
  for (auto& [shard_id, data] : data_by_shard) inputs.push_back({shard_id, std::move(data)});
  return inputs;
}

class GatherOperator final : public Operator {
 public:
  GatherOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        context_(context),
        column_count_(count_output_columns(node)),
        queue_charge_(context) {}

  Task<> prefetch_rows() override {
    const Fragment& fragment = std::get<GatherNode>(node_.operation).fragment;
    ShardList shard_ids;
    co_await ComputationStep(context_,
                             [&] { shard_ids = select_shards(*find_scan(node_), context_); });
    // With several cursors, the statement has acquired its snapshot before this operator.
    if (shard_ids.size() > 1 && !context_.plan->has_several_cursors) {
      co_await acquire_statement_snapshot(context_);
    }
    const bool has_all_shards = shard_ids.size() == context_.shard_count && shard_ids.size() > 1;
    std::vector<ShardInput> shards;
    const std::optional<Fragment>& probe = std::get<GatherNode>(node_.operation).shard_probe;
    if (probe && has_all_shards && shard_ids.size() >= kMinProbedShardCount)
      shards = co_await probe_shards(*probe);
    if (shards.empty() && (fragment.takes_locks || !has_all_shards)) {
      shards.resize(shard_ids.size());
      for (size_t index = 0; index < shards.size(); ++index)
        shards[index].shard_id = shard_ids[index];
    }
    if (shards.size() > 1 && context_.dispatcher->requires_lock_order())
      co_await lock_scanned_rows_in_order(node_, shards, context_);
    stream_ = send_fragment(node_, fragment, std::move(shards), /*is_last_request=*/true, context_);
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const Fragment& fragment = std::get<GatherNode>(node_.operation).fragment;
    if (!stream_) co_await prefetch_rows();
    // A request that takes locks can have committed, and a cancellation would hide that.
    const bool is_sliced = !fragment.takes_locks && output_row_count_ >= kMinSlicedRowCount;
    if (is_sliced && batch_row_count_ > 0)
      batch_sizer_.finish_batch(context_.get_time(), batch_row_count_);
    batch.reset_rows(column_count_);
    while (!decoder_.has_rows()) {
      if (!co_await stream_->read_batch(decoder_.get_buffer())) co_return false;
      // Each open call sends its next batch ahead.
      if (!fragment.takes_locks) {
        queue_charge_.grow_to(stream_->count_open_calls() *
                              std::min(decoder_.get_buffer().size(), kBatchByteCount));
      }
      decoder_.start_batch(context_);
    }
    if (is_sliced) {
      co_await context_.yield_if_needed();
      batch_sizer_.start_batch(context_.get_time());
    }
    if (!fragment.takes_locks)
      max_row_count = std::min(max_row_count, batch_sizer_.get_row_limit());
    decoder_.decode_rows(batch, max_row_count);
    output_row_count_ += batch.get_row_count();
    if (is_sliced) batch_row_count_ = batch.get_row_count();
    co_return true;
  }

 private:
  // A smaller result is not timed. Smaller batches would cost a parent more round trips.
  static constexpr size_t kMinSlicedRowCount = 128;
  // With fewer, the round trip costs more than the needless participants.
  static constexpr size_t kMinProbedShardCount = 32;

  // Returns at least one shard, which takes the table's lock, or none if the probe has failed.
  Task<std::vector<ShardInput>> probe_shards(const Fragment& probe) {
    // The probe has no effect, so the next request can still commit by itself.
    const bool allows_whole_statement = context_.allows_whole_statement;
    const std::unique_ptr<ShardStream> stream =
        send_fragment(node_, probe, /*shards=*/{}, /*is_last_request=*/false, context_);
    RowBatch rows;
    rows.reset_rows(1);
    try {
      while (co_await stream->read_batch(decoder_.get_buffer())) {
        decoder_.start_batch(context_);
        decoder_.decode_rows(rows, std::numeric_limits<size_t>::max());
      }
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kLockNotAvailable &&
          error.cause != ErrorCause::kSpeculativeLock)
        throw;
      // A commit is in doubt. Only the locking request has the wait policy and lock_timeout.
      co_return std::vector<ShardInput>();
    }
    context_.allows_whole_statement = allows_whole_statement;
    std::vector<ShardInput> selected(std::max<size_t>(rows.get_row_count(), 1));
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      selected[index].shard_id = static_cast<ShardId>(rows.get_row(index)[0].get_integer());
    }
    // The first shard becomes the home shard.
    std::ranges::sort(selected, {}, &ShardInput::shard_id);
    co_return selected;
  }

  BatchSizer batch_sizer_{kMinSlicedRowCount};
  uint64_t output_row_count_ = 0;
  // Of the last batch that `batch_sizer_` has started.
  size_t batch_row_count_ = 0;
  const PlanNode& node_;
  ExecutionContext& context_;
  size_t column_count_;
  StatementCharge queue_charge_;
  std::unique_ptr<ShardStream> stream_;
  ResultDecoder decoder_;
};

// Applications order their locks with ORDER BY to avoid deadlocks, so requests are sent one at a
// time, each for consecutive input rows of one shard. SKIP LOCKED does not wait, so it locks all
// the rows that the parent requests at once.
class RoutedLockOperator final : public RowLockingOperator {
 public:
  RoutedLockOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : RowLockingOperator(node, context),
        node_(node),
        lock_(std::get<RoutedLockNode>(node.operation)),
        input_(std::move(input)),
        context_(context) {}

  Task<bool> lock_next_rows(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(count_output_columns(node_));
    // Other statements and function calls can precede a later request of the parent, and the locks
    // that the probes have found can be released by then. An earlier wait of the statement or of a
    // function can have been for the commit of such a holder.
    LockAttempts* attempts =
        lock_.probe_column && !std::exchange(has_started_, true) && !context_.can_have_waited
            ? context_.dispatcher->find_lock_attempts()
            : nullptr;
    if (attempts == nullptr) {
      if (!has_input_row()) co_await read_input(max_row_count);
      co_await lock_input_rows(batch, max_row_count, /*consumer=*/nullptr);
      co_return has_more_input_ || has_input_row();
    }
    LockAttempts::Consumer consumer(*attempts, lock_.relation->id);
    const size_t page_row_count = max_row_count + consumer.estimate_skipped_rows();
    size_t input_row_count = 0;
    while (batch.get_row_count() < max_row_count && (has_more_input_ || has_input_row())) {
      if (!has_input_row()) co_await read_input(std::min(page_row_count, kBatchRowCount));
      const size_t first_index = next_index_;
      co_await lock_input_rows(batch, max_row_count, &consumer);
      consumer.finish_attempts();
      input_row_count += next_index_ - first_index;
    }
    consumer.record_skipped_rows(input_row_count - batch.get_row_count());
    co_await consumer.wait_for_other_attempts();
    co_return has_more_input_ || has_input_row();
  }

 private:
  [[nodiscard]] bool has_input_row() const { return next_index_ < input_rows_.get_row_count(); }

  Task<> read_input(size_t max_row_count) {
    next_index_ = 0;
    has_more_input_ = co_await input_->read_batch(input_rows_, max_row_count);
  }

  // Sends at most one request, and extends `batch` up to `max_row_count`.
  Task<> lock_input_rows(RowBatch& batch, size_t max_row_count, LockAttempts::Consumer* consumer) {
    const size_t first_index = next_index_;
    std::vector<ShardInput> shards = take_keys(max_row_count - batch.get_row_count(), consumer);
    if (shards.empty()) co_return;
    const bool has_several_shards = shards.size() > 1;
    const std::unique_ptr<ShardStream> stream = send_fragment(
        node_, lock_.fragment, std::move(shards), /*is_last_request=*/false, context_);
    const size_t old_row_count = batch.get_row_count();
    try {
      while (co_await stream->read_batch(decoder_.get_buffer())) {
        decoder_.start_batch(context_);
        decoder_.decode_rows(batch, max_row_count);
      }
    } catch (const SqlError& error) {
      if (!try_defer_error(error)) throw;
    }
    if (has_several_shards) restore_input_order(first_index, old_row_count, batch);
  }

  [[nodiscard]] ShardId get_input_shard(size_t index) const {
    return static_cast<ShardId>(input_rows_.get_row(index)[lock_.shard_column].get_integer());
  }

  // Returns false if the next input row has had another transaction's lock during the statement.
  bool try_start_attempt(LockAttempts::Consumer& consumer) const {
    const std::span<const Value> row = input_rows_.get_row(next_index_);
    const RowProbe probe = row[lock_.probe_column.value_or(0)].get_integer();
    if (probe == kUnknownRowProbe) return true;
    return probe != kChangedRowProbe && probe != kLockedRowProbe &&
           consumer.try_start_attempt({lock_.relation->id, get_input_shard(next_index_),
                                       std::string(row[lock_.key_column].get_string()), probe,
                                       lock_.policy.mode});
  }

  std::vector<ShardInput> take_keys(size_t max_key_count, LockAttempts::Consumer* consumer) {
    const bool can_wait = lock_.policy.wait_policy != LockWaitPolicy::kSkipLocked;
    absl::btree_map<ShardId, std::string> data_by_shard;
    for (size_t key_count = 0; has_input_row() && key_count < max_key_count; ++next_index_) {
      const ShardId shard_id = get_input_shard(next_index_);
      if (can_wait && key_count > 0 && !data_by_shard.contains(shard_id)) break;
      if (consumer != nullptr && !try_start_attempt(*consumer)) continue;
      encode_value(input_rows_.get_row(next_index_)[lock_.key_column], data_by_shard[shard_id]);
      ++key_count;
    }
    return list_shard_inputs(std::move(data_by_shard));
  }

  // After `old_row_count` rows, `batch` has the results for the input rows from `first_index` on. A
  // row whose key has been updated concurrently comes last.
  void restore_input_order(size_t first_index, size_t old_row_count, RowBatch& batch) const {
    absl::flat_hash_map<std::pair<ShardId, std::string_view>, size_t> input_indexes;
    for (size_t index = first_index; index < next_index_; ++index) {
      const std::string_view key = input_rows_.get_row(index)[lock_.key_column].get_string();
      input_indexes.try_emplace({get_input_shard(index), key}, index);
    }
    // The input index and the index in `batch`.
    std::vector<std::pair<size_t, size_t>> order;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      const auto entry = input_indexes.find({get_scanned_shard(row), get_scanned_key(row)});
      order.emplace_back(entry == input_indexes.end() ? next_index_ : entry->second, index);
    }
    std::ranges::sort(std::span(order).subspan(old_row_count));
    RowBatch rows = std::exchange(batch, {});
    batch.reset_rows(rows.get_column_count());
    for (const auto& [input_index, index] : order) {
      std::ranges::move(rows.get_row(index), batch.append_row().begin());
    }
  }

  const PlanNode& node_;
  const RoutedLockNode& lock_;
  OperatorPtr input_;
  ExecutionContext& context_;
  RowBatch input_rows_;
  size_t next_index_ = 0;
  bool has_more_input_ = true;
  bool has_started_ = false;
  ResultDecoder decoder_;
};

class KeyedGatherOperator final : public RowLockingOperator {
 public:
  KeyedGatherOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : RowLockingOperator(node, context),
        node_(node),
        gather_(std::get<KeyedGatherNode>(node.operation)),
        input_(std::move(input), context),
        context_(context),
        memory_(context) {}

  Task<bool> lock_next_rows(RowBatch& batch, size_t max_row_count) override {
    if (next_index_ == results_.get_row_count()) {
      if (!input_.has_next_row()) {
        input_.clear_rows();
        const size_t row_count =
            gather_.is_ordered || node_.is_row_by_row ? max_row_count : kChunkRowCount;
        co_await input_.buffer_rows(
            context_.writes_row_by_row && gather_.fragment.writes_rows ? 1 : row_count);
      }
      co_await run_fragment(take_inputs(max_row_count));
    }
    batch.reset_rows(results_.get_column_count());
    while (next_index_ < results_.get_row_count() && batch.get_row_count() < max_row_count) {
      std::ranges::move(results_.get_row(next_index_++), batch.append_row().begin());
    }
    co_return next_index_ < results_.get_row_count() || !input_.is_exhausted();
  }

 private:
  static constexpr size_t kChunkRowCount = 8192;
  static constexpr size_t kChunkByteCount = size_t{4} << 20;

  // An ordered request has consecutive rows of one shard.
  std::vector<ShardInput> take_inputs(size_t max_row_count) {
    absl::btree_map<ShardId, std::string> data_by_shard;
    const bool collects_locations =
        gather_.fragment.takes_locks && context_.dispatcher->requires_lock_order();
    locations_.clear();
    size_t byte_count = 0;
    for (size_t row_count = 0; input_.has_next_row() && byte_count < kChunkByteCount; ++row_count) {
      const std::span<const Value> row = input_.get_next_row();
      const auto shard_id = static_cast<ShardId>(row[0].get_integer());
      if (gather_.is_ordered && row_count > 0 &&
          (row_count == max_row_count || !data_by_shard.contains(shard_id))) {
        break;
      }
      for (const Value& value : row.subspan(1)) encode_value(value, data_by_shard[shard_id]);
      if (collects_locations) locations_.emplace_back(row[1].get_string(), shard_id);
      byte_count += get_row_memory_size(row);
      input_.skip_row();
    }
    return list_shard_inputs(std::move(data_by_shard));
  }

  // The request takes locks, so it is read to its end.
  Task<> run_fragment(std::vector<ShardInput> inputs) {
    results_.reset_rows(count_output_columns(node_));
    next_index_ = 0;
    memory_.release_all_bytes();
    if (inputs.empty()) co_return;
    if (inputs.size() > 1 && !locations_.empty())
      co_await lock_input_rows_in_order(node_, std::exchange(locations_, {}), context_);
    const std::unique_ptr<ShardStream> stream = send_fragment(
        node_, gather_.fragment, std::move(inputs), /*is_last_request=*/false, context_);
    try {
      while (co_await stream->read_batch(decoder_.get_buffer())) {
        memory_.reserve_bytes(decoder_.get_buffer().size());
        decoder_.start_batch(context_);
        decoder_.decode_rows(results_, std::numeric_limits<size_t>::max());
      }
    } catch (const SqlError& error) {
      if (!try_defer_error(error)) throw;
    }
  }

  const PlanNode& node_;
  const KeyedGatherNode& gather_;
  BufferedInput input_;
  ExecutionContext& context_;
  MemoryReservation memory_;
  ResultDecoder decoder_;
  // After a deadlock: the rows of the last take_inputs.
  std::vector<RowLocation> locations_;
  RowBatch results_;
  size_t next_index_ = 0;
};

}  // namespace

OperatorPtr create_gather_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<GatherOperator>(node, context);
}

bool can_prefetch_rows(const PlanNode& node) {
  const auto* gather = std::get_if<GatherNode>(&node.operation);
  return gather != nullptr && !gather->fragment.takes_locks &&
         is_single_shard_scan(*find_scan(node));
}

OperatorPtr create_keyed_gather_operator(const PlanNode& node, OperatorPtr input,
                                         ExecutionContext& context) {
  return std::make_unique<KeyedGatherOperator>(node, std::move(input), context);
}

OperatorPtr create_routed_lock_operator(const PlanNode& node, OperatorPtr input,
                                        ExecutionContext& context) {
  return std::make_unique<RoutedLockOperator>(node, std::move(input), context);
}

}  // namespace tessera
