// Operators that join two inputs.

#include <algorithm>
#include <deque>
#include <limits>
#include <optional>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/buffered_input.h"
#include "sql/executor/operators/join_hash_table.h"
#include "sql/executor/restrictions.h"
#include "sql/executor/spill/row_spool.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {

namespace {

// The left rows whose keys one run of the right input looks up.
constexpr size_t kMinChunkRowCount = 16;
constexpr size_t kMaxChunkRowCount = 8192;
// A scan reads about this many rows in the time of one lookup.
constexpr size_t kScannedRowsPerLookup = 8;
// The rows and pairs that a join examines between two yields.
constexpr size_t kMaxJoinStepCount = 4 * kBatchRowCount;
constexpr size_t kNoRowLimit = std::numeric_limits<size_t>::max();

bool contains_join(const PlanNode& node) {
  return std::holds_alternative<JoinNode>(node.operation) ||
         std::ranges::any_of(node.inputs, [](const auto& input) { return contains_join(*input); });
}

// Tests and outputs pairs of rows. An empty span stands for a row of NULLs.
class RowPairing {
 public:
  // With `has_ordinals`, the left rows and the output have one more column, for JoinPart.
  RowPairing(const PlanNode& node, const JoinDefinition& join, ExecutionContext& context,
             bool has_ordinals = false)
      : join_(join),
        context_(context),
        has_ordinals_(has_ordinals),
        left_column_count_(count_output_columns(*node.inputs[0])),
        pair_(join.condition ? left_column_count_ + count_output_columns(*node.inputs[1]) : 0) {}

  // Whether a left row is output at most once.
  [[nodiscard]] bool is_existence_test() const {
    return join_.kind == JoinKind::kSemi || join_.kind == JoinKind::kAnti;
  }
  [[nodiscard]] bool outputs_unmatched_row(bool is_left) const {
    return join_.kind == JoinKind::kFull ||
           (is_left && (join_.kind == JoinKind::kLeft || join_.kind == JoinKind::kAnti));
  }

  [[nodiscard]] bool has_condition() const { return join_.condition != nullptr; }
  // Requires has_condition.
  Task<bool> test_condition(std::span<const Value> left, std::span<const Value> right) {
    std::ranges::copy(right, std::ranges::copy(left.first(left_column_count_), pair_.begin()).out);
    Value result;
    if (join_.condition->can_suspend()) {
      result = co_await evaluate_session_expression(*join_.condition, pair_, context_);
    } else {
      const auto step = [&] { result = evaluate_expression(*join_.condition, pair_, context_); };
      co_await ComputationStep(context_, step);
    }
    co_return result.is_true();
  }

  // Whether the pairs in `batch` have reached one of its limits.
  [[nodiscard]] bool is_batch_full(const RowBatch& batch, size_t max_row_count) const {
    return batch.get_row_count() >= max_row_count ||
           (batch.get_row_count() > 0 && batch_byte_count_ >= kBatchByteCount);
  }

  void append_pair(std::span<const Value> left, std::span<const Value> right, RowBatch& batch) {
    if (batch.get_row_count() == 0) batch_byte_count_ = 0;
    Value* output = batch.append_row().data();
    for (const uint32_t index : join_.output_columns) {
      const bool is_left = index < left_column_count_;
      const std::span<const Value> row = is_left ? left : right;
      *output = row.empty() ? Value() : row[is_left ? index : index - left_column_count_];
      batch_byte_count_ += output++->get_memory_size();
    }
    if (has_ordinals_) *output = left.empty() ? Value() : left.back();
  }

