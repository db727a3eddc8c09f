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
  // SPILL entries of an aborted transaction can still be in flight. Its first DROP_SPILL follows
  // them, and is ignored if there are pending versions to purge.
  const Spill* spill = primary_.is_stopped() ? nullptr : primary_.get_spills().find_spill(id);
  for (bool is_complete = spill != nullptr && spill->is_committed();; is_complete = true) {
    if (is_complete && find_unmerged_relation(id)) co_await merge_spill(id);
    if (primary_.is_stopped()) break;
    proto::ShardEntry entry = make_spill_entry(proto::ShardEntry::DROP_SPILL, id);
    entry.mutable_spill()->set_expiry_timestamp(
        primary_.get_environment().clock.generate_timestamp());
    if (!co_await primary_.wait_until_applied(primary_.append_entry(entry)) ||
        primary_.is_stopped() || primary_.get_spills().find_spill(id) == nullptr) {
      break;
    }
  }
}

// A change index that starts after the commit has been applied need not have its rows.
bool SpillMerger::needs_pending_scan(const Spill& spill, const Spill::Relation& relation) const {
  return relation.has_pending_versions &&
         (!spill.is_committed() || !spill.undone_levels.is_empty() ||
          primary_.get_environment().store.has_change_index(primary_.get_shard_id()));
}

std::optional<RelationId> SpillMerger::find_unmerged_relation(SpillId id) const {
  const Spill* spill = primary_.get_spills().find_spill(id);
  if (spill == nullptr) return std::nullopt;
  for (const auto& [relation_id, relation] : spill->relations) {
    if ((spill->is_committed() && relation.has_spilled_rows) ||
        needs_pending_scan(*spill, relation)) {
      return relation_id;
    }
  }
  return std::nullopt;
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
    const std::optional<RelationId> relation_id = find_unmerged_relation(id);
    if (!relation_id) break;
    // A move must be able to catch up. The next primary continues the merge.
    if (environment.store.has_write_backlog() || primary_.is_draining() ||
        primary_.get_write_delay() > Duration::zero()) {
      co_await environment.loop.sleep_for(kOverloadPollInterval);
      continue;
    }
    co_await merge_batch(id, *relation_id, /*start_key=*/"");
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
      const Spill::Relation* relation = spill.find_relation(relation_id);
      if (!spill.is_committed() || written_range || !relation || !relation->has_spilled_rows)
        continue;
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
  const Spill& spill = primary_.get_spills().get_spills().at(id);
  const KeyRange range =
      spill.find_written_range(relation_id, {.start = std::move(start_key)}).value();
  const Spill::Relation& relation = spill.relations.at(relation_id);
  const bool reads_spilled_rows = spill.is_committed() && relation.has_spilled_rows;
  proto::ShardEntry entry = make_spill_entry(proto::ShardEntry::MERGE_SPILL, id);
  proto::SpillBatch& batch = *entry.mutable_spill();
  batch.set_relation_id(relation_id);
  batch.set_start_key(range.start);
  batch.set_end_key(range.end);
  if (needs_pending_scan(spill, relation)) co_await add_pending_versions(batch);
  if (reads_spilled_rows && !primary_.is_stopped()) co_await add_spilled_rows(batch);
  if (primary_.is_stopped() || primary_.get_spills().find_spill(id) == nullptr) co_return;
  co_await primary_.wait_until_applied(primary_.append_bulk_entry(entry));
}

// Purges are idempotent, and need no order among the other writes of their keys.
Task<> SpillMerger::add_pending_versions(proto::SpillBatch& batch) {
  const Spill& spill = primary_.get_spills().get_spills().at(batch.spill_id());
  const Timestamp commit_timestamp = spill.commit_timestamp;
  const UndoneLevels undone_levels = spill.undone_levels;
  ShardEnvironment& environment = primary_.get_environment();
  const KeyRange range{batch.start_key(), batch.end_key()};
  const PendingVersions versions = co_await primary_.read_pending_versions(
      batch.relation_id(), range, batch.spill_id(),
      commit_timestamp != 0 ? commit_timestamp : kMaxTimestamp,
      environment.spill_options.batch_row_count);
  if (versions.resume_key) batch.set_end_key(*versions.resume_key);
  for (size_t index = 0; index < versions.entries.get_row_count(); ++index) {
    const std::string_view key = versions.entries.get_key(index);
    const PendingTag tag = decode_version(versions.entries.get_value(index)).header.pending_tag;
    if (commit_timestamp == 0 || undone_levels.contains_level(tag.level)) {
      proto::SpillBatch::PurgedVersion& version = *batch.add_purged_versions();
      version.set_key(key.data(), key.size());
      version.set_timestamp(versions.timestamps[index]);
    } else if (environment.store.has_change_index(primary_.get_shard_id())) {
      batch.add_indexed_keys(key.data(), key.size());
    }
  }
}

Task<> SpillMerger::add_spilled_rows(proto::SpillBatch& batch) {
  const KeyRange range{batch.start_key(), batch.end_key()};
  SpillScan scan = co_await scan_spill(primary_, batch.spill_id(), batch.relation_id(), range,
                                       primary_.get_environment().spill_options.batch_row_count);
  const Spill* spill =
      primary_.is_stopped() ? nullptr : primary_.get_spills().find_spill(batch.spill_id());
  if (spill == nullptr) co_return;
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
}

}  // namespace tessera
