#include "coordinator/commands/ddl/catalog_upgrade.h"

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/schema/catalog/stored_sql.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/quoting.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Temporary relations of an earlier release have no session, and are about to be dropped.
bool needs_upgrade(const RelationDescriptor& entry) {
  return entry.has_unbound_names && entry.persistence != RelationPersistence::kTemporary;
}

// Release 0.1 resolved an unqualified literal in a view through the search path of each reader.
// It now means the relation in the view's schema, or else in public, or else the only one of that
// name. Returns null if there is none.
const RelationDescriptor* find_named_relation(std::span<const DescriptorPtr> entries,
                                              const RelationDescriptor& owner,
                                              std::string_view literal) {
  const std::vector<std::string> parts =
      split_identifiers(literal, '.').value_or(std::vector<std::string>());
  if (parts.empty() || parts.size() > 2) return nullptr;
  std::map<std::string, const RelationDescriptor*> matches;
  for (const DescriptorPtr& entry : entries) {
    if (entry->name == parts.back() && entry->kind <= RelationKind::kIndex &&
        entry->persistence != RelationPersistence::kTemporary &&
        (parts.size() == 1 || entry->schema == parts.front())) {
      matches[entry->schema] = entry.get();
    }
  }
  for (const std::string& schema : {owner.schema, std::string("public")}) {
    if (matches.contains(schema)) return matches[schema];
  }
  return matches.size() == 1 ? matches.begin()->second : nullptr;
}

// A literal that names no relation stays a name, which each query resolves.
void resolve_literals(std::span<const DescriptorPtr> entries, RelationDescriptor& owner) {
  const auto resolve_placeholder = [&](const Placeholder& placeholder) {
    if (placeholder.kind == Placeholder::Kind::kRegnamespace) {
      const auto parts = split_identifiers(placeholder.argument, '.');
      for (const DescriptorPtr& entry : entries) {
        if (entry->kind == RelationKind::kSchema && parts == std::vector{entry->name})
          return format_placeholder({placeholder.kind, entry->oid});
      }
    }
    if (placeholder.has_oid() && placeholder.id == 0 && !placeholder.is_relation())
      return expand_stored_text(owner, format_placeholder(placeholder));
    if (!placeholder.is_relation()) return format_placeholder(placeholder);
    const RelationDescriptor* relation = find_named_relation(entries, owner, placeholder.argument);
    if (relation == nullptr ||
        (placeholder.kind == Placeholder::Kind::kSequence && !relation->sequence))
      return expand_stored_text(owner, format_placeholder(placeholder));
    add_relation_reference(make_relation_reference(*relation), owner);
    return format_placeholder({placeholder.kind, relation->oid});
  };
  for (std::string* text : list_stored_texts(owner))
    *text = replace_placeholders(*text, resolve_placeholder);
}

// An expression that no longer binds keeps its text, so that DDL can still drop it.
void bind_table(BindingContext context, RelationDescriptor& table) {
  const RelationDescriptor old_table = table;
  const std::vector<DescriptorPtr> enums = list_enum_entries(old_table);
  context.tables = enums;
  context.has_unbound_names = true;
  const auto expand_valid_text = [&](const std::string& text) {
    try {
      StatementState state(context);
      bind_row_expression(state, old_table, parse_stored_expression(old_table, text),
                          "stored expression");
    } catch (const SqlError&) {
      return std::string();
    }
    return expand_stored_text(old_table, text);
  };
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    const std::string& old_text = old_table.columns[index].default_expression;
    const std::string text = old_text.empty() ? "" : expand_valid_text(old_text);
    try {
      if (!text.empty()) bind_column_default(parse_expression(text), context, index, table);
    } catch (const SqlError&) {
      table.columns[index].default_expression = old_text;
    }
  }
  rebind_conditions(table, old_table, context, expand_valid_text);
}

// For a view that no longer binds. It keeps its text, so that DDL can still replace or drop it.
void identify_sources(std::span<const DescriptorPtr> entries, RelationDescriptor& view) {
  for (ViewSource& source : std::exchange(view.view_sources, {})) {
    const auto entry =
        std::ranges::find(entries, source.relation, &RelationDescriptor::get_qualified_name);
    if (entry == entries.end()) continue;
    source.oid = (*entry)->oid;
    view.view_sources.push_back(std::move(source));
  }
}

void bind_view(BindingContext context, std::span<const DescriptorPtr> entries,
               RelationDescriptor& view) {
  std::vector<DescriptorPtr> tables(context.tables.begin(), context.tables.end());
  // The enums that the query names without a schema are among its sources.
  std::vector<std::string> search_path;
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind != RelationKind::kEnum) continue;
    tables.push_back(entry);
    if (std::ranges::count(view.view_sources, entry->get_qualified_name(), &ViewSource::relation) >
        0)
      search_path.push_back(entry->schema);
  }
  context.tables = tables;
  context.search_path = search_path;
  context.has_unbound_names = true;
  RelationDescriptor bound{
      .name = view.name, .view_sources = view.view_sources, .kind = RelationKind::kView};
  std::vector<std::string> column_names;
  column_names.reserve(view.columns.size());
  for (const ColumnDescriptor& column : view.columns) column_names.push_back(column.name);
  try {
    bind_view_definition(parse_statements(view.view_query).at(0), column_names, context, bound);
  } catch (const SqlError&) {
    return identify_sources(entries, view);
  }
  view.view_query = std::move(bound.view_query);
  view.view_sources = std::move(bound.view_sources);
  view.references = std::move(bound.references);
}

}  // namespace

RelationDescriptor upgrade_entry(const BindingContext& context,
                                 std::span<const DescriptorPtr> entries, RelationDescriptor entry) {
  entry.has_unbound_names = false;
  if (entry.kind == RelationKind::kView) {
    bind_view(context, entries, entry);
  } else {
    bind_table(context, entry);
  }
  resolve_literals(entries, entry);
  return entry;
}

Task<> upgrade_catalog(SessionContext& session) {
  SessionCatalog& catalog = session.catalog;
  std::set<uint32_t>& upgraded_databases = session.loop.catalog_state.upgraded_databases;
  if (upgraded_databases.contains(catalog.get_database_oid())) co_return;
  const std::vector<DescriptorPtr> old_entries =
      co_await catalog.lock_entries(catalog.get_database_oid(), needs_upgrade);
  if (old_entries.empty()) {
    // The transaction's own upgrade can still be rolled back.
    if (!catalog.has_changes()) upgraded_databases.insert(catalog.get_database_oid());
    co_return;
  }
  const std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
  for (const DescriptorPtr& listed : old_entries) {
    // An earlier entry can have become its dependent.
    const DescriptorPtr entry = co_await catalog.lock_entry(get_catalog_key(*listed));
    std::vector<DescriptorPtr> tables;
    if (entry->kind == RelationKind::kView) {
      const ast::TableName name = make_table_name(entry->get_qualified_name());
      tables = co_await catalog.find_tables({&name, 1}, SessionCatalog::Source::kCatalog);
    }
    RelationDescriptor changed =
        upgrade_entry(session.create_binding_context(tables), entries, *entry);
    // Both texts have the same meaning, so a table keeps its version.
    const DescriptorPtr stored = co_await catalog.replace_entry(*entry, std::move(changed));
    co_await add_dependencies(session, *stored);
  }
}

}  // namespace tessera
