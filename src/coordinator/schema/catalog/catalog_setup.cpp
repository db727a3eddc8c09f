#include "coordinator/schema/catalog/catalog_setup.h"

#include <spdlog/spdlog.h>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "coordinator/schema/catalog/legacy_text.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

// As in PostgreSQL.
constexpr uint32_t kPublicSchemaOid = 2200;
constexpr uint32_t kPostgresDatabaseOid = 5;

RelationDescriptor make_database(std::string name, uint32_t oid) {
  return {.id = oid,
          .version = 1,
          .name = std::move(name),
          .schema = "",
          .oid = oid,
          .kind = RelationKind::kDatabase};
}

// Release 0.2 stored some misspelled options, which had no effect, and no owner of an extension.
void upgrade_options(RelationDescriptor& entry) {
  if (entry.kind != RelationKind::kSchema) {
    std::erase_if(entry.options, [&](const auto& option) {
      return !is_valid_relation_option(option.first, option.second, entry.kind);
    });
    return;
  }
  for (auto& [name, text] : entry.options) {
    if (text.find(' ') == std::string::npos)
      text = encode_extension({static_cast<uint32_t>(std::stoul(text))});
  }
}

Task<> fill_empty_catalog(SessionContext& session) {
  const CatalogPlans& plans = session.loop.catalog_plans;
  SessionTransaction& transaction = session.transaction;
  co_await transaction.run_plan(plans.lock_setup_record);
  const CatalogKey database_key{.oid = kInitialDatabaseOid};
  if (co_await transaction.run_plan(plans.select_object, make_key_parameters(database_key)))
    co_return;
  const std::vector<Row> rows =
      co_await transaction.read_rows_separately(plans.select_legacy_entries, {});
  LegacyCatalog catalog{make_initial_entries(session.loop.options.database), {}};
  if (!rows.empty()) {
    spdlog::info("upgrading {} catalog entries of an earlier release", rows.size());
    std::vector<std::string_view> encoded_entries;
    encoded_entries.reserve(rows.size());
    for (const Row& row : rows) encoded_entries.push_back(row[0].get_string());
    catalog = decode_legacy_catalog(encoded_entries);
    co_await transaction.run_plan(plans.delete_legacy_entries);
  }
  const std::vector<DescriptorPtr> entries = co_await bind_legacy_text(session, std::move(catalog));
  for (const DescriptorPtr& entry : entries) {
    RelationDescriptor upgraded = *entry;
    upgrade_options(upgraded);
    if (upgraded.kind == RelationKind::kTable) co_await bind_table_expressions(session, upgraded);
    const DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(upgraded));
    co_await write_catalog_rows(transaction, plans, {}, {&stored, 1});
  }
}

}  // namespace

// Tools connect to "postgres" to create and drop other databases.
std::vector<RelationDescriptor> make_initial_entries(const std::string& database_name) {
  return {make_database(database_name, kInitialDatabaseOid),
          make_public_schema(kInitialDatabaseOid),
          make_database(database_name == "postgres" ? "tessera" : "postgres", kPostgresDatabaseOid),
          make_public_schema(kPostgresDatabaseOid)};
}

RelationDescriptor make_public_schema(uint32_t database_oid) {
  return {.id = kPublicSchemaOid,
          .version = 1,
          .name = "public",
          .schema = "",
          .oid = kPublicSchemaOid,
          .kind = RelationKind::kSchema,
          .database_oid = database_oid};
}

Task<> set_up_catalog(LoopContext& loop) {
  const std::unique_ptr<SqlError> failure =
      co_await try_in_new_session(loop, /*database_oid=*/0, fill_empty_catalog);
  if (!failure) co_return;
  if (failure->sqlstate != SqlState::kTransactionResolutionUnknown) throw SqlError(*failure);
  // The unknown outcome is not that of the client's transaction.
  throw SqlError(SqlState::kSerializationFailure, "could not set up the catalog: {}",
                 failure->message);
}

}  // namespace tessera
