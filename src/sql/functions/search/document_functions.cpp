// The functions that parse documents and queries with a text search configuration.

#include <algorithm>

#include "sql/functions/search/dictionaries.h"
#include "sql/functions/search/headline.h"
#include "sql/functions/search/query_matching.h"
#include "sql/functions/search/search_cache.h"
#include "sql/functions/search/search_mapping.h"
#include "sql/functions/search/text_search_functions.h"
#include "sql/functions/search/vector_builder.h"
#include "types/array.h"
#include "types/json_text.h"
#include "types/text_scanning.h"

namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

Value convert_text(const Language& configuration, Values arguments, FunctionContext& /*context*/) {
  TextVectorBuilder builder(configuration);
  builder.add_text(arguments[0].get_string());
  return builder.build_vector();
}

// The parts of a JSON document to index. Member names count as kObject.
using JsonPartMask = uint32_t;
constexpr JsonPartMask get_part_bit(JsonType type) { return 1U << static_cast<int>(type); }

JsonPartMask parse_json_filter(JsonbView filter) {
  constexpr std::pair<std::string_view, JsonPartMask> kNames[] = {
      {"all", UINT32_MAX},
      {"key", get_part_bit(JsonType::kObject)},
      {"string", get_part_bit(JsonType::kString)},
      {"numeric", get_part_bit(JsonType::kNumber)},
      {"boolean", get_part_bit(JsonType::kBool)}};
  JsonPartMask mask = 0;
  const auto add_name = [&](std::string_view /*key*/, JsonbView name) {
    for (const auto& [text, bits] : kNames) {
      if (name.get_type() != JsonType::kString || !equals_ignoring_case(name.get_string(), text))
        continue;
      mask |= bits;
      return;
    }
    throw SqlError(SqlState::kInvalidParameterValue, "wrong flag in flag array")
        .with_hint(R"(Possible values are: "string", "numeric", "boolean", "key", and "all".)");
  };
  if (filter.get_type() == JsonType::kArray) {
    filter.visit_items(add_name);
  } else {
    add_name("", filter);
  }
  return mask;
}

std::string format_json_scalar(JsonTextView scalar) { return std::string(scalar.get_text()); }
std::string format_json_scalar(JsonbView scalar) {
  std::string text;
  append_jsonb_text(scalar, text);
  return text;
}

template <typename View>
void add_json_parts(View document, JsonPartMask mask, size_t depth, TextVectorBuilder& builder) {
  if (depth > kMaxJsonDepth) throw_json_too_deep();
  const JsonType type = document.get_type();
  const bool is_selected = (mask & get_part_bit(type)) != 0;
  if (type >= JsonType::kArray) {
    document.visit_items([&](std::string_view key, View item) {
      if (is_selected) builder.add_separate_text(key);
      add_json_parts(item, mask, depth + 1, builder);
    });
  } else if (is_selected && type == JsonType::kString) {
    builder.add_separate_text(document.get_string());
  } else if (is_selected && type != JsonType::kNull) {
    builder.add_separate_text(format_json_scalar(document));
  }
}

// The arguments are a document and an optional filter.
template <typename View>
Value convert_json(const Language& configuration, Values arguments, FunctionContext& /*context*/) {
  TextVectorBuilder builder(configuration);
  const JsonPartMask mask = arguments.size() > 1 ? parse_json_filter(JsonbView(arguments[1]))
                                                 : get_part_bit(JsonType::kString);
  add_json_parts(View(arguments[0]), mask, 0, builder);
  return builder.build_vector();
}

// Joins the lexemes of the text of `operand`, which inherit its weights and prefix marker.
TextQuery convert_words(const Language& configuration, TextQuery operand, TextQuery::Kind kind) {
  const std::string text = std::move(operand.lexeme);
  TextQuery query;
  int distance = 0;
  split_text(text, [&](TextTokenType type, std::string_view token) {
    std::optional<std::string> lexeme = convert_token(configuration, type, token);
    distance += lexeme.has_value();
    if (!lexeme || lexeme->empty()) return;
    operand.lexeme = std::move(*lexeme);
    query = query.kind == TextQuery::Kind::kEmpty
                ? operand
                : combine_text_queries(kind, std::move(query), operand, distance);
    distance = 0;
  });
  return query;
}

