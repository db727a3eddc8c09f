#include "transaction/participant/bulk/relation_loader.h"

#include <xxhash.h>

#include <algorithm>

#include "storage/transaction_memory.h"
#include "transaction/participant/bulk/entry_compression.h"

namespace tessera {
namespace {

// Bound the time for which applying one entry occupies the event loop.
constexpr size_t kMaxEntrySize = size_t{128} << 10;
constexpr size_t kMaxEntryRowCount = 2048;
// Bounds the time for which growing a hash table does.
constexpr size_t kMaxHashCount = 400'000;
constexpr size_t kHashSlotSize = 2 * sizeof(uint32_t) + 1;

uint32_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

}  // namespace

RelationLoader::~RelationLoader() {
  environment_.store.get_transaction_memory().get_pool().release_bytes(reserved_byte_count_);
}

void RelationLoader::write_row(RelationId relation_id, std::string_view key,
                               std::optional<std::string_view> value) {
  Relation& relation = relations_[relation_id];
  append_loaded_row(key, value, relation.buffered_rows);
  relation.entry_positions[hash_key(key)] = entry_indexes_.size();
  if (key > relation.max_key) relation.max_key = key;
  buffered_byte_count_ += key.size() + value.value_or("").size();
  ++buffered_row_count_;
}

bool RelationLoader::is_buffer_full() const {
  return buffered_byte_count_ >= kMaxEntrySize || buffered_row_count_ >= kMaxEntryRowCount;
}

LogIndex RelationLoader::flush_buffer() {
  if (buffered_row_count_ > 0) {
    proto::ShardEntry entry;
    entry.set_kind(proto::ShardEntry::LOAD);
    entry.set_transaction_id(transaction_id_);
    entry.set_timestamp(timestamp_ != 0 ? timestamp_ : environment_.clock.generate_timestamp());
    for (auto& [relation_id, relation] : relations_) {
      if (relation.buffered_rows.empty()) continue;
      proto::LoadedRows& loaded = *entry.add_loaded_rows();
      loaded.set_relation_id(relation_id);
      loaded.set_rows(std::exchange(relation.buffered_rows, {}));
    }
    buffered_byte_count_ = buffered_row_count_ = 0;
    entry_indexes_.push_back(replica_.append_entry(serialize_bulk_entry(entry)));
    reserve_or_evict_hashes();
  }
  return entry_indexes_.empty() ? last_evicted_index_ : entry_indexes_.back();
}

// The hashes only save time, so they leave most of the pool to transactions and caches.
void RelationLoader::reserve_or_evict_hashes() {
  size_t byte_count = entry_indexes_.size() * sizeof(LogIndex);
  bool can_grow = true;
  for (const auto& [relation_id, relation] : relations_) {
    byte_count += relation.entry_positions.capacity() * kHashSlotSize;
    can_grow &= relation.entry_positions.size() <= kMaxHashCount;
  }
  TransactionMemory& memory = environment_.store.get_transaction_memory();
  SharedMemoryPool& pool = memory.get_pool();
  const size_t missing_count = byte_count - std::min(byte_count, reserved_byte_count_);
  if (can_grow && pool.try_reserve(missing_count, /*headroom=*/pool.capacity / 4 * 3)) {
    reserved_byte_count_ += missing_count;
    if (missing_count > sizeof(LogIndex)) memory.resize_caches();
    return;
  }
  pool.release_bytes(std::exchange(reserved_byte_count_, 0));
  last_evicted_index_ = std::exchange(entry_indexes_, {}).back();
  for (auto& [relation_id, relation] : relations_) {
    relation.entry_positions = {};
    relation.entry_positions.rehash(0);
    relation.max_evicted_key = relation.max_key;
  }
}

LogIndex RelationLoader::find_last_write(RelationId relation_id, std::string_view key) {
  const Relation& relation = relations_[relation_id];
  const auto found = relation.entry_positions.find(hash_key(key));
  if (found == relation.entry_positions.end()) {
    return relation.max_evicted_key && key <= *relation.max_evicted_key ? last_evicted_index_ : 0;
  }
  return found->second < entry_indexes_.size() ? entry_indexes_[found->second] : flush_buffer();
}

std::vector<RelationId> RelationLoader::list_relation_ids() const {
  std::vector<RelationId> relation_ids;
  for (const auto& [relation_id, relation] : relations_) relation_ids.push_back(relation_id);
  return relation_ids;
}

bool RelationLoader::try_save_relations(proto::MigratedTransaction& saved) const {
  for (const auto& [relation_id, relation] : relations_) {
    auto& loaded = *saved.add_loaded_relations();
    loaded.set_relation_id(relation_id);
    loaded.set_max_key(relation.max_key);
  }
  return buffered_row_count_ == 0;
}

void RelationLoader::restore_relations(const proto::MigratedTransaction& saved) {
  last_evicted_index_ = replica_.get_applied_index();
  for (const auto& loaded : saved.loaded_relations()) {
    Relation& relation = relations_[loaded.relation_id()];
    relation.max_evicted_key = relation.max_key = loaded.max_key();
  }
}

RelationLoaderSet::RelationLoaderSet(ShardEnvironment& environment, const ShardState& state,
                                     Replica& replica)
    : environment_(environment), state_(state), replica_(replica) {
  for (const proto::MigratedTransaction& saved : state.get_migrated_transactions())
    open_loader(saved.transaction_id()).restore_relations(saved);
  std::vector<RelationId> abandoned_ids;
  for (const auto& [relation_id, owner_id] : state.get_unpublished_relations().get_owners()) {
    if (state.get_prepared_transactions().contains(owner_id)) {
      open_loader(owner_id);
    } else if (!loaders_.contains(owner_id)) {
      abandoned_ids.push_back(relation_id);
    }
  }
  discard_relations(abandoned_ids);
}

RelationLoader& RelationLoaderSet::open_loader(TransactionId id) {
  return loaders_.try_emplace(id, environment_, replica_, id).first->second;
}

bool RelationLoaderSet::try_save_loader(proto::MigratedTransaction& saved) const {
  const auto loader = loaders_.find(saved.transaction_id());
  return loader == loaders_.end() || loader->second.try_save_relations(saved);
}

// The loader has the relations whose first entry is not applied yet, and the state has those of an
// earlier primary.
void RelationLoaderSet::end_transaction(TransactionId id) {
  const auto loader = loaders_.extract(id);
  if (!loader) return;
  std::vector<RelationId> relation_ids = loader.mapped().list_relation_ids();
  for (const auto& [relation_id, owner_id] : state_.get_unpublished_relations().get_owners()) {
    if (owner_id == id) relation_ids.push_back(relation_id);
  }
  std::erase_if(relation_ids, [&](RelationId relation_id) {
    return state_.get_relations().contains(relation_id);
  });
  discard_relations(relation_ids);
}

void RelationLoaderSet::discard_relations(const std::vector<RelationId>& relation_ids) {
  if (relation_ids.empty()) return;
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::DISCARD_LOAD);
  for (const RelationId id : relation_ids) entry.add_loaded_rows()->set_relation_id(id);
  replica_.append_entry(entry.SerializeAsString());
}

}  // namespace tessera
