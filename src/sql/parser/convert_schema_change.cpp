#include <algorithm>

#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

using ast::ObjectKind;
using Change = std::optional<ast::SchemaChange>;

// `object` is a String, a List of them or a TypeName.
ast::TableName convert_object_name(const void* object) {
  if (const auto* name = get_if_tagged<String>(object, T_String)) return {.name = name->sval};
  const auto* type = get_if_tagged<TypeName>(object, T_TypeName);
  return convert_qualified_name(get_cells(type != nullptr ? type->names : object));
}

Change convert_create_extension(const CreateExtensionStmt& node) {
  ast::ExtensionStatement statement{.names = {node.extname}, .is_optional = node.if_not_exists};
  for (const ast::Option& option : convert_options(node.options)) {
    if (option.name == "new_version") throw_unsupported("CREATE EXTENSION with VERSION");
    if (option.name == "schema") statement.schema = option.value.value_or("");
  }
  return {{std::move(statement)}};
}

// Sets the table of the qualified name of a column or constraint, and returns its last part.
std::string convert_member_name(const Node* name, ast::TableName& table) {
  const auto parts = get_cells(name);
  if (parts.size() < 2) throw SqlError(SqlState::kSyntaxError, "column name must be qualified");
  table = convert_qualified_name(parts.first(parts.size() - 1));
  return std::string(get_string(parts.back()));
}

// DROP INDEX has a statement of its own.
Change convert_drop(Converter& converter, const DropStmt& node) {
  if (node.removeType == OBJECT_TRIGGER) {
    ast::DropTriggerStatement statement{.table = {.if_exists = node.missing_ok}};
    statement.name = convert_member_name(&cast_node<Node>(get_cells(node.objects)[0].ptr_value),
                                         statement.table.name);
    return {{std::move(statement)}};
  }
  if (node.removeType == OBJECT_POLICY) {
    ast::PolicyStatement statement{.action = ast::PolicyStatement::Action::kDrop,
                                   .table = {.if_exists = node.missing_ok}};
    statement.name = convert_member_name(&cast_node<Node>(get_cells(node.objects)[0].ptr_value),
                                         statement.table.name);
    return {{std::move(statement)}};
  }
  if (node.removeType == OBJECT_EXTENSION) {
    return {{ast::ExtensionStatement{.action = ast::ExtensionStatement::Action::kDrop,
                                     .names = convert_names(node.objects),
                                     .is_optional = node.missing_ok,
                                     .is_cascading = node.behavior == DROP_CASCADE}}};
  }
  const std::optional<ObjectKind> kind = convert_object_kind(node.removeType);
  if (!kind || kind == ObjectKind::kIndex) return std::nullopt;
  ast::DropStatement statement{.is_cascading = node.behavior == DROP_CASCADE};
  for (const ListCell& cell : get_cells(node.objects)) {
    statement.objects.push_back(convert_object(converter, *kind, cell.ptr_value, node.missing_ok));
  }
  return {{std::move(statement)}};
}

Change convert_drop_database(const DropdbStmt& node) {
  return {{ast::DropStatement{
      .objects = {{ObjectKind::kDatabase, {.name = node.dbname}, node.missing_ok}},
      .is_cascading = node.options != nullptr}}};
}

