#include "coordinator/commands/ddl/sequence_ddl.h"

#include "common/check.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/routines/sequences/sequence_options.h"
#include "coordinator/routines/sequences/uncommitted_states.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "coordinator/schema/locks/definition_locks.h"

namespace tessera {
namespace {

const ast::Option* find_option(std::span<const ast::Option> options, std::string_view name) {
  const auto option = std::ranges::find(options, name, &ast::Option::name);
  return option == options.end() ? nullptr : &*option;
}

ast::TableName convert_name_parts(std::span<const std::string> parts) {
  if (parts.size() > 2) {
    throw SqlError(SqlState::kFeatureNotSupported, "a database-qualified name is not supported");
  }
  return {.schema = parts.size() == 2 ? parts.front() : "", .name = parts.back()};
}

// Applies OWNED BY to `entry`, which the caller then stores.
Task<> change_owner(SessionContext& session, RelationDescriptor& entry,
                    std::span<const std::string> parts) {
  SequenceDefinition& sequence = get_sequence(entry);
  DescriptorPtr old_owner;
  if (sequence.owner_table_oid != 0)
    old_owner =
        co_await session.catalog.lock_entry(session.catalog.make_oid_key(sequence.owner_table_oid));
  if (old_owner && is_identity_sequence(*old_owner, entry)) {
    throw SqlError(SqlState::kFeatureNotSupported, "cannot change ownership of identity sequence");
  }
  sequence.owner_table_oid = 0;
  sequence.owner_column_index = 0;
  if (parts.size() == 1) {
    if (parts.front() == "none") co_return;
    throw SqlError(SqlState::kSyntaxError, "invalid OWNED BY option")
        .with_hint("Specify OWNED BY table.column or OWNED BY NONE.");
  }
  const ast::TableName name = convert_name_parts(parts.first(parts.size() - 1));
  const DescriptorPtr table = co_await lock_existing_table(session, name);
  if (get_owner_oid(*table) != get_owner_oid(entry)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "sequence must have same owner as table it is linked to");
  }
  if (table->schema != entry.schema) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "sequence must be in same schema as table it is linked to");
  }
  const std::optional<uint32_t> column_index = table->find_column(parts.back());
  if (!column_index) throw make_undefined_column_error(*table, parts.back());
  sequence.owner_table_oid = table->oid;
  sequence.owner_column_index = *column_index;
}

// Sets the position of `entry`, whose id is new, and returns it.
Task<SequencePosition> set_position(SessionContext& session, const RelationDescriptor& entry,
                                    std::span<const ast::Option> options,
                                    SequencePosition position) {
  const SequenceDefinition& sequence = get_sequence(entry);
  if (const ast::Option* restart = find_option(options, "restart")) {
    position = {restart->value ? parse_option_number(*restart->value) : sequence.start_value,
                false};
  }
  if (position.last_value < sequence.min_value || position.last_value > sequence.max_value) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   "RESTART value ({}) must be between MINVALUE ({}) and MAXVALUE ({})",
                   position.last_value, sequence.min_value, sequence.max_value);
  }
  if (position.last_value != sequence.start_value || position.is_called)
    co_await store_sequence_position(session, entry.id, position);
  co_return position;
}

Task<> change_sequence(SessionContext& session, DescriptorPtr entry,
                       std::span<const ast::Option> options) {
  RelationDescriptor changed = *entry;
  changed.definition = resolve_sequence_options(options, std::nullopt, &get_sequence(*entry));
  if (changed.definition != entry->definition || find_option(options, "restart") != nullptr) {
    // The new definition has a state of its own, so that a rollback returns to the old one.
    SequencePosition position = co_await retire_sequence_state(session, *entry);
    changed.id = session.loop.id_allocator.allocate_unique_id();
    record_new_sequence_id(session, changed.id);
    position = co_await set_position(session, changed, options, position);
    changed.origin = {.last_value = position.last_value, .is_called = position.is_called};
  }
  if (const ast::Option* owner = find_option(options, "owned_by")) {
    co_await change_owner(session, changed, owner->list);
  }
  co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<> insert_sequence(SessionContext& session, RelationDescriptor entry,
                       std::span<const ast::Option> options) {
  const DescriptorPtr stored = co_await session.catalog.insert_entry(std::move(entry));
  record_new_sequence_id(session, stored->id);
  co_await set_position(session, *stored, options, {get_sequence(*stored).start_value, false});
}

}  // namespace

