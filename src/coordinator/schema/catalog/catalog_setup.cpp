#include "coordinator/schema/catalog/catalog_setup.h"

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/migration/catalog_conversion.h"
#include "coordinator/schema/catalog/catalog_rows.h"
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

Task<> fill_empty_catalog(SessionContext& session) {
  const CatalogPlans& plans = session.loop.catalog_plans;
  SessionTransaction& transaction = session.transaction;
  co_await transaction.run_plan(plans.lock_setup_record);
  // Binding evaluates literals such as 'now'.
  transaction.update_timestamps();
  const CatalogKey database_key{.oid = kInitialDatabaseOid};
  if (const std::optional<Row> row =
          co_await transaction.run_plan(plans.select_object, make_key_parameters(database_key))) {
    if (!is_catalog_current(row)) co_await convert_catalog(session, *row);
    co_return;
  }
  if (co_await convert_named_catalog(session)) co_return;
  for (RelationDescriptor& entry : make_initial_entries(session.loop.options.database)) {
    const DescriptorPtr stored = std::make_shared<RelationDescriptor>(std::move(entry));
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

bool is_catalog_current(const std::optional<Row>& database_row) {
  return database_row && decode_descriptor_format_version(database_row->front().get_string()) >=
                             kConvertedFormatVersion;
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
