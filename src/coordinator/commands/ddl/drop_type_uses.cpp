#include "catalog/entry_types.h"
#include "catalog/object_dependencies.h"
#include "catalog/routines.h"
#include "coordinator/commands/ddl/alter_table.h"
#include "coordinator/commands/ddl/composite_types.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/domains.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/trigger_ddl.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "sql/binder/domains.h"
#include "sql/functions/quoting.h"
#include "sql/plan/stored_text.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Returns the OID by which stored text names the function or the type of `entry`.
uint32_t get_mentioned_oid(const RelationDescriptor& entry) {
  return entry.kind == RelationKind::kRoutine ? entry.oid : make_type_identity(entry).oid;
}

// Whether `user` has the type of `entry` in its definition, or in the body of one of its functions.
bool uses_or_links_type(const RelationDescriptor& user, const RelationDescriptor& entry) {
  const TypeId type = user.get_defined_type();
  const RelationDescriptor owner =
      is_domain_type(type) ? make_domain_table(get_domain_definition(type)) : user;
  return uses_entry_type(user, entry) ||
         std::ranges::any_of(owner.references, [&](const ObjectReference& reference) {
           return std::ranges::count(list_callee_oids(reference.encoded_routine), entry.oid) > 0;
         });
}

// Returns the actions that drop the columns of `table` that have or compute the type of `entry`.
std::vector<ast::AlterAction> list_column_drops(const RelationDescriptor& table,
                                                const RelationDescriptor& entry,
                                                DropCascade& cascade) {
  const uint32_t oid = get_mentioned_oid(entry);
  std::vector<ast::AlterAction> actions;
  for (const ColumnDescriptor& column : table.columns) {
    if (get_type_oid(find_named_type(column.type)) != oid &&
        !(column.is_generated && reaches_object(table, column.default_expression, oid))) {
      continue;
    }
    cascade.add_dependent(
        fmt::format("column {} of {}", quote_identifier(column.name), describe_entry(table)),
        describe_entry(entry));
    // A generated column must precede the columns that it uses.
    actions.insert(
        column.is_generated ? actions.begin() : actions.end(),
        {.kind = ast::AlterAction::Kind::kDropColumn, .name = column.name, .is_cascading = true});
  }
  return actions;
}

// Whether `actions` drop the distribution column of `table` because of a temporary object.
bool drops_temporary_distribution(const RelationDescriptor& table, const RelationDescriptor& entry,
                                  std::span<const ast::AlterAction> actions) {
  if (!table.is_hash_distributed()) return false;
  const ColumnDescriptor& column = table.columns[table.placement.distribution_column];
  const auto is_temporary_type = [](TypeId type) {
    const TypeId named_type = find_named_type(resolve_domain(type));
    return named_type != TypeId::kNone && is_temporary_schema(get_type_identity(named_type).schema);
  };
  return std::ranges::count(actions, column.name, &ast::AlterAction::name) > 0 &&
         (entry.persistence == RelationPersistence::kTemporary ||
          contains_type(column.type.get_declared_type(), is_temporary_type));
}

// Drops the defaults, checks and indexes of the locked `table` that name the type of `entry`.
Task<> drop_table_expressions(SessionContext& session, DescriptorPtr table,
                              const RelationDescriptor& entry, DropCascade& cascade) {
  const uint32_t oid = get_mentioned_oid(entry);
  const auto has_type = [&](const std::string& text) { return reaches_object(*table, text, oid); };
  const std::string object = describe_entry(entry);
  for (uint32_t position = table->indexes.size(); position-- > 0;) {
    const IndexDescriptor& index = table->indexes[position];
    if (!has_type(index.predicate) &&
        std::ranges::none_of(index.keys, has_type, &IndexKey::expression))
      continue;
    cascade.add_dependent("index " + quote_identifier(index.name), object);
    table = co_await remove_table_index(session, table, position);
  }
  RelationDescriptor changed = *table;
  for (ColumnDescriptor& column : changed.columns) {
    if (!has_type(column.default_expression)) continue;
    cascade.add_dependent(
        fmt::format("default value for column {} of {}", column.name, describe_entry(*table)),
        object);
    column.default_expression.clear();
  }
  std::erase_if(changed.check_constraints, [&](const CheckConstraint& check) {
    if (!has_type(check.expression)) return false;
    cascade.add_dependent(fmt::format("constraint {} on {}", check.name, describe_entry(*table)),
                          object);
    return true;
  });
  drop_dependent_triggers(
      changed, [&](const auto& trigger) { return trigger_uses_object(trigger, oid); }, object,
      cascade);
  drop_dependent_policies(changed, oid, object, cascade);
  if (changed != *table) co_await store_entry(session, table, std::move(changed));
}

