#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {

ast::MergeClause Converter::convert_merge_clause(const MergeWhenClause& node) {
  using Action = ast::MergeClause::Action;
  ast::MergeClause clause{.is_matched = node.matched,
                          .condition = convert_optional_expression(node.condition)};
  if (node.commandType == CMD_DELETE) clause.action = Action::kDelete;
  if (node.commandType == CMD_UPDATE) {
    clause.action = Action::kUpdate;
    for (const ListCell& cell : get_cells(node.targetList))
      clause.assignments.push_back(convert_assignment(cast_node<ResTarget>(cell.ptr_value)));
  }
  if (node.commandType == CMD_INSERT) {
    clause.action = Action::kInsert;
    convert_insert_columns(node.targetList, node.override, clause.insert);
    for (const ListCell& cell : get_cells(node.values))
      clause.values.push_back(convert_expression(cell.ptr_value));
  }
  return clause;
}

ast::MergeStatement Converter::convert_merge(const MergeStmt& node) {
  if (node.withClause != nullptr && node.withClause->recursive)
    throw SqlError(SqlState::kSyntaxError, "WITH RECURSIVE is not supported for MERGE statement");
  ast::MergeStatement merge{.table = reference_table(*node.relation),
                            .alias = get_alias_name(*node.relation)};
  const WithScope with_scope(*this, node.withClause, merge.with);
  merge.source = convert_from_item(node.sourceRelation);
  merge.condition = convert_expression(node.joinCondition);
  // By MergeClause::is_matched.
  bool has_unconditional_clause[2] = {};
  for (const ListCell& cell : get_cells(node.mergeWhenClauses)) {
    const ast::MergeClause& clause = merge.clauses.emplace_back(
        convert_merge_clause(cast_node<MergeWhenClause>(cell.ptr_value)));
    if (std::exchange(has_unconditional_clause[clause.is_matched ? 1 : 0], !clause.condition)) {
      throw SqlError(SqlState::kSyntaxError,
                     "unreachable WHEN clause specified after unconditional WHEN clause");
    }
  }
  return merge;
}

}  // namespace tessera::raw_tree
