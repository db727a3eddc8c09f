#include "sql/executor/shard_requests.h"

#include <algorithm>
#include <utility>

#include "catalog/table_indexes.h"
#include "common/check.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/executor/fragment_messages.h"
#include "sql/executor/index/global_entry_loader.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/plan_statistics.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

std::vector<RelationVersion> list_joined_versions(const Fragment& fragment) {
  std::vector<RelationVersion> versions;
  versions.reserve(fragment.joined_relations.size());
  for (const auto& relation : fragment.joined_relations) {
    versions.push_back(relation->get_relation_version());
  }
  for (const RelationId id : fragment.index_ids) versions.push_back({id, kValidIndexVersion});
  return versions;
}

// Returns whether a query that can be suspended has sent `fragment` before. The first request
// checks the versions, and the query must survive the online DDL after it.
bool record_fragment(const Fragment& fragment, ExecutionContext& context) {
  if (!context.has_row_limit || context.plan->command != CommandKind::kSelect ||
      std::ranges::any_of(context.plan->ctes, &CtePlan::is_modifying))
    return false;
  if (std::ranges::count(context.sent_fragments, &fragment) > 0) return true;
  context.sent_fragments.push_back(&fragment);
  return false;
}

Task<> check_fragment_versions(const Fragment& fragment, ExecutionContext& context) {
  const RelationDescriptor& relation = *fragment.relation;
  context.allows_whole_statement = false;
  const std::unique_ptr<ShardStream> stream =
      context.dispatcher->start_request({.program = fragment.program,
                                         .shards = {{.shard_id = get_first_shard(relation)}},
                                         .relation = relation.get_relation_version(),
                                         .joined_relations = list_joined_versions(fragment)});
  // A request without arguments has no results, so one read reaches its end.
  std::string batch;
  co_await stream->read_batch(batch);
}

void collect_fragments(const PlanNodePtr& node, std::vector<const Fragment*>& fragments) {
  if (!node) return;
  if (const auto* gather = std::get_if<GatherNode>(&node->operation))
    return fragments.push_back(&gather->fragment);
  if (const auto* gather = std::get_if<KeyedGatherNode>(&node->operation))
    fragments.push_back(&gather->fragment);
  for (const PlanNodePtr& input : node->inputs) collect_fragments(input, fragments);
}

std::vector<const Fragment*> list_fragments(const StatementPlan& plan) {
  std::vector<const Fragment*> fragments;
  collect_fragments(plan.root, fragments);
  for (const Subquery& subquery : plan.subqueries) collect_fragments(subquery.root, fragments);
  for (const CtePlan& cte : plan.ctes) collect_fragments(cte.root, fragments);
  for (const auto& [key, fragment] : plan.global_entry_fragments) fragments.push_back(&fragment);
  return fragments;
}

}  // namespace