Task<> drop_domain_checks(SessionContext& session, DescriptorPtr domain,
                          const RelationDescriptor& entry, DropCascade& cascade) {
  const DomainDefinition& definition = get_domain_definition(domain->get_defined_type());
  const RelationDescriptor table = make_domain_table(definition);
  for (const DomainCheck& check : definition.checks) {
    if (!reaches_object(table, check.expression, get_mentioned_oid(entry))) continue;
    cascade.add_dependent("constraint " + check.name, describe_entry(entry));
    const ast::AlterAction action{.kind = ast::AlterAction::Kind::kDropConstraint,
                                  .name = check.name};
    co_await alter_domain(session, domain, action);
    domain = co_await session.catalog.lock_entry(get_oid_key(*domain));
  }
}

}  // namespace

bool survives_drop(const RelationDescriptor& dependent, const RelationDescriptor& entry) {
  // A view loses only its triggers, unless its query or its columns use `entry`.
  if (!dependent.triggers.empty()) {
    RelationDescriptor without_triggers = dependent;
    without_triggers.triggers.clear();
    remove_unused_references(without_triggers);
    return !list_dependencies(without_triggers).contains(entry.oid);
  }
  if (dependent.kind != RelationKind::kType) return false;
  if (!is_domain_type(dependent.get_defined_type())) return true;
  const DomainDefinition& domain = get_domain_definition(dependent.get_defined_type());
  const uint32_t oid = get_mentioned_oid(entry);
  return (uses_or_links_type(dependent, entry) || entry.kind == RelationKind::kRoutine) &&
         get_type_oid(find_named_type(domain.base_type)) != oid &&
         !mentions_object(domain.default_expression, oid) &&
         !mentions_object(domain.default_expression, entry.oid);
}

Task<> drop_type_uses(SessionContext& session, const RelationDescriptor& entry,
                      const std::set<uint32_t>& dropped_oids, DropCascade& cascade) {
  const auto is_user = [&](const RelationDescriptor& user) {
    return !dropped_oids.contains(user.oid) &&
           (uses_or_links_type(user, entry) || entry.kind == RelationKind::kRoutine);
  };
  const std::vector<DescriptorPtr> users = co_await lock_dependents(session, entry, is_user);
  for (const DescriptorPtr& listed : users) {
    // Dropping the columns of an earlier user can have changed or dropped this one.
    DescriptorPtr user = co_await session.catalog.lock_entry(get_oid_key(*listed));
    if (!user) continue;
    const std::vector<ast::AlterAction> actions = list_column_drops(*user, entry, cascade);
    if (is_domain_type(user->get_defined_type())) {
      co_await drop_domain_checks(session, user, entry, cascade);
    } else if (user->kind == RelationKind::kType) {
      co_await alter_composite_type(session, user, actions);
    } else {
      if (cascade.is_cascading()) user = co_await exclude_table_readers(session, user);
      // The end of a session cannot be refused.
      if (drops_temporary_distribution(*user, entry, actions)) {
        const ast::TableName name{.schema = user->schema, .name = user->name};
        co_await undistribute_table(session, name);
        user = co_await session.catalog.lock_entry(get_oid_key(*listed));
      }
      if (user->kind == RelationKind::kTable) co_await alter_table(session, user, actions);
      user = co_await session.catalog.lock_entry(get_oid_key(*listed));
      co_await drop_table_expressions(session, user, entry, cascade);
    }
  }
}

}  // namespace tessera