Change convert_rename(Converter& converter, const RenameStmt& node) {
  if (node.renameType == OBJECT_POLICY) {
    return {{ast::PolicyStatement{
        .action = ast::PolicyStatement::Action::kRename,
        .name = node.subname,
        .table = {.name = convert_table_name(*node.relation), .if_exists = node.missing_ok},
        .new_name = node.newname}}};
  }
  using Part = ast::RenameStatement::Part;
  constexpr std::tuple<ObjectType, Part, ObjectKind> kMembers[] = {
      {OBJECT_TABCONSTRAINT, Part::kConstraint, ObjectKind::kTable},
      {OBJECT_TRIGGER, Part::kTrigger, ObjectKind::kTable},
      {OBJECT_DOMCONSTRAINT, Part::kConstraint, ObjectKind::kDomain},
      {OBJECT_ATTRIBUTE, Part::kColumn, ObjectKind::kType}};
  Part part = node.renameType == OBJECT_COLUMN ? Part::kColumn : Part::kName;
  std::optional<ObjectKind> kind =
      convert_object_kind(part == Part::kColumn ? node.relationType : node.renameType);
  for (const auto& [type, member_part, owner_kind] : kMembers) {
    if (type == node.renameType) std::tie(part, kind) = std::pair(member_part, owner_kind);
  }
  if (!kind) return std::nullopt;
  const void* name = node.relation != nullptr ? &cast_node<Node>(node.relation) : node.object;
  ast::ObjectName object = name != nullptr
                               ? convert_object(converter, *kind, name, node.missing_ok)
                               : ast::ObjectName{*kind, {.name = node.subname}, node.missing_ok};
  return {{ast::RenameStatement{std::move(object), part, copy_optional_string(node.subname),
                                node.newname}}};
}

Change convert_set_schema(Converter& converter, const AlterObjectSchemaStmt& node) {
  const std::optional<ObjectKind> kind = convert_object_kind(node.objectType);
  if (!kind) return std::nullopt;
  const void* name = node.relation != nullptr ? &cast_node<Node>(node.relation) : node.object;
  return {{ast::RenameStatement{.object = convert_object(converter, *kind, name, node.missing_ok),
                                .part = ast::RenameStatement::Part::kSchema,
                                .new_name = node.newschema}}};
}

Change convert_set_owner(Converter& converter, const AlterOwnerStmt& node) {
  const std::optional<ObjectKind> kind = convert_object_kind(node.objectType);
  if (!kind) return std::nullopt;
  return {{ast::AlterStatement{
      convert_object(converter, *kind, node.object),
      {{.kind = ast::AlterAction::Kind::kSetOwner, .name = convert_role(*node.newowner)}}}}};
}

Change convert_label(const SecLabelStmt& node) {
  if (node.provider != nullptr && node.provider != ast::kLabelProvider)
    throw_unsupported(fmt::format(R"(security label provider "{}")", node.provider), -1);
  const bool is_column = node.objtype == OBJECT_COLUMN;
  if (node.label == nullptr ||
      (!is_column && node.objtype != OBJECT_TABLE && node.objtype != OBJECT_MATVIEW))
    return std::nullopt;
  const std::string_view text = node.label;
  const auto* label = std::ranges::find_if(ast::kLabels, [&](std::string_view known) {
    return known.ends_with(' ') ? text.starts_with(known) : text == known;
  });
  using Property = ast::LabelStatement::Property;
  const auto property = static_cast<Property>(label - std::begin(ast::kLabels));
  if (label == std::end(ast::kLabels) ||
      is_column != (property == Property::kDistributionColumn ||
                    property == Property::kEscrowColumn || property == Property::kExpiryColumn)) {
    throw SqlError(SqlState::kInvalidName, R"(invalid security label "{}")", node.label)
        .with_hint(
            "A table can have the label 'reference' or 'speculative_increments', and a column "
            "'distribution', 'escrow' or 'expires after INTERVAL'.");
  }
  ast::LabelStatement statement{.property = property,
                                .age = std::string(text.substr(label->size()))};
  if (is_column) {
    statement.column_name = convert_member_name(node.object, statement.object.name);
  } else {
    statement.object.name = convert_object_name(node.object);
  }
  return {{std::move(statement)}};
}

