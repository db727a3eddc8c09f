#include "coordinator/commands/ddl/enums.h"

#include <numeric>

#include "coordinator/commands/ddl/alter_table.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "sql/binder/type_binder.h"
#include "sql/functions/quoting.h"

namespace tessera {
namespace {

constexpr size_t kMaxLabelSize = 63;
constexpr size_t kMaxLabelCount = 10000;
// The distance between the positions of appended labels. Each insertion between two halves it.
constexpr int64_t kPositionGap = int64_t{1} << 48;

void validate_new_label(const EnumDefinition& definition, const std::string& label) {
  if (label.size() > kMaxLabelSize) {
    throw SqlError(SqlState::kInvalidName, R"(invalid enum label "{}")", label)
        .with_detail(fmt::format("Labels must be {} bytes or less.", kMaxLabelSize));
  }
  if (std::ranges::count(definition.labels, label, &EnumLabel::name) > 0) {
    throw SqlError(SqlState::kDuplicateObject, R"(enum label "{}" already exists)", label);
  }
}

size_t get_label_index(const EnumDefinition& definition, const std::string& label) {
  const auto match = std::ranges::find(definition.labels, label, &EnumLabel::name);
  if (match != definition.labels.end()) return match - definition.labels.begin();
  throw SqlError(SqlState::kInvalidParameterValue, R"("{}" is not an existing enum label)", label);
}

void insert_label(EnumDefinition& definition, size_t index, const std::string& label) {
  std::vector<EnumLabel>& labels = definition.labels;
  if (labels.size() == kMaxLabelCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "an enum can have at most {} labels",
                   kMaxLabelCount);
  }
  const int64_t position = labels.empty() ? 0
                           : index == 0   ? labels.front().position - kPositionGap
                           : index == labels.size()
                               ? labels.back().position + kPositionGap
                               : std::midpoint(labels[index - 1].position, labels[index].position);
  if (index > 0 && position == labels[index - 1].position) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   R"(no more enum labels can be inserted directly after "{}")",
                   labels[index - 1].name);
  }
  labels.insert(labels.begin() + static_cast<std::ptrdiff_t>(index), {label, position});
}

TypeId select_type(TypeId enum_type, bool is_array) {
  return is_array ? get_array_type(enum_type) : enum_type;
}

bool has_enum_type(const ColumnDescriptor& column, TypeId enum_type) {
  return !column.is_dropped &&
         get_type_oid(find_base_enum(column.type.id)) == get_type_oid(enum_type);
}

bool uses_enum(const RelationDescriptor& relation, uint32_t oid) {
  return std::ranges::count(list_used_enums(relation), oid, get_type_oid) > 0;
}

// Gives the tables and views that use the enum its new version.
Task<> replace_definition(SessionContext& session, DescriptorPtr entry, EnumDefinition definition) {
  const TypeId type = intern_enum_type(std::move(definition));
  RelationDescriptor changed_entry = *entry;
  changed_entry.definition = TypeEntry{type};
  co_await session.catalog.replace_entry(*entry, std::move(changed_entry));
  const auto is_user = [&](const RelationDescriptor& relation) {
    return uses_enum(relation, entry->oid);
  };
  const std::vector<DescriptorPtr> relations = co_await lock_dependents(session, *entry, is_user);
  for (const DescriptorPtr& relation : relations) {
    RelationDescriptor changed = *relation;
    for (ColumnDescriptor& column : changed.columns) {
      if (has_enum_type(column, type))
        column.type = select_type(type, is_array_type(column.type.id));
    }
    for (ObjectReference& reference : changed.references) {
      if (reference.oid == entry->oid) reference.enum_type = type;
    }
    if (relation->kind == RelationKind::kTable) {
      co_await store_table_version(session, relation, std::move(changed));
    } else {
      co_await session.catalog.replace_entry(*relation, std::move(changed));
    }
  }
}

