#include "changes/shard_changes.h"

#include <deque>

#include "changes/row_block.h"
#include "changes/shard_resolution.h"
#include "common/check.h"
#include "common/pool_charge.h"
#include "storage/change_index.h"
#include "storage/transaction_memory.h"
#include "storage/version_reader.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

constexpr size_t kChangePageKeyCount = 4096;
constexpr size_t kChangePageSize = size_t{1} << 20;
// Bounds the duration of an export that finds few rows.
constexpr size_t kMaxExportScanCount = 256;
// The approximate memory of a RowChange without its rows.
constexpr size_t kChangeOverhead = 128;
constexpr Duration kChangeSliceLength = 500us;

// A throttled stream, or one with the slices of a TimeSlice, would fall behind whenever the loop is
// busy, which is when it has the most changes.
class ChangeSlice {
 public:
  explicit ChangeSlice(EventLoop& loop) : loop_(loop) {}

  Task<> yield_if_expired() {
    if (loop_.get_time() < start_time_ + kChangeSliceLength) co_return;
    co_await loop_.yield_thread();
    start_time_ = loop_.get_time();
  }

 private:
  EventLoop& loop_;
  TimePoint start_time_ = loop_.get_time();
};

using RowChanges = google::protobuf::RepeatedPtrField<proto::RowChange>;
using RelationFilter = absl::flat_hash_map<RelationId, const proto::ChangeFilter::Relation*>;

RelationFilter decode_filter(const proto::ChangeFilter& filter) {
  RelationFilter relations;
  for (const auto& relation : filter.relations()) relations[relation.id()] = &relation;
  return relations;
}

PoolCharge create_response_charge(ShardSet& shards) {
  return PoolCharge(&shards.get_environment().store.get_transaction_memory().get_pool(), "worker");
}

// Returns the key from which a scan that has stopped at `resume_key` can continue.
std::string skip_omitted_relation(std::string resume_key, const RelationFilter& filter) {
  const ChangeKey key = decode_change_key(resume_key);
  if (!filter.contains(key.relation_id))
    encode_change_key({key.commit_timestamp, key.relation_id + 1}, resume_key);
  return resume_key;
}

// What successive writes of one transaction do to one key. The default is no change.
struct NetEffect {
  VersionKind kind = VersionKind::kInsertion;
  std::optional<std::string_view> new_row{};
  // The prior row, if an earlier write of the transaction has produced it.
  std::optional<std::string_view> old_row{};
};

// Returns the part of `total` that is due to the writes in the range of `filter`.
NetEffect restrict_effect(const NetEffect& total, const proto::WriteHistory& history,
                          const proto::ChangeFilter::Relation& filter) {
  const auto& writes = history.writes();
  const auto find_write = [&](uint32_t count) {
    return std::ranges::partition_point(
        writes, [&](const auto& write) { return write.definition_count() < count; });
  };
  const uint32_t end_count =
      filter.has_end_definition_count() ? filter.end_definition_count() : UINT32_MAX;
  if (writes.empty())
    return filter.first_definition_count() == 0 && end_count > 0 ? total : NetEffect();
  const auto first = find_write(filter.first_definition_count());
  const auto end = find_write(end_count);
  if (first >= end) return {};
  NetEffect effect{static_cast<VersionKind>(end[-1].kind()),
                   end == writes.end() ? total.new_row : get_written_value(end[-1])};
  if (first == writes.begin()) return effect;
  effect.old_row = get_written_value(first[-1]);
  effect.kind = effect.old_row ? VersionKind::kChange : VersionKind::kInsertion;
  return effect;
}

// One primary's committed versions in an inclusive range of timestamps.
class ShardChangeReader {
 public:
  ShardChangeReader(ShardSet& shards, ShardId shard_id, Timestamp first, Timestamp last)
      : primary_(shards.find_primary(shard_id)),
        store_(shards.get_environment().store),
        shard_id_(shard_id),
        first_timestamp_(first),
        last_timestamp_(last) {
    // A new primary can still be recovering a commit that its predecessor had resolved.
    if (!primary_ || resolve_shard(*primary_, last) < last) throw make_unavailable_error(shard_id);
    check_change_index();
    ++primary_->store_read_count;
  }
  ShardChangeReader(const ShardChangeReader&) = delete;
  ShardChangeReader& operator=(const ShardChangeReader&) = delete;
  ~ShardChangeReader() { --primary_->store_read_count; }

