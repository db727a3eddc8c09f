#include "coordinator/catalog/ddl.h"

#include <algorithm>

#include "coordinator/catalog/column_options.h"
#include "coordinator/sequences/sequence_ddl.h"
#include "coordinator/sequences/sequence_options.h"
#include "sql/binder/binder.h"
#include "sql/planner/planner.h"
#include "types/distribution.h"

namespace tessera {
namespace {

constexpr uint64_t kNoVersion = 0;
constexpr uint64_t kFirstVersion = 1;

Task<> change_version(SessionContext& session, const RelationDescriptor& relation,
                      uint64_t old_version, uint64_t new_version) {
  const std::vector<ShardId> shard_ids =
      list_relation_shards(relation, session.loop.cluster_view.get_shard_count());
  session.transaction.begin_statement();
  co_await session.transaction.get_distributed_transaction().change_relation(
      {relation.id, old_version, new_version}, shard_ids);
}

Task<> create_on_shards(SessionContext& session, const RelationDescriptor& relation) {
  return change_version(session, relation, kNoVersion, relation.version);
}

Task<> drop_from_shards(SessionContext& session, const RelationDescriptor& relation) {
  return change_version(session, relation, relation.version, kNoVersion);
}

// Returns `definition` as the first version of a new relation.
std::shared_ptr<RelationDescriptor> allocate_relation(SessionContext& session,
                                                      RelationDescriptor definition) {
  definition.id = session.loop.id_allocator.allocate_unique_id();
  definition.version = kFirstVersion;
  return std::make_shared<RelationDescriptor>(std::move(definition));
}

void check_distribution_column(const RelationDescriptor& table, uint32_t column_index) {
  if (table.primary_key.empty() || std::ranges::count(table.primary_key, column_index) > 0) return;
  throw SqlError(SqlState::kFeatureNotSupported, R"(cannot distribute table "{}" by column "{}")",
                 table.name, table.columns[column_index].name)
      .with_detail("A primary key that does not contain the distribution column is not supported.")
      .with_hint("Add the column to the primary key, or distribute by a column of the key.");
}

void check_colocation(const RelationDescriptor& table, uint32_t column_index,
                      const RelationDescriptor& other) {
  SqlError error(SqlState::kInvalidParameterValue, R"(cannot colocate tables "{}" and "{}")",
                 table.name, other.name);
  if (!other.is_hash_distributed()) {
    throw std::move(error).with_detail(
        fmt::format(R"(Table "{}" is not distributed.)", other.name));
  }
  const TypeId type = table.columns[column_index].type.id;
  const TypeId other_type = other.columns[other.placement.distribution_column].type.id;
  if (type != other_type && !(is_integer_type(type) && is_integer_type(other_type))) {
    throw std::move(error).with_detail(
        fmt::format("Their distribution columns have the types {} and {}.", format_type_name(type),
                    format_type_name(other_type)));
  }
}

// Returns null if IF EXISTS skips the statement.
Task<DescriptorPtr> lock_altered_table(SessionContext& session, const ast::TableName& table,
                                       bool if_exists) {
  session.transaction.check_writable("ALTER TABLE");
  DescriptorPtr relation = co_await session.catalog.lock_table(table);
  if (relation) co_return relation;
  if (!if_exists) throw make_undefined_table_error(table);
  session.send_notice(
      NoticeSeverity::kNotice,
      {SqlState::kSuccessfulCompletion, R"(relation "{}" does not exist, skipping)", table.name});
  co_return nullptr;
}

// Replaces a locked table by a new relation with the same columns and rows. `action` is for errors.
Task<> rewrite_table(SessionContext& session, const RelationDescriptor& old_relation,
                     DescriptorPtr new_relation, std::string_view action) {
  // The copy needs a snapshot that is taken after the lock, unless nobody else can have written.
  if (session.transaction.is_repeatable_read() &&
      !(session.catalog.has_changed_table(old_relation.name) &&
        old_relation.version == kFirstVersion)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "{} an existing table under REPEATABLE READ is not supported", action)
        .with_hint("Use a READ COMMITTED transaction.");
  }
  co_await change_version(session, old_relation, old_relation.version, old_relation.version);
  co_await create_on_shards(session, *new_relation);
  co_await session.transaction.run_plan(plan_relation_copy(old_relation, *new_relation));
  co_await drop_from_shards(session, old_relation);
  co_await session.catalog.replace_table(new_relation);
}

// Validates the name of a new relation. Returns true if IF NOT EXISTS skips the creation.
Task<bool> is_creation_skipped(SessionContext& session, const ast::TableName& name,
                               bool if_not_exists) {
  if (name.schema == "pg_catalog") {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(permission denied to create "pg_catalog.{}")", name.name);
  }
  if (name.schema.empty() && !session.settings.get_values().has_public_in_search_path) {
    throw SqlError(SqlState::kInvalidSchemaName, "no schema has been selected to create in");
  }
  if (!if_not_exists) co_return false;
  const ast::TableName table{.schema = "public", .name = name.name};
  if (!co_await session.catalog.find_relation(table, SessionCatalog::Source::kCatalog))
    co_return false;
  SqlError notice = make_duplicate_table_error(table.name);
  notice.message += ", skipping";
  session.send_notice(NoticeSeverity::kNotice, notice);
  co_return true;
}

}  // namespace

Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement) {
  session.transaction.check_writable("CREATE SEQUENCE");
  if (co_await is_creation_skipped(session, statement.sequence, statement.if_not_exists)) co_return;
  co_await insert_sequence(session, statement.sequence.name,
                           resolve_sequence_options(statement.options, std::nullopt));
}

