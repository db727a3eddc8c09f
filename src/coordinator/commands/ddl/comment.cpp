#include "coordinator/commands/ddl/comment.h"

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/commands/ddl/table_alteration.h"
#include "coordinator/commands/ddl/trigger_ddl.h"

namespace tessera {
namespace {

uint32_t get_constraint_oid(const RelationDescriptor& table, const std::string& name) {
  if (const TypeId type = table.get_defined_type(); is_domain_type(type)) {
    for (const DomainCheck& check : get_domain_definition(type).checks) {
      if (check.name == name) return check.oid;
    }
  }
  if (!has_constraint(table, name)) throw make_undefined_constraint_error(table, name);
  for (const CheckConstraint& check : table.check_constraints) {
    if (check.name == name) return check.oid;
  }
  for (const ForeignKey& key : table.foreign_keys) {
    if (key.name == name) return key.oid;
  }
  return (name == table.primary_key_name ? table.primary_key_oid : find_index(table, name)->oid) +
         1;
}

}  // namespace

Task<> store_comment(SessionContext& session, const ast::CommentStatement& statement) {
  const bool is_column = !statement.column_name.empty();
  ast::ObjectName object = statement.object;
  if (is_column && !co_await session.catalog.find_relation(object.name) &&
      co_await session.catalog.find_type(object.name))
    object.kind = ast::ObjectKind::kType;
  DescriptorPtr entry = co_await lock_object(session, object, /*requires_kind=*/!is_column);
  if (object.kind != statement.object.kind)
    (co_await session.access.load_rights()).require_ownership(*entry);
  const uint32_t oid = !statement.trigger_name.empty()
                           ? entry->triggers[get_trigger_index(*entry, statement.trigger_name)].oid
                       : !statement.policy_name.empty()
                           ? entry->policies[get_policy_index(*entry, statement.policy_name)].oid
                       : statement.constraint_name.empty()
                           ? entry->oid
                           : get_constraint_oid(*entry, statement.constraint_name);
  if (entry->kind == RelationKind::kIndex && !is_column)
    entry = co_await lock_index_table(session, *entry);
  RelationDescriptor changed = *entry;
  if (is_column) {
    const std::optional<uint32_t> index = entry->find_column(statement.column_name);
    if (!index) throw make_undefined_column_error(*entry, statement.column_name);
    changed.columns[*index].comment = statement.text;
  } else if (statement.text.empty()) {
    changed.comments.erase(oid);
  } else {
    changed.comments[oid] = statement.text;
  }
  // No plan depends on a comment, so the table keeps its version.
  co_await session.catalog.replace_entry(*entry, std::move(changed));
}

}  // namespace tessera
