#include "coordinator/sequences/sequence_ddl.h"

#include <set>

#include "coordinator/sequences/sequence_options.h"
#include "sql/binder/binder.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

ast::TableName make_public_name(std::string name) {
  return {.schema = "public", .name = std::move(name)};
}

std::string format_qualified_name(const std::string& name) {
  return "public." + quote_identifier(name);
}

void collect_sequence_names(const ast::Expression& expression, std::set<std::string>& names) {
  using enum ast::ExpressionKind;
  for (const ast::Expression& argument : expression.arguments)
    collect_sequence_names(argument, names);
  if (expression.kind != kFunction || expression.arguments.empty() ||
      (expression.text != "nextval" && expression.text != "currval" &&
       expression.text != "setval")) {
    return;
  }
  const ast::Expression* name = expression.arguments.data();
  if (name->kind == kCast && name->type->name == "regclass") name = name->arguments.data();
  if (name->kind == kString) names.insert(parse_table_name(name->text).name);
}

// Returns the sequences that the defaults of `columns` name with a literal.
std::set<std::string> list_called_sequences(std::span<const ColumnDescriptor> columns) {
  std::set<std::string> names;
  for (const ColumnDescriptor& column : columns) {
    if (!column.default_expression.empty())
      collect_sequence_names(parse_expression(column.default_expression), names);
  }
  return names;
}

Task<std::string> choose_sequence_name(SessionContext& session, std::string_view table,
                                       std::string_view column) {
  ast::TableName name = make_public_name(join_name(table, column, "seq"));
  for (int number = 1; co_await session.catalog.find_relation(name, Source::kCatalog); ++number) {
    name.name = join_name(table, column, fmt::format("seq{}", number));
  }
  co_return name.name;
}

}  // namespace

Task<> insert_sequence(SessionContext& session, std::string name, SequenceDefinition definition) {
  return session.catalog.insert_table(std::make_shared<RelationDescriptor>(
      RelationDescriptor{.id = session.loop.id_allocator.allocate_unique_id(),
                         .version = 1,
                         .name = std::move(name),
                         .sequence = std::move(definition)}));
}

Task<> create_column_sequences(SessionContext& session, ast::CreateTableStatement& statement) {
  for (ast::ColumnDefinition& column : statement.columns) {
    if (column.generation == ast::ColumnDefinition::Generation::kNone) continue;
    SequenceDefinition definition =
        resolve_sequence_options(column.sequence_options, bind_type(column.type).id);
    definition.owner_table = statement.table.name;
    definition.owner_column = column.name.name;
    definition.dependent_tables = {statement.table.name};
    const std::string name =
        co_await choose_sequence_name(session, statement.table.name, column.name.name);
    co_await insert_sequence(session, name, std::move(definition));
    column.default_value = ast::Expression{
        .kind = ast::ExpressionKind::kFunction,
        .text = "nextval",
        .arguments = {{.kind = ast::ExpressionKind::kString, .text = format_qualified_name(name)}}};
  }
}

Task<> add_sequence_dependencies(SessionContext& session, const RelationDescriptor& table) {
  for (const std::string& text : list_called_sequences(table.columns)) {
    const ast::TableName name = make_public_name(text);
    const DescriptorPtr relation = co_await session.catalog.lock_relation(name);
    if (!relation) throw make_undefined_table_error(name);
    const auto changed = std::make_shared<RelationDescriptor>(*relation);
    auto& sequence = changed->sequence;
    if (!sequence || std::ranges::count(sequence->dependent_tables, table.name) > 0) continue;
    sequence->dependent_tables.push_back(table.name);
    ++changed->version;
    co_await session.catalog.replace_table(changed);
  }
}

Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table) {
  std::vector<DescriptorPtr> sequences;
  for (const std::string& text : list_called_sequences(table.columns)) {
    const ast::TableName name = make_public_name(text);
    const DescriptorPtr relation = co_await session.catalog.lock_relation(name);
    if (!relation) continue;
    const auto& sequence = relation->sequence;
    if (sequence && sequence->owner_table == table.name) sequences.push_back(relation);
  }
  co_return sequences;
}

Task<> drop_sequence(SessionContext& session, const RelationDescriptor& relation,
                     bool is_cascading) {
  const SequenceDefinition sequence = relation.sequence.value_or(SequenceDefinition());
  for (const std::string& text : sequence.dependent_tables) {
    const ast::TableName name = make_public_name(text);
    const DescriptorPtr table = co_await session.catalog.find_relation(name, Source::kCatalog);
    if (!table || !list_called_sequences(table->columns).contains(relation.name)) continue;
    if (is_cascading) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(CASCADE from sequence "{}" to a default of table "{}" is not supported)",
                     relation.name, text);
    }
    throw SqlError(SqlState::kDependentObjectsStillExist,
                   "cannot drop sequence {} because other objects depend on it", relation.name)
        .with_detail(fmt::format(R"(A default of table "{}" calls it.)", text));
  }
  co_await session.catalog.delete_table(relation.name);
}

Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name) {
  const std::optional<uint32_t> index = table.find_column(column_name);
  if (!index) {
    throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   column_name, table.name);
  }
  for (const std::string& text : list_called_sequences({&table.columns[*index], 1})) {
    const ast::TableName name = make_public_name(text);
    const DescriptorPtr relation = co_await session.catalog.find_relation(name);
    if (!relation) continue;
    const auto& sequence = relation->sequence;
    if (sequence && sequence->owner_table == table.name && sequence->owner_column == column_name)
      co_return format_qualified_name(text);
  }
  co_return std::nullopt;
}

}  // namespace tessera