Change convert_comment(Converter& converter, const CommentStmt& node) {
  ast::CommentStatement statement{.text = copy_optional_string(node.comment)};
  if (node.objtype == OBJECT_EXTENSION) {
    return {{ast::ExtensionStatement{.action = ast::ExtensionStatement::Action::kComment,
                                     .names = {convert_object_name(node.object).name},
                                     .comment = statement.text}}};
  }
  if (node.objtype == OBJECT_TRIGGER || node.objtype == OBJECT_POLICY) {
    (node.objtype == OBJECT_TRIGGER ? statement.trigger_name : statement.policy_name) =
        convert_member_name(node.object, statement.object.name);
    return {{std::move(statement)}};
  }
  if (node.objtype == OBJECT_DOMCONSTRAINT) {
    const auto parts = get_cells(node.object);
    statement.object = {ObjectKind::kDomain, convert_object_name(parts[0].ptr_value)};
    statement.constraint_name = get_string(parts[1]);
    return {{std::move(statement)}};
  }
  if (node.objtype == OBJECT_COLUMN || node.objtype == OBJECT_TABCONSTRAINT) {
    (node.objtype == OBJECT_COLUMN ? statement.column_name : statement.constraint_name) =
        convert_member_name(node.object, statement.object.name);
    return {{std::move(statement)}};
  }
  const std::optional<ObjectKind> kind = convert_object_kind(node.objtype);
  if (!kind) return std::nullopt;
  statement.object = convert_object(converter, *kind, node.object);
  return {{std::move(statement)}};
}

ast::AlterEnumStatement convert_alter_enum(const AlterEnumStmt& node) {
  ast::AlterEnumStatement statement{
      .object = {ObjectKind::kType, convert_object_name(node.typeName)},
      .label = node.newVal,
      .is_after = node.newValIsAfter,
      .if_not_exists = node.skipIfNewValExists};
  if (node.oldVal != nullptr) statement.old_label = node.oldVal;
  if (node.newValNeighbor != nullptr) statement.neighbor = node.newValNeighbor;
  return statement;
}

ast::RefreshStatement convert_refresh(const RefreshMatViewStmt& node) {
  if (node.concurrent && node.skipData) {
    throw SqlError(SqlState::kSyntaxError,
                   "CONCURRENTLY and WITH NO DATA options cannot be used together");
  }
  return {convert_table_name(*node.relation), node.concurrent, !node.skipData};
}

ast::CreateSchemaStatement convert_create_schema(const CreateSchemaStmt& node) {
  if (node.schemaElts != nullptr) throw_unsupported("CREATE SCHEMA with elements");
  return {copy_optional_string(node.schemaname),
          node.authrole != nullptr ? convert_role(*node.authrole) : "", node.if_not_exists};
}

}  // namespace

std::optional<ObjectKind> convert_object_kind(ObjectType type) {
  constexpr std::pair<ObjectType, ObjectKind> kKinds[] = {
      {OBJECT_TABLE, ObjectKind::kTable},
      {OBJECT_SEQUENCE, ObjectKind::kSequence},
      {OBJECT_VIEW, ObjectKind::kView},
      {OBJECT_INDEX, ObjectKind::kIndex},
      {OBJECT_TYPE, ObjectKind::kType},
      {OBJECT_SCHEMA, ObjectKind::kSchema},
      {OBJECT_DATABASE, ObjectKind::kDatabase},
      {OBJECT_PUBLICATION, ObjectKind::kPublication},
      {OBJECT_DOMAIN, ObjectKind::kDomain},
      {OBJECT_PROCEDURE, ObjectKind::kProcedure},
      {OBJECT_ROUTINE, ObjectKind::kRoutine},
      {OBJECT_FUNCTION, ObjectKind::kFunction},
      {OBJECT_AGGREGATE, ObjectKind::kAggregate},
      {OBJECT_MATVIEW, ObjectKind::kMaterializedView},
      {OBJECT_SUBSCRIPTION, ObjectKind::kSubscription}};
  for (const auto& [known_type, kind] : kKinds) {
    if (known_type == type) return kind;
  }
  return std::nullopt;
}

ast::ObjectName convert_object(Converter& converter, ObjectKind kind, const void* object,
                               bool if_exists) {
  if (const auto* routine = get_if_tagged<ObjectWithArgs>(object, T_ObjectWithArgs)) {
    return {kind, convert_object_name(routine->objname), if_exists,
            std::make_shared<ast::RoutineSelector>(convert_routine_selector(converter, *routine))};
  }
  const auto* relation = get_if_tagged<RangeVar>(object, T_RangeVar);
  return {kind, relation != nullptr ? convert_table_name(*relation) : convert_object_name(object),
          if_exists};
}

