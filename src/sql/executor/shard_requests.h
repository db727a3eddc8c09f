#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/executor/restrictions.h"
#include "sql/plan/row_batch.h"

// The coordinator's side of running a fragment.
namespace tessera {

// Sends `fragment`, which belongs to `node`, to `shards`. `is_last_request` tells that `node` will
// send no other request. `is_concurrent` is as in ShardRequest.
std::unique_ptr<ShardStream> send_fragment(const PlanNode& node, const Fragment& fragment,
                                           std::vector<ShardInput> shards, bool is_last_request,
                                           ExecutionContext& context, bool is_concurrent = false);

// Returns the input of a request that inserts only `row`. It is in routed_insert_operator.cpp.
std::vector<ShardInput> encode_inserted_row(const RoutedInsertNode& insert,
                                            std::span<const Value> row, uint32_t shard_count);

SnapshotKind choose_snapshot_kind(const StatementPlan& plan);
// Calls ShardDispatcher::acquire_snapshot with that kind.
Task<> acquire_statement_snapshot(ExecutionContext& context);

// For a tree that will not be read: throws kStalePlan if one of its relations has changed.
Task<> check_relation_versions(const PlanNode& node, ExecutionContext& context);

// For a query that can be suspended: checks the relation versions of the fragments that it has not
// sent, so that it survives online DDL before their first requests. Throws kStalePlan.
Task<> check_unsent_fragments(ExecutionContext& context);
// The result can have duplicates.
std::vector<RelationId> list_scanned_index_ids(const StatementPlan& plan);

// Decodes the result batches of a fragment.
class ResultDecoder {
 public:
  // The string to read the next batch into, once has_rows is false. Then call start_batch.
  std::string& get_buffer() { return buffer_; }
  // Adds the batch's affected row count to `context`.
  void start_batch(ExecutionContext& context);
  // The same for a fragment that changes no references. Returns the affected row count.
  uint64_t start_plain_batch();
  [[nodiscard]] bool has_rows() const { return !remaining_rows_.empty(); }
  // Appends rows to `batch` until it has `max_row_count`. `skips_ordinal` omits the last column of
  // an Insert's rows.
  void decode_rows(RowBatch& batch, size_t max_row_count, bool skips_ordinal = false);

 private:
  std::string buffer_;
  std::string_view remaining_rows_;
  Row row_;
};

}  // namespace tessera
