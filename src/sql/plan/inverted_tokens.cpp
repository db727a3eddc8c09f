#include "sql/plan/inverted_tokens.h"

#include <xxhash.h>

#include <algorithm>

#include "sql/functions/search/trigrams.h"
#include "sql/plan/index_key_scope.h"
#include "types/array.h"
#include "types/byte_order.h"
#include "types/key_codec.h"
#include "types/text_search/text_vector.h"

namespace tessera {
namespace {

constexpr size_t kMaxTokenSize = 128;

}  // namespace

OperatorClass get_operator_class(std::string_view name, TypeId type) {
  if (name.ends_with("_trgm_ops")) return OperatorClass::kTrigram;
  if (name == "jsonb_path_ops") return OperatorClass::kJsonbPath;
  if (type == TypeId::kJsonb) return OperatorClass::kJsonb;
  if (type == TypeId::kTsVector) return OperatorClass::kTsVector;
  return is_array_type(type) ? OperatorClass::kArray : OperatorClass::kScalar;
}

uint64_t extend_path_hash(uint64_t path_hash, std::string_view member_name) {
  return XXH3_64bits_withSeed(member_name.data(), member_name.size(), path_hash);
}

std::string TokenEncoder::encode_value(const Value& value) const {
  std::string token = encode_tag(TokenTag::kValue);
  append_key_value(value, token);
  if (token.size() > kMaxTokenSize) token = token.substr(0, kMaxTokenSize);
  return token;
}

std::string TokenEncoder::encode_string_prefix(std::string_view prefix) const {
  std::string token = encode_value(Value::from_string(prefix));
  token.resize(token.size() - kKeyStringTerminatorSize);
  return token;
}

std::string TokenEncoder::encode_trigram(uint32_t trigram) const {
  std::string token = encode_tag(TokenTag::kTrigram);
  append_big_endian(trigram, 3, token);
  return token;
}

std::string TokenEncoder::encode_path(uint64_t path_hash, JsonbView scalar) const {
  // Equal numbers have equal keys, whatever their scales are.
  std::string key;
  append_jsonb_key(scalar, key);
  std::string token = encode_tag(TokenTag::kPath);
  append_big_endian(extend_path_hash(path_hash, key), sizeof(uint64_t), token);
  return token;
}

void TokenEncoder::append_path_tokens(uint64_t path_hash, JsonbView document,
                                      std::vector<std::string>& tokens) const {
  if (!document.is_container()) return tokens.push_back(encode_path(path_hash, document));
  const bool is_object = document.get_type() == JsonType::kObject;
  document.visit_items([&](std::string_view name, JsonbView item) {
    append_path_tokens(is_object ? extend_path_hash(path_hash, name) : path_hash, item, tokens);
  });
}

void TokenEncoder::append_tokens(OperatorClass operator_class, const Value& value,
                                 std::vector<std::string>& tokens) const {
  if (value.is_null()) return;
  const auto append_string = [&](std::string_view text) {
    tokens.push_back(encode_value(Value::from_string(text)));
  };
  switch (operator_class) {
    case OperatorClass::kArray: {
      const ArrayView array(value);
      if (array.get_size() == 0) tokens.push_back(encode_tag(TokenTag::kEmptyArray));
      for (const Value& element : array) append_tokens(OperatorClass::kScalar, element, tokens);
      return;
    }
    case OperatorClass::kJsonb: {
      const JsonbView document(value);
      if (document.get_type() == JsonType::kString) append_string(document.get_string());
      document.visit_items([&](std::string_view name, JsonbView item) {
        if (document.get_type() == JsonType::kObject) return append_string(name);
        if (item.get_type() == JsonType::kString) append_string(item.get_string());
      });
      [[fallthrough]];
    }
    case OperatorClass::kJsonbPath:
      return append_path_tokens(0, JsonbView(value), tokens);
    case OperatorClass::kTrigram:
      for (const Trigram trigram : make_trigram_set(value.get_string()))
        tokens.push_back(encode_trigram(trigram));
      return;
    case OperatorClass::kTsVector: {
      const TextVectorView vector(value);
      for (size_t index = 0; index < vector.get_size(); ++index)
        append_string(vector.get_lexeme(index));
      return;
    }
    case OperatorClass::kScalar:
      tokens.push_back(encode_value(value));
  }
}

void list_row_tokens(const BoundIndex& index, std::span<const Value> row,
                     EvaluationContext& context, std::vector<std::string>& tokens) {
  tokens.clear();
  const IndexKeyScope scope(context.functions);
  if (!evaluate_condition(index.predicate, row, context)) return;
  for (size_t position = 0; position < index.keys.size(); ++position) {
    const Expression& key = *index.keys[position];
    TokenEncoder(position).append_tokens(
        get_operator_class(index.descriptor.keys[position].operator_class, key.type.id),
        evaluate_expression(key, row, context), tokens);
  }
  if (!std::ranges::is_sorted(tokens)) std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
}

}  // namespace tessera
