#include "sql/functions/search/vector_builder.h"

#include "sql/functions/search/dictionaries.h"

namespace tessera {

void TextVectorBuilder::add_text(std::string_view text) {
  split_text(text, [&](TextTokenType type, std::string_view token) {
    std::optional<std::string> lexeme = convert_token(configuration_, type, token);
    if (!lexeme) return;
    advance_position();
    if (lexeme->empty()) return;
    entries_.push_back({std::move(*lexeme), {{position_}}});
    ++lexeme_count_;
    if (entries_.size() < merge_size_) return;
    entries_ = TextVectorView(build_vector()).list_entries();
    merge_size_ = entries_.size() + kMaxUnmergedCount;
  });
}

void TextVectorBuilder::add_separate_text(std::string_view text) {
  const size_t old_count = lexeme_count_;
  add_text(text);
  if (lexeme_count_ > old_count) advance_position();
}

Value TextVectorBuilder::build_vector() {
  return make_text_vector(std::move(entries_), kMaxPositionCount - 1);
}

}  // namespace tessera
