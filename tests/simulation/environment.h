#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace tessera {

// Returns the number in the environment variable `name`, or `default_value` if it is not set.
inline uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

}  // namespace tessera
