#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

std::vector<ast::TableName> convert_published_tables(const List* objects) {
  std::vector<ast::TableName> tables;
  for (const ListCell& cell : get_cells(objects)) {
    const auto& object = cast_node<PublicationObjSpec>(cell.ptr_value);
    if (object.pubobjtype != PUBLICATIONOBJ_TABLE)
      throw_unsupported("a publication of TABLES IN SCHEMA");
    if (object.pubtable->whereClause != nullptr)
      throw_unsupported("a publication with a row filter");
    if (object.pubtable->columns != nullptr) throw_unsupported("a publication with a column list");
    tables.push_back(convert_table_name(*object.pubtable->relation));
  }
  return tables;
}

}  // namespace

ast::PublicationStatement convert_publication(const CreatePublicationStmt& node) {
  return {ast::PublicationStatement::Action::kCreate, node.pubname,
          convert_published_tables(node.pubobjects), convert_options(node.options),
          node.for_all_tables};
}

ast::PublicationStatement convert_publication(const AlterPublicationStmt& node) {
  using enum ast::PublicationStatement::Action;
  return {node.action == AP_DropObjects  ? kDropTables
          : node.action == AP_SetObjects ? kSet
                                         : kAddTables,
          node.pubname, convert_published_tables(node.pubobjects), convert_options(node.options)};
}

}  // namespace tessera::raw_tree
