#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/distinct_operator.h"
#include "sql/executor/operators/row_set.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {

namespace {

// A partial aggregate that has this many groups, and hardly more rows, saves the coordinator no
// work. From then on it outputs its groups while they still fit in the CPU's cache.
constexpr size_t kSampledGroupCount = 65536;
constexpr size_t kCachedGroupCount = 2048;

// PostgreSQL removes duplicates by sorting, which shows in the results of some aggregates.
bool is_order_visible(const AggregateFunction& function) { return function.name.ends_with("_agg"); }

// As AggregateNode::omitted_keys.
using GroupingSets = std::span<const std::vector<uint32_t>>;

// The execution state of one AggregateCall.
struct Accumulator {
  const AggregateCall* call = nullptr;
  // The aggregate's part of a group's state.
  size_t state_offset = 0;
  size_t state_size = 0;
  // The memory size of the state can change much.
  bool has_string_state = false;
  // For the current row: the group index and the arguments.
  Row inputs;
  // For DISTINCT: the values of `inputs`, which are accumulated after the last row.
  std::unique_ptr<BudgetedSpool> distinct_inputs;
};

// Groups are output in the order of their first rows, unless they do not fit in memory. Then a
// partial aggregate outputs a group several times, and any other spills the rows of new groups.
class AggregateOperator final : public Operator {
 public:
  AggregateOperator(const AggregateNode& node, ExpressionList keys, GroupingSets sets,
                    OperatorPtr input, ExecutionContext& context)
      : node_(node),
        keys_(std::move(keys)),
        sets_(sets),
        input_(std::move(input)),
        context_(context),
        groups_(keys_.size(), context, create_accumulators()) {
    // Without keys, there is a group even if there are no rows.
    if (keys_.empty()) groups_.insert_row({});
    for (size_t index = 0; index < sets_.size(); ++index) {
      if (sets_[index].size() < keys_.size() - 1) continue;
      Row key(keys_.size());
      apply_set(index, key);
      groups_.insert_row(key);
    }
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (partition_groups_) co_return co_await partition_groups_->read_batch(batch, max_row_count);
    if (next_group_ == 0) {
      co_await consume_input();
    } else {
      co_await context_.yield_if_needed();
    }
    co_await ComputationStep(context_, [&] { output_groups(batch, max_row_count); });
    if (next_group_ < groups_.get_row_count()) co_return true;
    groups_.clear_rows();
    if (keys_.empty() && input_) groups_.insert_row({});
    next_group_ = 0;
    consumed_row_count_ = 0;
    if (partitions_) {
      partition_groups_ = create_concatenation_operator(
          RowPartitions::kCount, [this](size_t index) { return aggregate_partition(index); },
          context_);
    }
    co_return input_ || partitions_;
  }

 private:
  [[nodiscard]] bool is_partial() const { return node_.mode == AggregateMode::kPartial; }

  // Returns the initial state of a group.
  Row create_accumulators() {
    Row state;
    for (const AggregateCall& call : node_.aggregates) {
      const AggregateFunction& function = *call.function;
      accumulators_.push_back(
          {.call = &call,
           .state_offset = state.size(),
           .state_size = function.initial_state.size(),
           .has_string_state = std::ranges::any_of(function.state_types,
                                                   [](TypeId type) {
                                                     return get_type_info(type).length < 0 &&
                                                            type != TypeId::kNumeric;
                                                   }),
           .inputs = Row(1 + call.arguments.size()),
           .distinct_inputs =
               call.is_distinct ? std::make_unique<BudgetedSpool>(context_) : nullptr});
      state.insert(state.end(), function.initial_state.begin(), function.initial_state.end());
    }
    state_size_ = state.size();
    return state;
  }

