#include "types/text_search/text_query.h"

#include <algorithm>
#include <ranges>

#include "common/sql_error.h"
#include "types/byte_order.h"
#include "types/data_type.h"
#include "types/text_search/text_vector.h"

namespace tessera {
namespace {

using QueryKind = TextQuery::Kind;

constexpr char kLexemeItem = 1;
constexpr char kOperatorItem = 2;
constexpr int kMaxPhraseDistance = 16384;

void check_query_height(int height) {
  if (height <= kMaxTextQueryHeight) return;
  throw SqlError(SqlState::kStatementTooComplex, "tsquery is nested more than {} levels deep",
                 kMaxTextQueryHeight);
}

[[noreturn]] void throw_invalid_binary_query() {
  throw SqlError(SqlState::kInvalidBinaryRepresentation, "incorrect binary data format");
}

// The positions that the removed words took at each end of a query. Both are its width if nothing
// is left of it.
struct Margins {
  int left = 0;
  int right = 0;
};

Margins remove_empty_operands(TextQuery& query) {
  if (query.operands.empty()) return {};
  const Margins left = remove_empty_operands(query.operands[0]);
  const bool has_left = query.operands[0].kind != QueryKind::kEmpty;
  if (query.kind == QueryKind::kNot) {
    if (!has_left) query = {};
    return left;
  }
  const Margins right = remove_empty_operands(query.operands[1]);
  const bool has_right = query.operands[1].kind != QueryKind::kEmpty;
  const bool is_phrase = query.kind == QueryKind::kPhrase;
  const int gap = left.right + query.distance + right.left;
  if (has_left && has_right) {
    if (!is_phrase) return {};
    query.distance = gap;
    return {left.left, right.right};
  }
  query = TextQuery(std::move(query.operands[has_left ? 0 : 1]));
  if (is_phrase) return {has_left ? left.left : gap, has_right ? right.right : gap};
  if (has_left || has_right) return has_left ? left : right;
  return left.left == right.left ? left : Margins{};
}

void decode_node(std::string_view& bytes, int depth, TextQuery& node) {
  check_query_height(depth);
  const uint32_t item_type = consume_binary_integer(bytes, 1);
  const uint32_t code = consume_binary_integer(bytes, 1);
  if (item_type == kLexemeItem && code < 16) {
    node.kind = QueryKind::kLexeme;
    node.weights = code;
    node.is_prefix = consume_binary_integer(bytes, 1) != 0;
    node.lexeme = consume_binary_lexeme(bytes);
    return;
  }
  if (item_type != kOperatorItem || code == 0 || code > static_cast<uint32_t>(QueryKind::kPhrase))
    throw_invalid_binary_query();
  node.kind = static_cast<QueryKind>(code);
  if (node.kind == QueryKind::kPhrase)
    node.distance = static_cast<int>(consume_binary_integer(bytes, 2));
  node.operands.resize(node.kind == QueryKind::kNot ? 1 : 2);
  for (size_t index = node.operands.size(); index-- > 0;) {
    decode_node(bytes, depth + 1, node.operands[index]);
    node.height = std::max(node.height, node.operands[index].height + 1);
  }
}

int get_precedence(QueryKind kind) {
  return kind == QueryKind::kOr       ? 1
         : kind == QueryKind::kAnd    ? 2
         : kind == QueryKind::kPhrase ? 3
                                      : 4;
}

void append_lexeme_node(const TextQuery& node, std::string& output) {
  append_quoted_lexeme(node.lexeme, output);
  if (node.is_prefix || node.weights != 0) output += node.is_prefix ? ":*" : ":";
  for (size_t weight = kWeightLetters.size(); weight-- > 0;) {
    if ((node.weights >> weight & 1) != 0) output += kWeightLetters[weight];
  }
}

void append_query_node(const TextQuery& node, int min_precedence, std::string& output) {
  if (node.kind == QueryKind::kLexeme) return append_lexeme_node(node, output);
  const int precedence = get_precedence(node.kind);
  const bool is_phrase = node.kind == QueryKind::kPhrase;
  if (precedence < min_precedence) output += "( ";
  if (node.kind == QueryKind::kNot) {
    output += '!';
  } else {
    append_query_node(node.operands[0], precedence, output);
    if (is_phrase && node.distance != 1) {
      output.append(" <").append(std::to_string(node.distance)).append("> ");
    } else {
      output += is_phrase ? " <-> " : node.kind == QueryKind::kAnd ? " & " : " | ";
    }
  }
  append_query_node(node.operands.back(), precedence + is_phrase, output);
  if (precedence < min_precedence) output += " )";
}

}  // namespace

void TextQuery::visit_nodes(absl::FunctionRef<void(const TextQuery&)> visit) const {
  if (kind != Kind::kEmpty) visit(*this);
  for (size_t index = operands.size(); index-- > 0;) operands[index].visit_nodes(visit);
}

TextQuery negate_text_query(TextQuery operand) {
  TextQuery query{.kind = QueryKind::kNot, .height = operand.height + 1};
  check_query_height(query.height);
  query.operands.push_back(std::move(operand));
  return query;
}

TextQuery combine_text_queries(QueryKind kind, TextQuery left, TextQuery right, int distance) {
  TextQuery query{.kind = kind,
                  .distance = kind == QueryKind::kPhrase ? distance : 0,
                  .height = std::max(left.height, right.height) + 1};
  check_query_height(query.height);
  query.operands.reserve(2);
  query.operands.push_back(std::move(left));
  query.operands.push_back(std::move(right));
  return query;
}

int check_phrase_distance(int64_t distance) {
  if (distance >= 0 && distance <= kMaxPhraseDistance) return static_cast<int>(distance);
  throw SqlError(
      SqlState::kInvalidParameterValue,
      "distance in phrase operator must be an integer value between zero and {} inclusive",
      kMaxPhraseDistance);
}

TextQuery remove_stop_words(TextQuery query) {
  remove_empty_operands(query);
  return query;
}

Value encode_text_query(const TextQuery& query) {
  std::string items;
  size_t item_count = 0;
  query.visit_nodes([&](const TextQuery& node) {
    ++item_count;
    if (node.kind == QueryKind::kLexeme) {
      check_lexeme_size(node.lexeme);
      items += {kLexemeItem, static_cast<char>(node.weights), static_cast<char>(node.is_prefix)};
      items.append(node.lexeme).push_back('\0');
      return check_value_size(items.size());
    }
    items += {kOperatorItem, static_cast<char>(node.kind)};
    if (node.kind == QueryKind::kPhrase)
      append_big_endian(check_phrase_distance(node.distance), 2, items);
  });
  std::string header;
  append_big_endian(item_count, 4, header);
  return Value::from_parts(ValueKind::kString, header, items);
}

TextQuery decode_text_query(const Value& query) {
  std::string_view bytes = query.get_string();
  TextQuery root;
  if (consume_binary_integer(bytes, 4) != 0) decode_node(bytes, 1, root);
  if (!bytes.empty()) throw_invalid_binary_query();
  return root;
}

std::string format_text_query(const TextQuery& query) {
  std::string text;
  if (query.kind != QueryKind::kEmpty) append_query_node(query, 0, text);
  return text;
}

}  // namespace tessera
