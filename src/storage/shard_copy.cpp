#include "storage/shard_copy.h"

#include <fmt/core.h>

#include <stdexcept>

#include "storage/key_format.h"
#include "storage/storage.pb.h"
#include "storage/version_filter.h"

namespace tessera {
namespace {

constexpr size_t kChunkSize = size_t{1} << 20;

// The position of an export. It is shared with the thread that reads a chunk.
class ChunkReader {
 public:
  ChunkReader(EngineContext& context, ShardId shard_id, const WriteBuffer& oldest_buffer)
      : prefix_(make_shard_prefix(shard_id)),
        store_cursor_(context.key_value_store.open_cursor({.end_key = get_prefix_end(prefix_)})),
        horizon_(context.horizon) {
    for (const WriteBuffer* buffer = &oldest_buffer; buffer != nullptr;
         buffer = buffer->newer_buffer.get()) {
      copy_buffer(*buffer);
    }
  }

  // Blocks.
  std::optional<std::string> read_chunk() {
    const bool is_first_chunk = !std::exchange(has_started_, true);
    if (is_first_chunk) {
      buffer_cursor_.seek_key(prefix_);
      if (store_cursor_) store_cursor_->seek_key(prefix_);
    }
    KeyValueCursor* cursor = select_cursor();
    // Even an empty shard has one chunk, which carries the horizon.
    if (cursor == nullptr && !is_first_chunk) return std::nullopt;

    proto::ShardChunk chunk;
    chunk.set_format_version(kStorageFormatVersion);
    chunk.set_garbage_collection_horizon(horizon_);
    chunk.set_continues_row(cursor != nullptr && is_in_last_row(cursor->get_key()));
    // The importer may already have collected the tombstone, since it had no older versions there.
    if (chunk.continues_row() && !last_tombstone_key_.empty() &&
        is_in_last_row(last_tombstone_key_)) {
      chunk.add_keys(last_tombstone_key_.substr(prefix_.size()));
      chunk.add_values();
    }
    for (size_t byte_count = 0; cursor != nullptr; cursor = select_cursor()) {
      // Splitting a row costs the importer a flush.
      if (byte_count >= (is_in_last_row(cursor->get_key()) ? 2 * kChunkSize : kChunkSize)) break;
      byte_count += append_entry(cursor->get_key(), cursor->get_value(), chunk);
      cursor->move_next();
    }
    return chunk.SerializeAsString();
  }

 private:
  void copy_buffer(const WriteBuffer& buffer) {
    buffer.for_each_deleted_prefix(prefix_, [&](const std::string& deleted_prefix) {
      buffered_writes_.delete_prefix(deleted_prefix);
      if (deleted_prefix == prefix_) store_cursor_.reset();
    });
    WriteBuffer::Cursor cursor(buffer);
    for (cursor.seek_key(prefix_); is_in_shard(cursor); cursor.move_next()) {
      buffered_writes_.write_entry(cursor.get_key(), get_payload(cursor.get_value()));
    }
  }

  [[nodiscard]] bool is_in_shard(const KeyValueCursor& cursor) const {
    return cursor.is_valid() && cursor.get_key().starts_with(prefix_);
  }

  [[nodiscard]] bool is_in_last_row(std::string_view key) const {
    return !last_row_.empty() && key.starts_with(last_row_);
  }

  // Returns the cursor that is at the next entry, or null at the end.
  KeyValueCursor* select_cursor() {
    const bool has_buffered_entry = buffer_cursor_.is_valid();
    for (; store_cursor_ && is_in_shard(*store_cursor_); store_cursor_->move_next()) {
      const std::string_view key = store_cursor_->get_key();
      const int order = has_buffered_entry ? key.compare(buffer_cursor_.get_key()) : -1;
      if (order > 0) break;
      if (order < 0 && !buffered_writes_.has_deleted_prefix(key)) return store_cursor_.get();
    }
    return has_buffered_entry ? &buffer_cursor_ : nullptr;
  }

  // Returns the number of bytes added to `chunk`.
  size_t append_entry(std::string_view key, std::string_view value, proto::ShardChunk& chunk) {
    if (filter_.is_garbage(key, value)) return 0;
    if (is_version_key(key)) {
      last_row_ = remove_timestamp(key);
      if (value.empty()) last_tombstone_key_ = key;
    }
    key.remove_prefix(prefix_.size());
    chunk.add_keys(key.data(), key.size());
    chunk.add_values(value.data(), value.size());
    return key.size() + value.size();
  }

  const std::string prefix_;
  // Null if a buffered clear_shard has deleted the stored entries.
  std::unique_ptr<KeyValueCursor> store_cursor_;
  // Read after the cursor was opened, so it covers every collection that the cursor reflects.
  const Timestamp horizon_;
  VersionFilter filter_{horizon_, nullptr};
  WriteBuffer buffered_writes_;
  WriteBuffer::Cursor buffer_cursor_{buffered_writes_};
  std::string last_row_;
  std::string last_tombstone_key_;
  bool has_started_ = false;
};

class ChunkExporter final : public ShardExporter {
 public:
  ChunkExporter(EngineContext& context, EventLoop& loop, std::shared_ptr<ChunkReader> reader)
      : context_(context), loop_(loop), reader_(std::move(reader)) {}

  Task<std::optional<std::string>> read_chunk() override {
    std::optional<std::string> chunk;
    co_await loop_.run_blocking(
        BlockingPool::kRead, [&context = context_, reader = reader_, &chunk] {
          chunk = context.access_store([&] { return reader->read_chunk(); });
        });
    co_return chunk;
  }

 private:
  EngineContext& context_;
  EventLoop& loop_;
  std::shared_ptr<ChunkReader> reader_;
};

}  // namespace

std::unique_ptr<ShardExporter> create_shard_exporter(EngineContext& context, EventLoop& loop,
                                                     ShardId shard_id,
                                                     const WriteBuffer& oldest_buffer) {
  return std::make_unique<ChunkExporter>(
      context, loop, std::make_shared<ChunkReader>(context, shard_id, oldest_buffer));
}

bool write_shard_chunk(EngineContext& context, ShardId shard_id, std::string_view chunk,
                       WriteBuffer& buffer) {
  proto::ShardChunk message;
  if (!message.ParseFromArray(chunk.data(), static_cast<int>(chunk.size())) ||
      message.keys_size() != message.values_size()) {
    throw std::runtime_error(fmt::format("a chunk of shard {} is malformed", shard_id));
  }
  if (message.format_version() != kStorageFormatVersion) {
    throw std::runtime_error(fmt::format("a chunk of shard {} has format version {}; expected {}",
                                         shard_id, message.format_version(),
                                         kStorageFormatVersion));
  }
  raise_atomic(context.horizon, message.garbage_collection_horizon());
  const std::string prefix = make_shard_prefix(shard_id);
  std::string key;
  for (int index = 0; index < message.keys_size(); ++index) {
    buffer.write_entry(key.assign(prefix).append(message.keys(index)),
                       get_payload(message.values(index)));
  }
  return message.continues_row();
}

}  // namespace tessera
