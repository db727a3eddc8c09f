#include "types/text_search/text_vector.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "types/byte_order.h"
#include "types/text_scanning.h"
#include "types/text_search/lexeme_syntax.h"

// The stored format, with big-endian integers:
//
//   4 bytes  the size that PostgreSQL's format has, which it compares first
//   4 bytes  the number of lexemes
//   for each lexeme: 1 byte that is 0 if it has positions, the lexeme, a zero byte, and if it has
//            positions, the 2-byte complements of their count and of each number * 4 + weight
//   for each lexeme: 4 bytes, the offset of its first byte
namespace tessera {
namespace {

constexpr size_t kVectorHeaderSize = 8;
constexpr size_t kMaxVectorDataSize = (size_t{1} << 20) - 1;

void normalize_positions(LexemePositions& positions, size_t max_count) {
  std::ranges::sort(positions, {}, [](LexemePosition position) {
    return std::pair(position.number, -position.weight);
  });
  positions.erase(std::ranges::unique(positions, {}, &LexemePosition::number).begin(),
                  positions.end());
  if (positions.size() > max_count) positions.resize(max_count);
}

LexemePosition consume_position(std::string_view& input, std::string_view text) {
  const std::string_view digits = consume_digits(input);
  const int64_t number = digits.empty() ? 0 : parse_digits(digits).value_or(kMaxLexemePosition);
  LexemePosition position{static_cast<uint16_t>(std::min<int64_t>(number, kMaxLexemePosition))};
  bool is_valid = number > 0;
  for (; !input.empty() && input[0] != ',' && !starts_with_white_space(input);
       input.remove_prefix(1)) {
    if (starts_with_digit(input)) continue;
    const size_t weight =
        kWeightLetters.find(input[0] == '*' ? 'A' : absl::ascii_toupper(input[0]));
    is_valid &= weight != std::string_view::npos && position.weight == 0;
    position.weight = weight;
  }
  if (!is_valid) throw_search_syntax_error(LexemeSyntax::kVector, text);
  return position;
}

}  // namespace

TextVectorView::TextVectorView(const Value& vector) : bytes_(vector.get_string()) {
  const size_t size = bytes_.size() < kVectorHeaderSize
                          ? SIZE_MAX
                          : read_big_endian(bytes_.substr(4, 4)) * sizeof(uint32_t);
  if (size > bytes_.size())
    throw SqlError(SqlState::kDataCorrupted, "tsvector of {} bytes is malformed", bytes_.size());
  offsets_ = bytes_.substr(bytes_.size() - size);
}

std::string_view TextVectorView::get_lexeme(size_t index) const {
  const std::string_view tail =
      bytes_.substr(read_big_endian(offsets_.substr(index * sizeof(uint32_t), sizeof(uint32_t))));
  return tail.substr(0, tail.find('\0'));
}

LexemePositions TextVectorView::get_positions(size_t index) const {
  const std::string_view lexeme = get_lexeme(index);
  if (lexeme.data()[-1] != 0) return {};
  std::string_view input = bytes_.substr(lexeme.end() - bytes_.begin() + 1);
  const auto consume_number = [&] {
    return static_cast<uint16_t>(~consume_binary_integer(input, 2));
  };
  LexemePositions positions(consume_number());
  for (LexemePosition& position : positions) {
    const uint16_t bits = consume_number();
    position = {static_cast<uint16_t>(bits >> 2), static_cast<uint8_t>(bits & 3)};
  }
  return positions;
}

std::pair<size_t, size_t> TextVectorView::find_lexemes(std::string_view lexeme,
                                                       bool is_prefix) const {
  size_t first = 0;
  for (size_t end = get_size(); first < end;) {
    const size_t middle = (first + end) / 2;
    if (get_lexeme(middle) < lexeme) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  size_t end = first;
  while (end < get_size() &&
         (is_prefix ? get_lexeme(end).starts_with(lexeme) : get_lexeme(end) == lexeme))
    ++end;
  return {first, end};
}

std::vector<TextVectorEntry> TextVectorView::list_entries() const {
  std::vector<TextVectorEntry> entries;
  entries.reserve(get_size());
  for (size_t index = 0; index < get_size(); ++index)
    entries.push_back({std::string(get_lexeme(index)), get_positions(index)});
  return entries;
}

Value make_text_vector(std::vector<TextVectorEntry> entries, size_t max_position_count) {
  std::vector<const TextVectorEntry*> order;
  order.reserve(entries.size());
  for (const TextVectorEntry& entry : entries) order.push_back(&entry);
  std::ranges::sort(order, {}, [](const auto* entry) { return std::string_view(entry->lexeme); });
  std::string bytes;
  std::string offsets;
  size_t data_size = 0;
  for (auto next = order.begin(); next != order.end();) {
    const std::string& lexeme = (*next)->lexeme;
    check_lexeme_size(lexeme);
    LexemePositions positions;
    for (; next != order.end() && (*next)->lexeme == lexeme; ++next)
      positions.insert(positions.end(), (*next)->positions.begin(), (*next)->positions.end());
    if (positions.size() > 1) normalize_positions(positions, max_position_count);
    bytes += static_cast<char>(positions.empty());
    append_big_endian(kVectorHeaderSize + bytes.size(), sizeof(uint32_t), offsets);
    bytes.append(lexeme).push_back('\0');
    data_size += lexeme.size();
    if (positions.empty()) continue;
    data_size += data_size % 2 + 2 * (1 + positions.size());
    append_big_endian(~positions.size(), 2, bytes);
    for (const auto [number, weight] : positions)
      append_big_endian(~(number << 2 | weight), 2, bytes);
  }
  if (data_size > kMaxVectorDataSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "string is too long for tsvector ({} bytes, max {} bytes)", data_size,
                   kMaxVectorDataSize);
  }
  std::string header;
  append_big_endian(offsets.size() + data_size, sizeof(uint32_t), header);
  append_big_endian(offsets.size() / sizeof(uint32_t), sizeof(uint32_t), header);
  return Value::from_parts(ValueKind::kString, header, bytes += offsets);
}

Value parse_text_vector(std::string_view text) {
  std::vector<TextVectorEntry> entries;
  std::string_view input = text;
  for (skip_white_space(input); !input.empty(); skip_white_space(input)) {
    entries.push_back({consume_lexeme(input, LexemeSyntax::kVector, text)});
    for (char separator = ':'; consume_character(input, separator); separator = ',')
      entries.back().positions.push_back(consume_position(input, text));
  }
  return make_text_vector(std::move(entries));
}

Value parse_text_vector_binary(std::string_view bytes) {
  std::vector<TextVectorEntry> entries;
  bool is_valid = true;
  for (uint32_t count = consume_binary_integer(bytes, 4); count > 0; --count) {
    entries.push_back({std::string(consume_binary_lexeme(bytes))});
    is_valid &= !entries.back().lexeme.empty();
    for (uint32_t remaining = consume_binary_integer(bytes, 2); remaining > 0; --remaining) {
      const uint32_t bits = consume_binary_integer(bytes, 2);
      is_valid &= (bits & kMaxLexemePosition) != 0;
      entries.back().positions.push_back(
          {static_cast<uint16_t>(bits & kMaxLexemePosition), static_cast<uint8_t>(bits >> 14)});
    }
  }
  if (!is_valid || !bytes.empty())
    throw SqlError(SqlState::kInvalidBinaryRepresentation, "incorrect binary data format");
  return make_text_vector(std::move(entries));
}

void append_text_vector(const Value& vector, std::string& output) {
  const TextVectorView view(vector);
  for (size_t index = 0; index < view.get_size(); ++index) {
    if (index > 0) output += ' ';
    append_quoted_lexeme(view.get_lexeme(index), output);
    for (char separator = ':'; const auto [number, weight] : view.get_positions(index)) {
      output.append(1, std::exchange(separator, ',')).append(fmt::format_int(number).c_str());
      if (weight != 0) output += kWeightLetters[weight];
    }
  }
}

void append_text_vector_binary(const Value& vector, std::string& output) {
  const TextVectorView view(vector);
  append_big_endian(view.get_size(), 4, output);
  for (const auto& [lexeme, positions] : view.list_entries()) {
    output.append(lexeme).push_back('\0');
    append_big_endian(positions.size(), 2, output);
    for (const auto [number, weight] : positions)
      append_big_endian(weight << 14 | number, 2, output);
  }
}

}  // namespace tessera
