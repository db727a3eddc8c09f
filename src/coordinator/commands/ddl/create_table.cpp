#include "coordinator/commands/ddl/create_table.h"

#include "catalog/row_expiry.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_constraints.h"
#include "coordinator/commands/ddl/table_like.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/execution/session_checkpoint.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/state/session_computation.h"
#include "coordinator/state/transaction_block.h"
#include "coordinator/state/undo_scope.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/view_binder.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

using CommitAction = ast::CreateTableStatement::CommitAction;

// Each further attempt needs another concurrent change of a table's definition.
constexpr int kMaxAttemptCount = 8;

// Returns the new table without columns, or nothing if IF NOT EXISTS skips the statement.
Task<std::optional<RelationDescriptor>> prepare_table(SessionContext& session,
                                                      const ast::CreateTableStatement& statement) {
  RelationDescriptor table = co_await prepare_relation(session, statement.table,
                                                       RelationKind::kTable, statement.persistence);
  if (statement.if_not_exists) {
    if (co_await is_creation_skipped(session, table, /*if_not_exists=*/true))
      co_return std::nullopt;
  }
  if (statement.commit_action != CommitAction::kNone &&
      table.persistence != RelationPersistence::kTemporary) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "ON COMMIT can only be used on temporary tables");
  }
  if (statement.commit_action == CommitAction::kDeleteRows && statement.partition_key) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "ON COMMIT DELETE ROWS is not supported for a partitioned table");
  }
  apply_relation_options(statement.options, /*is_reset=*/false, table);
  co_return table;
}

void assign_storage(SessionContext& session, RelationDescriptor& table) {
  assign_relation_id(session, table);
  assign_single_shard(session, table);
}

Task<DescriptorPtr> insert_table_entry(SessionContext& session, RelationDescriptor table,
                                       CommitAction commit_action) {
  parse_row_expiry(table);
  co_await resolve_relation_placeholders(session, table);
  co_await bind_table_expressions(session, table);
  DescriptorPtr stored = co_await session.catalog.insert_entry(std::move(table));
  if (commit_action == CommitAction::kDeleteRows || commit_action == CommitAction::kDrop) {
    session.catalog.get_temporary_schema().commit_actions[stored->oid] = commit_action;
  }
  co_return stored;
}

// `tables` are those that `query` uses.
Task<std::shared_ptr<const StatementPlan>> plan_query_insertion(
    SessionContext& session, const ast::Statement& query, std::span<const DataType> parameter_types,
    std::vector<DescriptorPtr> tables, const RelationDescriptor& table,
    const RowSecurityRules* row_security) {
  // No identifier is this long, so the new table cannot hide one that the query names.
  const auto target = std::make_shared<RelationDescriptor>(table);
  target->schema.assign(64, ' ');
  tables.push_back(target);
  auto select = std::make_shared<ast::SelectStatement>(std::get<ast::SelectStatement>(query.node));
  // A modifying WITH query must be at the top level.
  const ast::Statement insert{
      .node = ast::InsertStatement{.with = std::exchange(select->with, {}),
                                   .table = make_table_name(target->get_qualified_name()),
                                   .source = select}};
  std::shared_ptr<const StatementPlan> plan;
  co_await run_binding(
      session,
      [&](BindingContext context) {
        context.row_security = row_security;
        plan = plan_statement(insert, context, parameter_types).plan;
      },
      tables);
  co_return plan;
}

Task<> create_table_from_query(SessionContext& session,
                               const ast::CreateTableAsStatement& statement,
                               std::span<const DataType> parameter_types, const Row& parameters,
                               std::optional<uint64_t>& row_count) {
  const ast::Statement& query = *statement.query;
  std::vector<DescriptorPtr> tables;
  PlannedStatement source;
  std::shared_ptr<const RowSecurityRules> row_security;
  TargetLocks target_locks(session);
  for (bool is_locked = false; !is_locked;) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    tables = co_await session.catalog.find_tables(query.referenced_tables,
                                                  SessionCatalog::Source::kCatalog);
    std::vector<DescriptorPtr> shared_relations = tables;
    std::erase_if(shared_relations, std::not_fn(is_shared_relation));
    if (!co_await session.catalog.lock_resolved_relations(shared_relations, stamp)) continue;
    row_security = co_await load_row_security_rules(session, tables);
    std::vector<RelationUse> uses;
    co_await run_unauthorized_binding(
        session,
        [&](BindingContext context) {
          context.row_security = row_security.get();
          source = plan_statement(query, context, parameter_types, ParameterPolicy::kDeclaredOnly);
        },
        tables, &uses);
    if (!statement.has_data) break;
    co_await authorize_relation_uses(session, uses);
    is_locked = co_await target_locks.lock_relations(source.plan->relations, uses, stamp);
  }
  std::optional<RelationDescriptor> table = co_await prepare_table(session, statement.definition);
  if (!table) co_return;
  std::vector<std::string> column_names;
  for (const ast::ColumnDefinition& column : statement.definition.columns)
    column_names.push_back(column.name.name);
  add_result_columns(source.plan->result_columns, column_names, *table);
  assign_storage(session, *table);
  if (statement.has_data) {
    // The entry is inserted after the query has run, which is too late to report a duplicate name.
    if (!statement.definition.if_not_exists)
      co_await is_creation_skipped(session, *table, /*if_not_exists=*/false);
    session.statement->uses_tables = true;
    const SessionProgress::Scope progress(session.progress, "CREATE TABLE AS", &*table);
    const auto plan = co_await plan_query_insertion(session, query, parameter_types, tables, *table,
                                                    row_security.get());
    row_count = co_await load_new_table(session, *table, plan, parameters);
  }
  const DescriptorPtr stored =
      co_await insert_table_entry(session, std::move(*table), statement.definition.commit_action);
  if (!statement.has_data) co_await create_on_shards(session, *stored);
}

}  // namespace

