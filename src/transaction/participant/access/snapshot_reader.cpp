#include "transaction/participant/access/snapshot_reader.h"

#include <algorithm>

#include "transaction/participant/access/snapshot_cursor.h"

namespace tessera {
namespace {

// Bound the first delay of take_ordered_snapshot. Each later one is twice as long.
constexpr Duration kMinFirstDelay = 500us;
constexpr Duration kMaxFirstDelay = 50ms;

absl::InlinedVector<RelationId, 4> list_read_relations(const proto::ExecuteRequest& request,
                                                       RelationId first_id) {
  absl::InlinedVector<RelationId, 4> relation_ids{first_id};
  for (const auto& relation : request.joined_relations()) relation_ids.push_back(relation.id());
  return relation_ids;
}

void count_load(RequestTarget& target) {
  if (!std::exchange(target.is_load_counted, true))
    target.primary->load.count_request(/*takes_locks=*/false);
}

}  // namespace

std::unique_ptr<RowCursor> SnapshotReader::open_cursor(ShardId shard_id, RelationId relation_id,
                                                       std::vector<KeyRange> ranges) {
  RequestTarget& target = context_.get_target(shard_id);
  count_load(target);
  return std::make_unique<SnapshotCursor>(*this, target, relation_id, std::move(ranges));
}

// No transaction can still prepare at or below the snapshot. The response waits for the lease of a
// target that is not stable.
bool SnapshotReader::are_rows_stored(const RequestTarget& target, RelationId relation_id,
                                     std::span<const KeyRange> ranges) const {
  if (!target.has_only_stored_rows) return false;
  return target.is_stable ||
         target.primary
             ->find_undecided_writers(relation_id, ranges, context_.get_snapshot(),
                                      /*includes_increments=*/true)
             .empty();
}

void SnapshotReader::find_cached_rows(RelationId relation_id, std::span<RowLookup> lookups) {
  if (context_.have_shards_changed() || context_.get_snapshot() == 0 ||
      context_.hides_stored_rows(relation_id))
    return;
  for (const RowLookup& lookup : lookups)
    __builtin_prefetch(&context_.get_target(lookup.shard_id).primary->load);
  context_.environment.store.find_cached_rows(relation_id, context_.get_snapshot(), lookups);
  for (RowLookup& lookup : lookups) {
    if (!lookup.is_answered) continue;
    RequestTarget& target = context_.get_target(lookup.shard_id);
    if (!target.is_stable || !target.has_only_stored_rows || context_.request.reports_reads()) {
      const KeyRange range{.start = std::string(lookup.key), .is_single_key = true};
      lookup.is_answered = are_rows_stored(target, relation_id, {&range, 1});
      if (!lookup.is_answered) continue;
      validator_.record_read(target, relation_id, range);
    }
    count_load(target);
    context_.environment.hot_keys.count_access(HotKeySampler::Access::kRead, lookup.shard_id,
                                               relation_id, lookup.key);
  }
}

// A shard that has stopped can have its rows outside the store.
ShardMatches SnapshotReader::search_shards(const ShardSearch& search) {
  const RequestTargets& targets = context_.get_targets();
  if (context_.have_shards_changed() || context_.hides_stored_rows(search.relation_id) ||
      (!context_.has_deferred_targets() &&
       std::ranges::none_of(targets, &RequestTarget::has_only_stored_rows))) {
    return {};
  }
  ShardMatches matches = context_.environment.store.search_shards(search, context_.get_shard_ids(),
                                                                  context_.get_snapshot());
  if (!matches.excludes_other_shards()) return matches;
  validator_.record_search(search, matches.stop_key);
  for (const RequestTarget& target : targets) {
    if (!are_rows_stored(target, search.relation_id, search.ranges))
      matches.unlisted_indexes.push_back(target.shard_index);
  }
  return matches;
}

Task<> SnapshotReader::record_empty_read(const RequestTarget& target, RelationId relation_id) {
  if (!target.has_only_stored_rows || target.primary->is_stopped()) co_return;
  co_await context_.environment.store.record_empty_read(
      {relation_id, target.primary->get_shard_id()});
}

// A cursor waits only for the prepared writers of its own ranges before it takes the snapshot. A
// transaction that is prepared on other rows can be acknowledged too, with a commit timestamp above
// this clock. One that has not voted, or that commits here, gets its timestamp from this clock.
// A predecessor must be seen although it is not acknowledged.
Task<> SnapshotReader::fix_snapshot(ShardId shard_id, RelationId relation_id) {
  if (context_.get_snapshot() != 0) co_return;
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  const auto find_writers = [&] {
    return target.primary->get_locks().find_undecided_in_relations(
        list_read_relations(context_.request, relation_id));
  };
  auto undecided = find_writers();
  std::erase_if(undecided, [this](const ShardTransactionPointer& other) {
    return (other->commit.get_phase() == CommitPhase::kPreparing &&
            !other->commit.has_commit_vote() &&
            std::ranges::count(context_.request.predecessor_ids(), other->id) == 0) ||
           other->commit.get_phase() == CommitPhase::kCommitting;
  });
  co_await context_.wait_until_ended(target, std::move(undecided));
  co_await take_ordered_snapshot(target, find_writers);
}

// A writer that has voted during the caller's wait can be acknowledged with a timestamp above this
// clock, and be followed by a commit below it. If one commits above the snapshot, the next attempt
// therefore delays the acknowledgements of further voters until it has taken its snapshot.
Task<> SnapshotReader::take_ordered_snapshot(const RequestTarget& target,
                                             WriterFinder find_writers) {
  const auto find_voters = [&] {
    auto writers = find_writers();
    std::erase_if(writers, [](const auto& writer) { return !writer->commit.is_undecided_voter(); });
    return writers;
  };
  const EventLoop& loop = context_.environment.loop;
  for (Duration delay{};;) {
    context_.take_snapshot();
    const std::vector<ShardTransactionPointer> voters = find_voters();
    if (voters.empty()) co_return;
    const TimePoint start_time = loop.get_time();
    co_await context_.wait_until_ended(target, voters);
    if (std::ranges::none_of(voters, [this](const auto& voter) {
          return voter->commit.find_commit_timestamp() > context_.get_snapshot();
        })) {
      co_return;
    }
    delay = std::max(
        2 * delay, std::clamp(2 * (loop.get_time() - start_time), kMinFirstDelay, kMaxFirstDelay));
    std::vector<ShardTransactionPointer> later_voters = find_voters();
    if (later_voters.empty()) break;
    const TimePoint end_time = loop.get_time() + delay;
    co_await context_.wait_until_ended(target, std::move(later_voters));
    if (loop.get_time() <= end_time) break;
  }
  context_.take_snapshot();
}

void SnapshotReader::ignore_pending_increments() {
  ignores_pending_increments_ = !context_.is_repeatable_read();
}

Task<> SnapshotReader::stabilize_targets() {
  const auto relation_ids = list_read_relations(context_.request, context_.request.relation_id());
  for (RequestTarget& target : context_.get_targets()) {
    if (target.transaction || target.is_stable) continue;
    context_.check_target(target);
    auto undecided = target.primary->get_locks().find_undecided_in_relations(relation_ids);
    std::erase_if(undecided, [&](const auto& other) {
      return other->commit.get_timestamp() > context_.get_snapshot();
    });
    if (!undecided.empty()) co_await context_.wait_until_ended(target, std::move(undecided));
    if (!context_.has_lease(target)) co_await context_.confirm_lease(target);
    target.is_stable = true;
  }
}

Task<> SnapshotReader::stabilize_ranges(RequestTarget& target, RelationId relation_id,
                                        std::span<const KeyRange> ranges) {
  // Only stabilize_targets covers ranges that were unknown when the target became stable.
  if (context_.get_shard_ids().size() == 1 && !context_.has_sent_batch()) target.is_stable = false;
  context_.check_target(target);
  if (target.is_stable) co_return;
  const ShardParticipant& primary = *target.primary;
  bool must_wait = true;
  if (context_.get_snapshot() == 0) {
    // A transaction that is prepared here can already be acknowledged, with a commit timestamp
    // above this clock. Applying its commit advances the clock.
    const auto find_writers = [&] {
      return primary.find_undecided_writers(relation_id, ranges, kMaxTimestamp,
                                            !ignores_pending_increments_);
    };
    auto undecided = find_writers();
    must_wait = !undecided.empty();
    if (must_wait &&
        co_await provisional_.take_snapshot_before_updates(target, relation_id, ranges))
      co_return;
    if (must_wait) {
      co_await context_.wait_until_ended(target, std::move(undecided));
      co_await take_ordered_snapshot(target, find_writers);
    } else {
      context_.take_snapshot();
    }
  }
  if (must_wait) {
    co_await context_.wait_until_ended(
        target, primary.find_undecided_writers(relation_id, ranges, context_.get_snapshot(),
                                               !ignores_pending_increments_));
  }
  if (target.transaction || context_.get_shard_ids().size() > 1) co_return;
  if (!context_.has_lease(target)) co_await context_.confirm_lease(target);
  target.is_stable = true;
}

Task<> SnapshotReader::prepare_streaming() {
  if (context_.get_snapshot() == 0) co_return;
  if (context_.get_shard_ids().size() == 1) context_.get_targets().front().is_stable = false;
  co_await stabilize_targets();
}

}  // namespace tessera
