#include "coordinator/logical/publication_ddl.h"

#include "catalog/publications.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/logical/published_subsets.h"
#include "coordinator/logical/replication_command.h"
#include "coordinator/schema/access_control/role_directory.h"

namespace tessera {
namespace {

uint32_t parse_published_actions(std::string_view text) {
  // In the order of the bits of PublicationDefinition::Action.
  constexpr std::string_view kNames[] = {"insert", "update", "delete", "truncate"};
  if (text.empty()) return 0;
  uint32_t actions = 0;
  for (const std::string& name : parse_identifier_list(text)) {
    const auto* found = std::ranges::find(kNames, name);
    if (found == std::end(kNames))
      throw SqlError(SqlState::kSyntaxError,
                     R"(unrecognized value for publication option "publish": "{}")", name);
    actions |= 1U << (found - std::begin(kNames));
  }
  // A stream has net effects: an UPDATE can become a deletion and an insertion, and a rewrite a
  // truncation and insertions. A subset of those would omit or invent changes.
  if (actions != PublicationDefinition().actions) {
    throw SqlError(SqlState::kFeatureNotSupported, "publish = '{}' is not supported", text)
        .with_hint("Publish all of insert, update, delete and truncate.");
  }
  return actions;
}

void apply_publication_options(std::span<const ast::Option> options,
                               PublicationDefinition& definition) {
  for (const ast::Option& option : options) {
    if (std::ranges::count(options, option.name, &ast::Option::name) > 1)
      throw SqlError(SqlState::kSyntaxError, "conflicting or redundant options");
    if (option.name == "publish") {
      if (!option.value) throw SqlError(SqlState::kSyntaxError, "publish requires a parameter");
      definition.actions = parse_published_actions(*option.value);
    } else if (option.name != "publish_via_partition_root") {
      throw SqlError(SqlState::kSyntaxError, R"(unrecognized publication parameter: "{}")",
                     option.name);
    } else {
      definition.publishes_via_root =
          parse_boolean_option(option.name, option.value.value_or("true"));
    }
  }
}

Task<> check_table_can_be_published(SessionContext& session, const RelationDescriptor& table) {
  (co_await session.access.load_rights()).require_ownership(table);
  if (table.kind == RelationKind::kTable && !table.is_materialized_view() &&
      table.persistence == RelationPersistence::kPermanent)
    co_return;
  throw SqlError(SqlState::kInvalidParameterValue, R"(cannot add relation "{}" to publication)",
                 table.name)
      .with_detail("Only tables that are neither temporary nor unlogged can be published.");
}

Task<> change_published_tables(SessionContext& session, const ast::PublicationStatement& statement,
                               PublicationDefinition& definition) {
  using enum ast::PublicationStatement::Action;
  if (statement.tables.empty()) co_return;
  if (definition.has_all_tables)
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(publication "{}" is defined as FOR ALL TABLES)", statement.name);
  if (statement.action == kSet) {
    definition.table_oids.clear();
    definition.subsets.clear();
  }
  // By OID, whether its first mention has a subset.
  std::map<uint32_t, bool> named_oids;
  for (const ast::PublishedTable& syntax : statement.tables) {
    const DescriptorPtr table =
        co_await lock_object(session, {.name = syntax.name}, /*requires_kind=*/false);
    if (const auto [first, is_new] = named_oids.emplace(table->oid, syntax.has_subset()); !is_new) {
      if (!first->second && !syntax.has_subset()) continue;
      throw SqlError(SqlState::kDuplicateObject,
                     R"(conflicting or redundant WHERE clauses or column lists for table "{}")",
                     table->name);
    }
    definition.subsets.erase(table->oid);
    const bool was_member = std::erase(definition.table_oids, table->oid) > 0;
    if (statement.action == kDropTables) {
      if (syntax.has_subset())
        throw SqlError(
            SqlState::kSyntaxError,
            "cannot use a WHERE clause or a column list when removing a table from a publication");
      if (was_member) continue;
      throw SqlError(SqlState::kUndefinedObject, R"(relation "{}" is not part of the publication)",
                     table->name);
    }
    co_await check_table_can_be_published(session, *table);
    if (was_member)
      throw SqlError(SqlState::kDuplicateObject,
                     R"(relation "{}" is already member of publication "{}")", table->name,
                     statement.name);
    definition.table_oids.push_back(table->oid);
    if (syntax.has_subset())
      definition.subsets.emplace(table->oid,
                                 co_await bind_published_subset(session, syntax, *table));
  }
}

uint32_t resolve_identity_index(const RelationDescriptor& table, const std::string& name) {
  if (!table.primary_key.empty() && name == table.primary_key_name) return table.primary_key_oid;
  const auto index = std::ranges::find(table.indexes, name, &IndexDescriptor::name);
  if (index == table.indexes.end())
    throw SqlError(SqlState::kUndefinedObject, R"(index "{}" for table "{}" does not exist)", name,
                   table.name);
  const auto make_error = [&](SqlState sqlstate, std::string_view property) {
    return SqlError(sqlstate, R"(cannot use {} index "{}" as replica identity)", property, name);
  };
  if (!index->is_unique || index->is_exclusion)
    throw make_error(SqlState::kWrongObjectType, "non-unique");
  if (index->is_deferrable()) throw make_error(SqlState::kFeatureNotSupported, "non-immediate");
  if (!index->predicate.empty()) throw make_error(SqlState::kFeatureNotSupported, "partial");
  if (index->state != IndexState::kValid)
    throw make_error(SqlState::kFeatureNotSupported, "invalid");
  for (const IndexKey& key : index->keys) {
    if (!key.column) throw make_error(SqlState::kFeatureNotSupported, "expression");
    if (table.columns[*key.column].is_not_null) continue;
    throw SqlError(
        SqlState::kWrongObjectType,
        R"(index "{}" cannot be used as replica identity because column "{}" is nullable)", name,
        table.columns[*key.column].name);
  }
  return index->oid;
}

}  // namespace

CatalogKey make_publication_key(const SessionCatalog& catalog, std::string name) {
  return {catalog.get_database_oid(), "", std::move(name), std::string(kPublicationQualifier)};
}

SqlError make_undefined_publication_error(std::string_view name) {
  return {SqlState::kUndefinedObject, R"(publication "{}" does not exist)", name};
}

bool parse_boolean_option(std::string_view name, std::string_view value) {
  if (const std::optional<bool> flag = parse_boolean_word(value)) return *flag;
  throw SqlError(SqlState::kSyntaxError, "{} requires a Boolean value", name);
}

Task<> define_publication(SessionContext& session, const ast::PublicationStatement& statement) {
  RelationDescriptor publication{
      .name = statement.name,
      .schema = "",
      .kind = RelationKind::kPublication,
      .definition = PublicationDefinition{.has_all_tables = statement.has_all_tables},
      .database_oid = session.catalog.get_database_oid(),
      .owner_oid = session.settings.get_current_role().oid,
      .name_qualifier = std::string(kPublicationQualifier)};
  if (statement.has_all_tables)
    (co_await session.access.load_rights()).require_superuser("create FOR ALL TABLES publication");
  DescriptorPtr old_entry;
  if (statement.action != ast::PublicationStatement::Action::kCreate) {
    old_entry = co_await lock_object(session, statement.get_object(), /*requires_kind=*/true);
    publication = *old_entry;
  }
  auto& definition = std::get<PublicationDefinition>(publication.definition);
  apply_publication_options(statement.options, definition);
  co_await change_published_tables(session, statement, definition);
  co_await check_partitioned_subsets(session, publication);
  co_await (old_entry ? session.catalog.replace_entry(*old_entry, std::move(publication))
                      : session.catalog.insert_entry(std::move(publication)));
}

void set_replica_identity(const ast::AlterAction& action, RelationDescriptor& table) {
  table.replica_identity = static_cast<ReplicaIdentity>(action.replica_identity);
  table.replica_identity_index_oid = 0;
  if (table.replica_identity != ReplicaIdentity::kIndex) return;
  table.replica_identity_index_oid = resolve_identity_index(table, action.name);
  if (table.replica_identity_index_oid == 0)
    throw SqlError(SqlState::kFeatureNotSupported,
                   "REPLICA IDENTITY with an index of the same statement is not supported");
}

Task<> check_table_is_unpublished(SessionContext& session, const RelationDescriptor& table) {
  for (const DescriptorPtr& entry : co_await session.catalog.list_entries()) {
    if (std::ranges::count(entry->get_definition<PublicationDefinition>().table_oids, table.oid) ==
        0)
      continue;
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(cannot change table "{}" to unlogged because it is part of a publication)",
                   table.name);
  }
}

}  // namespace tessera
