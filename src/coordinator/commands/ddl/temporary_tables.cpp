#include "coordinator/commands/ddl/temporary_tables.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

constexpr std::string_view kRemovalAction = "remove temporary tables";

Task<> drop_with_dependents(SessionContext& session, CatalogKey key) {
  const DescriptorPtr entry = co_await session.catalog.lock_entry(std::move(key));
  if (!entry) co_return;
  DropCascade cascade(/*is_cascading=*/true);
  std::vector<DescriptorPtr> entries{entry};
  co_await drop_entries(session, std::move(entries), cascade);
}

bool is_abandoned(const std::string& schema_name, const ClusterMap& map) {
  const std::vector<std::string> parts = absl::StrSplit(schema_name, '_');
  NodeId node_id = 0;
  uint64_t incarnation = 0;
  if (parts.size() != 5 || !absl::SimpleAtoi(parts[2], &node_id) ||
      !absl::SimpleAtoi(parts[3], &incarnation)) {
    return false;
  }
  return has_process_ended(map, node_id, incarnation);
}

Task<> remove_abandoned_schemas(SessionContext& session) {
  // The entries of an earlier release are not in that table before their conversion.
  co_await session.catalog.initialize_catalog();
  const std::vector<Row> rows = co_await session.transaction.read_rows_separately(
      session.loop.catalog_plans.select_temporary_schemas, {});
  for (const Row& row : rows) {
    CatalogKey key{.database_oid = static_cast<uint32_t>(row[0].get_integer()),
                   .name = std::string(row[1].get_string())};
    if (is_abandoned(key.name, session.loop.cluster_view.get_map()))
      start_schema_removal(session.loop, std::move(key));
  }
}

// The same commit empties or drops the referencing tables, so their keys need no enforcement.
Task<> delete_all_rows(SessionContext& session, RelationDescriptor table) {
  const auto& actions = session.catalog.get_temporary_schema().commit_actions;
  for (const ReferencingKey& key : std::exchange(table.referencing_keys, {})) {
    if (!actions.contains(key.table_oid)) {
      const DescriptorPtr referencing = co_await session.catalog.find_object(key.table_oid);
      throw SqlError(SqlState::kFeatureNotSupported,
                     "unsupported ON COMMIT and foreign key combination")
          .with_detail(fmt::format(
              R"(Table "{}" references "{}", but they do not have the same ON COMMIT setting.)",
              referencing->name, table.name));
    }
  }
  table.triggers.clear();
  std::string text =
      fmt::format("DELETE FROM {}.{}", format_name(table.schema), format_name(table.name));
  std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(std::move(table))};
  const auto plan = co_await plan_definition_query(session, std::move(text), std::move(tables));
  co_await session.transaction.run_plan(plan);
}

}  // namespace

std::string make_temporary_schema_name(const ClusterView& cluster_view, uint64_t unique_id) {
  return fmt::format("{}_{}_{}_{}", kTemporarySchemaAlias, cluster_view.get_local_node_id(),
                     cluster_view.get_local_incarnation(), unique_id);
}

Task<> discard_temporary_relations(SessionContext& session) {
  const std::string& name = session.catalog.get_temporary_schema().name;
  if (!name.empty()) co_await drop_with_dependents(session, session.catalog.make_key({"", name}));
}

Task<CommitActionKeys> run_commit_actions(SessionContext& session) {
  CommitActionKeys obsolete_actions;
  // Each commit has applied its actions, so only a transaction that writes has any to apply.
  if (!session.transaction.get_distributed_transaction().has_transaction_id()) {
    co_return obsolete_actions;
  }
  const TemporarySchema& schema = session.catalog.get_temporary_schema();
  for (const auto& [table_oid, action] : std::map(schema.commit_actions)) {
    CatalogKey key = session.catalog.make_oid_key(table_oid);
    const DescriptorPtr table =
        co_await session.catalog.find_entry(key, SessionCatalog::Source::kCache);
    if (!table) {
      obsolete_actions.push_back(table_oid);
    } else if (action == ast::CreateTableStatement::CommitAction::kDrop) {
      co_await drop_with_dependents(session, std::move(key));
      obsolete_actions.push_back(table_oid);
    } else {
      co_await delete_all_rows(session, *table);
    }
  }
  co_return obsolete_actions;
}

void start_schema_removal(LoopContext& loop, CatalogKey schema) {
  const uint32_t database_oid = schema.database_oid;
  loop.event_loop.spawn_task(run_in_background(
      loop, database_oid, kRemovalAction, [key = std::move(schema)](SessionContext& session) {
        // No other session has cached its entries.
        session.catalog.get_temporary_schema().name = key.name;
        return drop_with_dependents(session, key);
      }));
}

void watch_for_abandoned_schemas(LoopContext& loop) {
  run_after_departures(loop, kRemovalAction, remove_abandoned_schemas);
}

}  // namespace tessera
