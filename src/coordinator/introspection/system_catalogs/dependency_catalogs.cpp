// The catalogs that refer to objects of any kind. pg_dump orders its output by pg_depend.

#include "catalog/policies.h"
#include "catalog/row_expiry.h"
#include "catalog/triggers.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "sql/binder/domains.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/ast_schema_change.h"
#include "sql/parser/parser.h"
#include "sql/plan/speculative_update.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

constexpr uint32_t kSubscriptionCatalogOid = 6100;
constexpr uint32_t kPublicationCatalogOid = 6104;

// The values of pg_depend.deptype.
constexpr char kNormal = 'n';
constexpr char kAutomatic = 'a';
constexpr char kInternal = 'i';

struct ObjectAddress {
  uint32_t catalog_oid = 0;
  uint32_t oid = 0;
  uint32_t column_number = 0;
};

ObjectAddress get_address(const RelationObject& relation) {
  return {kRelationCatalogOid, relation.oid};
}

class DependencyWriter {
 public:
  DependencyWriter(const CatalogReader& catalog, SystemRows& rows)
      : catalog_(catalog), objects_(catalog.get_objects()), rows_(rows) {}

  void write_dependencies() {
    for (const auto& [oid, type] : objects_.types) {
      if (type.descriptor == nullptr) continue;
      const ObjectAddress address{kTypeCatalogOid, oid};
      if (is_row_type(type.id)) {
        add_row(address, {kRelationCatalogOid, type.relation_oid}, kInternal);
      } else {
        add_row(address, {kSchemaCatalogOid, type.schema->oid}, kNormal);
        if (type.relation_oid != 0)
          add_row({kRelationCatalogOid, type.relation_oid}, address, kInternal);
      }
      if (is_domain_type(type.id)) add_domain(get_domain_definition(type.id));
      add_row({kTypeCatalogOid, get_type_oid(get_array_type(type.id))}, address, kInternal);
    }
    for (const auto& [oid, relation] : objects_.relations) {
      if (!relation.is_system()) add_relation(relation);
      if (relation.index != nullptr) continue;
      for (const TriggerDescriptor& trigger : relation.descriptor->triggers) {
        const ObjectAddress address{kTriggerCatalogOid, trigger.oid};
        if (!is_text_vector_trigger(trigger))
          add_row(address, {kRoutineCatalogOid, trigger.function_oid}, kNormal);
        add_row(address, {kRelationCatalogOid, oid}, kAutomatic);
        add_named_objects(address, *relation.descriptor, trigger.condition);
      }
      for (const PolicyDescriptor& policy : relation.descriptor->policies)
        add_policy(*relation.descriptor, policy);
    }
    for (const auto& [oid, constraint] : objects_.constraints) add_constraint(constraint);
    for (const auto& [oid, routine] : objects_.routines) {
      const ObjectAddress address{kRoutineCatalogOid, oid};
      add_row(address, {kSchemaCatalogOid, routine.schema->oid}, kNormal);
      for (const uint32_t used_oid : routine.descriptor->get_routine().body_oids) {
        add_row(address,
                {objects_.routines.contains(used_oid) ? kRoutineCatalogOid
                 : objects_.types.contains(used_oid)  ? kTypeCatalogOid
                                                      : kRelationCatalogOid,
                 used_oid},
                kNormal);
      }
      add_query(address, *routine.descriptor);
      for (const uint32_t key_oid : routine.descriptor->get_routine().key_oids)
        add_row(address, {kConstraintCatalogOid, key_oid + 1}, kNormal);
      for (const ColumnDescriptor& parameter : routine.descriptor->columns) {
        add_type(address, parameter.type);
        add_named_objects(address, *routine.descriptor, parameter.default_expression);
      }
    }
    for (const auto& [oid, table, column] : objects_.defaults) {
      const ColumnDescriptor& definition = table->descriptor->columns[column];
      const ObjectAddress address{kDefaultCatalogOid, oid};
      add_columns(address, table->oid, {column}, definition.is_generated ? kInternal : kAutomatic);
      add_named_objects(address, *table->descriptor, definition.default_expression);
    }
  }

 private:
  void add_row(ObjectAddress dependent, ObjectAddress referenced, char kind) {
    rows_.add_values({dependent.catalog_oid, dependent.oid, dependent.column_number,
                      referenced.catalog_oid, referenced.oid, referenced.column_number, kind});
  }

  // Without `columns`, the dependency is on the whole relation.
  void add_columns(ObjectAddress dependent, uint32_t relation_oid,
                   const std::vector<uint32_t>& columns, char kind) {
    if (columns.empty()) add_row(dependent, {kRelationCatalogOid, relation_oid}, kind);
    for (const uint32_t column : columns) {
      add_row(dependent, {kRelationCatalogOid, relation_oid, column + 1}, kind);
    }
  }

