#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "changes/change_messages.pb.h"
#include "common/pool_charge.h"
#include "metadata/cluster_view.h"

namespace tessera {

// Returns the shards of `request` that have rows or could not be read, sorted. It sends one request
// to each worker loop.
Task<std::vector<ShardId>> find_nonempty_shards(EventLoop& loop, ClusterView& view,
                                                proto::NonemptyShardRequest request);

// Reads the committed changes of shards at resolved timestamps, in bounded memory. It waits for
// unavailable shards, and throws 72000 if the changes are no longer retained. Transactions with the
// same commit timestamp count as one.
class ChangeReader {
 public:
  using Consumer = std::function<Task<>(std::span<const proto::RowChange>)>;
  struct Batch {
    // Ordered by commit timestamp and kind.
    std::vector<proto::RowChange> changes;
    // As in proto::ChangeBatch.
    Timestamp end_timestamp = 0;
    std::unique_ptr<PoolCharge> charge{};
  };

  // `handle_wait` is awaited between two requests of one call, and can throw to end that call.
  // Each request waits for its usual space in `memory_pool`, which can be null. A call throws 53200
  // if a page with a large row does not fit.
  ChangeReader(EventLoop& loop, ClusterView& view, SharedMemoryPool* memory_pool,
               std::function<Task<>()> handle_wait)
      : loop_(loop), view_(view), memory_pool_(memory_pool), handle_wait_(std::move(handle_wait)) {}

  // Returns the first transactions from `first` through `last`. The batch ends at `first` if the
  // transaction there needs read_transaction.
  Task<Batch> read_batch(Timestamp first, Timestamp last, const proto::ChangeFilter& filter,
                         std::vector<ShardId> shard_ids);
  // The same without `handle_wait`, so it can run beside the consumer. It returns nothing instead
  // of waiting or throwing, and instead of a batch that ends at `first`.
  Task<std::optional<Batch>> try_read_batch(Timestamp first, Timestamp last,
                                            const proto::ChangeFilter& filter,
                                            std::vector<ShardId> shard_ids);
  // Lets a new reader continue with the span of an earlier one.
  [[nodiscard]] uint64_t get_batch_span() const { return batch_span_; }
  void set_batch_span(uint64_t span) { batch_span_ = span; }
  // Delivers the changes of a transaction of any size, ordered by kind.
  Task<> read_transaction(Timestamp timestamp, const proto::ChangeFilter& filter,
                          std::vector<ShardId> shard_ids, Consumer consume);
  // Delivers the rows that the transaction at `timestamp` has loaded into its new relation as
  // insertions, even if that has been dropped.
  Task<> read_relation(Timestamp timestamp, RelationId id, std::vector<ShardId> shard_ids,
                       Consumer consume);

 private:
  static constexpr size_t kMaxBatchSize = size_t{4} << 20;

  // Throws 40001 for an unavailable shard unless `can_wait`.
  Task<Batch> collect_batch(Timestamp first, Timestamp last, const proto::ChangeFilter& filter,
                            std::vector<ShardId> shard_ids, bool can_wait);
  // Each split update is delivered once, as an insertion if that is `pass_kind`.
  Task<> read_pages(proto::ChangePageRequest request, ShardId shard_id,
                    proto::RowChange::Kind pass_kind, Consumer consume);
  Task<> wait_before_retry();

  EventLoop& loop_;
  ClusterView& view_;
  SharedMemoryPool* memory_pool_;
  std::function<Task<>()> handle_wait_;
  // The worker loops share it. It shrinks when `memory_pool_` refuses a batch.
  size_t batch_size_ = kMaxBatchSize;
  // The number of timestamps that are expected to fill a batch, or 0 if that is unknown. Without
  // this limit, the other loops would read far beyond the timestamp at which the busiest one stops.
  uint64_t batch_span_ = 0;
};

}  // namespace tessera
