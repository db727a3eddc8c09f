#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "types/value.h"

// Values of the type tsvector: strings whose byte order is PostgreSQL's order of the type.
namespace tessera {

inline constexpr int kMaxLexemePosition = 16383;
inline constexpr size_t kMaxPositionCount = 256;
// Indexed by weight.
inline constexpr std::string_view kWeightLetters = "DCBA";

struct LexemePosition {
  uint16_t number = 0;
  uint8_t weight = 0;
};
using LexemePositions = absl::InlinedVector<LexemePosition, 4>;

struct TextVectorEntry {
  std::string lexeme;
  LexemePositions positions{};
};

// Reads a value, which must outlive the view. The lexemes are ascending and distinct, and so are
// the positions of each.
class TextVectorView {
 public:
  // Throws XX001 if the header is malformed.
  explicit TextVectorView(const Value& vector);

  [[nodiscard]] size_t get_size() const { return offsets_.size() / sizeof(uint32_t); }
  [[nodiscard]] std::string_view get_lexeme(size_t index) const;
  [[nodiscard]] LexemePositions get_positions(size_t index) const;
  // Returns the first and the end index of the lexemes that equal `lexeme`, or start with it.
  [[nodiscard]] std::pair<size_t, size_t> find_lexemes(std::string_view lexeme,
                                                       bool is_prefix) const;
  [[nodiscard]] std::vector<TextVectorEntry> list_entries() const;

 private:
  std::string_view bytes_;
  std::string_view offsets_;
};

// Merges equal lexemes and positions, and keeps the first `max_position_count` positions of each
// lexeme. Throws 54000 beyond PostgreSQL's size limit.
Value make_text_vector(std::vector<TextVectorEntry> entries,
                       size_t max_position_count = kMaxPositionCount);

Value parse_text_vector(std::string_view text);
Value parse_text_vector_binary(std::string_view bytes);
void append_text_vector(const Value& vector, std::string& output);
void append_text_vector_binary(const Value& vector, std::string& output);

}  // namespace tessera
