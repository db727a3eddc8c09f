#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "changes/change_messages.pb.h"
#include "common/pool_charge.h"
#include "metadata/cluster_view.h"

namespace tessera {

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
  // Delivers the changes of a transaction of any size, ordered by kind.
  Task<> read_transaction(Timestamp timestamp, const proto::ChangeFilter& filter,
                          std::vector<ShardId> shard_ids, Consumer consume);
  // Delivers the rows that the transaction at `timestamp` has loaded into its new relation as
  // insertions, even if that has been dropped.
  Task<> read_relation(Timestamp timestamp, RelationId id, std::vector<ShardId> shard_ids,
                       Consumer consume);

 private:
  static constexpr size_t kMaxBatchSize = size_t{4} << 20;

  // Each split update is delivered once, as an insertion if that is `pass_kind`.
  Task<> read_pages(proto::ChangePageRequest request, ShardId shard_id,
                    proto::RowChange::Kind pass_kind, Consumer consume);
  // Throws `error` unless it is transient.
  Task<> wait_before_retry(const SqlError& error);

  EventLoop& loop_;
  ClusterView& view_;
  SharedMemoryPool* memory_pool_;
  std::function<Task<>()> handle_wait_;
  // The worker loops share it. It shrinks when `memory_pool_` refuses a batch.
  size_t batch_size_ = kMaxBatchSize;
};

}  // namespace tessera
