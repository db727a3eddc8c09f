#include "coordinator/commands/ddl/table_storage.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/copy/restore_mode.h"
#include "coordinator/commands/ddl/dropped_expression_log.h"
#include "coordinator/commands/ddl/rewrite_log.h"
#include "coordinator/commands/ddl/rewrite_manifest.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/execution/command_runner.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/bound_form.h"
#include "sql/parser/parser.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/speculative_update.h"
#include "sql/plan/stored_text.h"
#include "sql/plan/user_function.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

constexpr uint64_t kNoVersion = 0;
constexpr uint64_t kFirstVersion = 1;
// Conversions use the source's columns without a qualifier, so these names must differ from them.
constexpr std::string_view kManifestKeyName = R"("........manifest.key........")";
constexpr std::string_view kManifestValueName = R"("........manifest.value........")";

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

void raise_volatility(const PlanNode& node, Volatility& volatility) {
  PlanOperation operation = node.operation;
  for_each_expression(operation, [&](const ExpressionPtr& expression) {
    if (expression->volatility == Volatility::kVolatile) volatility = Volatility::kVolatile;
    visit_expression(*expression, [&](const Expression& part) {
      if (part.function != nullptr) volatility = std::max(volatility, part.function->volatility);
      if (part.kind == ExpressionKind::kSessionCall &&
          (!part.user_function || part.user_function->routine->get_routine().volatility != 'i'))
        volatility = std::max(volatility, Volatility::kStable);
    });
  });
  for (const PlanNodePtr& input : node.inputs) raise_volatility(*input, volatility);
}

Task<std::shared_ptr<const StatementPlan>> plan_composed_statement(
    SessionContext& session, std::string text, std::vector<DescriptorPtr> tables,
    RowCopyOptions options, std::vector<DataType> parameter_types = {}) {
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
          context.exposes_row_keys =
              options.keeps_row_keys || options.manifest || options.distribution_manifest ||
              !options.selected_keys.empty() || !options.omitted_keys.empty();
          context.assigns_row_keys = options.keeps_row_keys;
          plan = plan_statement(parse_statements(text).front(), context, parameter_types,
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

Task<std::shared_ptr<const StatementPlan>> plan_conversion(SessionContext& session,
                                                           const RelationDescriptor& source,
                                                           const std::string& conversion) {
  std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(source)};
  return plan_definition_query(session,
                               fmt::format("SELECT {} FROM {}", conversion,
                                           format_qualified_name(source.get_qualified_name())),
                               std::move(tables));
}

// Returns a subquery with the column `key`.
std::string format_key_list(std::span<const std::string> keys) {
  const auto append_hex = [](std::string* text, const std::string& key) {
    *text += absl::BytesToHexString(key);
  };
  return fmt::format(
      "(SELECT pg_catalog.decode(hex, 'hex') AS key FROM pg_catalog.unnest("
      "pg_catalog.string_to_array('{}', ',')) hex OFFSET 0)",
      absl::StrJoin(keys, ",", append_hex));
}

// Creates the target of `record`, and its manifest if it needs one. Returns whether it has rows.
Task<bool> load_rewritten_rows(SessionContext& session, RewriteRecord& record) {
  const RelationDescriptor& source = record.source;
  const RelationDescriptor& target = record.target;
  const ManifestKind kind = co_await choose_manifest_kind(session, record);
  if (kind == ManifestKind::kRows) {
    const RelationDescriptor manifest = co_await load_manifest(session, record, kind);
    const RowCopyOptions options{.keeps_row_keys = record.keeps_row_keys()};
    const auto plan = co_await plan_row_copy(session, manifest, target, {}, options);
    co_return co_await load_new_table(session, target, plan) > 0;
  }
  RowCopyOptions options{.keeps_row_keys = record.keeps_row_keys(),
                         .qualifies_row_keys = record.has_ambiguous_keys()};
  if (kind == ManifestKind::kComputedKeys) {
    options.distribution_manifest =
        std::make_shared<RelationDescriptor>(co_await load_manifest(session, record, kind));
  }
  const auto plan = co_await plan_row_copy(session, source, target, record.new_values, options);
  const bool has_rows = co_await load_new_table(session, target, plan) > 0;
  if (kind == ManifestKind::kKeys && (has_rows || source.placement == target.placement))
    co_await load_manifest(session, record, kind);
  co_return has_rows;
}

}  // namespace

