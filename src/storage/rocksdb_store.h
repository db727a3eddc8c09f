#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"

namespace tessera {

struct RocksDbOptions {
  // In bytes. Memory is allocated on demand.
  size_t block_cache_budget = size_t{128} << 20;
  size_t write_buffer_budget = size_t{256} << 20;
  size_t row_cache_budget = size_t{512} << 20;
  // The number of event loops. A checkpoint adds one level 0 file for each.
  int writer_count = 1;
  // The maximum number of concurrent compactions.
  int background_thread_count = 2;
  // Called on any thread when a read, a write or a sync has failed, as on a full disk.
  std::function<void(std::string_view)> io_failure_handler = [](std::string_view) {};
  // Called on any thread when a compaction has found corrupt data.
  std::function<void(std::string_view)> corruption_handler = [](std::string_view) {};
};

// Opens or creates the database in `directory`. Throws std::runtime_error, naming the cause, if
// the directory is in use, unreadable or corrupt.
std::unique_ptr<KeyValueStore> open_rocksdb_store(const std::string& directory,
                                                  const RocksDbOptions& options);

}  // namespace tessera
