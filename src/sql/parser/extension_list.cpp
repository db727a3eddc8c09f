#include "sql/parser/extension_list.h"

#include <algorithm>
#include <ranges>

namespace tessera {
namespace {

constexpr Extension kExtensions[] = {
    {.name = "btree_gin",
     .version = "1.3",
     .operator_classes =
         "bool_ops bpchar_ops bytea_ops char_ops cidr_ops date_ops enum_ops float4_ops float8_ops "
         "inet_ops int2_ops int4_ops int8_ops interval_ops name_ops numeric_ops oid_ops text_ops "
         "time_ops timestamp_ops timestamptz_ops timetz_ops uuid_ops varchar_ops"},
    {.name = "btree_gist", .version = "1.7"},
    {.name = "citext",
     .version = "1.6",
     .overloaded_names =
         "citext citext_ops citext_pattern_ops = <> < <= > >= ~ ~* !~ !~* ~~ ~~* !~~ "
         "!~~* max min regexp_match regexp_matches regexp_replace "
         "regexp_split_to_array regexp_split_to_table replace split_part strpos "
         "translate"},
    {.name = "pg_trgm",
     .version = "1.6",
     .function_names =
         "set_limit show_limit show_trgm similarity similarity_dist similarity_op "
         "strict_word_similarity strict_word_similarity_commutator_op "
         "strict_word_similarity_dist_commutator_op strict_word_similarity_dist_op "
         "strict_word_similarity_op word_similarity word_similarity_commutator_op "
         "word_similarity_dist_commutator_op word_similarity_dist_op word_similarity_op",
     .text_operators = "% <% %> <<% %>> <-> <<-> <->> <<<-> <->>>",
     .operator_classes = "gin_trgm_ops gist_trgm_ops"},
    {"pgcrypto", "1.3",
     "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv gen_random_bytes "
     "gen_random_uuid gen_salt hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt "
     "pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt "
     "pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea"},
    {"unaccent", "1.1", "unaccent"},
    {"uuid-ossp", "1.1",
     "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 "
     "uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500"}};

const Extension* find_listing(std::string_view name, std::string_view Extension::* names) {
  for (const Extension& extension : kExtensions) {
    for (const auto& word : std::views::split(extension.*names, ' ')) {
      if (std::ranges::equal(word, name)) return &extension;
    }
  }
  return nullptr;
}

}  // namespace

std::span<const Extension> get_extensions() { return kExtensions; }

const Extension* find_extension(std::string_view name) {
  const auto* extension = std::ranges::find(kExtensions, name, &Extension::name);
  return extension == std::end(kExtensions) ? nullptr : extension;
}

const Extension* find_function_extension(std::string_view name) {
  return name == "gen_random_uuid" ? nullptr : find_listing(name, &Extension::function_names);
}

const Extension* find_text_operator_extension(std::string_view symbol) {
  return find_listing(symbol, &Extension::text_operators);
}

const Extension* find_operator_class_extension(std::string_view name) {
  return find_listing(name, &Extension::operator_classes);
}

bool is_extension_function(std::string_view name) {
  return find_listing(name, &Extension::function_names) != nullptr;
}

bool is_extension_object(std::string_view name) {
  return is_extension_function(name) ||
         find_listing(name, &Extension::overloaded_names) != nullptr ||
         find_text_operator_extension(name) != nullptr ||
         find_operator_class_extension(name) != nullptr;
}

}  // namespace tessera