std::unique_ptr<ShardStream> send_fragment(const PlanNode& node, const Fragment& fragment,
                                           std::vector<ShardInput> shards, bool is_last_request,
                                           ExecutionContext& context, bool is_concurrent) {
  if (context.statistics != nullptr) {
    NodeStatistics& statistics = context.statistics->nodes[&node];
    ++statistics.request_count;
    statistics.shard_count += shards.empty() ? context.shard_count : shards.size();
  }
  // Any operator above `node` could fail after the request has committed.
  const bool is_whole_statement = std::exchange(context.allows_whole_statement, false) &&
                                  is_last_request && &node == context.plan->root.get() &&
                                  !fragment.changes_global_indexes;
  context.has_sent_whole_statement = is_whole_statement;
  context.can_have_waited |= fragment.takes_locks;
  const bool is_load =
      fragment.takes_locks && context.dispatcher->is_loading(fragment.relation->id);
  const bool has_ordered_rows = std::holds_alternative<RoutedInsertNode>(node.operation);
  std::unique_ptr<ShardStream> stream = context.dispatcher->start_request(
      {.program = fragment.program,
       .arguments = encode_arguments(fragment, context),
       .shards = std::move(shards),
       .relation = fragment.relation->get_relation_version(),
       .joined_relations = list_joined_versions(fragment),
       .accepts_any_version = record_fragment(fragment, context),
       .takes_locks = fragment.takes_locks,
       .is_keyed = fragment.is_keyed,
       .is_whole_statement = is_whole_statement,
       .needs_undo_mark = !context.plan->subqueries.empty(),
       .has_ordered_rows = has_ordered_rows,
       .is_sequential = context.first_row_error != nullptr && has_ordered_rows &&
                        &fragment == &std::get<RoutedInsertNode>(node.operation).fragment,
       .is_concurrent = is_concurrent,
       .is_load = is_load,
       .relation_lock = {fragment.writes_rows ? LockMode::kRowExclusive : LockMode::kRowShare},
       .precedes_locks = context.plan->takes_locks && !fragment.takes_locks});
  if (context.first_row_error != nullptr)
    stream = collect_row_errors(std::move(stream), *context.first_row_error);
  if (context.plan->changes_references && fragment.writes_rows)
    stream = context.pending_keys->limit_memory(std::move(stream));
  if (!fragment.changes_global_indexes) return stream;
  // A load writes its entries in any order, so it can report either of two duplicates.
  if (is_load && context.first_row_error == nullptr)
    return load_global_entries(std::move(stream), context);
  return collect_global_entry_changes(std::move(stream), has_ordered_rows, context);
}

SnapshotKind choose_snapshot_kind(const StatementPlan& plan) {
  // Other sessions can observe a wait for a lock, or the call of a session function.
  return plan.takes_locks || plan.has_session_calls ? SnapshotKind::kStable : SnapshotKind::kHinted;
}

Task<> acquire_statement_snapshot(ExecutionContext& context) {
  return context.dispatcher->acquire_snapshot(choose_snapshot_kind(*context.plan));
}

Task<> check_relation_versions(const PlanNode& node, ExecutionContext& context) {
  const auto* gather = std::get_if<GatherNode>(&node.operation);
  if (gather == nullptr) {
    for (const PlanNodePtr& input : node.inputs) co_await check_relation_versions(*input, context);
    co_return;
  }
  co_await check_fragment_versions(gather->fragment, context);
}

Task<> check_unsent_fragments(ExecutionContext& context) {
  const std::vector<const Fragment*> fragments = list_fragments(*context.plan);
  for (const Fragment* fragment : fragments) {
    if (!record_fragment(*fragment, context)) co_await check_fragment_versions(*fragment, context);
  }
}

std::vector<RelationId> list_scanned_index_ids(const StatementPlan& plan) {
  std::vector<RelationId> ids;
  for (const Fragment* fragment : list_fragments(plan))
    ids.insert(ids.end(), fragment->index_ids.begin(), fragment->index_ids.end());
  return ids;
}

void ResultDecoder::start_batch(ExecutionContext& context) {
  remaining_rows_ = open_result_batch(buffer_, context);
}

uint64_t ResultDecoder::start_plain_batch() {
  const ResultBatchParts parts = split_result_batch(buffer_);
  TESSERA_CHECK(parts.reference_changes.empty(), "a plain result batch has reference changes");
  remaining_rows_ = parts.rows;
  return parts.affected_row_count;
}

void ResultDecoder::decode_rows(RowBatch& batch, size_t max_row_count, bool skips_ordinal) {
  while (has_rows() && batch.get_row_count() < max_row_count) {
    decode_next_row(remaining_rows_, row_);
    if (skips_ordinal && !row_.empty()) row_.pop_back();
    if (row_.size() != batch.get_column_count()) {
      throw SqlError(SqlState::kProtocolViolation, "fragment returned {} columns; expected {}",
                     row_.size(), batch.get_column_count());
    }
    std::ranges::move(row_, batch.append_row().begin());
  }
}

}  // namespace tessera