  void add_named_objects(ObjectAddress dependent, const RelationDescriptor& owner,
                         std::string_view text) {
    for (const RelationObject* relation : list_named_relations(catalog_, text))
      add_row(dependent, get_address(*relation), kNormal);
    for (const ObjectReference& reference : owner.references) {
      if (reference.named_type != TypeId::kNone && mentions_object(text, reference.oid))
        add_row(dependent, {kTypeCatalogOid, reference.oid}, kNormal);
      if (reference.encoded_routine.empty() || !mentions_object(text, reference.oid)) continue;
      add_row(dependent, {kRoutineCatalogOid, reference.oid}, kNormal);
      // A dump must create these before `dependent`, whose definition links them.
      const RelationDescriptor routine = decode_relation_descriptor(reference.encoded_routine);
      const RoutineLinks links = routine.get_routine().links.value_or(RoutineLinks());
      for (const std::string& bytes : links.encoded_callees) {
        const RelationDescriptor callee = decode_relation_descriptor(bytes);
        const bool is_type = callee.kind == RelationKind::kType;
        add_row(dependent, {is_type ? kTypeCatalogOid : kRoutineCatalogOid, callee.oid}, kNormal);
      }
    }
  }

  void add_domain(const DomainDefinition& domain) {
    const ObjectAddress address{kTypeCatalogOid, domain.oid};
    const RelationDescriptor table = make_domain_table(domain);
    add_type(address, domain.base_type);
    add_named_objects(address, table, domain.default_expression);
    for (const DomainCheck& check : domain.checks) {
      add_row({kConstraintCatalogOid, check.oid}, address, kAutomatic);
      add_named_objects({kConstraintCatalogOid, check.oid}, table, check.expression);
    }
  }

  void add_type(ObjectAddress dependent, DataType type) {
    if (const TypeId id = type.get_declared_type(); is_defined_type(id))
      add_row(dependent, {kTypeCatalogOid, get_type_oid(id)}, kNormal);
  }

  void add_relation(const RelationObject& relation) {
    const RelationDescriptor& descriptor = *relation.descriptor;
    if (const IndexDescriptor* index = relation.index) {
      if (index->is_constraint) {
        add_row(get_address(relation), {kConstraintCatalogOid, relation.oid + 1}, kInternal);
      } else {
        add_columns(get_address(relation), descriptor.oid, list_key_columns(*index), kAutomatic);
      }
      return;
    }
    add_row(get_address(relation), {kSchemaCatalogOid, relation.schema->oid}, kNormal);
    if (relation.has_query()) add_view(relation);
    for (uint32_t index = 0; index < descriptor.columns.size(); ++index) {
      const ColumnDescriptor& column = descriptor.columns[index];
      if (column.is_dropped) continue;
      add_type({kRelationCatalogOid, relation.oid, index + 1}, column.type);
    }
    if (const SequenceDefinition* sequence = descriptor.find_sequence()) {
      if (const RelationObject* table =
              find_object(objects_.relations, sequence->owner_table_oid)) {
        add_columns(get_address(relation), table->oid, {sequence->owner_column_index},
                    is_identity_sequence(*table->descriptor, descriptor) ? kInternal : kAutomatic);
      }
    }
  }

  void add_query(ObjectAddress dependent, const RelationDescriptor& owner) {
    add_named_objects(dependent, owner, owner.get_query_text());
    for (const ViewSource& source : owner.get_sources()) {
      if (objects_.relations.contains(source.oid))
        add_columns(dependent, source.oid, source.used_columns, kNormal);
    }
  }

  void add_view(const RelationObject& view) {
    const ObjectAddress rule{kRuleCatalogOid, view.get_rule_oid()};
    add_row(rule, get_address(view), kInternal);
    add_query(rule, *view.descriptor);
    BindingContext context = catalog_.create_binding_context();
    context.tables = objects_.get_entries();
    for (const ViewSource& source : view.descriptor->get_view().sources) {
      const auto* table = find_object(objects_.relations, source.oid);
      if (table == nullptr) continue;
      if (depends_on_primary_key(context, *view.descriptor, *table->descriptor)) {
        add_row(rule, {kConstraintCatalogOid, table->descriptor->primary_key_oid + 1}, kNormal);
      }
    }
  }

  void add_policy(const RelationDescriptor& table, const PolicyDescriptor& policy) {
    const ObjectAddress address{kPolicyCatalogOid, policy.oid};
    add_row(address, {kRelationCatalogOid, table.oid}, kAutomatic);
    for (const ViewDefinition* condition : list_conditions(policy)) {
      add_named_objects(address, table, condition->query);
      for (const ViewSource& source : condition->sources)
        add_columns(address, source.oid, source.used_columns, kNormal);
    }
  }

