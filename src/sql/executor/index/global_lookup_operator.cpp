// The Gather of a Scan whose shards a global index selects.

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/operator.h"
#include "sql/executor/ordered_locks.h"
#include "sql/executor/shard_requests.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {
namespace {

// Whether the fragment `node` has no result unless its scan finds a row.
bool is_row_driven(const PlanNode& node) {
  return !std::holds_alternative<AggregateNode>(node.operation) &&
         (node.inputs.empty() || (node.inputs.size() == 1 && is_row_driven(*node.inputs[0])));
}

bool is_volatile(const ExpressionPtr& expression) {
  return expression && expression->volatility == Volatility::kVolatile;
}

// Whether the row-driven fragment `node` can run again after an empty result: it takes no locks,
// and no volatile expression can have removed its row.
bool can_retry_fragment(const PlanNode& node) {
  const PlanOperation& operation = node.operation;
  if (const auto* scan = std::get_if<ScanNode>(&operation)) return !is_volatile(scan->filter);
  const auto* limit = std::get_if<LimitNode>(&operation);
  return (std::holds_alternative<ProjectNode>(operation) ||
          std::holds_alternative<SortNode>(operation) ||
          std::holds_alternative<DistinctNode>(operation) ||
          (limit != nullptr && !is_volatile(limit->count) && !is_volatile(limit->offset))) &&
         can_retry_fragment(*node.inputs[0]);
}

// The entries and the rows must be read at one snapshot, which takes a round to all shards, because
// the shard of a row is not known before its entry has been read.
//
// The lookup of one unique key first tries without that round, with a snapshot on each of the two
// shards. No entry means no row at the first snapshot, and a row that is found is the only one at
// the second. Only an entry without a matching row is ambiguous: the row can have moved. A
// fragment that must run only once first verifies the entry at a snapshot of those two shards.
class GlobalLookupOperator final : public Operator {
 public:
  GlobalLookupOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        fragment_(std::get<GatherNode>(node.operation).fragment),
        scan_(*find_scan(node)),
        context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(count_output_columns(node_));
    if (stream_) {
      if (decoder_.has_rows()) co_await context_.yield_if_needed();
    } else if (!co_await start_request()) {
      co_return false;
    }
    while (!decoder_.has_rows()) {
      if (!co_await read_results()) co_return false;
    }
    decoder_.decode_rows(batch, max_row_count);
    co_return true;
  }

 private:
  // Returns false if the fragment has no result.
  Task<bool> start_request() {
    std::optional<std::vector<GlobalEntryOperation>> lookups;
    co_await ComputationStep(context_, [&] { lookups = list_shard_lookups(scan_, context_); });
    const bool has_snapshot = context_.plan->has_several_cursors;
    if (!has_snapshot && lookups && lookups->size() == 1 &&
        scan_.shard_lookup->index.descriptor.has_unique_entries() && is_row_driven(node_)) {
      std::vector<ShardInput> shards = co_await look_up_shards(*lookups, context_);
      if (shards.empty()) co_return false;
      if (can_retry_fragment(*node_.inputs[0])) {
        send_request(std::move(shards));
        if (co_await read_results()) co_return true;
      } else {
        const ShardId row_shard_id = shards.front().shard_id;
        co_await acquire_statement_snapshot(context_);
        shards = co_await look_up_shards(*lookups, context_);
        if (shards.empty()) co_return false;
        if (shards.front().shard_id == row_shard_id) {
          send_request(std::move(shards));
          co_return true;
        }
      }
    }
    ShardList all_shard_ids;
    co_await ComputationStep(context_, [&] { all_shard_ids = select_shards(scan_, context_); });
    if (!has_snapshot) co_await acquire_statement_snapshot(context_);
    std::vector<ShardInput> shards;
    if (lookups) {
      shards = co_await look_up_shards(std::move(*lookups), context_);
      // Some shard must check the relation's version and produce the aggregates of no rows.
      if (shards.empty()) shards.push_back({.shard_id = all_shard_ids.front()});
    } else {
      for (const ShardId shard_id : all_shard_ids) shards.push_back({.shard_id = shard_id});
    }
    if (shards.size() > 1 && context_.dispatcher->requires_lock_order())
      co_await lock_scanned_rows_in_order(node_, shards, context_);
    send_request(std::move(shards));
    co_return true;
  }

  void send_request(std::vector<ShardInput> shards) {
    stream_ =
        send_fragment(node_, fragment_, std::move(shards), /*is_last_request=*/false, context_);
  }

  // Returns false at the end of the stream.
  Task<bool> read_results() {
    if (!co_await stream_->read_batch(decoder_.get_buffer())) co_return false;
    decoder_.start_batch(context_);
    co_return true;
  }

  const PlanNode& node_;
  const Fragment& fragment_;
  const ScanNode& scan_;
  ExecutionContext& context_;
  std::unique_ptr<ShardStream> stream_;
  ResultDecoder decoder_;
};

}  // namespace

OperatorPtr create_global_lookup_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<GlobalLookupOperator>(node, context);
}

}  // namespace tessera
