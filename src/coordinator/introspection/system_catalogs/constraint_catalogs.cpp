// The catalogs of indexes and constraints.

#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/operator_classes.h"
#include "coordinator/introspection/system_catalogs/type_properties.h"
#include "types/array.h"

namespace tessera {
namespace {

// The bits of pg_index.indoption.
constexpr int kDescendingOption = 1;
constexpr int kNullsFirstOption = 2;

// Returns an int2[] of column numbers, or NULL if `columns` is empty.
Value make_column_numbers(std::span<const uint32_t> columns) {
  Row numbers;
  for (const uint32_t column : columns) numbers.push_back(Value::from_integer(column + 1));
  return numbers.empty() ? Value() : make_array(numbers);
}

void write_index(const CatalogReader& catalog, const RelationObject& relation, SystemRows& rows) {
  const IndexDescriptor& index = *relation.index;
  const std::vector<ColumnDescriptor> attributes = list_attributes(catalog, relation);
  Row column_numbers;
  Row collations;
  Row operator_classes;
  Row options;
  ExpressionTree expressions;
  for (const IndexKey& key : index.keys) {
    const DataType type = attributes[options.size()].type;
    column_numbers.push_back(Value::from_integer(key.column ? *key.column + 1 : 0));
    collations.push_back(Value::from_integer(get_collation_oid(type)));
    operator_classes.push_back(Value::from_integer(get_operator_class_oid(index, key, type.id)));
    options.push_back(Value::from_integer((key.is_descending ? kDescendingOption : 0) |
                                          (key.has_nulls_first ? kNullsFirstOption : 0)));
    if (!key.column) expressions.expressions.push_back(key.expression);
  }
  for (const uint32_t column : index.included_columns) {
    column_numbers.push_back(Value::from_integer(column + 1));
  }
  rows.add_row({{"indexrelid", relation.oid},
                {"indrelid", relation.descriptor->oid},
                {"indnatts", column_numbers.size()},
                {"indnkeyatts", index.keys.size()},
                {"indisunique", index.is_unique && !index.is_exclusion},
                {"indisexclusion", index.is_exclusion},
                {"indnullsnotdistinct", index.has_equal_nulls},
                {"indisprimary", relation.is_primary_key()},
                {"indisreplident", relation.oid == relation.descriptor->replica_identity_index_oid},
                {"indimmediate", !index.is_deferrable()},
                {"indisvalid", index.state == IndexState::kValid},
                {"indisready", !index.is_delete_only()},
                {"indkey", make_array(column_numbers, 0)},
                {"indcollation", make_array(collations, 0)},
                {"indclass", make_array(operator_classes, 0)},
                {"indoption", make_array(options, 0)},
                {"indexprs", encode_expression_tree(expressions)}});
  if (!index.predicate.empty()) {
    rows.set_fields({{"indpred", encode_expression_tree({{index.predicate}})}});
  }
}

void write_pg_index(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    if (relation.index != nullptr &&
        rows.needs_relation(relation.descriptor->oid, relation.descriptor->name))
      write_index(catalog, relation, rows);
  }
}

void write_constraints(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, constraint] : catalog.get_objects().constraints) {
    if (!rows.needs_relation(constraint.table->oid, constraint.table->name)) continue;
    rows.add_row({{"oid", oid},
                  {"conname", constraint.name},
                  {"connamespace", constraint.table->schema->oid},
                  {"contype", static_cast<char>(constraint.kind)},
                  {"condeferrable", constraint.get_timing() != ConstraintTiming::kNotDeferrable},
                  {"condeferred", constraint.get_timing() == ConstraintTiming::kDeferred},
                  {"conrelid", constraint.table->oid},
                  {"conindid", constraint.index == nullptr ? 0 : constraint.index->oid},
                  {"confupdtype", ' '},
                  {"confdeltype", ' '},
                  {"confmatchtype", ' '},
                  {"connoinherit", constraint.check == nullptr},
                  {"conkey", make_column_numbers(list_constraint_columns(constraint))}});
    if (const uint32_t parent_oid = catalog.get_objects().get_parent_oid(oid); parent_oid != 0) {
      rows.set_fields({{"conislocal", false},
                       {"coninhcount", 1},
                       {"connoinherit", false},
                       {"conparentid", constraint.check == nullptr ? parent_oid : 0}});
    }
    if (const CheckConstraint* check = constraint.check) {
      rows.set_fields({{"convalidated", check->is_validated},
                       {"conbin", encode_expression_tree({{check->expression}})}});
    } else if (const ForeignKey* key = constraint.foreign_key) {
      rows.set_fields({{"convalidated", key->is_validated},
                       {"confrelid", constraint.referenced_table->oid},
                       {"confupdtype", static_cast<char>(key->on_update)},
                       {"confdeltype", static_cast<char>(key->on_delete)},
                       {"confmatchtype", key->is_match_full ? 'f' : 's'},
                       {"confkey", make_column_numbers(key->referenced_columns)},
                       {"confdelsetcols", make_column_numbers(key->delete_set_columns)}});
    }
  }
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    for (const TriggerDescriptor& trigger : table.descriptor->triggers) {
      if (!trigger.is_constraint || table.index != nullptr) continue;
      rows.add_row({{"oid", trigger.oid + 1},
                    {"conname", trigger.name},
                    {"connamespace", table.schema->oid},
                    {"contype", 't'},
                    {"condeferrable", trigger.timing != ConstraintTiming::kNotDeferrable},
                    {"condeferred", trigger.timing == ConstraintTiming::kDeferred},
                    {"conrelid", oid},
                    {"connoinherit", true}});
    }
  }
  for (const auto& [oid, constraint] : catalog.get_objects().domain_constraints) {
    const auto& [domain, check] = constraint;
    rows.add_row(
        {{"oid", oid},
         {"conname", check->name},
         {"connamespace", domain->schema->oid},
         {"contype", 'c'},
         {"convalidated", check->is_validated},
         {"contypid", domain->oid},
         {"confupdtype", ' '},
         {"confdeltype", ' '},
         {"confmatchtype", ' '},
         {"conbin", encode_expression_tree({{check->expression}, std::nullopt, domain->oid})}});
  }
}

}  // namespace

