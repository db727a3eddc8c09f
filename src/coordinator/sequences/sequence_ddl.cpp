#include "coordinator/sequences/sequence_ddl.h"

#include <set>

#include "coordinator/catalog/create_table.h"
#include "coordinator/sequences/sequence_options.h"
#include "sql/binder/binder.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// Appends the literals in `expression` that name a sequence.
void collect_sequence_names(ast::Expression& expression, std::vector<std::string*>& literals) {
  using enum ast::ExpressionKind;
  for (ast::Expression& argument : expression.arguments) collect_sequence_names(argument, literals);
  if (expression.kind != kFunction || expression.arguments.empty() ||
      (expression.text != "nextval" && expression.text != "currval" &&
       expression.text != "setval")) {
    return;
  }
  ast::Expression* name = expression.arguments.data();
  if (name->kind == kCast && name->type->name == "regclass") name = name->arguments.data();
  if (name->kind == kString) literals.push_back(&name->text);
}

// Returns the sequences that the defaults of `columns` name with a literal.
std::set<QualifiedName> list_called_sequences(std::span<const ColumnDescriptor> columns) {
  std::set<QualifiedName> names;
  for (const ColumnDescriptor& column : columns) {
    if (column.default_expression.empty()) continue;
    ast::Expression expression = parse_expression(column.default_expression);
    std::vector<std::string*> literals;
    collect_sequence_names(expression, literals);
    for (const std::string* literal : literals) {
      const ast::TableName name = parse_table_name(*literal);
      names.insert({name.schema, name.name});
    }
  }
  return names;
}

Task<> qualify_sequence_names(SessionContext& session, ast::Expression& expression) {
  std::vector<std::string*> literals;
  collect_sequence_names(expression, literals);
  for (std::string* literal : literals) {
    const ast::TableName name = parse_table_name(*literal);
    const DescriptorPtr relation = co_await session.catalog.find_relation(name, Source::kCatalog);
    if (!relation) {
      co_await session.catalog.check_schema(name);
      throw make_undefined_table_error(name);
    }
    *literal = format_qualified_name(relation->get_qualified_name());
  }
}

}  // namespace

Task<> create_sequence(SessionContext& session, const ast::CreateSequenceStatement& statement) {
  session.transaction.check_writable("CREATE SEQUENCE");
  RelationDescriptor entry =
      co_await session.catalog.prepare_entry(statement.sequence, RelationKind::kSequence);
  if (statement.if_not_exists) {
    if (co_await is_creation_skipped(session, entry, /*if_not_exists=*/true)) co_return;
  }
  entry.sequence = resolve_sequence_options(statement.options, std::nullopt);
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> prepare_column_default(SessionContext& session, RelationDescriptor& table,
                              ast::ColumnDefinition& column) {
  if (column.generation == ast::ColumnDefinition::Generation::kNone) {
    if (column.default_value) co_await qualify_sequence_names(session, *column.default_value);
    co_return;
  }
  SequenceDefinition definition =
      resolve_sequence_options(column.sequence_options, bind_type(column.type).id);
  definition.owner_table = table.name;
  definition.owner_column = column.name.name;
  RelationDescriptor entry{.sequence = std::move(definition),
                           .schema = table.schema,
                           .kind = RelationKind::kSequence,
                           .database_oid = table.database_oid,
                           .dependents = {table.get_qualified_name()},
                           .persistence = table.persistence};
  entry.name = co_await session.catalog.choose_relation_name(table.schema, table.name,
                                                             column.name.name, "seq");
  table.owned_sequences.push_back(entry.name);
  column.default_value =
      ast::Expression{.kind = ast::ExpressionKind::kFunction,
                      .text = "nextval",
                      .arguments = {{.kind = ast::ExpressionKind::kString,
                                     .text = format_qualified_name(entry.get_qualified_name())}}};
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> add_sequence_dependencies(SessionContext& session, const RelationDescriptor& table) {
  for (const QualifiedName& name : list_called_sequences(table.columns)) {
    const DescriptorPtr entry = co_await session.catalog.lock_entry(session.catalog.make_key(name));
    if (!entry) throw make_undefined_table_error(make_table_name(name));
    if (!entry->sequence || std::ranges::count(entry->dependents, table.get_qualified_name()) > 0)
      continue;
    RelationDescriptor changed = *entry;
    changed.dependents.push_back(table.get_qualified_name());
    co_await session.catalog.replace_entry(*entry, std::move(changed));
  }
}

Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table) {
  std::vector<DescriptorPtr> sequences;
  for (const std::string& name : table.owned_sequences) {
    CatalogKey key{table.database_oid, table.schema, name};
    DescriptorPtr entry = co_await session.catalog.lock_entry(std::move(key));
    if (entry && entry->sequence && entry->sequence->owner_table == table.name)
      sequences.push_back(std::move(entry));
  }
  co_return sequences;
}

Task<> drop_sequence(SessionContext& session, const RelationDescriptor& relation,
                     bool is_cascading) {
  for (const QualifiedName& name : relation.dependents) {
    const DescriptorPtr table =
        co_await session.catalog.find_entry(session.catalog.make_key(name), Source::kCatalog);
    if (!table || !list_called_sequences(table->columns).contains(relation.get_qualified_name()))
      continue;
    if (is_cascading) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(CASCADE from sequence "{}" to a default of table "{}" is not supported)",
                     relation.name, name.name);
    }
    throw SqlError(SqlState::kDependentObjectsStillExist,
                   "cannot drop sequence {} because other objects depend on it", relation.name)
        .with_detail(fmt::format(R"(A default of table "{}" calls it.)", name.name));
  }
  co_await session.catalog.delete_entry(relation);
}

Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name) {
  if (!table.find_column(column_name)) throw make_undefined_column_error(table, column_name);
  for (const std::string& name : table.owned_sequences) {
    CatalogKey key{table.database_oid, table.schema, name};
    const DescriptorPtr entry = co_await session.catalog.find_entry(std::move(key), Source::kCache);
    if (entry && entry->sequence && entry->sequence->owner_table == table.name &&
        entry->sequence->owner_column == column_name) {
      co_return format_qualified_name(entry->get_qualified_name());
    }
  }
  co_return std::nullopt;
}

}  // namespace tessera