 private:
  const JoinDefinition& join_;
  ExecutionContext& context_;
  bool has_ordinals_;
  size_t left_column_count_;
  Row pair_;
  size_t batch_byte_count_ = 0;
};

// Outputs the rows of a BufferedInput from its position on.
class RemainingRowsOperator final : public Operator {
 public:
  // With `adds_ordinals`, a column after the `column_count` of `input` numbers the rows.
  RemainingRowsOperator(BufferedInput& input, size_t column_count, bool adds_ordinals,
                        ExecutionContext& context)
      : input_(input),
        column_count_(column_count),
        adds_ordinals_(adds_ordinals),
        context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (!input_.has_next_row()) co_await input_.replace_rows(max_row_count);
    batch.reset_rows(column_count_ + (adds_ordinals_ ? 1 : 0));
    for (; input_.has_next_row() && batch.get_row_count() < max_row_count; input_.skip_row()) {
      const std::span<Value> row = batch.append_row();
      std::ranges::copy(input_.get_next_row(), row.begin());
      if (adds_ordinals_) row.back() = Value::from_integer(next_ordinal_++);
    }
    if (input_.is_exhausted()) input_.free_memory();
    co_return !input_.is_exhausted();
  }

 private:
  BufferedInput& input_;
  size_t column_count_;
  bool adds_ordinals_;
  ExecutionContext& context_;
  int64_t next_ordinal_ = 0;
};

// The rows of a join that one JoinOperator passes to another.
struct JoinPart {
  // Replaces the right input unless it is null.
  RowSpoolPtr right_rows = nullptr;
  // If not 0, each pass joins at most this many left rows with the right input.
  size_t max_chunk_row_count = 0;
  // The last column of a left row is its position in the left input. The output ends with that
  // column too, and can have any order.
  bool has_ordinals = false;
};

// Estimates can be far off, so the join chooses its method from the rows that it has read. It
// runs in passes, each of which indexes buffered rows of one input and streams the other:
//
// - A chunk of left rows is joined with the right input restricted to the chunk's keys. That is the
//   whole join if the left input is small, and it is repeated if the right input is a lookup,
//   until the lookups have cost as much as reading all of it.
// - For a large left input, the unrestricted right input is buffered in proportion to it. The input
//   that ends first is indexed for the last pass.
// - If neither fits in memory, both are partitioned by their keys, and each pair of partitions is
//   joined in the same way. A pair that partitioning has not made smaller is joined in chunks.
//
// To keep the order of the left rows, a pass that would index them buffers and indexes the right
// rows instead. If those do not fit in memory, the left rows are numbered, and the result of the
// partitions is sorted by these numbers. A semi-join only marks indexed rows, and needs neither.
class JoinOperator final : public Operator {
 public:
  JoinOperator(const PlanNode& node, OperatorPtr left, JoinPart part, ExecutionContext& context)
      : node_(node),
        join_(std::get<JoinNode>(node.operation)),
        context_(context),
        pairing_(node, join_, context, part.has_ordinals),
        left_(std::move(left), context),
        part_(std::move(part)),
        table_(context),
        probe_key_(join_.keys.size()) {
    for (const JoinKey& key : join_.keys) {
      left_keys_.push_back(key.left);
      right_keys_.push_back(key.right);
    }
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (delegate_) co_return co_await delegate_->read_batch(batch, max_row_count);
    co_await context_.yield_if_needed();
    batch.reset_rows(join_.output_columns.size() + (part_.has_ordinals ? 1 : 0));
    if (build_ == nullptr) co_await start_pass(max_row_count);
    if (delegate_) co_return true;
    if (probe_ != nullptr && !has_pending_match()) co_await probe_table(batch, max_row_count);
    if (!append_indexed_rows(batch, max_row_count) || probe_ != nullptr) co_return true;
    const bool has_more = !left_.has_ended();
    build_ = nullptr;
    restricted_right_.reset();
    left_.clear_rows();
    co_return has_more;
  }

 private:
  [[nodiscard]] bool is_left_indexed() const { return build_ == &left_; }

  [[nodiscard]] bool is_chunked() const { return part_.max_chunk_row_count != 0; }
  [[nodiscard]] bool keeps_order() const { return join_.keeps_left_order && !part_.has_ordinals; }

  // Whether append_indexed_rows outputs the matches of the pass, instead of probe_table.
  [[nodiscard]] bool defers_matches() const {
    return keeps_order() && join_.kind == JoinKind::kSemi && is_left_indexed();
  }

