#include "coordinator/commands/ddl/materialized_views.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/row_expiry.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/views.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/state/session_computation.h"
#include "coordinator/state/session_identity.h"
#include "coordinator/state/transaction_block.h"
#include "sql/binder/table_definition.h"
#include "sql/parser/parser.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

// Returns the storage of `view` as an ordinary table in the schema "target".
DescriptorPtr make_target_table(RelationDescriptor view) {
  view.schema = "target";
  view.definition = {};
  return std::make_shared<RelationDescriptor>(std::move(view));
}

// Returns the query of `view` as an ordinary view in the schema "source", without an OID.
DescriptorPtr make_query_view(const RelationDescriptor& view) {
  return std::make_shared<RelationDescriptor>(RelationDescriptor{.name = view.name,
                                                                 .columns = view.columns,
                                                                 .schema = "source",
                                                                 .kind = RelationKind::kView,
                                                                 .definition = view.definition,
                                                                 .owner_oid = view.owner_oid,
                                                                 .references = view.references});
}

// Plans the insertion of the query's result into `view`, and locks the query's relations.
Task<std::shared_ptr<const StatementPlan>> plan_row_insertion(SessionContext& session,
                                                              const RelationDescriptor& view,
                                                              TargetLocks& target_locks) {
  const std::string name = format_name(view.name);
  const auto statements =
      parse_statements(fmt::format("INSERT INTO target.{0} SELECT * FROM source.{0}", name));
  const DescriptorPtr target = make_target_table(view);
  const DescriptorPtr source = make_query_view(view);
  while (true) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    std::vector<DescriptorPtr> relations{target, source};
    co_await session.catalog.add_view_sources(relations, SessionCatalog::Source::kCatalog);
    std::vector<DescriptorPtr> shared_relations(relations.begin() + 2, relations.end());
    std::erase_if(shared_relations, std::not_fn(is_shared_relation));
    if (!co_await session.catalog.lock_resolved_relations(shared_relations, stamp)) continue;
    const auto row_security = co_await load_row_security_rules(session, relations);
    std::shared_ptr<const StatementPlan> plan;
    std::vector<RelationUse> uses;
    co_await run_unauthorized_binding(
        session,
        [&](BindingContext context) {
          context.row_security = row_security.get();
          plan = plan_statement(statements[0], context).plan;
        },
        relations, &uses);
    std::erase_if(uses, [&](const RelationUse& use) {
      return use.relation == target.get() || use.relation == source.get();
    });
    // `source` is not in the catalog, and the current role is its owner.
    for (RelationUse& use : uses) {
      if (use.view == source.get()) use.view = nullptr;
    }
    co_await authorize_relation_uses(session, uses);
    if (co_await target_locks.lock_relations(shared_relations, uses, stamp)) co_return plan;
  }
}

// Gives `view` new storage, with the query's result if `has_data`. Returns the row count.
Task<uint64_t> create_view_storage(SessionContext& session, RelationDescriptor& view,
                                   bool has_data) {
  assign_relation_id(session, view);
  std::get<ViewDefinition>(view.definition).is_populated = has_data;
  if (!has_data) {
    co_await create_on_shards(session, view);
    co_return 0;
  }
  session.statement->uses_tables = true;
  TargetLocks target_locks(session);
  const auto plan = co_await plan_row_insertion(session, view, target_locks);
  co_return co_await load_new_table(session, view, plan);
}

