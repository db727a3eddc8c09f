#include "coordinator/commands/ddl/search_configurations.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/roles/command_authorization.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "sql/functions/search/dictionaries.h"

namespace tessera {
namespace {

using SearchAction = ast::SearchConfigurationStatement::Action;

SqlError make_undefined_configuration_error(const ast::TableName& name) {
  return {SqlState::kUndefinedObject, R"(text search configuration "{}" does not exist)",
          name.name};
}

const Language* find_builtin_configuration(const ast::TableName& name) {
  if (!name.schema.empty() && name.schema != kSystemSchemaName) return nullptr;
  const auto language = std::ranges::find(get_languages(), name.name, &Language::name);
  return language == get_languages().end() ? nullptr : &*language;
}

// Returns null if no schema has the configuration.
Task<DescriptorPtr> find_configuration_schema(SessionContext& session, ast::TableName name,
                                              SessionCatalog::Source source) {
  std::vector<std::string> schema_names{name.schema};
  if (name.schema.empty()) {
    schema_names = co_await session.catalog.list_current_schemas();
  } else {
    co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
  }
  for (const std::string& schema_name : schema_names) {
    const CatalogKey key = session.catalog.make_key({"", schema_name});
    DescriptorPtr schema = co_await session.catalog.find_entry(key, source);
    if (schema && schema->options.contains(make_search_configuration_key(name.name)))
      co_return schema;
  }
  co_return nullptr;
}

Task<> create_configuration(SessionContext& session,
                            const ast::SearchConfigurationStatement& statement) {
  SearchMapping mapping;
  if (const Language* language = find_builtin_configuration(statement.source)) {
    mapping = SearchMapping::copy_configuration(*language);
  } else if (!statement.source.name.empty()) {
    mapping = co_await resolve_search_configuration(session, statement.source);
  }
  const ast::TableName& name = statement.names[0];
  if (find_builtin_configuration({.name = name.name}) != nullptr) {
    throw SqlError(
        SqlState::kFeatureNotSupported,
        R"(reusing the name of built-in text search configuration "{}" is not supported)",
        name.name);
  }
  std::vector<std::string> schema_names{name.schema};
  if (name.schema.empty()) schema_names = co_await session.catalog.list_current_schemas();
  if (schema_names.empty())
    throw SqlError(SqlState::kInvalidSchemaName, "no schema has been selected to create in");
  if (schema_names[0].starts_with("pg_") || is_system_schema(schema_names[0])) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(a text search configuration in schema "{}" is not supported)",
                   schema_names[0]);
  }
  const DescriptorPtr schema = co_await lock_object(
      session, {ast::ObjectKind::kSchema, {.name = schema_names[0]}}, /*requires_kind=*/true);
  co_await session.access.require_privilege(schema, kCreatePrivilege);
  // The lock keeps the owner from being dropped.
  const uint32_t owner_oid =
      co_await resolve_new_owner(session, session.settings.get_current_role().name);
  const InstalledExtension entry{co_await session.catalog.allocate_oid(), owner_oid,
                                 mapping.get_code()};
  RelationDescriptor changed = *schema;
  if (!changed.options.emplace(make_search_configuration_key(name.name), encode_extension(entry))
           .second) {
    throw SqlError(SqlState::kUniqueViolation, R"(text search configuration "{}" already exists)",
                   name.name);
  }
  co_await session.catalog.replace_entry(*schema, std::move(changed));
}

SearchMapping::Dictionaries resolve_dictionaries(std::span<const std::string> names) {
  std::vector<const Language*> languages;
  for (const std::string& name : names) {
    languages.push_back(find_language(parse_search_object_name(name, TypeId::kRegdictionary),
                                      TypeId::kRegdictionary));
  }
  // unaccent has no language.
  if (languages.empty()) return {};
  if (languages.back() != nullptr && languages.size() == (languages[0] == nullptr ? 2 : 1))
    return {languages[0] == nullptr, languages.back()};
  throw SqlError(SqlState::kFeatureNotSupported,
                 "a mapping is supported only with one dictionary, optionally after unaccent");
}