std::optional<ast::SchemaChangeStatement> Converter::convert_schema_change(const Node* node) {
  Change change = SchemaChangeConverter(*this).convert_change(node);
  if (!change) return std::nullopt;
  return {{std::make_shared<ast::SchemaChange>(std::move(*change))}};
}

Change SchemaChangeConverter::convert_change(const Node* node) {
  if (auto statement = convert_search_configuration(node)) return {{std::move(*statement)}};
  if (Change change = convert_access_change(converter_, node)) return change;
  switch (nodeTag(node)) {
    case T_SelectStmt:
      return convert_select_into(cast_node<SelectStmt>(node));
    case T_DropStmt:
      return convert_drop(converter_, cast_node<DropStmt>(node));
    case T_DropdbStmt:
      return convert_drop_database(cast_node<DropdbStmt>(node));
    case T_AlterTableStmt: {
      const auto& alter = cast_node<AlterTableStmt>(node);
      const std::optional<ObjectKind> kind = convert_object_kind(alter.objtype);
      if (!kind) return std::nullopt;
      for (const ListCell& cell : get_cells(alter.cmds)) {
        if (kind == ObjectKind::kIndex &&
            cast_node<AlterTableCmd>(cell.ptr_value).subtype == AT_SetStatistics)
          throw_unsupported("ALTER INDEX ... SET STATISTICS");
      }
      return {{convert_alter_table(alter, *kind)}};
    }
    case T_RenameStmt:
      return convert_rename(converter_, cast_node<RenameStmt>(node));
    case T_AlterObjectSchemaStmt:
      return convert_set_schema(converter_, cast_node<AlterObjectSchemaStmt>(node));
    case T_AlterOwnerStmt:
      return convert_set_owner(converter_, cast_node<AlterOwnerStmt>(node));
    case T_AlterSeqStmt: {
      const auto& alter = cast_node<AlterSeqStmt>(node);
      return {{ast::AlterSequenceStatement{
          {ObjectKind::kSequence, convert_table_name(*alter.sequence), alter.missing_ok},
          convert_options(alter.options)}}};
    }
    case T_CreateEnumStmt: {
      const auto& create = cast_node<CreateEnumStmt>(node);
      return {{ast::CreateEnumStatement{convert_object_name(create.typeName),
                                        convert_names(create.vals)}}};
    }
    case T_AlterEnumStmt:
      return {{convert_alter_enum(cast_node<AlterEnumStmt>(node))}};
    case T_CreateDomainStmt:
      return {{convert_create_domain(cast_node<CreateDomainStmt>(node))}};
    case T_AlterDomainStmt:
      return {{convert_alter_domain(cast_node<AlterDomainStmt>(node))}};
    case T_CompositeTypeStmt:
      return {{convert_create_composite(cast_node<CompositeTypeStmt>(node))}};
    case T_CreateFunctionStmt:
      return {{convert_create_routine(cast_node<CreateFunctionStmt>(node))}};
    case T_DefineStmt:
      if (cast_node<DefineStmt>(node).kind != OBJECT_AGGREGATE) return std::nullopt;
      return {{convert_create_aggregate(cast_node<DefineStmt>(node))}};
    case T_AlterFunctionStmt:
      return {{convert_alter_routine(cast_node<AlterFunctionStmt>(node))}};
    case T_CreateTrigStmt:
      return {{convert_create_trigger(cast_node<CreateTrigStmt>(node))}};
    case T_CreatePolicyStmt:
      return {{convert_create_policy(cast_node<CreatePolicyStmt>(node))}};
    case T_AlterPolicyStmt:
      return {{convert_alter_policy(cast_node<AlterPolicyStmt>(node))}};
    case T_CommentStmt:
      return convert_comment(converter_, cast_node<CommentStmt>(node));
    case T_SecLabelStmt:
      return convert_label(cast_node<SecLabelStmt>(node));
    case T_CreateSchemaStmt:
      return {{convert_create_schema(cast_node<CreateSchemaStmt>(node))}};
    case T_CreateExtensionStmt:
      return convert_create_extension(cast_node<CreateExtensionStmt>(node));
    case T_CreatePublicationStmt:
      return {{convert_publication(converter_, cast_node<CreatePublicationStmt>(node))}};
    case T_AlterPublicationStmt:
      return {{convert_publication(converter_, cast_node<AlterPublicationStmt>(node))}};
    case T_CreateSubscriptionStmt:
    case T_AlterSubscriptionStmt:
    case T_DropSubscriptionStmt:
      return {{convert_subscription(node)}};
    case T_CreatedbStmt:
      return {
          {ast::CreateDatabaseStatement{cast_node<CreatedbStmt>(node).dbname,
                                        convert_options(cast_node<CreatedbStmt>(node).options)}}};
    case T_ViewStmt:
      return {{convert_view(cast_node<ViewStmt>(node))}};
    case T_CreateTableAsStmt: {
      const auto& create = cast_node<CreateTableAsStmt>(node);
      ast::CreateTableAsStatement statement = convert_table_as(*create.into, create.query);
      statement.definition.if_not_exists = create.if_not_exists;
      if (create.objtype == OBJECT_TABLE) return {{std::move(statement)}};
      return {{ast::CreateMaterializedViewStatement{std::move(statement)}}};
    }
    case T_RefreshMatViewStmt:
      return {{convert_refresh(cast_node<RefreshMatViewStmt>(node))}};
    default:
      return std::nullopt;
  }
}

