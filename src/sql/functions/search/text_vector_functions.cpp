// The functions that edit and list values of the type tsvector.

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/search/text_search_functions.h"
#include "types/array.h"
#include "types/text_search/text_vector.h"

namespace tessera {
namespace {

using enum TypeId;
using Entries = std::vector<TextVectorEntry>;

uint8_t parse_weight(std::string_view letter, SqlState sqlstate) {
  const size_t weight = kWeightLetters.find(letter.empty() ? ' ' : absl::ascii_toupper(letter[0]));
  if (weight == std::string_view::npos)
    throw SqlError(sqlstate, R"(unrecognized weight: "{}")", letter);
  return weight;
}

// Omits NULL.
absl::flat_hash_set<std::string> make_lexeme_set(const Value& lexemes) {
  absl::flat_hash_set<std::string> set;
  for (const Value& lexeme : ArrayView(lexemes)) {
    if (!lexeme.is_null()) set.emplace(lexeme.get_string());
  }
  return set;
}

// `selection` is empty, or has the array of the lexemes to change.
Value set_weight(const Value& vector, std::string_view letter, std::span<const Value> selection) {
  const uint8_t weight = parse_weight(letter, SqlState::kInternalError);
  absl::flat_hash_set<std::string> lexemes;
  if (!selection.empty()) lexemes = make_lexeme_set(selection[0]);
  Entries entries = TextVectorView(vector).list_entries();
  for (TextVectorEntry& entry : entries) {
    if (!selection.empty() && !lexemes.contains(entry.lexeme)) continue;
    for (LexemePosition& position : entry.positions) position.weight = weight;
  }
  return make_text_vector(std::move(entries));
}

Value strip_positions(const Value& vector) {
  Entries entries = TextVectorView(vector).list_entries();
  for (TextVectorEntry& entry : entries) entry.positions.clear();
  return make_text_vector(std::move(entries));
}

Value concatenate_vectors(const Value& left, const Value& right) {
  Entries entries = TextVectorView(left).list_entries();
  int offset = 0;
  for (const TextVectorEntry& entry : entries) {
    if (!entry.positions.empty()) offset = std::max<int>(offset, entry.positions.back().number);
  }
  const TextVectorView left_view(left);
  for (TextVectorEntry& entry : TextVectorView(right).list_entries()) {
    // The last possible position keeps the weight of its first occurrence.
    const auto [index, end] = left_view.find_lexemes(entry.lexeme, /*is_prefix=*/false);
    LexemePositions& positions =
        (index < end ? entries[index] : entries.emplace_back(std::move(entry.lexeme))).positions;
    for (const auto [number, weight] : entry.positions) {
      if (!positions.empty() && positions.back().number == kMaxLexemePosition) break;
      positions.push_back(
          {static_cast<uint16_t>(std::min(number + offset, kMaxLexemePosition)), weight});
    }
  }
  return make_text_vector(std::move(entries));
}

Value delete_lexemes(const Value& vector, const Value& array) {
  const auto lexemes = make_lexeme_set(array);
  Entries entries = TextVectorView(vector).list_entries();
  std::erase_if(entries,
                [&](const TextVectorEntry& entry) { return lexemes.contains(entry.lexeme); });
  return make_text_vector(std::move(entries));
}

Value filter_by_weights(const Value& vector, const Value& letters) {
  bool is_kept[kWeightLetters.size()] = {};
  for (const Value& letter : ArrayView(letters)) {
    if (letter.is_null())
      throw SqlError(SqlState::kNullValueNotAllowed, "weight array may not contain nulls");
    is_kept[parse_weight(letter.get_string(), SqlState::kInvalidParameterValue)] = true;
  }
  Entries entries;
  for (TextVectorEntry& entry : TextVectorView(vector).list_entries()) {
    LexemePositions positions;
    std::ranges::copy_if(entry.positions, std::back_inserter(positions),
                         [&](LexemePosition position) { return is_kept[position.weight]; });
    if (!positions.empty()) entries.push_back({std::move(entry.lexeme), std::move(positions)});
  }
  return make_text_vector(std::move(entries));
}

Value convert_array_to_vector(const Value& lexemes) {
  Entries entries;
  for (const Value& lexeme : ArrayView(lexemes)) {
    if (lexeme.is_null())
      throw SqlError(SqlState::kNullValueNotAllowed, "lexeme array may not contain nulls");
    if (lexeme.get_string().empty()) {
      throw SqlError(SqlState::kZeroLengthCharacterString,
                     "lexeme array may not contain empty strings");
    }
    entries.push_back({std::string(lexeme.get_string())});
  }
  return make_text_vector(std::move(entries));
}

Value convert_vector_to_array(const Value& vector) {
  ArrayBuilder array;
  for (const TextVectorEntry& entry : TextVectorView(vector).list_entries())
    array.append_element(Value::from_string(entry.lexeme));
  return array.build_array();
}

Value list_vector_records(const Value& vector) {
  ArrayBuilder records;
  for (const auto& [lexeme, positions] : TextVectorView(vector).list_entries()) {
    ArrayBuilder numbers;
    ArrayBuilder weights;
    for (const auto [number, weight] : positions) {
      numbers.append_element(Value::from_integer(number));
      weights.append_element(Value::from_string(kWeightLetters.substr(weight, 1)));
    }
    records.append_element(make_array(Row{Value::from_string(lexeme),
                                          positions.empty() ? Value() : numbers.build_array(),
                                          positions.empty() ? Value() : weights.build_array()}));
  }
  return records.build_array();
}

}  // namespace

void register_text_vector_functions(RegistryBuilder& builder) {
  builder.add_function("setweight", {kTsVector, kChar}, kTsVector, kFunction<set_weight>);
  builder.add_function("setweight", {kTsVector, kChar, kTextArray}, kTsVector,
                       kFunction<set_weight>);
  builder.add_function("strip", {kTsVector}, kTsVector, kFunction<strip_positions>);
  builder.add_function("length", {kTsVector}, kInt4,
                       [](const Value& vector) { return TextVectorView(vector).get_size(); });
  builder.add_function("tsvector_concat", {kTsVector, kTsVector}, kTsVector,
                       kFunction<concatenate_vectors>);
  builder.add_alias("||", "tsvector_concat");
  builder.add_function("ts_delete", {kTsVector, kTextArray}, kTsVector, kFunction<delete_lexemes>);
  builder.add_function("ts_delete", {kTsVector, kText}, kTsVector,
                       [](const Value& vector, const Value& lexeme) {
                         return delete_lexemes(vector, make_array({&lexeme, 1}));
                       });
  builder.add_function("ts_filter", {kTsVector, kCharArray}, kTsVector,
                       kFunction<filter_by_weights>);
  builder.add_function("array_to_tsvector", {kTextArray}, kTsVector,
                       kFunction<convert_array_to_vector>);
  builder.add_function("tsvector_to_array", {kTsVector}, kTextArray,
                       kFunction<convert_vector_to_array>);
  builder.add_set_function("unnest", {kTsVector}, kRecord, kFunction<list_vector_records>)
      .result_fields = {{"lexeme", kText}, {"positions", kInt2Array}, {"weights", kTextArray}};
}

}  // namespace tessera
