#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

// The trigrams of the extension pg_trgm. Each lowercase word has two spaces before it and one
// after.
namespace tessera {

// Three ASCII characters, the first in bits 16 to 23, or else a hash of the characters.
using Trigram = uint32_t;

// Returns the trigrams of `text` in order, with repetitions. Unless `word_ends` is null, appends
// the number of trigrams up to the end of each word to it.
std::vector<Trigram> list_trigrams(std::string_view text, std::vector<size_t>* word_ends = nullptr);
// The distinct trigrams of `text`, ascending.
std::vector<Trigram> make_trigram_set(std::string_view text);
// Returns trigrams that every match of a LIKE or ILIKE pattern has.
std::vector<Trigram> make_pattern_trigram_set(std::string_view pattern);

}  // namespace tessera
