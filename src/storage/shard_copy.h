#pragma once

#include <memory>
#include <string_view>

#include "storage/engine_context.h"
#include "storage/mvcc_store.h"
#include "storage/write_buffer.h"

namespace tessera {

// Exports the shard as it is now in the store and in the buffer chain from `oldest_buffer`.
std::unique_ptr<ShardExporter> create_shard_exporter(EngineContext& context, EventLoop& loop,
                                                     ShardId shard_id,
                                                     const WriteBuffer& oldest_buffer);

// Writes an exporter's `chunk` to `buffer` and raises the horizon to the exporter's. Throws
// std::runtime_error, without writing, if the chunk is malformed or has another format version.
// Returns true if the chunk has older versions of the previous chunk's last row.
bool write_shard_chunk(EngineContext& context, ShardId shard_id, std::string_view chunk,
                       WriteBuffer& buffer);

}  // namespace tessera
