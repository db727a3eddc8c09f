#include "sql/executor/index/global_index_requests.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/executor/index/unique_key_changes.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/shard_requests.h"
#include "sql/fragment/fragment_codec.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using Kind = GlobalEntryOperation::Kind;

constexpr size_t kMaxPendingChangeSize = size_t{8} << 20;
// A batch ends with its changes and their size.
constexpr size_t kTrailerSize = sizeof(uint32_t);

class ChangeCollectingStream final : public ShardStream {
 public:
  ChangeCollectingStream(std::unique_ptr<ShardStream> stream, ExecutionContext& context,
                         size_t max_pending_size)
      : stream_(std::move(stream)), context_(context), max_pending_size_(max_pending_size) {}

  Task<bool> read_batch(std::string& batch) override {
    while (co_await stream_->read_batch(batch)) {
      take_global_entry_changes(batch, context_.global_entry_changes);
      if (context_.global_entry_changes.size() >= max_pending_size_) {
        co_await write_global_entries(context_);
      }
      if (!batch.empty()) co_return true;
    }
    co_return false;
  }

 private:
  std::unique_ptr<ShardStream> stream_;
  ExecutionContext& context_;
  size_t max_pending_size_;
};

}  // namespace

std::vector<ShardInput> list_shard_inputs(absl::btree_map<ShardId, std::string> data_by_shard) {
  std::vector<ShardInput> inputs;
  inputs.reserve(data_by_shard.size());
  for (auto& [shard_id, data] : data_by_shard) inputs.push_back({shard_id, std::move(data)});
  return inputs;
}

void append_global_entry_changes(ExecutionContext& context, std::string& batch) {
  std::string& changes = context.global_entry_changes;
  if (batch.empty() && changes.empty()) return;
  batch.append(changes).append(kTrailerSize, '\0');
  boost::endian::store_little_u32(
      reinterpret_cast<unsigned char*>(batch.data() + batch.size() - kTrailerSize), changes.size());
  changes.clear();
}

void take_global_entry_changes(std::string& batch, std::string& changes) {
  const size_t end = batch.size() - std::min(batch.size(), kTrailerSize);
  const size_t size = batch.size() < kTrailerSize
                          ? SIZE_MAX
                          : boost::endian::load_little_u32(
                                reinterpret_cast<const unsigned char*>(batch.data() + end));
  if (size > end) {
    throw SqlError(SqlState::kProtocolViolation, "result batch has malformed index changes");
  }
  changes.append(batch, end - size, size);
  batch.resize(end - size);
}

std::unique_ptr<ShardStream> collect_global_entry_changes(std::unique_ptr<ShardStream> stream,
                                                          bool has_ordered_rows,
                                                          ExecutionContext& context) {
  return std::make_unique<ChangeCollectingStream>(
      std::move(stream), context, has_ordered_rows ? SIZE_MAX : kMaxPendingChangeSize);
}

// One index at a time: two transactions that insert equal rows would otherwise deadlock, each with
// the key of another index, instead of one getting 23505.
Task<> write_global_entries(ExecutionContext& context) {
  const std::string changes = std::exchange(context.global_entry_changes, {});
  absl::btree_map<RelationId, std::vector<GlobalEntryOperation>> operations_by_index;
  for (std::string_view input = changes; !input.empty();) {
    auto operation = GlobalEntryOperation::decode_operation(input);
    if (operation.kind >= Kind::kFreeKey) {
      context.unique_key_changes->add_change(operation);
    } else if (operation.kind >= Kind::kRetryRow) {
      operation.encode_operation(context.upsert_operations);
    } else if (operation.kind == Kind::kVerify) {
      context.pending_keys->add_deferrable_key(operation);
    } else {
      operations_by_index[operation.index_id].push_back(std::move(operation));
    }
  }
  for (auto& [index_id, operations] : operations_by_index)
    co_await run_global_operations(std::move(operations), context);
  if (context.unique_key_changes->has_changes())
    co_await context.unique_key_changes->enforce_budget();
  if (context.pending_keys->should_spill()) co_await context.pending_keys->spill_keys();
}

