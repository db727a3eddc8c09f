
#include "coordinator/ddl/object_lookup.h"
#include "coordinator/ddl/table_storage.h"
#include "coordinator/sequences/sequence_ddl.h"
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
  if (name->kind == kCast && name->type->name == "regclass") {
    // The functions take the name as text, which needs no lookup while the default is bound.
    *name = ast::Expression(name->arguments.front());
  }
  if (name->kind == kString) literals.push_back(&name->text);
}

// Returns the default of `column` with `new_name` for the sequence `old_name`, or nothing if it
// does not call that sequence.
std::optional<std::string> replace_sequence_name(const ColumnDescriptor& column,
                                                 const QualifiedName& old_name,
                                                 const QualifiedName& new_name) {
  if (column.default_expression.empty()) return std::nullopt;
  ast::Expression expression = parse_expression(column.default_expression);
  std::vector<std::string*> literals;
  collect_sequence_names(expression, literals);
  std::erase_if(literals,
                [&](const std::string* text) { return *text != format_qualified_name(old_name); });
  for (std::string* literal : literals) *literal = format_qualified_name(new_name);
  return literals.empty() ? std::nullopt : std::optional(format_expression(expression));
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

// Calls `apply_change` for the owner of `sequence` and each table that may call it, and stores
// them.
Task<> change_using_tables(SessionContext& session, const RelationDescriptor& sequence,
                           absl::FunctionRef<void(RelationDescriptor&)> apply_change) {
  std::set<QualifiedName> names(sequence.dependents.begin(), sequence.dependents.end());
  const std::string& owner = get_sequence(sequence).owner_table;
  if (!owner.empty()) names.insert({sequence.schema, owner});
  for (const QualifiedName& name : names) {
    const DescriptorPtr table = co_await session.catalog.lock_entry(session.catalog.make_key(name));
    if (!table || table->kind != RelationKind::kTable) continue;
    RelationDescriptor changed = *table;
    apply_change(changed);
    if (changed != *table) co_await store_table_version(session, table, std::move(changed));
  }
}

bool is_owned_by(const DescriptorPtr& entry, const RelationDescriptor& table,
                 std::string_view column_name) {
  if (!entry || !entry->sequence) return false;
  const SequenceDefinition& sequence = get_sequence(*entry);
  return sequence.owner_table == table.name &&
         (column_name.empty() || sequence.owner_column == column_name);
}

}  // namespace

Task<> prepare_column_default(SessionContext& session, RelationDescriptor& table,
                              ast::ColumnDefinition& column) {
  using enum ast::ColumnDefinition::Generation;
  if (column.generation != kNone && column.generation != kStored) {
    co_await create_column_sequence(
        session, table, bind_type(column.type, session.create_binding_context({})).id, column);
  } else if (column.default_value) {
    co_await qualify_sequence_names(session, *column.default_value);
  }
}

std::set<QualifiedName> list_called_sequences(const RelationDescriptor& table) {
  std::set<QualifiedName> names;
  for (const ColumnDescriptor& column : table.columns) {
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

Task<> add_sequence_dependencies(SessionContext& session, const RelationDescriptor& table) {
  for (const QualifiedName& name : list_called_sequences(table)) {
    const DescriptorPtr entry = co_await session.catalog.lock_entry(session.catalog.make_key(name));
    if (entry && !entry->sequence) {
      throw SqlError(SqlState::kWrongObjectType, R"("{}" is not a sequence)", name.name);
    }
    co_await add_dependent(session, name, table.get_qualified_name());
  }
}

Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table,
                                                      std::string column_name) {
  std::vector<DescriptorPtr> sequences;
  for (const std::string& name : table.owned_sequences) {
    CatalogKey key{table.database_oid, table.schema, name};
    DescriptorPtr entry = co_await session.catalog.lock_entry(std::move(key));
    if (is_owned_by(entry, table, column_name)) sequences.push_back(std::move(entry));
  }
  co_return sequences;
}

Task<> drop_sequence_uses(SessionContext& session, const RelationDescriptor& sequence,
                          DropCascade& cascade) {
  const QualifiedName name = sequence.get_qualified_name();
  co_await change_using_tables(session, sequence, [&](RelationDescriptor& table) {
    if (table.schema == sequence.schema) std::erase(table.owned_sequences, sequence.name);
    for (ColumnDescriptor& column : table.columns) {
      if (!replace_sequence_name(column, name, name)) continue;
      const std::string description =
          fmt::format("column {} of {}", column.name, describe_entry(table));
      if (column.identity != ColumnIdentity::kNone) {
        throw SqlError(SqlState::kDependentObjectsStillExist,
                       "cannot drop {} because {} requires it", describe_entry(sequence),
                       description);
      }
      cascade.add_dependent("default value for " + description, describe_entry(sequence));
      column.default_expression.clear();
    }
  });
}

Task<> follow_sequence_rename(SessionContext& session, const RelationDescriptor& old_sequence,
                              const RelationDescriptor& new_sequence) {
  co_await change_using_tables(session, new_sequence, [&](RelationDescriptor& table) {
    if (table.schema == new_sequence.schema &&
        table.name == get_sequence(new_sequence).owner_table) {
      std::erase(table.owned_sequences, old_sequence.name);
      std::erase(table.owned_sequences, new_sequence.name);
      table.owned_sequences.push_back(new_sequence.name);
    }
    for (ColumnDescriptor& column : table.columns) {
      column.default_expression = replace_sequence_name(column, old_sequence.get_qualified_name(),
                                                        new_sequence.get_qualified_name())
                                      .value_or(column.default_expression);
    }
  });
}

Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name) {
  if (!table.find_column(column_name)) throw make_undefined_column_error(table, column_name);
  for (const std::string& name : table.owned_sequences) {
    CatalogKey key{table.database_oid, table.schema, name};
    const DescriptorPtr entry = co_await session.catalog.find_entry(std::move(key), Source::kCache);
    if (is_owned_by(entry, table, column_name))
      co_return format_qualified_name(entry->get_qualified_name());
  }
  co_return std::nullopt;
}

}  // namespace tessera
