#include <array>
#include <bit>

#include "sql/functions/registry_builder.h"

// hashtext and hashtextextended, with which applications derive the keys of advisory locks. The
// algorithm is Bob Jenkins's lookup3 with PostgreSQL's initial state.
namespace tessera {
namespace {

using enum TypeId;
using State = std::array<uint32_t, 3>;

constexpr size_t kBlockSize = sizeof(State);

void mix_block(State& state) {
  size_t index = 0;
  for (const int rotation : {4, 6, 8, 16, 19, 4}) {
    uint32_t& word = state[index % 3];
    uint32_t& previous = state[(index + 2) % 3];
    word = (word - previous) ^ std::rotl(previous, rotation);
    previous += state[++index % 3];
  }
}

void add_block(std::array<char, kBlockSize> bytes, State& state) {
  const auto words = std::bit_cast<State>(bytes);
  for (size_t index = 0; index < words.size(); ++index) state[index] += words[index];
}

int64_t hash_text(std::string_view text, int64_t seed) {
  State state;
  state.fill(0x9E3779B9 + 3923095 + static_cast<uint32_t>(text.size()));
  if (seed != 0) {
    state[0] += static_cast<uint32_t>(seed >> 32);
    state[1] += static_cast<uint32_t>(seed);
    mix_block(state);
  }
  std::array<char, kBlockSize> block{};
  for (; text.size() >= kBlockSize; text.remove_prefix(kBlockSize)) {
    text.copy(block.data(), kBlockSize);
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

}  // namespace

void register_hash_functions(RegistryBuilder& builder) {
  builder.add_function("hashtext", {kText}, kInt4, [](std::string_view text) {
    return static_cast<int32_t>(hash_text(text, 0));
  });
  builder.add_function("hashtextextended", {kText, kInt8}, kInt8, kFunction<hash_text>);
}

}  // namespace tessera
