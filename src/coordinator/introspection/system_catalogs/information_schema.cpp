// The views of the SQL standard. Their columns have the base types of PostgreSQL's domains.

#include "coordinator/introspection/system_catalogs/data_type_columns.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/updatability.h"
#include "coordinator/schema/catalog/stored_sql.h"

namespace tessera {
namespace {

using Kind = RelationObject::Kind;
using ConstraintKind = ConstraintObject::Kind;

constexpr Privileges kAnyPrivilege = std::numeric_limits<Privileges>::max();
constexpr Privileges kNonSelectPrivileges = kAnyPrivilege ^ kSelectPrivilege;
constexpr Privileges kColumnPrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kReferencesPrivilege;

const char* format_flag(bool flag) { return flag ? "YES" : "NO"; }

bool is_owned(const CatalogReader& catalog, const RelationObject& relation) {
  return catalog.get_current_rights().has_rights_of(get_owner_oid(*relation.descriptor));
}

// Whether the current role owns `relation`, or has one of `privileges` on it or on one of
// `columns`.
bool is_accessible(const CatalogReader& catalog, const RelationObject& relation,
                   Privileges privileges, std::span<const ColumnDescriptor> columns) {
  const RoleRights& rights = catalog.get_current_rights();
  return is_owned(catalog, relation) ||
         (rights.get_privileges(*relation.descriptor) & privileges) != 0 ||
         std::ranges::any_of(columns, [&](const ColumnDescriptor& column) {
           return !column.is_dropped && (rights.get_privileges(column.acl) & privileges) != 0;
         });
}

bool is_accessible(const CatalogReader& catalog, const RelationObject& relation,
                   Privileges privileges) {
  return is_accessible(catalog, relation, privileges, relation.descriptor->columns);
}

// Starts a row whose first columns are a catalog, a schema and a name.
void add_named_row(const CatalogReader& catalog, const SchemaObject& schema, std::string_view name,
                   SystemRows& rows) {
  rows.add_values({catalog.get_database_name(), schema.name, name});
}

void set_table_name(const CatalogReader& catalog, const RelationObject& table, SystemRows& rows) {
  rows.set_fields({{"table_catalog", catalog.get_database_name()},
                   {"table_schema", table.schema->name},
                   {"table_name", table.name}});
}

void write_schemata(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, schema] : catalog.get_objects().schemas) {
    const RoleRights& rights = catalog.get_current_rights();
    if (schema.descriptor != nullptr && !rights.has_rights_of(schema.get_owner_oid()) &&
        rights.get_privileges(*schema.descriptor) == 0) {
      continue;
    }
    rows.add_values(
        {catalog.get_database_name(), schema.name, catalog.get_role_name(schema.get_owner_oid())});
  }
}

void write_standard_tables(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (!table.has_rows() || table.is_materialized_view() ||
        !is_accessible(catalog, table, kAnyPrivilege))
      continue;
    const bool is_temporary = table.descriptor->persistence == RelationPersistence::kTemporary;
    add_named_row(catalog, *table.schema, table.name, rows);
    rows.set_fields({{"table_type", is_temporary                ? "LOCAL TEMPORARY"
                                    : table.kind == Kind::kView ? "VIEW"
                                                                : "BASE TABLE"},
                     {"is_insertable_into",
                      format_flag(is_insertable(list_updatable_columns(catalog, table)))}});
  }
}

void write_standard_views(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, view] : catalog.get_objects().relations) {
    if (view.kind != Kind::kView || !is_accessible(catalog, view, kAnyPrivilege)) continue;
    add_named_row(catalog, *view.schema, view.name, rows);
    if (view.is_system()) continue;
    const char* flag = format_flag(is_insertable(list_updatable_columns(catalog, view)));
    if (is_owned(catalog, view)) rows.set_fields({{"view_definition", format_view(catalog, view)}});
    rows.set_fields({{"is_updatable", flag}, {"is_insertable_into", flag}});
    for (const TriggerDescriptor& trigger : view.descriptor->triggers) {
      constexpr TriggerType kKind = kInsteadTrigger | kRowTrigger;
      if (trigger.matches_type(kKind, kUpdateEvent))
        rows.set_fields({{"is_trigger_updatable", "YES"}});
      if (trigger.matches_type(kKind, kDeleteEvent))
        rows.set_fields({{"is_trigger_deletable", "YES"}});
      if (trigger.matches_type(kKind, kInsertEvent))
        rows.set_fields({{"is_trigger_insertable_into", "YES"}});
    }
  }
}

