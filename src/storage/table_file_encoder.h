#pragma once

#include <rocksdb/options.h>

#include <memory>

#include "storage/key_value_store.h"

namespace tessera {

// Builds a table file in memory, as a database with `options` would on its disk.
std::unique_ptr<TableFileEncoder> create_table_file_encoder(rocksdb::Options options);

}  // namespace tessera