// Returns the actions that drop the columns of `table` that have or compute the enum `entry`.
std::vector<ast::AlterAction> list_column_drops(const RelationDescriptor& table,
                                                const RelationDescriptor& entry,
                                                DropCascade& cascade) {
  std::vector<ast::AlterAction> actions;
  for (const ColumnDescriptor& column : table.columns) {
    if (!has_enum_type(column, entry.get_defined_type()) &&
        !(column.is_generated && mentions_object(column.default_expression, entry.oid))) {
      continue;
    }
    cascade.add_dependent(
        fmt::format("column {} of {}", quote_identifier(column.name), describe_entry(table)),
        describe_entry(entry));
    // A generated column must precede the columns that it uses.
    actions.insert(
        column.is_generated ? actions.begin() : actions.end(),
        {.kind = ast::AlterAction::Kind::kDropColumn, .name = column.name, .is_cascading = true});
  }
  return actions;
}

// Drops the defaults, checks and indexes of the locked `table` that name the enum `entry`.
Task<> drop_enum_expressions(SessionContext& session, DescriptorPtr table,
                             const RelationDescriptor& entry, DropCascade& cascade) {
  const auto has_enum = [&](const std::string& text) { return mentions_object(text, entry.oid); };
  const std::string object = describe_entry(entry);
  for (uint32_t position = table->indexes.size(); position-- > 0;) {
    const IndexDescriptor& index = table->indexes[position];
    if (!has_enum(index.predicate) &&
        std::ranges::none_of(index.keys, has_enum, &IndexKey::expression))
      continue;
    cascade.add_dependent("index " + quote_identifier(index.name), object);
    table = co_await remove_table_index(session, table, position);
  }
  RelationDescriptor changed = *table;
  for (ColumnDescriptor& column : changed.columns) {
    if (!has_enum(column.default_expression)) continue;
    cascade.add_dependent(
        fmt::format("default value for column {} of {}", column.name, describe_entry(*table)),
        object);
    column.default_expression.clear();
  }
  std::erase_if(changed.check_constraints, [&](const CheckConstraint& check) {
    if (!has_enum(check.expression)) return false;
    cascade.add_dependent(fmt::format("constraint {} on {}", check.name, describe_entry(*table)),
                          object);
    return true;
  });
  if (changed != *table) co_await store_table_version(session, table, std::move(changed));
}

}  // namespace

Task<> reject_enum_call(SessionCatalog& catalog, const SqlError& failure) {
  if (failure.cause != ErrorCause::kUndefinedUnaryFunction) co_return;
  const ast::TableName name{.name = failure.cause_data};
  if (!co_await catalog.find_type(name)) co_return;
  SqlError error(SqlState::kFeatureNotSupported,
                 R"(a function-style cast to enum "{}" is not supported)", name.name);
  error.position = failure.position;
  throw std::move(error).with_hint("Use CAST or the :: operator.");
}

