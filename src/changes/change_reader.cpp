#include "changes/change_reader.h"

#include <algorithm>
#include <set>

#include "changes/shard_changes.h"
#include "common/shared_memory_pool.h"
#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr size_t kMinLoopBatchSize = size_t{32} << 10;
// A response is held as a message, as parsed changes and as the consumer's output.
constexpr size_t kResponseCopyCount = 3;
constexpr size_t kPageReservationSize = kResponseCopyCount << 20;
// Within a known span, a loop can return this many times its share, up to that part of the batch.
constexpr size_t kMaxLoopSkew = 4;
// The span aims at this part of the busiest loop's limit, and grows by at most this factor.
constexpr double kTargetLoopFill = 0.75;
constexpr double kMaxSpanGrowth = 4;
constexpr uint64_t kMinBatchSpan = Duration(1ms).count();
constexpr uint64_t kMaxBatchSpan = Duration(1h).count();
constexpr Duration kChangeRequestTimeout = 10s;
constexpr Duration kChangeRetryInterval = 50ms;

template <typename Response>
size_t estimate_response_size(const Response& response) {
  return response.ByteSizeLong() + response.changes_size() * sizeof(proto::RowChange);
}

// Includes a copy of the rows in the consumer's output.
template <typename Response>
size_t estimate_response_memory(const Response& response) {
  return 2 * estimate_response_size(response);
}

// Returns the span that would have filled `batch_size`, or most of `loop_size` for the largest
// response. It is 0 without changes. The time before the first change does not count.
uint64_t compute_next_span(std::span<const proto::ChangeBatch> responses, Timestamp end_timestamp,
                           size_t batch_size, size_t loop_size) {
  Timestamp start_timestamp = end_timestamp;
  for (const proto::ChangeBatch& response : responses)
    start_timestamp = std::min(start_timestamp, response.changes(0).commit_timestamp());
  if (start_timestamp == end_timestamp || end_timestamp - start_timestamp > kMaxBatchSpan) return 0;
  const auto span = static_cast<double>(end_timestamp - start_timestamp);
  double total_rate = 0;
  double max_rate = 0;
  for (const proto::ChangeBatch& response : responses) {
    const size_t size =
        std::max(estimate_response_size(response), response.changes_size() * kMinChangeSize);
    // A response can extend beyond the batch.
    const double rate =
        static_cast<double>(size) / static_cast<double>(response.end_timestamp() - start_timestamp);
    total_rate += rate;
    max_rate = std::max(max_rate, rate);
  }
  return std::max(kMinBatchSpan,
                  static_cast<uint64_t>(
                      std::min({kMaxSpanGrowth * span, static_cast<double>(batch_size) / total_rate,
                                kTargetLoopFill * static_cast<double>(loop_size) / max_rate})));
}

// See ChangeFilter.splits_updates.
bool is_split_update(const proto::RowChange& change) {
  return change.kind() == proto::RowChange::DELETION && change.has_new_row();
}

void add_split_insertions(proto::ChangeBatch& batch) {
  for (int index = 0, count = batch.changes_size(); index < count; ++index) {
    if (!is_split_update(batch.changes(index))) continue;
    proto::RowChange& insertion = *batch.add_changes();
    insertion = batch.changes(index);
    insertion.set_kind(proto::RowChange::INSERTION);
  }
}

// Moves `changes` to the result in the order of their delivery.
std::vector<proto::RowChange> sort_changes(std::vector<proto::RowChange*> changes) {
  std::vector<std::tuple<Timestamp, int, size_t>> order;
  for (const proto::RowChange* change : changes)
    order.emplace_back(change->commit_timestamp(), change->kind(), order.size());
  std::ranges::sort(order);
  std::vector<proto::RowChange> sorted;
  sorted.reserve(changes.size());
  for (const auto& [timestamp, kind, index] : order) sorted.push_back(std::move(*changes[index]));
  return sorted;
}

// Throws `error` unless it is transient.
void check_transient_error(const SqlError& error) {
  if (error.sqlstate != SqlState::kSerializationFailure &&
      error.sqlstate != SqlState::kConnectionFailure)
    throw SqlError(error);
}

