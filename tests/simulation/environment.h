#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace tessera {

// Returns the number in the environment variable `name`, or `default_value` if it is not set.
inline uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? default_value : std::stoull(text);
}

// Returns TESSERA_SEED_COUNT seeds, or `default_count`, from TESSERA_FIRST_SEED or from 1.
// TESSERA_SEED_PART_COUNT processes divide them, each with its own TESSERA_SEED_PART_INDEX.
inline std::vector<uint64_t> list_seeds(uint64_t default_count) {
  std::vector<uint64_t> seeds(read_variable("TESSERA_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_variable("TESSERA_FIRST_SEED", 1));
  std::erase_if(seeds, [](uint64_t seed) {
    return seed % read_variable("TESSERA_SEED_PART_COUNT", 1) !=
           read_variable("TESSERA_SEED_PART_INDEX", 0);
  });
  return seeds;
}

}  // namespace tessera
