#include "coordinator/execution/plan_cache.h"

#include <xxhash.h>

#include <algorithm>

namespace tessera {
namespace {

constexpr size_t kMissedHashCount = 4096;
// One entry can have at most this fraction of the capacity.
constexpr size_t kMinEntryCount = 16;

uint64_t hash_key(const PlanCache::Key& key) {
  return XXH3_64bits_withSeed(key.text.data(), key.text.size(),
                              2 * key.scope_id + key.is_template) ^
         XXH3_64bits(key.parameter_type_oids.data(), key.parameter_type_oids.size_bytes());
}

size_t get_weight(const CompiledStatement& statement) {
  const size_t memory_size = statement.source->memory.byte_count + statement.plan_memory.byte_count;
  return PlanCache::kEntryWeight +
         std::max(statement.source->text.size(), memory_size / PlanCache::kPlanBytesPerTextByte) +
         statement.parameter_types.size() * sizeof(DataType);
}

}  // namespace

PlanCache::PlanCache(size_t capacity) : capacity_(capacity), missed_hashes_(kMissedHashCount) {}

std::shared_ptr<const CompiledStatement> PlanCache::find_statement(const Key& key,
                                                                   uint64_t catalog_generation) {
  select_generation(catalog_generation);
  const auto found = entries_by_hash_.find(hash_key(key));
  if (found == entries_by_hash_.end()) return nullptr;
  const Entry& entry = *found->second;
  if (entry.scope_id != key.scope_id || entry.is_template != key.is_template ||
      entry.statement->source->text != key.text ||
      !std::ranges::equal(entry.parameter_type_oids, key.parameter_type_oids)) {
    return nullptr;
  }
  entries_.splice(entries_.begin(), entries_, found->second);
  return entry.statement;
}

bool PlanCache::record_miss(const Key& key) {
  const uint64_t hash = hash_key(key);
  return std::exchange(missed_hashes_[hash % kMissedHashCount], hash) == hash;
}

void PlanCache::insert_statement(const Key& key, uint64_t catalog_generation,
                                 std::shared_ptr<const CompiledStatement> statement) {
  select_generation(catalog_generation);
  const uint64_t hash = hash_key(key);
  const size_t weight = get_weight(*statement);
  if (weight > capacity_ / kMinEntryCount) return;
  if (const auto old = entries_by_hash_.find(hash); old != entries_by_hash_.end())
    erase_entry(old->second);
  entries_.push_front({hash,
                       key.scope_id,
                       key.is_template,
                       {key.parameter_type_oids.begin(), key.parameter_type_oids.end()},
                       std::move(statement)});
  entries_by_hash_.emplace(hash, entries_.begin());
  total_weight_ += weight;
  while (total_weight_ > capacity_) erase_entry(std::prev(entries_.end()));
}

void PlanCache::erase_entry(std::list<Entry>::iterator entry) {
  total_weight_ -= get_weight(*entry->statement);
  entries_by_hash_.erase(entry->hash);
  entries_.erase(entry);
}

void PlanCache::select_generation(uint64_t catalog_generation) {
  if (std::exchange(catalog_generation_, catalog_generation) == catalog_generation) return;
  entries_by_hash_.clear();
  entries_.clear();
  total_weight_ = 0;
}

}  // namespace tessera
