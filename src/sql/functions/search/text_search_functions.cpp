// The functions that combine queries, and match and rank vectors.

#include "sql/functions/search/text_search_functions.h"

#include <algorithm>
#include <set>

#include "common/sql_error.h"
#include "sql/functions/search/query_matching.h"
#include "sql/functions/search/ranking.h"
#include "sql/functions/search/search_cache.h"
#include "types/array.h"

namespace tessera {
namespace {

using enum TypeId;

// `distance` is empty or has the distance of a phrase.
template <TextQuery::Kind kKind>
Value combine_query_values(const Value& left, const Value& right, std::span<const Value> distance) {
  const int checked_distance =
      check_phrase_distance(distance.empty() ? 1 : distance[0].get_integer());
  TextQuery left_query = decode_text_query(left);
  TextQuery right_query = decode_text_query(right);
  if (left_query.kind == TextQuery::Kind::kEmpty) return right;
  if (right_query.kind == TextQuery::Kind::kEmpty) return left;
  return encode_text_query(
      combine_text_queries(kKind, std::move(left_query), std::move(right_query), checked_distance));
}

// As in PostgreSQL, this ignores the weights and prefix markers.
bool are_queries_equal(const TextQuery& left, const TextQuery& right) {
  return left.kind == right.kind && left.lexeme == right.lexeme &&
         left.distance == right.distance &&
         std::ranges::equal(left.operands, right.operands, are_queries_equal);
}

template <bool kIsEqual>
bool test_query_equality(const Value& left, const Value& right) {
  return are_queries_equal(decode_text_query(left), decode_text_query(right)) == kIsEqual;
}

bool contains_query_lexemes(const Value& query, const Value& part) {
  const auto list_lexemes = [](const Value& value) {
    std::set<std::string> lexemes;
    decode_text_query(value).visit_nodes([&](const TextQuery& node) {
      if (node.kind == TextQuery::Kind::kLexeme) lexemes.insert(node.lexeme);
    });
    return lexemes;
  };
  return std::ranges::includes(list_lexemes(query), list_lexemes(part));
}

// Leaves the part that an index can search for, which can be empty.
void remove_negations(TextQuery& query) {
  using enum TextQuery::Kind;
  if (query.kind == kNot) query = {};
  for (TextQuery& operand : query.operands) remove_negations(operand);
  const auto empty_operand = std::ranges::find(query.operands, kEmpty, &TextQuery::kind);
  if (empty_operand == query.operands.end()) return;
  const size_t other_index = empty_operand == query.operands.begin() ? 1 : 0;
  query = query.kind == kOr ? TextQuery() : TextQuery(std::move(query.operands[other_index]));
}

std::string format_searchable_part(const Value& value) {
  TextQuery query = decode_text_query(value);
  if (query.kind == TextQuery::Kind::kEmpty) return "";
  remove_negations(query);
  return query.kind == TextQuery::Kind::kEmpty ? "T" : format_text_query(query);
}

void add_query_functions(RegistryBuilder& builder) {
  using enum TextQuery::Kind;
  const std::vector<TypeId> queries = {kTsQuery, kTsQuery};
  builder.add_function("tsquery_and", queries, kTsQuery, kFunction<combine_query_values<kAnd>>);
  builder.add_alias("&&", "tsquery_and");
  builder.add_function("tsquery_or", queries, kTsQuery, kFunction<combine_query_values<kOr>>);
  builder.add_alias("||", "tsquery_or");
  builder.add_function("tsquery_phrase", queries, kTsQuery,
                       kFunction<combine_query_values<kPhrase>>);
  builder.add_alias("<->", "tsquery_phrase");
  builder.add_function("tsquery_phrase", {kTsQuery, kTsQuery, kInt4}, kTsQuery,
                       kFunction<combine_query_values<kPhrase>>);
  builder.add_function("tsquery_not", {kTsQuery}, kTsQuery, [](const Value& query) {
    return encode_text_query(remove_stop_words(negate_text_query(decode_text_query(query))));
  });
  builder.add_alias("!!", "tsquery_not");
  builder.add_function("=", queries, kBool, kFunction<test_query_equality<true>>);
  builder.add_function("<>", queries, kBool, kFunction<test_query_equality<false>>);
  builder.add_function("@>", queries, kBool, kFunction<contains_query_lexemes>);
  builder.add_function("<@", queries, kBool, [](const Value& part, const Value& query) {
    return contains_query_lexemes(query, part);
  });
  builder.add_function("numnode", {kTsQuery}, kInt4, [](const Value& query) {
    int node_count = 0;
    decode_text_query(query).visit_nodes([&](const TextQuery& /*node*/) { ++node_count; });
    return node_count;
  });
  builder.add_function("querytree", {kTsQuery}, kText, kFunction<format_searchable_part>);
}

void read_rank_weights(const Value& array, RankOptions& options) {
  const ArrayView view(array);
  if (view.get_shape().size() != 1)
    throw SqlError(SqlState::kArraySubscriptError, "array of weight must be one-dimensional");
  if (view.get_size() < options.weights.size())
    throw SqlError(SqlState::kArraySubscriptError, "array of weight is too short");
  const Row weights = view.list_elements();
  if (std::ranges::any_of(weights, &Value::is_null))
    throw SqlError(SqlState::kNullValueNotAllowed, "array of weight must not contain nulls");
  for (size_t index = 0; index < options.weights.size(); ++index) {
    const double weight = weights[index].get_float();
    if (weight > 1) throw SqlError(SqlState::kInvalidParameterValue, "weight out of range");
    if (weight >= 0) options.weights[index] = static_cast<float>(weight);
  }
}

// The arguments are optional weights, a vector, a query and an optional normalization.
template <auto kRank>
float compute_rank(std::span<const Value> arguments, FunctionContext& context) {
  RankOptions options;
  if (arguments[0].get_kind() == ValueKind::kArray) {
    read_rank_weights(arguments[0], options);
    arguments = arguments.subspan(1);
  }
  if (arguments.size() > 2) options.normalization = arguments[2].get_integer();
  return kRank(TextVectorView(arguments[0]), get_decoded_query(arguments[1], context), options);
}

bool match_vector_value(const Value& vector, const Value& query, FunctionContext& context) {
  return match_text_vector(TextVectorView(vector), get_decoded_query(query, context));
}

}  // namespace

void register_text_search_functions(RegistryBuilder& builder) {
  register_document_functions(builder);
  register_text_vector_functions(builder);
  add_query_functions(builder);
  for (const std::string_view symbol : {"@@", "@@@"}) {
    builder.add_function(symbol, {kTsVector, kTsQuery}, kBool, kFunction<match_vector_value>);
    builder.add_function(symbol, {kTsQuery, kTsVector}, kBool,
                         [](const Value& query, const Value& vector, FunctionContext& context) {
                           return match_vector_value(vector, query, context);
                         });
  }
  for (const std::vector<TypeId>& types : {std::vector{kTsVector, kTsQuery},
                                           {kTsVector, kTsQuery, kInt4},
                                           {kFloat4Array, kTsVector, kTsQuery},
                                           {kFloat4Array, kTsVector, kTsQuery, kInt4}}) {
    builder.add_function("ts_rank", types, kFloat4, kFunction<compute_rank<rank_by_frequency>>);
    builder.add_function("ts_rank_cd", types, kFloat4,
                         kFunction<compute_rank<rank_by_cover_density>>);
  }
}

}  // namespace tessera