  [[nodiscard]] bool can_have_changes() const {
    return primary_->get_max_timestamp() >= first_timestamp_;
  }

  // Like MvccStore::scan_change_index.
  Task<std::optional<std::string>> scan_index(KeyRange range, size_t max_key_count,
                                              RowBuffer& keys) {
    auto resume_key = co_await store_.scan_change_index(shard_id_, range, max_key_count, keys);
    check_last_read();
    co_return resume_key;
  }

  // Like MvccStore::scan_rows.
  Task<std::optional<std::string>> scan_rows(RelationId id, KeyRange range, Timestamp snapshot,
                                             RowBuffer& rows,
                                             size_t max_row_count = kChangePageKeyCount) {
    auto resume_key =
        co_await store_.scan_uncached_rows({id, shard_id_}, range, snapshot, max_row_count, rows);
    check_last_read();
    co_return resume_key;
  }

  Task<std::optional<std::string>> scan_relation(RelationId id, KeyRange range,
                                                 RowChanges& changes) {
    RowBuffer rows;
    // The rows of a load are below the commit timestamp, and the other writes are in the index.
    auto resume_key = co_await scan_rows(id, std::move(range), last_timestamp_ - 1, rows);
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      proto::RowChange& change =
          add_change(proto::RowChange::INSERTION, {last_timestamp_, id}, changes);
      change.set_row_key(std::string(rows.get_key(index)));
      change.set_new_row(std::string(rows.get_value(index)));
    }
    co_return resume_key;
  }

  // Appends the changes that the version `key` stands for, and returns their memory size.
  Task<size_t> read_version(ChangeKey key, const proto::ChangeFilter::Relation& filter,
                            RowChanges& changes) {
    if (key.relation_id == kDefinitionLogId) {
      proto::RowChange& change = add_change(proto::RowChange::INSERTION, key, changes);
      change.set_new_row(co_await read_entry_details(key));
      co_return kChangeOverhead + change.new_row().size();
    }
    const std::string stored_value = co_await read_stored_value(key, key.commit_timestamp);
    const DecodedVersion version = decode_version(stored_value);
    if (filter.is_physical()) {
      proto::RowChange& change = add_change(
          version.payload ? proto::RowChange::INSERTION : proto::RowChange::DELETION, key, changes);
      change.set_shard_id(shard_id_);
      change.set_row_key(std::string(key.row_key));
      if (version.payload) change.set_new_row(std::string(*version.payload));
      co_return kChangeOverhead + key.row_key.size() + stored_value.size();
    }
    NetEffect effect{version.header.kind, version.payload};
    proto::WriteHistory history;
    if (filter.first_definition_count() != 0 || filter.has_end_definition_count()) {
      const bool is_parsed = history.ParseFromString(co_await read_entry_details(key));
      TESSERA_CHECK(is_parsed, "malformed write history on shard {}", shard_id_);
      effect = restrict_effect(effect, history, filter);
    }
    const bool is_update = effect.new_row && effect.kind == VersionKind::kChange;
    const size_t new_byte_count = kChangeOverhead + effect.new_row.value_or("").size();
    proto::RowChange* change = nullptr;
    if (effect.new_row) {
      change = &add_change(is_update ? proto::RowChange::UPDATE : proto::RowChange::INSERTION, key,
                           changes);
      change->set_new_row(std::string(*effect.new_row));
      if (filter.needs_row_keys()) change->set_row_key(std::string(key.row_key));
    }
    if (VersionHeader{effect.kind}.ends_prior_row(/*is_tombstone=*/!effect.new_row)) {
      change = &add_change(proto::RowChange::DELETION, key, changes);
      if (filter.needs_row_keys()) change->set_row_key(std::string(key.row_key));
    } else if (!is_update || !(filter.needs_old_rows() || filter.splits_updates())) {
      co_return new_byte_count;
    }
    if (effect.old_row) {
      change->set_old_row(std::string(*effect.old_row));
    } else {
      change->set_old_row(co_await read_prior_row(key));
    }
    const size_t byte_count = new_byte_count + change->old_row().size();
    if (!is_update || !filter.splits_updates()) co_return byte_count;
    change->set_kind(proto::RowChange::DELETION);
    // The coordinator repeats it as an insertion.
    co_return 2 * byte_count;
  }

 private:
  static proto::RowChange& add_change(proto::RowChange::Kind kind, const ChangeKey& key,
                                      RowChanges& changes) {
    proto::RowChange& change = *changes.Add();
    change.set_kind(kind);
    change.set_commit_timestamp(key.commit_timestamp);
    change.set_relation_id(key.relation_id);
    return change;
  }

  Task<std::string> read_stored_value(const ChangeKey& key, Timestamp snapshot) {
    StoredVersion version =
        co_await store_.read_stored_version({key.relation_id, shard_id_}, key.row_key, snapshot);
    check_last_read();
    co_return std::move(version.stored_value);
  }

  Task<std::string> read_prior_row(const ChangeKey& key) {
    const std::string stored_value = co_await read_stored_value(key, key.commit_timestamp - 1);
    if (const auto row = get_payload(stored_value)) co_return std::string(*row);
    throw SqlError(SqlState::kInternalError,
                   "a row of relation {} on shard {} has no version before its change at {}",
                   key.relation_id, shard_id_, key.commit_timestamp);
  }

  // Returns the write history or the row that the entry `key` of the change index holds.
  Task<std::string> read_entry_details(const ChangeKey& key) {
    std::string encoded_key;
    encode_change_key(key, encoded_key);
    const ChangeKey entry{key.commit_timestamp, kChangeIndexId, encoded_key};
    const std::string stored_value = co_await read_stored_value(entry, key.commit_timestamp);
    co_return std::string(decode_version(stored_value).header.successor_key.value_or(""));
  }

  // Without that index, the shard does not keep the rows of dropped relations either.
  void check_change_index() const {
    if (const auto& index = primary_->get_relation(kChangeIndexId);
        index.version == 0 || index.creation_timestamp >= first_timestamp_) {
      throw SqlError(SqlState::kSnapshotTooOld, "shard {} has no change index for timestamp {}",
                     shard_id_, first_timestamp_);
    }
  }

  // A move, a compaction or the drop of the last slot can have removed entries during the read.
  void check_last_read() const {
    if (primary_->is_stopped()) throw make_unavailable_error(shard_id_);
    check_change_index();
    check_snapshot(first_timestamp_ - 1, store_.get_garbage_collection_horizon());
  }

  std::shared_ptr<ShardParticipant> primary_;
  MvccStore& store_;
  ShardId shard_id_;
  Timestamp first_timestamp_;
  Timestamp last_timestamp_;
};

