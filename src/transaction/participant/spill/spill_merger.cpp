#include "transaction/participant/spill/spill_merger.h"

#include "transaction/participant/spill/spill_scan.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

// Per event loop.
constexpr size_t kMaxMergeCount = 2;
// A merge keeps the write buffers and the log full, also those of the worker as a follower of other
// shards. The caches give up this much for it, unless transactions need the memory.
constexpr size_t kMaxMergeMemorySize = size_t{16} << 20;

proto::ShardEntry make_spill_entry(proto::ShardEntry::Kind kind, SpillId id) {
  proto::ShardEntry entry;
  entry.set_kind(kind);
  entry.mutable_spill()->set_spill_id(id);
  return entry;
}

}  // namespace

void SpillMerger::release_spill(SpillId id) {
  primary_.get_environment().loop.spawn_task(remove_spill(id));
}

void SpillMerger::release_inherited_spills() {
  for (const auto& [id, spill] : primary_.get_spills().get_spills()) {
    if (!primary_.find_spill_owner(id)) release_spill(id);
  }
}

Task<> SpillMerger::remove_spill(SpillId id) {
  const auto self = primary_.shared_from_this();
  co_await primary_.get_environment().loop.yield_thread();
  if (primary_.is_stopped()) co_return;
  // The first SPILL entry of an aborted transaction can still be in flight.
  const Spill* spill = primary_.get_spills().find_spill(id);
  if (spill != nullptr && spill->is_committed()) co_await merge_spill(id);
  if (!primary_.is_stopped())
    primary_.append_entry(make_spill_entry(proto::ShardEntry::DROP_SPILL, id));
}

Task<> SpillMerger::merge_spill(SpillId id) {
  ShardEnvironment& environment = primary_.get_environment();
  while (environment.merge_count >= kMaxMergeCount)
    co_await environment.merge_finished.wait_for_notification(environment.loop);
  ++environment.merge_count;
  TransactionMemory& memory = environment.store.get_transaction_memory();
  SharedMemoryPool& pool = memory.get_pool();
  const size_t memory_size = std::min(kMaxMergeMemorySize, pool.capacity / 6);
  const bool is_reserved = pool.try_reserve(memory_size, /*headroom=*/pool.capacity / 2);
  memory.resize_caches();
  while (!primary_.is_stopped()) {
    co_await environment.loop.yield_to_foreground();
    if (primary_.is_stopped()) break;
    const Spill& spill = primary_.get_spills().get_spills().at(id);
    if (spill.relations.empty()) break;
    // A move must be able to catch up. The next primary continues the merge.
    if (environment.store.has_write_backlog() || primary_.is_draining() ||
        primary_.get_write_delay() > Duration::zero()) {
      co_await environment.loop.sleep_for(kOverloadPollInterval);
      continue;
    }
    const auto& [relation_id, relation] = *spill.relations.begin();
    co_await merge_batch(id, relation_id, relation.ranges.begin()->first);
  }
  if (is_reserved) pool.release_bytes(memory_size);
  --environment.merge_count;
  environment.merge_finished.notify_all();
}

Task<> SpillMerger::merge_range(RelationId relation_id, KeyRange range) {
  const auto self = primary_.shared_from_this();
  // A query can supply a start of any size. No key or bound of a spill is between it and this
  // prefix.
  range.start.resize(std::min(range.start.size(), kMaxSpilledKeySize + 1));
  while (!primary_.is_stopped()) {
    SpillId id = 0;
    std::optional<KeyRange> written_range;
    for (const auto& [spill_id, spill] : primary_.get_spills().get_spills()) {
      if (!spill.is_committed() || written_range) continue;
      id = spill_id;
      written_range = spill.find_written_range(relation_id, range);
    }
    if (!written_range) co_return;
    if (has_requested_batch_) {
      co_await requested_batch_applied_.wait_for_notification(primary_.get_environment().loop);
      continue;
    }
    has_requested_batch_ = true;
    co_await merge_batch(id, relation_id, std::move(written_range->start));
    has_requested_batch_ = false;
    requested_batch_applied_.notify_all();
  }
}

Task<> SpillMerger::merge_batch(SpillId id, RelationId relation_id, std::string start_key) {
  ShardEnvironment& environment = primary_.get_environment();
  const KeyRange range = primary_.get_spills()
                             .find_spill(id)
                             ->find_written_range(relation_id, {.start = std::move(start_key)})
                             .value();
  SpillScan scan = co_await scan_spill(primary_, id, relation_id, range,
                                       environment.spill_options.batch_row_count);
  const Spill* spill = primary_.is_stopped() ? nullptr : primary_.get_spills().find_spill(id);
  if (spill == nullptr) co_return;

  proto::ShardEntry entry = make_spill_entry(proto::ShardEntry::MERGE_SPILL, id);
  proto::SpillBatch& batch = *entry.mutable_spill();
  batch.set_relation_id(relation_id);
  batch.set_start_key(range.start);
  batch.set_end_key(scan.end_key);
  for (proto::SpilledRow& row : scan.rows) {
    remove_undone_changes(row, spill->undone_levels);
    if (row.writes().empty()) continue;
    proto::RowWrite& write = *batch.add_rows();
    write.set_key(std::move(*row.mutable_key()));
    RowEntry::Successor successor;
    if (!row.successors().empty()) successor = decode_successor(*row.successors().rbegin());
    std::vector<RowEntry::Write> writes;
    for (const proto::UncommittedWrite& saved : row.writes()) writes.push_back(decode_write(saved));
    encode_version(writes, &successor, write);
  }
  co_await primary_.wait_until_applied(primary_.append_bulk_entry(entry));
}

}  // namespace tessera
