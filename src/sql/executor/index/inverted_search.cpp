#include "sql/executor/index/inverted_search.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/posting_lists.h"

namespace tessera {
namespace {

// These bound the memory of one shard's search.
constexpr size_t kMaxPostingCount = size_t{1} << 20;
constexpr size_t kMaxPostingByteCount = size_t{32} << 20;
// This many postings are read in the time that it takes to fetch and test a row.
constexpr size_t kPostingsPerRow = 24;
// Fewer rows are fetched faster than another token is looked up.
constexpr size_t kMinNarrowedRowCount = 3;
// A conjunction ends after this many tokens that exclude almost no row.
constexpr size_t kMaxUselessConjunctCount = 3;
constexpr size_t kMaxShortSortSize = 1024;

// A token with more entries than this for each shard excludes few shards.
constexpr size_t kMaxSearchedEntriesPerShard = 1;
constexpr size_t kMaxSearchedChildCount = 1024;

using RowKeys = std::vector<std::string_view>;

// Sorts `keys`, which is mostly long ascending runs, and keeps one of each key that occurs at least
// `min_count` times.
template <typename Key>
void keep_frequent_keys(std::vector<Key>& keys, size_t min_count) {
  for (std::vector<Key> merged; !std::ranges::is_sorted(keys); keys.swap(merged)) {
    merged.resize(keys.size());
    for (auto start = keys.begin(); start != keys.end();) {
      const auto middle = std::is_sorted_until(start, keys.end());
      const auto end = std::is_sorted_until(middle, keys.end());
      std::merge(start, middle, middle, end, merged.begin() + (start - keys.begin()));
      start = end;
    }
  }
  size_t kept_count = 0;
  for (size_t start = 0, end = 0; start < keys.size(); start = end) {
    while (++end < keys.size() && keys[end] == keys[start]) continue;
    if (end - start >= min_count) keys[kept_count++] = keys[start];
  }
  keys.resize(kept_count);
}

// Finds a superset of the rows of one shard that pass a query.
class PostingReader {
 public:
  PostingReader(ShardId shard_id, ExecutionContext& context)
      : shard_id_(shard_id), context_(context) {}

  // Returns nothing if that takes more than about `limit` postings. The result is ascending, and
  // valid as long as this object.
  Task<std::optional<RowKeys>> find_rows(InvertedQuery& query, size_t limit) {
    std::optional<RowKeys> keys;
    if (query.index_id != 0) {
      keys = co_await read_postings(query, limit);
    } else if (query.is_conjunction()) {
      keys = co_await intersect_children(query, limit);
    } else {
      keys = co_await count_children(query, limit);
    }
    query.match_count = keys ? keys->size() : std::max(query.match_count, 2 * limit);
    co_return keys;
  }

  [[nodiscard]] bool is_full() const { return byte_count_ > kMaxPostingByteCount; }

 private:
  Task<std::optional<RowKeys>> read_postings(const InvertedQuery& query, size_t limit) {
    const auto cursor = context_.access->open_cursor(shard_id_, query.index_id, {query.tokens});
    RowKeys keys;
    // A packed entry has many postings, so the first reads are small.
    for (size_t entry_count = 4;;) {
      RowBuffer& entries = buffers_.emplace_back();
      const bool has_more = co_await cursor->read_rows(entry_count, entries);
      byte_count_ += sizeof(entries) + entries.get_byte_count();
      const size_t old_size = keys.size();
      for (size_t index = 0; index < entries.get_row_count(); ++index) {
        for (std::string_view postings = entries.get_value(index); !postings.empty();)
          keys.push_back(consume_posting(postings));
      }
      co_await context_.yield_if_needed();
      if (!has_more) break;
      if (keys.size() > limit || is_full()) co_return std::nullopt;
      const bool has_packed_entries = keys.size() - old_size > 4 * entries.get_row_count();
      entry_count = std::min(kBatchRowCount, entry_count * (has_packed_entries ? 2 : 16));
    }
    co_await merge_keys(keys, 1);
    co_return keys;
  }

  // Starts with the rarest tokens, and omits those that cost more than the rows they can exclude.
  Task<std::optional<RowKeys>> intersect_children(InvertedQuery& query, size_t limit) {
    std::ranges::sort(query.children, {}, &InvertedQuery::match_count);
    std::optional<RowKeys> keys;
    size_t useless_count = 0;
    for (InvertedQuery& child : query.children) {
      if (keys) {
        limit = std::min(kMaxPostingCount, keys->size() * kPostingsPerRow);
        if (keys->size() < kMinNarrowedRowCount || child.match_count > limit) break;
      }
      if (is_full() || useless_count == kMaxUselessConjunctCount) break;
      std::optional<RowKeys> child_keys = co_await find_rows(child, limit);
      if (!child_keys) continue;
      if (keys) {
        RowKeys common_keys;
        const auto step = [&] {
          std::ranges::set_intersection(*keys, *child_keys, std::back_inserter(common_keys));
        };
        co_await ComputationStep(context_, step, child_keys->size() > kMaxShortSortSize);
        useless_count += 8 * common_keys.size() > 7 * keys->size();
        child_keys = std::move(common_keys);
      }
      keys = std::move(child_keys);
    }
    co_return keys;
  }