template <TextQuery::Kind kKind>
TextQuery parse_plain_query(const Language& configuration, std::string_view text) {
  return convert_words(configuration, {TextQuery::Kind::kLexeme, std::string(text)}, kKind);
}

template <LexemeSyntax kSyntax>
TextQuery parse_structured_query(const Language& configuration, std::string_view text) {
  return parse_text_query(text, kSyntax, [&](TextQuery operand) {
    return convert_words(configuration, std::move(operand), TextQuery::Kind::kPhrase);
  });
}

// Constant folding cannot compute a query from a parameter, so each row asks for it again.
template <QueryParser kParse>
Value convert_query(const Language& configuration, Values arguments, FunctionContext& context) {
  return get_search_cache(context).parsed_queries.get_or_compute(
      {kParse, configuration.get_id(), arguments[0]},
      [&] { return encode_text_query(kParse(configuration, arguments[0].get_string())); });
}

// The arguments are a text, a query and optional options.
Value convert_to_headline(const Language& configuration, Values arguments,
                          FunctionContext& context) {
  return Value::from_string(make_headline(
      configuration, arguments[0].get_string(), get_decoded_query(arguments[1], context),
      parse_headline_options(arguments.size() > 2 ? arguments[2].get_string() : "")));
}

const Language& get_default_language(const FunctionContext& context) {
  return get_language(context.search_settings.configuration_oid);
}

// Adds an immutable function whose first argument is a configuration, and a stable one without it.
template <auto kConvert>
void add_configured_function(RegistryBuilder& builder, std::string_view name,
                             std::vector<TypeId> argument_types, TypeId result_type) {
  builder.add_search_function(name, argument_types, result_type,
                              [](Values arguments, FunctionContext& context) {
                                return kConvert(get_default_language(context), arguments, context);
                              });
  argument_types.insert(argument_types.begin(), kRegconfig);
  builder.add_function(name, std::move(argument_types), result_type,
                       [](int64_t oid, Values arguments, FunctionContext& context) {
                         if (SearchMapping::is_code(oid))
                           return kConvert(Language{.mapping_code = oid}, arguments, context);
                         return kConvert(get_language(oid), arguments, context);
                       });
}

bool match_text_value(const Value& text, const Value& query, FunctionContext& context) {
  const Value vector = convert_text(get_default_language(context), {&text, 1}, context);
  return match_text_vector(TextVectorView(vector), get_decoded_query(query, context));
}

Value apply_dictionary(int64_t oid, std::string_view word) {
  const bool is_unaccent = oid == kUnaccentDictionaryOid;
  const Value lexeme = Value::from_string(
      is_unaccent ? remove_accents(word) : make_lexeme(get_language(oid, kRegdictionary), word));
  if (is_unaccent && lexeme.get_string() == word) return {};
  return make_array({&lexeme, !is_unaccent && lexeme.get_string().empty() ? 0U : 1U});
}

Value list_token_types(bool is_default_parser) {
  if (!is_default_parser)
    throw SqlError(SqlState::kUndefinedObject, "the only text search parser is \"default\"");
  ArrayBuilder rows;
  for (int64_t number = 0; const auto& [alias, description] : get_token_type_names()) {
    const Value fields[] = {Value::from_integer(++number), Value::from_string(alias),
                            Value::from_string(description)};
    rows.append_element(make_array(fields));
  }
  return rows.build_array();
}

