// The catalogs, views and functions of publications and replication slots.

#include <set>

#include "catalog/publications.h"
#include "coordinator/backup/archive_view.h"
#include "coordinator/introspection/system_catalogs/catalog_functions.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/logical/pgoutput_writer.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/logical/slot_commands.h"
#include "types/array.h"

namespace tessera {
namespace {

std::vector<DescriptorPtr> list_publications(const CatalogReader& catalog) {
  std::vector<DescriptorPtr> entries = catalog.get_objects().get_entries();
  std::erase_if(entries, [](const DescriptorPtr& entry) {
    return entry->kind != RelationKind::kPublication;
  });
  return entries;
}

std::vector<DescriptorPtr> list_published_tables(const CatalogReader& catalog,
                                                 const RelationDescriptor& publication) {
  std::vector<DescriptorPtr> entries = catalog.get_objects().get_entries();
  std::erase_if(entries, [&](const DescriptorPtr& entry) {
    return !is_table_published(publication, *entry) ||
           find_published_oid(publication, *entry, entry->oid) != entry->oid ||
           (entry->is_partitioned() &&
            !publication.get_definition<PublicationDefinition>().publishes_via_root);
  });
  return entries;
}

Value encode_row_filter(const PublishedSubset& subset) {
  return subset.row_filter.empty() ? Value() : encode_expression_tree({{subset.row_filter}});
}

// Returns an int2vector, or NULL for all columns.
Value make_column_numbers(const PublishedSubset& subset) {
  Row numbers;
  for (const uint32_t index : subset.columns) numbers.push_back(Value::from_integer(index + 1));
  return numbers.empty() ? Value() : make_array(numbers, /*lower_bound=*/0);
}

void write_publications(const CatalogReader& catalog, SystemRows& rows) {
  using enum PublicationDefinition::Action;
  for (const DescriptorPtr& entry : list_publications(catalog)) {
    const auto& definition = entry->get_definition<PublicationDefinition>();
    const auto has_action = [&](uint32_t action) { return (definition.actions & action) != 0; };
    rows.add_values({entry->oid, entry->name, get_owner_oid(*entry), definition.has_all_tables,
                     has_action(kInsert), has_action(kUpdate), has_action(kDelete),
                     has_action(kTruncate), definition.publishes_via_root});
  }
}

void write_publication_members(const CatalogReader& catalog, SystemRows& rows) {
  absl::flat_hash_set<uint32_t> used_oids;
  for (const DescriptorPtr& publication : list_publications(catalog)) {
    const auto& table_oids = publication->get_definition<PublicationDefinition>().table_oids;
    for (const uint32_t oid : std::set(table_oids.begin(), table_oids.end())) {
      if (!catalog.get_objects().relations.contains(oid)) continue;
      const PublishedSubset& subset = get_published_subset(*publication, oid);
      rows.add_values({derive_oid(publication->oid, oid, used_oids), publication->oid, oid,
                       encode_row_filter(subset), make_column_numbers(subset)});
    }
  }
}

void write_publication_tables(const CatalogReader& catalog, SystemRows& rows) {
  for (const DescriptorPtr& publication : list_publications(catalog)) {
    for (const DescriptorPtr& table : list_published_tables(catalog, *publication)) {
      Row names;
      for (const uint32_t index : list_published_columns(*publication, *table))
        names.push_back(Value::from_string(table->columns[index].name));
      rows.add_values({publication->name, table->schema, table->name, make_array(names)});
      if (const std::string& filter = get_published_subset(*publication, table->oid).row_filter;
          !filter.empty())
        rows.set_fields({{"rowfilter", format_expression_tree(catalog, *table, {{filter}},
                                                              /*is_pretty=*/false)}});
    }
  }
}

Task<> write_slots(SessionContext& session, SystemRows& rows) {
  const std::vector<DescriptorPtr> databases = co_await session.catalog.list_entries(0);
  for (const ReplicationSlot& slot : co_await prune_slots(session.loop)) {
    const bool is_active = co_await is_slot_active(session.loop, slot);
    const std::string reason = find_invalidation_reason(slot, session.loop.cluster_view.get_map());
    rows.add_row({{"slot_name", slot.name},
                  {"datoid", slot.database_oid},
                  {"temporary", slot.is_temporary},
                  {"active", is_active},
                  {"wal_status", reason.empty() ? "reserved" : "lost"},
                  {"invalidation_reason", make_optional_text(reason)}});
    const auto database = std::ranges::find(databases, slot.database_oid, &RelationDescriptor::oid);
    if (database != databases.end()) rows.set_fields({{"database", (*database)->name}});
    if (is_active) rows.set_fields({{"active_pid", slot.owner_id}});
    if (slot.confirmed_lsn == 0) continue;
    rows.set_fields({{"confirmed_flush_lsn", make_lsn_value(slot.confirmed_lsn)},
                     {"confirmed_flush_time", convert_to_timestamptz(slot.get_position())}});
    if (reason.empty()) rows.set_fields({{"restart_lsn", make_lsn_value(slot.confirmed_lsn)}});
  }
}

// Returns the texts of three fields for each table.
SystemValue list_publication_fields(const CatalogCall& call) {
  const std::string_view name = call.arguments[0].get_string();
  for (const DescriptorPtr& publication : list_publications(call.catalog)) {
    if (publication->name != name) continue;
    Row fields;
    for (const DescriptorPtr& table : list_published_tables(call.catalog, *publication)) {
      const PublishedSubset& subset = get_published_subset(*publication, table->oid);
      const Value numbers = make_column_numbers(subset);
      fields.push_back(Value::from_string(std::to_string(table->oid)));
      fields.push_back(numbers.is_null()
                           ? numbers
                           : Value::from_string(format_value(numbers, TypeId::kInt2Vector)));
      fields.push_back(encode_row_filter(subset));
    }
    return make_array(fields);
  }
  throw make_undefined_publication_error(name);
}

SystemValue get_replica_identity_index(const CatalogCall& call) {
  const RelationObject* table =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, TypeId::kRegclass));
  if (table == nullptr || table->kind != RelationObject::Kind::kTable) return {};
  const uint32_t oid = find_replica_identity_index(*table->descriptor);
  return oid != 0 ? SystemValue(oid) : SystemValue();
}

