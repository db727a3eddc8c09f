#include "coordinator/commands/ddl/sequence_ddl.h"

#include "common/check.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/routines/sequences/retired_states.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/routines/sequences/sequence_options.h"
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
  CatalogKey owner_key{entry.database_oid, entry.schema, sequence.owner_table};
  const DescriptorPtr old_owner = co_await session.catalog.lock_entry(std::move(owner_key));
  if (old_owner && is_identity_sequence(*old_owner, entry)) {
    throw SqlError(SqlState::kFeatureNotSupported, "cannot change ownership of identity sequence");
  }
  sequence.owner_table.clear();
  sequence.owner_column.clear();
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
  if (!table->find_column(parts.back())) throw make_undefined_column_error(*table, parts.back());
  sequence.owner_table = table->name;
  sequence.owner_column = parts.back();
  if (std::ranges::count(table->owned_sequences, entry.name) > 0) co_return;
  RelationDescriptor changed = *table;
  changed.owned_sequences.push_back(entry.name);
  co_await store_table_version(session, table, std::move(changed));
}

// Sets the position of `entry`, whose id is new.
Task<> set_position(SessionContext& session, const RelationDescriptor& entry,
                    std::span<const ast::Option> options, SequencePosition position) {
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
  if (position.last_value == sequence.start_value && !position.is_called) co_return;
  co_await store_sequence_position(session, entry.id, position);
}

Task<> change_sequence(SessionContext& session, DescriptorPtr entry,
                       std::span<const ast::Option> options) {
  RelationDescriptor changed = *entry;
  changed.sequence = resolve_sequence_options(options, std::nullopt, &get_sequence(*entry));
  if (changed.sequence != entry->sequence || find_option(options, "restart") != nullptr) {
    // The new definition has a state of its own, so that a rollback returns to the old one.
    const SequencePosition position = co_await retire_sequence_state(session, *entry);
    changed.id = session.loop.id_allocator.allocate_unique_id();
    record_new_sequence_id(session, changed.id);
    co_await set_position(session, changed, options, position);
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
  TESSERA_CHECK(entry.sequence.has_value(), "{} is not a sequence", entry.name);
  return *entry.sequence;  // NOLINT(bugprone-unchecked-optional-access)
}

const SequenceDefinition& get_sequence(const RelationDescriptor& entry) {
  TESSERA_CHECK(entry.sequence.has_value(), "{} is not a sequence", entry.name);
  return *entry.sequence;  // NOLINT(bugprone-unchecked-optional-access)
}

Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement) {
  RelationDescriptor entry = co_await prepare_relation(
      session, statement.sequence, RelationKind::kSequence, statement.persistence);
  if (statement.if_not_exists) {
    if (co_await is_creation_skipped(session, entry, /*if_not_exists=*/true)) co_return;
  }
  entry.sequence = resolve_sequence_options(statement.options, std::nullopt);
  if (const ast::Option* owner = find_option(statement.options, "owned_by")) {
    co_await change_owner(session, entry, owner->list);
  }
  co_await insert_sequence(session, std::move(entry), statement.options);
}

Task<> alter_sequence(SessionContext& session, const ast::AlterSequenceStatement& statement) {
  DescriptorPtr entry = co_await lock_object(session, statement.object, /*requires_kind=*/true);
  if (entry) co_await change_sequence(session, std::move(entry), statement.options);
}

Task<> create_column_sequence(SessionContext& session, RelationDescriptor& table, TypeId type,
                              ast::ColumnDefinition& column) {
  SequenceDefinition definition = resolve_sequence_options(column.sequence_options, type);
  definition.owner_table = table.name;
  definition.owner_column = column.name.name;
  RelationDescriptor entry{.sequence = std::move(definition),
                           .schema = table.schema,
                           .kind = RelationKind::kSequence,
                           .database_oid = table.database_oid,
                           .dependents = {table.get_qualified_name()},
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
  std::erase(table.owned_sequences, entry.name);
  table.owned_sequences.push_back(entry.name);
  column.default_value =
      ast::Expression{.kind = ast::ExpressionKind::kFunction,
                      .text = "nextval",
                      .arguments = {{.kind = ast::ExpressionKind::kString,
                                     .text = format_qualified_name(entry.get_qualified_name())}}};
  co_await insert_sequence(session, std::move(entry), column.sequence_options);
}

Task<> change_column_sequence(SessionContext& session, const RelationDescriptor& table,
                              std::string column_name, std::span<const ast::Option> options) {
  // The table's writers need the sequence's state in order to finish, so that is locked second.
  co_await lock_on_shards(session, table);
  const std::vector<DescriptorPtr> sequences =
      co_await lock_owned_sequences(session, table, column_name);
  for (const DescriptorPtr& sequence : sequences) {
    if (!is_identity_sequence(table, *sequence)) continue;
    co_await change_sequence(session, co_await exclude_table_readers(session, sequence), options);
  }
}

}  // namespace tessera
