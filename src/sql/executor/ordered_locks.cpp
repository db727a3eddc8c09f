#include "sql/executor/ordered_locks.h"

#include <algorithm>
#include <optional>

#include "sql/executor/fragment_messages.h"
#include "sql/executor/shard_requests.h"
#include "sql/fragment/fragment_codec.h"
#include "sql/plan/plan_traversal.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Each row can take a round trip.
constexpr size_t kMaxOrderedByteCount = size_t{1} << 20;

// Returns the mode in which the fragment `node` waits for the lock of each row of its Scan.
std::optional<RowLockMode> find_lock_mode(const PlanNode& node) {
  if (std::holds_alternative<ProjectNode>(node.operation)) return find_lock_mode(*node.inputs[0]);
  if (node.inputs.size() != 1 || !std::holds_alternative<ScanNode>(node.inputs[0]->operation))
    return std::nullopt;
  if (std::holds_alternative<DeleteNode>(node.operation)) return kUpdateLock;
  if (const auto* update = std::get_if<UpdateNode>(&node.operation);
      update != nullptr && update->strategy != UpdateNode::Strategy::kEscrow)
    return kNoKeyUpdateLock;
  if (const auto* lock = std::get_if<LockNode>(&node.operation);
      lock != nullptr && lock->policy.wait_policy == LockWaitPolicy::kWait)
    return lock->policy.mode;
  return std::nullopt;
}

// Returns no rows if the Scan of `node` has too many.
Task<std::vector<RowLocation>> read_row_locations(const PlanNode& node,
                                                  std::vector<ShardInput> shards,
                                                  ExecutionContext& context) {
  const ScanNode& scan = *find_scan(node);
  const size_t column_count = scan.relation->columns.size();
  const PlanNodePtr root =
      make_plan_node(ProjectNode{{make_column(column_count, TypeId::kInt4),
                                  make_column(column_count + 1, TypeId::kBytea)}},
                     make_plan_node(ScanNode{.relation = scan.relation,
                                             .filter = scan.filter,
                                             .restrictions = scan.restrictions,
                                             .index = scan.index,
                                             .inverted_indexes = scan.inverted_indexes}));
  const Fragment fragment = encode_fragment(*root, scan.relation);
  for (ShardInput& shard : shards) shard = {.shard_id = shard.shard_id};
  const std::unique_ptr<ShardStream> stream =
      send_fragment(node, fragment, std::move(shards), /*is_last_request=*/false, context);
  ResultDecoder decoder;
  RowBatch batch;
  batch.reset_rows(2);
  std::vector<RowLocation> rows;
  for (size_t byte_count = 0; co_await stream->read_batch(decoder.get_buffer());) {
    byte_count += decoder.get_buffer().size();
    decoder.start_batch(context);
    decoder.decode_rows(batch, kMaxOrderedRowCount);
    if (decoder.has_rows() || byte_count > kMaxOrderedByteCount) co_return rows;
  }
  for (size_t index = 0; index < batch.get_row_count(); ++index) {
    const std::span<const Value> row = batch.get_row(index);
    rows.emplace_back(row[1].get_string(), static_cast<ShardId>(row[0].get_integer()));
  }
  co_return rows;
}

// `original` is the fragment that needs the locks.
Task<> lock_rows(const Fragment& original, RowLockMode mode, std::vector<RowLocation> rows,
                 ExecutionContext& context) {
  PlanNodePtr scan =
      make_plan_node(ScanNode{.relation = original.relation, .reads_input_keys = true});
  const PlanNodePtr root = make_plan_node(ProjectNode{{make_constant({}, TypeId::kBool)}},
                                          make_plan_node(LockNode{{mode}}, std::move(scan)));
  const Fragment fragment = encode_fragment(*root, original.relation);
  std::ranges::sort(rows);
  for (auto row = rows.begin(); row != rows.end();) {
    ShardInput input{.shard_id = row->second};
    for (; row != rows.end() && row->second == input.shard_id; ++row)
      encode_value(Value::from_string(row->first), input.data);
    const std::unique_ptr<ShardStream> stream = context.dispatcher->start_request(
        {.program = fragment.program,
         .arguments = encode_arguments(fragment, context),
         .shards = {std::move(input)},
         .relation = fragment.relation->get_relation_version(),
         .takes_locks = true,
         .is_preliminary_lock = true,
         .relation_lock = {original.writes_rows ? LockMode::kRowExclusive : LockMode::kRowShare}});
    for (std::string batch; co_await stream->read_batch(batch);) {
    }
  }
}

}  // namespace

Task<> lock_scanned_rows_in_order(const PlanNode& node, std::vector<ShardInput> shards,
                                  ExecutionContext& context) {
  const std::optional<RowLockMode> mode = find_lock_mode(*node.inputs[0]);
  const ExpressionPtr& filter = find_scan(node)->filter;
  if (!mode || (filter && filter->volatility == Volatility::kVolatile)) co_return;
  std::vector<RowLocation> rows = co_await read_row_locations(node, std::move(shards), context);
  co_await lock_rows(std::get<GatherNode>(node.operation).fragment, *mode, std::move(rows),
                     context);
}

Task<> lock_input_rows_in_order(const PlanNode& node, std::vector<RowLocation> rows,
                                ExecutionContext& context) {
  const std::optional<RowLockMode> mode = find_lock_mode(*node.inputs[1]);
  if (!mode || !find_scan(*node.inputs[1])->reads_input_keys || rows.size() > kMaxOrderedRowCount)
    co_return;
  co_await lock_rows(std::get<KeyedGatherNode>(node.operation).fragment, *mode, std::move(rows),
                     context);
}

}  // namespace tessera