void set_column_type(const CatalogReader& catalog, DataType type, SystemRows& rows) {
  if (!is_domain_type(type.domain)) return set_data_type(catalog, type, rows);
  const DomainDefinition& domain = get_domain_definition(type.domain);
  type.domain = domain.base_type.domain;
  set_data_type(catalog, type, rows);
  rows.set_fields({{"domain_catalog", catalog.get_database_name()},
                   {"domain_schema", domain.schema},
                   {"domain_name", domain.name}});
}

void set_column_generation(const CatalogReader& catalog, const RelationObject& table,
                           uint32_t index, SystemRows& rows) {
  const ColumnDescriptor& column = table.descriptor->columns[index];
  if (has_visible_default(column)) {
    rows.set_fields({{column.is_generated ? "generation_expression" : "column_default",
                      format_column_default(catalog, *table.descriptor, index)},
                     {"is_generated", column.is_generated ? "ALWAYS" : "NEVER"}});
  }
  if (column.identity == ColumnIdentity::kNone) return;
  const RelationObject* owned = catalog.get_objects().find_identity_sequence(table, column.name);
  if (owned == nullptr) return;
  const SequenceDefinition& sequence = *owned->descriptor->find_sequence();
  rows.set_fields({{"is_identity", "YES"},
                   {"identity_generation",
                    column.identity == ColumnIdentity::kAlways ? "ALWAYS" : "BY DEFAULT"},
                   {"identity_start", std::to_string(sequence.start_value)},
                   {"identity_increment", std::to_string(sequence.increment)},
                   {"identity_maximum", std::to_string(sequence.max_value)},
                   {"identity_minimum", std::to_string(sequence.min_value)},
                   {"identity_cycle", format_flag(sequence.is_cyclic)}});
}

void write_columns(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (!table.has_rows() || table.is_materialized_view() ||
        !rows.needs_relation(oid, table.name) || !is_accessible(catalog, table, kColumnPrivileges))
      continue;
    const auto updatable_columns = list_updatable_columns(catalog, table);
    for (uint32_t index = 0; index < table.count_columns(); ++index) {
      const ColumnDescriptor& column = table.descriptor->columns[index];
      if (column.is_dropped || !is_accessible(catalog, table, kColumnPrivileges, {&column, 1}))
        continue;
      add_named_row(catalog, *table.schema, table.name, rows);
      rows.set_fields(
          {{"column_name", column.name},
           {"ordinal_position", index + 1},
           {"is_nullable", format_flag(!column.is_not_null && !is_not_null_domain(column.type))},
           {"dtd_identifier", std::to_string(index + 1)},
           {"is_updatable", format_flag(updatable_columns && index < updatable_columns->size() &&
                                        (*updatable_columns)[index])}});
      set_column_type(catalog, column.type, rows);
      set_column_generation(catalog, table, index, rows);
    }
  }
}

void write_standard_sequences(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    const auto* sequence = relation.descriptor->find_sequence();
    if (sequence == nullptr || !is_accessible(catalog, relation, kAnyPrivilege)) continue;
    const auto* table = find_object(catalog.get_objects().relations, sequence->owner_table_oid);
    if (table != nullptr && is_identity_sequence(*table->descriptor, *relation.descriptor))
      continue;
    add_named_row(catalog, *relation.schema, relation.name, rows);
    set_numeric_precision(sequence->type, rows);
    rows.set_fields({{"data_type", format_type_name(sequence->type)},
                     {"start_value", std::to_string(sequence->start_value)},
                     {"minimum_value", std::to_string(sequence->min_value)},
                     {"maximum_value", std::to_string(sequence->max_value)},
                     {"increment", std::to_string(sequence->increment)},
                     {"cycle_option", format_flag(sequence->is_cyclic)}});
  }
}

// The standard counts NOT NULL as a check constraint. Adds a row for each, which `finish_row` gets.
// `privileges` is as in is_accessible.
void write_not_null_constraints(
    const CatalogReader& catalog, SystemRows& rows, Privileges privileges,
    absl::FunctionRef<void(const RelationObject&, const ColumnDescriptor&)> finish_row) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (table.kind != Kind::kTable || table.is_materialized_view() || table.is_system() ||
        !is_accessible(catalog, table, privileges))
      continue;
    for (uint32_t index = 0; index < table.count_columns(); ++index) {
      const ColumnDescriptor& column = table.descriptor->columns[index];
      if (!column.is_not_null || column.is_dropped) continue;
      add_named_row(catalog, *table.schema,
                    fmt::format("{}_{}_{}_not_null", table.schema->oid, oid, index + 1), rows);
      finish_row(table, column);
    }
  }
}

