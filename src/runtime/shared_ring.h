#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>

namespace tessera {

// A FIFO of bytes between one writer and one reader in different processes. Zeroed memory is an
// empty ring. No value of the positions causes an access outside it. Private to src/runtime.
//
// A side that is about to sleep sets its flag and then tests the ring again. The other side changes
// its position and then tests that flag. All four are sequentially consistent, so at least one side
// sees the other's change.
struct SharedRing {
  static constexpr size_t kCapacity = size_t{256} << 10;
  static constexpr size_t kCacheLineSize = 64;

  // These two return the number of copied bytes.
  size_t write_bytes(std::string_view source) {
    const uint64_t position = write_position.load(std::memory_order_relaxed);
    // The reader's cache line is loaded only if the ring seems to be full.
    if (position - known_read_position + source.size() > kCapacity) {
      known_read_position = read_position;
    }
    source = source.substr(0, kCapacity - std::min(position - known_read_position, kCapacity));
    const size_t offset = position % kCapacity;
    source.substr(source.copy(&data[offset], kCapacity - offset)).copy(data.data(), kCapacity);
    write_position = position + source.size();
    return source.size();
  }
  size_t read_bytes(std::span<char> target) {
    const uint64_t position = read_position.load(std::memory_order_relaxed);
    const size_t size = std::min({write_position - position, target.size(), kCapacity});
    if (size == 0) return 0;
    const size_t offset = position % kCapacity;
    const size_t first_size = std::min(size, kCapacity - offset);
    std::copy_n(data.data(), size - first_size,
                std::copy_n(&data[offset], first_size, target.data()));
    read_position = position + size;
    return size;
  }
  [[nodiscard]] bool is_empty() const { return write_position == read_position; }
  [[nodiscard]] bool is_full() const { return write_position - read_position >= kCapacity; }

  // Positions count all bytes that have passed.
  alignas(kCacheLineSize) std::atomic<uint64_t> write_position;
  std::atomic<bool> reader_needs_signal;
  alignas(kCacheLineSize) uint64_t known_read_position;
  alignas(kCacheLineSize) std::atomic<uint64_t> read_position;
  std::atomic<bool> writer_needs_signal;
  alignas(kCacheLineSize) std::array<char, kCapacity> data;
};

static_assert(std::atomic<uint64_t>::is_always_lock_free);

}  // namespace tessera
