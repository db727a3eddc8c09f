#include "coordinator/commands/ddl/composite_types.h"

#include "catalog/entry_types.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/type_users.h"
#include "sql/binder/table_definition.h"

namespace tessera {
namespace {

using Kind = ast::AlterAction::Kind;

void alter_attribute(SessionContext& session, const ast::AlterAction& action,
                     RelationDescriptor& entry) {
  const BindingContext context = session.create_binding_context({});
  const std::optional<uint32_t> index = entry.find_column(action.name);
  if (action.kind == Kind::kAddColumn) {
    bind_column(action.column, context, entry);
  } else if (!index) {
    SqlError error = make_undefined_column_error(entry, action.name);
    if (!action.is_optional) throw error;
    error.sqlstate = SqlState::kSuccessfulCompletion;
    send_skip_notice(session, std::move(error));
  } else if (action.kind == Kind::kDropColumn) {
    entry.columns[*index] = {.type = TypeId::kInt4, .is_dropped = true};
  } else {
    entry.columns[*index].type = bind_column_type(action.column, context);
  }
}

}  // namespace

Task<> create_composite_type(SessionContext& session,
                             const ast::CreateCompositeStatement& statement) {
  RelationDescriptor entry = co_await prepare_type_entry(session, statement.name);
  for (const ast::ColumnDefinition& attribute : statement.attributes)
    bind_column(attribute, session.create_binding_context({}), entry);
  entry.definition = TypeEntry{intern_row_type(entry)};
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> alter_composite_type(SessionContext& session, DescriptorPtr entry,
                            std::span<const ast::AlterAction> actions) {
  for (const ast::AlterAction& action : actions) {
    if (action.kind == Kind::kSetOwner) continue;
    RelationDescriptor changed = *entry;
    alter_attribute(session, action, changed);
    co_await replace_type(session, entry, changed, intern_row_type(changed));
    entry = co_await session.catalog.lock_entry(get_oid_key(*entry));
  }
}

}  // namespace tessera
