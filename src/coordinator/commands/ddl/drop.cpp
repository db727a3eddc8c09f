#include "coordinator/commands/ddl/drop.h"

#include <set>
#include "catalog/object_dependencies.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "sql/functions/quoting.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Whether `dependent` is a table that loses only the columns, defaults or indexes that use `entry`.
bool loses_only_parts(const RelationDescriptor& dependent, const RelationDescriptor& entry) {
  if (!dependent.is_materialized_view()) return dependent.kind == RelationKind::kTable;
  return entry.kind == RelationKind::kRoutine &&
         !mentions_object(dependent.get_view().query, entry.oid);
}

// The locked entries that one statement drops, without duplicates.
class DropList {
 public:
  DropList(SessionContext& session, DropCascade& cascade) : session_(session), cascade_(cascade) {}

  // Returns false if the entry is in the list already, no longer exists, or no longer depends on
  // `referenced_oid`, unless that is 0.
  Task<bool> add_entry(const RelationDescriptor& listed, uint32_t referenced_oid = 0) {
    if (oids_.contains(listed.oid)) co_return false;
    DescriptorPtr entry =
        co_await session_.catalog.lock_entry(get_oid_key(listed), EntryLock::kExclusive);
    if (!entry || (referenced_oid != 0 && !list_dependencies(*entry).contains(referenced_oid)))
      co_return false;
    oids_.insert(entry->oid);
    entries_.push_back(std::move(entry));
    co_return true;
  }

  // Adds what the entries contain or own, and the objects that depend on them, transitively.
  Task<> add_dependents() {
    for (size_t index = 0; index < entries_.size(); ++index) {  // NOLINT(modernize-loop-convert)
      const DescriptorPtr entry = entries_[index];
      const bool is_schema = entry->kind == RelationKind::kSchema;
      const std::vector<DescriptorPtr> dependents =
          co_await (is_schema ? lock_schema_contents(session_, *entry)
                              : session_.catalog.list_dependents(*entry));
      if (entry->partitioning) {
        for (const Partition* child : entry->partitioning.list_children(entry->oid))
          co_await add_entry(
              RelationDescriptor{.oid = child->oid, .database_oid = entry->database_oid});
      }
      if (is_schema) {
        for (const auto& [extension_name, oid] : entry->options)
          cascade_.add_dependent(describe_schema_option(extension_name), describe_entry(*entry));
      }
      for (const DescriptorPtr& dependent : dependents) {
        if (!is_schema &&
            (loses_only_parts(*dependent, *entry) || survives_drop(*dependent, *entry))) {
          table_dependencies_.emplace_back(entry->oid, dependent->oid);
          continue;
        }
        if (!co_await add_entry(*dependent, is_schema ? 0 : entry->oid)) continue;
        if (get_owner_table_oid(*dependent) != entry->oid)
          cascade_.add_dependent(describe_entry(*dependent), describe_entry(*entry));
      }
    }
  }