  Task<> consume_input() {
    while (input_) {
      if (!co_await input_->read_batch(input_rows_, kBatchRowCount)) input_.reset();
      for (size_t index = 0; index < std::max<size_t>(sets_.size(), 1); ++index) {
        if (index > 0) co_await context_.yield_if_needed();
        consumed_row_count_ += input_rows_.get_row_count();
        next_row_ = 0;
        const auto step = [&] { consume_rows(index); };
        co_await ComputationStep(context_, step);
      }
      for (const Accumulator& accumulator : accumulators_) {
        if (accumulator.distinct_inputs) co_await accumulator.distinct_inputs->enforce_budget();
      }
      if (partitions_) {
        co_await partitions_->write_blocks();
      } else if (is_partial()) {
        if (should_output_early()) break;
      } else if (input_ && !keys_.empty() && groups_.get_memory().should_spill()) {
        partitions_ = std::make_unique<RowPartitions>(context_);
      }
    }
    for (Accumulator& accumulator : accumulators_) {
      if (accumulator.distinct_inputs) co_await accumulate_distinct_inputs(accumulator);
    }
  }

  bool should_output_early() {
    // A state such as that of string_agg is one row, and a large message delays its connection.
    if (keys_.empty()) return groups_.get_memory().get_byte_count() > kBatchByteCount;
    const size_t group_count = groups_.get_row_count();
    has_few_duplicates_ |=
        group_count >= kSampledGroupCount && consumed_row_count_ < group_count + group_count / 8;
    return groups_.get_memory().should_spill() ||
           (has_few_duplicates_ && group_count >= kCachedGroupCount);
  }

  void apply_set(size_t set_index, std::span<Value> key) const {
    key[0] = Value::from_integer(static_cast<int64_t>(set_index));
    for (const uint32_t index : sets_[set_index]) key[index] = Value();
  }

  void consume_rows(size_t set_index) {
    constexpr size_t kPrefetchRowCount = 64;
    const size_t row_count = input_rows_.get_row_count();
    if (keys_.empty()) {
      const std::span<Value> state = groups_.get_payload(0);
      for (; next_row_ < row_count; ++next_row_) {
        accumulate_row(0, state, input_rows_.get_row(next_row_));
      }
      return;
    }
    std::array<uint64_t, kPrefetchRowCount> hashes{};
    while (next_row_ < row_count) {
      const size_t start = next_row_;
      const size_t count = std::min(row_count - start, kPrefetchRowCount);
      key_rows_.reset_rows(keys_.size());
      for (size_t index = 0; index < count; ++index) {
        const std::span<Value> key = key_rows_.append_row();
        evaluate_expressions(keys_, input_rows_.get_row(start + index), context_, key);
        if (!sets_.empty()) apply_set(set_index, key);
        hashes[index] = hash_row(key);
      }
      groups_.prefetch_rows(std::span(hashes).first(count));
      for (size_t index = 0; index < count; ++index, ++next_row_) {
        consume_row(key_rows_.get_row(index), hashes[index], input_rows_.get_row(start + index));
      }
    }
  }

  void consume_row(std::span<const Value> key, uint64_t hash, std::span<const Value> row) {
    const std::optional<size_t> group =
        partitions_ ? groups_.find_row(key, hash) : groups_.insert_row(key, hash).index;
    if (group) return accumulate_row(*group, groups_.get_payload(*group), row);
    // The key can be volatile, so it is not evaluated again.
    spilled_row_.assign(row.begin(), row.end());
    spilled_row_.insert(spilled_row_.end(), key.begin(), key.end());
    partitions_->append_row(hash, spilled_row_);
  }

  OperatorPtr aggregate_partition(size_t index) {
    const size_t column_count = input_rows_.get_column_count();
    return std::make_unique<AggregateOperator>(
        node_, list_columns(column_count, keys_.size()), GroupingSets(),
        create_spool_operator(partitions_->take_partition(index), column_count + keys_.size(),
                              context_),
        context_);
  }

  void accumulate_row(size_t group, std::span<Value> state, std::span<const Value> row) {
    for (Accumulator& accumulator : accumulators_) {
      const AggregateCall& call = *accumulator.call;
      if (node_.mode == AggregateMode::kFinal) {
        update_state(accumulator, state, call.function->combine,
                     row.subspan(keys_.size() + accumulator.state_offset, accumulator.state_size));
        continue;
      }
      if (!evaluate_condition(call.filter, row, context_)) continue;
      const auto arguments = std::span(accumulator.inputs).subspan(1, call.arguments.size());
      evaluate_expressions(call.arguments, row, context_, arguments);
      if (!accumulator.distinct_inputs) {
        update_state(accumulator, state, call.function->accumulate, arguments);
        continue;
      }
      accumulator.inputs[0] = Value::from_integer(static_cast<int64_t>(group));
      accumulator.distinct_inputs->get_spool()->append_row(accumulator.inputs);
    }
  }

