#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "common/ids.h"
#include "common/sql_error.h"

namespace tessera {

// The logs of the first shards, the id shards, take turns to grant the blocks, so no loss of the
// metadata store can repeat one. Each of them records the ranges of ids that can be in use.
constexpr uint32_t count_id_shards(size_t shard_count) { return std::min<size_t>(shard_count, 8); }
constexpr ShardId get_granting_shard(uint64_t block, size_t shard_count) {
  return block % count_id_shards(shard_count);
}
// A coordinator reserves at least this many ids beyond those that it has allocated.
inline constexpr uint64_t kMinReservedIdCount = uint64_t{1} << 16;
// An abandonment skips this many blocks, to cover those allocated after the last heartbeats.
inline constexpr uint64_t kIdBlockMargin = 1024;
// A restore skips at least this many, to cover those that the source allocated after the backup.
inline constexpr uint64_t kRestoreIdBlockMargin = 2 * kIdBlockMargin;
// A new cluster skips a random number of blocks up to this one, so that the ids of a cluster that
// it replaces are not its own. Ids stay below 2^53, and exact in JavaScript, also after one
// restore.
inline constexpr uint64_t kMaxInitialSkippedBlock = 512;

// Allocates ids from a sequence of blocks of 2^block_bit_count ids. allocate_id and is_future_id
// are thread-safe; the other methods belong to one thread.
class IdBlockAllocator {
 public:
  explicit IdBlockAllocator(int block_bit_count = kIdBlockBitCount)
      : block_bit_count_(block_bit_count) {}

  // Throws SqlError 40001 if every block is used up, or the end id is reached.
  uint64_t allocate_id() {
    uint64_t sequence_number = next_sequence_number_.load();
    uint64_t id = 0;
    do {
      const uint64_t block_index = sequence_number >> block_bit_count_;
      if (block_index >= block_count_.load()) throw make_exhaustion_error();
      id = get_id(sequence_number);
      if (id >= end_id_.load()) throw make_exhaustion_error();
    } while (!next_sequence_number_.compare_exchange_weak(sequence_number, sequence_number + 1));
    return id;
  }

  // Requires a block with an unused id.
  [[nodiscard]] uint64_t get_next_id() const { return get_id(next_sequence_number_.load()); }
  // allocate_id returns only ids below `end_id`.
  void set_end_id(uint64_t end_id) { end_id_.store(end_id); }

  // Also true for the ids before the first offset. Never true for an id that was allocated before
  // the call.
  [[nodiscard]] bool is_future_id(uint64_t id) const {
    const uint64_t first_number = first_sequence_number_.load();
    const uint64_t next_number = next_sequence_number_.load();
    for (uint64_t index = next_number >> block_bit_count_; index < block_count_.load(); ++index) {
      if (blocks_[index % blocks_.size()].load() != id >> block_bit_count_) continue;
      const uint64_t number = (index << block_bit_count_) | (id & (get_block_size() - 1));
      return number >= next_number || number < first_number;
    }
    return false;
  }

  // True if at most half a block is left.
  [[nodiscard]] bool needs_block() const {
    return next_sequence_number_.load() + get_block_size() / 2 >=
           block_count_.load() * get_block_size();
  }

  // Requires needs_block(), which implies that the slot being overwritten is used up.
  void add_block(uint64_t block) {
    blocks_[block_count_.load() % blocks_.size()].store(block);
    ++block_count_;
  }

  // Makes needs_block() true. allocate_id throws until the next add_block, and then starts at an
  // offset in the first quarter of that block, which `random_number` selects.
  void discard_blocks(uint64_t random_number) {
    next_sequence_number_.store(block_count_.load() * get_block_size() +
                                random_number % (get_block_size() / 4));
    first_sequence_number_.store(next_sequence_number_.load());
  }

 private:
  static SqlError make_exhaustion_error() {
    return SqlError(SqlState::kSerializationFailure,
                    "could not allocate an id: no shard has recorded a reservation of further ids");
  }
  [[nodiscard]] uint64_t get_id(uint64_t sequence_number) const {
    const uint64_t block = blocks_[(sequence_number >> block_bit_count_) % blocks_.size()].load();
    return (block << block_bit_count_) | (sequence_number & (get_block_size() - 1));
  }
  [[nodiscard]] uint64_t get_block_size() const { return uint64_t{1} << block_bit_count_; }

  int block_bit_count_;
  std::atomic<uint64_t> first_sequence_number_ = 0;
  std::atomic<uint64_t> next_sequence_number_ = 0;
  std::atomic<uint64_t> end_id_ = std::numeric_limits<uint64_t>::max();
  std::atomic<uint64_t> block_count_ = 0;
  std::array<std::atomic<uint64_t>, 2> blocks_{};
};

}  // namespace tessera