  Task<> delete_entries() {
    for (DescriptorPtr& entry : entries_) {
      if (is_dropped_with_parent(*entry)) continue;
      // An earlier entry can have had the same root.
      if (entry->partitioning) entry = co_await session_.catalog.lock_entry(get_oid_key(*entry));
      entry = co_await replace_lost_table(session_, entry);
      entry = co_await exclude_table_readers(session_, entry);
    }
    // The other tables that this changes must not be lost.
    session_.access_share_locks.set_dropping_tables(false);
    co_await drop_table_foreign_keys(session_, entries_, cascade_.is_cascading());
    // Views are first, because they can read the columns that drop_type_uses drops. Sequences and
    // named types are last, because only the tables that remain depend on them.
    std::ranges::sort(entries_, {}, [](const DescriptorPtr& entry) {
      using enum RelationKind;
      return std::pair(entry->get_view().query.empty(),
                       entry->kind == kSequence || entry->kind == kType);
    });
    std::set<uint32_t> used_oids;
    for (const auto& [referenced_oid, table_oid] : table_dependencies_) {
      if (!oids_.contains(table_oid)) used_oids.insert(referenced_oid);
    }
    for (const DescriptorPtr& listed : entries_) {
      if (used_oids.contains(listed->oid))
        co_await drop_type_uses(session_, *listed, oids_, cascade_);
      if (is_dropped_with_parent(*listed)) continue;
      // Dropping a foreign key has changed its tables.
      DescriptorPtr entry = listed;
      if (session_.catalog.has_changed_entry(*listed))
        entry = co_await session_.catalog.find_object(listed->oid);
      // A dropped column can have owned a sequence in the list, or one that a domain in it uses.
      if (!entry) continue;
      if (entry->is_partition()) {
        co_await drop_partition(session_, entry);
        continue;
      }
      if (entry->kind == RelationKind::kSequence) co_await free_sequence_state(session_, *entry);
      if (entry->kind == RelationKind::kTable) co_await drop_from_shards(session_, *entry);
      co_await session_.catalog.delete_entry(*entry);
    }
    for (const DescriptorPtr& entry : entries_) {
      if (!used_oids.contains(entry->oid)) continue;
      co_await drop_dependent_defaults(session_, *entry, std::nullopt, describe_entry(*entry),
                                       cascade_);
    }
  }

 private:
  [[nodiscard]] bool is_dropped_with_parent(const RelationDescriptor& entry) const {
    return entry.is_partition() &&
           oids_.contains(entry.partitioning.get_partition(entry.oid).parent_oid);
  }

  SessionContext& session_;
  DropCascade& cascade_;
  std::set<uint32_t> oids_;
  // (referenced, dependent) OIDs of tables and types that lose only the parts that depend.
  std::vector<std::pair<uint32_t, uint32_t>> table_dependencies_;
  std::vector<DescriptorPtr> entries_;
};

}  // namespace

Task<> drop_objects(SessionContext& session, const ast::DropStatement& statement) {
  std::vector<DescriptorPtr> entries;
  for (const ast::ObjectName& object : statement.objects) {
    try {
      DescriptorPtr entry = co_await lock_object(session, object, /*requires_kind=*/true);
      if (entry) entries.push_back(std::move(entry));
    } catch (SqlError& error) {
      if (error.sqlstate == SqlState::kUndefinedTable) {
        error.message =
            fmt::format(R"({} "{}" does not exist)", get_kind_name(object.kind), object.name.name);
      }
      throw;
    }
  }
  DropCascade cascade(statement.is_cascading);
  co_await drop_entries(session, std::move(entries), cascade);
  cascade.send_notice(session);
}

Task<> drop_entries(SessionContext& session, std::vector<DescriptorPtr> entries,
                    DropCascade& cascade) {
  DropList list(session, cascade);
  for (const DescriptorPtr& entry : entries) co_await list.add_entry(*entry);
  co_await list.add_dependents();
  co_await list.delete_entries();
}

Task<> drop_index_dependents(SessionContext& session, DescriptorPtr table, uint32_t index_oid,
                             std::string index_name, bool is_cascading) {
  const std::string object = "index " + quote_identifier(index_name);
  DropCascade cascade(is_cascading);
  const auto names_index = [&](const RelationDescriptor& view) {
    return mentions_object(view.get_query_text(), index_oid) ||
           std::ranges::count(view.get_routine().key_oids, index_oid) > 0;
  };
  std::vector<DescriptorPtr> views = co_await lock_dependents(session, *table, names_index);
  for (const DescriptorPtr& view : views) cascade.add_dependent(describe_entry(*view), object);
  co_await drop_entries(session, std::move(views), cascade);
  co_await drop_dependent_defaults(session, *table, index_oid, object, cascade);
  cascade.send_notice(session);
}

}  // namespace tessera
