#include "types/postgres_hash.h"

#include <array>
#include <bit>

namespace tessera {
namespace {

using HashState = std::array<uint32_t, 3>;

constexpr size_t kHashBlockSize = sizeof(HashState);

void mix_block(HashState& state) {
  size_t index = 0;
  for (const int rotation : {4, 6, 8, 16, 19, 4}) {
    uint32_t& word = state[index % 3];
    uint32_t& previous = state[(index + 2) % 3];
    word = (word - previous) ^ std::rotl(previous, rotation);
    previous += state[++index % 3];
  }
}

void add_block(std::array<char, kHashBlockSize> bytes, HashState& state) {
  const auto words = std::bit_cast<HashState>(bytes);
  for (size_t index = 0; index < words.size(); ++index) state[index] += words[index];
}

}  // namespace

int64_t compute_postgres_hash(std::string_view text, int64_t seed) {
  HashState state;
  state.fill(0x9E3779B9 + 3923095 + static_cast<uint32_t>(text.size()));
  if (seed != 0) {
    state[0] += static_cast<uint32_t>(seed >> 32);
    state[1] += static_cast<uint32_t>(seed);
    mix_block(state);
  }
  std::array<char, kHashBlockSize> block{};
  for (; text.size() >= kHashBlockSize; text.remove_prefix(kHashBlockSize)) {
    text.copy(block.data(), kHashBlockSize);
    add_block(block, state);
    mix_block(state);
  }
  // The last block leaves the lowest byte of its third word empty.
  block = {};
  for (size_t index = 0; index < text.size(); ++index) block[index + (index >= 8)] = text[index];
  add_block(block, state);
  size_t index = 2;
  for (const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t previous = state[(index + 2) % 3];
    uint32_t& word = state[index++ % 3];
    word = (word ^ previous) - std::rotl(previous, rotation);
  }
  return static_cast<int64_t>(uint64_t{state[1]} << 32 | state[2]);
}

}  // namespace tessera
