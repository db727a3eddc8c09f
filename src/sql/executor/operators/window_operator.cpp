#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/buffered_input.h"
#include "sql/executor/operators/window_partition.h"

namespace tessera {

namespace {

using Range = WindowPartition::Range;

// The rows that a window examines between two yields, unless one frame has more.
constexpr size_t kMaxStepCount = 8 * kBatchRowCount;

// Computes an aggregate over the successive frames of a partition. A frame is a queue of two parts:
// the older part has one state for each of its suffixes, and the newer part has one running state.
// Each row is therefore accumulated at most twice, however wide the frames are.
class SlidingAggregate {
 public:
  SlidingAggregate(const WindowCall& call, const WindowPartition& partition, bool has_exclusion,
                   ExecutionContext& context)
      : call_(call),
        function_(*call.aggregate),
        partition_(partition),
        has_exclusion_(has_exclusion),
        // Combining sums in another order changes their rounding, and suffixes of a concatenation
        // take quadratic memory.
        can_combine_(function_.name != "string_agg" &&
                     std::ranges::none_of(function_.state_types,
                                          [](TypeId type) {
                                            return type == TypeId::kFloat4 ||
                                                   type == TypeId::kFloat8;
                                          })),
        memory_(context) {
    restart_at(0);
  }

  void restart_at(size_t row_index) {
    newer_ = {row_index, row_index};
    newer_state_ = function_.initial_state;
    suffix_states_.reset_rows(newer_state_.size());
    memory_.release_all_bytes();
  }

  Value aggregate_frame(Range frame, size_t current_index, size_t& step_count) {
    const size_t first_known_index = newer_.start - suffix_states_.get_row_count();
    if (has_exclusion_ || frame.start < first_known_index || frame.end < newer_.end ||
        frame.start >= newer_.end || (frame.start > newer_.start && !can_combine_)) {
      restart_at(frame.start);
    } else if (frame.start > newer_.start) {
      step_count += newer_.end - frame.start;
      compute_suffix_states({frame.start, newer_.end});
    }
    for (; newer_.end < frame.end; ++newer_.end, ++step_count) {
      if (!partition_.is_excluded(newer_.end, current_index)) {
        accumulate_row(newer_.end, newer_state_);
      }
    }
    if (frame.start == newer_.start) return function_.finalize(newer_state_);
    const std::span<const Value> suffix = suffix_states_.get_row(newer_.start - 1 - frame.start);
    combined_state_.assign(suffix.begin(), suffix.end());
    function_.combine(combined_state_, newer_state_);
    return function_.finalize(combined_state_);
  }

 private:
  void accumulate_row(size_t index, std::span<Value> state) {
    const std::span<const Value> row = partition_.get_row(index);
    if (call_.filter && !row[call_.filter->index].is_true()) return;
    absl::InlinedVector<Value, 2> arguments;
    for (const ExpressionPtr& argument : call_.arguments) arguments.push_back(row[argument->index]);
    function_.accumulate(state, arguments);
  }

  void compute_suffix_states(Range rows) {
    restart_at(rows.end);
    for (size_t count = 0; count < rows.end - rows.start; ++count) {
      const std::span<Value> state = suffix_states_.append_row();
      std::ranges::copy(function_.initial_state, state.begin());
      accumulate_row(rows.end - 1 - count, state);
      if (count > 0) function_.combine(state, suffix_states_.get_row(count - 1));
      memory_.reserve_bytes(get_row_memory_size(state));
    }
  }

