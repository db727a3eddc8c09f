#pragma once

#include <jemalloc/jemalloc.h>

#include <cstddef>

// Sanitizer builds do not link jemalloc.
#pragma weak mallctl

namespace tessera {

// Requires that `mallctl` is not null.
template <typename Result>
Result read_allocator_value(const char* name) {
  Result value{};
  size_t size = sizeof(value);
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

}  // namespace tessera
