#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"

// A row block is a sequence of stored rows and deletions. Backups keep it compressed. Each row is
//
//   key size * 4 + flags, [relation id, shard id, timestamp], key, [value size, value]
//
// with varints for all numbers. Flag 1 adds the first optional part, without which the previous
// row's applies, and flag 2 adds the second.
namespace tessera {

struct BlockRow {
  RelationId relation_id = 0;
  ShardId shard_id = 0;
  // The commit timestamp of a change, and otherwise 0.
  Timestamp timestamp = 0;
  std::string_view key{};
  // Empty for a deletion.
  std::optional<std::string_view> value{};
};

class RowBlockWriter {
 public:
  void append_row(const BlockRow& row);
  [[nodiscard]] size_t get_size() const { return block_.size(); }
  [[nodiscard]] std::string_view get_block() const { return block_; }
  // Also starts the next block.
  std::string take_block();

 private:
  std::string block_;
  // Only its numbers are used.
  BlockRow previous_row_;
};

class RowBlockReader {
 public:
  explicit RowBlockReader(std::string_view block = {}) : input_(block) {}

  // Returns null at the end. The result is valid until the next call, and its views point into the
  // block. Throws XX001 if that is malformed.
  const BlockRow* read_row();

 private:
  uint64_t read_varint();
  std::string_view read_bytes(uint64_t size);

  std::string_view input_;
  BlockRow row_;
};

std::string compress_row_block(std::string_view block);
// Throws XX001 if `frame` is malformed.
std::string decompress_row_block(std::string_view frame);

}  // namespace tessera
