#include "storage/row_cache.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr size_t kMinPageSize = 128;
constexpr size_t kMaxPageSize = size_t{12} << 10;
// A small cache has smaller pages, so that it can hold this many.
constexpr size_t kMinPageCount = 256;
// Bounds the time that find_tail_start spends on tombstones.
constexpr size_t kMaxTailPageCount = 16;

bool is_before_end(std::string_view key, std::string_view end_key) {
  return end_key.empty() || key < end_key;
}

}  // namespace

RowCache::RowCache(const EngineContext& context, const size_t& reserved_size)
    : memory_pool_(context.memory_pool),
      loop_count_(context.runtime.get_loop_count()),
      block_cache_budget_(context.key_value_store.get_block_cache_budget()),
      max_capacity_(context.key_value_store.get_row_cache_budget() / loop_count_),
      page_size_(std::clamp(max_capacity_ / kMinPageCount, kMinPageSize, kMaxPageSize)),
      horizon_(context.horizon),
      reserved_size_(reserved_size) {}

size_t RowCache::get_capacity() const {
  const size_t free_size = memory_pool_.get_unreserved_size();
  const size_t capacity =
      std::min(max_capacity_, (free_size - std::min(free_size, block_cache_budget_)) / loop_count_);
  return capacity - std::min(capacity, reserved_size_);
}

RowCache::PageIndex* RowCache::find_index(TableShard table) {
  if (table.shard_id >= shards_.size() || shards_[table.shard_id].empty()) return nullptr;
  const auto position = shards_[table.shard_id].find(table.relation_id);
  return position == shards_[table.shard_id].end() ? nullptr : &position->second;
}

CachePage* RowCache::find_preceding_page(const PageIndex* index, std::string_view key) {
  if (index == nullptr) return nullptr;
  const auto next = index->upper_bound(SearchKey{KeyHead<2>(key), key});
  return next == index->begin() ? nullptr : std::prev(next)->page.get();
}

CachePage* RowCache::find_mutable_page(TableShard table, std::string_view key) {
  CachePage* page = find_preceding_page(find_index(table), key);
  return page != nullptr && page->is_before_end(key) ? page : nullptr;
}

// A lookup is a chain of about eight cache misses. Each loop takes one step of all lookups, so that
// their misses overlap (journal/listed-keys.md).
void RowCache::find_rows(RelationId relation_id, Timestamp snapshot, std::span<RowLookup> lookups) {
  constexpr size_t kIndexNodeSize = 256;
  struct Step {
    RowLookup& lookup;
    const PageIndex* index = nullptr;
    CachePage* page = nullptr;
  };
  absl::InlinedVector<Step, 32> steps;
  for (RowLookup& lookup : lookups) {
    if (lookup.shard_id >= shards_.size()) continue;
    steps.push_back({lookup});
    __builtin_prefetch(&shards_[lookup.shard_id]);
  }
  for (const Step& step : steps) shards_[step.lookup.shard_id].prefetch(relation_id);
  for (Step& step : steps) step.index = find_index({relation_id, step.lookup.shard_id});
  for (const Step& step : steps) {
    if (step.index != nullptr && !step.index->empty())
      prefetch_bytes(&*step.index->begin(), kIndexNodeSize);
  }
  for (Step& step : steps) {
    step.page = find_preceding_page(step.index, step.lookup.key);
    prefetch_bytes(step.page, sizeof(CachePage));
  }
  for (Step& step : steps) {
    if (step.page != nullptr && !step.page->is_before_end(step.lookup.key)) step.page = nullptr;
    if (step.page != nullptr) step.page->prefetch_bucket(step.lookup.key);
  }
  for (const Step& step : steps) {
    if (step.page != nullptr) step.page->prefetch_record(step.lookup.key);
  }
  for (const Step& step : steps) {
    if (step.page == nullptr) continue;
    step.page->is_referenced = true;
    const std::optional<CachedRow> row = step.page->find_row(step.lookup.key);
    step.lookup.is_answered = !row || row->can_respond(snapshot);
    step.lookup.value = row ? row->value : std::nullopt;
  }
}

const CachePage* RowCache::find_page(TableShard table, std::string_view key) {
  CachePage* page = find_mutable_page(table, key);
  if (page != nullptr) page->is_referenced = true;
  return page;
}

KeyRange RowCache::find_gap(TableShard table, std::string_view key) {
  KeyRange gap;
  const PageIndex* index = find_index(table);
  if (index == nullptr) return gap;
  const auto next = index->upper_bound(SearchKey{KeyHead<2>(key), key});
  if (next != index->begin()) gap.start = std::prev(next)->page->get_end_key();
  if (next != index->end()) gap.end = next->page->start_key;
  return gap;
}

std::optional<std::string> RowCache::find_tail_start(TableShard table, const KeyRange& range,
                                                     size_t key_count) {
  const PageIndex* index = find_index(table);
  if (index == nullptr) return std::nullopt;
  auto next = range.end.empty() ? index->end()
                                : index->lower_bound(SearchKey{KeyHead<2>(range.end), range.end});
  std::optional<std::string_view> start_key;
  std::string_view end_key = range.end;
  for (size_t count = 0; next != index->begin() && count < kMaxTailPageCount; ++count) {
    const CachePage& page = *(--next)->page;
    if (!page.get_end_key().empty() && is_before_end(page.get_end_key(), end_key)) break;
    size_t row_index = end_key.empty() ? page.get_row_count() : page.find_lower_bound(end_key);
    while (row_index > 0) {
      const CachedRow row = page.get_row(--row_index);
      if (row.key <= range.start) return range.start;
      start_key = row.key;
      if ((row.value || row.is_value_omitted) && --key_count == 0) return std::string(row.key);
    }
    if (page.start_key <= range.start) return range.start;
    end_key = page.start_key;
  }
  return std::optional<std::string>(start_key);
}

