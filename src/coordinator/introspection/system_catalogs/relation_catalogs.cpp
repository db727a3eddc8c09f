// The catalogs of schemas, relations and columns.

#include "catalog/row_expiry.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/operator_classes.h"
#include "coordinator/introspection/system_catalogs/partition_catalogs.h"
#include "coordinator/introspection/system_catalogs/type_properties.h"
#include "sql/plan/speculative_update.h"
#include "sql/planner/table_statistics.h"
#include "types/array.h"

namespace tessera {
namespace {

using Kind = RelationObject::Kind;

constexpr uint32_t kHeapMethodOid = 2;
constexpr uint32_t kHashMethodOid = 405;

void write_schemas(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, schema] : catalog.get_objects().schemas) {
    rows.add_values({oid, schema.name, schema.get_owner_oid()});
    if (schema.descriptor == nullptr) continue;
    rows.set_fields({{"nspacl", format_acl(*schema.descriptor, catalog.get_roles())}});
  }
}

void write_access_methods(const CatalogReader& /*catalog*/, SystemRows& rows) {
  rows.add_row({{"oid", kHeapMethodOid}, {"amname", "heap"}, {"amtype", 't'}});
  rows.add_row({{"oid", kBtreeMethodOid}, {"amname", "btree"}, {"amtype", 'i'}});
  rows.add_row({{"oid", kHashMethodOid}, {"amname", "hash"}, {"amtype", 'i'}});
  rows.add_row({{"oid", kGistMethodOid}, {"amname", "gist"}, {"amtype", 'i'}});
  rows.add_row({{"oid", kGinMethodOid}, {"amname", "gin"}, {"amtype", 'i'}});
}

Value format_options(const auto& named_values) {
  Row options;
  for (const auto& [name, value] : named_values) {
    // PostgreSQL would refuse it in a dump, so it is shown as a security label.
    if (name == kSpeculationOptionName || is_expiry_option(name)) continue;
    options.push_back(Value::from_string(fmt::format("{}={}", name, value)));
  }
  return options.empty() ? Value() : make_array(options);
}

char get_relation_kind(const RelationObject& relation) {
  if (relation.descriptor->is_partitioned()) return relation.index != nullptr ? 'I' : 'p';
  return relation.is_materialized_view() ? 'm' : static_cast<char>(relation.kind);
}

void write_relations(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    const RelationDescriptor& descriptor = *relation.descriptor;
    rows.add_row(
        {{"oid", oid},
         {"relname", relation.name},
         {"relnamespace", relation.schema->oid},
         {"relowner", get_owner_oid(descriptor)},
         {"relfilenode", relation.kind == Kind::kView ? 0 : oid},
         {"relpersistence", static_cast<char>(descriptor.persistence)},
         {"relkind", get_relation_kind(relation)},
         {"relispartition", catalog.get_objects().get_parent_oid(oid) != 0},
         {"relhassubclass", descriptor.is_partitioned() &&
                                !descriptor.partitioning.list_children(descriptor.oid).empty()},
         {"relhasrules", relation.has_query()}});
    if (const IndexDescriptor* index = relation.index) {
      rows.set_fields({{"relam", index->is_gist       ? kGistMethodOid
                                 : index->is_inverted ? kGinMethodOid
                                 : index->is_hash     ? kHashMethodOid
                                                      : kBtreeMethodOid},
                       {"relnatts", index->keys.size() + index->included_columns.size()},
                       {"reloptions", format_options(index->storage_options)}});
      continue;
    }
    rows.set_fields(
        {{"relnatts", relation.kind == Kind::kSequence ? 3 : relation.count_columns()}});
    if (relation.kind != Kind::kSequence)
      rows.set_fields({{"reltype", make_type_identity(descriptor).oid}});
    if (relation.kind == Kind::kCompositeType) continue;
    rows.set_fields({{"relacl", format_acl(descriptor, catalog.get_roles())},
                     {"relhastriggers", relation.index == nullptr && relation.has_triggers()},
                     {"reloptions", format_options(descriptor.options)}});
    if (relation.kind != Kind::kTable) continue;
    if (descriptor.is_partition())
      rows.set_fields({{"relpartbound", fmt::format("{}{}}}", kPartitionBoundPrefix, oid)}});
    rows.set_fields({{"relrowsecurity", descriptor.has_row_security},
                     {"relforcerowsecurity", descriptor.forces_row_security}});
    if (const auto statistics = catalog.find_statistics(descriptor))
      rows.set_fields({{"reltuples", double{static_cast<float>(statistics->row_count)}}});
    rows.set_fields(
        {{"relam", descriptor.is_partitioned() ? 0 : kHeapMethodOid},
         {"relispopulated", descriptor.get_view().is_populated},
         {"relhasindex", relation.has_indexes()},
         {"relchecks", descriptor.check_constraints.size()},
         {"relreplident",
          relation.is_system() ? 'n' : static_cast<char>(descriptor.replica_identity)}});
  }
}