SequenceDefinition& get_sequence(RelationDescriptor& entry) {
  return std::get<SequenceDefinition>(entry.definition);
}

const SequenceDefinition& get_sequence(const RelationDescriptor& entry) {
  return std::get<SequenceDefinition>(entry.definition);
}

Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement) {
  RelationDescriptor entry = co_await prepare_relation(
      session, statement.sequence, RelationKind::kSequence, statement.persistence);
  if (statement.if_not_exists) {
    if (co_await is_creation_skipped(session, entry, /*if_not_exists=*/true)) co_return;
  }
  entry.definition = resolve_sequence_options(statement.options, std::nullopt);
  if (const ast::Option* owner = find_option(statement.options, "owned_by")) {
    co_await change_owner(session, entry, owner->list);
  }
  co_await insert_sequence(session, std::move(entry), statement.options);
}

Task<> alter_sequence(SessionContext& session, const ast::AlterSequenceStatement& statement) {
  DescriptorPtr entry = co_await lock_object(session, statement.object, /*requires_kind=*/true);
  if (entry) co_await change_sequence(session, std::move(entry), statement.options);
}

Task<> create_column_sequence(SessionContext& session, RelationDescriptor& table,
                              uint32_t column_index, TypeId type, ast::ColumnDefinition& column) {
  SequenceDefinition definition = resolve_sequence_options(column.sequence_options, type);
  if (table.oid == 0) table.oid = co_await session.catalog.allocate_oid();
  definition.owner_table_oid = table.oid;
  definition.owner_column_index = column_index;
  RelationDescriptor entry{.schema = table.schema,
                           .kind = RelationKind::kSequence,
                           .definition = definition,
                           .database_oid = table.database_oid,
                           .persistence = table.persistence,
                           .owner_oid = table.owner_oid};
  if (const ast::Option* option = find_option(column.sequence_options, "persistence")) {
    if (table.persistence == RelationPersistence::kTemporary) {
      throw SqlError(SqlState::kInvalidTableDefinition,
                     "cannot set logged status of a temporary sequence");
    }
    entry.persistence = option->value == "logged" ? RelationPersistence::kPermanent
                                                  : RelationPersistence::kUnlogged;
  }
  if (const ast::Option* option = find_option(column.sequence_options, "sequence_name")) {
    const ast::TableName name = convert_name_parts(option->list);
    if (!name.schema.empty() && name.schema != table.schema) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     "sequence must be in same schema as table it is linked to");
    }
    entry.name = name.name;
  } else {
    entry.name = co_await session.catalog.choose_relation_name(table.schema, table.name,
                                                               column.name.name, "seq");
  }
  column.default_value =
      ast::Expression{.kind = ast::ExpressionKind::kFunction,
                      .text = "nextval",
                      .arguments = {{.kind = ast::ExpressionKind::kString,
                                     .text = format_qualified_name(entry.get_qualified_name())}}};
  co_await insert_sequence(session, std::move(entry), column.sequence_options);
}

Task<> change_column_sequence(SessionContext& session, const RelationDescriptor& table,
                              uint32_t column_index, std::span<const ast::Option> options) {
  // The table's writers need the sequence's state in order to finish, so that is locked second.
  co_await lock_on_shards(session, table);
  const std::vector<DescriptorPtr> sequences =
      co_await lock_owned_sequences(session, table, column_index);
  for (const DescriptorPtr& sequence : sequences) {
    if (!is_identity_sequence(table, *sequence)) continue;
    co_await change_sequence(session, co_await exclude_table_readers(session, sequence), options);
  }
}

}  // namespace tessera
