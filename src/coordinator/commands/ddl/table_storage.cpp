#include "coordinator/commands/ddl/table_storage.h"

#include <absl/strings/str_join.h>

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/copy/restore_mode.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/execution/command_runner.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/bound_form.h"
#include "sql/parser/parser.h"
#include "sql/plan/speculative_update.h"
#include "sql/plan/stored_text.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

constexpr uint64_t kNoVersion = 0;
constexpr uint64_t kFirstVersion = 1;

Task<> change_version(SessionContext& session, const RelationDescriptor& relation,
                      uint64_t old_version, uint64_t new_version,
                      LockMode mode = LockMode::kAccessExclusive) {
  if (old_version != kNoVersion) co_await session.access_share_locks.lock_table(relation);
  if (session.catalog.record_locked_relation(relation.id) && old_version != kNoVersion) {
    if (relation.persistence != RelationPersistence::kTemporary &&
        !session.access_share_locks.has_announced_lock(relation.get_root_oid())) {
      // Writers then wait before they evaluate anything: see TargetLocks.
      co_await session.access_share_locks.announce_lock(make_writer_oid(relation.get_root_oid()));
    }
    co_await change_table_storage(
        session, relation, {relation.id, old_version, old_version, mode, /*is_tentative=*/true});
  }
  co_await change_table_storage(session, relation, {relation.id, old_version, new_version, mode});
}

// Returns `table` without the properties that make no difference to the rows that a plan reads,
// locks and writes.
RelationDescriptor strip_annotations(RelationDescriptor table) {
  std::erase_if(table.options,
                [](const auto& option) { return option.first != kSpeculationOptionName; });
  table.primary_key_name.clear();
  for (IndexDescriptor& index : table.indexes) index.name.clear();
  for (CheckConstraint& check : table.check_constraints) check.is_validated = false;
  for (ForeignKey& key : table.foreign_keys) key.is_validated = false;
  for (ReferencingKey& referencing : table.referencing_keys) referencing.key.is_validated = false;
  return table;
}

// Whether `changed` is `table` with further indexes or foreign keys.
bool adds_only_keys(const RelationDescriptor& table, RelationDescriptor changed) {
  const auto remove_additions = [](const auto& old_items, auto& items) {
    items.resize(std::min(items.size(), old_items.size()));
  };
  remove_additions(table.indexes, changed.indexes);
  remove_additions(table.foreign_keys, changed.foreign_keys);
  remove_additions(table.referencing_keys, changed.referencing_keys);
  return changed == table;
}

LockMode choose_lock_mode(const RelationDescriptor& table, const RelationDescriptor& changed) {
  // The caller has changed something that the table depends on.
  if (changed == table) return LockMode::kAccessExclusive;
  if (strip_annotations(changed) == strip_annotations(table)) return kOnlineChangeLock;
  return adds_only_keys(table, changed) ? kWriteBlockingChangeLock : LockMode::kAccessExclusive;
}

Task<std::shared_ptr<const StatementPlan>> plan_composed_statement(
    SessionContext& session, std::string text, std::vector<DescriptorPtr> tables,
    bool keeps_row_keys) {
  const size_t table_count = tables.size();
  std::ranges::copy(session.catalog.get_definition_types(), std::back_inserter(tables));
  for (size_t index = 0; index < table_count; ++index) {
    if (tables[index])
      std::ranges::copy(list_type_entries(*tables[index]), std::back_inserter(tables));
  }
  // A dump adds a primary key, which rewrites the table, after it has loaded the rows.
  const bool is_restore = is_restore_session(session.settings);
  try {
    std::shared_ptr<const StatementPlan> plan;
    co_await run_binding(
        session,
        [&](BindingContext context) {
          context.is_restore = is_restore;
          // A validation or a rewrite covers all rows.
          context.row_security = nullptr;
          context.exposes_row_keys = context.assigns_row_keys = keeps_row_keys;
          plan = plan_statement(parse_statements(text).front(), context, {},
                                ParameterPolicy::kDeclaredOnly)
                     .plan;
        },
        tables);
    co_return plan;
  } catch (SqlError& error) {
    // The client does not have this text.
    error.position = 0;
    throw;
  }
}

}  // namespace

