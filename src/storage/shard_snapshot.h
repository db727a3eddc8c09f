#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/engine_context.h"
#include "storage/pending_versions.h"
#include "storage/write_buffer.h"

namespace tessera {

// A shard's rows and kShardState records as of its construction. It keeps the store's files of that
// time on the disk, and survives clear_shard.
class ShardSnapshot {
 public:
  // Includes the buffer chain from `oldest_buffer`.
  ShardSnapshot(EngineContext& context, ShardId shard_id,
                std::shared_ptr<const WriteBuffer> oldest_buffer);
  // Call it once, on any thread, before the first read. It releases the buffer chain.
  void copy_buffered_writes();

  const std::string prefix;
  // Blocks. Null if a buffered clear_shard has deleted the stored entries.
  std::unique_ptr<KeyValueCursor> store_cursor;
  // Guards `store_cursor` if the snapshot has several readers.
  std::mutex cursor_mutex;
  // Read after the cursor was opened, so it covers every collection that the cursor reflects.
  const Timestamp horizon;
  // Takes precedence over `store_cursor`.
  WriteBuffer buffered_writes;
  PendingWriters pending_writers;

 private:
  std::shared_ptr<const WriteBuffer> oldest_buffer_;
  std::vector<WriteBuffer::WriteList> write_lists_;
};

}  // namespace tessera
