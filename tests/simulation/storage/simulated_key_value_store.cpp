#include "simulation/storage/simulated_key_value_store.h"

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>
#include <vector>

#include "common/check.h"
#include "storage/key_format.h"
#include "storage/storage.pb.h"
#include "storage/version_filter.h"

namespace tessera {
namespace {

using EntryMap = SimulatedKeyValueStore::EntryMap;

class SimulatedCursor final : public KeyValueCursor {
 public:
  SimulatedCursor(std::shared_ptr<const EntryMap> entries, const CursorOptions& options,
                  uint64_t cache_miss_percent, uint64_t seed)
      : entries_(std::move(entries)),
        position_(entries_->end()),
        is_point_lookup_(options.is_point_lookup),
        end_key_(options.end_key),
        cache_miss_percent_(options.may_block ? 0 : cache_miss_percent),
        random_(seed) {}

  void seek_key(std::string_view key) override {
    simulate_cache_miss();
    if (is_point_lookup_) end_key_ = get_prefix_end(remove_timestamp(key));
    position_ = entries_->lower_bound(key);
  }
  void seek_backward(std::string_view key) override {
    simulate_cache_miss();
    position_ = entries_->upper_bound(key);
    position_ = position_ == entries_->begin() ? entries_->end() : std::prev(position_);
  }
  void set_end_key(std::string_view end_key) override { end_key_ = end_key; }
  void move_next() override {
    TESSERA_CHECK(is_valid(), "move_next requires a valid cursor");
    simulate_cache_miss();
    ++position_;
  }
  [[nodiscard]] bool is_valid() const override {
    return !is_incomplete_ && position_ != entries_->end() &&
           (end_key_.empty() || position_->first < end_key_);
  }
  [[nodiscard]] bool is_incomplete() const override { return is_incomplete_; }
  ReadProgress poll_reads() override {
    using enum ReadProgress;
    return std::array{kNotStarted, kRunning, kRunning, kFinished}[random_() % 4];
  }
  [[nodiscard]] std::string_view get_key() const override { return position_->first; }
  [[nodiscard]] std::string_view get_value() const override { return position_->second; }

 private:
  void simulate_cache_miss() {
    TESSERA_CHECK(!is_incomplete_, "an incomplete cursor must not be moved");
    is_incomplete_ = random_() % 100 < cache_miss_percent_;
  }

  std::shared_ptr<const EntryMap> entries_;
  EntryMap::const_iterator position_;
  bool is_point_lookup_;
  std::string end_key_;
  uint64_t cache_miss_percent_;
  std::minstd_rand random_;
  bool is_incomplete_ = false;
};

class SimulatedFileEncoder final : public TableFileEncoder {
 public:
  void write_entry(std::string_view key, std::string_view value) override {
    entries_.add_keys(key.data(), key.size());
    entries_.add_values(value.data(), value.size());
  }
  void finish_file() override {}
  std::string take_bytes() override { return std::exchange(entries_, {}).SerializeAsString(); }

 private:
  proto::ShardChunk entries_;
};

}  // namespace

class SimulatedKeyValueStore::Batch final : public KeyValueBatch {
 public:
  explicit Batch(SimulatedKeyValueStore& store) : store_(store) {}

  void delete_range(std::string_view start_key, std::string_view end_key) override {
    deleted_ranges_.emplace_back(start_key, end_key);
  }
  void write_entry(std::string_view key, std::optional<std::string_view> value) override {
    TESSERA_CHECK(writes_.empty() || writes_.back().first < key, "batch keys must be ascending");
    writes_.emplace_back(key, value);
  }
  void append_encoded_bytes(std::string_view bytes) override {
    proto::ShardChunk entries;
    TESSERA_CHECK(entries.ParseFromString(std::string(bytes)), "malformed table file");
    for (int index = 0; index < entries.keys_size(); ++index)
      write_entry(entries.keys(index), entries.values(index));
  }
  void commit_batch() override {
    if (store_.is_full_) throw std::runtime_error("injected store failure");
    EntryMap& entries = store_.get_mutable_entries();
    for (const auto& [start_key, end_key] : deleted_ranges_) {
      entries.erase(entries.lower_bound(start_key), entries.lower_bound(end_key));
    }
    for (auto& [key, value] : writes_) {
      if (value) {
        entries.insert_or_assign(std::move(key), std::move(*value));
      } else {
        entries.erase(key);
      }
    }
    if (store_.random_() % 4 == 0) store_.compact_subset(50 + store_.random_() % 51);
  }

 private:
  SimulatedKeyValueStore& store_;
  std::vector<std::pair<std::string, std::string>> deleted_ranges_;
  std::vector<std::pair<std::string, std::optional<std::string>>> writes_;
};

SimulatedKeyValueStore::SimulatedKeyValueStore(uint64_t seed)
    : random_(seed),
      write_buffer_budget_(size_t{8192} << (random_() % 8)),
      row_cache_budget_(std::array<size_t, 5>{0, 2048, 8192, 32768, 1 << 20}[seed % 5]),
      cache_miss_percent_(random_() % 20) {}

std::unique_ptr<KeyValueCursor> SimulatedKeyValueStore::open_cursor(const CursorOptions& options) {
  return std::make_unique<SimulatedCursor>(entries_, options, cache_miss_percent_, random_());
}

std::unique_ptr<KeyValueBatch> SimulatedKeyValueStore::create_batch(size_t /*writer_id*/) {
  return std::make_unique<Batch>(*this);
}

std::unique_ptr<TableFileEncoder> SimulatedKeyValueStore::create_file_encoder() {
  return std::make_unique<SimulatedFileEncoder>();
}

void SimulatedKeyValueStore::raise_garbage_collection_horizon(Timestamp horizon) {
  horizon_ = std::max(horizon_, horizon);
}

uint64_t SimulatedKeyValueStore::estimate_size(std::string_view start_key,
                                               std::string_view end_key) {
  uint64_t size = 0;
  for (auto entry = entries_->lower_bound(start_key);
       entry != entries_->end() && entry->first < end_key; ++entry) {
    size += entry->first.size() + entry->second.size();
  }
  return size;
}

void SimulatedKeyValueStore::discard_range(std::string_view start_key, std::string_view end_key) {
  std::erase_if(get_mutable_entries(), [&](const auto& entry) {
    return entry.first >= start_key && entry.first < end_key && random_() % 2 == 0;
  });
}

void SimulatedKeyValueStore::compact_entries() { compact_subset(100); }

std::future<Timestamp> SimulatedKeyValueStore::reclaim_space(ReclaimOptions options) {
  // The second pass removes the tombstones.
  for (int count = 0; count < 2 && !options.rewritten_ranges.empty(); ++count) compact_entries();
  std::promise<Timestamp> result;
  result.set_value(kMaxTimestamp);
  return result.get_future();
}

EntryMap& SimulatedKeyValueStore::get_mutable_entries() {
  if (entries_.use_count() > 1) entries_ = std::make_shared<EntryMap>(*entries_);
  return *entries_;
}

void SimulatedKeyValueStore::compact_subset(uint64_t included_percent) {
  std::vector<std::string> garbage_keys;
  {
    VersionFilter filter(horizon_, [this](const auto& options) { return open_cursor(options); });
    for (const auto& [key, value] : *entries_) {
      if (random_() % 100 < included_percent && filter.is_garbage(key, value)) {
        garbage_keys.push_back(key);
      }
    }
  }
  for (const std::string& key : garbage_keys) get_mutable_entries().erase(key);
}

}  // namespace tessera