Task<> insert_view(SessionContext& session, const ast::CreateMaterializedViewStatement& statement,
                   std::optional<uint64_t>& row_count) {
  const ast::CreateTableStatement& table = statement.table.definition;
  const QuerySources sources =
      co_await lock_query_sources(session, statement.table.query->referenced_tables);
  if (sources.has_temporary_relation) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "materialized views must not use temporary tables or views");
  }
  RelationDescriptor view =
      co_await prepare_relation(session, table.table, RelationKind::kTable, table.persistence);
  if (view.persistence != RelationPersistence::kPermanent) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "materialized views cannot be temporary or unlogged");
  }
  if (co_await is_creation_skipped(session, view, table.if_not_exists)) co_return;
  std::vector<std::string> column_names;
  for (const ast::ColumnDefinition& column : table.columns)
    column_names.push_back(column.name.name);
  co_await bind_view_query(session, *statement.table.query, column_names, sources, view);
  std::get<ViewDefinition>(view.definition).is_materialized = true;
  apply_relation_options(table.options, /*is_reset=*/false, view);
  parse_row_expiry(view);
  assign_single_shard(session, view);
  const uint64_t count = co_await create_view_storage(session, view, statement.table.has_data);
  co_await session.catalog.insert_entry(std::move(view));
  if (statement.table.has_data) row_count = count;
}

Task<> replace_storage(SessionContext& session, DescriptorPtr view, bool has_data) {
  RelationDescriptor changed = *view;
  co_await create_view_storage(session, changed, has_data);
  co_await drop_from_shards(session, *view);
  co_await session.catalog.replace_entry(*view, std::move(changed));
}

void check_concurrent_refresh(const RelationDescriptor& view) {
  if (!view.get_view().is_populated) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "CONCURRENTLY cannot be used when the materialized view is not populated");
  }
  const auto identifies_rows = [](const IndexDescriptor& index) {
    return index.is_unique && index.state == IndexState::kValid && index.predicate.empty() &&
           std::ranges::all_of(index.keys,
                               [](const IndexKey& key) { return key.column.has_value(); });
  };
  if (std::ranges::any_of(view.indexes, identifies_rows)) return;
  throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                 R"(cannot refresh materialized view "{}.{}" concurrently)", view.schema, view.name)
      .with_hint(
          "Create a unique index with no WHERE clause on one or more columns of the "
          "materialized view.");
}

// Readers keep the old row versions until the commit. The lock on the entry excludes other writers.
Task<> replace_rows(SessionContext& session, DescriptorPtr view) {
  check_concurrent_refresh(*view);
  require_latest_rows(session, *view, "concurrently refreshing");
  session.statement->uses_tables = true;
  TargetLocks target_locks(session);
  const auto insertion = co_await plan_row_insertion(session, *view, target_locks);
  std::vector<DescriptorPtr> tables{make_target_table(*view)};
  const auto deletion = co_await plan_definition_query(
      session, fmt::format("DELETE FROM target.{}", format_name(view->name)), std::move(tables));
  co_await session.transaction.run_plan(deletion);
  co_await session.transaction.run_plan(insertion);
}

}  // namespace

Task<std::optional<uint64_t>> create_materialized_view(
    SessionContext& session, const ast::CreateMaterializedViewStatement& statement) {
  std::optional<uint64_t> row_count;
  co_await retry_stale_query(session, [&] { return insert_view(session, statement, row_count); });
  co_return row_count;
}

Task<> refresh_materialized_view(SessionContext& session, const ast::RefreshStatement& statement) {
  const DescriptorPtr view = co_await lock_object(session, {.name = statement.name},
                                                  /*requires_kind=*/false);
  if (!view->is_materialized_view()) {
    throw SqlError(view->kind == RelationKind::kTable ? SqlState::kFeatureNotSupported
                                                      : SqlState::kWrongObjectType,
                   R"("{}" is not a materialized view)", view->name);
  }
  // The owner's functions must leave nothing that later runs with the privileges of the caller.
  const SessionSettings::Snapshot settings = session.settings.take_snapshot();
  const bool was_restricted = session.block->exchange_security_restriction(true);
  const absl::Cleanup end_restriction = [&] {
    session.block->exchange_security_restriction(was_restricted);
    session.settings.restore_snapshot(settings);
  };
  co_await retry_stale_query(session, [&] {
    return run_as_owner(session, view->oid,
                        statement.is_concurrent
                            ? replace_rows(session, view)
                            : replace_storage(session, view, statement.has_data));
  });
}

}  // namespace tessera