Task<std::shared_ptr<const StatementPlan>> plan_row_copy(SessionContext& session,
                                                         RelationDescriptor source,
                                                         RelationDescriptor target,
                                                         const ColumnValues& new_values,
                                                         bool keeps_row_keys) {
  // Both keep their name, which errors show.
  source.schema = "source";
  target.schema = "target";
  target.definition = {};
  target.triggers.clear();
  // The caller checks these if values change.
  target.foreign_keys.clear();
  target.referencing_keys.clear();
  std::erase_if(target.check_constraints, [&](const CheckConstraint& check) {
    if (new_values.empty() || !check.is_validated) return true;
    // As in PostgreSQL, a check whose inputs stay the same is not evaluated, and needs no EXECUTE.
    return std::ranges::count(source.check_constraints, check) > 0 &&
           !mentions_whole_row(check.expression) &&
           std::ranges::none_of(new_values, [&](const auto& entry) {
             return mentions_column(check.expression, entry.first);
           });
  });
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (uint32_t index = 0; index < target.columns.size(); ++index) {
    ColumnDescriptor& column = target.columns[index];
    if (column.is_dropped || (index >= source.columns.size() && !new_values.contains(index)))
      continue;
    column.default_expression.clear();
    column.identity = ColumnIdentity::kNone;
    column.is_generated = false;
    names.push_back(format_name(column.name));
    const auto value = new_values.find(index);
    values.push_back(value != new_values.end() ? value->second
                                               : format_name(source.columns[index].name));
  }
  if (keeps_row_keys) {
    values.push_back(fmt::format("{}.{}", format_name(source.name), kRowKeyColumnName));
    // The source can be from release 0.1, which generated equal keys on different shards.
    if (source.is_hash_distributed() && !source.origin.is_rewrite) {
      values.back() = fmt::format("({} || {}.{}::pg_catalog.text::pg_catalog.bytea)", values.back(),
                                  format_name(source.name), kRowShardColumnName);
    }
  }
  std::string text =
      fmt::format("INSERT INTO target.{} {} SELECT {} FROM source.{}", format_name(target.name),
                  names.empty() ? "" : "(" + absl::StrJoin(names, ", ") + ")",
                  absl::StrJoin(values, ", "), format_name(source.name));
  std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(std::move(source)),
                                    std::make_shared<RelationDescriptor>(std::move(target))};
  return plan_composed_statement(session, std::move(text), std::move(tables), keeps_row_keys);
}

Task<std::shared_ptr<const StatementPlan>> plan_definition_query(
    SessionContext& session, std::string text, std::vector<DescriptorPtr> tables) {
  return plan_composed_statement(session, std::move(text), std::move(tables),
                                 /*keeps_row_keys=*/false);
}

Task<> change_table_storage(SessionContext& session, const RelationDescriptor& table,
                            RelationChange change) {
  const std::vector<ShardId> shard_ids =
      list_relation_shards(table, session.loop.cluster_view.get_shard_count());
  // The first shard's queue orders the requests for the whole table.
  const size_t first_count = change.is_tentative || change.lock_mode == kOnlineChangeLock ? 1 : 0;
  for (const auto part :
       {std::span(shard_ids).first(first_count), std::span(shard_ids).subspan(first_count)}) {
    if (part.empty()) continue;
    session.transaction.begin_statement();
    co_await session.transaction.get_distributed_transaction().change_relation(change, part);
  }
}

Task<DescriptorPtr> lock_existing_table(SessionContext& session, const ast::TableName& name) {
  if (DescriptorPtr table = co_await session.catalog.lock_table(name)) co_return table;
  co_await session.catalog.check_schema(name);
  throw make_undefined_table_error(name);
}

ColumnDescriptor make_dropped_column(size_t index) {
  return {.name = fmt::format("........pg.dropped.{}........", index + 1),
          .type = TypeId::kInt4,
          .is_dropped = true};
}

void assign_relation_id(SessionContext& session, RelationDescriptor& relation) {
  relation.id = session.loop.id_allocator.allocate_unique_id();
  relation.version = kFirstVersion;
  relation.origin = {};
  if (relation.partitioning) {
    PartitionTree tree = relation.partitioning.get_tree();
    tree.retired_rows.clear();
    tree.attachment_id = 0;
    relation.partitioning = Partitioning(std::move(tree));
  }
  assign_index_ids(relation, [&] { return session.loop.id_allocator.allocate_unique_id(); });
}

Task<> create_on_shards(SessionContext& session, const RelationDescriptor& relation) {
  session.catalog.record_created_relation(relation.id);
  co_await change_version(session, relation, kNoVersion, relation.version);
  for (const auto& [id, version] : list_index_storage(relation)) {
    co_await change_table_storage(session, relation, {id, kNoVersion, version});
  }
}

Task<> drop_from_shards(SessionContext& session, const RelationDescriptor& relation) {
  co_await change_version(session, relation, relation.version, kNoVersion);
  for (const auto& [id, version] : list_index_storage(relation)) {
    co_await change_table_storage(session, relation, {id, version, kNoVersion});
  }
}

Task<> lock_on_shards(SessionContext& session, const RelationDescriptor& table) {
  return change_version(session, table, table.version, table.version);
}

Task<> run_lock_request(SessionContext& session, ShardRequest request) {
  session.transaction.begin_statement();
  const std::unique_ptr<ShardStream> stream =
      session.transaction.get_distributed_transaction().start_request(std::move(request));
  std::string batch;
  co_await stream->read_batch(batch);
}

