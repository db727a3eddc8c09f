#pragma once

#include <rocksdb/table_properties.h>

#include <memory>

#include "storage/storage.pb.h"

namespace tessera {

// The result adds a TableFileSample to each table file.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_table_file_sampler();
// The result is empty for a file without a sample.
proto::TableFileSample read_table_file_sample(const rocksdb::TableProperties& properties);

}  // namespace tessera