Task<std::shared_ptr<const StatementPlan>> plan_row_copy(SessionContext& session,
                                                         RelationDescriptor source,
                                                         RelationDescriptor target,
                                                         const ColumnValues& new_values,
                                                         const RowCopyOptions& options) {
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
  const std::string alias = source.name == "other" ? "another" : "other";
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
    if (options.distribution_manifest && index == target.placement.distribution_column)
      values.back() = fmt::format("{}.{}", alias, kManifestValueName);
  }
  std::string row_key = fmt::format("{}.{}", format_name(source.name), kRowKeyColumnName);
  if (options.qualifies_row_keys) {
    row_key = fmt::format("({} || {}.{}::pg_catalog.text::pg_catalog.bytea)", row_key,
                          format_name(source.name), kRowShardColumnName);
  }
  if (options.keeps_row_keys) values.push_back(row_key);
  std::string source_item = "source." + format_name(source.name);
  if (!options.selected_keys.empty()) {
    // OFFSET keeps the condition out of the scan, whose filter cannot read a row's key.
    source_item = fmt::format("(SELECT *, {} FROM {} OFFSET 0) {}", kRowKeyColumnName, source_item,
                              format_name(source.name));
  }
  std::vector<DataType> parameter_types;
  if (options.reads_parameters) {
    std::vector<std::string> items;
    for (const ColumnDescriptor& column : source.columns) {
      if (column.is_dropped) continue;
      parameter_types.push_back(column.type);
      items.push_back(fmt::format("${} AS {}", parameter_types.size(), format_name(column.name)));
    }
    source_item = fmt::format("(SELECT {} OFFSET 0) {}", absl::StrJoin(items, ", "),
                              format_name(source.name));
  }
  std::string text =
      fmt::format("INSERT INTO target.{} {} SELECT {} FROM {}", format_name(target.name),
                  names.empty() ? "" : "(" + absl::StrJoin(names, ", ") + ")",
                  absl::StrJoin(values, ", "), source_item);
  std::vector<DescriptorPtr> tables;
  const auto add_table = [&](RelationDescriptor table, std::string schema) {
    table.schema = std::move(schema);
    // The global entries of `target` can be incomplete.
    table.primary_key.clear();
    tables.push_back(std::make_shared<RelationDescriptor>(std::move(table)));
    return format_qualified_name(tables.back()->get_qualified_name());
  };
  if (const DescriptorPtr& manifest = options.distribution_manifest) {
    text += fmt::format(
        " JOIN (SELECT {0}, {1} FROM {2} OFFSET 0) {3} ({4}, {5}) ON {3}.{4} = {6}",
        kRowKeyColumnName,
        format_name(manifest->columns[manifest->placement.distribution_column].name),
        add_table(*manifest, "manifest"), alias, kManifestKeyName, kManifestValueName, row_key);
  }
  std::string_view keyword = "WHERE";
  const auto add_condition = [&](std::string_view predicate, std::string_view from_item,
                                 std::string_view condition) {
    text += fmt::format(" {} {} (SELECT FROM {} {} WHERE {})", std::exchange(keyword, "AND"),
                        predicate, from_item, alias, condition);
  };
  const auto exclude_matches = [&](std::string_view from_item, std::string_view condition) {
    add_condition("NOT EXISTS", from_item, condition);
  };
  const std::string is_listed =
      fmt::format("{}.key = {}.{}", alias, format_name(source.name), kRowKeyColumnName);
  if (!options.selected_keys.empty())
    add_condition("EXISTS", format_key_list(options.selected_keys), is_listed);
  if (!options.omitted_keys.empty())
    exclude_matches(format_key_list(options.omitted_keys), is_listed);
  if (options.manifest) {
    // OFFSET keeps the condition out of the scan, whose filter cannot read a row's key.
    exclude_matches(fmt::format("(SELECT {} AS key FROM {} OFFSET 0)", kRowKeyColumnName,
                                add_table(*options.manifest, "manifest")),
                    fmt::format("{}.key = {}", alias, row_key));
  }
  if (options.skips_existing_keys) {
    std::vector<std::string> conditions;
    for (const uint32_t index : target.primary_key) {
      conditions.push_back(
          fmt::format("{}.{} = {}.{}", alias, format_name(target.columns[index].name),
                      format_name(source.name), format_name(source.columns[index].name)));
    }
    exclude_matches(add_table(target, "existing"), absl::StrJoin(conditions, " AND "));
  }
  tables.push_back(std::make_shared<RelationDescriptor>(std::move(source)));
  tables.push_back(std::make_shared<RelationDescriptor>(std::move(target)));
  return plan_composed_statement(session, std::move(text), std::move(tables), options,
                                 std::move(parameter_types));
}

Task<std::shared_ptr<const StatementPlan>> plan_keyed_scan(SessionContext& session,
                                                           RelationDescriptor relation) {
  std::string text = fmt::format("SELECT *, {} FROM {}", kRowKeyColumnName,
                                 format_qualified_name(relation.get_qualified_name()));
  std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(std::move(relation))};
  return plan_keyed_query(session, std::move(text), std::move(tables));
}

Task<std::shared_ptr<const StatementPlan>> plan_keyed_query(SessionContext& session,
                                                            std::string text,
                                                            std::vector<DescriptorPtr> tables) {
  return plan_composed_statement(session, std::move(text), std::move(tables),
                                 {.keeps_row_keys = true});
}

Task<std::shared_ptr<const StatementPlan>> plan_definition_query(
    SessionContext& session, std::string text, std::vector<DescriptorPtr> tables) {
  return plan_composed_statement(session, std::move(text), std::move(tables), {});
}

Task<Volatility> find_conversion_volatility(SessionContext& session,
                                            const RelationDescriptor& source,
                                            const std::string& conversion) {
  const auto plan = co_await plan_conversion(session, source, conversion);
  Volatility volatility = Volatility::kImmutable;
  raise_volatility(*plan->root, volatility);
  // A call without columns can have become a subquery.
  for (const Subquery& subquery : plan->subqueries) {
    if (subquery.root) raise_volatility(*subquery.root, volatility);
  }
  co_return volatility;
}

Task<bool> calls_stored_function(SessionContext& session, const RelationDescriptor& source,
                                 const std::string& conversion) {
  co_return (co_await plan_conversion(session, source, conversion))->has_user_calls;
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

Task<> drop_from_shards(SessionContext& session, const RelationDescriptor& relation,
                        uint64_t final_version) {
  co_await change_version(session, relation, relation.version, final_version);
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
    co_await record_dropped_expressions(session, *table, changed);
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
  RewriteRecord record{*table, changed, std::move(new_values)};
  for (const DescriptorPtr& entry : session.catalog.get_definition_types()) {
    if (entry) record.entries[entry->oid] = entry;
  }
  bool has_rows = false;
  {
    const absl::Cleanup end_log = [&,
                                   outer_log = session.catalog.set_routine_log(&record.entries)] {
      session.catalog.set_routine_log(outer_log);
    };
    has_rows = co_await load_rewritten_rows(session, record);
  }
  co_await retire_rewritten_relation(session, std::move(record), has_rows);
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
