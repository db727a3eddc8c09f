#include "storage/shard_snapshot.h"

#include "storage/key_format.h"

namespace tessera {

ShardSnapshot::ShardSnapshot(EngineContext& context, ShardId shard_id,
                             const WriteBuffer& oldest_buffer)
    : prefix(make_shard_prefix(shard_id)),
      store_cursor(context.key_value_store.open_cursor({.end_key = get_prefix_end(prefix)})),
      horizon(context.horizon) {
  for (const WriteBuffer* buffer = &oldest_buffer; buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    buffer->for_each_deleted_prefix(prefix, [&](const std::string& deleted_prefix) {
      buffered_writes.delete_prefix(deleted_prefix);
      if (deleted_prefix == prefix) store_cursor.reset();
    });
    WriteBuffer::Cursor cursor(*buffer);
    for (cursor.seek_key(prefix); cursor.is_valid() && cursor.get_key().starts_with(prefix);
         cursor.move_next()) {
      buffered_writes.write_entry(cursor.get_key(), get_payload(cursor.get_value()));
    }
  }
}

}  // namespace tessera
