#include "coordinator/ddl/enums.h"

#include <numeric>

#include "coordinator/ddl/alter_table.h"
#include "coordinator/ddl/object_lookup.h"
#include "coordinator/ddl/table_storage.h"
#include "sql/binder/deparser.h"
#include "sql/binder/type_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"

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

// Replaces one version of an enum by another in tables and views. In their SQL text, every literal
// of the enum is within a cast.
class EnumReplacement {
 public:
  EnumReplacement(TypeId old_type, TypeId new_type) : old_type_(old_type), new_type_(new_type) {}

  [[nodiscard]] RelationDescriptor apply_to_relation(RelationDescriptor relation) const {
    const FormatHooks hooks{
        .replace_expression = [this](const ast::Expression& node) { return replace_cast(node); }};
    const std::string type_name = format_name(get_enum_definition(old_type_).name);
    if (relation.view_query.find(type_name) != std::string::npos)
      relation.view_query = format_query(parse_view_query(relation), hooks);
    if (std::ranges::none_of(relation.columns,
                             [&](const auto& column) { return has_enum_type(column, old_type_); }))
      return relation;
    const auto replace_in_text = [&](std::string& text) {
      if (!text.empty()) text = format_expression(parse_expression(text), hooks);
    };
    for (ColumnDescriptor& column : relation.columns) {
      if (has_enum_type(column, old_type_))
        column.type = select_type(new_type_, is_array_type(column.type.id));
      replace_in_text(column.default_expression);
    }
    for (CheckConstraint& check : relation.check_constraints) replace_in_text(check.expression);
    for (IndexDescriptor& index : relation.indexes) {
      for (IndexKey& key : index.keys) {
        replace_in_text(key.expression);
        key.expression = remove_unneeded_quotes(key.expression);
      }
      replace_in_text(index.predicate);
    }
    return relation;
  }

 private:
  [[nodiscard]] std::string replace_cast(const ast::Expression& node) const {
    if (node.kind != ast::ExpressionKind::kCast || !is_name_of_enum(*node.type, old_type_))
      return "";
    const TypeId type = select_type(new_type_, node.type->is_array);
    ast::Expression operand = node.arguments[0];
    if (operand.kind == ast::ExpressionKind::kString) {
      operand.text = format_value(
          parse_text_value(operand.text, select_type(old_type_, node.type->is_array), {}), type);
    }
    return format_enum_cast(format_expression(operand, {.replace_expression =
                                                            [this](const ast::Expression& inner) {
                                                              return replace_cast(inner);
                                                            }}),
                            type);
  }

  TypeId old_type_;
  TypeId new_type_;
};

// DDL that names an enum locks its entry, so no table starts to use it in the meantime.
Task<> replace_definition(SessionContext& session, DescriptorPtr entry, EnumDefinition definition) {
  RelationDescriptor changed_entry = *entry;
  changed_entry.enum_type = intern_enum_type(std::move(definition));
  const EnumReplacement replacement(entry->enum_type, changed_entry.enum_type);
  co_await session.catalog.replace_entry(*entry, std::move(changed_entry));
  const auto uses_enum = [&](const RelationDescriptor& relation) {
    return replacement.apply_to_relation(relation) != relation;
  };
  const std::vector<DescriptorPtr> relations =
      co_await session.catalog.lock_entries(entry->database_oid, uses_enum);
  for (const DescriptorPtr& relation : relations) {
    RelationDescriptor changed = replacement.apply_to_relation(*relation);
    if (relation->kind == RelationKind::kTable) {
      co_await store_table_version(session, relation, std::move(changed));
    } else {
      co_await session.catalog.replace_entry(*relation, std::move(changed));
    }
  }
}

}  // namespace

Task<> create_enum(SessionContext& session, const ast::CreateEnumStatement& statement) {
  RelationDescriptor entry =
      co_await session.catalog.prepare_entry(statement.name, RelationKind::kEnum);
  if (co_await session.catalog.find_entry(get_catalog_key(entry), SessionCatalog::Source::kCatalog))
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
  entry.enum_type = intern_enum_type(std::move(definition));
  co_await session.catalog.insert_entry(std::move(entry));
}

Task<> alter_enum(SessionContext& session, const ast::AlterEnumStatement& statement) {
  const DescriptorPtr entry =
      co_await lock_object(session, statement.object, /*requires_kind=*/true);
  EnumDefinition definition = get_enum_definition(entry->enum_type);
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

Task<std::vector<DataType>> refresh_enum_types(SessionCatalog& catalog,
                                               std::vector<DataType> types) {
  for (DataType& type : types) {
    if (find_base_enum(type.id) == TypeId::kNone) continue;
    const EnumDefinition& definition = get_enum_definition(find_base_enum(type.id));
    const ast::TableName name{definition.schema, definition.name};
    const DescriptorPtr entry = co_await catalog.find_type(name);
    if (entry && entry->oid == definition.oid)
      type = select_type(entry->enum_type, is_array_type(type.id));
  }
  co_return types;
}

Task<> follow_enum_rename(SessionContext& session, DescriptorPtr entry) {
  EnumDefinition definition = get_enum_definition(entry->enum_type);
  definition.schema = entry->schema;
  definition.name = entry->name;
  co_await replace_definition(session, std::move(entry), std::move(definition));
}

Task<> drop_enum_columns(SessionContext& session, const RelationDescriptor& entry,
                         DropCascade& cascade) {
  const auto has_enum_column = [&](const RelationDescriptor& table) {
    return table.kind == RelationKind::kTable &&
           std::ranges::any_of(table.columns, [&](const ColumnDescriptor& column) {
             return has_enum_type(column, entry.enum_type);
           });
  };
  const std::vector<DescriptorPtr> tables =
      co_await session.catalog.lock_entries(entry.database_oid, has_enum_column);
  for (const DescriptorPtr& listed : tables) {
    // Dropping the columns of an earlier table can have changed this one.
    const DescriptorPtr table = co_await session.catalog.lock_entry(get_catalog_key(*listed));
    std::vector<ast::AlterAction> actions;
    for (const ColumnDescriptor& column : table->columns) {
      if (!has_enum_type(column, entry.enum_type)) continue;
      cascade.add_dependent(
          fmt::format("column {} of {}", quote_identifier(column.name), describe_entry(*table)),
          describe_entry(entry));
      actions.push_back(
          {.kind = ast::AlterAction::Kind::kDropColumn, .name = column.name, .is_cascading = true});
    }
    co_await alter_table(session, table, actions);
  }
}

}  // namespace tessera