Task<RelationDescriptor> prepare_relation(SessionContext& session, const ast::TableName& name,
                                          RelationKind kind, char persistence) {
  const auto requested = static_cast<RelationPersistence>(persistence);
  ast::TableName qualified_name = name;
  if (requested == RelationPersistence::kTemporary && name.schema.empty())
    qualified_name.schema = kTemporarySchemaAlias;
  RelationDescriptor relation = co_await session.catalog.prepare_entry(qualified_name, kind);
  if (is_temporary_schema(relation.schema))
    session.block->reject_if_restricted("create temporary table");
  if (requested == RelationPersistence::kPermanent) co_return relation;
  if ((requested == RelationPersistence::kTemporary) != is_temporary_schema(relation.schema)) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "temporary schemas have exactly the temporary relations");
  }
  relation.persistence = requested;
  co_return relation;
}

Task<bool> is_creation_skipped(SessionContext& session, const RelationDescriptor& entry,
                               bool if_not_exists) {
  const DescriptorPtr existing =
      co_await session.catalog.find_entry(get_name_key(entry), SessionCatalog::Source::kCatalog);
  if (!existing) co_return false;
  if (existing->kind == RelationKind::kType) throw make_duplicate_entry_error(*existing);
  if (!if_not_exists) throw make_duplicate_entry_error(entry);
  send_skip_notice(session, make_duplicate_entry_error(entry));
  co_return true;
}

Task<> create_table(SessionContext& session, ast::CreateTableStatement statement) {
  std::optional<RelationDescriptor> table = co_await prepare_table(session, statement);
  if (!table) co_return;
  if (statement.parent) co_return co_await create_partition(session, statement, std::move(*table));
  const std::vector<LikeSource> like_sources = co_await expand_like_clauses(session, statement);
  for (uint32_t index = 0; index < statement.columns.size(); ++index)
    co_await prepare_column_default(session, *table, index, statement.columns[index]);
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    bind_table_elements(statement, context, *table);
  });
  co_await name_primary_key(session, statement.constraints, *table);
  for (const LikeSource& source : like_sources) co_await copy_like_details(session, source, *table);
  if (statement.partition_key)
    co_await add_partition_key(session, *statement.partition_key, *table);
  assign_storage(session, *table);
  const DescriptorPtr stored =
      co_await insert_table_entry(session, std::move(*table), statement.commit_action);
  co_await create_on_shards(session, *stored);
  // A new table has no rows that could violate a key.
  for (auto& key : statement.constraints.foreign_keys) key.is_not_valid = false;
  co_await add_enforcing_constraints(session, stored, statement.constraints);
}

Task<std::optional<uint64_t>> create_table_as(SessionContext& session,
                                              const ast::CreateTableAsStatement& statement,
                                              std::span<const DataType> parameter_types,
                                              const Row& parameters) {
  std::optional<uint64_t> row_count;
  co_await retry_stale_query(session, [&] {
    return create_table_from_query(session, statement, parameter_types, parameters, row_count);
  });
  co_return row_count;
}

Task<> retry_stale_query(SessionContext& session, absl::FunctionRef<Task<>()> run_attempt) {
  const uint64_t irreversible_call_count = session.get_irreversible_call_count();
  const auto catalog_mark = session.catalog.create_mark();
  const SessionCheckpoint checkpoint(session);
  for (int attempt_count = 1;; ++attempt_count) {
    UndoScope scope(session.transaction);
    try {
      co_return co_await run_attempt();
    } catch (const SqlError& error) {
      const bool is_retryable =
          error.sqlstate == SqlState::kStalePlan || error.cause == ErrorCause::kChangedRow;
      if (!is_retryable || attempt_count == kMaxAttemptCount ||
          session.get_irreversible_call_count() != irreversible_call_count) {
        throw;
      }
    }
    co_await scope.undo_requests();
    session.catalog.restore_changes(*catalog_mark);
    checkpoint.restore_session();
  }
}

}  // namespace tessera
