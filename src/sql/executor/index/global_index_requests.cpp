#include "sql/executor/index/global_index_requests.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "catalog/table_indexes.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/executor/index/unique_key_changes.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/shard_requests.h"
#include "sql/executor/spill/spill_storage.h"
#include "sql/fragment/fragment_codec.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using Kind = GlobalEntryOperation::Kind;

using EncodedOperations = std::vector<GlobalEntryOperation::Encoded>;

constexpr size_t kMaxPendingChangeSize = size_t{4} << 20;
// Decoded operations are several times as large.
constexpr size_t kMaxVerifiedSize = size_t{1} << 20;
// A batch ends with its changes and their size.
constexpr size_t kTrailerSize = sizeof(uint32_t);

std::optional<IndexDescriptor> find_unverified_index(const RelationDescriptor& table,
                                                     RelationId index_id,
                                                     const ExecutionContext& context) {
  for (IndexDescriptor& index :
       list_unverified_indexes(table, context.dispatcher->get_lost_id_block())) {
    if (index.id == index_id) return std::move(index);
  }
  return std::nullopt;
}

// Whether the result of `operation` depends on the entries that exist.
bool reads_entries(const GlobalEntryOperation::Encoded& operation) {
  return operation.kind == Kind::kInsert
             ? operation.has_values
             : operation.kind == Kind::kTryInsert || operation.kind == Kind::kProbe ||
                   operation.kind == Kind::kLookUp || operation.kind == Kind::kVerify;
}

// `operations` are of one index, and either all or none of them take locks. With
// `reports_conflicts`, the insertions of unique entries are sent as kTryInsert.
std::unique_ptr<ShardStream> send_operations(EncodedOperations operations, bool is_concurrent,
                                             bool reports_conflicts, ExecutionContext& context) {
  const Fragment& fragment = context.plan->global_entry_fragments.at(
      {operations[0].index_id, /*takes_locks=*/operations[0].kind < Kind::kLookUp});
  if (const auto index = find_unverified_index(*fragment.relation, operations[0].index_id, context);
      index && std::ranges::any_of(operations, reads_entries)) {
    throw SqlError(SqlState::kSerializationFailure,
                   R"(index "{}" has not been verified since a worker was abandoned)", index->name)
        .with_detail("The coordinators verify and repair it. Their logs name any duplicate key.");
  }
  // A row can take a key that another row of the statement has left.
  std::ranges::sort(operations, {}, [](const GlobalEntryOperation::Encoded& operation) {
    return std::tuple(operation.entry_shard, operation.kind,
                      get_row_position(operation.ordinal + 1), operation.encoded_key);
  });
  std::vector<ShardInput> inputs;
  for (const GlobalEntryOperation::Encoded& operation : operations) {
    if (inputs.empty() || inputs.back().shard_id != operation.entry_shard)
      inputs.push_back({.shard_id = operation.entry_shard});
    std::string_view bytes = operation.bytes;
    if (reports_conflicts && operation.kind == Kind::kInsert && operation.has_values) {
      skip_values(bytes, 1);
      encode_value(Value::from_integer(static_cast<int64_t>(Kind::kTryInsert)), inputs.back().data);
    }
    inputs.back().data += bytes;
  }
  return send_fragment(*context.plan->root, fragment, std::move(inputs), /*is_last_request=*/false,
                       context, is_concurrent);
}

// Calls `handle_row` for each result row of a request from send_operations.
Task<> read_results(ShardStream& stream, ExecutionContext& context,
                    absl::FunctionRef<void(std::span<const Value>)> handle_row) {
  ResultDecoder decoder;
  RowBatch rows;
  while (co_await stream.read_batch(decoder.get_buffer())) {
    rows.reset_rows(2);
    decoder.start_batch(context);
    decoder.decode_rows(rows, std::numeric_limits<size_t>::max());
    for (size_t index = 0; index < rows.get_row_count(); ++index) handle_row(rows.get_row(index));
  }
}

