#include "sql/functions/search/trigrams.h"

#include <boost/crc.hpp>

#include <algorithm>
#include <array>
#include <string>

#include "types/character_classes.h"
#include "types/letter_case.h"

namespace tessera {
namespace {

// PostgreSQL's legacy CRC-32 shifts left, but has the table of the variant that shifts right.
Trigram hash_characters(std::string_view bytes) {
  static const std::array<uint32_t, 256> kTable = [] {
    std::array<uint32_t, 256> table{};
    for (size_t byte = 0; byte < table.size(); ++byte) {
      boost::crc_optimal<32, 0x04C11DB7, 0, 0, true, true> checksum;
      checksum.process_byte(byte);
      table[byte] = checksum.checksum();
    }
    return table;
  }();
  uint32_t checksum = UINT32_MAX;
  for (const char byte : bytes)
    checksum = kTable[(checksum >> 24) ^ static_cast<uint8_t>(byte)] ^ (checksum << 8);
  return __builtin_bswap32(~checksum) >> 8;
}

class TrigramWriter {
 public:
  explicit TrigramWriter(std::vector<Trigram>& trigrams) : trigrams_(trigrams) {}

  // Returns true if `code_point` ends a word.
  bool add_character(int32_t code_point) {
    const bool is_in_word = is_letter_or_digit(code_point);
    const bool ends_word = !is_in_word && last_ > ' ';
    if (is_in_word || ends_word) add_trigram(is_in_word ? code_point : ' ');
    previous_ = is_in_word ? last_ : ' ';
    last_ = is_in_word ? code_point : ' ';
    return ends_word;
  }
  void add_wildcard() { previous_ = last_ = kWildcard; }

 private:
  static constexpr int32_t kWildcard = -1;

  void add_trigram(int32_t code_point) {
    if (previous_ == kWildcard) return;
    if ((previous_ | last_ | code_point) < 0x80)
      return trigrams_.push_back(previous_ << 16 | last_ << 8 | code_point);
    std::string bytes;
    for (const int32_t part : {previous_, last_, code_point}) append_code_point(part, bytes);
    trigrams_.push_back(hash_characters(bytes));
  }

  std::vector<Trigram>& trigrams_;
  int32_t previous_ = ' ';
  int32_t last_ = ' ';
};

std::vector<Trigram> sort_distinct_trigrams(std::vector<Trigram> trigrams) {
  std::ranges::sort(trigrams);
  trigrams.erase(std::ranges::unique(trigrams).begin(), trigrams.end());
  return trigrams;
}

}  // namespace

std::vector<Trigram> list_trigrams(std::string_view text, std::vector<size_t>* word_ends) {
  std::vector<Trigram> trigrams;
  trigrams.reserve(text.size() + 1);
  TrigramWriter writer(trigrams);
  const auto add_character = [&](int32_t code_point) {
    if (writer.add_character(code_point) && word_ends != nullptr)
      word_ends->push_back(trigrams.size());
  };
  while (!text.empty()) add_character(consume_lowercase_code_point(text));
  add_character(' ');
  return trigrams;
}

std::vector<Trigram> make_trigram_set(std::string_view text) {
  return sort_distinct_trigrams(list_trigrams(text));
}

std::vector<Trigram> make_pattern_trigram_set(std::string_view pattern) {
  std::vector<Trigram> trigrams;
  TrigramWriter writer(trigrams);
  while (!pattern.empty()) {
    const int32_t code_point = consume_lowercase_code_point(pattern);
    if (code_point == '%' || code_point == '_' || (code_point == '\\' && pattern.empty())) {
      writer.add_wildcard();
    } else {
      writer.add_character(code_point == '\\' ? consume_lowercase_code_point(pattern) : code_point);
    }
  }
  writer.add_character(' ');
  return sort_distinct_trigrams(std::move(trigrams));
}

}  // namespace tessera
