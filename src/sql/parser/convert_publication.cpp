#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

std::vector<ast::PublishedTable> convert_published_tables(Converter& converter,
                                                          const List* objects) {
  std::vector<ast::PublishedTable> tables;
  for (const ListCell& cell : get_cells(objects)) {
    const auto& object = cast_node<PublicationObjSpec>(cell.ptr_value);
    if (object.pubobjtype != PUBLICATIONOBJ_TABLE)
      throw_unsupported("a publication of TABLES IN SCHEMA");
    const PublicationTable& table = *object.pubtable;
    tables.push_back(
        {convert_table_name(*table.relation), convert_names(table.columns), std::nullopt});
    if (table.whereClause != nullptr)
      tables.back().row_filter = converter.convert_expression(table.whereClause);
  }
  return tables;
}

}  // namespace

ast::PublicationStatement convert_publication(Converter& converter,
                                              const CreatePublicationStmt& node) {
  return {ast::PublicationStatement::Action::kCreate, node.pubname,
          convert_published_tables(converter, node.pubobjects), convert_options(node.options),
          node.for_all_tables};
}

ast::PublicationStatement convert_publication(Converter& converter,
                                              const AlterPublicationStmt& node) {
  using enum ast::PublicationStatement::Action;
  return {node.action == AP_DropObjects  ? kDropTables
          : node.action == AP_SetObjects ? kSet
                                         : kAddTables,
          node.pubname, convert_published_tables(converter, node.pubobjects),
          convert_options(node.options)};
}

ast::SubscriptionStatement convert_subscription(const Node* node) {
  using Action = ast::SubscriptionStatement::Action;
  static_assert(static_cast<Action>(ALTER_SUBSCRIPTION_SKIP) == Action::kSkip);
  const auto convert_fields = [](Action action, const auto& fields) -> ast::SubscriptionStatement {
    return {action,
            {ast::ObjectKind::kSubscription, {.name = fields.subname}},
            copy_optional_string(fields.conninfo),
            convert_names(fields.publication),
            convert_options(fields.options)};
  };
  if (const auto* create = get_if_tagged<CreateSubscriptionStmt>(node, T_CreateSubscriptionStmt))
    return convert_fields(Action::kCreate, *create);
  if (const auto* alter = get_if_tagged<AlterSubscriptionStmt>(node, T_AlterSubscriptionStmt))
    return convert_fields(static_cast<Action>(alter->kind), *alter);
  const auto& drop = cast_node<DropSubscriptionStmt>(node);
  return {Action::kDrop, {ast::ObjectKind::kSubscription, {.name = drop.subname}, drop.missing_ok}};
}

}  // namespace tessera::raw_tree
