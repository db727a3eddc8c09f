// The catalogs and views of databases, extensions and settings.

#include <absl/strings/numbers.h>

#include "catalog/databases.h"
#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/extension_list.h"
#include "types/collator.h"

namespace tessera {
namespace {

constexpr uint32_t kDefaultTablespaceOid = 1663;
constexpr uint32_t kDatabaseCatalogOid = 1262;

void write_tablespaces(const CatalogReader& /*catalog*/, SystemRows& rows) {
  rows.add_values({kDefaultTablespaceOid, "pg_default", kBootstrapRoleOid});
}

Task<> write_databases(SessionContext& session, SystemRows& rows) {
  const auto catalog = co_await session.system_catalog.load_relation_reader();
  for (const DescriptorPtr& database : co_await session.system_catalog.list_databases()) {
    rows.add_values({database->oid, database->name, get_owner_oid(*database)});
    rows.set_fields(
        {{"datacl", format_acl(*database, catalog->get_roles())},
         {"datconnlimit", get_connection_limit(catalog->get_roles().get_scope(database->oid, 0))}});
    const Collation collation = get_database_collation(*database);
    if (has_bits(collation, Collation::kIcu)) {
      rows.set_fields({{"datlocprovider", 'i'}, {"daticulocale", format_locale(collation)}});
    } else if (is_linguistic(collation)) {
      rows.set_fields(
          {{"datcollate", format_locale(collation)}, {"datctype", format_locale(collation)}});
    }
  }
}

Task<> write_database_comments(SessionContext& session, SystemRows& rows) {
  for (const DescriptorPtr& database : co_await session.system_catalog.list_databases()) {
    for (const auto& [oid, comment] : database->comments)
      rows.add_values({oid, kDatabaseCatalogOid, comment});
  }
}

void write_extensions(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [schema_oid, schema] : catalog.get_objects().schemas) {
    if (schema.descriptor == nullptr) continue;
    for (const auto& [name, text] : schema.descriptor->options) {
      if (is_search_configuration_key(name)) continue;
      const auto [oid, owner_oid, mapping_code] = decode_extension(text);
      rows.add_values({oid, name, owner_oid, schema_oid, true, find_extension(name)->version});
    }
  }
}

void write_available_extensions(const CatalogReader& catalog, SystemRows& rows) {
  for (const Extension& extension : get_extensions()) {
    rows.add_values({extension.name, extension.version});
    for (const auto& [oid, schema] : catalog.get_objects().schemas) {
      if (schema.descriptor != nullptr &&
          schema.descriptor->options.contains(std::string(extension.name)))
        rows.set_fields({{"installed_version", extension.version}});
    }
  }
}

std::string_view get_setting_type(const SettingDefinition& definition) {
  if (definition.default_text == "on" || definition.default_text == "off") return "bool";
  int64_t number = 0;
  return absl::SimpleAtoi(std::string(definition.default_text), &number) ? "integer" : "string";
}

std::string_view get_setting_context(const SettingDefinition& definition) {
  if (definition.parse_value == nullptr) return "internal";
  return (definition.flags & SettingDefinition::kSuperuser) != 0 ? "superuser" : "user";
}

Task<> write_settings(SessionContext& session, SystemRows& rows) {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const std::string text = session.settings.get_setting(definition.name);
    const auto [setting, unit] = convert_to_base_unit(definition, text);
    const std::string default_setting =
        convert_to_base_unit(definition, definition.default_text).first;
    rows.add_row({{"name", definition.name},
                  {"setting", setting},
                  {"unit", make_optional_text(unit)},
                  {"short_desc", definition.description},
                  {"context", get_setting_context(definition)},
                  {"vartype", unit.empty() ? get_setting_type(definition) : "integer"},
                  {"source", text == definition.default_text ? "default" : "session"},
                  {"boot_val", default_setting},
                  {"reset_val", default_setting}});
  }
  co_return;
}

}  // namespace

void add_server_catalogs(SystemTableList& list) {
  list.add_catalog(1213, "pg_tablespace",
                   "oid oid, spcname name, spcowner oid, spcacl _aclitem, spcoptions _text",
                   write_tablespaces);
  list.add_catalog(
      kDatabaseCatalogOid, "pg_database",
      "oid oid, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c, "
      "datistemplate bool, datallowconn bool=t, datconnlimit int4=-1, datfrozenxid xid, "
      "datminmxid xid, dattablespace oid=1663, datcollate text=C, datctype text=C, "
      "daticulocale text, datcollversion text, datacl _aclitem");
  list.tables.back().write_session_rows = write_databases;
  list.add_catalog(2396, "pg_shdescription", "objoid oid, classoid oid, description text");
  list.tables.back().write_session_rows = write_database_comments;
  list.add_catalog(kExtensionCatalogOid, "pg_extension",
                   "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, "
                   "extversion text, extconfig _oid, extcondition _text",
                   write_extensions);
  list.add_view(kSystemSchemaName, "pg_available_extensions",
                "name name, default_version text, installed_version text, comment text",
                write_available_extensions);
  list.add_session_view(
      "pg_settings",
      "name text, setting text, unit text, category text, short_desc text, extra_desc text, "
      "context text, vartype text, source text, min_val text, max_val text, enumvals _text, "
      "boot_val text, reset_val text, sourcefile text, sourceline int4, pending_restart bool=f",
      write_settings);
}

}  // namespace tessera
