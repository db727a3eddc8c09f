#include "storage/shard_copy.h"

#include <fmt/core.h>

#include <stdexcept>

#include "storage/import_id.h"
#include "storage/key_format.h"
#include "storage/shard_snapshot.h"
#include "storage/version_filter.h"

namespace tessera {
namespace {

constexpr size_t kChunkSize = size_t{1} << 20;
// These sizes are before compression. A smaller copy shares the table file of the loop's next
// flush.
constexpr size_t kMaxBufferedImportSize = size_t{4} << 20;
constexpr size_t kTableFileSize = size_t{128} << 20;
// Writing this many entries to the buffer occupies the loop for about 100 microseconds.
constexpr int kEntriesPerYield = 1024;

std::string make_import_id_key(ShardId shard_id) {
  std::string key;
  assign_version_key(key, {.relation_id = kImportIdRelationId, .shard_id = shard_id},
                     kImportIdRowKey, /*timestamp=*/1);
  return key;
}

// The position of an export. It is shared with the thread that reads a chunk.
class ChunkReader {
 public:
  ChunkReader(EngineContext& context, ShardId shard_id, uint64_t import_id,
              const std::shared_ptr<WriteBuffer>& oldest_buffer)
      : store_(context.key_value_store),
        import_id_(import_id),
        import_id_key_(make_import_id_key(shard_id)),
        snapshot_(context, shard_id, oldest_buffer) {}

  // Blocks.
  std::optional<std::string> read_chunk() {
    const bool is_first_chunk = !std::exchange(has_started_, true);
    if (is_first_chunk) {
      snapshot_.copy_buffered_writes();
      buffer_cursor_.seek_key(prefix_);
      if (store_cursor_ != nullptr) store_cursor_->seek_key(prefix_);
      total_size_ = store_.estimate_size(prefix_, get_prefix_end(prefix_)) + 1;
    }
    KeyValueCursor* cursor = select_cursor();
    // Even an empty shard has one chunk, which carries the horizon.
    if (cursor == nullptr && !is_first_chunk) return std::nullopt;

    proto::ShardChunk chunk;
    chunk.set_format_version(kStorageFormatVersion);
    chunk.set_garbage_collection_horizon(snapshot_.horizon);
    chunk.set_continues_row(cursor != nullptr && is_in_last_row(cursor->get_key()));
    // The importer may already have collected the tombstone, since it had no older versions there.
    const bool repeats_tombstone = !encoder_ && chunk.continues_row() &&
                                   !last_tombstone_key_.empty() &&
                                   is_in_last_row(last_tombstone_key_);
    if (!encoder_ && needs_table_file()) encoder_ = store_.create_file_encoder();
    if (repeats_tombstone) write_entry(last_tombstone_key_, last_tombstone_value_, chunk);
    for (size_t byte_count = 0; cursor != nullptr; cursor = select_cursor()) {
      // Splitting a row costs the importer a flush.
      if (byte_count >= (is_in_last_row(cursor->get_key()) ? 2 * kChunkSize : kChunkSize)) break;
      byte_count += append_entry(cursor->get_key(), cursor->get_value(), chunk);
      cursor->move_next();
    }
    chunk.set_is_last(cursor == nullptr);
    if (encoder_) add_file_part(cursor, chunk);
    estimate_progress(cursor);
    return chunk.SerializeAsString();
  }

  [[nodiscard]] double get_progress() const { return progress_; }

 private:
  [[nodiscard]] bool needs_table_file() const {
    const size_t limit = std::min(kMaxBufferedImportSize, store_.get_write_buffer_budget() / 16);
    return exported_size_ >= limit || total_size_ > kMinRunSize ||
           total_size_ + snapshot_.buffered_writes.get_byte_count() > limit;
  }

  // A file ends only between rows, so the next one repeats no tombstone.
  void add_file_part(const KeyValueCursor* cursor, proto::ShardChunk& chunk) {
    if (cursor == nullptr)
      encoder_->write_entry(import_id_key_, kValueTag + std::to_string(import_id_));
    chunk.set_ends_file(cursor == nullptr || (exported_size_ - file_offset_ >= kTableFileSize &&
                                              !is_in_last_row(cursor->get_key())));
    if (chunk.ends_file()) encoder_->finish_file();
    chunk.set_file_part(encoder_->take_bytes());
    if (!chunk.ends_file()) return;
    encoder_.reset();
    file_offset_ = exported_size_;
  }

  void write_entry(std::string_view key, std::string_view value, proto::ShardChunk& chunk) {
    exported_size_ += key.size() + value.size();
    if (encoder_) return encoder_->write_entry(key, value);
    key.remove_prefix(prefix_.size());
    chunk.add_keys(key.data(), key.size());
    chunk.add_values(value.data(), value.size());
  }

  void estimate_progress(const KeyValueCursor* cursor) {
    if (cursor == nullptr) {
      progress_ = 1;
      return;
    }
    progress_ =
        std::min(1.0, static_cast<double>(store_.estimate_size(prefix_, cursor->get_key())) /
                          static_cast<double>(total_size_));
  }

  [[nodiscard]] bool is_at_exported_entry(const KeyValueCursor& cursor) const {
    return cursor.is_valid() && cursor.get_key() < import_id_key_;
  }

  [[nodiscard]] bool is_in_last_row(std::string_view key) const {
    return !last_row_.empty() && key.starts_with(last_row_);
  }