// Sends `request` to the peer of each group, with the shards of that group.
template <typename Response, typename Request, typename Groups>
Task<std::vector<RpcResult<Response>>> call_groups(EventLoop& loop, const Groups& groups,
                                                   Request& request) {
  std::vector<RpcResult<Response>> results(groups.size());
  TaskGroup calls(loop);
  for (size_t index = 0; index < groups.size(); ++index) {
    const auto& [peer, shard_ids] = groups[index];
    request.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
    calls.start_task(peer->template call_method<Response>(request, kChangeRequestTimeout),
                     results[index]);
  }
  co_await calls.wait_for_tasks();
  co_return results;
}

}  // namespace

Task<std::vector<ShardId>> find_nonempty_shards(EventLoop& loop, ClusterView& view,
                                                proto::NonemptyShardRequest request) {
  const std::vector<ShardId> asked_ids(request.shard_ids().begin(), request.shard_ids().end());
  const auto groups = std::move(group_by_primary(view, asked_ids).get_groups());
  const auto results = co_await call_groups<proto::NonemptyShards>(loop, groups, request);
  std::vector<ShardId> shard_ids;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (results[index].error) {
      std::ranges::copy(groups[index].second, std::back_inserter(shard_ids));
    } else {
      std::ranges::copy(results[index].response.shard_ids(), std::back_inserter(shard_ids));
    }
  }
  std::ranges::sort(shard_ids);
  co_return shard_ids;
}

Task<> ChangeReader::wait_before_retry() {
  co_await loop_.sleep_for(kChangeRetryInterval);
  co_await handle_wait_();
}

Task<ChangeReader::Batch> ChangeReader::read_batch(Timestamp first, Timestamp last,
                                                   const proto::ChangeFilter& filter,
                                                   std::vector<ShardId> shard_ids) {
  return collect_batch(first, last, filter, std::move(shard_ids), /*can_wait=*/true);
}

Task<std::optional<ChangeReader::Batch>> ChangeReader::try_read_batch(
    Timestamp first, Timestamp last, const proto::ChangeFilter& filter,
    std::vector<ShardId> shard_ids) {
  try {
    Batch batch =
        co_await collect_batch(first, last, filter, std::move(shard_ids), /*can_wait=*/false);
    if (batch.end_timestamp == first) co_return std::nullopt;
    co_return batch;
  } catch (const SqlError&) {
    co_return std::nullopt;
  }
}

Task<ChangeReader::Batch> ChangeReader::collect_batch(Timestamp first, Timestamp last,
                                                      const proto::ChangeFilter& filter,
                                                      std::vector<ShardId> shard_ids,
                                                      bool can_wait) {
  const bool has_span = batch_span_ != 0 && first != last;
  proto::ChangeBatchRequest request;
  request.set_first_timestamp(first);
  request.set_last_timestamp(has_span ? std::min(last, first + batch_span_ - 1) : last);
  *request.mutable_filter() = filter;
  Timestamp end_timestamp = request.last_timestamp() + 1;
  auto charge = std::make_unique<PoolCharge>(memory_pool_);
  // Many streams can read at once. Together, they leave half of the pool to statements.
  size_t batch_size = batch_size_;
  while (memory_pool_ != nullptr &&
         !charge->try_grow_to(kResponseCopyCount * batch_size, memory_pool_->capacity / 2)) {
    batch_size = batch_size > kMinLoopBatchSize ? batch_size / 4 : 0;
  }
  std::vector<proto::ChangeBatch> responses;
  for (std::vector<ShardId> missing_ids = std::move(shard_ids); !missing_ids.empty();) {
    auto groups = std::move(group_by_primary(view_, std::exchange(missing_ids, {})).get_groups());
    if (request.max_byte_count() == 0) {
      const size_t share = batch_size / groups.size();
      const size_t skewed_share = std::min(kMaxLoopSkew * share, batch_size / kMaxLoopSkew);
      request.set_max_byte_count(std::max({share, has_span ? skewed_share : 0, kMinLoopBatchSize}));
    }
    auto results = co_await call_groups<proto::ChangeBatch>(loop_, groups, request);
    for (size_t index = 0; index < groups.size(); ++index) {
      if (results[index].error) {
        check_transient_error(*results[index].error);
        std::ranges::copy(groups[index].second, std::back_inserter(missing_ids));
      } else {
        end_timestamp = std::min(end_timestamp, results[index].response.end_timestamp());
        std::ranges::copy(results[index].response.unavailable_shard_ids(),
                          std::back_inserter(missing_ids));
        if (!results[index].response.changes().empty())
          responses.push_back(std::move(results[index].response));
      }
    }
    if (missing_ids.empty()) break;
    if (!can_wait) throw SqlError(SqlState::kSerializationFailure, "a shard is unavailable");
    co_await wait_before_retry();
  }
  // A batch that reaches `last` can be arbitrarily short.
  if (end_timestamp > first && end_timestamp <= last) {
    batch_span_ = compute_next_span(responses, end_timestamp, batch_size, request.max_byte_count());
  }
  std::vector<proto::RowChange*> changes;
  size_t byte_count = 0;
  for (proto::ChangeBatch& response : responses) {
    add_split_insertions(response);
    byte_count += estimate_response_memory(response);
    for (proto::RowChange& change : *response.mutable_changes()) {
      if (change.commit_timestamp() < end_timestamp) changes.push_back(&change);
    }
  }
  try {
    charge->set_size(byte_count);
  } catch (const SqlError&) {
    batch_size_ = std::max(batch_size_ / 4, kMinLoopBatchSize);
    batch_span_ = 0;
    co_return Batch{{}, first};
  }
  batch_size_ = std::min(batch_size_ + kMinLoopBatchSize, kMaxBatchSize);
  co_return Batch{sort_changes(std::move(changes)), end_timestamp, std::move(charge)};
}

