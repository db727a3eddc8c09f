#pragma once

#include "coordinator/commands/ddl/dependencies.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

Task<> create_trigger(SessionContext& session, const ast::CreateTriggerStatement& statement);
Task<> drop_trigger(SessionContext& session, const ast::DropTriggerStatement& statement);

// Throws 42704 if there is no such trigger.
size_t get_trigger_index(const RelationDescriptor& relation, std::string_view name);
// These change only their `relation` or `table`.
void rename_trigger(RelationDescriptor& relation, std::string_view old_name, std::string new_name);
Task<> set_trigger_mode(SessionContext& session, const ast::AlterAction& action,
                        RelationDescriptor& table);
// `object` is as in DropCascade::add_dependent.
void drop_dependent_triggers(RelationDescriptor& relation,
                             absl::FunctionRef<bool(const TriggerDescriptor&)> is_dependent,
                             std::string_view object, DropCascade& cascade);

// Release 0.4 stored (NEW).name in a condition with the name. This replaces it with the column's
// placeholder, and must precede a change of that column.
void bind_trigger_fields(RelationDescriptor& table);
bool trigger_uses_column(const TriggerDescriptor& trigger, uint32_t column_index);
// `oid` is that of a function or a type.
bool trigger_uses_object(const TriggerDescriptor& trigger, uint32_t oid);

}  // namespace tessera
