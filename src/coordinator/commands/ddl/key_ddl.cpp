#include "coordinator/commands/ddl/key_ddl.h"

#include <absl/algorithm/container.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "common/check.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/events/foreign_keys/key_definition.h"
#include "coordinator/events/foreign_keys/key_statements.h"

namespace tessera {
namespace {

// For a table that has a foreign key from or to a locked table, and so has not been dropped unless
// a failover has released that lock.
DescriptorPtr require_table(DescriptorPtr table, uint32_t oid) {
  if (table) return table;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not serialize access: the table with OID {} was dropped concurrently", oid);
}

Task<DescriptorPtr> lock_key_table(SessionContext& session, uint32_t oid) {
  co_return require_table(co_await session.catalog.lock_entry(session.catalog.make_oid_key(oid)),
                          oid);
}

Task<std::string> fetch_table_name(SessionContext& session, uint32_t oid) {
  co_return require_table(
      co_await session.catalog.find_object(oid, SessionCatalog::Source::kCatalog), oid)
      ->name;
}

Task<DescriptorPtr> change_table(SessionContext& session, uint32_t oid,
                                 absl::FunctionRef<void(RelationDescriptor&)> apply_change) {
  const DescriptorPtr table = co_await lock_key_table(session, oid);
  RelationDescriptor changed = *table;
  apply_change(changed);
  if (changed == *table) co_return table;
  co_return co_await store_table_version(session, table, std::move(changed));
}

void reject_pending_checks(SessionContext& session, const RelationDescriptor& table,
                           std::string_view command) {
  session.deferred_events.reject_pending_events(table, command);
}

Task<> validate_rows(SessionContext& session, uint32_t table_oid, const ForeignKey& key) {
  KeyStatements statements(session, table_oid, key, {});
  co_await statements.validate_table();
}

// After a type change, PostgreSQL creates the column's constraints again and then its other
// indexes. Gives those that a foreign key can select new OIDs, which follow the constraints'.
Task<DescriptorPtr> renumber_unique_indexes(SessionContext& session, DescriptorPtr table,
                                            uint32_t column_index) {
  for (IndexDescriptor index : std::vector(table->indexes)) {
    if (index.is_constraint || !index.is_unique || !index.predicate.empty() ||
        index.state != IndexState::kValid ||
        std::ranges::count(index.keys, column_index, &IndexKey::column) == 0)
      continue;
    const uint32_t old_oid = index.oid;
    co_await drop_index_dependents(session, table, old_oid, index.name, /*is_cascading=*/false);
    index.oid = co_await session.catalog.allocate_oid(get_max_index_oid(*table));
    RelationDescriptor changed = *table;
    if (changed.comments.contains(old_oid)) changed.comments[index.oid] = changed.comments[old_oid];
    if (changed.replica_identity_index_oid == old_oid)
      changed.replica_identity_index_oid = index.oid;
    changed.indexes.erase(std::ranges::find(changed.indexes, old_oid, &IndexDescriptor::oid));
    changed.indexes.push_back(std::move(index));
    table = co_await store_table_version(session, table, std::move(changed));
  }
  co_return table;
}

// Drops those keys to `table` that `depends_on_object` selects.
Task<DescriptorPtr> drop_referencing_keys(
    SessionContext& session, DescriptorPtr table, std::string object, bool is_cascading,
    absl::FunctionRef<bool(const ReferencingKey&)> depends_on_object) {
  DescriptorPtr newest = table;
  for (const ReferencingKey& referencing : table->referencing_keys) {
    if (!depends_on_object(referencing)) continue;
    const std::string table_name = co_await fetch_table_name(session, referencing.table_oid);
    const std::string constraint =
        fmt::format("constraint {} on table {}", referencing.key.name, table_name);
    if (!is_cascading) {
      throw SqlError(SqlState::kDependentObjectsStillExist,
                     "cannot drop {} because other objects depend on it", object)
          .with_detail(fmt::format("{} depends on {}", constraint, object))
          .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
    }
    session.send_notice(NoticeSeverity::kNotice,
                        {SqlState::kSuccessfulCompletion, "drop cascades to {}", constraint});
    const DescriptorPtr owner = co_await lock_key_table(session, referencing.table_oid);
    co_await replace_foreign_key(session, owner, referencing.key.name, std::nullopt);
    newest = co_await lock_key_table(session, table->oid);
  }
  co_return newest;
}

}  // namespace

Task<DescriptorPtr> add_foreign_key(SessionContext& session, DescriptorPtr table,
                                    const ast::ForeignKeyConstraint& syntax) {
  const DescriptorPtr referenced = co_await lock_existing_table(session, syntax.referenced_table);
  reject_materialized_view(*referenced, "REFERENCES");
  reject_partition(*referenced, "REFERENCES");
  ForeignKey key = bind_foreign_key(syntax, *table, *referenced);
  key.oid = co_await session.catalog.allocate_oid();
  // As in PostgreSQL, a column list selects the matching key with the lowest OID.
  key.index_oid = syntax.referenced_columns.empty()
                      ? referenced->primary_key_oid
                      : find_oldest_key_oid(*referenced, key.referenced_columns);
  // PostgreSQL's lock order.
  co_await change_table(session, table->oid,
                        [&](RelationDescriptor& changed) { changed.foreign_keys.push_back(key); });
  co_await add_referencing_key(session, table->oid, key);
  if (key.is_validated) co_await validate_rows(session, table->oid, key);
  co_return co_await lock_key_table(session, table->oid);
}

Task<> add_referencing_key(SessionContext& session, uint32_t table_oid, const ForeignKey& key) {
  co_await change_table(session, key.referenced_table_oid, [&](RelationDescriptor& changed) {
    changed.referencing_keys.push_back({table_oid, key});
  });
}

Task<DescriptorPtr> replace_foreign_key(SessionContext& session, DescriptorPtr table,
                                        std::string name, std::optional<ForeignKey> key) {
  const ForeignKey* old_key = find_foreign_key(*table, name);
  TESSERA_CHECK(old_key != nullptr, "table {} has no foreign key {}", table->name, name);
  if (table->is_inherited(old_key->partition_oid)) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   R"(cannot change inherited constraint "{}" of relation "{}")", name,
                   table->name);
  }
  co_await change_table(session, old_key->referenced_table_oid, [&](RelationDescriptor& changed) {
    reject_pending_checks(session, changed, "ALTER TABLE");
    const auto copy = absl::c_find_if(changed.referencing_keys, [&](const ReferencingKey& other) {
      return other.table_oid == table->oid && other.key.name == name;
    });
    TESSERA_CHECK(copy != changed.referencing_keys.end(), "table {} has no copy of foreign key {}",
                  changed.name, name);
    if (key) {
      copy->key = *key;
    } else {
      changed.referencing_keys.erase(copy);
    }
  });
  DescriptorPtr result =
      co_await change_table(session, table->oid, [&](RelationDescriptor& changed) {
        const auto stored = std::ranges::find(changed.foreign_keys, name, &ForeignKey::name);
        if (key) {
          *stored = *key;
        } else {
          changed.foreign_keys.erase(stored);
        }
      });
  if (key && key->is_validated && !old_key->is_validated)
    co_await validate_rows(session, table->oid, *key);
  co_return result;
}