Task<> ChangeReader::read_transaction(Timestamp timestamp, const proto::ChangeFilter& filter,
                                      std::vector<ShardId> shard_ids, Consumer consume) {
  if (const Batch batch = co_await read_batch(timestamp, timestamp, filter, shard_ids);
      batch.end_timestamp > timestamp)
    co_return co_await consume(batch.changes);
  proto::ChangePageRequest request;
  request.set_timestamp(timestamp);
  *request.mutable_filter() = filter;
  // Each pass delivers one kind of change from one shard. A shard's first pass finds its others.
  std::set<std::pair<proto::RowChange::Kind, ShardId>> passes;
  for (const ShardId shard_id : shard_ids) passes.emplace(proto::RowChange::DELETION, shard_id);
  for (; !passes.empty(); passes.erase(passes.begin())) {
    const auto [kind, shard_id] = *passes.begin();
    co_await read_pages(request, shard_id, kind, [&](std::span<const proto::RowChange> changes) {
      for (const proto::RowChange& change : changes) {
        if (change.kind() > kind) passes.insert({change.kind(), shard_id});
        if (is_split_update(change)) passes.insert({proto::RowChange::INSERTION, shard_id});
      }
      return consume(std::ranges::equal_range(changes, kind, {}, &proto::RowChange::kind));
    });
  }
}

Task<> ChangeReader::read_relation(Timestamp timestamp, RelationId id,
                                   std::vector<ShardId> shard_ids, Consumer consume) {
  proto::NonemptyShardRequest search;
  search.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
  search.set_timestamp(timestamp);
  search.add_relation_ids(id);
  search.set_finds_loaded_rows(true);
  shard_ids = co_await find_nonempty_shards(loop_, view_, std::move(search));
  proto::ChangePageRequest request;
  request.set_timestamp(timestamp);
  request.set_scanned_relation_id(id);
  for (const ShardId shard_id : shard_ids)
    co_await read_pages(request, shard_id, proto::RowChange::INSERTION, consume);
}

Task<> ChangeReader::read_pages(proto::ChangePageRequest request, ShardId shard_id,
                                proto::RowChange::Kind pass_kind, Consumer consume) {
  request.set_shard_id(shard_id);
  while (true) {
    PoolCharge charge(memory_pool_);
    while (memory_pool_ != nullptr &&
           !charge.try_grow_to(kPageReservationSize, memory_pool_->capacity / 8)) {
      co_await loop_.sleep_for(kChangeRetryInterval);
      co_await handle_wait_();
    }
    auto result = co_await view_.get_primary_peer(shard_id).call_method<proto::ChangePage>(
        request, kChangeRequestTimeout);
    if (result.error) {
      check_transient_error(*result.error);
      co_await wait_before_retry();
      continue;
    }
    charge.set_size(estimate_response_memory(result.response));
    auto& changes = *result.response.mutable_changes();
    for (proto::RowChange& change : changes) {
      if (is_split_update(change) && pass_kind == proto::RowChange::INSERTION)
        change.set_kind(pass_kind);
    }
    const std::vector<proto::RowChange> sorted =
        sort_changes({changes.pointer_begin(), changes.pointer_end()});
    co_await consume(sorted);
    co_await handle_wait_();
    if (!result.response.has_resume_key()) co_return;
    request.set_start_key(result.response.resume_key());
  }
}

}  // namespace tessera
