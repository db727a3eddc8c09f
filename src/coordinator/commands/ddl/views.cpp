#include "coordinator/commands/ddl/views.h"

#include "catalog/routines.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/table_options.h"
#include "coordinator/commands/ddl/type_users.h"
#include "coordinator/migration/legacy_queries.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/view_binder.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

// Up to release 0.5, a column had the base type of such a domain.
bool is_output_domain(const RelationDescriptor& view, TypeId domain) {
  return std::ranges::any_of(view.references, [&](const ObjectReference& reference) {
    return !reference.encoded_routine.empty() &&
           std::ranges::any_of(
               list_output_fields(decode_relation_descriptor(reference.encoded_routine)),
               [&](const RecordField& field) { return field.type.domain == domain; });
  });
}

void check_replacement(const RelationDescriptor& old_view, const RelationDescriptor& view) {
  if (old_view.kind != RelationKind::kView) {
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a view)", view.name);
  }
  if (view.columns.size() < old_view.columns.size()) {
    throw SqlError(SqlState::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (size_t index = 0; index < old_view.columns.size(); ++index) {
    const ColumnDescriptor& old_column = old_view.columns[index];
    const ColumnDescriptor& column = view.columns[index];
    if (column.name != old_column.name) {
      throw SqlError(SqlState::kInvalidTableDefinition,
                     R"(cannot change name of view column "{}" to "{}")", old_column.name,
                     column.name);
    }
    if ((has_ascii_letters(column.type.collation)
             ? !has_ascii_letters(old_column.type.collation)
             : make_implicit(column.type.collation) != make_implicit(old_column.type.collation)) &&
        column.type == old_column.type) {
      throw SqlError(SqlState::kInvalidTableDefinition,
                     R"(cannot change collation of view column "{}")", column.name);
    }
    const bool keeps_domain =
        column.type.domain == old_column.type.domain ||
        (old_column.type.domain == TypeId::kNone && is_output_domain(view, column.type.domain));
    if (column.type != old_column.type || !keeps_domain) {
      throw SqlError(SqlState::kInvalidTableDefinition,
                     R"(cannot change data type of view column "{}" from {} to {})", column.name,
                     format_type_name(old_column.type), format_type_name(column.type));
    }
  }
}

Task<> replace_view(SessionContext& session, DescriptorPtr entry, RelationDescriptor view) {
  (co_await session.access.load_rights()).require_ownership(*entry);
  check_replacement(*entry, view);
  entry = co_await exclude_table_readers(session, entry);
  const RelationDescriptor& old_view = *entry;
  RelationDescriptor changed = old_view;
  changed.columns.insert(changed.columns.end(), view.columns.begin() + std::ssize(old_view.columns),
                         view.columns.end());
  changed.definition = std::move(view.definition);
  // The conditions of its triggers keep theirs. replace_entry removes the unused ones.
  for (const ObjectReference& reference : std::exchange(changed.references, view.references)) {
    if (std::ranges::count(view.references, reference.oid, &ObjectReference::oid) == 0)
      changed.references.push_back(reference);
  }
  changed.options = std::move(view.options);
  const DescriptorPtr stored = co_await session.catalog.replace_entry(old_view, std::move(changed));
  if (stored->columns != old_view.columns) co_await follow_row_type_change(session, stored);
}

}  // namespace

Task<QuerySources> lock_query_sources(SessionContext& session,
                                      std::span<const ast::TableName> names) {
  QuerySources sources;
  sources.has_temporary_relation = co_await lock_query_objects(session, names);
  sources.entries = co_await session.catalog.find_tables(names, SessionCatalog::Source::kCatalog);
  co_return sources;
}

Task<> bind_view_query(SessionContext& session, const ast::Statement& query,
                       std::span<const std::string> column_names, const QuerySources& sources,
                       RelationDescriptor& view) {
  const std::optional<std::string> dump_release = find_dump_release(session.settings);
  co_await run_unauthorized_binding(
      session,
      [&](const BindingContext& context) {
        // The view stores its query as text, and none of its columns is a record.
        RecordTypeReferences record_types;
        const RecordTypeScope type_scope(&record_types);
        bind_view_definition(
            dump_release ? convert_dumped_view(context, query, *dump_release) : query, column_names,
            context, view);
      },
      sources.entries);
  co_await resolve_relation_placeholders(session, view);
}

Task<> create_view(SessionContext& session, const ast::CreateViewStatement& statement) {
  const QuerySources sources =
      co_await lock_query_sources(session, statement.query->referenced_tables);
  const bool is_temporary = statement.is_temporary || sources.has_temporary_relation;
  RelationDescriptor view = co_await prepare_relation(session, statement.view, RelationKind::kView,
                                                      is_temporary ? 't' : 'p');
  co_await bind_view_query(session, *statement.query, statement.column_names, sources, view);
  apply_relation_options(statement.options, /*is_reset=*/false, view);
  if (is_temporary && !statement.is_temporary) {
    session.send_notice(
        NoticeSeverity::kNotice,
        {SqlState::kSuccessfulCompletion, R"(view "{}" will be a temporary view)", view.name});
  }
  DescriptorPtr old_view;
  if (statement.is_replacing) old_view = co_await session.catalog.lock_entry(get_name_key(view));
  if (old_view) {
    co_await replace_view(session, old_view, view);
  } else {
    co_await session.catalog.insert_entry(view);
  }
}

}  // namespace tessera
