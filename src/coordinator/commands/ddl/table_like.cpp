#include "coordinator/commands/ddl/table_like.h"

#include "catalog/column_order.h"
#include "catalog/entry_types.h"
#include "catalog/partition_tables.h"
#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/routine_links.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "sql/binder/collation.h"
#include "sql/binder/index_names.h"
#include "sql/binder/type_binder.h"
#include "sql/parser/parser.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

using Generation = ast::ColumnDefinition::Generation;

ast::TypeName make_type_name(DataType type) {
  const TypeId named_type = find_named_type(type);
  if (named_type == TypeId::kNone) return *parse_expression("NULL::" + format_type_name(type)).type;
  const TypeIdentity& definition = get_type_identity(named_type);
  return {.name = definition.name,
          .is_array = type.get_declared_type() != named_type,
          .schema = definition.schema};
}

// Locks the named types and functions of `table`, as if the statement had named them.
Task<> lock_used_types(SessionContext& session, const RelationDescriptor& table) {
  std::vector<ast::TableName> names;
  for (const DescriptorPtr& entry : list_type_entries(table))
    names.push_back({.schema = entry->schema, .name = entry->name, .is_type = true});
  for (const ObjectReference& reference : table.references) {
    if (reference.encoded_routine.empty()) continue;
    const RelationDescriptor function = decode_relation_descriptor(reference.encoded_routine);
    names.push_back({.schema = function.schema, .name = function.name, .is_function = true});
  }
  co_await session.catalog.lock_definition_types(names);
  co_await link_definition_routines(session);
}

std::vector<ast::Option> list_sequence_options(const SequenceDefinition& sequence) {
  return {{.name = "start", .value = std::to_string(sequence.start_value)},
          {.name = "increment", .value = std::to_string(sequence.increment)},
          {.name = "minvalue", .value = std::to_string(sequence.min_value)},
          {.name = "maxvalue", .value = std::to_string(sequence.max_value)},
          {.name = "cache", .value = std::to_string(sequence.cache_size)},
          {.name = "cycle", .value = sequence.is_cyclic ? "true" : "false"}};
}

Task<ast::ColumnDefinition> copy_column(SessionContext& session, const LikeSource& source,
                                        const ColumnDescriptor& column) {
  const ast::LikeClause& clause = source.clause;
  ast::ColumnDefinition copy{.name = {column.name},
                             .type = make_type_name(column.type),
                             .is_not_null = column.is_not_null};
  copy.collation = get_collation_name(column.type.collation);
  if (column.identity != ColumnIdentity::kNone) {
    if (!clause.includes_identity) co_return copy;
    copy.generation = column.identity == ColumnIdentity::kAlways ? Generation::kIdentityAlways
                                                                 : Generation::kIdentityByDefault;
    const std::vector<DescriptorPtr> sequences = co_await lock_owned_sequences(
        session, *source.table, source.table->find_column(column.name));
    for (const DescriptorPtr& sequence : sequences) {
      if (is_identity_sequence(*source.table, *sequence))
        copy.sequence_options = list_sequence_options(get_sequence(*sequence));
    }
  } else if (!column.default_expression.empty() &&
             (column.is_generated ? clause.includes_generated : clause.includes_defaults)) {
    copy.default_value = parse_named_expression(*source.table, column.default_expression);
    if (column.is_generated) copy.generation = Generation::kStored;
  }
  co_return copy;
}

void reject_whole_row(std::string_view text) {
  if (mentions_whole_row(text))
    throw SqlError(SqlState::kFeatureNotSupported, "cannot convert whole-row table reference");
}

void copy_constraints(const LikeSource& source, ast::CreateTableStatement& statement) {
  ast::TableConstraints& constraints = statement.constraints;
  if (source.clause.includes_checks) {
    for (const CheckConstraint& check : source.table->check_constraints) {
      reject_whole_row(check.expression);
      constraints.checks.push_back(
          {check.name, parse_named_expression(*source.table, check.expression)});
    }
  }
  if (!source.clause.includes_indexes || source.table->primary_key.empty()) return;
  if (constraints.primary_key) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   R"(multiple primary keys for table "{}" are not allowed)", statement.table.name);
  }
  ast::PrimaryKeyConstraint& key = constraints.primary_key.emplace();
  key.storage_options = source.table->primary_key_options;
  for (const uint32_t index : source.table->primary_key)
    key.columns.push_back(source.table->columns[index].name);
}

// Copies the comments of the index or constraint `source_oid`. Returns the OID of its copy in
// `table`, or 0 if there are none.
Task<uint32_t> copy_comments(SessionContext& session, const LikeSource& source, uint32_t source_oid,
                             RelationDescriptor& table) {
  uint32_t oid = 0;
  if (!source.clause.includes_comments) co_return oid;
  const auto comment = source.table->comments.find(source_oid);
  if (comment == source.table->comments.end()) co_return oid;
  oid = co_await session.catalog.allocate_oid();
  table.comments[oid] = comment->second;
  co_return oid;
}

Task<DescriptorPtr> retain_usable_type(SessionContext& session, DescriptorPtr type) {
  co_await session.access.require_privilege(type, kUsagePrivilege);
  co_return co_await session.catalog.lock_entry(get_oid_key(*type), EntryLock::kReference);
}

