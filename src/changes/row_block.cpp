#include "changes/row_block.h"

#include <google/protobuf/io/coded_stream.h>
#include <zstd.h>

#include <memory>
#include <utility>

#include "common/check.h"
#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr uint64_t kHasRowHeader = 1;
constexpr uint64_t kHasRowValue = 2;
constexpr int kRowFlagBitCount = 2;
constexpr int kBlockCompressionLevel = 1;
// Above a block with the largest row.
constexpr uint64_t kMaxRowBlockSize = uint64_t{256} << 20;

void append_block_varint(uint64_t number, std::string& output) {
  uint8_t bytes[10];
  const uint8_t* end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, bytes);
  output.append(reinterpret_cast<const char*>(bytes), end - bytes);
}

SqlError make_malformed_block_error() {
  return {SqlState::kDataCorrupted, "a block of rows is malformed"};
}

}  // namespace

void RowBlockWriter::append_row(const BlockRow& row) {
  const bool has_header = row.relation_id != previous_row_.relation_id ||
                          row.shard_id != previous_row_.shard_id ||
                          row.timestamp != previous_row_.timestamp;
  append_block_varint((row.key.size() << kRowFlagBitCount) | (has_header ? kHasRowHeader : 0) |
                          (row.value ? kHasRowValue : 0),
                      block_);
  if (has_header) {
    append_block_varint(row.relation_id, block_);
    append_block_varint(row.shard_id, block_);
    append_block_varint(row.timestamp, block_);
    previous_row_ = row;
  }
  block_.append(row.key);
  if (!row.value) return;
  append_block_varint(row.value->size(), block_);
  block_.append(*row.value);
}

std::string RowBlockWriter::take_block() {
  previous_row_ = {};
  return std::exchange(block_, {});
}

const BlockRow* RowBlockReader::read_row() {
  if (input_.empty()) return nullptr;
  const uint64_t tag = read_varint();
  if ((tag & kHasRowHeader) != 0) {
    row_.relation_id = read_varint();
    row_.shard_id = static_cast<ShardId>(read_varint());
    row_.timestamp = read_varint();
  }
  row_.key = read_bytes(tag >> kRowFlagBitCount);
  row_.value = (tag & kHasRowValue) != 0 ? std::optional(read_bytes(read_varint())) : std::nullopt;
  return &row_;
}

uint64_t RowBlockReader::read_varint() {
  uint64_t number = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<uint8_t>(read_bytes(1)[0]);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  throw make_malformed_block_error();
}

std::string_view RowBlockReader::read_bytes(uint64_t size) {
  if (size > input_.size()) throw make_malformed_block_error();
  const std::string_view bytes = input_.substr(0, size);
  input_.remove_prefix(size);
  return bytes;
}

std::string compress_row_block(std::string_view block) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(block.size()), '\0');
  const size_t size = ZSTD_compressCCtx(kContext.get(), frame.data(), frame.size(), block.data(),
                                        block.size(), kBlockCompressionLevel);
  TESSERA_CHECK(ZSTD_isError(size) == 0, "compression failed: {}", ZSTD_getErrorName(size));
  return frame.substr(0, size);
}

std::string decompress_row_block(std::string_view frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxRowBlockSize) throw make_malformed_block_error();
  std::string block(size, '\0');
  if (ZSTD_decompress(block.data(), size, frame.data(), frame.size()) != size)
    throw make_malformed_block_error();
  return block;
}

}  // namespace tessera
