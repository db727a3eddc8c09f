#include "transaction/participant/access/snapshot_reader.h"

#include <algorithm>

#include "transaction/participant/access/snapshot_cursor.h"

namespace tessera {
namespace {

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

// A predecessor must be seen although it is not acknowledged, so its commit timestamp can be above
// the coordinator's bound. Applying its commit advances the clock.
Task<> SnapshotReader::fix_snapshot(ShardId shard_id, RelationId relation_id) {
  if (context_.get_snapshot() != 0) co_return;
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  if (const auto& ids = context_.request.predecessor_ids(); !ids.empty()) {
    auto predecessors = target.primary->get_locks().find_undecided_in_relations(
        list_read_relations(context_.request, relation_id));
    std::erase_if(predecessors, [&](const ShardTransactionPointer& other) {
      return std::ranges::count(ids, other->id) == 0;
    });
    co_await context_.wait_until_ended(target, std::move(predecessors));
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
    // A write by key has no bound, and a predecessor no timestamp yet. So a transaction that is
    // prepared here can commit above this clock, and have to be seen. Its commit advances the
    // clock.
    auto undecided = primary.find_undecided_writers(relation_id, ranges, kMaxTimestamp,
                                                    !ignores_pending_increments_);
    must_wait = !undecided.empty();
    if (must_wait) {
      if (co_await provisional_.take_snapshot_before_updates(target, relation_id, ranges))
        co_return;
      co_await context_.wait_until_ended(target, std::move(undecided));
    }
    context_.take_snapshot();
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
