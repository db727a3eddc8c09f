#include "transaction/driver/snapshot_round.h"

#include "transaction/messages.pb.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

// The answers of one round. It outlives a canceled statement.
struct Round {
  // Null while the session is not waiting.
  WaitQueue* wakeup = nullptr;
  size_t pending_count = 0;
  Timestamp max_timestamp = 0;
  // Shards to ask again, and shards that `max_timestamp` will not cover.
  std::vector<ShardId> failed_shard_ids;
  std::vector<ShardId> missed_shard_ids;
};

void send_round(DriverSession& session, const proto::SnapshotRequest& prototype,
                const std::shared_ptr<Round>& round) {
  auto groups =
      group_by_primary(session.context.cluster_view, std::exchange(round->failed_shard_ids, {}));
  for (auto& [peer, group] : groups.get_groups()) {
    proto::SnapshotRequest request = prototype;
    request.mutable_shard_ids()->Assign(group.begin(), group.end());
    session.add_predecessor_ids(request);
    ++round->pending_count;
    peer->start_call<proto::SnapshotResponse>(
        request, kNoTimeout,
        [round, shard_ids = std::move(group)](RpcResult<proto::SnapshotResponse> result) {
          round->max_timestamp = std::max(round->max_timestamp, result.response.timestamp());
          std::ranges::copy(result.response.missed_shard_ids(),
                            std::back_inserter(round->missed_shard_ids));
          std::ranges::copy(result.response.moved_shard_ids(),
                            std::back_inserter(round->failed_shard_ids));
          if (result.status != RpcStatus::kOk) {
            std::ranges::copy(shard_ids, std::back_inserter(round->failed_shard_ids));
          }
          if (--round->pending_count == 0 && round->wakeup != nullptr) round->wakeup->notify_all();
        });
  }
}

Task<> wait_for_round(DriverSession& session, Round& round) {
  while (round.pending_count > 0) {
    session.throw_if_canceled();
    round.wakeup = &session.wakeup;
    co_await session.wakeup.wait_for_notification(session.context.loop);
    round.wakeup = nullptr;
  }
}

// Whether a round of all shards can succeed, and takes few more messages than one of `shard_count`.
// A predecessor has no timestamp yet.
bool should_collect_all_clocks(const DriverSession& session, size_t shard_count) {
  constexpr size_t kMinShardCountPerLoop = 2;
  if (shard_count <= kMinShardCountPerLoop || !session.transaction.predecessor_ids.empty())
    return false;
  size_t loop_count = 0;
  for (const auto& [node_id, node] : session.context.cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kWorker) continue;
    if (!node.is_alive) return false;
    loop_count += node.loop_count;
  }
  return shard_count >= kMinShardCountPerLoop * loop_count;
}

// Each commit timestamp comes from the clock of some shard, so the clocks of all shards cover the
// acknowledged commits without a wait for prepared transactions. Returns false if one is missing.
Task<bool> try_collect_all_clocks(DriverSession& session) {
  const auto round = std::make_shared<Round>();
  round->failed_shard_ids = list_all_shards(session.context.cluster_view);
  proto::SnapshotRequest request;
  request.set_is_announcement(true);
  send_round(session, request, round);
  co_await wait_for_round(session, *round);
  session.observe_timestamp(round->max_timestamp);
  co_return round->failed_shard_ids.empty();
}

// Raises the session's latest timestamp to the answers. Returns the missed shards, sorted.
Task<std::vector<ShardId>> run_round(DriverSession& session,
                                     const proto::SnapshotRequest& prototype,
                                     std::span<const ShardId> shard_ids) {
  const auto round = std::make_shared<Round>();
  round->failed_shard_ids.assign(shard_ids.begin(), shard_ids.end());
  RetryPacer retry_pacer(session.context);
  do {
    send_round(session, prototype, round);
    co_await wait_for_round(session, *round);
    std::erase_if(round->failed_shard_ids, [&](ShardId shard_id) {
      if (has_live_majority(session.context.cluster_view.get_map(), shard_id)) return false;
      round->missed_shard_ids.push_back(shard_id);
      return true;
    });
  } while (!round->failed_shard_ids.empty() && co_await retry_pacer.wait_before_retry());
  session.observe_timestamp(round->max_timestamp);
  std::ranges::copy(round->failed_shard_ids, std::back_inserter(round->missed_shard_ids));
  std::ranges::sort(round->missed_shard_ids);
  co_return std::move(round->missed_shard_ids);
}

}  // namespace

Task<Timestamp> collect_snapshot(DriverSession& session, std::span<const RelationId> relation_ids,
                                 std::span<const ShardId> shard_ids) {
  proto::SnapshotRequest request;
  request.mutable_relation_ids()->Assign(relation_ids.begin(), relation_ids.end());
  std::vector<ShardId> missed_shard_ids;
  if (!should_collect_all_clocks(session, shard_ids.size()) ||
      !co_await try_collect_all_clocks(session)) {
    missed_shard_ids = co_await run_round(session, request, shard_ids);
  }
  if (!missed_shard_ids.empty()) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not take a snapshot: shard {} is unavailable", missed_shard_ids.front());
  }
  session.retain_snapshot(session.latest_timestamp);
  co_return session.latest_timestamp;
}

Task<Timestamp> acquire_transaction_snapshot(DriverSession& session) {
  TransactionRecord& transaction = session.transaction;
  if (transaction.snapshot == 0) {
    const ClusterView& view = session.context.cluster_view;
    const std::vector<ShardId> all_shard_ids = list_all_shards(view);
    std::vector<ShardId> shard_ids = all_shard_ids;
    std::erase_if(shard_ids, [&](ShardId shard_id) { return !has_live_primary(view, shard_id); });
    proto::SnapshotRequest request;
    for (const bool is_announcement : {false, true}) {
      request.set_is_announcement(is_announcement);
      request.set_min_timestamp(session.latest_timestamp);
      const std::vector<ShardId> missed = co_await run_round(session, request, shard_ids);
      std::erase_if(shard_ids,
                    [&](ShardId shard_id) { return std::ranges::binary_search(missed, shard_id); });
    }
    std::ranges::set_difference(all_shard_ids, shard_ids,
                                std::back_inserter(transaction.missed_shard_ids));
    transaction.snapshot = request.min_timestamp();
    session.retain_snapshot(transaction.snapshot);
  }
  session.statement.snapshot = transaction.snapshot;
  co_return transaction.snapshot;
}

}  // namespace tessera