CachedRow RowCache::make_row(std::string_view key, Timestamp commit_timestamp,
                             std::optional<std::string_view> value) const {
  const bool is_value_omitted = value && value->size() > page_size_;
  return {key, commit_timestamp, is_value_omitted ? std::nullopt : value, is_value_omitted};
}

void RowCache::insert_range(TableShard table, std::string_view start_key, std::string_view end_key,
                            const ScanResult& result) {
  if (find_mutable_page(table, start_key) != nullptr) return;
  if (result.resume_key) end_key = *result.resume_key;
  const KeyRange gap = find_gap(table, start_key);
  if (!gap.end.empty() && is_before_end(gap.end, end_key)) end_key = gap.end;

  auto page = std::make_unique<CachePage>(table, std::string(start_key), std::string(end_key));
  for (size_t index = 0; index < result.entries.get_row_count(); ++index) {
    const std::string_view key = result.entries.get_key(index);
    if (!is_before_end(key, end_key)) break;
    if (page->get_record_byte_count() >= page_size_ + page_size_ / 2) {
      page->set_end_key(key);
      page->compact_records(horizon_, 0);
      add_page(std::exchange(
          page, std::make_unique<CachePage>(table, std::string(key), std::string(end_key))));
    }
    page->append_row(
        make_row(key, result.timestamps[index], get_payload(result.entries.get_value(index))));
  }
  page->compact_records(horizon_, 0);
  add_page(std::move(page));
  evict_pages();
}

void RowCache::write_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                             std::optional<std::string_view> value) {
  CachePage* page = find_mutable_page(table, key);
  if (page == nullptr) return;
  byte_count_ -= page->get_memory_size();
  page->write_row(make_row(key, commit_timestamp, value), horizon_);
  if (page->get_record_byte_count() > 2 * page_size_ && page->get_row_count() > 1) {
    add_page(page->split_page(page->get_row_count() / 2, horizon_));
  }
  byte_count_ += page->get_memory_size();
  evict_pages();
}

void RowCache::remove_tombstones(TableShard table, std::string_view start_key) {
  PageIndex& index = *find_index(table);
  const auto position = index.find(SearchKey{KeyHead<2>(start_key), start_key});
  CachePage& page = *position->page;
  byte_count_ -= page.get_memory_size();
  page.compact_records(horizon_, 0);
  CachePage* previous = position == index.begin() ? nullptr : std::prev(position)->page.get();
  if (page.get_row_count() > 0 || previous == nullptr || previous->get_end_key() != start_key) {
    byte_count_ += page.get_memory_size();
    return;
  }
  byte_count_ -= previous->get_memory_size();
  previous->set_end_key(page.get_end_key());
  byte_count_ += previous->get_memory_size();
  index.erase(position);
}

void RowCache::add_page(std::unique_ptr<CachePage> page) {
  const TableShard table = page->table;
  if (table.shard_id >= shards_.size()) shards_.resize(table.shard_id + 1);
  byte_count_ += page->get_memory_size();
  clock_.push_back(*page);
  const KeyHead<2> head(page->start_key);
  shards_[table.shard_id][table.relation_id].insert(IndexEntry{head, std::move(page)});
}

void RowCache::evict_pages() {
  const size_t capacity = get_capacity();
  while (byte_count_ > capacity) {
    CachePage& page = clock_.front();
    clock_.pop_front();
    if (std::exchange(page.is_referenced, false)) {
      clock_.push_back(page);
      continue;
    }
    byte_count_ -= page.get_memory_size();
    const TableShard table = page.table;
    PageIndex& index = shards_[table.shard_id][table.relation_id];
    index.erase(index.find(SearchKey{KeyHead<2>(page.start_key), page.start_key}));
    if (index.empty()) shards_[table.shard_id].erase(table.relation_id);
  }
}

void RowCache::erase_range(TableShard table, const KeyRange& range) {
  PageIndex* index = find_index(table);
  if (index == nullptr) return;
  auto position = index->upper_bound(SearchKey{KeyHead<2>(range.start), range.start});
  if (position != index->begin() && std::prev(position)->page->is_before_end(range.start))
    --position;
  while (position != index->end() && position->page->start_key < range.end) {
    byte_count_ -= position->page->get_memory_size();
    position = index->erase(position);
  }
  if (index->empty()) shards_[table.shard_id].erase(table.relation_id);
}

void RowCache::erase_table(TableShard table) {
  const PageIndex* index = find_index(table);
  if (index == nullptr) return;
  for (const IndexEntry& entry : *index) byte_count_ -= entry.page->get_memory_size();
  shards_[table.shard_id].erase(table.relation_id);
}

void RowCache::erase_shard(ShardId shard_id) {
  while (shard_id < shards_.size() && !shards_[shard_id].empty()) {
    erase_table({shards_[shard_id].begin()->first, shard_id});
  }
}

}  // namespace tessera
