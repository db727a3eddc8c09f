#include "coordinator/commands/ddl/trigger_ddl.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "catalog/routines.h"
#include "catalog/triggers.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/trigger_binder.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

void validate_trigger(const ast::CreateTriggerStatement& statement,
                      const RelationDescriptor& relation) {
  using enum SqlState;
  const auto reject_if = [&](bool is_invalid, SqlState sqlstate, std::string_view reason) {
    if (is_invalid)
      throw SqlError(sqlstate, R"(cannot create trigger "{}" on {}: {})", statement.name,
                     describe_entry(relation), reason);
  };
  const auto has_type = [&](TriggerType bits) { return (statement.type & bits) != 0; };
  const bool is_view = relation.kind == RelationKind::kView;
  reject_if((!is_view && relation.kind != RelationKind::kTable) || relation.is_materialized_view(),
            kWrongObjectType, "only tables and views can have triggers");
  reject_if(!is_view && has_type(kInsteadTrigger), kWrongObjectType,
            "tables cannot have INSTEAD OF triggers");
  reject_if(is_view && has_type(kRowTrigger) && !has_type(kInsteadTrigger), kWrongObjectType,
            "views cannot have row-level BEFORE or AFTER triggers");
  reject_if(is_view && has_type(kTruncateEvent), kWrongObjectType,
            "views cannot have TRUNCATE triggers");
  reject_if(has_type(kRowTrigger) && has_type(kTruncateEvent), kFeatureNotSupported,
            "TRUNCATE FOR EACH ROW triggers are not supported");
  reject_if(has_type(kInsteadTrigger) &&
                (!has_type(kRowTrigger) || statement.condition || !statement.columns.empty()),
            kFeatureNotSupported,
            "INSTEAD OF triggers must be FOR EACH ROW, without WHEN or a column list");
  if (statement.old_table_name.empty() && statement.new_table_name.empty()) return;
  reject_if(is_view, kWrongObjectType, "triggers on views cannot have transition tables");
  reject_if(has_type(kBeforeTrigger), kInvalidObjectDefinition,
            "only AFTER triggers can have transition tables");
  reject_if(
      has_type(kTruncateEvent) || !statement.columns.empty() ||
          !std::has_single_bit<TriggerType>(statement.type & ~kRowTrigger),
      kFeatureNotSupported,
      "transition tables need exactly one of INSERT, UPDATE and DELETE, without a column list");
  reject_if(!statement.new_table_name.empty() && has_type(kDeleteEvent), kInvalidObjectDefinition,
            "NEW TABLE needs an INSERT or UPDATE trigger");
  reject_if(!statement.old_table_name.empty() && has_type(kInsertEvent), kInvalidObjectDefinition,
            "OLD TABLE needs a DELETE or UPDATE trigger");
  reject_if(statement.old_table_name == statement.new_table_name, kInvalidObjectDefinition,
            "OLD TABLE and NEW TABLE cannot have the same name");
}

void add_trigger(RelationDescriptor& relation, TriggerDescriptor trigger) {
  if (find_trigger(relation, trigger.name) != nullptr) {
    throw SqlError(SqlState::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)",
                   trigger.name, relation.name);
  }
  relation.triggers.push_back(std::move(trigger));
  std::ranges::sort(relation.triggers, {}, &TriggerDescriptor::name);
}

void remove_trigger(RelationDescriptor& relation, size_t index) {
  relation.triggers.erase(relation.triggers.begin() + static_cast<ptrdiff_t>(index));
}

// Returns its OID.
Task<uint32_t> lock_trigger_function(SessionContext& session,
                                     const ast::CreateTriggerStatement& statement,
                                     const TriggerDescriptor& trigger) {
  const ast::TableName& name = statement.function.name;
  for (const uint32_t oid : {kTextVectorTriggerOid, kTextVectorColumnTriggerOid}) {
    if (name.name != get_builtin_trigger_name(oid) ||
        (!name.schema.empty() && name.schema != kSystemSchemaName))
      continue;
    if (!trigger.matches_type(kBeforeTrigger | kRowTrigger, kInsertEvent | kUpdateEvent) ||
        (trigger.type & kDeleteEvent) != 0 || trigger.arguments.size() < 3) {
      throw SqlError(SqlState::kInvalidObjectDefinition,
                     "{} requires BEFORE INSERT or UPDATE, FOR EACH ROW, and at least 3 arguments",
                     name.name);
    }
    co_return oid;
  }
  const DescriptorPtr function =
      co_await lock_object(session, statement.function, /*requires_kind=*/true);
  co_await session.access.require_privilege(function, kExecutePrivilege);
  if (get_result_type(*function).id != TypeId::kTrigger) {
    throw SqlError(SqlState::kInvalidObjectDefinition, "function {} must return type trigger",
                   function->name);
  }
  co_return function->oid;
}

}  // namespace