  [[nodiscard]] bool has_pending_match() const {
    return defers_matches() && next_output_index_ < is_matched_.size() &&
           is_matched_[next_output_index_];
  }

  [[nodiscard]] size_t count_input_columns(size_t input_index) const {
    return count_output_columns(*node_.inputs[input_index]);
  }

  // Must precede every use of a right input, because two can be open.
  void enable_key_sets(bool is_enabled) {
    for (const JoinKey& key : join_.keys) {
      if (key.key_set_index) context_.subqueries[*key.key_set_index].is_unrestricted = !is_enabled;
    }
  }

  std::unique_ptr<BufferedInput> open_right_input() {
    return std::make_unique<BufferedInput>(
        part_.right_rows ? create_spool_operator(part_.right_rows, count_input_columns(1), context_)
                         : create_operator(*node_.inputs[1], context_),
        context_);
  }

  OperatorPtr open_remaining_left(bool adds_ordinals) {
    return std::make_unique<RemainingRowsOperator>(left_, count_input_columns(0), adds_ordinals,
                                                   context_);
  }

  Task<> buffer_whole_right(size_t row_count) {
    enable_key_sets(false);
    if (!whole_right_) whole_right_ = open_right_input();
    co_await whole_right_->buffer_rows(row_count, can_spill_);
  }

  [[nodiscard]] bool is_right_buffered() const { return whole_right_ && whole_right_->has_ended(); }

  Task<> buffer_lookup_chunk(size_t max_row_count) {
    const size_t chunk_row_count = join_.reads_left_on_demand
                                       ? 1
                                       : std::clamp(std::max(max_row_count, left_row_count_),
                                                    kMinChunkRowCount, kMaxChunkRowCount);
    co_await left_.buffer_rows(chunk_row_count, /*obeys_budget=*/true);
    left_row_count_ += left_.get_row_count();
    if (left_.has_ended() || left_row_count_ <= kBatchRowCount || !can_buffer_right_) co_return;
    if (next_count_threshold_ != 0) co_return co_await end_lookups_if_costlier();
    co_await buffer_whole_right(left_row_count_ * kScannedRowsPerLookup);
    if (!is_right_buffered() &&
        (whole_right_->should_spill() || context_.reserved_byte_count > context_.work_memory)) {
      whole_right_.reset();
      // Partitions could exceed temp_file_limit, whereas lookups need no space.
      can_buffer_right_ = context_.spill_storage != nullptr && !context_.spill_quota;
      next_count_threshold_ = 2 * left_row_count_;
    }
  }

  // For a right input that does not fit in memory. Counting its rows each time that the left rows
  // have doubled costs about as much as their lookups.
  Task<> end_lookups_if_costlier() {
    if (left_row_count_ < next_count_threshold_) co_return;
    next_count_threshold_ = 2 * left_row_count_;
    enable_key_sets(false);
    const OperatorPtr right = create_operator(*node_.inputs[1], context_);
    RowBatch rows;
    for (size_t count = 0; is_lookup_ && count < left_row_count_ * kScannedRowsPerLookup;
         count += rows.get_row_count()) {
      is_lookup_ = co_await right->read_batch(rows, kBatchRowCount);
    }
  }

  // Returns false if neither input fits in memory.
  Task<bool> buffer_smaller_input() {
    if (join_.reads_left_on_demand && !part_.right_rows) {
      co_await left_.buffer_rows(1);
      if (!left_.has_ended()) co_await buffer_whole_right(kNoRowLimit);
    }
    for (size_t row_count = kMaxChunkRowCount; !is_right_buffered(); row_count += kBatchRowCount) {
      co_await left_.buffer_rows(row_count, can_spill_);
      if (left_.has_ended()) break;
      co_await buffer_whole_right(row_count);
      if (can_spill_ && !is_right_buffered() && left_.should_spill() &&
          whole_right_->should_spill()) {
        co_return false;
      }
    }
    co_return true;
  }

