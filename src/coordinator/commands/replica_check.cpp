// The rows at a fixed snapshot are final once a replica has applied the transactions below it, so
// healthy replicas become equal within their replication lag. A comparison therefore needs no log
// entry: it repeats until they are equal, and reports those that still differ some time after all
// have applied the log entries from before its start.

#include "coordinator/commands/replica_check.h"

#include <absl/strings/str_join.h>

#include <numeric>

#include "runtime/task_group.h"
#include "transaction/replica_checksum.pb.h"

namespace tessera {
namespace {

constexpr size_t kConcurrentShardCount = 8;
constexpr Duration kMaxReplicationLag = 10s;
constexpr Duration kRetryDelay = 200ms;

struct ReplicaResult {
  std::string worker_name;
  RpcResult<proto::ReplicaChecksum> checksum;
};

bool has_failed(const ReplicaResult& result) { return result.checksum.error != nullptr; }

uint64_t get_applied_index(const ReplicaResult& result) {
  return result.checksum.response.applied_index();
}

bool are_replicas_equal(const std::vector<ReplicaResult>& results) {
  return std::ranges::all_of(results, [&](const ReplicaResult& result) {
    return !has_failed(result) &&
           result.checksum.response.checksum() == results[0].checksum.response.checksum();
  });
}

SqlError make_comparison_error(ShardId shard_id, const std::vector<ReplicaResult>& results) {
  if (const auto failed = std::ranges::find_if(results, has_failed); failed != results.end()) {
    return {SqlState::kSerializationFailure, "could not read the replica of shard {} on {}: {}",
            shard_id, failed->worker_name, failed->checksum.error->message};
  }
  std::vector<std::string> descriptions;
  descriptions.reserve(results.size());
  for (const auto& [worker_name, checksum] : results) {
    descriptions.push_back(fmt::format("{} has {} rows with checksum {:016x}.", worker_name,
                                       checksum.response.row_count(),
                                       checksum.response.checksum()));
  }
  return SqlError(SqlState::kDataCorrupted, "the replicas of shard {} differ", shard_id)
      .with_detail(absl::StrJoin(descriptions, " "))
      .with_hint("Replace the replica that the others contradict.");
}

class ReplicaComparison {
 public:
  ReplicaComparison(SessionContext& session, std::vector<RelationId> relation_ids,
                    std::vector<ShardId> shard_ids)
      : session_(session),
        relation_ids_(std::move(relation_ids)),
        shard_ids_(std::move(shard_ids)) {}

  Task<int64_t> compare_shards() {
    session_.transaction.begin_statement();
    DistributedTransaction& transaction = session_.transaction.get_distributed_transaction();
    co_await transaction.acquire_snapshot(SnapshotKind::kStable);
    snapshot_ = transaction.get_statement_snapshot().timestamp;
    TaskGroup tasks(session_.loop.event_loop);
    for (size_t count = 0; count < kConcurrentShardCount; ++count)
      tasks.start_task(compare_remaining_shards(tasks));
    co_await tasks.wait_for_tasks();
    co_return row_count_;
  }

 private:
  Task<> compare_remaining_shards(const TaskGroup& tasks) {
    while (next_shard_index_ < shard_ids_.size() && !tasks.has_failed()) {
      session_.transaction.throw_if_canceled();
      co_await compare_shard(shard_ids_[next_shard_index_++]);
    }
  }

