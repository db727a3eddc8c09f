#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <vector>

namespace tessera {

// Table files, identified by the addresses of their readers' properties.
using TableFileList = std::vector<std::shared_ptr<const rocksdb::TableProperties>>;

// Input files of the compaction that this thread is starting. RocksDB creates the filter on the
// same thread, but does not pass them to it.
inline thread_local TableFileList compaction_input_files;

}  // namespace tessera