  // Returns the number of rows.
  Task<size_t> partition_input(BufferedInput& input, const ExpressionList& keys,
                               RowPartitions& partitions) {
    size_t row_count = 0;
    while (!input.is_exhausted()) {
      if (!input.has_next_row()) co_await input.replace_rows(kBatchRowCount);
      for (size_t count = 0; count < kBatchRowCount && input.has_next_row(); ++count) {
        const auto step = [&] {
          evaluate_expressions(keys, input.get_next_row(), context_, probe_key_);
        };
        co_await ComputationStep(context_, step, has_operations(keys));
        // A key with a NULL matches nothing, so its row can be in any partition.
        const bool has_null = std::ranges::any_of(probe_key_, &Value::is_null);
        partitions.append_row(has_null ? row_count : hash_row(probe_key_), input.get_next_row());
        input.skip_row();
        ++row_count;
      }
      co_await partitions.write_blocks();
      co_await context_.yield_if_needed();
    }
    input.free_memory();
    co_return row_count;
  }

  // Makes `delegate_` the join of the remaining left rows with `right_input`.
  Task<> partition_inputs(BufferedInput& right_input) {
    RowPartitions left(context_);
    RowPartitions right = left.create_matching_partitions();
    std::optional<BufferedInput> numbered_left;
    if (keeps_order()) numbered_left.emplace(open_remaining_left(/*adds_ordinals=*/true), context_);
    const size_t left_count =
        co_await partition_input(numbered_left ? *numbered_left : left_, left_keys_, left);
    const size_t right_count = co_await partition_input(right_input, right_keys_, right);
    auto join_partition = [this, left_count, right_count, left = std::move(left),
                           right = std::move(right)](size_t index) mutable -> OperatorPtr {
      RowSpoolPtr left_rows = left.take_partition(index);
      JoinPart part{.right_rows = right.take_partition(index),
                    .has_ordinals = join_.keeps_left_order};
      if (2 * left_rows->get_row_count() > left_count &&
          2 * part.right_rows->get_row_count() > right_count) {
        part.max_chunk_row_count = kNoRowLimit;
      }
      OperatorPtr left_input = create_spool_operator(
          std::move(left_rows), count_input_columns(0) + (part.has_ordinals ? 1 : 0), context_);
      return std::make_unique<JoinOperator>(node_, std::move(left_input), std::move(part),
                                            context_);
    };
    delegate_ =
        create_concatenation_operator(RowPartitions::kCount, std::move(join_partition), context_);
    if (!keeps_order()) co_return;
    result_columns_ = list_columns(0, join_.output_columns.size());
    ordinal_key_.expression = make_column(result_columns_.size(), TypeId::kInt8);
    delegate_ = create_project_operator(
        result_columns_, create_sort_operator({&ordinal_key_, 1}, std::move(delegate_), context_),
        context_);
  }

  // Makes `delegate_` a nested loop over the remaining left rows, which keeps their order
  // without a sort. Null `right_rows` stand for one lookup for each row.
  void start_nested_loop(RowSpoolPtr right_rows) {
    delegate_ = std::make_unique<JoinOperator>(
        node_, open_remaining_left(/*adds_ordinals=*/false),
        JoinPart{.right_rows = std::move(right_rows), .max_chunk_row_count = 1}, context_);
  }

  // Continues the join with files. `right_input` has all matches of the remaining left rows.
  Task<> spill_inputs(BufferedInput& right_input) {
    if (!keeps_order() || !join_.keys.empty() || join_.kind == JoinKind::kFull)
      co_return co_await partition_inputs(right_input);
    RowSpoolPtr right_rows = BudgetedSpool::create_spool(context_);
    RemainingRowsOperator source(right_input, count_input_columns(1), /*adds_ordinals=*/false,
                                 context_);
    co_await write_all_rows(source, *right_rows);
    start_nested_loop(std::move(right_rows));
  }

