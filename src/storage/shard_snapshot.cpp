#include "storage/shard_snapshot.h"

#include "storage/key_format.h"

namespace tessera {

ShardSnapshot::ShardSnapshot(EngineContext& context, ShardId shard_id,
                             std::shared_ptr<const WriteBuffer> oldest_buffer)
    : prefix(make_shard_prefix(shard_id)),
      store_cursor(context.key_value_store.open_cursor({.end_key = get_prefix_end(prefix)})),
      horizon(context.horizon),
      oldest_buffer_(std::move(oldest_buffer)) {
  for (const WriteBuffer* buffer = oldest_buffer_.get(); buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    write_lists_.push_back(buffer->get_write_list(shard_id));
    if (buffer->has_deleted_prefix(prefix)) store_cursor.reset();
  }
}

void ShardSnapshot::copy_buffered_writes() {
  for (const WriteBuffer::WriteList list : write_lists_) buffered_writes.copy_writes(list);
  // The first seek builds the index, which concurrent readers must not do.
  WriteBuffer::Cursor(buffered_writes).seek_key(prefix);
  write_lists_.clear();
  oldest_buffer_.reset();
}

}  // namespace tessera