Task<> create_table(SessionContext& session, ast::CreateTableStatement statement) {
  session.transaction.check_writable("CREATE TABLE");
  if (co_await is_creation_skipped(session, statement.table, statement.if_not_exists)) co_return;
  co_await create_column_sequences(session, statement);
  const auto relation = allocate_relation(
      session, build_relation_descriptor(statement, session.create_binding_context({})));
  relation->placement = {.shard_id =
                             get_shard_for_value(Value::from_string(relation->name),
                                                 session.loop.cluster_view.get_shard_count())};
  co_await session.catalog.insert_table(relation);
  co_await add_sequence_dependencies(session, *relation);
  co_await create_on_shards(session, *relation);
}

Task<> drop_tables(SessionContext& session, const ast::DropTableStatement& statement) {
  session.transaction.check_writable(statement.is_sequence ? "DROP SEQUENCE" : "DROP TABLE");
  const std::string_view kind = statement.is_sequence ? "sequence" : "table";
  // All names are resolved first, because one can repeat.
  std::map<std::string, DescriptorPtr> relations;
  for (const ast::TableName& table : statement.tables) {
    if (DescriptorPtr relation = co_await session.catalog.lock_relation(table)) {
      if (relation->sequence.has_value() != statement.is_sequence) {
        throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a {})", table.name, kind);
      }
      relations[table.name] = std::move(relation);
    } else if (statement.if_exists) {
      session.send_notice(NoticeSeverity::kNotice,
                          {SqlState::kSuccessfulCompletion, R"({} "{}" does not exist, skipping)",
                           kind, table.name});
    } else {
      throw SqlError(SqlState::kUndefinedTable, R"({} "{}" does not exist)", kind, table.name);
    }
  }
  std::vector<DescriptorPtr> sequences;
  for (const auto& [name, relation] : relations) {
    if (statement.is_sequence) {
      sequences.push_back(relation);
      continue;
    }
    std::ranges::move(co_await lock_owned_sequences(session, *relation),
                      std::back_inserter(sequences));
    co_await drop_from_shards(session, *relation);
    co_await session.catalog.delete_table(name);
  }
  for (const DescriptorPtr& sequence : sequences)
    co_await drop_sequence(session, *sequence, statement.is_cascading);
}

Task<> truncate_tables(SessionContext& session, const ast::TruncateStatement& statement) {
  session.transaction.check_writable("TRUNCATE TABLE");
  for (const ast::TableName& table : statement.tables) {
    const DescriptorPtr old_relation = co_await session.catalog.lock_table(table);
    if (!old_relation) throw make_undefined_table_error(table);
    const DescriptorPtr new_relation = allocate_relation(session, *old_relation);
    co_await drop_from_shards(session, *old_relation);
    co_await create_on_shards(session, *new_relation);
    co_await session.catalog.replace_table(new_relation);
    if (!statement.restarts_identity) continue;
    // A new id has no state yet, and a rollback returns to the old one.
    const std::vector<DescriptorPtr> sequences =
        co_await lock_owned_sequences(session, *old_relation);
    for (const DescriptorPtr& sequence : sequences) {
      co_await session.catalog.replace_table(allocate_relation(session, *sequence));
    }
  }
}

Task<> alter_column_options(SessionContext& session,
                            const ast::AlterColumnOptionsStatement& statement) {
  const DescriptorPtr old_relation =
      co_await lock_altered_table(session, statement.table, statement.if_exists);
  if (!old_relation) co_return;
  const auto new_relation = std::make_shared<RelationDescriptor>(*old_relation);
  for (const auto& change : statement.changes) apply_column_option(change, *new_relation);
  ++new_relation->version;
  co_await change_version(session, *new_relation, old_relation->version, new_relation->version);
  co_await session.catalog.replace_table(new_relation);
}

Task<> distribute_table(SessionContext& session, ast::TableName table, std::string column_name,
                        DescriptorPtr colocated_table) {
  session.transaction.check_writable("create_distributed_table()");
  const DescriptorPtr old_relation = co_await session.catalog.lock_table(table);
  if (!old_relation) throw make_undefined_table_error(table);
  if (old_relation->is_hash_distributed()) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(table "{}" is already distributed)",
                   table.name);
  }
  const std::optional<uint32_t> column_index = old_relation->find_column(column_name);
  if (!column_index) {
    throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   column_name, table.name);
  }
  check_distribution_column(*old_relation, *column_index);
  if (colocated_table) check_colocation(*old_relation, *column_index, *colocated_table);
  const auto new_relation = allocate_relation(session, *old_relation);
  new_relation->placement = {.kind = RelationPlacement::Kind::kHashDistributed,
                             .distribution_column = *column_index};
  co_await rewrite_table(session, *old_relation, new_relation, "distributing");
}

Task<> add_table_primary_key(SessionContext& session,
                             const ast::AddPrimaryKeyStatement& statement) {
  const DescriptorPtr old_relation =
      co_await lock_altered_table(session, statement.table, statement.if_exists);
  if (!old_relation) co_return;
  const auto new_relation = allocate_relation(session, *old_relation);
  bind_added_primary_key(statement.key, *new_relation);
  if (new_relation->is_hash_distributed())
    check_distribution_column(*new_relation, new_relation->placement.distribution_column);
  co_await rewrite_table(session, *old_relation, new_relation, "adding a primary key to");
}

}  // namespace tessera