  Task<> index_input(BufferedInput& input) {
    build_ = &input;
    co_await table_.index_rows(input.get_rows(), is_left_indexed() ? left_keys_ : right_keys_);
    is_matched_.assign(input.get_row_count(), false);
    matched_count_ = 0;
    next_output_index_ = 0;
  }

  Task<> start_pass(size_t max_row_count) {
    if (is_lookup_) co_await buffer_lookup_chunk(max_row_count);
    if (is_chunked() && can_spill_) {
      co_await left_.buffer_rows(part_.max_chunk_row_count, /*obeys_budget=*/true);
    } else if (!is_lookup_ && !co_await buffer_smaller_input()) {
      co_return co_await spill_inputs(*whole_right_);
    }
    co_await index_input(is_right_buffered() ? *whole_right_ : left_);
    if (!is_left_indexed()) {
      probe_ = &left_;
      co_return;
    }
    probe_ = open_matching_right();
    if (probe_ != nullptr && keeps_order() && !pairing_.is_existence_test() &&
        (left_.get_row_count() > 1 || join_.kind == JoinKind::kFull)) {
      co_await exchange_pass_inputs(max_row_count);
    }
  }

  // Returns an input with all matches of the indexed left rows, or null if they have none.
  BufferedInput* open_matching_right() {
    if (whole_right_ && !is_lookup_) return whole_right_.get();
    if (!table_.has_keys() && join_.kind != JoinKind::kFull) return nullptr;
    for (size_t index = 0; index < join_.keys.size() && !part_.right_rows; ++index) {
      if (const auto key_set_index = join_.keys[index].key_set_index)
        context_.subqueries[*key_set_index].values = table_.list_key_values(index);
    }
    enable_key_sets(true);
    restricted_right_ = open_right_input();
    return restricted_right_.get();
  }

  // Changes a pass that would stream the right input into one that keeps the left order.
  Task<> exchange_pass_inputs(size_t max_row_count) {
    BufferedInput& right = *std::exchange(probe_, &left_);
    enable_key_sets(&right == restricted_right_.get());
    // A whole batch of matches for each left row pays for one lookup for each.
    const size_t row_limit =
        is_lookup_ && left_.has_ended() ? left_.get_row_count() * kBatchRowCount : kNoRowLimit;
    co_await right.buffer_rows(row_limit, /*obeys_budget=*/true);
    if (right.has_ended()) co_return co_await index_input(right);
    if (right.get_row_count() >= row_limit) {
      restricted_right_.reset();
      whole_right_.reset();
      co_return start_nested_loop(nullptr);
    }
    if (left_.has_ended()) co_return co_await spill_inputs(right);
    // `right` lacks the matches of the later chunks.
    restricted_right_.reset();
    is_lookup_ = false;
    co_await start_pass(max_row_count);
  }

