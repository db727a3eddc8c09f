// The parts of ShardParticipant that find stored rows and their writers.

#include <absl/cleanup/cleanup.h>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {

Task<std::optional<std::string>> ShardParticipant::read_stored_rows(RelationId relation_id,
                                                                    const KeyRange& range,
                                                                    Timestamp snapshot,
                                                                    size_t max_row_count,
                                                                    RowBuffer& rows) {
  MvccStore& store = environment_.store;
  const TableShard table{relation_id, shard_id_};
  if (detached_rows_) {
    co_return co_await store.scan_shard_snapshot(*detached_rows_, table, range, snapshot,
                                                 max_row_count, rows);
  }
  ++store_read_count;
  const absl::Cleanup end_read = [this] { --store_read_count; };
  if (!range.is_single_key)
    co_return co_await store.scan_rows(table, range, snapshot, max_row_count, rows);
  const RowVersion version = co_await store.read_row(table, range.start, snapshot);
  if (version.value) rows.append_row(range.start, *version.value);
  co_return std::nullopt;
}

Task<PendingVersions> ShardParticipant::read_pending_versions(RelationId relation_id,
                                                              const KeyRange& range, SpillId id,
                                                              Timestamp max_timestamp,
                                                              size_t max_key_count) {
  ++store_read_count;
  const absl::Cleanup end_read = [this] { --store_read_count; };
  co_return co_await environment_.store.scan_pending_versions(
      {relation_id, shard_id_}, range, id, max_timestamp, max_key_count, detached_rows_.get());
}

ShardTransactionPointer ShardParticipant::find_spill_owner(SpillId id) const {
  ShardTransactionPointer owner =
      locks_.find_transaction(get_spills().get_spills().at(id).transaction_id);
  return owner && owner->spill && owner->spill->id == id ? owner : nullptr;
}

std::vector<ShardTransactionPointer> ShardParticipant::find_undecided_writers(
    RelationId relation_id, std::span<const KeyRange> ranges, Timestamp timestamp,
    bool includes_increments) const {
  auto writers =
      locks_.find_undecided_in_ranges(relation_id, ranges, timestamp, includes_increments);
  for (const auto& [id, spill] : get_spills().get_spills()) {
    ShardTransactionPointer owner = find_spill_owner(id);
    if (owner && owner->commit.is_undecided() && owner->commit.get_timestamp() <= timestamp &&
        spill.can_have_writes(relation_id, ranges)) {
      writers.push_back(std::move(owner));
    }
  }
  return writers;
}

}  // namespace tessera