Task<> create_enum(SessionContext& session, const ast::CreateEnumStatement& statement) {
  RelationDescriptor entry =
      co_await session.catalog.prepare_entry(statement.name, RelationKind::kEnum);
  if (co_await session.catalog.find_entry(get_name_key(entry), SessionCatalog::Source::kCatalog))
    throw make_duplicate_entry_error(entry);
  entry.oid = co_await session.catalog.allocate_oid();
  EnumDefinition definition{entry.schema, entry.name, entry.oid, entry.oid + 1, {}};
  for (const std::string& label : statement.labels) {
    if (std::ranges::count(definition.labels, label, &EnumLabel::name) > 0) {
      throw SqlError(SqlState::kUniqueViolation, R"(enum label "{}" is used more than once)",
                     label);
    }
    validate_new_label(definition, label);
    insert_label(definition, definition.labels.size(), label);
  }
  entry.definition = TypeEntry{intern_enum_type(std::move(definition))};
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> alter_enum(SessionContext& session, const ast::AlterEnumStatement& statement) {
  const DescriptorPtr entry =
      co_await lock_object(session, statement.object, /*requires_kind=*/true);
  EnumDefinition definition = get_enum_definition(entry->get_defined_type());
  if (statement.if_not_exists &&
      std::ranges::count(definition.labels, statement.label, &EnumLabel::name) > 0) {
    send_skip_notice(session, {SqlState::kDuplicateObject, R"(enum label "{}" already exists)",
                               statement.label});
    co_return;
  }
  if (statement.old_label) {
    const size_t index = get_label_index(definition, *statement.old_label);
    validate_new_label(definition, statement.label);
    definition.labels[index].name = statement.label;
  } else {
    validate_new_label(definition, statement.label);
    insert_label(definition,
                 statement.neighbor
                     ? get_label_index(definition, *statement.neighbor) + statement.is_after
                     : definition.labels.size(),
                 statement.label);
  }
  co_await replace_definition(session, entry, std::move(definition));
}

bool adopt_enum_version(std::span<const DescriptorPtr> relations, DataType& type) {
  const TypeId enum_type = find_base_enum(type.id);
  if (enum_type == TypeId::kNone) return false;
  for (const DescriptorPtr& relation : relations) {
    for (const TypeId used_type : list_used_enums(*relation)) {
      if (get_type_oid(used_type) != get_type_oid(enum_type)) continue;
      type = select_type(used_type, is_array_type(type.id));
      return true;
    }
  }
  return false;
}

Task<std::vector<DataType>> refresh_enum_types(SessionCatalog& catalog,
                                               std::span<const DescriptorPtr> relations,
                                               std::vector<DataType> types) {
  for (DataType& type : types) {
    if (find_base_enum(type.id) == TypeId::kNone || adopt_enum_version(relations, type)) continue;
    const EnumDefinition& definition = get_enum_definition(find_base_enum(type.id));
    const ast::TableName name{definition.schema, definition.name};
    const DescriptorPtr entry = co_await catalog.find_type(name);
    if (entry && entry->oid == definition.oid) {
      type = select_type(entry->get_defined_type(), is_array_type(type.id));
    } else {
      const uint32_t oid = get_type_oid(type.id);
      co_await resolve_enum_oids(catalog, {&oid, 1}, {&type, 1});
    }
  }
  co_return types;
}

Task<> resolve_enum_oids(SessionCatalog& catalog, std::span<const uint32_t> type_oids,
                         std::span<DataType> types) {
  const std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind != RelationKind::kEnum) continue;
    const EnumDefinition& definition = get_enum_definition(entry->get_defined_type());
    for (size_t index = 0; index < type_oids.size(); ++index) {
      const bool is_array = type_oids[index] == definition.array_oid;
      if (is_array || type_oids[index] == definition.oid)
        types[index] = select_type(entry->get_defined_type(), is_array);
    }
  }
}

Task<> follow_enum_rename(SessionContext& session, DescriptorPtr entry) {
  EnumDefinition definition = get_enum_definition(entry->get_defined_type());
  definition.schema = entry->schema;
  definition.name = entry->name;
  co_await replace_definition(session, std::move(entry), std::move(definition));
}

Task<> drop_enum_uses(SessionContext& session, const RelationDescriptor& entry,
                      DropCascade& cascade) {
  const auto is_user = [&](const RelationDescriptor& table) {
    return table.kind == RelationKind::kTable && uses_enum(table, entry.oid);
  };
  const std::vector<DescriptorPtr> tables = co_await lock_dependents(session, entry, is_user);
  for (const DescriptorPtr& listed : tables) {
    // Dropping the columns of an earlier table can have changed this one.
    DescriptorPtr table = co_await session.catalog.lock_entry(get_oid_key(*listed));
    if (cascade.is_cascading()) table = co_await exclude_table_readers(session, table);
    const std::vector<ast::AlterAction> actions = list_column_drops(*table, entry, cascade);
    co_await alter_table(session, table, actions);
    table = co_await session.catalog.lock_entry(get_oid_key(*listed));
    co_await drop_enum_expressions(session, table, entry, cascade);
  }
}

}  // namespace tessera