  // Clears `probe_` at its end.
  Task<> probe_table(RowBatch& batch, size_t max_row_count) {
    const bool is_left_probed = !is_left_indexed();
    const bool is_existence_test = pairing_.is_existence_test();
    if (!probe_->has_next_row()) {
      enable_key_sets(probe_ == restricted_right_.get());
      co_await probe_->replace_rows(is_left_probed && join_.reads_left_on_demand ? 1
                                                                                 : kBatchRowCount);
    }
    for (size_t step_count = 0; step_count < kMaxJoinStepCount && probe_->has_next_row() &&
                                !pairing_.is_batch_full(batch, max_row_count);
         ++step_count) {
      const std::span<const Value> row = probe_->get_next_row();
      if (!has_started_row_) {
        const ExpressionList& keys = is_left_probed ? left_keys_ : right_keys_;
        const auto step = [&] { evaluate_expressions(keys, row, context_, probe_key_); };
        co_await ComputationStep(context_, step, has_operations(keys));
        candidate_ = table_.find_first_row(probe_key_);
        has_started_row_ = true;
        has_match_ = false;
      }
      if (candidate_ == JoinHashTable::kNoRow) {
        if (!has_match_ && pairing_.outputs_unmatched_row(is_left_probed)) {
          append_single_row(row, is_left_probed, batch);
        }
        has_started_row_ = false;
        probe_->skip_row();
        continue;
      }
      const uint32_t index = std::exchange(candidate_, table_.find_next_row(candidate_));
      if (is_existence_test && !is_left_probed && is_matched_[index]) {
        // Without a condition, the earlier match has matched all rows with this key.
        if (!join_.condition) candidate_ = JoinHashTable::kNoRow;
        continue;
      }
      const std::span<const Value> indexed_row = build_->get_rows().get_row(index);
      const std::span<const Value> left = is_left_probed ? row : indexed_row;
      const std::span<const Value> right = is_left_probed ? indexed_row : row;
      if (pairing_.has_condition() && !co_await pairing_.test_condition(left, right)) continue;
      has_match_ = true;
      matched_count_ += is_matched_[index] ? 0 : 1;
      is_matched_[index] = true;
      if (join_.kind != JoinKind::kAnti && !defers_matches())
        pairing_.append_pair(left, right, batch);
      if (is_existence_test && is_left_probed) candidate_ = JoinHashTable::kNoRow;
    }
    // A restricted right input has the matches of only one chunk of left rows.
    const bool is_chunk_complete = build_ == restricted_right_.get() && !left_.has_next_row();
    if (probe_->is_exhausted() || is_chunk_complete ||
        (is_existence_test && !is_left_probed && matched_count_ == is_matched_.size())) {
      probe_ = nullptr;
      has_started_row_ = false;
    }
  }

  void append_single_row(std::span<const Value> row, bool is_left, RowBatch& batch) {
    is_left ? pairing_.append_pair(row, {}, batch) : pairing_.append_pair({}, row, batch);
  }

  // Outputs the deferred matches up to the first row whose result is still open, or after the pass
  // the unmatched rows. Returns true once all indexed rows have been examined.
  bool append_indexed_rows(RowBatch& batch, size_t max_row_count) {
    const bool outputs_matches = defers_matches();
    if (!outputs_matches && !pairing_.outputs_unmatched_row(is_left_indexed())) return true;
    for (; next_output_index_ < is_matched_.size(); ++next_output_index_) {
      const bool is_matched = is_matched_[next_output_index_];
      if (!is_matched && probe_ != nullptr) return false;
      if (is_matched != outputs_matches) continue;
      if (pairing_.is_batch_full(batch, max_row_count)) return false;
      append_single_row(build_->get_rows().get_row(next_output_index_), is_left_indexed(), batch);
    }
    return true;
  }

  const PlanNode& node_;
  const JoinNode& join_;
  ExecutionContext& context_;
  RowPairing pairing_;
  ExpressionList left_keys_;
  ExpressionList right_keys_;
  BufferedInput left_;
  const JoinPart part_;
  // A full join cannot run in chunks, because it must know which right rows have no match in any.
  const bool can_spill_ = !is_chunked() || join_.kind != JoinKind::kFull;
  // What `delegate_` sorts by and outputs, if it must restore the left order.
  SortKey ordinal_key_;
  ExpressionList result_columns_;
  // If set, it outputs the rest of the result.
  OperatorPtr delegate_;
  std::unique_ptr<BufferedInput> whole_right_;
  std::unique_ptr<BufferedInput> restricted_right_;
  // The passes look up the keys of a chunk of left rows.
  bool is_lookup_ = join_.is_lookup && !part_.right_rows && !is_chunked();
  // The rows of all lookup chunks so far.
  size_t left_row_count_ = 0;
  // 0 until the right input has exceeded the memory. Then the `left_row_count_` at which its rows
  // are counted next.
  size_t next_count_threshold_ = 0;
  // Two open runs of the right input would overwrite each other's key sets if it has a join.
  bool can_buffer_right_ = join_.is_lookup && !contains_join(*node_.inputs[1]);

  // The current pass. `build_` is null between passes.
  BufferedInput* build_ = nullptr;
  BufferedInput* probe_ = nullptr;
  JoinHashTable table_;
  std::vector<bool> is_matched_;
  size_t matched_count_ = 0;
  size_t next_output_index_ = 0;

