#include "coordinator/commands/indexes/index_ddl.h"

#include <absl/algorithm/container.h>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/concurrent_index_ddl.h"
#include "coordinator/commands/indexes/index_readers.h"
#include "coordinator/commands/indexes/index_storage.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/index_definition.h"
#include "sql/binder/index_names.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// A build must read the latest rows. The isolation level of a statement that is alone in its
// transaction has no other effect.
void begin_index_statement(SessionContext& session, TransactionBlock& block,
                           std::string_view command, bool is_concurrent) {
  session.transaction.check_writable(command);
  if (is_concurrent) block.reject_inside_block(fmt::format("{} CONCURRENTLY", command));
  if (block.has_single_statement()) session.transaction.lower_isolation_level();
}

std::vector<std::string> list_constraint_names(const RelationDescriptor& table) {
  std::vector<std::string> names;
  for (const CheckConstraint& check : table.check_constraints) names.push_back(check.name);
  for (const ForeignKey& key : table.foreign_keys) names.push_back(key.name);
  return names;
}

Task<> name_index(SessionContext& session, const RelationDescriptor& table,
                  const ast::IndexDefinition& definition, IndexDescriptor& index) {
  std::vector<std::string> used_names;
  if (index.is_constraint) used_names = list_constraint_names(table);
  if (absl::c_linear_search(used_names, index.name)) {
    throw SqlError(SqlState::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", index.name, table.name);
  }
  if (!index.name.empty()) co_return;
  index.name = co_await session.catalog.choose_relation_name(
      table.schema, table.name,
      join_index_column_names(definition, session.create_binding_context({})),
      get_name_suffix(index), std::move(used_names));
}

bool is_same_constraint(const IndexDescriptor& left, const IndexDescriptor& right) {
  return left.keys == right.keys && left.included_columns == right.included_columns &&
         left.has_equal_nulls == right.has_equal_nulls && left.timing == right.timing &&
         left.is_exclusion == right.is_exclusion && left.is_gist == right.is_gist &&
         left.predicate == right.predicate;
}

struct LockedIndex {
  // Null if there is no relation of that name.
  DescriptorPtr table;
  // Null for the primary key.
  const IndexDescriptor* index = nullptr;

  [[nodiscard]] uint32_t get_position() const { return index - table->indexes.data(); }
};

// Every change of an index locks only its table's entry first.
Task<LockedIndex> lock_index(SessionContext& session, const ast::TableName& name) {
  while (const DescriptorPtr entry =
             co_await session.catalog.find_relation(name, Source::kCatalog)) {
    if (entry->kind != RelationKind::kIndex) {
      throw SqlError(SqlState::kWrongObjectType, R"("{}" is not an index)", name.name);
    }
    const DescriptorPtr table = co_await session.catalog.lock_entry(
        session.catalog.make_oid_key(entry->get_indexed_table_oid()));
    const IndexDescriptor* index = table ? find_index(*table, entry->name) : nullptr;
    if (index != nullptr || (table && table->primary_key_name == entry->name)) {
      co_return LockedIndex{table, index};
    }
    if (session.transaction.is_repeatable_read()) break;
  }
  co_return LockedIndex{};
}

// Waits for the cursors that read what a REINDEX without CONCURRENTLY replaces.
Task<> wait_for_replaced_readers(SessionContext& session, const ast::ReindexStatement& statement,
                                 const LockedIndex& locked) {
  if (statement.is_concurrent || !is_shared_relation(locked.table)) co_return;
  std::vector<RelationId> index_ids;
  if (locked.index == nullptr && has_global_primary_key(*locked.table))
    index_ids.push_back(locked.table->primary_key_index_id);
  for (const IndexDescriptor& index : locked.table->indexes) {
    if (statement.is_table || &index == locked.index) index_ids.push_back(index.id);
  }
  if (!index_ids.empty()) co_await wait_for_index_readers(session, std::move(index_ids));
}

Task<> drop_locked_index(SessionContext& session, LockedIndex locked, std::string name,
                         const ast::DropIndexStatement& statement) {
  if (locked.index == nullptr || locked.index->is_constraint) throw make_required_index_error(name);
  co_await drop_index_dependents(session, locked.table, locked.index->oid, name,
                                 statement.is_cascading);
  const ast::TableName qualified_name{locked.table->schema, name};
  locked = co_await lock_index(session, qualified_name);
  // A failover of the catalog's shard can have released the table's lock.
  if (locked.index == nullptr) {
    throw SqlError(SqlState::kSerializationFailure,
                   R"(could not serialize access: index "{}" was dropped concurrently)", name);
  }
  if (statement.is_concurrent) {
    co_await remove_index_concurrently(session, locked.table, *locked.index);
  } else {
    const uint32_t index_oid = locked.index->oid;
    DescriptorPtr table = co_await remove_table_index(session, locked.table, locked.get_position());
    co_await drop_unindexed_foreign_keys(session, std::move(table), index_oid, "index " + name,
                                         statement.is_cascading);
  }
}

Task<DescriptorPtr> store_built_index(SessionContext& session, DescriptorPtr table,
                                      RelationDescriptor changed, uint32_t position) {
  IndexDescriptor& index = changed.indexes[position];
  index.id = session.loop.id_allocator.allocate_unique_id();
  index.state = IndexState::kValid;
  index.has_outdated_entries = false;
  const bool is_new = position == table->indexes.size();
  co_await lock_table_rows(session, *table, "indexing",
                           is_new ? kWriteBlockingChangeLock : LockMode::kAccessExclusive);
  co_await change_table_storage(session, *table, {index.id, 0, kValidIndexVersion});
  table = co_await store_table_version(session, table, std::move(changed));
  co_await build_index(session, table, position);
  co_return table;
}

Task<> drop_index_storage(SessionContext& session, const RelationDescriptor& table,
                          uint32_t position) {
  const RelationVersion storage = get_index_storage(table.indexes[position]);
  return change_table_storage(session, table, {storage.relation_id, storage.version, 0});
}

// Adds and builds `index`, which has its name.
Task<DescriptorPtr> add_table_index(SessionContext& session, DescriptorPtr table, NewIndex index) {
  check_index_count(*table);
  RelationDescriptor changed = *table;
  append_new_index(index, changed);
  co_return co_await store_built_index(session, table, std::move(changed), table->indexes.size());
}

}  // namespace

