#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "storage/key_value_store.h"

namespace tessera {

struct RocksDbOptions {
  // Bytes for the block cache and the write buffers together. Memory is allocated on demand.
  size_t memory_budget = size_t{1} << 30;
  // The maximum number of concurrent compactions.
  int background_thread_count = 2;
};

// Opens or creates the database in `directory`. Throws std::runtime_error, naming the cause, if
// the directory is in use, unreadable or corrupt.
std::unique_ptr<KeyValueStore> open_rocksdb_store(const std::string& directory,
                                                  const RocksDbOptions& options);

}  // namespace tessera
