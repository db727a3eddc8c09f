#pragma once

#include <cstddef>

namespace tessera {

// Starts loading `size` bytes into the cache. The loads overlap, whereas the misses of later
// accesses would occur one after the other (journal/cpu-per-transaction.md). `address` need not be
// valid.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  if (address == nullptr) return;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_bytes(&object, sizeof(object));
}

}  // namespace tessera
