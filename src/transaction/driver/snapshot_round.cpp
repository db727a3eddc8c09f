#include "transaction/driver/snapshot_round.h"

#include <numeric>

#include "transaction/messages.pb.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

// The answers of one round. It outlives a canceled statement.
struct Round {
  // Null once the session has stopped waiting.
  WaitQueue* wakeup = nullptr;
  size_t pending_count = 0;
  Timestamp max_timestamp = 0;
  std::vector<ShardId> failed_shard_ids;
  std::unique_ptr<SqlError> error;
};

void send_round(SessionState& session, const proto::SnapshotRequest& prototype,
                const std::shared_ptr<Round>& round) {
  PeerGroups<std::vector<ShardId>> groups;
  for (const ShardId shard_id : std::exchange(round->failed_shard_ids, {})) {
    groups.open_group(session.context.cluster_view.get_primary_peer(shard_id)).push_back(shard_id);
  }
  for (auto& [peer, group] : groups.get_groups()) {
    proto::SnapshotRequest request = prototype;
    request.mutable_shard_ids()->Assign(group.begin(), group.end());
    ++round->pending_count;
    peer->start_call<proto::SnapshotResponse>(
        request, kNoTimeout,
        [round, shard_ids = std::move(group)](RpcResult<proto::SnapshotResponse> result) {
          round->max_timestamp = std::max(round->max_timestamp, result.response.timestamp());
          if (result.status != RpcStatus::kOk) {
            std::ranges::copy(shard_ids, std::back_inserter(round->failed_shard_ids));
            round->error = std::move(result.error);
          }
          if (--round->pending_count == 0 && round->wakeup != nullptr) round->wakeup->notify_all();
        });
  }
}

Task<Timestamp> run_round(SessionState& session, const proto::SnapshotRequest& prototype,
                          std::span<const ShardId> shard_ids) {
  const auto round = std::make_shared<Round>();
  round->failed_shard_ids.assign(shard_ids.begin(), shard_ids.end());
  RetryPacer retry_pacer(session.context);
  while (true) {
    send_round(session, prototype, round);
    while (round->pending_count > 0) {
      session.throw_if_canceled();
      round->wakeup = &session.wakeup;
      co_await session.wakeup.wait_for_notification(session.context.loop);
      round->wakeup = nullptr;
    }
    if (round->failed_shard_ids.empty()) co_return round->max_timestamp;
    if (!co_await retry_pacer.wait_before_retry()) {
      throw make_unreachable_error(round->failed_shard_ids.front(), *round->error);
    }
  }
}

}  // namespace

Task<Timestamp> collect_snapshot(SessionState& session, std::span<const RelationId> relation_ids,
                                 std::span<const ShardId> shard_ids) {
  proto::SnapshotRequest request;
  request.mutable_relation_ids()->Assign(relation_ids.begin(), relation_ids.end());
  session.observe_timestamp(co_await run_round(session, request, shard_ids));
  session.retain_snapshot(session.latest_timestamp);
  co_return session.latest_timestamp;
}

Task<Timestamp> acquire_transaction_snapshot(SessionState& session) {
  if (session.transaction.snapshot == 0) {
    std::vector<ShardId> shard_ids(session.context.cluster_view.get_shard_count());
    std::iota(shard_ids.begin(), shard_ids.end(), 0);
    const Timestamp snapshot = co_await collect_snapshot(session, {}, shard_ids);
    proto::SnapshotRequest announcement;
    announcement.set_min_timestamp(snapshot);
    announcement.set_is_announcement(true);
    co_await run_round(session, announcement, shard_ids);
    session.transaction.snapshot = snapshot;
  }
  session.statement.snapshot = session.transaction.snapshot;
  co_return session.transaction.snapshot;
}

}  // namespace tessera
