#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

using SearchStatement = ast::SearchConfigurationStatement;

ast::TableName convert_configuration_name(const void* names) {
  const std::vector<std::string> parts = convert_names(static_cast<const List*>(names));
  if (parts.size() > 2) throw_unsupported("a reference to another database");
  return {.schema = parts.size() == 2 ? parts[0] : "", .name = parts.back()};
}

SearchStatement convert_configuration_creation(const DefineStmt& node) {
  SearchStatement statement{.names = {convert_configuration_name(node.defnames)}};
  for (const ListCell& cell : get_cells(node.definition)) {
    const auto& element = cast_node<DefElem>(cell.ptr_value);
    const std::string_view option = element.defname;
    const auto* value = get_if_tagged<TypeName>(element.arg, T_TypeName);
    const auto* text = get_if_tagged<String>(element.arg, T_String);
    if ((value == nullptr && text == nullptr) || (option != "copy" && option != "parser") ||
        list_length(node.definition) > 1) {
      throw SqlError(SqlState::kSyntaxError,
                     "a text search configuration needs either PARSER = name or COPY = name");
    }
    const ast::TableName name = value != nullptr ? convert_configuration_name(value->names)
                                                 : ast::TableName{.name = text->sval};
    if (option == "copy") {
      statement.source = name;
    } else if (name.name != "default") {
      throw SqlError(SqlState::kUndefinedObject, R"(text search parser "{}" does not exist)",
                     name.name);
    }
  }
  return statement;
}

SearchStatement convert_mapping_change(const AlterTSConfigurationStmt& node) {
  if (node.replace) throw_unsupported("ALTER MAPPING REPLACE");
  SearchStatement statement{.action = node.dicts == nullptr ? SearchStatement::Action::kDropMapping
                                      : node.override       ? SearchStatement::Action::kAlterMapping
                                                            : SearchStatement::Action::kAddMapping,
                            .names = {convert_configuration_name(node.cfgname)},
                            .if_exists = node.missing_ok,
                            .token_types = convert_names(node.tokentype)};
  for (const ListCell& cell : get_cells(node.dicts))
    statement.dictionaries.push_back(convert_configuration_name(cell.ptr_value).name);
  return statement;
}

}  // namespace

std::optional<SearchStatement> convert_search_configuration(const Node* node) {
  if (const auto* create = get_if_tagged<DefineStmt>(node, T_DefineStmt);
      create != nullptr && create->kind == OBJECT_TSCONFIGURATION)
    return convert_configuration_creation(*create);
  if (nodeTag(node) == T_AlterTSConfigurationStmt)
    return convert_mapping_change(cast_node<AlterTSConfigurationStmt>(node));
  if (const auto* alter = get_if_tagged<AlterOwnerStmt>(node, T_AlterOwnerStmt);
      alter != nullptr && alter->objectType == OBJECT_TSCONFIGURATION) {
    return SearchStatement{.action = SearchStatement::Action::kSetOwner,
                           .names = {convert_configuration_name(alter->object)},
                           .owner = convert_role(*alter->newowner)};
  }
  const auto* drop = get_if_tagged<DropStmt>(node, T_DropStmt);
  if (drop == nullptr || drop->removeType != OBJECT_TSCONFIGURATION) return std::nullopt;
  SearchStatement statement{.action = SearchStatement::Action::kDrop,
                            .if_exists = drop->missing_ok};
  for (const ListCell& cell : get_cells(drop->objects))
    statement.names.push_back(convert_configuration_name(cell.ptr_value));
  return statement;
}

}  // namespace tessera::raw_tree
