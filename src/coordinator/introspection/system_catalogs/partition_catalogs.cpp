// The catalogs and functions that describe partitions.

#include "coordinator/introspection/system_catalogs/partition_catalogs.h"

#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/introspection/system_catalogs/operator_classes.h"
#include "coordinator/introspection/system_catalogs/type_properties.h"
#include "coordinator/schema/catalog/partition_text.h"
#include "types/array.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

void write_inheritance(const CatalogReader& catalog, SystemRows& rows) {
  const CatalogSnapshot& objects = catalog.get_objects();
  for (const auto& [oid, relation] : objects.relations) {
    if (const uint32_t parent_oid = objects.get_parent_oid(oid); parent_oid != 0)
      rows.add_values({oid, parent_oid, 1, false});
  }
}

void write_partitioned_tables(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    const RelationDescriptor& table = *relation.descriptor;
    if (relation.index != nullptr || !table.is_partitioned()) continue;
    const Partition& partition = table.partitioning.get_partition(oid);
    uint32_t default_oid = 0;
    for (const Partition* child : table.partitioning.list_children(oid)) {
      if (child->bound.is_default) default_oid = child->oid;
    }
    const IndexDescriptor index{.is_hash = partition.strategy == PartitionStrategy::kHash};
    Row numbers;
    Row operator_classes;
    Row collations;
    for (const uint32_t column_index : partition.key_columns) {
      const DataType type = table.columns[column_index].type;
      numbers.push_back(Value::from_integer(column_index + 1));
      operator_classes.push_back(Value::from_integer(get_operator_class_oid(index, {}, type.id)));
      collations.push_back(Value::from_integer(get_collation_oid(type)));
    }
    rows.add_values({oid, static_cast<char>(partition.strategy), numbers.size(), default_oid,
                     make_array(numbers, 0), make_array(operator_classes, 0),
                     make_array(collations, 0)});
  }
}

uint32_t get_first_argument_oid(const CatalogCall& call) {
  const Value& argument = call.arguments[0];
  return argument.get_kind() == ValueKind::kInteger ? argument.get_integer()
                                                    : get_alias_oid(argument);
}

// Returns the table that the first argument names if it has a Partitioning, or else null.
const RelationDescriptor* find_tree_member(const CatalogCall& call) {
  const RelationObject* relation =
      find_object(call.catalog.get_objects().relations, get_first_argument_oid(call));
  return relation != nullptr && relation->index == nullptr && relation->descriptor->partitioning
             ? relation->descriptor
             : nullptr;
}

Value make_relation_value(const CatalogCall& call, uint32_t oid) {
  if (oid == 0) return {};
  return resolve_oid_alias(call.catalog, TypeId::kRegclass, make_oid_alias(oid));
}

SystemValue get_partition_key_definition(const CatalogCall& call) {
  const RelationDescriptor* table = find_tree_member(call);
  if (table == nullptr || !table->is_partitioned()) return {};
  return format_partition_key(*table, table->partitioning.get_partition(table->oid));
}

SystemValue get_partition_constraint_definition(const CatalogCall& call) {
  const RelationDescriptor* table = find_tree_member(call);
  if (table == nullptr) return {};
  const std::string text = format_partition_constraint(
      {*table, call.catalog.create_binding_context().format_context, /*has_casts=*/true},
      table->partitioning.get_partition(table->oid));
  return text.empty() ? SystemValue() : SystemValue(text);
}

SystemValue get_partition_root(const CatalogCall& call) {
  const RelationDescriptor* table = find_tree_member(call);
  return make_relation_value(call, table != nullptr ? table->get_root_oid() : 0);
}

SystemValue list_partition_ancestors(const CatalogCall& call) {
  const RelationDescriptor* table = find_tree_member(call);
  Row ancestors;
  for (uint32_t oid = table != nullptr ? table->oid : 0; oid != 0;
       oid = table->partitioning.get_partition(oid).parent_oid)
    ancestors.push_back(make_relation_value(call, oid));
  return make_array(ancestors);
}

SystemValue list_partition_tree(const CatalogCall& call) {
  const RelationDescriptor* table = find_tree_member(call);
  Row records;
  if (table == nullptr) return make_array(records);
  std::map<uint32_t, int64_t> levels;
  for (const Partition* partition : table->partitioning.list_subtree(table->oid)) {
    const int64_t level = partition->oid == table->oid ? 0 : levels[partition->parent_oid] + 1;
    levels[partition->oid] = level;
    const Row fields{make_relation_value(call, partition->oid),
                     make_relation_value(call, partition->parent_oid),
                     Value::from_bool(partition->is_leaf()), Value::from_integer(level)};
    records.push_back(make_array(fields));
  }
  return make_array(records);
}

}  // namespace

std::string format_bound_expression(const CatalogReader& catalog, uint32_t partition_oid) {
  const RelationObject* relation = find_object(catalog.get_objects().relations, partition_oid);
  if (relation == nullptr || !relation->descriptor->is_partition()) return "";
  const RelationDescriptor& table = *relation->descriptor;
  return format_partition_bound({table, catalog.create_binding_context().format_context},
                                table.partitioning.get_partition(table.oid));
}

void add_partition_catalogs(SystemTableList& list) {
  list.add_catalog(2611, "pg_inherits",
                   "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool",
                   write_inheritance);
  list.add_catalog(
      3350, "pg_partitioned_table",
      "partrelid oid, partstrat char, partnatts int2, partdefid oid, partattrs int2vector, "
      "partclass oidvector, partcollation oidvector, partexprs pg_node_tree",
      write_partitioned_tables);
}

void add_partition_functions(CatalogFunctionList& list) {
  using enum TypeId;
  list.add_function("pg_get_partkeydef", {kOid}, kText, get_partition_key_definition);
  list.add_function("pg_get_partition_constraintdef", {kOid}, kText,
                    get_partition_constraint_definition);
  list.add_function("pg_partition_root", {kRegclass}, kRegclass, get_partition_root);
  list.add_function(fmt::format("{}pg_partition_ancestors", kCatalogSetPrefix), {kRegclass},
                    get_array_type(kRegclass), list_partition_ancestors);
  list.add_function(fmt::format("{}pg_partition_tree", kCatalogSetPrefix), {kRegclass},
                    get_array_type(kRecord), list_partition_tree);
}

}  // namespace tessera