Value list_text_tokens(std::string_view parser_name, std::string_view text) {
  if (parser_name != "default" && parser_name != "pg_catalog.default") {
    throw SqlError(SqlState::kUndefinedObject, R"(text search parser "{}" does not exist)",
                   parser_name);
  }
  ArrayBuilder records;
  split_text(text, [&](TextTokenType type, std::string_view token) {
    records.append_element(
        make_array(Row{Value::from_integer(static_cast<int>(type)), Value::from_string(token)}));
  });
  return records.build_array();
}

}  // namespace

void register_document_functions(RegistryBuilder& builder) {
  constexpr QueryParser kParseWords = parse_plain_query<TextQuery::Kind::kAnd>;
  add_configured_function<convert_text>(builder, "to_tsvector", {kText}, kTsVector);
  add_configured_function<convert_json<JsonbView>>(builder, "to_tsvector", {kJsonb}, kTsVector);
  add_configured_function<convert_json<JsonTextView>>(builder, "to_tsvector", {kJson}, kTsVector);
  add_configured_function<convert_json<JsonbView>>(builder, "jsonb_to_tsvector", {kJsonb, kJsonb},
                                                   kTsVector);
  add_configured_function<convert_json<JsonTextView>>(builder, "json_to_tsvector", {kJson, kJsonb},
                                                      kTsVector);
  add_configured_function<convert_query<kParseWords>>(builder, "plainto_tsquery", {kText},
                                                      kTsQuery);
  add_configured_function<convert_query<parse_plain_query<TextQuery::Kind::kPhrase>>>(
      builder, "phraseto_tsquery", {kText}, kTsQuery);
  add_configured_function<convert_query<parse_structured_query<LexemeSyntax::kQuery>>>(
      builder, "to_tsquery", {kText}, kTsQuery);
  add_configured_function<convert_query<parse_structured_query<LexemeSyntax::kWebSearch>>>(
      builder, "websearch_to_tsquery", {kText}, kTsQuery);
  add_configured_function<convert_to_headline>(builder, "ts_headline", {kText, kTsQuery}, kText);
  add_configured_function<convert_to_headline>(builder, "ts_headline", {kText, kTsQuery, kText},
                                               kText);
  builder.add_search_function("@@", {kText, kTsQuery}, kBool, kFunction<match_text_value>);
  builder.add_search_function(
      "@@", {kText, kText}, kBool,
      [](const Value& text, const Value& words, FunctionContext& context) {
        return match_text_value(
            text, convert_query<kParseWords>(get_default_language(context), {&words, 1}, context),
            context);
      });
  builder.add_search_function(
      "get_current_ts_config", {}, kRegconfig,
      [](FunctionContext& context) { return context.search_settings.configuration_oid; });
  builder.add_function("ts_lexize", {kRegdictionary, kText}, kTextArray,
                       kFunction<apply_dictionary>);
  builder.add_set_function("ts_parse", {kText, kText}, kRecord, kFunction<list_text_tokens>)
      .result_fields = {{"tokid", kInt4}, {"token", kText}};
  const std::vector<RecordField> token_fields{
      {"tokid", kInt4}, {"alias", kText}, {"description", kText}};
  builder
      .add_set_function("ts_token_type", {kOid}, kRecord,
                        [](int64_t oid) { return list_token_types(oid == kDefaultParserOid); })
      .result_fields = token_fields;
  builder
      .add_set_function(
          "ts_token_type", {kText}, kRecord,
          [](std::string_view name) {
            return list_token_types(name == "default" || name == "pg_catalog.default");
          })
      .result_fields = token_fields;
  builder.add_stable_function("unaccent", {kText}, kText, kFunction<remove_accents>);
  builder.add_stable_function("unaccent", {kRegdictionary, kText}, kText,
                              [](int64_t oid, const Value& text) {
                                const Value lexemes = apply_dictionary(oid, text.get_string());
                                return lexemes.is_null() || ArrayView(lexemes).get_size() == 0
                                           ? text
                                           : ArrayView(lexemes).get_element(0);
                              });
}

}  // namespace tessera
