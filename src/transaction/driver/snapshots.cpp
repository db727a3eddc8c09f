#include "transaction/driver/snapshots.h"

#include "common/metrics.h"
#include "transaction/driver/commit_protocol.h"

namespace tessera {
namespace {

constexpr Duration kPredecessorPollInterval = 1ms;

// A predecessor is not acknowledged, so no bound covers its commit timestamp.
Task<> observe_predecessors(DriverSession& session) {
  TransactionRecord& transaction = session.transaction;
  while (transaction.observed_predecessor_count < transaction.predecessor_ids.size()) {
    const size_t index = transaction.observed_predecessor_count;
    const TransactionId id = transaction.predecessor_ids[index];
    const proto::TransactionStatus status =
        co_await fetch_transaction_status(session, id, /*force_abort=*/false, /*bound=*/0);
    session.throw_if_canceled();
    if (status.code() == proto::TransactionStatus::UNAVAILABLE) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not take a snapshot: shard {} is unavailable", get_home_shard(id));
    }
    if (status.code() == proto::TransactionStatus::IN_PROGRESS) {
      co_await session.context.loop.sleep_for(kPredecessorPollInterval);
      continue;
    }
    session.observe_timestamp(status.commit_timestamp());
    transaction.observed_predecessor_count = index + 1;
  }
}

// The worker clocks that earlier transactions have seen are recent hints, whose stability would
// make other reads repeat. 0 would mean no snapshot.
Timestamp choose_snapshot(DriverSession& session, Timestamp min_timestamp) {
  return session.context.snapshot_validity.choose_snapshot(
      session.context.cluster_view.get_map(),
      std::max({min_timestamp, session.transaction.min_snapshot,
                session.order.get_revealed_timestamp(), Timestamp{1}}));
}

// The statement's own round can precede its wait for a lock.
RoundNumber request_round(DriverSession& session) {
  return session.order.request_round(session.get_round_priority());
}

Task<> reveal_snapshot(DriverSession& session, Timestamp snapshot) {
  session.reveal_timestamp(snapshot);
  if (!session.order.has_connection())
    co_await session.order.wait_until_stable(&session.cancellation);
}

Task<Timestamp> take_stable_snapshot(DriverSession& session) {
  const QuorumValues bound = co_await session.wait_for_bound(request_round(session));
  const Timestamp snapshot = choose_snapshot(session, bound.timestamp);
  session.retain_snapshot(snapshot);
  co_await reveal_snapshot(session, snapshot);
  co_return snapshot;
}

void take_hinted_snapshot(DriverSession& session, bool is_for_transaction) {
  const Timestamp hint = session.context.cluster_view.get_quorum().compute_hint();
  session.statement.snapshot = 0;
  session.statement.hinted_snapshot = std::make_shared<HintedSnapshot>(
      choose_snapshot(session, hint), request_round(session), is_for_transaction);
}

// Returns false if the transaction's snapshot should be the bound instead.
bool try_hint_transaction_snapshot(DriverSession& session) {
  const StatementRecord& statement = session.statement;
  // After an error, the transaction would continue with a snapshot that is not stable.
  if (session.transaction.snapshot != 0 || statement.options.savepoint_id != 0) return false;
  if (statement.hinted_snapshot) return true;
  QuorumClient& quorum = session.context.cluster_view.get_quorum();
  const std::optional<Duration> delay = quorum.find_hint_stability_delay();
  if (!delay && !statement.options.is_last_statement) return false;
  take_hinted_snapshot(session, /*is_for_transaction=*/true);
  if (statement.options.is_last_statement) return true;
  EventLoop& loop = session.context.loop;
  loop.start_timer(loop.get_time() + *delay,
                   [&quorum, hint = statement.hinted_snapshot->timestamp] {
                     quorum.request_stability({.timestamp = hint});
                   });
  return true;
}

}  // namespace

Task<> acquire_snapshot(DriverSession& session, SnapshotKind kind) {
  StatementRecord& statement = session.statement;
  if (statement.snapshot_command_id != 0) co_return;
  if (statement.options.isolation_level != IsolationLevel::kReadCommitted) {
    if (kind == SnapshotKind::kStable || !try_hint_transaction_snapshot(session))
      co_await acquire_transaction_snapshot(session);
    co_return;
  }
  if (!session.transaction.predecessor_ids.empty()) co_await observe_predecessors(session);
  if (kind == SnapshotKind::kHinted)
    co_return take_hinted_snapshot(session, /*is_for_transaction=*/false);
  statement.snapshot = co_await take_stable_snapshot(session);
  statement.hinted_snapshot.reset();
}

Task<Timestamp> acquire_transaction_snapshot(DriverSession& session) {
  TransactionRecord& transaction = session.transaction;
  if (session.statement.hinted_snapshot) co_await stabilize_snapshot(session);
  if (transaction.snapshot == 0) {
    const Timestamp snapshot = co_await take_stable_snapshot(session);
    // Another stream of the statement can have taken one during the wait.
    if (transaction.snapshot == 0) transaction.snapshot = snapshot;
  }
  session.context.snapshot_validity.check_snapshot(session.context.cluster_view.get_map(),
                                                   transaction.snapshot);
  session.statement.snapshot = transaction.snapshot;
  co_return transaction.snapshot;
}

Task<Timestamp> confirm_snapshot(DriverSession& session, HintedSnapshot& snapshot) {
  if (snapshot.round == 0) co_return snapshot.timestamp;
  const QuorumValues bound = co_await session.wait_for_bound(snapshot.round);
  // Another stream of the statement can have confirmed it during the wait.
  if (std::exchange(snapshot.round, 0) == 0) co_return snapshot.timestamp;
  if (bound.timestamp > snapshot.timestamp)
    snapshot.timestamp = choose_snapshot(session, bound.timestamp);
  if (snapshot.is_for_transaction) {
    if (session.transaction.snapshot == 0) session.transaction.snapshot = snapshot.timestamp;
    snapshot.timestamp = session.transaction.snapshot;
    // A retry of the statement would not stabilize it.
    if (!session.statement.options.is_last_statement) session.reveal_timestamp(snapshot.timestamp);
  }
  session.observe_timestamp(snapshot.timestamp);
  session.retain_snapshot(snapshot.timestamp);
  co_return snapshot.timestamp;
}

Task<> stabilize_snapshot(DriverSession& session) {
  StatementRecord& statement = session.statement;
  const std::shared_ptr<HintedSnapshot> snapshot = statement.hinted_snapshot;
  if (!snapshot) {
    // An earlier attempt of the transaction's last statement can have taken its snapshot.
    session.reveal_timestamp(session.transaction.snapshot);
    co_return;
  }
  statement.snapshot = co_await confirm_snapshot(session, *snapshot);
  statement.hinted_snapshot.reset();
  co_await reveal_snapshot(session, statement.snapshot);
}

void check_snapshot_generation(const DriverSession& session) {
  const TransactionRecord& transaction = session.transaction;
  if (transaction.oldest_snapshot == 0 ||
      session.context.cluster_view.get_quorum().is_snapshot_valid(transaction.snapshot_generation))
    return;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access: the timestamp quorum was lost after the snapshot was "
                 "taken");
}

void count_repeated_read() {
  static auto& counter = get_counter(
      "repeated_reads_total", "Reads that were repeated because their snapshot was too low.");
  counter.Increment();
}

}  // namespace tessera