void write_table_constraints(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, constraint] : catalog.get_objects().constraints) {
    if (constraint.kind == ConstraintKind::kExclusion ||
        !is_accessible(catalog, *constraint.table, kNonSelectPrivileges))
      continue;
    add_named_row(catalog, *constraint.table->schema, constraint.name, rows);
    set_table_name(catalog, *constraint.table, rows);
    const ConstraintTiming timing = constraint.get_timing();
    rows.set_fields({{"is_deferrable", format_flag(timing != ConstraintTiming::kNotDeferrable)},
                     {"initially_deferred", format_flag(timing == ConstraintTiming::kDeferred)}});
    if (constraint.kind == ConstraintKind::kUnique) {
      rows.set_fields({{"constraint_type", "UNIQUE"},
                       {"nulls_distinct", format_flag(!constraint.index->index->has_equal_nulls)}});
    } else if (constraint.kind != ConstraintKind::kCheck) {
      rows.set_fields(
          {{"constraint_type", constraint.foreign_key == nullptr ? "PRIMARY KEY" : "FOREIGN KEY"}});
    }
  }
  write_not_null_constraints(catalog, rows, kNonSelectPrivileges,
                             [&](const RelationObject& table, const auto& /*column*/) {
                               set_table_name(catalog, table, rows);
                             });
}

void write_check_constraints(const CatalogReader& catalog, SystemRows& rows) {
  const auto set_clause = [&](const auto& constraint) {
    rows.set_fields({{"check_clause", format_constraint(catalog, constraint, /*is_pretty=*/false)
                                          .substr(std::string_view("CHECK ").size())}});
  };
  for (const auto& [oid, constraint] : catalog.get_objects().constraints) {
    if (constraint.check == nullptr || !is_owned(catalog, *constraint.table)) continue;
    add_named_row(catalog, *constraint.table->schema, constraint.name, rows);
    set_clause(constraint);
  }
  for (const auto& [oid, constraint] : catalog.get_objects().domain_constraints) {
    if (!catalog.get_current_rights().has_rights_of(get_owner_oid(*constraint.domain->descriptor)))
      continue;
    add_named_row(catalog, *constraint.domain->schema, constraint.check->name, rows);
    set_clause(constraint);
  }
  write_not_null_constraints(catalog, rows, /*privileges=*/0,
                             [&](const auto& /*table*/, const ColumnDescriptor& column) {
                               rows.set_fields({{"check_clause", column.name + " IS NOT NULL"}});
                             });
}

void write_key_columns(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, constraint] : catalog.get_objects().constraints) {
    if (constraint.check != nullptr ||
        !is_accessible(catalog, *constraint.table, kColumnPrivileges))
      continue;
    const std::vector<uint32_t> columns = list_constraint_columns(constraint);
    for (size_t index = 0; index < columns.size(); ++index) {
      const ColumnDescriptor& key_column = constraint.table->descriptor->columns[columns[index]];
      if (!is_accessible(catalog, *constraint.table, kColumnPrivileges, {&key_column, 1})) continue;
      add_named_row(catalog, *constraint.table->schema, constraint.name, rows);
      set_table_name(catalog, *constraint.table, rows);
      rows.set_fields({{"column_name", key_column.name}, {"ordinal_position", index + 1}});
      if (constraint.foreign_key == nullptr || constraint.index == nullptr) continue;
      const std::vector<uint32_t> key = list_key_columns(*constraint.index->index);
      const auto column = std::ranges::find(key, constraint.foreign_key->referenced_columns[index]);
      rows.set_fields({{"position_in_unique_constraint", column - key.begin() + 1}});
    }
  }
}

void write_constraint_columns(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, constraint] : catalog.get_objects().constraints) {
    const ForeignKey* key = constraint.foreign_key;
    const RelationObject& table = key == nullptr ? *constraint.table : *constraint.referenced_table;
    if (!is_owned(catalog, table)) continue;
    for (const uint32_t column :
         key == nullptr ? list_constraint_columns(constraint) : key->referenced_columns) {
      rows.add_values({catalog.get_database_name(), table.schema->name, table.name,
                       table.descriptor->columns[column].name, catalog.get_database_name(),
                       constraint.table->schema->name, constraint.name});
    }
  }
}

