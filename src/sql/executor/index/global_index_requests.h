#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/executor/index/index_entries.h"

// The coordinator's side of global indexes, and how their changes reach it.
namespace tessera {

std::vector<ShardInput> list_shard_inputs(absl::btree_map<ShardId, std::string> data_by_shard);

// For a fragment with `changes_global_indexes`, a worker calls this on each result batch. It moves
// ExecutionContext::global_entry_changes into `batch`.
void append_global_entry_changes(ExecutionContext& context, std::string& batch);
// The inverse, which appends them to `changes`.
void take_global_entry_changes(std::string& batch, std::string& changes);
// Returns a stream with the batches of `stream` as they were before append_global_entry_changes.
// It moves the changes to `context`, and writes them if they become many. With `has_ordered_rows`,
// the caller does that between its requests, because the batches are not in the rows' order.
std::unique_ptr<ShardStream> collect_global_entry_changes(std::unique_ptr<ShardStream> stream,
                                                          bool has_ordered_rows,
                                                          ExecutionContext& context);
// Writes ExecutionContext::global_entry_changes. Throws 23505.
Task<> write_global_entries(ExecutionContext& context);

// Locks the values of the encoded kVerify or kLookUp `operations` of the index of `node`, and runs
// them as a statement of its own. Appends those that find a conflict to `conflicts`, or throws
// 23505 or 23P01 if that is null.
Task<> check_locked_keys(GlobalEntriesNode node, std::string_view operations,
                         FormatContext format_context, ShardDispatcher& dispatcher,
                         std::vector<GlobalEntryOperation>* conflicts);

// A result of a lookup or a probe.
struct GlobalEntryMatch {
  size_t ordinal = 0;
  ShardId row_shard = 0;
};

// Runs `operations`, which are of one index and of which either all take locks or none, in one
// request.
Task<std::vector<GlobalEntryMatch>> run_global_operations(
    std::vector<GlobalEntryOperation> operations, ExecutionContext& context);

// Returns the lookups of the keys that ScanNode::shard_lookup selects, or nothing if `scan` must
// read all shards. Each ordinal is the index of a key range of the scan.
std::optional<std::vector<GlobalEntryOperation>> list_shard_lookups(const ScanNode& scan,
                                                                    ExecutionContext& context);
// Returns the shards that have rows for `lookups`, each with its ordinals as input.
Task<std::vector<ShardInput>> look_up_shards(std::vector<GlobalEntryOperation> lookups,
                                             ExecutionContext& context);

}  // namespace tessera
