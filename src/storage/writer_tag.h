#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <string>
#include <string_view>

// A writer tag names the event loop whose batch a table file is. Every such file spans nearly all
// keys, so without the tag a read would search the level 0 files of every loop.
namespace tessera {

// The tag includes RocksDB's `session_id` because shards can belong to other loops after a restart.
std::string make_writer_tag(std::string_view session_id, size_t writer_id);
// Returns a collector factory that stores `tag` in the properties of a table file.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_writer_tagger(std::string tag);
// True if the file has a tag of the same session as `tag`, but of another writer.
bool is_from_other_writer(const rocksdb::TableProperties& properties, std::string_view tag);

}  // namespace tessera
