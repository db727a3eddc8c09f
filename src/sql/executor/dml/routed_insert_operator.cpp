#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "common/pool_charge.h"
#include "common/shared_memory_pool.h"
#include "sql/executor/dml/constraints.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/operator.h"
#include "sql/executor/ordered_locks.h"
#include "sql/executor/shard_requests.h"
#include "sql/executor/spill/spill_storage.h"
#include "sql/plan/shard_access.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

// Input rows are sent in chunks, each a request to all of its shards. The coordinator builds one
// chunk while the workers insert the earlier ones.
constexpr size_t kChunkByteCount = size_t{4} << 20;
// Rows and index entries. Narrow rows take a worker far more memory for their locks than for their
// bytes.
constexpr size_t kChunkEntryCount = 32768;
constexpr size_t kMaxChunksInFlight = 3;
// A chunk exists as inputs and as messages. Without this charge, a COPY sends small chunks. An
// INSERT does not, because it cannot run again after a deadlock once it has returned a chunk's
// rows.
constexpr size_t kChunkChargeSize = 2 * kMaxChunksInFlight * kChunkByteCount;
constexpr size_t kSmallChunkByteCount = size_t{256} << 10;
// A COPY sends a chunk of this size at once if it is not charged, and waits for its response.
constexpr size_t kMaxUnchargedChunkSize = 2 * kSmallChunkByteCount;
// So it does with a small chunk that ends with a row of this size. Such a row also ends its group,
// which therefore stays in one request.
constexpr size_t kMinLongRowSize = size_t{64} << 10;
// The next chunk can have thousands of inputs although the previous one had a single large one.
constexpr size_t kMaxReservedInputSize = 4096;

// Encodes rows into one input per shard.
class ChunkBuilder {
 public:
  ChunkBuilder(const RoutedInsertNode& insert, uint32_t shard_count, bool is_relocation)
      : relation_(*insert.relation),
        is_restore_(insert.is_restore),
        shard_count_(shard_count),
        is_relocation_(is_relocation) {}

  [[nodiscard]] int64_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  void add_row(std::span<const Value> row, int64_t ordinal) {
    std::string& data = find_or_add_input(get_row_shard(relation_, row, shard_count_));
    const size_t old_size = data.size();
    if (old_size == 0) data.reserve(std::max(get_row_memory_size(row), expected_input_size_));
    if (row.size() > relation_.columns.size()) {
      encode_value(row.back(), data);
      row = row.first(relation_.columns.size());
    } else {
      encode_value(is_relocation_ ? Value() : Value::from_integer(ordinal), data);
    }
    ++row_count_;
    const size_t row_offset = data.size();
    encode_row(row, data);
    // The worker's own check comes too late to bound the size of the request.
    if (const size_t row_size = data.size() - row_offset;
        row_size > (is_restore_ ? kMaxRestoredRowSize : kMaxRowSize)) {
      data.resize(old_size);
      check_row_size(row_size, is_restore_);
    }
    byte_count_ += data.size() - old_size;
    last_row_size_ = data.size() - row_offset;
    entry_count_ += 1 + relation_.indexes.size();
  }

  [[nodiscard]] bool is_full() const {
    return byte_count_ >= kChunkByteCount || entry_count_ >= kChunkEntryCount;
  }
  [[nodiscard]] bool needs_charge() const {
    return byte_count_ >=
           (last_row_size_ >= kMinLongRowSize ? kSmallChunkByteCount : kMaxUnchargedChunkSize);
  }
  // Whether a request with `row` added could acquire its locks out of input order.
  [[nodiscard]] bool would_reorder_locks(std::span<const Value> row) const {
    return !inputs_.empty() && std::cmp_less(row_count_, kMaxOrderedRowCount) &&
           inputs_[0].shard_id != get_row_shard(relation_, row, shard_count_);
  }

  // Starts the next chunk. A chunk without rows has one empty input.
  std::vector<ShardInput> take_inputs() {
    if (inputs_.empty()) inputs_.push_back({.shard_id = get_first_shard(relation_)});
    input_numbers_.clear();
    expected_input_size_ = std::min(byte_count_ / inputs_.size() * 3 / 2, kMaxReservedInputSize);
    byte_count_ = 0;
    entry_count_ = 0;
    return std::exchange(inputs_, {});
  }