// The kTryInsert operations of one index that have found an entry.
struct Conflicts {
  void add_result(GlobalEntryOperation insertion, ShardId owner_shard) {
    waits.push_back({.kind = Kind::kAwaitOwner,
                     .index_id = insertion.index_id,
                     .entry_shard = owner_shard,
                     .key = kLocalEntryTag + insertion.key.substr(1),
                     .values = insertion.values});
    insertion.kind = Kind::kInsert;
    insertions.push_back(std::move(insertion));
  }

  std::vector<GlobalEntryOperation> waits;
  std::vector<GlobalEntryOperation> insertions;
};

// Handles the encoded `changes`. Unless `unique_insertions` is null, it gets the insertions of
// unique entries instead.
//
// All indexes are written at once. Two transactions that insert equal rows can then deadlock, each
// with the key of another index. The victim's second attempt writes one index at a time.
Task<> write_changes(std::string changes, std::string* unique_insertions,
                     ExecutionContext& context) {
  absl::btree_map<RelationId, EncodedOperations> operations_by_index;
  for (std::string_view input = changes; !input.empty();) {
    const auto operation = GlobalEntryOperation::split_operation(input);
    if (operation.kind >= Kind::kFreeKey) {
      context.unique_key_changes->add_change(operation);
    } else if (operation.kind >= Kind::kRetryRow) {
      context.upsert_operations += operation.bytes;
    } else if (operation.kind == Kind::kVerify) {
      context.pending_keys->add_deferrable_key(operation.index_id, operation.bytes);
    } else if (unique_insertions != nullptr && operation.kind == Kind::kInsert &&
               operation.has_values) {
      *unique_insertions += operation.bytes;
    } else {
      operations_by_index[operation.index_id].push_back(operation);
    }
  }
  const bool is_concurrent =
      operations_by_index.size() > 1 && !context.dispatcher->requires_lock_order();
  absl::InlinedVector<std::unique_ptr<ShardStream>, 4> streams;
  absl::btree_map<RelationId, Conflicts> conflicts_by_index;
  const auto add_conflict = [&](std::span<const Value> row) {
    std::string_view input = row[0].get_string();
    GlobalEntryOperation insertion = GlobalEntryOperation::decode_operation(input);
    Conflicts& conflicts = conflicts_by_index[insertion.index_id];
    conflicts.add_result(std::move(insertion), static_cast<ShardId>(row[1].get_integer()));
  };
  for (auto& [index_id, operations] : operations_by_index) {
    auto stream =
        send_operations(std::move(operations), is_concurrent, /*reports_conflicts=*/true, context);
    if (is_concurrent) {
      streams.push_back(std::move(stream));
    } else {
      co_await read_results(*stream, context, add_conflict);
    }
  }
  for (const auto& stream : streams) co_await read_results(*stream, context, add_conflict);
  // As in PostgreSQL, a conflict counts only once the writer of the conflicting row has ended.
  for (auto& [index_id, conflicts] : conflicts_by_index) {
    co_await run_global_operations(std::move(conflicts.waits), context);
    co_await run_global_operations(std::move(conflicts.insertions), context);
  }
  if (context.unique_key_changes->has_changes())
    co_await context.unique_key_changes->enforce_budget();
  if (context.pending_keys->should_spill()) co_await context.pending_keys->spill_keys();
}

// The workers' batches arrive in no order, so a unique entry is inserted only after all deletions
// of the request. Until then, the insertions wait in a temporary file.
class ChangeCollectingStream final : public ShardStream {
 public:
  ChangeCollectingStream(std::unique_ptr<ShardStream> stream, ExecutionContext& context,
                         size_t max_pending_size)
      : stream_(std::move(stream)), context_(context), max_pending_size_(max_pending_size) {}

  Task<bool> read_batch(std::string& batch) override {
    while (co_await stream_->read_batch(batch)) {
      take_global_entry_changes(batch, context_.global_entry_changes);
      if (context_.global_entry_changes.size() >= max_pending_size_) co_await write_deletions();
      if (!batch.empty()) co_return true;
    }
    if (insertions_.empty()) co_return false;
    co_await write_deletions();
    for (const SpilledBlock& block : std::exchange(insertions_, {}))
      co_await write_changes(co_await read_block(block), nullptr, context_);
    co_return false;
  }