ast::CreateViewStatement SchemaChangeConverter::convert_view(const ViewStmt& node) {
  if (node.withCheckOption != NO_CHECK_OPTION) throw_unsupported("WITH CHECK OPTION");
  if (node.view->relpersistence == 'u') {
    throw SqlError(SqlState::kSyntaxError,
                   "views cannot be unlogged because they do not have storage");
  }
  ast::CreateViewStatement statement{convert_table_name(*node.view),
                                     convert_names(node.aliases),
                                     node.replace,
                                     node.view->relpersistence == 't',
                                     convert_options(node.options),
                                     converter_.convert_nested_statement(node.query)};
  if (!statement.query->is_plannable()) throw_unsupported("SELECT INTO in a view");
  return statement;
}

ast::CreateTableAsStatement SchemaChangeConverter::convert_table_as(const IntoClause& into,
                                                                    const Node* query) {
  if (into.tableSpaceName != nullptr) throw_unsupported("TABLESPACE");
  if (into.accessMethod != nullptr) throw_unsupported("a table access method");
  ast::CreateTableAsStatement statement{
      .definition = {.table = convert_table_name(*into.rel),
                     .persistence = into.rel->relpersistence,
                     .commit_action =
                         static_cast<ast::CreateTableStatement::CommitAction>(into.onCommit),
                     .options = convert_options(into.options)},
      .query = converter_.convert_nested_statement(query),
      .has_data = !into.skipData};
  if (!statement.query->is_plannable()) throw_unsupported("CREATE TABLE AS with EXECUTE or INTO");
  for (std::string& name : convert_names(into.colNames)) {
    statement.definition.columns.push_back({.name = {std::move(name)}});
  }
  return statement;
}

Change SchemaChangeConverter::convert_select_into(const SelectStmt& node) {
  if (node.intoClause == nullptr) return std::nullopt;
  // A statement within a WITH query has a depth.
  if (converter_.depth_ > 0) {
    throw SqlError(SqlState::kSyntaxError, "SELECT ... INTO is not allowed here");
  }
  SelectStmt query = node;
  query.intoClause = nullptr;
  return {{convert_table_as(*node.intoClause, &cast_node<Node>(&query))}};
}

}  // namespace tessera::raw_tree