Task<> revalidate_foreign_keys(SessionContext& session, DescriptorPtr table,
                               uint32_t column_index) {
  std::vector<ReferencingKey> keys;
  for (const ForeignKey& key : table->foreign_keys) {
    if (absl::c_linear_search(key.columns, column_index))
      keys.push_back({table->get_declaring_oid(key.partition_oid), key});
  }
  for (const ReferencingKey& referencing : table->referencing_keys) {
    if (absl::c_linear_search(referencing.key.referenced_columns, column_index))
      keys.push_back(referencing);
  }
  for (const auto& [table_oid, key] : keys) {
    const DescriptorPtr owner = co_await lock_key_table(session, table_oid);
    const DescriptorPtr referenced = co_await lock_key_table(session, key.referenced_table_oid);
    check_key_types(key, *owner, *referenced);
    for (const DescriptorPtr& side : {owner, referenced}) {
      reject_pending_checks(session, *side, "ALTER TABLE");
      // A new version waits for the transactions whose checks have yet to run.
      if (side->get_root_oid() != table->oid) co_await store_table_version(session, side, *side);
    }
    if (key.is_validated) co_await validate_rows(session, table_oid, key);
  }
  table = co_await renumber_unique_indexes(session, table, column_index);
  // PostgreSQL creates the foreign keys last, each with a column list.
  for (const ReferencingKey& referencing : table->referencing_keys) {
    ForeignKey key = referencing.key;
    if (!absl::c_linear_search(key.referenced_columns, column_index)) continue;
    key.index_oid = find_oldest_key_oid(*table, key.referenced_columns);
    if (key.index_oid == 0 || key.index_oid == referencing.key.index_oid) continue;
    const DescriptorPtr owner = co_await lock_key_table(session, referencing.table_oid);
    co_await replace_foreign_key(session, owner, referencing.key.name, std::move(key));
  }
}