 private:
  Task<> write_deletions() {
    std::string insertions;
    co_await write_changes(std::exchange(context_.global_entry_changes, {}), &insertions, context_);
    if (insertions.empty()) co_return;
    insertions_.push_back(co_await write_block(
        insertions_.empty() ? context_.spill_storage->create_file(context_.spill_quota)
                            : insertions_.back().file,
        std::move(insertions)));
  }

  std::unique_ptr<ShardStream> stream_;
  ExecutionContext& context_;
  size_t max_pending_size_;
  std::vector<SpilledBlock> insertions_;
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
  const bool keeps_changes = has_ordered_rows || context.spill_storage == nullptr;
  return std::make_unique<ChangeCollectingStream>(std::move(stream), context,
                                                  keeps_changes ? SIZE_MAX : kMaxPendingChangeSize);
}

Task<> write_global_entries(ExecutionContext& context) {
  return write_changes(std::exchange(context.global_entry_changes, {}), nullptr, context);
}

Task<std::vector<GlobalEntryMatch>> run_global_operations(
    std::vector<GlobalEntryOperation> operations, ExecutionContext& context) {
  std::vector<GlobalEntryMatch> matches;
  if (operations.empty()) co_return matches;
  std::string data;
  for (const GlobalEntryOperation& operation : std::exchange(operations, {}))
    operation.encode_operation(data);
  EncodedOperations encoded_operations;
  for (std::string_view input = data; !input.empty();)
    encoded_operations.push_back(GlobalEntryOperation::split_operation(input));
  const std::unique_ptr<ShardStream> stream = send_operations(
      std::move(encoded_operations), /*is_concurrent=*/false, /*reports_conflicts=*/false, context);
  const auto add_match = [&](std::span<const Value> row) {
    matches.push_back(
        {static_cast<size_t>(row[0].get_integer()), static_cast<ShardId>(row[1].get_integer())});
  };
  co_await read_results(*stream, context, add_match);
  co_return matches;
}

// Of two transactions with equal values, the second to lock them counts the entries of the first.
Task<> check_locked_keys(GlobalEntriesNode node, std::string_view operations,
                         FormatContext format_context, ShardDispatcher& dispatcher,
                         std::vector<GlobalEntryOperation>* conflicts) {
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
    for (const size_t start_size = operations.size();
         !operations.empty() && start_size - operations.size() < kMaxVerifiedSize;) {
      GlobalEntryOperation operation = GlobalEntryOperation::decode_operation(operations);
      // The table can have been rewritten since, and can then be on other shards.
      if (operation.index_id != index_id) continue;
      chunk.push_back(std::move(operation));
    }
    std::vector<GlobalEntryOperation> locks = chunk;
    for (GlobalEntryOperation& lock : locks) lock.kind = Kind::kLockValues;
    co_await run_global_operations(std::move(locks), context);
    co_await dispatcher.acquire_snapshot(SnapshotKind::kStable);
    if (conflicts == nullptr) {
      co_await run_global_operations(std::move(chunk), context);
      continue;
    }
    std::vector<GlobalEntryOperation> numbered = chunk;
    for (size_t index = 0; index < numbered.size(); ++index)
      numbered[index].ordinal = static_cast<int64_t>(index);
    for (const GlobalEntryMatch& match :
         co_await run_global_operations(std::move(numbered), context))
      conflicts->push_back(std::move(chunk.at(match.ordinal)));
  }
}

std::optional<std::vector<GlobalEntryOperation>> list_shard_lookups(const ScanNode& scan,
                                                                    ExecutionContext& context) {
  // The local entries are on the shards of their rows, and are lost only together with those.
  if (find_unverified_index(*scan.relation, scan.shard_lookup->index.descriptor.id, context))
    return std::nullopt;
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