 private:
  std::string& find_or_add_input(ShardId shard_id) {
    if (inputs_.empty()) inputs_.push_back({.shard_id = shard_id});
    if (inputs_[0].shard_id == shard_id) return inputs_[0].data;
    input_numbers_.resize(shard_count_);
    uint32_t& number = input_numbers_[shard_id];
    if (number == 0) {
      number = inputs_.size();
      inputs_.push_back({.shard_id = shard_id});
    }
    return inputs_[number].data;
  }

  const RelationDescriptor& relation_;
  bool is_restore_;
  uint32_t shard_count_;
  // The rows come from a RelocateNode, and have no ordinal.
  bool is_relocation_;
  std::vector<ShardInput> inputs_;
  // By shard: its index in `inputs_`, or 0. Allocated only when a second shard appears.
  std::vector<uint32_t> input_numbers_;
  // From the previous chunk. Growing thousands of small inputs would cost more than filling them.
  size_t expected_input_size_ = 0;
  int64_t row_count_ = 0;
  size_t byte_count_ = 0;
  size_t last_row_size_ = 0;
  size_t entry_count_ = 0;
};

class RoutedInsertOperator final : public Operator {
 public:
  RoutedInsertOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        insert_(std::get<RoutedInsertNode>(node.operation)),
        input_(std::move(input)),
        context_(context),
        is_ordered_(context.dispatcher->requires_lock_order()),
        chunk_(insert_, context.shard_count, /*is_relocation=*/node.inputs.empty()) {
    if (context.plan->command == CommandKind::kCopy) context.first_row_error = &first_error_;
  }
  RoutedInsertOperator(const RoutedInsertOperator&) = delete;
  RoutedInsertOperator& operator=(const RoutedInsertOperator&) = delete;
  ~RoutedInsertOperator() override { context_.first_row_error = nullptr; }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    while (next_index_ == returned_order_.size() && (input_ || has_pending_chunks())) {
      const size_t max_chunk_count =
          is_row_by_row() || has_uncharged_chunk_ || can_run_routines() ? 1 : kMaxChunksInFlight;
      if (input_ && streams_.size() + queued_chunks_.size() < max_chunk_count) {
        try {
          const bool has_more =
              co_await input_->read_batch(batch, context_.writes_row_by_row ? 1 : kBatchRowCount);
          add_rows(batch, has_more);
        } catch (const SqlError& error) {
          if (!is_copy() || !is_caused_by_row(error)) throw;
          input_error_ = std::make_unique<SqlError>(error);
          input_.reset();
          send_chunk(/*is_last=*/false);
        }
      } else {
        co_await finish_oldest_chunk();
        if (must_write_entries()) co_await write_global_entries(context_);
        // An error without an ordinal follows all rows, and record_error throws it.
        if (input_error_ && !has_pending_chunks() &&
            (!first_error_.has_error() || input_error_->row_ordinal))
          first_error_.record_error(*input_error_);
        first_error_.throw_if_failed();
      }
    }
    batch.reset_rows(insert_.returning.size());
    while (next_index_ < returned_order_.size() && batch.get_row_count() < max_row_count) {
      const std::span<Value> row = returned_rows_.get_row(returned_order_[next_index_++]);
      std::ranges::move(row.first(insert_.returning.size()), batch.append_row().begin());
    }
    co_return next_index_ < returned_order_.size() || input_ || has_pending_chunks();
  }

 private:
  [[nodiscard]] bool is_row_by_row() const {
    return node_.is_row_by_row || context_.writes_row_by_row;
  }
  // A trigger or a stored function cannot run while a chunk is in flight.
  [[nodiscard]] bool can_run_routines() const {
    return context_.plan->has_triggers || context_.plan->has_user_calls;
  }
  [[nodiscard]] bool has_pending_chunks() const {
    return !streams_.empty() || !queued_chunks_.empty();
  }
  [[nodiscard]] bool is_copy() const { return context_.first_row_error != nullptr; }
  // A COPY must know all errors of a chunk before it reports one.
  [[nodiscard]] bool must_write_entries() const {
    return !context_.global_entry_changes.empty() &&
           (is_copy() || context_.global_entry_changes.size() >= kChunkByteCount);
  }

  bool try_charge_chunks() {
    const size_t factor = std::max<size_t>(1, chunk_.get_byte_count() / kChunkByteCount);
    return memory_pool_ == nullptr ||
           chunk_charge_.try_grow_to(factor * kChunkChargeSize, memory_pool_->capacity / 3 * 2);
  }

  bool is_chunk_complete() {
    return chunk_.is_full() ||
           (is_copy() && chunk_.get_byte_count() >= kSmallChunkByteCount && !try_charge_chunks());
  }

  void add_rows(const RowBatch& batch, bool has_more) {
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      const int64_t ordinal =
          is_copy() ? context_.services->take_copy_ordinal() : chunk_.get_row_count();
      if (get_group_position(ordinal) == get_row_position(ordinal) &&
          (is_chunk_complete() || (is_ordered_ && chunk_.would_reorder_locks(row)))) {
        send_chunk(/*is_last=*/false);
      }
      chunk_.add_row(row, ordinal);
    }
    has_uncharged_chunk_ = is_copy() && chunk_.needs_charge() && !try_charge_chunks();
    if (has_more && (is_row_by_row() || has_uncharged_chunk_) && batch.get_row_count() > 0)
      send_chunk(/*is_last=*/false);
    if (has_more) return;
    // The last chunk can be empty. It is then sent to check the relation's version.
    send_chunk(/*is_last=*/true);
    input_.reset();
  }

  void send_chunk(bool is_last) {
    // The result of ON CONFLICT depends on the order of rows, and a worker interleaves requests.
    if ((insert_.on_conflict || is_ordered_ || can_run_routines()) && has_pending_chunks()) {
      queued_chunks_.push_back(chunk_.take_inputs());
      return;
    }
    streams_.push_back(
        send_fragment(node_, insert_.fragment, chunk_.take_inputs(), is_last, context_));
  }

  // Reads all results of the oldest chunk, and orders its RETURNING rows by their last column.
  Task<> finish_oldest_chunk() {
    if (streams_.empty()) {
      streams_.push_back(send_fragment(node_, insert_.fragment, std::move(queued_chunks_.front()),
                                       /*is_last_request=*/false, context_));
      queued_chunks_.erase(queued_chunks_.begin());
    }
    MemoryReservation memory(context_);
    returned_rows_.reset_rows(insert_.returning.size() + 1);
    while (co_await streams_.front()->read_batch(decoder_.get_buffer())) {
      // The first batch is exempt: it can come from a request that has committed.
      if (returned_rows_.get_row_count() > 0) memory.reserve_bytes(decoder_.get_buffer().size());
      decoder_.start_batch(context_);
      decoder_.decode_rows(returned_rows_, std::numeric_limits<size_t>::max());
    }
    streams_.erase(streams_.begin());
    next_index_ = 0;
    returned_order_.resize(returned_rows_.get_row_count());
    std::iota(returned_order_.begin(), returned_order_.end(), 0);
    std::ranges::sort(returned_order_, {}, [&](size_t index) {
      return returned_rows_.get_row(index).back().get_integer();
    });
  }

  const PlanNode& node_;
  const RoutedInsertNode& insert_;
  // Null once it has been read.
  OperatorPtr input_;
  ExecutionContext& context_;
  const bool is_ordered_;
  SharedMemoryPool* const memory_pool_ =
      context_.spill_storage == nullptr ? nullptr : context_.spill_storage->get_memory_pool();
  PoolCharge chunk_charge_{memory_pool_};
  bool has_uncharged_chunk_ = false;
  ChunkBuilder chunk_;
  FirstRowError first_error_;
  // The error of a COPY's input, which is thrown unless one of the earlier rows has an error.
  std::unique_ptr<SqlError> input_error_;
  // The chunks in flight, oldest first.
  absl::InlinedVector<std::unique_ptr<ShardStream>, kMaxChunksInFlight + 1> streams_;
  // The chunks that wait for the one in flight.
  std::vector<std::vector<ShardInput>> queued_chunks_;
  ResultDecoder decoder_;
  RowBatch returned_rows_;
  absl::InlinedVector<size_t, 1> returned_order_;
  size_t next_index_ = 0;
};

}  // namespace

std::vector<ShardInput> encode_inserted_row(const RoutedInsertNode& insert,
                                            std::span<const Value> row, uint32_t shard_count) {
  ChunkBuilder chunk(insert, shard_count, /*is_relocation=*/false);
  chunk.add_row(row, /*ordinal=*/0);
  return chunk.take_inputs();
}

OperatorPtr create_routed_insert_operator(const PlanNode& node, OperatorPtr input,
                                          ExecutionContext& context) {
  return std::make_unique<RoutedInsertOperator>(node, std::move(input), context);
}

}  // namespace tessera