Task<DescriptorPtr> drop_column_foreign_keys(SessionContext& session, DescriptorPtr table,
                                             uint32_t column_index, bool is_cascading) {
  DescriptorPtr newest = table;
  for (const ForeignKey& key : table->foreign_keys) {
    if (absl::c_linear_search(key.columns, column_index)) {
      const DescriptorPtr owner =
          co_await lock_key_table(session, table->get_declaring_oid(key.partition_oid));
      co_await replace_foreign_key(session, owner, key.name, std::nullopt);
      newest = co_await lock_key_table(session, table->oid);
    }
  }
  co_return co_await drop_referencing_keys(
      session, newest,
      fmt::format("column {} of table {}", table->columns[column_index].name, table->name),
      is_cascading, [&](const ReferencingKey& referencing) {
        return absl::c_linear_search(referencing.key.referenced_columns, column_index);
      });
}

Task<DescriptorPtr> drop_unindexed_foreign_keys(SessionContext& session, DescriptorPtr table,
                                                uint32_t index_oid, std::string object,
                                                bool is_cascading) {
  co_return co_await drop_referencing_keys(
      session, table, std::move(object), is_cascading,
      [&](const ReferencingKey& referencing) { return referencing.key.index_oid == index_oid; });
}

Task<> drop_table_foreign_keys(SessionContext& session, std::span<const DescriptorPtr> relations,
                               bool is_cascading) {
  std::set<uint32_t> oids;
  for (const DescriptorPtr& relation : relations) {
    reject_pending_checks(session, *relation, "DROP TABLE");
    if (relation->foreign_keys.empty() && relation->referencing_keys.empty()) continue;
    oids.insert(relation->oid);
  }
  for (const uint32_t oid : oids) {
    const DescriptorPtr table = co_await lock_key_table(session, oid);
    co_await drop_referencing_keys(
        session, table, "table " + table->name, is_cascading,
        [&](const ReferencingKey& referencing) { return !oids.contains(referencing.table_oid); });
    for (const ForeignKey& key : table->foreign_keys) {
      if (oids.contains(key.referenced_table_oid) ||
          table->get_declaring_oid(key.partition_oid) != oid)
        continue;
      co_await change_table(session, key.referenced_table_oid, [&](RelationDescriptor& changed) {
        std::erase_if(changed.referencing_keys,
                      [&](const auto& copy) { return copy.table_oid == oid; });
      });
    }
  }
}

Task<> add_truncated_tables(SessionContext& session, std::vector<DescriptorPtr>& tables,
                            bool is_cascading) {
  std::set<uint32_t> oids;
  std::erase_if(tables,
                [&](const DescriptorPtr& table) { return !oids.insert(table->oid).second; });
  for (const DescriptorPtr& table : tables) {
    if (!table->partitioning) continue;
    for (const Partition* partition : table->partitioning.list_subtree(table->oid))
      oids.insert(partition->oid);
  }
  for (size_t index = 0; index < tables.size(); ++index) {
    const DescriptorPtr table = tables[index];
    reject_pending_checks(session, *table, "TRUNCATE");
    for (const ReferencingKey& referencing : table->referencing_keys) {
      if (!oids.insert(referencing.table_oid).second) continue;
      const std::string name = co_await fetch_table_name(session, referencing.table_oid);
      if (!is_cascading) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "cannot truncate a table referenced in a foreign key constraint")
            .with_detail(fmt::format(R"(Table "{}" references "{}".)", name, table->name))
            .with_hint(fmt::format(
                R"(Truncate table "{}" at the same time, or use TRUNCATE ... CASCADE.)", name));
      }
      session.send_notice(NoticeSeverity::kNotice, {SqlState::kSuccessfulCompletion,
                                                    R"(truncate cascades to table "{}")", name});
      tables.push_back(co_await lock_key_table(session, referencing.table_oid));
    }
  }
}

}  // namespace tessera