  // Returns the cursor that is at the next entry, or null at the end.
  KeyValueCursor* select_cursor() {
    const bool has_buffered_entry = buffer_cursor_.is_valid();
    for (; store_cursor_ != nullptr && is_at_exported_entry(*store_cursor_);
         store_cursor_->move_next()) {
      const std::string_view key = store_cursor_->get_key();
      const int order = has_buffered_entry ? key.compare(buffer_cursor_.get_key()) : -1;
      if (order > 0) break;
      if (order < 0 && !snapshot_.buffered_writes.has_deleted_prefix(key)) return store_cursor_;
    }
    return has_buffered_entry ? &buffer_cursor_ : nullptr;
  }

  // Returns the number of bytes added to `chunk`.
  size_t append_entry(std::string_view key, std::string_view value, proto::ShardChunk& chunk) {
    const bool is_deleted_record = value.empty() && !is_version_key(key);
    if (is_deleted_record || filter_.is_garbage(key, value)) return 0;
    if (is_version_key(key)) {
      last_row_ = remove_timestamp(key);
      if (is_tombstone(value)) {
        last_tombstone_key_ = key;
        last_tombstone_value_ = value;
      }
    }
    write_entry(key, value, chunk);
    return key.size() + value.size();
  }

  KeyValueStore& store_;
  const uint64_t import_id_;
  const std::string import_id_key_;
  ShardSnapshot snapshot_;
  const std::string& prefix_ = snapshot_.prefix;
  KeyValueCursor* const store_cursor_ = snapshot_.store_cursor.get();
  WriteBuffer::Cursor buffer_cursor_{snapshot_.buffered_writes};
  VersionFilter filter_{snapshot_.horizon, nullptr};
  // Set while the entries go to a table file.
  std::unique_ptr<TableFileEncoder> encoder_;
  // Before compression: the entries so far, and those before the current file.
  uint64_t exported_size_ = 0;
  uint64_t file_offset_ = 0;
  uint64_t total_size_ = 0;
  double progress_ = 0;
  std::string last_row_;
  std::string last_tombstone_key_;
  std::string last_tombstone_value_;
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
    progress_ = reader_->get_progress();
    co_return chunk;
  }

  [[nodiscard]] double get_progress() const override { return progress_; }

 private:
  EngineContext& context_;
  EventLoop& loop_;
  std::shared_ptr<ChunkReader> reader_;
  double progress_ = 0;
};

proto::ShardChunk parse_chunk(ShardId shard_id, std::string_view chunk) {
  proto::ShardChunk message;
  if (!message.ParseFromArray(chunk.data(), static_cast<int>(chunk.size())) ||
      message.keys_size() != message.values_size()) {
    throw std::runtime_error(fmt::format("a chunk of shard {} is malformed", shard_id));
  }
  if (!is_readable_storage_format(message.format_version())) {
    throw std::runtime_error(fmt::format("a chunk of shard {} has format version {}; expected {}",
                                         shard_id, message.format_version(),
                                         kStorageFormatVersion));
  }
  return message;
}

}  // namespace

std::unique_ptr<ShardExporter> create_shard_exporter(
    EngineContext& context, EventLoop& loop, ShardId shard_id,
    const std::shared_ptr<WriteBuffer>& oldest_buffer) {
  return std::make_unique<ChunkExporter>(
      context, loop,
      std::make_shared<ChunkReader>(context, shard_id, loop.generate_random(), oldest_buffer));
}

Task<bool> ShardImporter::write_chunk(std::string_view chunk) {
  EventLoop& loop = context_.runtime.get_loop(loop_index_);
  proto::ShardChunk message;
  co_await loop.run_blocking(BlockingPool::kRead, [&] { message = parse_chunk(shard_id_, chunk); });
  raise_atomic(context_.horizon, message.garbage_collection_horizon());
  is_finished_ = message.is_last();
  if (!message.has_file_part()) {
    co_await write_to_buffer(message);
    co_return true;
  }
  // A deletion of the shard's earlier contents that is committed later would delete the files.
  if (!std::exchange(is_bypassing_buffer_, true) &&
      !pipeline_.can_be_bypassed(make_shard_prefix(shard_id_))) {
    co_await pipeline_.flush_writes();
  }
  co_await loop.run_blocking(BlockingPool::kRead,
                             [&] { context_.access_store([&] { write_to_file(message); }); });
  co_return false;
}

Task<> ShardImporter::write_to_buffer(const proto::ShardChunk& message) {
  EventLoop& loop = context_.runtime.get_loop(loop_index_);
  const std::string prefix = make_shard_prefix(shard_id_);
  std::string key;
  int next_yield_index = kEntriesPerYield;
  for (int index = 0; index < message.keys_size(); ++index) {
    // Another task can seal the buffer, which must not separate the versions of a row.
    const bool continues_row =
        is_version_key(key) &&
        message.keys(index).starts_with(remove_timestamp(key).substr(prefix.size()));
    if (index >= next_yield_index && !continues_row) {
      next_yield_index = index + kEntriesPerYield;
      co_await loop.yield_to_foreground();
    }
    pipeline_.get_active_buffer().copy_entry(key.assign(prefix).append(message.keys(index)),
                                             message.values(index));
  }
  pipeline_.seal_if_full();
  // Reads prefer buffered versions, so these must not be older than stored ones.
  if (message.continues_row()) co_await pipeline_.flush_writes();
}

void ShardImporter::write_to_file(const proto::ShardChunk& chunk) {
  if (!batch_) batch_ = context_.key_value_store.create_batch(loop_index_);
  batch_->append_encoded_bytes(chunk.file_part());
  if (chunk.ends_file()) std::exchange(batch_, nullptr)->commit_batch();
}

}  // namespace tessera