  const WindowCall& call_;
  const AggregateFunction& function_;
  const WindowPartition& partition_;
  bool has_exclusion_;
  bool can_combine_;
  MemoryReservation memory_;
  // Row i is the state of the i + 1 rows before `newer_`.
  RowBatch suffix_states_;
  Range newer_;
  Row newer_state_;
  Row combined_state_;
};

class WindowOperator final : public Operator {
 public:
  WindowOperator(const WindowNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        input_(std::move(input), context),
        context_(context),
        partition_(node, context) {
    for (const WindowCall& call : node.calls) {
      aggregates_.push_back(
          call.aggregate == nullptr
              ? nullptr
              : std::make_unique<SlidingAggregate>(call, partition_, has_exclusion(), context));
    }
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (!std::exchange(has_offsets_, true))
      co_await ComputationStep(context_, [&] { partition_.evaluate_offsets(); });
    if (reads_on_demand()) {
      max_row_count = 1;
      co_await read_required_rows();
    } else if (next_index_ == partition_.get_row_count()) {
      co_await read_partition();
    }
    const size_t input_column_count = input_.get_rows().get_column_count();
    batch.reset_rows(input_column_count + node_.calls.size());
    step_count_ = 0;
    size_t byte_count = 0;
    const auto has_next_row = [&] {
      return next_index_ < partition_.get_row_count() && batch.get_row_count() < max_row_count &&
             step_count_ < kMaxStepCount && byte_count < kBatchByteCount;
    };
    while (has_next_row()) {
      co_await ComputationStep(context_, [&] {
        for (; has_next_row(); ++next_index_, ++step_count_) {
          const std::span<Value> row = batch.append_row();
          auto output = std::ranges::copy(partition_.get_row(next_index_), row.begin()).out;
          for (size_t index = 0; index < node_.calls.size(); ++index)
            *output++ = evaluate_call(index);
          byte_count += get_row_memory_size(row);
        }
      });
      if (next_index_ == partition_.get_row_count() && !reads_on_demand())
        co_await read_partition();
    }
    co_return next_index_ < partition_.get_row_count() || !input_.is_exhausted();
  }

 private:
  [[nodiscard]] bool has_exclusion() const {
    return node_.frame.exclusion != WindowFrame::Exclusion::kNone;
  }

  // With keys, a sort has already read the whole input.
  [[nodiscard]] bool reads_on_demand() const {
    return node_.reads_on_demand && node_.partition_keys.empty() && node_.order_keys.empty();
  }

  // Extends the only partition as far as PostgreSQL does for the row `next_index_`.
  Task<> read_required_rows() {
    const auto is_incomplete = [&](const WindowCall& call) { return needs_more_rows(call); };
    while (!input_.is_exhausted() && (next_index_ == partition_.get_row_count() ||
                                      std::ranges::any_of(node_.calls, is_incomplete))) {
      co_await context_.yield_if_needed();
      co_await input_.replace_rows(1);
      if (!input_.has_next_row()) continue;
      partition_.append_row(input_.get_next_row());
      input_.skip_row();
    }
  }

  // The partition has the row `next_index_`.
  [[nodiscard]] bool needs_more_rows(const WindowCall& call) const {
    const auto is_unread = [&](size_t index, int64_t offset) {
      return std::cmp_greater_equal(static_cast<int64_t>(index) + offset,
                                    partition_.get_row_count());
    };
    const auto get_offset = [&] {
      const Value& offset = get_argument(call, 1, next_index_);
      return offset.is_null() ? 0 : offset.get_integer();
    };
    const Range frame = partition_.find_frame(next_index_);
    const auto lacks_frame_row = [&](int64_t offset) {
      return !partition_.is_frame_complete(next_index_) &&
             (has_exclusion() || is_unread(frame.start, offset));
    };
    switch (call.function) {
      case WindowFunction::kRowNumber:
      case WindowFunction::kRank:
      case WindowFunction::kDenseRank:
        return false;
      case WindowFunction::kAggregate:
        // PostgreSQL also reads the first row after the frame.
        return is_unread(frame.end, 0);
      case WindowFunction::kLag:
        return is_unread(next_index_, -get_offset());
      case WindowFunction::kLead:
        return is_unread(next_index_, get_offset());
      case WindowFunction::kFirstValue:
        return lacks_frame_row(0);
      case WindowFunction::kNthValue:
        return lacks_frame_row(get_offset() - 1);
      case WindowFunction::kLastValue:
        return !partition_.is_frame_complete(next_index_);
      default:
        return true;
    }
  }

  Task<> read_partition() {
    partition_.clear_rows();
    next_index_ = 0;
    for (const auto& aggregate : aggregates_) {
      if (aggregate) aggregate->restart_at(0);
    }
    while (!input_.is_exhausted()) {
      if (!input_.has_next_row()) co_await input_.replace_rows(kBatchRowCount);
      // Growing a large partition moves all of its rows.
      const auto step = [&] {
        for (; input_.has_next_row() && partition_.accepts_row(input_.get_next_row());
             input_.skip_row()) {
          partition_.append_row(input_.get_next_row());
        }
      };
      co_await ComputationStep(context_, step, partition_.get_row_count() > kBatchRowCount);
      if (input_.has_next_row()) break;
    }
  }

  [[nodiscard]] const Value& get_argument(const WindowCall& call, size_t argument_index,
                                          size_t row_index) const {
    return partition_.get_row(row_index)[call.arguments[argument_index]->index];
  }

  Value evaluate_call(size_t call_index) {
    const WindowCall& call = node_.calls[call_index];
    const auto make_rank = [](size_t index) {
      return Value::from_integer(static_cast<int64_t>(index) + 1);
    };
    const auto make_fraction = [](size_t count, size_t total_count) {
      return Value::from_float(static_cast<double>(count) /
                               static_cast<double>(std::max<size_t>(total_count, 1)));
    };
    const Range peers = partition_.get_peers(next_index_);
    switch (call.function) {
      case WindowFunction::kAggregate:
        return aggregates_[call_index]->aggregate_frame(partition_.find_frame(next_index_),
                                                        next_index_, step_count_);
      case WindowFunction::kRowNumber:
        return make_rank(next_index_);
      case WindowFunction::kRank:
        return make_rank(peers.start);
      case WindowFunction::kDenseRank:
        return make_rank(partition_.get_group_index(next_index_));
      case WindowFunction::kPercentRank:
        return make_fraction(peers.start, partition_.get_row_count() - 1);
      case WindowFunction::kCumeDist:
        return make_fraction(peers.end, partition_.get_row_count());
      case WindowFunction::kNtile:
        return find_bucket(get_argument(call, 0, 0));
      case WindowFunction::kLag:
      case WindowFunction::kLead:
        return find_shifted_value(call);
      default:
        return find_frame_value(call);
    }
  }

  // The first buckets have one row more than the others.
  [[nodiscard]] Value find_bucket(const Value& bucket_count) const {
    if (bucket_count.is_null()) return {};
    if (bucket_count.get_integer() <= 0) {
      throw SqlError(SqlState::kInvalidArgumentForNtile,
                     "argument of ntile must be greater than zero");
    }
    const auto [size, large_count] =
        std::div(static_cast<int64_t>(partition_.get_row_count()), bucket_count.get_integer());
    const auto index = static_cast<int64_t>(next_index_);
    const bool is_in_large_bucket = size == 0 || index < large_count * (size + 1);
    return Value::from_integer(
        1 + (is_in_large_bucket ? index / (size + 1) : (index - large_count) / size));
  }

  [[nodiscard]] Value find_shifted_value(const WindowCall& call) const {
    const Value& offset = get_argument(call, 1, next_index_);
    if (offset.is_null()) return {};
    const int64_t index = static_cast<int64_t>(next_index_) +
                          offset.get_integer() * (call.function == WindowFunction::kLag ? -1 : 1);
    const bool has_row = index >= 0 && std::cmp_less(index, partition_.get_row_count());
    return has_row ? get_argument(call, 0, index) : get_argument(call, 2, next_index_);
  }

  // first_value, last_value and nth_value.
  Value find_frame_value(const WindowCall& call) {
    uint64_t skip_count = 0;
    if (call.function == WindowFunction::kNthValue) {
      const Value& number = get_argument(call, 1, next_index_);
      if (number.is_null()) return {};
      if (number.get_integer() <= 0) {
        throw SqlError(SqlState::kInvalidArgumentForNthValue,
                       "argument of nth_value must be greater than zero");
      }
      skip_count = number.get_integer() - 1;
    }
    const Range frame = partition_.find_frame(next_index_);
    for (size_t offset = has_exclusion() ? 0 : std::exchange(skip_count, 0);
         offset < frame.end - frame.start; ++offset, ++step_count_) {
      const size_t index = call.function == WindowFunction::kLastValue ? frame.end - 1 - offset
                                                                       : frame.start + offset;
      if (!partition_.is_excluded(index, next_index_) && skip_count-- == 0) {
        return get_argument(call, 0, index);
      }
    }
    return {};
  }

  const WindowNode& node_;
  BufferedInput input_;
  ExecutionContext& context_;
  WindowPartition partition_;
  // Parallel to the calls. Null for a call that is not an aggregate.
  std::vector<std::unique_ptr<SlidingAggregate>> aggregates_;
  size_t next_index_ = 0;
  bool has_offsets_ = false;
  size_t step_count_ = 0;
};

}  // namespace

OperatorPtr create_window_operator(const WindowNode& node, OperatorPtr input,
                                   ExecutionContext& context) {
  return std::make_unique<WindowOperator>(node, std::move(input), context);
}

}  // namespace tessera