Task<std::vector<GlobalEntryMatch>> run_global_operations(
    std::vector<GlobalEntryOperation> operations, ExecutionContext& context) {
  std::vector<GlobalEntryMatch> matches;
  if (operations.empty()) co_return matches;
  const Fragment& fragment = context.plan->global_entry_fragments.at(
      {operations[0].index_id, /*takes_locks=*/operations[0].kind < Kind::kLookUp});
  // A row can take a key that another row of the statement has left.
  std::ranges::sort(operations, {}, [](const GlobalEntryOperation& operation) {
    return std::tuple(operation.kind, get_row_position(operation.ordinal + 1),
                      std::string_view(operation.key));
  });
  absl::btree_map<ShardId, std::string> data_by_shard;
  for (const GlobalEntryOperation& operation : std::exchange(operations, {})) {
    operation.encode_operation(data_by_shard[operation.entry_shard]);
  }
  const std::unique_ptr<ShardStream> stream =
      send_fragment(*context.plan->root, fragment, list_shard_inputs(std::move(data_by_shard)),
                    /*is_last_request=*/false, context);
  ResultDecoder decoder;
  RowBatch rows;
  while (co_await stream->read_batch(decoder.get_buffer())) {
    rows.reset_rows(2);
    decoder.start_batch(context);
    decoder.decode_rows(rows, std::numeric_limits<size_t>::max());
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      const std::span<const Value> row = rows.get_row(index);
      matches.push_back(
          {static_cast<size_t>(row[0].get_integer()), static_cast<ShardId>(row[1].get_integer())});
    }
  }
  co_return matches;
}

// Of two transactions with equal values, the second to lock them counts the entries of the first.
Task<> verify_unique_keys(GlobalEntriesNode node, std::string_view operations,
                          FormatContext format_context, ShardDispatcher& dispatcher) {
  const RelationId index_id = node.index.descriptor.id;
  StatementPlan plan;
  plan.root = make_plan_node(ValuesNode{});
  for (const bool takes_locks : {false, true}) {
    node.takes_locks = takes_locks;
    plan.global_entry_fragments[{index_id, takes_locks}] =
        encode_fragment(*make_plan_node(node), node.relation);
  }
  ExecutionContext context;
  static_cast<FormatContext&>(context.functions) = std::move(format_context);
  context.shard_count = dispatcher.get_shard_count();
  context.plan = &plan;
  context.dispatcher = &dispatcher;
  while (!operations.empty()) {
    std::vector<GlobalEntryOperation> chunk;
    absl::btree_set<ShardId> shard_ids;
    for (const size_t start_size = operations.size();
         !operations.empty() && start_size - operations.size() < kMaxPendingChangeSize;) {
      GlobalEntryOperation operation = GlobalEntryOperation::decode_operation(operations);
      // The table can have been rewritten since, and can then be on other shards.
      if (operation.index_id != index_id) continue;
      operation.kind = Kind::kLockValues;
      shard_ids.insert(operation.entry_shard);
      chunk.push_back(std::move(operation));
    }
    co_await run_global_operations(chunk, context);
    const std::vector<ShardId> sorted_shard_ids(shard_ids.begin(), shard_ids.end());
    co_await dispatcher.acquire_snapshot({&node.relation->id, 1}, sorted_shard_ids);
    for (GlobalEntryOperation& operation : chunk) operation.kind = Kind::kVerify;
    co_await run_global_operations(std::move(chunk), context);
  }
}

std::optional<std::vector<GlobalEntryOperation>> list_shard_lookups(const ScanNode& scan,
                                                                    ExecutionContext& context) {
  KeyRangeSelection selection(scan, *scan.shard_lookup, kGlobalEntryTag, context);
  if (!selection.has_all_key_values()) return std::nullopt;
  std::vector<GlobalEntryOperation> lookups;
  for (const KeyRange& range : selection.get_ranges()) {
    const ShardId entry_shard = get_global_entry_shard(range.start, context.shard_count);
    lookups.push_back({.kind = Kind::kLookUp,
                       .index_id = scan.shard_lookup->index.descriptor.id,
                       .entry_shard = entry_shard,
                       .key = range.start,
                       .ordinal = std::ssize(lookups)});
  }
  return lookups;
}

Task<std::vector<ShardInput>> look_up_shards(std::vector<GlobalEntryOperation> lookups,
                                             ExecutionContext& context) {
  std::vector<GlobalEntryMatch> matches =
      co_await run_global_operations(std::move(lookups), context);
  std::ranges::sort(matches, {}, &GlobalEntryMatch::ordinal);
  absl::btree_map<ShardId, std::string> data_by_shard;
  for (const auto& [ordinal, row_shard] : matches) {
    encode_value(Value::from_integer(static_cast<int64_t>(ordinal)), data_by_shard[row_shard]);
  }
  co_return list_shard_inputs(std::move(data_by_shard));
}

}  // namespace tessera
