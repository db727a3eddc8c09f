#include "transaction/driver/snapshot_round.h"

#include "common/metrics.h"
#include "transaction/messages.pb.h"
#include "transaction/peer_groups.h"
#include "transaction/snapshot_timing.h"

namespace tessera {
namespace {

constexpr Duration kMinAcknowledgementDelay = 500us;
constexpr Duration kMaxAcknowledgementDelay = 1s;
// Limits the attempts that have kMaxAcknowledgementDelay or find a new primary.
constexpr Duration kSnapshotTimeout = 30s;
// An attempt that takes longer has probably waited for slow commits.
constexpr Duration kSlowAttemptDuration = 50ms;

bool are_all_workers_alive(const ClusterMap& map) {
  return std::ranges::all_of(map.nodes, [](const auto& entry) {
    return entry.second.role != NodeRole::kWorker || entry.second.is_alive;
  });
}

std::vector<ShardId> list_shards_with_primary(const ClusterView& view) {
  std::vector<ShardId> shard_ids = list_all_shards(view);
  if (are_all_workers_alive(view.get_map())) return shard_ids;
  std::erase_if(shard_ids, [&](ShardId shard_id) { return !has_live_primary(view, shard_id); });
  return shard_ids;
}

void remove_shards(std::vector<ShardId>& shard_ids, std::vector<ShardId> removed_ids) {
  std::ranges::sort(removed_ids);
  std::erase_if(shard_ids, [&](ShardId shard_id) {
    return std::ranges::binary_search(removed_ids, shard_id);
  });
}

// When a worker loop has handled a SnapshotRequest.
struct WorkerTiming {
  const RpcPeer* peer = nullptr;
  // On the worker's monotonic clock.
  TimePoint start_time;
  // At most that clock minus the coordinator's, from the receipt of the response on.
  Duration clock_offset{};
};

struct RoundResult {
  std::vector<WorkerTiming> timings;
  Duration min_primary_age = Duration::max();
  // As in SnapshotResponse, for any worker.
  bool has_wait_expired = false;
};

// The answers of one round. It outlives a canceled statement.
struct Round {
  // Null while the session is not waiting.
  WaitQueue* wakeup = nullptr;
  size_t pending_count = 0;
  Timestamp max_timestamp = 0;
  RoundResult result;
  // Shards to ask again, and shards that `max_timestamp` will not cover.
  std::vector<ShardId> failed_shard_ids;
  std::vector<ShardId> missed_shard_ids;
  struct FailedCall {
    const RpcPeer* peer = nullptr;
    Duration unreachable_duration{};
  };
  std::vector<FailedCall> failed_calls;
};

// Tells `pacer` how long the round has waited in vain for a current primary of `shard_ids`.
// Returns false if it has not.
bool record_failed_calls(ClusterView& view, Round& round, std::span<const ShardId> shard_ids,
                         RetryPacer& pacer) {
  Duration duration{};
  for (const Round::FailedCall& call : std::exchange(round.failed_calls, {})) {
    if (std::ranges::any_of(shard_ids,
                            [&](ShardId id) { return &view.get_primary_peer(id) == call.peer; }))
      duration = std::max(duration, call.unreachable_duration);
  }
  pacer.record_unreachable_primary(duration);
  return duration > Duration::zero();
}

void send_round(DriverSession& session, const proto::SnapshotRequest& prototype,
                const std::shared_ptr<Round>& round) {
  auto groups =
      group_by_primary(session.context.cluster_view, std::exchange(round->failed_shard_ids, {}));
  const EventLoop& loop = session.context.loop;
  const TimePoint send_time = loop.get_time();
  for (auto& [peer, group] : groups.get_groups()) {
    proto::SnapshotRequest request = prototype;
    request.mutable_shard_ids()->Assign(group.begin(), group.end());
    session.add_predecessor_ids(request);
    ++round->pending_count;
    peer->start_call<proto::SnapshotResponse>(
        request, kNoTimeout,
        [round, &loop, send_time, peer = peer,
         shard_ids = std::move(group)](RpcResult<proto::SnapshotResponse> result) {
          round->max_timestamp = std::max(round->max_timestamp, result.response.timestamp());
          round->result.has_wait_expired |= result.response.has_wait_expired();
          if (result.response.has_primary_age_nanoseconds()) {
            round->result.min_primary_age = std::min(
                round->result.min_primary_age, Duration(result.response.primary_age_nanoseconds()));
          }
          std::ranges::copy(result.response.missed_shard_ids(),
                            std::back_inserter(round->missed_shard_ids));
          std::ranges::copy(result.response.moved_shard_ids(),
                            std::back_inserter(round->failed_shard_ids));
          if (result.status != RpcStatus::kOk) {
            round->failed_calls.push_back(
                {peer, get_unreachable_duration(result, loop.get_time() - send_time)});
            std::ranges::copy(shard_ids, std::back_inserter(round->failed_shard_ids));
          } else {
            round->result.timings.push_back(
                {peer, TimePoint(Duration(result.response.start_time_nanoseconds())),
                 TimePoint(Duration(result.response.end_time_nanoseconds())) - loop.get_time()});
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

// Asks once for the clocks of all shards, and returns nothing unless all have answered. Each commit
// timestamp comes from the clock of some shard, so those clocks cover the acknowledged commits
// without a wait for prepared transactions. A wait for one of `required_shard_ids` counts in
// `retry_pacer`, and gives 40001 if that expires.
Task<std::optional<RoundResult>> try_collect_all_clocks(DriverSession& session,
                                                        proto::SnapshotRequest request,
                                                        std::span<const ShardId> required_shard_ids,
                                                        RetryPacer& retry_pacer) {
  ClusterView& view = session.context.cluster_view;
  const auto round = std::make_shared<Round>();
  round->failed_shard_ids = list_shards_with_primary(view);
  if (round->failed_shard_ids.size() < view.get_shard_count()) co_return std::nullopt;
  request.set_is_announcement(true);
  send_round(session, request, round);
  co_await wait_for_round(session, *round);
  session.observe_timestamp(round->max_timestamp);
  if (record_failed_calls(view, *round, required_shard_ids, retry_pacer) &&
      !co_await retry_pacer.wait_before_retry()) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not take a snapshot: a worker is unreachable");
  }
  if (!round->failed_shard_ids.empty()) co_return std::nullopt;
  co_return std::move(round->result);
}

// Raises the session's latest timestamp to the answers. Removes the missed shards from
// `shard_ids`, or throws 40001 for one if `requires_all_shards`.
Task<RoundResult> run_round(DriverSession& session, const proto::SnapshotRequest& prototype,
                            std::vector<ShardId>& shard_ids, bool requires_all_shards,
                            std::optional<RetryPacer> started_pacer = {}) {
  const auto round = std::make_shared<Round>();
  round->failed_shard_ids.assign(shard_ids.begin(), shard_ids.end());
  RetryPacer retry_pacer = started_pacer.value_or(RetryPacer(session.context));
  do {
    send_round(session, prototype, round);
    co_await wait_for_round(session, *round);
    std::erase_if(round->failed_shard_ids, [&](ShardId shard_id) {
      if (has_live_majority(session.context.cluster_view.get_map(), shard_id)) return false;
      round->missed_shard_ids.push_back(shard_id);
      return true;
    });
    record_failed_calls(session.context.cluster_view, *round, round->failed_shard_ids, retry_pacer);
  } while (!round->failed_shard_ids.empty() && co_await retry_pacer.wait_before_retry());
  session.observe_timestamp(round->max_timestamp);
  std::ranges::copy(round->failed_shard_ids, std::back_inserter(round->missed_shard_ids));
  std::ranges::sort(round->missed_shard_ids);
  if (requires_all_shards && !round->missed_shard_ids.empty()) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not take a snapshot: shard {} is unavailable",
                   round->missed_shard_ids.front());
  }
  remove_shards(shard_ids, round->missed_shard_ids);
  co_return std::move(round->result);
}

// Returns whether a primary of `shard_ids` can have started after `start_time`. Removes shards like
// run_round.
Task<bool> has_new_primary(DriverSession& session, std::vector<ShardId>& shard_ids,
                           bool requires_all_shards, TimePoint start_time) {
  proto::SnapshotRequest request;
  request.set_is_announcement(true);
  request.set_reports_primary_age(true);
  const RoundResult result = co_await run_round(session, request, shard_ids, requires_all_shards);
  co_return result.min_primary_age < add_delay_margin(session.context.loop.get_time() - start_time);
}

// Returns an upper bound of the time from the start of any worker's acknowledgement delay to the
// arrival of the announcement at any worker. It holds even if a hypervisor has stopped the clock of
// this coordinator, which had `announcement_time` between the two rounds.
Duration measure_rounds_on_workers(RoundResult collection, const RoundResult& announcement,
                                   TimePoint announcement_time) {
  std::ranges::sort(collection.timings, {}, &WorkerTiming::peer);
  Duration max_delay_age{};
  Duration max_transit_duration{};
  for (const WorkerTiming& second : announcement.timings) {
    for (const WorkerTiming& first :
         std::ranges::equal_range(collection.timings, second.peer, {}, &WorkerTiming::peer)) {
      max_delay_age = std::max(max_delay_age, second.start_time - first.start_time);
      max_transit_duration = std::max(max_transit_duration,
                                      second.start_time - (announcement_time + first.clock_offset));
    }
  }
  return max_delay_age + max_transit_duration;
}

// Collects the clocks of `shard_ids` and announces the highest. No commit above it is acknowledged
// before every shard commits above it, so the snapshot has no commit without those that were
// acknowledged before that one began. Removes the shards that it misses from `shard_ids`.
Task<Timestamp> run_snapshot_rounds(DriverSession& session,
                                    std::span<const RelationId> relation_ids,
                                    std::vector<ShardId>& shard_ids, bool requires_all_shards) {
  DriverContext& context = session.context;
  proto::SnapshotRequest request;
  request.mutable_relation_ids()->Assign(relation_ids.begin(), relation_ids.end());
  Duration delay = std::max(2 * context.snapshot_duration, kMinAcknowledgementDelay);
  TimePoint deadline = TimePoint::max();
  Duration previous_duration = 0s;
  bool prefers_all_clocks =
      requires_all_shards && should_collect_all_clocks(session, shard_ids.size());
  bool has_missing_clock = false;
  // Of a failed round of all clocks, for the round that follows it.
  std::optional<RetryPacer> clock_pacer;
  const size_t requested_shard_count = shard_ids.size();
  while (true) {
    delay = std::min(delay, kMaxAcknowledgementDelay);
    const TimePoint start_time = context.loop.get_time();
    request.set_acknowledgement_delay_nanoseconds(delay.count());
    has_missing_clock |= shard_ids.size() < requested_shard_count;
    RoundResult collection;
    if (!prefers_all_clocks || has_missing_clock) {
      // This round obeys neither NOWAIT nor lock_timeout. With the clocks of all shards, the
      // statement instead waits where it reads, and only for the writers of its own key ranges.
      const StatementRecord& statement = session.statement;
      request.set_limits_wait((statement.is_nowait || statement.options.lock_timeout > 0s) &&
                              requires_all_shards && !has_missing_clock &&
                              session.transaction.predecessor_ids.empty());
      collection =
          co_await run_round(session, request, shard_ids, requires_all_shards, clock_pacer);
      if (collection.has_wait_expired) {
        prefers_all_clocks = true;
        continue;
      }
    } else if (auto result = co_await try_collect_all_clocks(session, request, shard_ids,
                                                             clock_pacer.emplace(context))) {
      collection = std::move(*result);
    } else {
      // No later attempt repeats this wait, so it must not raise `delay`.
      has_missing_clock = true;
      continue;
    }
    clock_pacer.reset();
    proto::SnapshotRequest announcement;
    announcement.set_is_announcement(true);
    session.observe_timestamp(context.snapshot_validity.choose_snapshot(
        context.cluster_view.get_map(), session.latest_timestamp));
    announcement.set_min_timestamp(session.latest_timestamp);
    const TimePoint announcement_time = context.loop.get_time();
    const RoundResult announced =
        co_await run_round(session, announcement, shard_ids, requires_all_shards);
    const TimePoint now = context.loop.get_time();
    const Duration duration =
        std::max(now - start_time,
                 measure_rounds_on_workers(std::move(collection), announced, announcement_time));
    const bool is_within_delay = duration <= delay;
    if (is_within_delay) {
      context.snapshot_duration += (duration - context.snapshot_duration) / 8;
      if (duration <= kNewPrimaryDelay) co_return announcement.min_timestamp();
      if (!co_await has_new_primary(session, shard_ids, requires_all_shards, now - duration))
        co_return announcement.min_timestamp();
    }
    if (is_within_delay || delay == kMaxAcknowledgementDelay)
      deadline = std::min(deadline, now + kSnapshotTimeout);
    if (now >= deadline) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not take a snapshot: the workers need over {} ms to answer",
                     delay / 1ms);
    }
    if (is_within_delay) continue;
    // One slow attempt, as during a failover, must not delay later commits as long.
    delay = 2 * std::max(delay, std::min(previous_duration, duration));
    previous_duration = duration;
    if (previous_duration > kSlowAttemptDuration) {
      prefers_all_clocks |= shard_ids.size() > 1 || delay >= kMaxAcknowledgementDelay;
      request.set_waits_only_for_voters(true);
    }
  }
}

Task<Timestamp> agree_on_snapshot(DriverSession& session, std::span<const RelationId> relation_ids,
                                  std::vector<ShardId>& shard_ids, bool requires_all_shards) {
  if (shard_ids.empty()) co_return session.latest_timestamp;
  co_return co_await run_snapshot_rounds(session, relation_ids, shard_ids, requires_all_shards);
}

}  // namespace

Task<Timestamp> collect_snapshot(DriverSession& session, std::span<const RelationId> relation_ids,
                                 std::span<const ShardId> shard_ids) {
  std::vector<ShardId> covered_shard_ids(shard_ids.begin(), shard_ids.end());
  const Timestamp snapshot = co_await agree_on_snapshot(session, relation_ids, covered_shard_ids,
                                                        /*requires_all_shards=*/true);
  session.retain_snapshot(snapshot);
  co_return snapshot;
}

Task<Timestamp> collect_available_snapshot(DriverSession& session) {
  const ClusterView& view = session.context.cluster_view;
  const std::vector<ShardId> all_shard_ids = list_all_shards(view);
  std::vector<ShardId> shard_ids = all_shard_ids;
  std::erase_if(shard_ids,
                [&](ShardId shard_id) { return !has_live_majority(view.get_map(), shard_id); });
  if (shard_ids.size() == all_shard_ids.size())
    co_return co_await collect_snapshot(session, {}, shard_ids);
  const Timestamp snapshot =
      co_await agree_on_snapshot(session, {}, shard_ids, /*requires_all_shards=*/false);
  std::ranges::set_difference(
      all_shard_ids, shard_ids,
      std::back_inserter(
          session.transaction.statement_missed_shard_ids[session.statement.command_id]));
  session.retain_snapshot(snapshot);
  co_return snapshot;
}

Task<Timestamp> acquire_transaction_snapshot(DriverSession& session) {
  TransactionRecord& transaction = session.transaction;
  if (transaction.snapshot == 0) {
    const ClusterView& view = session.context.cluster_view;
    std::vector<ShardId> shard_ids = list_shards_with_primary(view);
    transaction.snapshot =
        co_await agree_on_snapshot(session, {}, shard_ids, /*requires_all_shards=*/false);
    if (shard_ids.size() < view.get_shard_count()) {
      std::ranges::set_difference(list_all_shards(view), shard_ids,
                                  std::back_inserter(transaction.missed_shard_ids));
    }
    session.retain_snapshot(transaction.snapshot);
  }
  session.context.snapshot_validity.check_snapshot(session.context.cluster_view.get_map(),
                                                   transaction.snapshot);
  session.statement.snapshot = transaction.snapshot;
  co_return transaction.snapshot;
}

}  // namespace tessera