// A mode that blocks no statement needs only the first shard, which every other mode includes.
ShardRequest make_lock_request(const SessionContext& session, const RelationDescriptor& table,
                               LockPolicy policy) {
  ShardRequest request{
      .relation = table.get_relation_version(), .takes_locks = true, .relation_lock = policy};
  for (const ShardId shard_id :
       list_relation_shards(table, session.loop.cluster_view.get_shard_count())) {
    request.shards.push_back({.shard_id = shard_id});
    if (policy.mode < LockMode::kShare) break;
  }
  return request;
}

Task<> lock_on_shards(SessionContext& session, const RelationDescriptor& table, LockPolicy policy) {
  ShardRequest request = make_lock_request(session, table, policy);
  if (request.shards.size() > 1 && policy.mode < LockMode::kAccessExclusive &&
      policy.wait_policy == LockWaitPolicy::kWait) {
    // The first shard's queue orders the requests for the whole table. A transaction that this one
    // waits for can need another shard, so it must be able to overtake.
    ShardRequest tentative_request = request;
    tentative_request.is_tentative = true;
    ShardRequest first_request = tentative_request;
    first_request.shards.resize(1);
    tentative_request.shards.erase(tentative_request.shards.begin());
    co_await run_lock_request(session, std::move(first_request));
    co_await run_lock_request(session, std::move(tentative_request));
  }
  co_await run_lock_request(session, std::move(request));
}

// The rows must be read at a snapshot that is taken after a lock, unless nobody else can have
// written them.
void require_latest_rows(const SessionContext& session, const RelationDescriptor& table,
                         std::string_view action) {
  if (session.transaction.is_repeatable_read() && !session.catalog.has_created_relation(table.id)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "{} an existing table under REPEATABLE READ is not supported", action)
        .with_hint("Use a READ COMMITTED transaction.");
  }
}

Task<> lock_table_rows(SessionContext& session, const RelationDescriptor& table,
                       std::string_view action, LockMode mode) {
  require_latest_rows(session, table, action);
  return change_version(session, table, table.version, table.version, mode);
}

Task<> bind_table_expressions(SessionContext& session, RelationDescriptor& table,
                              const RelationDescriptor* previous) {
  if (list_stored_texts(table).empty() && table.bound_expressions.empty()) co_return;
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    update_bound_expressions(context, table, previous);
  });
}

Task<DescriptorPtr> store_table_version(SessionContext& session, DescriptorPtr table,
                                        RelationDescriptor changed) {
  const LockMode mode = choose_lock_mode(*table, changed);
  co_await bind_table_expressions(session, changed, table.get());
  if (mode == kOnlineChangeLock) {
    co_await session.access_share_locks.lock_table(*table);
    co_await lock_on_shards(session, *table, {mode});
  } else {
    changed.version = session.catalog.allocate_version();
    co_await change_version(session, *table, table->version, changed.version, mode);
  }
  co_return co_await session.catalog.replace_entry(*table, std::move(changed));
}

Task<DescriptorPtr> store_entry(SessionContext& session, DescriptorPtr entry,
                                RelationDescriptor changed) {
  if (entry->kind == RelationKind::kTable) {
    co_return co_await store_table_version(session, entry, std::move(changed));
  }
  co_return co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<> invalidate_table_plans(SessionContext& session, DescriptorPtr table) {
  RelationDescriptor changed = *table;
  changed.version = session.catalog.allocate_version();
  co_await session.access_share_locks.lock_table(*table);
  co_await change_table_storage(session, *table,
                                {table->id, table->version, changed.version, kOnlineChangeLock});
  co_await session.catalog.replace_entry(*table, std::move(changed));
}

Task<DescriptorPtr> rewrite_table(SessionContext& session, DescriptorPtr table,
                                  RelationDescriptor changed, std::string_view action,
                                  ColumnValues new_values) {
  reject_partition(*table, action);
  if (session.commands != nullptr) co_await session.commands->fill_stable_cursors();
  const SessionProgress::Scope progress(session.progress, "ALTER TABLE", table.get());
  session.progress.start_phase("waiting for writers");
  co_await lock_table_rows(session, *table, action);
  assign_relation_id(session, changed);
  record_rewrite_origin(*table, changed);
  changed.missing_values.clear();
  co_await bind_table_expressions(session, changed, table.get());
  const bool keeps_row_keys = table->primary_key.empty() && changed.primary_key.empty();
  const auto plan = co_await plan_row_copy(session, *table, changed, new_values, keeps_row_keys);
  co_await load_new_table(session, changed, plan);
  co_await drop_from_shards(session, *table);
  co_return co_await session.catalog.replace_entry(*table, std::move(changed));
}

Task<DescriptorPtr> replace_with_empty_table(SessionContext& session, DescriptorPtr table) {
  RelationDescriptor empty_table = *table;
  assign_relation_id(session, empty_table);
  co_await drop_from_shards(session, *table);
  co_await create_on_shards(session, empty_table);
  co_return co_await session.catalog.replace_entry(*table, std::move(empty_table));
}

}  // namespace tessera
