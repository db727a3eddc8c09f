#pragma once

#include <unistd.h>

#include <filesystem>
#include <memory>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "simulation/runtime/simulator.h"
#include "simulation/storage/simulated_key_value_store.h"
#include "storage/mvcc_store.h"
#include "storage/rocksdb_store.h"

namespace tessera {

enum class StoreKind : uint8_t { kSimulated, kRocksDb };
using RowList = std::vector<std::pair<std::string, std::string>>;

// A StorageEngine in a simulated process, with synchronous wrappers.
class StoreFixture {
 public:
  StoreFixture(StoreKind kind, uint64_t seed, size_t write_buffer_budget)
      : kind_(kind),
        write_buffer_budget_(write_buffer_budget),
        row_cache_budget_(SimulatedKeyValueStore(seed).get_row_cache_budget()),
        simulator_(seed) {
    if (kind == StoreKind::kSimulated) {
      auto store = std::make_unique<SimulatedKeyValueStore>(seed);
      store->set_write_buffer_budget(write_buffer_budget);
      key_value_store_ = std::move(store);
    } else {
      directory_ = std::filesystem::temp_directory_path() / "tessera-storage-XXXXXX";
      if (mkdtemp(directory_.data()) == nullptr) {
        throw std::system_error(errno, std::generic_category(), directory_);
      }
    }
    restart_process();
  }
  ~StoreFixture() {
    process_.crash_process();
    engine_.reset();
    key_value_store_.reset();
    if (!directory_.empty()) std::filesystem::remove_all(directory_);
  }

  // Loses the writes that are still buffered, and continues on the other event loop.
  void restart_process() {
    switch_loop();
    process_.restart_process();
    engine_.reset();
    if (kind_ == StoreKind::kRocksDb) {
      key_value_store_.reset();
      key_value_store_ =
          open_rocksdb_store(directory_, {.block_cache_budget = write_buffer_budget_,
                                          .write_buffer_budget = write_buffer_budget_,
                                          .row_cache_budget = row_cache_budget_});
    }
    engine_ = create_storage_engine(process_, *key_value_store_);
  }

  void switch_loop() { loop_index_ = 1 - loop_index_; }
  MvccStore& get_store() { return engine_->get_store(loop_index_); }
  KeyValueStore& get_key_value_store() { return *key_value_store_; }
  SimulatedProcess& get_process() { return process_; }
  Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] const std::string& get_directory() const { return directory_; }

  template <typename T>
  T run_task(Task<T> task) {
    return simulator_.run_task(process_.get_loop(loop_index_), std::move(task));
  }
  void flush_writes() { run_task(get_store().flush_writes()); }
  RowVersion read_row(TableShard table, std::string_view key, Timestamp snapshot) {
    return run_task(get_store().read_row(table, key, snapshot));
  }
  // Follows resume keys to the end of `range`.
  RowList scan_rows(TableShard table, const KeyRange& range, Timestamp snapshot,
                    size_t max_row_count = SIZE_MAX) {
    return read_pages(range, max_row_count, [&](const KeyRange& remainder, RowBuffer& rows) {
      return get_store().scan_rows(table, remainder, snapshot, max_row_count, rows);
    });
  }
  RowList scan_records(RecordSpace space, ShardId shard_id, const KeyRange& range) {
    return read_pages(range, SIZE_MAX, [&](const KeyRange& remainder, RowBuffer& rows) {
      return get_store().scan_records(space, shard_id, remainder, rows);
    });
  }
  std::vector<std::string> read_chunks(ShardExporter& exporter) {
    std::vector<std::string> chunks;
    while (auto chunk = run_task(exporter.read_chunk())) chunks.push_back(std::move(*chunk));
    return chunks;
  }

 private:
  template <typename Function>
  RowList read_pages(KeyRange range, size_t max_row_count, const Function& read_page) {
    RowList result;
    while (true) {
      RowBuffer rows;
      const std::optional<std::string> resume_key = run_task(read_page(range, rows));
      if (rows.get_row_count() > max_row_count) throw std::length_error("max_row_count exceeded");
      for (size_t index = 0; index < rows.get_row_count(); ++index) {
        result.emplace_back(rows.get_key(index), rows.get_value(index));
      }
      if (!resume_key) return result;
      range.start = *resume_key;
    }
  }

  StoreKind kind_;
  size_t write_buffer_budget_;
  size_t row_cache_budget_;
  std::string directory_;
  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.add_process("worker", 2);
  size_t loop_index_ = 0;
  std::unique_ptr<KeyValueStore> key_value_store_;
  std::unique_ptr<StorageEngine> engine_;
};

}  // namespace tessera