  // Each key is in the result of a child at most once, so its occurrences count the children.
  Task<std::optional<RowKeys>> count_children(InvertedQuery& query, size_t limit) {
    RowKeys keys;
    for (InvertedQuery& child : query.children) {
      const std::optional<RowKeys> child_keys = co_await find_rows(child, limit);
      if (!child_keys || is_full() || keys.size() > limit * query.min_count ||
          keys.size() > kMaxPostingCount) {
        co_return std::nullopt;
      }
      keys.insert(keys.end(), child_keys->begin(), child_keys->end());
    }
    co_await merge_keys(keys, query.min_count);
    co_return keys;
  }

  Task<> merge_keys(RowKeys& keys, size_t min_count) {
    const auto step = [&] { keep_frequent_keys(keys, min_count); };
    co_await ComputationStep(context_, step, keys.size() > kMaxShortSortSize);
  }

  ShardId shard_id_;
  ExecutionContext& context_;
  std::deque<RowBuffer> buffers_;
  size_t byte_count_ = 0;
};

class InvertedCursor final : public RowCursor {
 public:
  InvertedCursor(InvertedSearch& search, ShardId shard_id, RelationId table_id,
                 std::vector<KeyRange> ranges, ExecutionContext& context)
      : search_(search),
        shard_id_(shard_id),
        table_id_(table_id),
        ranges_(std::move(ranges)),
        context_(context) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    if (!reader_) co_await search_shard();
    if (!row_cursor_ && !open_next_keys(max_row_count)) {
      rows.clear_rows();
    } else if (!co_await row_cursor_->read_rows(max_row_count, rows)) {
      row_cursor_.reset();
    }
    co_return row_cursor_ || next_index_ < keys_.size();
  }

 private:
  Task<> search_shard() {
    co_await context_.access->fix_snapshot(shard_id_, table_id_);
    for (size_t& limit = search_.posting_limit;; limit *= 4) {
      reader_.emplace(shard_id_, context_);
      if (std::optional<RowKeys> keys = co_await reader_->find_rows(search_.query, limit)) {
        keys_ = std::move(*keys);
        co_return;
      }
      if (limit >= kMaxPostingCount || reader_->is_full()) break;
    }
    reader_.emplace(shard_id_, context_);
    row_cursor_ = context_.access->open_cursor(shard_id_, table_id_, std::move(ranges_));
  }

  // Returns false if none of the next keys is in `ranges_`.
  bool open_next_keys(size_t key_count) {
    std::vector<KeyRange> row_ranges;
    const size_t end_index = std::min(keys_.size(), next_index_ + kBatchRowCount);
    for (; next_index_ < end_index && row_ranges.size() < std::max<size_t>(key_count, 1);
         ++next_index_) {
      const std::string_view key = keys_[next_index_];
      const auto next_range = std::ranges::upper_bound(ranges_, key, {}, &KeyRange::start);
      if (next_range != ranges_.begin() && next_range[-1].contains_key(key))
        row_ranges.push_back({.start = std::string(key), .is_single_key = true});
    }
    if (row_ranges.empty()) return false;
    row_cursor_ = context_.access->open_cursor(shard_id_, table_id_, std::move(row_ranges));
    return true;
  }

  InvertedSearch& search_;
  ShardId shard_id_;
  RelationId table_id_;
  // Sorted and disjoint.
  std::vector<KeyRange> ranges_;
  ExecutionContext& context_;
  std::optional<PostingReader> reader_;
  RowKeys keys_;
  size_t next_index_ = 0;
  std::unique_ptr<RowCursor> row_cursor_;
};

}  // namespace

std::optional<std::vector<size_t>> search_query_shards(const InvertedQuery& query,
                                                       ShardAccess& access) {
  if (query.index_id != 0) {
    ShardMatches matches = access.search_shards(
        {.relation_id = query.index_id,
         .ranges = {&query.tokens, 1},
         .max_key_count = kMaxSearchedEntriesPerShard * access.get_shards().size()});
    if (!matches.is_complete) return std::nullopt;
    std::vector<size_t> indexes = std::move(matches.unlisted_indexes);
    for (const ShardKey& key : matches.keys) indexes.push_back(key.shard_index);
    keep_frequent_keys(indexes, 1);
    return indexes;
  }
  if (query.children.size() > kMaxSearchedChildCount) return std::nullopt;
  std::vector<size_t> indexes;
  size_t min_count = query.min_count;
  for (const InvertedQuery& child : query.children) {
    const auto child_indexes = search_query_shards(child, access);
    if (!child_indexes && --min_count == 0) return std::nullopt;
    if (!child_indexes) continue;
    if (query.is_conjunction() && child_indexes->size() < kMinNarrowedRowCount)
      return child_indexes;
    indexes.insert(indexes.end(), child_indexes->begin(), child_indexes->end());
  }
  keep_frequent_keys(indexes, min_count);
  return indexes;
}

std::unique_ptr<RowCursor> open_inverted_cursor(InvertedSearch& search, ShardId shard_id,
                                                RelationId table_id, std::vector<KeyRange> ranges,
                                                ExecutionContext& context) {
  return std::make_unique<InvertedCursor>(search, shard_id, table_id, std::move(ranges), context);
}

}  // namespace tessera