// Merges the change indexes of several shards. Whenever a limit is reached, it lowers the batch's
// end to the timestamp of the first omitted change.
class ChangeBatchBuilder {
 public:
  ChangeBatchBuilder(EventLoop& loop, const proto::ChangeBatchRequest& request)
      : request_(request), time_slice_(loop) {}

  // `reader` must outlive this object.
  Task<> add_shard(ShardChangeReader& reader) {
    KeyRange range = make_change_range(request_.first_timestamp(), end_timestamp_);
    // Omitted keys must not leave the batch empty, because reading pages asks each shard in turn.
    for (size_t key_count = 0;
         key_count < max_key_count_ ||
         decode_change_key(range.start).commit_timestamp == request_.first_timestamp();
         key_count += kShortChangeScanKeyCount) {
      RowBuffer keys;
      auto resume_key = co_await reader.scan_index(range, kShortChangeScanKeyCount, keys);
      for (size_t index = 0; index < keys.get_row_count(); ++index)
        add_entry(decode_change_key(keys.get_key(index)), reader);
      co_await time_slice_.yield_if_expired();
      if (!resume_key || decode_change_key(*resume_key).commit_timestamp >= end_timestamp_)
        co_return;
      range.start = skip_omitted_relation(std::move(*resume_key), filter_);
    }
    end_timestamp_ = decode_change_key(range.start).commit_timestamp;
  }

  void remove_shard(const ShardChangeReader& reader) {
    absl::erase_if(entries_, [&](const auto& entry) { return entry.second.reader == &reader; });
  }