// The rows are the local entries of a primary key, so only global ones can be rebuilt.
Task<DescriptorPtr> rebuild_primary_key(SessionContext& session, DescriptorPtr table) {
  if (!has_global_primary_key(*table)) co_return table;
  RelationDescriptor changed = *table;
  changed.primary_key_index_id = session.loop.id_allocator.allocate_unique_id();
  co_await lock_table_rows(session, *table, "indexing");
  co_await change_table_storage(session, *table,
                                {table->primary_key_index_id, kValidIndexVersion, 0});
  co_await change_table_storage(session, *table,
                                {changed.primary_key_index_id, 0, kValidIndexVersion});
  table = co_await store_table_version(session, table, std::move(changed));
  co_await build_index(session, table, BoundIndex::kPrimaryKey);
  co_return table;
}

Task<DescriptorPtr> rebuild_table_index(SessionContext& session, DescriptorPtr table,
                                        uint32_t position) {
  DescriptorPtr rebuilt = co_await store_built_index(session, table, *table, position);
  co_await drop_index_storage(session, *table, position);
  co_return rebuilt;
}

Task<> rebuild_changed_indexes(SessionContext& session, DescriptorPtr old_table,
                               DescriptorPtr table) {
  for (uint32_t position = 0; position < table->indexes.size(); ++position) {
    const IndexDescriptor& index = old_table->indexes[position];
    // In the other states, no statement adds or reads entries.
    if (index.state != IndexState::kValid && index.state != IndexState::kBuilding) continue;
    bool is_changed = false;
    co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
      const auto is_equal = [](const ExpressionPtr& left, const ExpressionPtr& right) {
        return !left || are_expressions_equal(*left, *right);
      };
      const BoundIndex old_index = bind_table_index(*old_table, position, context);
      const BoundIndex new_index = bind_table_index(*table, position, context);
      is_changed = !std::ranges::equal(old_index.keys, new_index.keys, is_equal) ||
                   !is_equal(old_index.predicate, new_index.predicate);
    });
    if (!is_changed) continue;
    if (index.state == IndexState::kBuilding) {
      throw SqlError(SqlState::kObjectInUse,
                     R"(cannot change a function of index "{}" because its build has not ended)",
                     index.name)
          .with_hint("Wait for the build. If it has failed, drop or reindex the index.");
    }
    const bool is_single_statement = session.statement->depth == 0 && session.block != nullptr &&
                                     session.block->has_single_statement();
    const bool has_old_snapshot = !is_single_statement &&
                                  !session.catalog.has_created_relation(table->id) &&
                                  session.settings.get_transaction_modes().isolation_level >=
                                      ast::IsolationLevel::kRepeatableRead;
    // The transaction's own writes need a unique index, so that one is built from the latest rows.
    if (!has_old_snapshot || index.is_unique) {
      if (is_single_statement || has_old_snapshot) session.transaction.lower_isolation_level();
      table = co_await rebuild_table_index(session, table, position);
      if (has_old_snapshot) session.catalog.record_unreadable_index(table->indexes[position].id);
      continue;
    }
    // upgrade_indexes builds it after the commit.
    RelationDescriptor changed = *table;
    changed.indexes[position].has_outdated_entries = true;
    table = co_await store_table_version(session, table, std::move(changed));
  }
}

Task<DescriptorPtr> remove_table_index(SessionContext& session, DescriptorPtr table,
                                       uint32_t position) {
  RelationDescriptor changed = *table;
  changed.indexes.erase(changed.indexes.begin() + position);
  DescriptorPtr stored = co_await store_table_version(session, table, std::move(changed));
  co_await drop_index_storage(session, *table, position);
  co_return stored;
}