  Task<> compare_shard(ShardId shard_id) {
    TimePoint deadline = session_.get_time() + kMaxReplicationLag;
    std::optional<uint64_t> required_index;
    uint64_t min_applied_index = 0;
    while (true) {
      const bool is_last_attempt = session_.get_time() >= deadline;
      const std::vector<ReplicaResult> results = co_await fetch_checksums(shard_id);
      if (are_replicas_equal(results)) {
        row_count_ += static_cast<int64_t>(results[0].checksum.response.row_count());
        co_return;
      }
      const auto [slowest, fastest] = std::ranges::minmax_element(results, {}, get_applied_index);
      if (!required_index) required_index = get_applied_index(*fastest);
      const bool was_lagging = min_applied_index < *required_index;
      if (was_lagging && get_applied_index(*slowest) > min_applied_index) {
        min_applied_index = get_applied_index(*slowest);
        deadline = session_.get_time() + kMaxReplicationLag;
      } else if (is_last_attempt) {
        if (!was_lagging || has_failed(*slowest)) throw make_comparison_error(shard_id, results);
        throw SqlError(SqlState::kSerializationFailure,
                       "the replica of shard {} on {} has not caught up with its primary", shard_id,
                       slowest->worker_name);
      }
      co_await session_.transaction.sleep_for(kRetryDelay);
    }
  }

  Task<std::vector<ReplicaResult>> fetch_checksums(ShardId shard_id) {
    proto::ReplicaChecksumRequest request;
    request.set_shard_id(shard_id);
    request.mutable_relation_ids()->Assign(relation_ids_.begin(), relation_ids_.end());
    request.set_snapshot(snapshot_);
    ClusterView& view = session_.loop.cluster_view;
    const ShardPlacement& placement = view.get_map().shards[shard_id];
    // The replicas that an unfinished move has added are still being copied.
    std::vector<ReplicaResult> results(placement.replicas.size() - placement.added_replica_count);
    std::vector<proto::ReplicaChecksumRequest> requests(results.size(), request);
    TaskGroup calls(session_.loop.event_loop);
    for (size_t index = 0; index < results.size(); ++index) {
      const NodeId node_id = placement.replicas[index];
      results[index].worker_name = view.get_map().nodes.at(node_id).name;
      requests[index].set_receiver_id(node_id);
      calls.start_task(view.get_shard_peer(node_id, shard_id)
                           .call_method<proto::ReplicaChecksum>(requests[index]),
                       results[index].checksum);
    }
    co_await calls.wait_for_tasks();
    co_return results;
  }

  SessionContext& session_;
  const std::vector<RelationId> relation_ids_;
  const std::vector<ShardId> shard_ids_;
  Timestamp snapshot_ = 0;
  size_t next_shard_index_ = 0;
  int64_t row_count_ = 0;
};

}  // namespace

Task<int64_t> check_table_replicas(SessionContext& session, DescriptorPtr table) {
  std::vector<RelationId> relation_ids = {table->id};
  if (table->primary_key_index_id != 0) relation_ids.push_back(table->primary_key_index_id);
  for (const IndexDescriptor& index : table->indexes) {
    if (index.state == IndexState::kValid) relation_ids.push_back(index.id);
  }
  ReplicaComparison comparison(
      session, std::move(relation_ids),
      list_relation_shards(*table, session.loop.cluster_view.get_shard_count()));
  std::exception_ptr difference;
  try {
    co_return co_await comparison.compare_shards();
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kDataCorrupted) throw;
    difference = std::current_exception();
  }
  // Each replica discards the rows of a dropped relation at its own time.
  const DescriptorPtr current = co_await session.catalog.find_table(
      {.schema = table->schema, .name = table->name}, SessionCatalog::Source::kCatalog);
  if (current && is_same_version(current, table)) std::rethrow_exception(difference);
  throw SqlError(SqlState::kSerializationFailure, R"(table "{}" changed during the check)",
                 table->name);
}

Task<int64_t> check_catalog_replicas(SessionContext& session) {
  ReplicaComparison catalog(session, {kCatalogRelationIds.begin(), kCatalogRelationIds.end()},
                            {RelationPlacement().shard_id});
  const int64_t catalog_row_count = co_await catalog.compare_shards();
  std::vector<ShardId> shard_ids(session.loop.cluster_view.get_shard_count());
  std::iota(shard_ids.begin(), shard_ids.end(), 0);
  ReplicaComparison sequences(session, {kSequenceStateRelationId}, std::move(shard_ids));
  co_return catalog_row_count + co_await sequences.compare_shards();
}

}  // namespace tessera