SystemValue is_relation_publishable(const CatalogCall& call) {
  const RelationObject* table =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, TypeId::kRegclass));
  if (table == nullptr) return {};
  return table->kind == RelationObject::Kind::kTable && !table->is_system() &&
         !table->descriptor->is_materialized_view() &&
         table->descriptor->persistence == RelationPersistence::kPermanent;
}

}  // namespace

void add_replication_catalogs(SystemTableList& list) {
  list.add_catalog(
      kPublicationCatalogOid, "pg_publication",
      "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, "
      "pubdelete bool, pubtruncate bool, pubviaroot bool",
      write_publications);
  list.add_catalog(6106, "pg_publication_rel",
                   "oid oid, prpubid oid, prrelid oid, prqual pg_node_tree, prattrs int2vector",
                   write_publication_members);
  list.add_view(kSystemSchemaName, "pg_publication_tables",
                "pubname name, schemaname name, tablename name, attnames _name, rowfilter text",
                write_publication_tables);
  list.add_session_view(
      "pg_replication_slots",
      "slot_name name, plugin name=pgoutput, slot_type text=logical, datoid oid, database name, "
      "temporary bool=f, active bool, active_pid int4, xmin xid, catalog_xmin xid, "
      "restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8, "
      "two_phase bool=f, invalidation_reason text, confirmed_flush_time timestamptz",
      write_slots);
  add_archive_view(list);
  add_subscription_catalogs(list);
  add_standby_view(list);
}

void add_replication_functions(CatalogFunctionList& list) {
  using enum TypeId;
  list.add_function("tessera_publication_fields", {kText}, kTextArray, list_publication_fields);
  list.add_function("pg_get_replica_identity_index", {kRegclass}, kOid, get_replica_identity_index);
  list.add_function("pg_relation_is_publishable", {kRegclass}, kBool, is_relation_publishable);
  add_slot_functions(list);
}

}  // namespace tessera
