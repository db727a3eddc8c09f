#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <random>

#include "unit/storage/store_fixture.h"

namespace tessera {
namespace {

constexpr ShardId kShardCount = 2;

// Applies operations to a store and to maps that keep every version, and compares reads.
class ModelChecker {
 public:
  ModelChecker(StoreKind kind, uint64_t seed) : fixture_(kind, seed, 16384), random_(seed) {}

  void apply_operation(int selector) {
    const ShardId shard_id = random_() % kShardCount;
    const size_t table_index = random_() % 2;
    Table& table = tables_[shard_id][table_index];
    const TableShard table_id{table.relation_id + table_index, shard_id};
    if (selector < 35) {
      for (size_t count = 1 + random_() % 12; count > 0; --count) write_version(table_id, table);
    } else if (selector < 45) {
      write_record(shard_id);
    } else if (selector < 60) {
      check_row(table_id, table);
    } else if (selector < 75) {
      check_scan(table_id, table, generate_range());
      check_shard_search(table_id, table, generate_range());
      check_cached_rows(table_id, table);
      check_tail_start(table_id, generate_range());
    } else if (selector < 80) {
      check_records(shard_id, generate_range());
    } else if (selector < 87) {
      horizon_ = generate_snapshot();
      fixture_.get_store().raise_garbage_collection_horizon(horizon_);
    } else if (selector < 90) {
      take_checkpoint();
    } else if (selector < 93) {
      fixture_.get_key_value_store().compact_entries();
    } else if (selector < 96) {
      restart_and_replay();
    } else if (selector < 98) {
      append_to_log([table_id](MvccStore& store) { store.drop_table(table_id); });
      table = {.relation_id = table.relation_id + 2};
    } else {
      copy_shard_onto_itself(shard_id);
    }
  }

  void check_all_entries() {
    for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
      for (size_t index = 0; index < 2; ++index) {
        const Table& table = tables_[shard_id][index];
        check_scan({table.relation_id + index, shard_id}, table, {});
      }
      check_records(shard_id, {});
    }
  }

 private:
  using Versions = std::map<Timestamp, std::optional<std::string>>;
  struct Table {
    RelationId relation_id = 254;
    std::map<std::string, Versions> rows;
  };

  // The bytes sort below, among and above the bytes of inverted timestamps.
  std::string generate_bytes(size_t size) {
    std::string bytes;
    while (bytes.size() < size) bytes.push_back("\x00\x61\xff"[random_() % 3]);
    return bytes;
  }
  // The first byte fixes the length, so keys are prefix-free.
  std::string generate_row_key() {
    const std::string first_byte = generate_bytes(1);
    if (first_byte == "a") return first_byte;
    return first_byte + (first_byte == "\xff" ? std::string(12, '\xff') : "") + generate_bytes(2);
  }
  KeyRange generate_range() {
    const auto generate_bound = [&] {
      return random_() % 2 == 0 ? generate_bytes(random_() % 4)
                                : generate_row_key() + generate_bytes(random_() % 3);
    };
    return {generate_bound(), generate_bound(), random_() % 8 == 0};
  }
  Timestamp generate_snapshot() { return horizon_ + random_() % (clock_ - horizon_ + 1); }
  std::optional<std::string> generate_value() {
    if (random_() % 3 == 0) return std::nullopt;
    // A few values are too large for the pages of a small row cache.
    return generate_bytes(random_() % (random_() % 16 == 0 ? 200 : 6));
  }

  void append_to_log(std::function<void(MvccStore&)> write) {
    write(fixture_.get_store());
    log_.push_back(std::move(write));
  }
  void write_version(TableShard table_id, Table& table) {
    const std::string key = generate_row_key();
    const std::optional<std::string> value = generate_value();
    const Timestamp timestamp = ++clock_;
    table.rows[key][timestamp] = value;
    append_to_log([=](MvccStore& store) { store.write_version(table_id, key, timestamp, value); });
  }
  void write_record(ShardId shard_id) {
    const auto space = static_cast<RecordSpace>(random_() % 2);
    const std::string key = generate_bytes(random_() % 3);
    const std::optional<std::string> value = generate_value();
    records_[{space, shard_id}][key] = value;
    append_to_log([=](MvccStore& store) { store.write_record(space, shard_id, key, value); });
  }
  void take_checkpoint() {
    fixture_.flush_writes();
    if (random_() % 2 == 0) log_.clear();
  }
  void restart_and_replay() {
    fixture_.restart_process();
    fixture_.get_store().raise_garbage_collection_horizon(horizon_);
    for (const auto& write : log_) {
      write(fixture_.get_store());
      if (random_() % 100 != 0) continue;
      fixture_.flush_writes();
      fixture_.get_key_value_store().compact_entries();
    }
  }
  void copy_shard_onto_itself(ShardId shard_id) {
    MvccStore& store = fixture_.get_store();
    const std::unique_ptr<ShardExporter> exporter = store.export_shard(shard_id);
    fixture_.run_task(store.clear_shard(shard_id));
    if (random_() % 2 == 0) fixture_.flush_writes();
    const TableShard table_id{tables_[shard_id][0].relation_id, shard_id};
    RC_ASSERT(fixture_.scan_rows(table_id, {}, clock_).empty());
    RC_ASSERT(!fixture_.read_row(table_id, generate_row_key(), clock_).value);
    RC_ASSERT(fixture_.scan_records(RecordSpace::kShardState, shard_id, {}).empty());
    for (const std::string& chunk : fixture_.read_chunks(*exporter)) {
      fixture_.run_task(store.import_shard_chunk(shard_id, chunk));
    }
    check_all_entries();
    take_checkpoint();
  }