void change_mapping(const ast::SearchConfigurationStatement& statement, SearchMapping& mapping) {
  const SearchMapping::Dictionaries dictionaries = resolve_dictionaries(statement.dictionaries);
  std::vector<TextTokenType> types;
  for (const std::string& alias : statement.token_types) {
    const auto name = std::ranges::find(get_token_type_names(), alias, &TokenTypeName::alias);
    if (name == get_token_type_names().end())
      throw SqlError(SqlState::kInvalidParameterValue, R"(token type "{}" does not exist)", alias);
    types.push_back(static_cast<TextTokenType>(name - get_token_type_names().begin() + 1));
    const bool exists = mapping.get_dictionaries(types.back()).language != nullptr;
    if (exists && statement.action == SearchAction::kAddMapping) {
      throw SqlError(SqlState::kUniqueViolation, R"(mapping for token type "{}" already exists)",
                     alias);
    }
    if (!exists && statement.action == SearchAction::kDropMapping && !statement.if_exists) {
      throw SqlError(SqlState::kUndefinedObject, R"(mapping for token type "{}" does not exist)",
                     alias);
    }
  }
  // One statement can replace the stemmer.
  for (const TextTokenType type : types) mapping.set_dictionaries(type, {});
  for (const TextTokenType type : types) mapping.set_dictionaries(type, dictionaries);
}

Task<> alter_configuration(SessionContext& session,
                           const ast::SearchConfigurationStatement& statement,
                           const ast::TableName& name) {
  if (find_builtin_configuration(name) != nullptr) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(changing built-in text search configuration "{}" is not supported)",
                   name.name);
  }
  const std::string key = make_search_configuration_key(name.name);
  DescriptorPtr schema =
      co_await find_configuration_schema(session, name, SessionCatalog::Source::kCatalog);
  if (schema) schema = co_await session.catalog.lock_entry(get_oid_key(*schema));
  if (!schema || !schema->options.contains(key)) {
    if (statement.action != SearchAction::kDrop || !statement.if_exists)
      throw make_undefined_configuration_error(name);
    co_return send_skip_notice(session, make_undefined_configuration_error(name));
  }
  InstalledExtension entry = decode_extension(schema->options.at(key));
  const RoleRights rights = co_await session.access.load_rights();
  if (!rights.has_rights_of(entry.owner_oid)) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   "must be owner of text search configuration {}", name.name);
  }
  if (statement.action == SearchAction::kSetOwner)
    entry.owner_oid = co_await resolve_new_owner(session, statement.owner);
  SearchMapping mapping(entry.mapping_code);
  change_mapping(statement, mapping);
  entry.mapping_code = mapping.get_code();
  RelationDescriptor changed = *schema;
  changed.options[key] = encode_extension(entry);
  if (statement.action == SearchAction::kDrop) changed.options.erase(key);
  co_await session.catalog.replace_entry(*schema, std::move(changed));
}

}  // namespace

Task<> change_search_configuration(SessionContext& session,
                                   const ast::SearchConfigurationStatement& statement) {
  if (statement.action == SearchAction::kCreate)
    co_return co_await create_configuration(session, statement);
  for (const ast::TableName& name : statement.names)
    co_await alter_configuration(session, statement, name);
}

Task<SearchMapping> resolve_search_configuration(SessionContext& session, ast::TableName name) {
  for (const auto source : {SessionCatalog::Source::kCache, SessionCatalog::Source::kCatalog}) {
    const DescriptorPtr schema = co_await find_configuration_schema(session, name, source);
    if (!schema) continue;
    const std::string& text = schema->options.at(make_search_configuration_key(name.name));
    co_return SearchMapping(decode_extension(text).mapping_code);
  }
  throw make_undefined_configuration_error(name);
}

}  // namespace tessera
