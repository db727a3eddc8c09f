#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/key_range.h"
#include "sql/plan/evaluator.h"
#include "sql/plan/index_nodes.h"
#include "types/jsonb.h"

// An inverted (GIN) index maps tokens to the keys of the rows of a shard that have them. It can
// also name rows that lack the token or no longer exist, so every scan evaluates its filter.
//
// A token is the position of an index key, a TokenTag and some bytes. No token is a prefix of
// another. The formats are stored.
namespace tessera {

enum class OperatorClass : uint8_t {
  kArray,
  kJsonb,
  kJsonbPath,
  kTrigram,
  kTsVector,
  // The classes of btree_gin and btree_gist.
  kScalar,
};

enum class TokenTag : char {
  // A scalar, an element of an array, a lexeme, or what the jsonb operator ? finds.
  kValue = 'V',
  kEmptyArray = 'E',
  // A hash of a JSON scalar and of the member names that lead to it.
  kPath = 'P',
  kTrigram = 'T',
};

// `name` is empty for the default class of `type`.
OperatorClass get_operator_class(std::string_view name, TypeId type);

class TokenEncoder {
 public:
  explicit TokenEncoder(size_t key_position) : key_position_(static_cast<char>(key_position)) {}

  [[nodiscard]] std::string encode_tag(TokenTag tag) const {
    return {key_position_, static_cast<char>(tag)};
  }
  // A long value is truncated. No greater value has a smaller token.
  [[nodiscard]] std::string encode_value(const Value& value) const;
  // Returns the common prefix of the tokens of the strings that start with `prefix`.
  [[nodiscard]] std::string encode_string_prefix(std::string_view prefix) const;
  [[nodiscard]] std::string encode_trigram(uint32_t trigram) const;
  // `path_hash` is 0 or a result of extend_path_hash.
  [[nodiscard]] std::string encode_path(uint64_t path_hash, JsonbView scalar) const;
  // Appends the tokens of `value`, which can repeat. NULL has none.
  void append_tokens(OperatorClass operator_class, const Value& value,
                     std::vector<std::string>& tokens) const;

 private:
  void append_path_tokens(uint64_t path_hash, JsonbView document,
                          std::vector<std::string>& tokens) const;

  char key_position_;
};

uint64_t extend_path_hash(uint64_t path_hash, std::string_view member_name);

// Replaces `tokens` with the distinct tokens of `row`, ascending.
void list_row_tokens(const BoundIndex& index, std::span<const Value> row,
                     EvaluationContext& context, std::vector<std::string>& tokens);

}  // namespace tessera