  static RowVersion get_visible_version(const Versions& versions, Timestamp snapshot) {
    const auto position = versions.upper_bound(snapshot);
    if (position == versions.begin()) return {};
    return {std::prev(position)->first, std::prev(position)->second};
  }
  void check_row(TableShard table_id, Table& table) {
    const std::string key = generate_row_key();
    const Timestamp snapshot = random_() % 4 == 0 ? kMaxTimestamp : generate_snapshot();
    const RowVersion expected = get_visible_version(table.rows[key], snapshot);
    const RowVersion actual = fixture_.read_row(table_id, key, snapshot);
    RC_ASSERT(actual.value.value_or("absent") == expected.value.value_or("absent"));
    if (expected.value || expected.commit_timestamp > horizon_) {
      RC_ASSERT(actual.commit_timestamp == expected.commit_timestamp);
    } else {
      RC_ASSERT(actual.commit_timestamp <= horizon_);
    }
  }
  void check_scan(TableShard table_id, const Table& table, const KeyRange& range) {
    const Timestamp snapshot = generate_snapshot();
    RowList expected;
    for (const auto& [key, versions] : table.rows) {
      const RowVersion version = get_visible_version(versions, snapshot);
      if (range.contains_key(key) && version.value) expected.emplace_back(key, *version.value);
    }
    RC_ASSERT(fixture_.scan_rows(table_id, range, snapshot, 1 + random_() % 20) == expected);
  }
  void check_shard_search(TableShard table_id, const Table& table, const KeyRange& range) {
    MvccStore& store = fixture_.get_store();
    for (size_t count = random_() % 16; count > 0; --count)
      fixture_.run_task(store.record_empty_read(table_id));
    const Timestamp snapshot = random_() % 2 == 0 ? clock_ : generate_snapshot();
    const bool is_backward = random_() % 2 == 0;
    const size_t max_key_count = random_() % 2 == 0 ? 0 : random_() % 20;
    const ShardMatches matches =
        store.search_shards({table_id.relation_id, {&range, 1}, is_backward, max_key_count},
                            {&table_id.shard_id, 1}, snapshot);
    if (!matches.excludes_other_shards() || !matches.unlisted_indexes.empty()) return;
    for (const auto& [key, versions] : table.rows) {
      if (matches.stop_key && (is_backward ? key <= *matches.stop_key : key >= *matches.stop_key))
        continue;
      RC_ASSERT(!range.contains_key(key) || !get_visible_version(versions, snapshot).value ||
                std::ranges::count(matches.keys, key, &ShardKey::key) == 1);
    }
    RC_ASSERT(std::ranges::is_sorted(matches.keys, [&](const auto& left, const auto& right) {
      return is_backward ? left.key > right.key : left.key < right.key;
    }));
  }
  void check_cached_rows(TableShard table_id, const Table& table) {
    const Timestamp snapshot = generate_snapshot();
    std::vector<RowLookup> lookups;
    for (const auto& [key, versions] : table.rows) lookups.push_back({table_id.shard_id, key});
    fixture_.get_store().find_cached_rows(table_id.relation_id, snapshot, lookups);
    for (const RowLookup& lookup : lookups) {
      RC_ASSERT(!lookup.is_answered ||
                lookup.value ==
                    get_visible_version(table.rows.at(std::string(lookup.key)), snapshot).value);
    }
  }
  // A key outside `range` would make a backward cursor repeat its window forever.
  void check_tail_start(TableShard table_id, const KeyRange& range) {
    if (range.is_single_key || !range.contains_key(range.start)) return;
    RC_ASSERT(range.contains_key(fixture_.run_task(
        fixture_.get_store().find_tail_start(table_id, range, 1 + random_() % 20))));
  }
  void check_records(ShardId shard_id, const KeyRange& range) {
    for (const RecordSpace space : {RecordSpace::kShardState, RecordSpace::kReplicaState}) {
      RowList expected;
      for (const auto& [key, value] : records_[{space, shard_id}]) {
        if (range.contains_key(key) && value) expected.emplace_back(key, *value);
      }
      RC_ASSERT(fixture_.scan_records(space, shard_id, range) == expected);
    }
  }

  StoreFixture fixture_;
  std::mt19937_64 random_;
  std::array<std::array<Table, 2>, kShardCount> tables_;
  std::map<std::pair<RecordSpace, ShardId>, std::map<std::string, std::optional<std::string>>>
      records_;
  // The writes that a restart replays. Some of them are already durable.
  std::vector<std::function<void(MvccStore&)>> log_;
  Timestamp clock_ = 0;
  Timestamp horizon_ = 0;
};

void check_against_model(StoreKind kind, double length_scale) {
  EXPECT_TRUE(rc::check([=] {
    const auto selector = rc::gen::resize(100, rc::gen::inRange(0, 100));
    const auto selectors =
        *rc::gen::scale(length_scale, rc::gen::container<std::vector<int>>(selector));
    ModelChecker checker(kind, *rc::gen::noShrink(rc::gen::arbitrary<uint64_t>()));
    for (const int selector : selectors) checker.apply_operation(selector);
    checker.check_all_entries();
  }));
}

TEST(MvccModel, SimulatedStoreMatchesModel) { check_against_model(StoreKind::kSimulated, 40); }

TEST(MvccModel, RocksDbStoreMatchesModel) { check_against_model(StoreKind::kRocksDb, 2); }

}  // namespace
}  // namespace tessera