  Task<proto::ChangeBatch> read_batch(PoolCharge& charge) {
    proto::ChangeBatch batch;
    RowChanges& changes = *batch.mutable_changes();
    size_t byte_count = 0;
    for (const auto& [timestamp, entry] : entries_) {
      const auto& [relation_id, row_key, reader] = entry;
      if (byte_count >= request_.max_byte_count())
        end_timestamp_ = std::min(end_timestamp_, timestamp);
      if (timestamp >= end_timestamp_) break;
      try {
        byte_count += co_await reader->read_version({timestamp, relation_id, row_key},
                                                    *filter_.at(relation_id), changes);
      } catch (const SqlError& error) {
        // The shard has moved, and the earlier changes are complete.
        if (error.sqlstate != SqlState::kSerializationFailure ||
            timestamp == request_.first_timestamp())
          throw;
        end_timestamp_ = timestamp;
        break;
      }
      // Large rows are read in pages, so that a coordinator does not get one from each loop at
      // once.
      if (byte_count > request_.max_byte_count() + kChangePageSize) {
        end_timestamp_ = timestamp;
        break;
      }
      charge.grow_to(byte_count);
      co_await time_slice_.yield_if_expired();
    }
    while (!changes.empty() && changes.rbegin()->commit_timestamp() >= end_timestamp_)
      changes.RemoveLast();
    batch.set_end_timestamp(end_timestamp_);
    co_return batch;
  }

 private:
  struct Entry {
    RelationId relation_id = 0;
    std::string row_key;
    ShardChangeReader* reader = nullptr;
  };

  void add_entry(const ChangeKey& key, ShardChangeReader& reader) {
    if (key.commit_timestamp >= end_timestamp_ || !filter_.contains(key.relation_id)) return;
    entries_.emplace(key.commit_timestamp,
                     Entry{key.relation_id, std::string(key.row_key), &reader});
    if (entries_.size() <= max_key_count_) return;
    end_timestamp_ = std::min(end_timestamp_, entries_.rbegin()->first);
    entries_.erase(std::prev(entries_.end()));
  }

  const proto::ChangeBatchRequest& request_;
  const size_t max_key_count_ = request_.max_byte_count() / kMinChangeSize + 1;
  ChangeSlice time_slice_;
  const RelationFilter filter_ = decode_filter(request_.filter());
  Timestamp end_timestamp_ = request_.last_timestamp() + 1;
  absl::btree_multimap<Timestamp, Entry> entries_;
};

Task<std::optional<std::string>> read_indexed_page(EventLoop& loop, ShardChangeReader& reader,
                                                   const proto::ChangePageRequest& request,
                                                   RowChanges& changes) {
  const RelationFilter filter = decode_filter(request.filter());
  KeyRange range = make_change_range(request.timestamp(), request.timestamp() + 1);
  range.start = std::max(range.start, request.start_key());
  RowBuffer keys;
  auto resume_key = co_await reader.scan_index(std::move(range), kChangePageKeyCount, keys);
  ChangeSlice time_slice(loop);
  for (size_t index = 0, byte_count = 0; index < keys.get_row_count(); ++index) {
    if (byte_count >= kChangePageSize) co_return std::string(keys.get_key(index));
    const ChangeKey key = decode_change_key(keys.get_key(index));
    if (const auto relation = filter.find(key.relation_id); relation != filter.end())
      byte_count += co_await reader.read_version(key, *relation->second, changes);
    co_await time_slice.yield_if_expired();
  }
  if (!resume_key) co_return std::nullopt;
  co_return skip_omitted_relation(std::move(*resume_key), filter);
}

}  // namespace

