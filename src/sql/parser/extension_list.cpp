#include "sql/parser/extension_list.h"

#include <fmt/core.h>

#include <algorithm>

namespace tessera {
namespace {

constexpr Extension kExtensions[] = {
    {.name = "citext",
     .version = "1.6",
     .overloaded_names =
         "citext citext_ops citext_pattern_ops = <> < <= > >= ~ ~* !~ !~* ~~ ~~* !~~ "
         "!~~* max min regexp_match regexp_matches regexp_replace "
         "regexp_split_to_array regexp_split_to_table replace split_part strpos "
         "translate"},
    {"pgcrypto", "1.3",
     "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv gen_random_bytes "
     "gen_random_uuid gen_salt hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt "
     "pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt "
     "pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea"},
    {"uuid-ossp", "1.1",
     "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 "
     "uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500"}};

const Extension* find_listing(std::string_view name, std::string_view Extension::* names) {
  const std::string word = fmt::format(" {} ", name);
  for (const Extension& extension : kExtensions) {
    if (fmt::format(" {} ", extension.*names).find(word) != std::string::npos) return &extension;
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

bool is_extension_function(std::string_view name) {
  return find_listing(name, &Extension::function_names) != nullptr;
}

bool is_extension_object(std::string_view name) {
  return is_extension_function(name) || find_listing(name, &Extension::overloaded_names) != nullptr;
}

}  // namespace tessera
