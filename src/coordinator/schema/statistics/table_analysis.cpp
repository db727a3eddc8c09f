#include "coordinator/schema/statistics/table_analysis.h"

#include <set>

#include <algorithm>

#include "coordinator/schema/statistics/analyze.pb.h"
#include "coordinator/schema/statistics/statistics_cache.h"
#include "coordinator/state/session_context.h"
#include "runtime/computation.h"
#include "runtime/task_group.h"
#include "transaction/table_sample.pb.h"

namespace tessera {
namespace {

constexpr size_t kSampleRowCount = 6000;
constexpr size_t kMaxSampleValueCount = 200000;
// Each further round asks three times as many worker event loops as all earlier ones.
constexpr size_t kFirstRoundSize = 8;
// No further round starts once the shards that have been read have this many rows.
constexpr double kEnoughRowCount = 1000;

struct SampleCall {
  RpcPeer* peer = nullptr;
  proto::TableSampleRequest request{};
  RpcResult<proto::TableSampleResponse> result{};
};

// A hash assigns the rows to the shards, so the first shards are as random as any.
std::vector<SampleCall> list_sample_calls(ClusterView& view, const RelationDescriptor& table) {
  std::vector<SampleCall> calls;
  absl::flat_hash_map<RpcPeer*, size_t> call_indexes;
  const ClusterMap& map = view.get_map();
  for (const ShardId shard_id : list_relation_shards(table, view.get_shard_count())) {
    const auto node = map.nodes.find(map.shards[shard_id].primary);
    if (node == map.nodes.end() || !node->second.is_alive) continue;
    RpcPeer* peer = &view.get_shard_peer(node->first, shard_id);
    const auto [entry, is_new] = call_indexes.try_emplace(peer, calls.size());
    if (is_new) calls.emplace_back(peer).request.set_relation_id(table.id);
    calls[entry->second].request.add_shard_ids(shard_id);
  }
  return calls;
}

// Returns the calls that have been made.
Task<std::span<SampleCall>> run_sample_calls(EventLoop& loop, std::span<SampleCall> calls,
                                             size_t column_count, bool is_for_analyze) {
  // A busy worker throttles the sample, and RPC keepalives detect one that is unreachable.
  const Duration timeout = is_for_analyze ? kNoTimeout : StatisticsCache::kSampleTimeout;
  const size_t sample_size = std::min(kSampleRowCount, kMaxSampleValueCount / (column_count + 1));
  size_t call_count = 0;
  for (double row_count = 0; call_count < calls.size() && row_count < kEnoughRowCount;) {
    const std::span round = calls.subspan(
        call_count, std::min(calls.size() - call_count, std::max(kFirstRoundSize, 3 * call_count)));
    call_count += round.size();
    TaskGroup tasks(loop);
    for (SampleCall& call : round) {
      call.request.set_max_row_count(sample_size / std::min(calls.size(), kFirstRoundSize));
      call.request.set_is_for_analyze(is_for_analyze);
      tasks.start_task(call.peer->call_method<proto::TableSampleResponse>(call.request, timeout),
                       call.result);
    }
    co_await tasks.wait_for_tasks();
    for (const SampleCall& call : round) row_count += call.result.response.row_count();
  }
  co_return calls.first(call_count);
}

// Returns null if no shard has been read.
TableStatisticsPtr combine_samples(const RelationDescriptor& table, double shard_count,
                                   std::span<const SampleCall> calls) {
  TableSample sample{.long_value_counts = std::vector<size_t>(table.columns.size())};
  double read_shard_count = 0;
  double covered_shard_count = 0;
  for (const SampleCall& call : calls) {
    const proto::TableSampleResponse& response = call.result.response;
    if (call.result.status != RpcStatus::kOk || response.shard_count() == 0) continue;
    read_shard_count += response.shard_count();
    covered_shard_count += call.request.shard_ids_size();
    sample.row_count +=
        response.row_count() * call.request.shard_ids_size() / response.shard_count();
    for (const std::string& row : response.rows())
      sample.rows.push_back(decode_stored_row(table, row));
    for (int index = 0;
         index < std::min<int>(response.long_value_counts_size(), std::ssize(table.columns));
         ++index)
      sample.long_value_counts[index] += response.long_value_counts(index);
  }
  if (read_shard_count == 0) return nullptr;
  sample.row_count *= shard_count / covered_shard_count;
  sample.shard_fraction = read_shard_count / shard_count;
  return std::make_shared<TableStatistics>(compute_table_statistics(table, std::move(sample)));
}

Task<> answer_analyze_request(LoopContext& loop, proto::AnalyzeRequest request, RpcCaller caller) {
  proto::AnalyzeResponse response;
  try {
    const auto table =
        std::make_shared<RelationDescriptor>(decode_relation_descriptor(request.table()));
    response.set_has_succeeded(loop.cluster_view.has_map() &&
                               co_await update_statistics(loop, table, /*is_for_analyze=*/true));
    loop.rpc_node.send_response(caller, response);
  } catch (const SqlError& error) {
    loop.rpc_node.send_error(caller, error);
  }
}

// Asks the live coordinators that are not in `finished_ids`, and adds those that succeed. Returns
// true if all do. A canceled statement does not wait for the coordinators, which finish their work.
Task<bool> request_samples(SessionContext& session, const RelationDescriptor& table,
                           std::set<NodeId>& finished_ids) {
  struct Progress {
    size_t running_count = 0;
    std::set<NodeId> finished_ids;
    WaitQueue waiters;
  };
  const auto progress = std::make_shared<Progress>();
  proto::AnalyzeRequest request;
  request.set_table(encode_relation_descriptor(table));
  const ClusterView& view = session.loop.cluster_view;
  size_t request_count = 0;
  for (const auto& [id, node] : view.get_map().nodes) {
    if (node.role != NodeRole::kCoordinator || finished_ids.contains(id) ||
        !(node.is_alive || id == view.get_local_node_id()))
      continue;
    ++request_count;
    ++progress->running_count;
    session.loop.rpc_node.get_peer(node.rpc_address, 0)
        .start_call<proto::AnalyzeResponse>(
            request, kNoTimeout,
            [progress, node_id = id](const RpcResult<proto::AnalyzeResponse>& result) {
              if (result.response.has_succeeded()) progress->finished_ids.insert(node_id);
              if (--progress->running_count == 0) progress->waiters.notify_all();
            });
  }
  while (progress->running_count > 0) co_await session.transaction.wait_on_queue(progress->waiters);
  finished_ids.insert(progress->finished_ids.begin(), progress->finished_ids.end());
  co_return progress->finished_ids.size() == request_count;
}

}  // namespace

Task<bool> update_statistics(LoopContext& loop, DescriptorPtr table, bool is_for_analyze) {
  const TimePoint start_time = loop.event_loop.get_time();
  const double shard_count = table->is_hash_distributed() ? loop.cluster_view.get_shard_count() : 1;
  std::vector<SampleCall> calls = list_sample_calls(loop.cluster_view, *table);
  const std::span<SampleCall> made_calls =
      co_await run_sample_calls(loop.event_loop, calls, table->columns.size(), is_for_analyze);
  TableStatisticsPtr statistics;
  try {
    co_await loop.event_loop.run_blocking(BlockingPool::kBackground, [&] {
      statistics = combine_samples(*table, shard_count, made_calls);
    });
  } catch (const SqlError&) {
    // A query that reads the malformed row reports it.
    statistics = nullptr;
  }
  loop.statistics_cache.finish_sample(table->id, statistics, start_time, loop.event_loop.get_time(),
                                      /*replans=*/is_for_analyze);
  co_return statistics != nullptr;
}

Task<> analyze_table(SessionContext& session, DescriptorPtr table) {
  constexpr int kMaxAttemptCount = 3;
  constexpr Duration kRetryDelay = 200ms;
  std::set<NodeId> finished_ids;
  for (int attempt_count = 1; !co_await request_samples(session, *table, finished_ids);
       ++attempt_count) {
    if (finished_ids.empty() || attempt_count == kMaxAttemptCount) {
      co_return session.send_notice(
          NoticeSeverity::kWarning,
          SqlError(SqlState::kWarning, R"(skipping "{}"{} --- its workers are unreachable)",
                   table->name, finished_ids.empty() ? "" : " on some coordinators"));
    }
    co_await session.transaction.sleep_for(kRetryDelay);
  }
}

void register_analyze_handler(LoopContext& loop) {
  loop.rpc_node.register_handler<proto::AnalyzeRequest>(
      [&loop](proto::AnalyzeRequest request, RpcCaller caller) {
        loop.event_loop.spawn_task(answer_analyze_request(loop, std::move(request), caller));
      });
}

}  // namespace tessera