Task<proto::ChangeBatch> read_changes(ShardSet& shards, const proto::ChangeBatchRequest& request) {
  EventLoop& loop = shards.get_environment().loop;
  std::deque<ShardChangeReader> readers;
  ChangeBatchBuilder builder(loop, request);
  // During a rebalance, some shard of a loop is changing its primary most of the time.
  std::vector<ShardId> unavailable_ids;
  for (const ShardId shard_id : request.shard_ids()) {
    ShardChangeReader* reader = nullptr;
    try {
      reader = &readers.emplace_back(shards, shard_id, request.first_timestamp(),
                                     request.last_timestamp());
      if (!reader->can_have_changes()) continue;
      co_await builder.add_shard(*reader);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kSerializationFailure) throw;
      if (reader != nullptr) builder.remove_shard(*reader);
      unavailable_ids.push_back(shard_id);
    }
  }
  PoolCharge charge = create_response_charge(shards);
  proto::ChangeBatch batch = co_await builder.read_batch(charge);
  batch.mutable_unavailable_shard_ids()->Assign(unavailable_ids.begin(), unavailable_ids.end());
  co_return batch;
}

Task<proto::NonemptyShards> read_changes(ShardSet& shards,
                                         const proto::NonemptyShardRequest& request) {
  proto::NonemptyShards result;
  const Timestamp snapshot = request.timestamp() - (request.finds_loaded_rows() ? 1 : 0);
  ChangeSlice time_slice(shards.get_environment().loop);
  for (const ShardId shard_id : request.shard_ids()) {
    bool is_empty = true;
    try {
      ShardChangeReader reader(shards, shard_id, request.timestamp(), request.timestamp());
      for (const RelationId id : request.relation_ids()) {
        RowBuffer rows;
        const auto resume_key =
            co_await reader.scan_rows(id, {}, snapshot, rows, /*max_row_count=*/1);
        is_empty = !resume_key && rows.get_row_count() == 0;
        co_await time_slice.yield_if_expired();
        if (!is_empty) break;
      }
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kSerializationFailure) throw;
      is_empty = false;
    }
    if (!is_empty) result.add_shard_ids(shard_id);
  }
  co_return result;
}

Task<proto::ChangePage> read_changes(ShardSet& shards, const proto::ChangePageRequest& request) {
  EventLoop& loop = shards.get_environment().loop;
  ShardChangeReader reader(shards, request.shard_id(), request.timestamp(), request.timestamp());
  proto::ChangePage page;
  if (!reader.can_have_changes()) co_return page;
  RowChanges& changes = *page.mutable_changes();
  const std::optional<std::string> resume_key = co_await (
      request.has_filter() ? read_indexed_page(loop, reader, request, changes)
                           : reader.scan_relation(request.scanned_relation_id(),
                                                  {.start = request.start_key()}, changes));
  if (resume_key) page.set_resume_key(*resume_key);
  PoolCharge charge = create_response_charge(shards);
  charge.grow_to(page.ByteSizeLong() + changes.size() * kChangeOverhead);
  co_return page;
}

Task<proto::RowExport> read_changes(ShardSet& shards, const proto::RowExportRequest& request) {
  EventLoop& loop = shards.get_environment().loop;
  ShardChangeReader reader(shards, request.shard_id(), request.timestamp(), request.timestamp());
  PoolCharge charge = create_response_charge(shards);
  std::deque<std::pair<RelationId, RowBuffer>> scans;
  proto::RowExport result;
  result.set_resume_key(request.start_key());
  size_t byte_count = 0;
  for (int index = 0; index < request.relation_ids_size() && byte_count < kChangePageSize &&
                      scans.size() < kMaxExportScanCount;) {
    auto& [id, rows] = scans.emplace_back(request.relation_ids(index), RowBuffer());
    const auto resume_key =
        co_await reader.scan_rows(id, {.start = result.resume_key()}, request.timestamp(), rows);
    result.set_resume_key(resume_key.value_or(""));
    if (!resume_key) result.set_finished_count(++index);
    byte_count += rows.get_byte_count();
    // The rows exist as scanned, as a block and compressed.
    charge.grow_to(3 * byte_count);
  }
  if (byte_count == 0) co_return result;
  co_await loop.run_blocking(BlockingPool::kBackground, [&] {
    RowBlockWriter writer;
    for (const auto& [id, rows] : scans) {
      for (size_t index = 0; index < rows.get_row_count(); ++index)
        writer.append_row({id, request.shard_id(), 0, rows.get_key(index), rows.get_value(index)});
    }
    result.set_byte_count(writer.get_size());
    result.set_block(compress_row_block(writer.take_block()));
  });
  co_return result;
}

}  // namespace tessera