char get_identity_code(ColumnIdentity identity) {
  if (identity == ColumnIdentity::kNone) return 0;
  return identity == ColumnIdentity::kAlways ? 'a' : 'd';
}

void write_attribute(uint32_t relation_oid, int number, const ColumnDescriptor& column,
                     SystemRows& rows) {
  const TypeInfo& type = get_type_info(column.type.id);
  const TypeProperties properties = get_type_properties(type);
  rows.add_row({{"attrelid", relation_oid},
                {"attnum", number},
                {"attlen", type.length},
                {"attndims", is_array_type(column.type.get_declared_type()) ? 1 : 0},
                {"atttypmod", column.type.get_declared_typmod()},
                {"attbyval", properties.is_passed_by_value},
                {"attalign", properties.alignment},
                {"attstorage", properties.storage},
                {"attcollation", get_collation_oid(column.type)}});
  if (column.is_dropped) {
    rows.set_fields({{"attname", fmt::format("........pg.dropped.{}........", number)},
                     {"attstattarget", 0},
                     {"attisdropped", true}});
    return;
  }
  rows.set_fields({{"attname", column.name},
                   {"atttypid", get_type_oid(column.type.get_declared_type())},
                   {"attnotnull", column.is_not_null},
                   {"atthasdef", has_visible_default(column)},
                   {"attidentity", get_identity_code(column.identity)},
                   {"attgenerated", column.is_generated ? 's' : '\0'}});
}

void write_attributes(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    if (!rows.needs_relation(oid, relation.name)) continue;
    int number = 0;
    for (const ColumnDescriptor& column : list_attributes(catalog, relation)) {
      write_attribute(oid, ++number, column, rows);
      if (relation.index == nullptr && relation.descriptor->is_partition() && !column.is_dropped)
        rows.set_fields({{"attislocal", false}, {"attinhcount", 1}});
      if (!column.acl.empty() && !column.is_dropped && relation.index == nullptr)
        rows.set_fields({{"attacl", format_acl(column.acl, catalog.get_roles())}});
    }
  }
}

void write_defaults(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table, column_index] : catalog.get_objects().defaults) {
    const std::string& text = table->descriptor->columns[column_index].default_expression;
    rows.add_values(
        {oid, table->oid, column_index + 1, encode_expression_tree({{text}, column_index})});
  }
}

void write_sequences(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    if (const auto* sequence = relation.descriptor->find_sequence()) {
      rows.add_values({oid, get_type_oid(sequence->type), sequence->start_value,
                       sequence->increment, sequence->max_value, sequence->min_value,
                       sequence->cache_size, sequence->is_cyclic});
    }
  }
}

void write_rules(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    if (!relation.has_query() || relation.is_system()) continue;
    rows.add_values({relation.get_rule_oid(), "_RETURN", oid, '1', 'O', true, "<>",
                     relation.descriptor->get_view().query});
  }
}

}  // namespace

void add_relation_catalogs(SystemTableList& list) {
  list.add_catalog(2615, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _aclitem",
                   write_schemas);
  list.add_catalog(2601, "pg_am", "oid oid, amname name, amhandler regproc, amtype char",
                   write_access_methods);
  list.add_catalog(
      1259, "pg_class",
      "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid=10, "
      "relam oid, relfilenode oid, reltablespace oid, relpages int4, reltuples float4=-1, "
      "relallvisible int4, reltoastrelid oid, relhasindex bool, relisshared bool, "
      "relpersistence char, relkind char, relnatts int2, relchecks int2, relhasrules bool, "
      "relhastriggers bool, relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool, "
      "relispopulated bool=t, relreplident char=n, relispartition bool, relrewrite oid, "
      "relfrozenxid xid, relminmxid xid, relacl _aclitem, reloptions _text, "
      "relpartbound pg_node_tree",
      write_relations);
  list.tables.back().shows_statistics = true;
  list.add_catalog(
      1249, "pg_attribute",
      "attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, "
      "attnum int2, attndims int4, attcacheoff int4=-1, atttypmod int4, attbyval bool, "
      "attalign char, attstorage char, attcompression char=, attnotnull bool, atthasdef bool, "
      "atthasmissing bool, attidentity char=, attgenerated char=, attisdropped bool, "
      "attislocal bool=t, attinhcount int4, attcollation oid, attacl _aclitem, "
      "attoptions _text, attfdwoptions _text, attmissingval text",
      write_attributes);
  list.set_relation_column("attrelid");
  list.add_catalog(2604, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin pg_node_tree",
                   write_defaults);
  list.add_catalog(
      2224, "pg_sequence",
      "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, "
      "seqcache int8, seqcycle bool",
      write_sequences);
  list.add_catalog(
      2618, "pg_rewrite",
      "oid oid, rulename name, ev_class oid, ev_type char, ev_enabled char, is_instead bool, "
      "ev_qual pg_node_tree, ev_action pg_node_tree",
      write_rules);
}

}  // namespace tessera
