#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <boost/intrusive/list.hpp>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/cache_page.h"
#include "storage/engine_context.h"
#include "storage/range_scan.h"

namespace tessera {

// One event loop's cache of the newest row versions. It holds whole key ranges, so it also answers
// reads of absent rows and scans. Writes update the ranges that it holds, and add none. Pages are
// evicted by the CLOCK algorithm. See journal/storage-engine.md.
class RowCache {
 public:
  // `reserved_size`, which can change, is the part of the budget that others use.
  RowCache(const EngineContext& context, const size_t& reserved_size);

  // Returns the page whose range contains `key`, or null.
  const CachePage* find_page(TableShard table, std::string_view key);
  // Answers those of `lookups` whose version at `snapshot` is cached.
  void find_rows(RelationId relation_id, Timestamp snapshot, std::span<RowLookup> lookups);
  // Returns the largest uncached range that contains `key`, which no page contains.
  [[nodiscard]] KeyRange find_gap(TableShard table, std::string_view key);
  // Like MvccStore::find_tail_start, but stops where the cached part of `range` starts. Returns
  // nothing if the last key of `range` is not cached.
  std::optional<std::string> find_tail_start(TableShard table, const KeyRange& range,
                                             size_t key_count);
  // Caches `result`, the current newest versions from `start_key` to its resume key, or else to
  // `end_key`. It stops at the first key that is already cached.
  void insert_range(TableShard table, std::string_view start_key, std::string_view end_key,
                    const ScanResult& result);
  void write_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                     std::optional<std::string_view> value);
  // Frees the tombstones up to the horizon in the page that starts at `start_key`. If that leaves
  // no row, the preceding page takes over its range. Invalidates the page.
  void remove_tombstones(TableShard table, std::string_view start_key);
  // Erases the pages that overlap `range`, which is bounded.
  void erase_range(TableShard table, const KeyRange& range);
  void erase_table(TableShard table);
  void erase_shard(ShardId shard_id);
  // Evicts until the pages fit into the current capacity.
  void evict_pages();

  [[nodiscard]] bool is_enabled() const { return max_capacity_ > 0; }
  // True if ranges can be added without evicting others soon.
  [[nodiscard]] bool has_free_space() const { return byte_count_ < get_capacity() / 8 * 7; }
  // Returns the nominal size of the rows of a page, which is split at twice that.
  [[nodiscard]] size_t get_page_size() const { return page_size_; }

 private:
  struct SearchKey {
    KeyHead<2> head;
    std::string_view key;
  };
  struct IndexEntry {
    KeyHead<2> head;
    std::unique_ptr<CachePage> page;
  };
  // Orders pages by their start keys.
  struct PageOrder {
    using is_transparent = void;
    static std::string_view get_key(const SearchKey& search_key) { return search_key.key; }
    static std::string_view get_key(const IndexEntry& entry) { return entry.page->start_key; }
    bool operator()(const auto& left, const auto& right) const {
      const std::strong_ordering order = left.head.compare_to(right.head);
      return std::is_eq(order) ? get_key(left) < get_key(right) : std::is_lt(order);
    }
  };
  // The pages of one table on one shard. Their ranges are disjoint.
  using PageIndex = absl::btree_set<IndexEntry, PageOrder>;

  PageIndex* find_index(TableShard table);
  // Returns the last page that starts at or before `key`, or null, and does not read it.
  static CachePage* find_preceding_page(const PageIndex* index, std::string_view key);
  CachePage* find_mutable_page(TableShard table, std::string_view key);
  [[nodiscard]] CachedRow make_row(std::string_view key, Timestamp commit_timestamp,
                                   std::optional<std::string_view> value) const;
  void add_page(std::unique_ptr<CachePage> page);
  // Returns this loop's share of what transactions and the block cache leave, at most
  // `max_capacity_`.
  [[nodiscard]] size_t get_capacity() const;

  const SharedMemoryPool& memory_pool_;
  const size_t loop_count_;
  const size_t block_cache_budget_;
  const size_t max_capacity_;
  const size_t page_size_;
  const std::atomic<Timestamp>& horizon_;
  const size_t& reserved_size_;
  size_t byte_count_ = 0;
  // The next candidate for eviction is at the front.
  boost::intrusive::list<CachePage, boost::intrusive::constant_time_size<false>> clock_;
  // Indexed by ShardId.
  std::vector<absl::flat_hash_map<RelationId, PageIndex>> shards_;
};

}  // namespace tessera
