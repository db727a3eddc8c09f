#include "changes/change_reader.h"

#include <algorithm>
#include <set>

#include "common/shared_memory_pool.h"
#include "runtime/task_group.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr size_t kMinLoopBatchSize = size_t{32} << 10;
// A response is held as a message, as parsed changes and as the consumer's output.
constexpr size_t kResponseCopyCount = 3;
constexpr size_t kPageReservationSize = kResponseCopyCount << 20;
constexpr Duration kChangeRequestTimeout = 10s;
constexpr Duration kChangeRetryInterval = 50ms;

// Includes a copy of the rows in the consumer's output.
template <typename Response>
size_t estimate_response_memory(const Response& response) {
  return 2 * (response.ByteSizeLong() + response.changes_size() * sizeof(proto::RowChange));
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

}  // namespace

Task<> ChangeReader::wait_before_retry(const SqlError& error) {
  if (error.sqlstate != SqlState::kSerializationFailure &&
      error.sqlstate != SqlState::kConnectionFailure)
    throw SqlError(error);
  co_await loop_.sleep_for(kChangeRetryInterval);
  co_await handle_wait_();
}

Task<ChangeReader::Batch> ChangeReader::read_batch(Timestamp first, Timestamp last,
                                                   const proto::ChangeFilter& filter,
                                                   std::vector<ShardId> shard_ids) {
  proto::ChangeBatchRequest request;
  request.set_first_timestamp(first);
  request.set_last_timestamp(last);
  *request.mutable_filter() = filter;
  Timestamp end_timestamp = last + 1;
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
    if (responses.empty())
      request.set_max_byte_count(std::max(batch_size / groups.size(), kMinLoopBatchSize));
    std::vector<RpcResult<proto::ChangeBatch>> results(groups.size());
    TaskGroup calls(loop_);
    for (size_t index = 0; index < groups.size(); ++index) {
      const auto& [peer, group] = groups[index];
      request.mutable_shard_ids()->Assign(group.begin(), group.end());
      calls.start_task(peer->call_method<proto::ChangeBatch>(request, kChangeRequestTimeout),
                       results[index]);
    }
    co_await calls.wait_for_tasks();
    const SqlError* error = nullptr;
    for (size_t index = 0; index < groups.size(); ++index) {
      if (results[index].error) {
        error = results[index].error.get();
        std::ranges::copy(groups[index].second, std::back_inserter(missing_ids));
      } else {
        end_timestamp = std::min(end_timestamp, results[index].response.end_timestamp());
        responses.push_back(std::move(results[index].response));
      }
    }
    if (error != nullptr) co_await wait_before_retry(*error);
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
      co_await wait_before_retry(*result.error);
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
