#pragma once

#include <string_view>
#include <vector>

#include "types/text_search/languages.h"
#include "types/text_search/text_vector.h"

namespace tessera {

// Converts consecutive texts to a tsvector.
class TextVectorBuilder {
 public:
  explicit TextVectorBuilder(const Language& configuration) : configuration_(configuration) {}

  void add_text(std::string_view text);
  // The same, but no phrase spans this text and the next.
  void add_separate_text(std::string_view text);
  Value build_vector();

 private:
  static constexpr size_t kMaxUnmergedCount = size_t{1} << 17;

  void advance_position() { position_ += position_ < kMaxLexemePosition; }

  const Language& configuration_;
  std::vector<TextVectorEntry> entries_;
  // Merging the entries at this size bounds the memory for a long document.
  size_t merge_size_ = kMaxUnmergedCount;
  size_t lexeme_count_ = 0;
  uint16_t position_ = 0;
};

}  // namespace tessera