  void update_state(const Accumulator& accumulator, std::span<Value> group_state,
                    void (*update)(std::span<Value>, std::span<const Value>),
                    std::span<const Value> values) {
    const auto state = group_state.subspan(accumulator.state_offset, accumulator.state_size);
    if (!accumulator.has_string_state) return update(state, values);
    groups_.get_memory().release_bytes(get_row_memory_size(state));
    update(state, values);
    groups_.get_memory().reserve_bytes(get_row_memory_size(state));
  }

  Task<> accumulate_distinct_inputs(Accumulator& accumulator) {
    const AggregateCall& call = *accumulator.call;
    const size_t argument_count = call.arguments.size();
    const DistinctNode distinct{list_columns(0, 1 + argument_count)};
    OperatorPtr inputs = create_spool_operator(accumulator.distinct_inputs->get_spool(),
                                               accumulator.inputs.size(), context_);
    inputs = create_unordered_distinct_operator(distinct, std::move(inputs), context_);
    std::vector<SortKey> sort_keys;
    if (is_order_visible(*call.function)) {
      for (const ExpressionPtr& key : distinct.keys) sort_keys.push_back({.expression = key});
      inputs = create_sort_operator(sort_keys, std::move(inputs), context_);
    }
    RowBatch batch;
    for (bool has_more = true; has_more;) {
      has_more = co_await inputs->read_batch(batch, kBatchRowCount);
      co_await ComputationStep(context_, [&] {
        for (size_t index = 0; index < batch.get_row_count(); ++index) {
          const std::span<const Value> row = batch.get_row(index);
          update_state(accumulator, groups_.get_payload(row[0].get_integer()),
                       call.function->accumulate, row.subspan(1, argument_count));
        }
      });
    }
    accumulator.distinct_inputs.reset();
  }

  void output_groups(RowBatch& batch, size_t max_row_count) {
    batch.reset_rows(keys_.size() + (is_partial() ? state_size_ : accumulators_.size()));
    for (; next_group_ < groups_.get_row_count() && batch.get_row_count() < max_row_count;
         ++next_group_) {
      const std::span<Value> state = groups_.get_payload(next_group_);
      auto output = std::ranges::copy(groups_.get_row(next_group_).first(keys_.size()),
                                      batch.append_row().begin())
                        .out;
      if (is_partial()) {
        std::ranges::move(state, output);
        continue;
      }
      for (const Accumulator& accumulator : accumulators_) {
        *output++ = accumulator.call->function->finalize(
            state.subspan(accumulator.state_offset, accumulator.state_size));
      }
    }
  }

  const AggregateNode& node_;
  const ExpressionList keys_;
  const GroupingSets sets_;
  // Null once it has been read.
  OperatorPtr input_;
  ExecutionContext& context_;
  std::vector<Accumulator> accumulators_;
  size_t state_size_ = 0;
  // The payload is the states of all aggregates.
  RowSet groups_;
  size_t next_group_ = 0;
  RowBatch input_rows_;
  size_t next_row_ = 0;
  RowBatch key_rows_;
  // Since `groups_` was empty.
  size_t consumed_row_count_ = 0;
  bool has_few_duplicates_ = false;
  // Each row is an input row followed by its key.
  std::unique_ptr<RowPartitions> partitions_;
  Row spilled_row_;
  OperatorPtr partition_groups_;
};

}  // namespace

OperatorPtr create_aggregate_operator(const AggregateNode& node, OperatorPtr input,
                                      ExecutionContext& context) {
  const bool is_final = node.mode == AggregateMode::kFinal;
  return std::make_unique<AggregateOperator>(
      node, is_final ? list_columns(0, node.group_keys.size()) : node.group_keys,
      is_final ? GroupingSets() : node.omitted_keys, std::move(input), context);
}

}  // namespace tessera