  void add_constraint(const ConstraintObject& constraint) {
    const ObjectAddress address{kConstraintCatalogOid, constraint.oid};
    add_columns(address, constraint.table->oid, list_constraint_columns(constraint), kAutomatic);
    if (constraint.check != nullptr)
      add_named_objects(address, *constraint.table->descriptor, constraint.check->expression);
    if (constraint.foreign_key == nullptr) return;
    add_columns(address, constraint.referenced_table->oid,
                constraint.foreign_key->referenced_columns, kNormal);
    if (constraint.index != nullptr) add_row(address, get_address(*constraint.index), kNormal);
  }

  const CatalogReader& catalog_;
  const CatalogSnapshot& objects_;
  SystemRows& rows_;
};

void write_dependencies(const CatalogReader& catalog, SystemRows& rows) {
  DependencyWriter(catalog, rows).write_dependencies();
}

void write_descriptions(const CatalogReader& catalog, SystemRows& rows) {
  const CatalogSnapshot& objects = catalog.get_objects();
  for (const DescriptorPtr& entry : objects.get_entries()) {
    const bool is_schema = entry->kind == RelationKind::kSchema;
    for (const auto& [oid, comment] : entry->comments) {
      const uint32_t catalog_oid =
          is_schema && oid == entry->oid ? kSchemaCatalogOid
          : is_schema                    ? kExtensionCatalogOid
          : std::ranges::count(entry->triggers, oid, &TriggerDescriptor::oid) > 0
              ? kTriggerCatalogOid
          : std::ranges::count(entry->policies, oid, &PolicyDescriptor::oid) > 0 ? kPolicyCatalogOid
          : entry->kind == RelationKind::kPublication  ? kPublicationCatalogOid
          : entry->kind == RelationKind::kSubscription ? kSubscriptionCatalogOid
          : objects.routines.contains(oid)             ? kRoutineCatalogOid
          : objects.types.contains(oid)                ? kTypeCatalogOid
          : objects.constraints.contains(oid) || objects.domain_constraints.contains(oid)
              ? kConstraintCatalogOid
              : kRelationCatalogOid;
      rows.add_values({oid, catalog_oid, 0, comment});
    }
    if (is_schema && entry->name == "public" && !entry->comments.contains(entry->oid)) {
      rows.add_values({entry->oid, kSchemaCatalogOid, 0, "standard public schema"});
    }
    for (size_t index = 0; index < entry->columns.size(); ++index) {
      const ColumnDescriptor& column = entry->columns[index];
      if (column.comment.empty() || column.is_dropped) continue;
      rows.add_values({get_relation_oid(*entry), kRelationCatalogOid, index + 1, column.comment});
    }
  }
}

template <bool kHasNames>
void write_labels(const CatalogReader& catalog, SystemRows& rows) {
  using enum ast::LabelStatement::Property;
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (table.kind != RelationObject::Kind::kTable || table.is_system()) continue;
    const RelationDescriptor* entry = table.descriptor;
    const auto add_label = [&](size_t column_number, ast::LabelStatement::Property property,
                               std::string_view argument = "") {
      rows.add_values({oid, kRelationCatalogOid, column_number});
      rows.set_fields(
          {{"provider", ast::kLabelProvider},
           {"label", fmt::format("{}{}", ast::kLabels[static_cast<size_t>(property)], argument)}});
      if (!kHasNames) return;
      std::string name = catalog.format_relation(table);
      if (column_number != 0) name += '.' + entry->columns[column_number - 1].name;
      rows.set_fields({{"objtype", column_number == 0 ? "table" : "column"},
                       {"objnamespace", table.schema->oid},
                       {"objname", name}});
    };
    // A partition has the labels of its root.
    if (entry->is_partition()) continue;
    if (entry->placement.is_reference) add_label(0, kReferenceTable);
    if (has_speculation_option(*entry)) add_label(0, kSpeculativeTable);
    if (const auto expiry = parse_row_expiry(*entry))
      add_label(expiry->column_index + 1, kExpiryColumn, expiry->age);
    if (entry->is_hash_distributed())
      add_label(entry->placement.distribution_column + 1, kDistributionColumn);
    for (size_t index = 0; index < entry->columns.size(); ++index) {
      const ColumnDescriptor& column = entry->columns[index];
      if (column.is_escrow && !column.is_dropped && !entry->is_key_column(index))
        add_label(index + 1, kEscrowColumn);
    }
  }
}

}  // namespace

void add_dependency_catalogs(SystemTableList& list) {
  list.add_catalog(
      2608, "pg_depend",
      "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, "
      "deptype char",
      write_dependencies);
  list.add_catalog(2609, "pg_description",
                   "objoid oid, classoid oid, objsubid int4, description text", write_descriptions);
  list.add_catalog(3596, "pg_seclabel",
                   "objoid oid, classoid oid, objsubid int4, provider text, label text",
                   write_labels<false>);
  list.add_view(
      kSystemSchemaName, "pg_seclabels",
      "objoid oid, classoid oid, objsubid int4, objtype text, objnamespace oid, objname text, "
      "provider text, label text",
      write_labels<true>);
}

}  // namespace tessera