  // The current row of `probe_`.
  Row probe_key_;
  bool has_started_row_ = false;
  bool has_match_ = false;
  uint32_t candidate_ = JoinHashTable::kNoRow;
};

class LateralJoinOperator final : public Operator {
 public:
  LateralJoinOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        join_(std::get<LateralJoinNode>(node.operation)),
        context_(context),
        pairing_(node, join_, context),
        left_(create_operator(*node.inputs[0], context), context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    batch.reset_rows(join_.output_columns.size());
    if (!left_.has_next_row())
      co_await left_.replace_rows(join_.reads_left_on_demand ? 1 : max_row_count);
    if (!left_.has_next_row()) co_return !left_.has_ended();
    const std::span<const Value> left = left_.get_next_row();
    if (!right_) {
      co_await open_right_inputs();
      right_ = std::move(next_right_inputs_.front());
      next_right_inputs_.pop_front();
      has_match_ = false;
    }
    bool has_more = co_await right_->read_batch(right_rows_, max_row_count);
    for (size_t index = 0; index < right_rows_.get_row_count(); ++index) {
      const std::span<const Value> right = right_rows_.get_row(index);
      if (pairing_.has_condition() && !co_await pairing_.test_condition(left, right)) continue;
      has_match_ = true;
      if (join_.kind != JoinKind::kAnti) pairing_.append_pair(left, right, batch);
      if (pairing_.is_existence_test()) {
        has_more = false;
        break;
      }
    }
    if (!has_more) {
      if (!has_match_ && pairing_.outputs_unmatched_row(/*is_left=*/true)) {
        pairing_.append_pair(left, {}, batch);
      }
      right_.reset();
      left_.skip_row();
    }
    co_return !left_.is_exhausted();
  }

 private:
  // A LIMIT can end the join before a prefetched row, so sending its request must not fail.
  [[nodiscard]] bool can_prefetch_right() const {
    const PlanNode& right = *node_.inputs[1];
    if (!can_prefetch_rows(right)) return false;
    const auto is_plain = [](const ExpressionPtr& value) {
      return value->children.empty() || (value->kind == ExpressionKind::kCast &&
                                         value->cast.is_identity() && value->node_count == 2);
    };
    const ScanNode& scan = *find_scan(right);
    return std::ranges::all_of(join_.bindings, is_plain, &VariableBinding::value) &&
           (!scan.relation->is_hash_distributed() ||
            is_plain(find_restriction(scan, scan.relation->placement.distribution_column)
                         ->equal_values[0]));
  }

  // For the next left row, and if possible for those after it.
  Task<> open_right_inputs() {
    const size_t input_count =
        can_prefetch_ ? std::min(kMaxPrefetchCount, left_.count_remaining_rows()) : 1;
    while (next_right_inputs_.size() < input_count) {
      const std::span<const Value> left = left_.get_next_row(next_right_inputs_.size());
      co_await ComputationStep(context_, [&] {
        for (const auto& [variable_index, value] : join_.bindings) {
          context_.variables[variable_index] = evaluate_expression(*value, left, context_);
        }
      });
      next_right_inputs_.push_back(create_operator(*node_.inputs[1], context_));
      if (can_prefetch_) co_await next_right_inputs_.back()->prefetch_rows();
    }
  }

  const PlanNode& node_;
  const LateralJoinNode& join_;
  const bool can_prefetch_ = can_prefetch_right();
  ExecutionContext& context_;
  RowPairing pairing_;
  BufferedInput left_;
  // For the current left row.
  OperatorPtr right_;
  // For the left rows that follow it.
  std::deque<OperatorPtr> next_right_inputs_;
  RowBatch right_rows_;
  bool has_match_ = false;
};

}  // namespace

OperatorPtr create_join_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<JoinOperator>(node, create_operator(*node.inputs[0], context), JoinPart{},
                                        context);
}

OperatorPtr create_lateral_join_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<LateralJoinOperator>(node, context);
}

}  // namespace tessera