void write_referential_constraints(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, constraint] : catalog.get_objects().constraints) {
    const ForeignKey* key = constraint.foreign_key;
    if (key == nullptr || !is_accessible(catalog, *constraint.table, kNonSelectPrivileges))
      continue;
    add_named_row(catalog, *constraint.table->schema, constraint.name, rows);
    rows.set_fields({{"match_option", key->is_match_full ? "FULL" : "NONE"},
                     {"update_rule", format_referential_action(key->on_update)},
                     {"delete_rule", format_referential_action(key->on_delete)}});
    if (constraint.index == nullptr || !constraint.index->index->is_constraint) continue;
    rows.set_fields({{"unique_constraint_catalog", catalog.get_database_name()},
                     {"unique_constraint_schema", constraint.index->schema->name},
                     {"unique_constraint_name", constraint.index->name}});
  }
}

}  // namespace

void add_information_schema(SystemTableList& list) {
  const auto add_view = std::bind_front(&SystemTableList::add_view, &list, kInformationSchemaName);
  add_view("schemata",
           "catalog_name name, schema_name name, schema_owner name, "
           "default_character_set_catalog name, default_character_set_schema name, "
           "default_character_set_name name, sql_path varchar",
           write_schemata);
  add_view("tables",
           "table_catalog name, table_schema name, table_name name, table_type varchar, "
           "self_referencing_column_name name, reference_generation varchar, "
           "user_defined_type_catalog name, user_defined_type_schema name, "
           "user_defined_type_name name, is_insertable_into varchar, is_typed varchar=NO, "
           "commit_action varchar",
           write_standard_tables);
  add_view("views",
           "table_catalog name, table_schema name, table_name name, view_definition varchar, "
           "check_option varchar=NONE, is_updatable varchar=NO, is_insertable_into varchar=NO, "
           "is_trigger_updatable varchar=NO, is_trigger_deletable varchar=NO, "
           "is_trigger_insertable_into varchar=NO",
           write_standard_views);
  add_view(
      "columns",
      "table_catalog name, table_schema name, table_name name, column_name name, "
      "ordinal_position int4, column_default varchar, is_nullable varchar, data_type varchar, "
      "character_maximum_length int4, character_octet_length int4, numeric_precision int4, "
      "numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, "
      "interval_type varchar, interval_precision int4, character_set_catalog name, "
      "character_set_schema name, character_set_name name, collation_catalog name, "
      "collation_schema name, collation_name name, domain_catalog name, domain_schema name, "
      "domain_name name, udt_catalog name, udt_schema name, udt_name name, scope_catalog name, "
      "scope_schema name, scope_name name, maximum_cardinality int4, dtd_identifier name, "
      "is_self_referencing varchar=NO, is_identity varchar=NO, identity_generation varchar, "
      "identity_start varchar, identity_increment varchar, identity_maximum varchar, "
      "identity_minimum varchar, identity_cycle varchar=NO, is_generated varchar=NEVER, "
      "generation_expression varchar, is_updatable varchar",
      write_columns);
  list.set_relation_column("table_name");
  add_view("sequences",
           "sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar, "
           "numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, "
           "start_value varchar, minimum_value varchar, maximum_value varchar, increment varchar, "
           "cycle_option varchar",
           write_standard_sequences);
  add_view("table_constraints",
           "constraint_catalog name, constraint_schema name, constraint_name name, "
           "table_catalog name, table_schema name, table_name name, constraint_type varchar=CHECK, "
           "is_deferrable varchar=NO, initially_deferred varchar=NO, enforced varchar=YES, "
           "nulls_distinct varchar",
           write_table_constraints);
  add_view("check_constraints",
           "constraint_catalog name, constraint_schema name, constraint_name name, "
           "check_clause varchar",
           write_check_constraints);
  add_view("key_column_usage",
           "constraint_catalog name, constraint_schema name, constraint_name name, "
           "table_catalog name, table_schema name, table_name name, column_name name, "
           "ordinal_position int4, position_in_unique_constraint int4",
           write_key_columns);
  add_view("constraint_column_usage",
           "table_catalog name, table_schema name, table_name name, column_name name, "
           "constraint_catalog name, constraint_schema name, constraint_name name",
           write_constraint_columns);
  add_view("referential_constraints",
           "constraint_catalog name, constraint_schema name, constraint_name name, "
           "unique_constraint_catalog name, unique_constraint_schema name, "
           "unique_constraint_name name, match_option varchar, update_rule varchar, "
           "delete_rule varchar",
           write_referential_constraints);
}

}  // namespace tessera