// Locks and returns the table, view or composite type `name`.
Task<DescriptorPtr> open_like_source(SessionContext& session, const ast::TableName& name) {
  if (const DescriptorPtr table = co_await session.catalog.open_table(name)) {
    if (table->get_view().is_sequence) {
      throw SqlError(SqlState::kWrongObjectType, R"(relation "{}" is invalid in LIKE clause)",
                     table->name);
    }
    co_await session.access.require_privilege(table, kSelectPrivilege);
    if (!table->partitioning) co_return table;
    const auto source = std::make_shared<RelationDescriptor>(omit_descendant_objects(*table));
    for (IndexDescriptor& index : source->indexes) index.partition_oid = 0;
    co_return source;
  }
  const auto lock = [&](DescriptorPtr type) {
    return retain_usable_type(session, std::move(type));
  };
  const ast::TableName type_name{.schema = name.schema, .name = name.name, .is_type = true};
  const DescriptorPtr type = co_await session.catalog.resolve_and_lock(type_name, lock);
  if (type && is_composite_type(type->get_defined_type())) co_return type;
  co_await session.catalog.check_schema(name);
  throw make_undefined_table_error(name);
}

// The same, with the names that its types and functions have once they can no longer be renamed.
Task<DescriptorPtr> open_with_current_names(SessionContext& session, const ast::TableName& name) {
  DescriptorPtr source = co_await open_like_source(session, name);
  while (true) {
    std::vector<uint32_t> oids;
    for (const DescriptorPtr& entry : list_type_entries(*source))
      oids.push_back(get_type_entry_oid(entry->get_defined_type()));
    for (const ObjectReference& reference : source->references) {
      if (!reference.encoded_routine.empty()) oids.push_back(reference.oid);
    }
    if (oids.empty()) co_return source;
    for (const uint32_t oid : oids)
      co_await session.catalog.lock_entry(session.catalog.make_oid_key(oid), EntryLock::kReference);
    const DescriptorPtr current = co_await open_like_source(session, name);
    if (is_same_version(std::exchange(source, current), current)) co_return current;
  }
}

}  // namespace

Task<std::vector<LikeSource>> expand_like_clauses(SessionContext& session,
                                                  ast::CreateTableStatement& statement) {
  std::vector<LikeSource> sources;
  size_t added_count = 0;
  for (const ast::LikeClause& clause : statement.like_clauses) {
    const LikeSource source{clause, co_await open_with_current_names(session, clause.table)};
    co_await lock_used_types(session, *source.table);
    for (const uint32_t index : list_ordered_columns(*source.table)) {
      const ColumnDescriptor& column = source.table->columns[index];
      if (column.is_dropped) continue;
      ast::ColumnDefinition copy = co_await copy_column(session, source, column);
      const auto offset = static_cast<ptrdiff_t>(clause.column_offset + added_count++);
      statement.columns.insert(statement.columns.begin() + offset, std::move(copy));
    }
    copy_constraints(source, statement);
    sources.push_back(source);
  }
  co_return sources;
}

Task<> copy_like_details(SessionContext& session, const LikeSource& source,
                         RelationDescriptor& table) {
  const std::vector<ColumnDescriptor>& columns = source.table->columns;
  const auto map_column = [&](uint32_t index) {
    return table.find_column(columns[index].name).value_or(0);
  };
  for (uint32_t index = 0; source.clause.includes_comments && index < columns.size(); ++index) {
    if (!columns[index].is_dropped)
      table.columns[map_column(index)].comment = columns[index].comment;
  }
  for (const CheckConstraint& check : source.table->check_constraints) {
    if (!source.clause.includes_checks) break;
    const auto copy =
        std::ranges::find(table.check_constraints, check.name, &CheckConstraint::name);
    copy->oid = co_await copy_comments(session, source, check.oid, table);
  }
  if (!source.clause.includes_indexes) co_return;
  for (const ObjectReference& reference : source.table->references) {
    if (!reference.encoded_routine.empty())
      add_function_reference(decode_relation_descriptor(reference.encoded_routine), table);
  }
  if (!source.table->primary_key.empty()) {
    table.primary_key_oid =
        co_await copy_comments(session, source, source.table->primary_key_oid, table);
  }
  const auto map_columns = [&](std::string& text) {
    reject_whole_row(text);
    text = replace_placeholders(text, [&](Placeholder placeholder) {
      if (placeholder.kind == Placeholder::Kind::kColumn)
        placeholder.id = map_column(placeholder.id);
      return format_placeholder(placeholder);
    });
  };
  for (const TypeId type : list_used_types(*source.table)) add_named_type_reference(type, table);
  for (IndexDescriptor index : source.table->indexes) {
    const std::string column_names = join_index_column_names(*source.table, index);
    map_columns(index.predicate);
    for (IndexKey& key : index.keys) {
      if (key.column) key.column = map_column(*key.column);
      map_columns(key.expression);
    }
    for (uint32_t& column : index.included_columns) column = map_column(column);
    std::vector<std::string> used_names{table.name, table.primary_key_name};
    for (const IndexDescriptor& other : table.indexes) used_names.push_back(other.name);
    index.name = co_await session.catalog.choose_relation_name(
        table.schema, table.name, column_names, get_name_suffix(index), std::move(used_names));
    index.oid = co_await copy_comments(session, source, index.oid, table);
    index.state = IndexState::kValid;
    table.indexes.push_back(std::move(index));
  }
  remove_unused_references(table);
}

}  // namespace tessera