Task<> create_trigger(SessionContext& session, const ast::CreateTriggerStatement& statement) {
  const DescriptorPtr relation =
      co_await lock_object(session, statement.table, /*requires_kind=*/false);
  validate_trigger(statement, *relation);
  co_await session.access.require_privilege(relation, kTriggerPrivilege);
  RelationDescriptor changed = *relation;
  TriggerDescriptor trigger{.name = statement.name,
                            .type = statement.type,
                            .arguments = statement.arguments,
                            .old_table_name = statement.old_table_name,
                            .new_table_name = statement.new_table_name,
                            .is_constraint = statement.is_constraint};
  if (statement.is_deferrable)
    trigger.timing = statement.is_initially_deferred ? ConstraintTiming::kDeferred
                                                     : ConstraintTiming::kImmediate;
  if (const std::optional<ast::Expression>& condition = statement.condition) {
    co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
      trigger.condition = define_trigger_condition(context, *condition, trigger.type, changed);
    });
  }
  trigger.function_oid = co_await lock_trigger_function(session, statement, trigger);
  for (const std::string& name : statement.columns) {
    const std::optional<uint32_t> index = relation->find_column(name);
    if (!index) throw make_undefined_column_error(*relation, name);
    if (std::ranges::count(trigger.columns, *index) > 0)
      throw SqlError(SqlState::kDuplicateColumn, R"(column "{}" specified more than once)", name);
    trigger.columns.push_back(*index);
  }
  const TriggerDescriptor* replaced = find_trigger(*relation, trigger.name);
  if (statement.is_replacing && replaced != nullptr && !replaced->is_constraint) {
    trigger.oid = replaced->oid;
    std::erase(changed.triggers, *replaced);
  } else {
    trigger.oid = co_await session.catalog.allocate_oid();
  }
  add_trigger(changed, std::move(trigger));
  co_await resolve_relation_placeholders(session, changed);
  co_await store_entry(session, relation, std::move(changed));
}

Task<> drop_trigger(SessionContext& session, const ast::DropTriggerStatement& statement) {
  const DescriptorPtr relation =
      co_await lock_object(session, statement.table, /*requires_kind=*/false);
  if (!relation) co_return;
  if (statement.table.if_exists && find_trigger(*relation, statement.name) == nullptr) {
    co_return send_skip_notice(session, {SqlState::kSuccessfulCompletion,
                                         R"(trigger "{}" for relation "{}" does not exist)",
                                         statement.name, relation->name});
  }
  RelationDescriptor changed = *relation;
  remove_trigger(changed, get_trigger_index(changed, statement.name));
  co_await store_entry(session, relation, std::move(changed));
}

size_t get_trigger_index(const RelationDescriptor& relation, std::string_view name) {
  if (const TriggerDescriptor* trigger = find_trigger(relation, name))
    return trigger - relation.triggers.data();
  throw SqlError(SqlState::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)", name,
                 relation.name);
}

void rename_trigger(RelationDescriptor& relation, std::string_view old_name, std::string new_name) {
  TriggerDescriptor trigger = relation.triggers[get_trigger_index(relation, old_name)];
  std::erase(relation.triggers, trigger);
  trigger.name = std::move(new_name);
  add_trigger(relation, std::move(trigger));
}

Task<> set_trigger_mode(SessionContext& session, const ast::AlterAction& action,
                        RelationDescriptor& table) {
  if (!action.name.empty()) {
    table.triggers[get_trigger_index(table, action.name)].firing_mode = action.firing_mode;
    co_return;
  }
  for (TriggerDescriptor& trigger : table.triggers) {
    if (table.is_covered(trigger.partition_oid)) trigger.firing_mode = action.firing_mode;
  }
  if (!action.is_cascading) co_return;
  const bool has_keys = !table.foreign_keys.empty() || !table.referencing_keys.empty();
  if (has_keys)
    (co_await session.access.load_rights()).require_superuser("enable or disable foreign keys");
  table.disabled_foreign_key_oids.clear();
  if (action.firing_mode != 'D') co_return;
  for (const ForeignKey& key : table.foreign_keys) {
    if (table.is_covered(key.partition_oid)) table.disabled_foreign_key_oids.push_back(key.oid);
  }
  for (const ReferencingKey& referencing : table.referencing_keys)
    table.disabled_foreign_key_oids.push_back(referencing.key.oid);
}

void drop_dependent_triggers(RelationDescriptor& relation,
                             absl::FunctionRef<bool(const TriggerDescriptor&)> is_dependent,
                             std::string_view object, DropCascade& cascade) {
  for (const TriggerDescriptor& trigger : std::vector(relation.triggers)) {
    if (!is_dependent(trigger)) continue;
    cascade.add_dependent(fmt::format("trigger {} on {}", trigger.name, describe_entry(relation)),
                          object);
    std::erase(relation.triggers, trigger);
  }
}

void bind_trigger_fields(RelationDescriptor& table) {
  for (TriggerDescriptor& trigger : table.triggers) {
    if (trigger.condition.find(").\"") == std::string::npos) continue;
    std::vector<std::pair<std::string, std::string>> replacements;
    for (uint32_t index = 0; index < table.columns.size(); ++index) {
      if (table.columns[index].is_dropped) continue;
      const std::string name = format_name(table.columns[index].name);
      for (const std::string_view row : {"old", "new"}) {
        const std::string column =
            fmt::format("{}.{}", row, format_placeholder({Placeholder::Kind::kColumn, index}));
        replacements.emplace_back(fmt::format(R"(("{}").{})", row, name), column);
        replacements.emplace_back(fmt::format(R"(("{}".*).{})", row, name), column);
      }
    }
    // Every second part is within a string literal.
    std::vector<std::string> parts = absl::StrSplit(trigger.condition, '\'');
    for (size_t index = 0; index < parts.size(); index += 2)
      absl::StrReplaceAll(replacements, &parts[index]);
    trigger.condition = absl::StrJoin(parts, "'");
  }
}

bool trigger_uses_column(const TriggerDescriptor& trigger, uint32_t column_index) {
  return std::ranges::count(trigger.columns, column_index) > 0 ||
         mentions_column(trigger.condition, column_index);
}

bool trigger_uses_object(const TriggerDescriptor& trigger, uint32_t oid) {
  return trigger.function_oid == oid || mentions_object(trigger.condition, oid);
}

}  // namespace tessera