Task<DescriptorPtr> add_unique_constraints(SessionContext& session, DescriptorPtr table,
                                           std::span<const ast::IndexDefinition> constraints,
                                           bool has_new_primary_key) {
  std::vector<std::pair<NewIndex, const ast::IndexDefinition*>> indexes;
  for (const ast::IndexDefinition& definition : constraints) {
    NewIndex index = bind_index_definition(definition, *table, session.create_binding_context({}));
    if (has_new_primary_key && is_same_constraint(index.descriptor, make_primary_key_index(*table)))
      continue;
    const auto earlier = absl::c_find_if(indexes, [&](const auto& other) {
      return is_same_constraint(other.first.descriptor, index.descriptor);
    });
    if (earlier == indexes.end()) {
      indexes.emplace_back(std::move(index), &definition);
    } else if (earlier->first.descriptor.name.empty()) {
      earlier->first.descriptor.name = index.descriptor.name;
    }
  }
  for (auto& [index, definition] : indexes) {
    co_await name_index(session, *table, *definition, index.descriptor);
    table = co_await add_table_index(session, table, std::move(index));
  }
  co_return table;
}

Task<> create_index(SessionContext& session, TransactionBlock& block,
                    const ast::CreateIndexStatement& statement) {
  begin_index_statement(session, block, "CREATE INDEX", statement.is_concurrent);
  const DescriptorPtr table = co_await lock_existing_table(session, statement.table);
  NewIndex index;
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    index = bind_index_definition(statement.index, *table, context);
  });
  co_await name_index(session, *table, statement.index, index.descriptor);
  RelationDescriptor entry = *table;
  entry.name = index.descriptor.name;
  if (co_await is_creation_skipped(session, entry, statement.if_not_exists)) co_return;
  const SessionProgress::Scope progress(
      session.progress, statement.is_concurrent ? "CREATE INDEX CONCURRENTLY" : "CREATE INDEX",
      table.get());
  if (statement.is_concurrent) {
    co_await add_index_concurrently(session, table, std::move(index));
  } else {
    co_await add_table_index(session, table, std::move(index));
  }
}

Task<> drop_indexes(SessionContext& session, TransactionBlock& block,
                    const ast::DropIndexStatement& statement) {
  begin_index_statement(session, block, "DROP INDEX", statement.is_concurrent);
  std::vector<ast::TableName> names;
  for (const ast::TableName& name : statement.indexes) {
    if (const LockedIndex locked = co_await lock_index(session, name); locked.table) {
      if (!statement.is_concurrent) co_await exclude_table_readers(session, locked.table);
      names.push_back(make_table_name({locked.table->schema, name.name}));
    } else if (statement.if_exists) {
      session.send_notice(
          NoticeSeverity::kNotice,
          {SqlState::kSuccessfulCompletion, R"(index "{}" does not exist, skipping)", name.name});
    } else {
      co_await session.catalog.check_schema(name);
      throw SqlError(SqlState::kUndefinedObject, R"(index "{}" does not exist)", name.name);
    }
  }
  for (const ast::TableName& name : names) {
    // A name can repeat.
    const LockedIndex locked = co_await lock_index(session, name);
    if (locked.table) co_await drop_locked_index(session, locked, name.name, statement);
  }
}

Task<> rebuild_indexes(SessionContext& session, TransactionBlock& block,
                       const ast::ReindexStatement& statement) {
  begin_index_statement(session, block, "REINDEX", statement.is_concurrent);
  LockedIndex locked;
  if (statement.is_table) {
    locked.table = co_await lock_existing_table(session, statement.relation);
  } else {
    locked = co_await lock_index(session, statement.relation);
    if (!locked.table) throw make_undefined_table_error(statement.relation);
  }
  DescriptorPtr table = locked.table;
  const SessionProgress::Scope progress(
      session.progress, statement.is_concurrent ? "REINDEX CONCURRENTLY" : "REINDEX", table.get());
  if (locked.index == nullptr && statement.is_concurrent && has_global_primary_key(*table)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "REINDEX CONCURRENTLY of a global primary key is not supported");
  }
  // This wait blocks no writer, unlike the one for the cursors that start during the build.
  co_await wait_for_replaced_readers(session, statement, locked);
  if (locked.index == nullptr) table = co_await rebuild_primary_key(session, table);
  for (uint32_t position = 0; position < locked.table->indexes.size(); ++position) {
    const IndexDescriptor& index = locked.table->indexes[position];
    if (!statement.is_table && &index != locked.index) continue;
    if (statement.is_concurrent) {
      if (index.is_verified_later()) {
        throw SqlError(
            SqlState::kFeatureNotSupported,
            "REINDEX CONCURRENTLY of a deferrable or exclusion constraint is not supported");
      }
      co_await rebuild_index_concurrently(session, table, index);
    } else {
      table = co_await rebuild_table_index(session, table, position);
    }
  }
  co_await wait_for_replaced_readers(session, statement, locked);
}

}  // namespace tessera
