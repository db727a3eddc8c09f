#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "storage/engine_context.h"
#include "storage/mvcc_store.h"
#include "storage/storage.pb.h"
#include "storage/write_pipeline.h"

namespace tessera {

// Exports the shard as it is now in the store and in the buffer chain from `oldest_buffer`.
std::unique_ptr<ShardExporter> create_shard_exporter(
    EngineContext& context, EventLoop& loop, ShardId shard_id,
    const std::shared_ptr<WriteBuffer>& oldest_buffer);

// Writes an exporter's chunks to an empty shard, and raises the horizon to the exporter's. A
// small shard arrives as entries, which go to the write buffer. A large one arrives as table files,
// which overlap no other data, and so need little compaction.
class ShardImporter {
 public:
  ShardImporter(EngineContext& context, size_t loop_index, WritePipeline& pipeline,
                ShardId shard_id)
      : context_(context), loop_index_(loop_index), pipeline_(pipeline), shard_id_(shard_id) {}

  // Throws std::runtime_error, without writing, if the chunk is malformed or has another format
  // version. Returns true if the chunk went to the write buffer.
  Task<bool> write_chunk(std::string_view chunk);
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  Task<> write_to_buffer(const proto::ShardChunk& message);
  // Blocks.
  void write_to_file(const proto::ShardChunk& chunk);

  EngineContext& context_;
  const size_t loop_index_;
  WritePipeline& pipeline_;
  const ShardId shard_id_;
  bool is_bypassing_buffer_ = false;
  bool is_finished_ = false;
  std::unique_ptr<KeyValueBatch> batch_;
};

}  // namespace tessera