void add_constraint_catalogs(SystemTableList& list) {
  list.add_catalog(
      2610, "pg_index",
      "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
      "indnullsnotdistinct bool, indisprimary bool, indisexclusion bool, indimmediate bool=t, "
      "indisclustered bool, indisvalid bool, indcheckxmin bool, indisready bool, "
      "indislive bool=t, indisreplident bool, indkey int2vector, indcollation oidvector, "
      "indclass oidvector, indoption int2vector, indexprs pg_node_tree, indpred pg_node_tree",
      write_pg_index);
  list.set_relation_column("indrelid");
  list.add_catalog(
      2616, "pg_opclass",
      "oid oid, opcmethod oid=403, opcname name, opcnamespace oid=11, opcowner oid=10, "
      "opcfamily oid, opcintype oid, opcdefault bool, opckeytype oid",
      write_operator_classes);
  list.add_catalog(
      2606, "pg_constraint",
      "oid oid, conname name, connamespace oid, contype char, condeferrable bool, "
      "condeferred bool, convalidated bool=t, conrelid oid, contypid oid, conindid oid, "
      "conparentid oid, confrelid oid, confupdtype char, confdeltype char, confmatchtype char, "
      "conislocal bool=t, coninhcount int4, connoinherit bool, conkey _int2, confkey _int2, "
      "conpfeqop _oid, conppeqop _oid, conffeqop _oid, confdelsetcols _int2, conexclop _oid, "
      "conbin pg_node_tree",
      write_constraints);
  list.set_relation_column("conrelid");
}

}  // namespace tessera
