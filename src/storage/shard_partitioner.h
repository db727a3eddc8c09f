#pragma once

#include <rocksdb/sst_partitioner.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

namespace tessera {

// Returns the disk space from a start key up to an end key.
using RangeSizeEstimator = std::function<uint64_t(std::string_view, std::string_view)>;

// Returns the disk space from which a run (key_format.h) gets table files of its own.
uint64_t compute_min_run_size(uint64_t store_size);

// Makes compactions end a file after a large run of one relation's rows on one shard. If the keys
// ascend, as in most loads, such a file overlaps nothing in the lower levels, and RocksDB moves it
// there without a rewrite (journal/cold-reads.md).
std::shared_ptr<rocksdb::SstPartitionerFactory> create_shard_partitioner(
    RangeSizeEstimator estimate_size);

}  // namespace tessera
