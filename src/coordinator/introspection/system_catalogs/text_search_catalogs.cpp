#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "sql/functions/search/dictionaries.h"
#include "sql/functions/search/dictionary_files.h"
#include "sql/functions/search/search_mapping.h"
#include "types/text_search/languages.h"

namespace tessera {
namespace {

// Calls `visit` with the name, the schema's OID and the entry of each user-defined configuration.
void visit_configurations(const CatalogReader& catalog, const auto& visit) {
  for (const auto& [schema_oid, schema] : catalog.get_objects().schemas) {
    if (schema.descriptor == nullptr) continue;
    for (const auto& [key, text] : schema.descriptor->options) {
      if (is_search_configuration_key(key))
        visit(key.substr(kSearchConfigurationPrefix.size()), schema_oid, decode_extension(text));
    }
  }
}

void write_search_configurations(const CatalogReader& catalog, SystemRows& rows) {
  for (const Language& language : get_languages())
    rows.add_values({language.configuration_oid, language.name});
  visit_configurations(catalog,
                       [&](const std::string& name, uint32_t schema_oid, InstalledExtension entry) {
                         rows.add_values({entry.oid, name, schema_oid, entry.owner_oid});
                       });
}

void write_search_mappings(const CatalogReader& catalog, SystemRows& rows) {
  const auto write_mapping = [&](uint32_t oid, const auto& get_dictionaries) {
    for (size_t number = 1; number <= get_token_type_names().size(); ++number) {
      const auto [removes_accents, language] = get_dictionaries(static_cast<TextTokenType>(number));
      if (removes_accents) rows.add_values({oid, number, 1, kUnaccentDictionaryOid});
      if (language != nullptr)
        rows.add_values({oid, number, removes_accents ? 2 : 1, language->dictionary_oid});
    }
  };
  for (const Language& language : get_languages()) {
    write_mapping(language.configuration_oid, [&](TextTokenType type) {
      return SearchMapping::Dictionaries{.language = select_dictionary(language, type)};
    });
  }
  visit_configurations(
      catalog, [&](const std::string& /*name*/, uint32_t /*schema_oid*/, InstalledExtension entry) {
        write_mapping(entry.oid, [&](TextTokenType type) {
          return SearchMapping(entry.mapping_code).get_dictionaries(type);
        });
      });
}

void write_search_parsers(const CatalogReader& /*catalog*/, SystemRows& rows) {
  rows.add_values({kDefaultParserOid, "default"});
}

void write_search_dictionaries(const CatalogReader& /*catalog*/, SystemRows& rows) {
  for (const Language& language : get_languages()) {
    rows.add_values({language.dictionary_oid, language.get_dictionary_name()});
    if (language.is_simple()) continue;
    std::string options = fmt::format("language = '{}'", language.name);
    if (!get_dictionary_file(fmt::format("{}.stop", language.name)).empty())
      options += fmt::format(", stopwords = '{}'", language.name);
    rows.set_fields({{"dictinitoption", options}});
  }
}

}  // namespace

void add_text_search_catalogs(SystemTableList& list) {
  list.add_catalog(
      3602, "pg_ts_config",
      "oid oid, cfgname name, cfgnamespace oid=11, cfgowner oid=10, cfgparser oid=3722",
      write_search_configurations);
  list.add_catalog(3603, "pg_ts_config_map",
                   "mapcfg oid, maptokentype int4, mapseqno int4, mapdict oid",
                   write_search_mappings);
  list.add_catalog(
      3601, "pg_ts_parser",
      "oid oid, prsname name, prsnamespace oid=11, prsstart regproc, prstoken regproc, "
      "prsend regproc, prsheadline regproc, prslextype regproc",
      write_search_parsers);
  list.add_catalog(3600, "pg_ts_dict",
                   "oid oid, dictname name, dictnamespace oid=11, dictowner oid=10, "
                   "dicttemplate oid, dictinitoption text",
                   write_search_dictionaries);
}

}  // namespace tessera
