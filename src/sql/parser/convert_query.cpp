#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

// A subquery uses more stack than an operator in every later phase.
constexpr int kSubqueryLevelCount = 10;
// libpg_query reorders LimitOption to DEFAULT, COUNT, WITH_TIES, unlike PostgreSQL's header.
constexpr int kLimitOptionWithTies = 2;

void reject_with_clause(const WithClause* clause) {
  if (clause != nullptr) throw_unsupported("WITH", clause->location);
}

std::string get_alias_name(const RangeVar& table) {
  return table.alias != nullptr ? table.alias->aliasname : "";
}

ast::ColumnName convert_target_column(const ResTarget& target) {
  if (target.indirection != nullptr) {
    throw_unsupported("assignment to a field or an array element", target.location);
  }
  return {target.name, target.location + 1};
}

ast::LockingClause convert_locking(const List* clauses) {
  if (list_length(clauses) > 1) throw_unsupported("more than one locking clause");
  const auto& node = cast_node<LockingClause>(linitial(clauses));
  // FOR NO KEY UPDATE differs from FOR UPDATE only in being compatible with FOR KEY SHARE.
  if (node.strength == LCS_FORSHARE) throw_unsupported("FOR SHARE");
  if (node.strength == LCS_FORKEYSHARE) throw_unsupported("FOR KEY SHARE");
  using WaitPolicy = ast::LockingClause::WaitPolicy;
  ast::LockingClause locking;
  if (node.waitPolicy == LockWaitSkip) locking.wait_policy = WaitPolicy::kSkipLocked;
  if (node.waitPolicy == LockWaitError) locking.wait_policy = WaitPolicy::kNoWait;
  for (const ListCell& cell : get_cells(node.lockedRels)) {
    locking.tables.push_back(convert_table_name(cast_node<RangeVar>(cell.ptr_value)));
  }
  return locking;
}

void reject_unsupported_clauses(const SelectStmt& node) {
  reject_with_clause(node.withClause);
  if (node.op == SETOP_UNION) throw_unsupported("UNION");
  if (node.op == SETOP_INTERSECT) throw_unsupported("INTERSECT");
  if (node.op == SETOP_EXCEPT) throw_unsupported("EXCEPT");
  if (node.intoClause != nullptr) throw_unsupported("SELECT INTO");
  if (node.windowClause != nullptr) throw_unsupported("WINDOW");
  if (node.groupDistinct) throw_unsupported("GROUP BY DISTINCT");
  if (node.limitOption == kLimitOptionWithTies) throw_unsupported("WITH TIES");
  if (node.distinctClause != nullptr && linitial(node.distinctClause) != nullptr) {
    throw_unsupported("DISTINCT ON");
  }
  if (list_length(node.fromClause) > 1) throw_unsupported("a join of several FROM items");
}

}  // namespace

ast::SelectStatement Converter::convert_select(const SelectStmt& node) {
  reject_unsupported_clauses(node);
  ast::SelectStatement select;
  select.is_distinct = node.distinctClause != nullptr;
  select.items = convert_select_items(node.targetList);
  select.values.reserve(list_length(node.valuesLists));
  for (const ListCell& row : get_cells(node.valuesLists)) {
    append_expressions(row.ptr_value, select.values.emplace_back());
  }
  if (node.fromClause != nullptr) {
    select.from = convert_from_item(static_cast<const Node*>(linitial(node.fromClause)));
  }
  select.where = convert_optional_expression(node.whereClause);
  append_expressions(node.groupClause, select.group_by);
  select.having = convert_optional_expression(node.havingClause);
  for (const ListCell& cell : get_cells(node.sortClause)) {
    select.order_by.push_back(convert_sort_item(cast_node<SortBy>(cell.ptr_value)));
  }
  select.limit = convert_optional_expression(node.limitCount);
  select.offset = convert_optional_expression(node.limitOffset);
  if (node.lockingClause != nullptr) select.locking = convert_locking(node.lockingClause);
  return select;
}

std::shared_ptr<const ast::SelectStatement> Converter::convert_nested_select(const Node* node) {
  const DepthGuard guard(*this, kSubqueryLevelCount);
  return std::make_shared<ast::SelectStatement>(convert_select(cast_node<SelectStmt>(node)));
}

std::vector<ast::SelectItem> Converter::convert_select_items(const List* targets) {
  std::vector<ast::SelectItem> items;
  items.reserve(list_length(targets));
  for (const ListCell& cell : get_cells(targets)) {
    const auto& target = cast_node<ResTarget>(cell.ptr_value);
    items.push_back({convert_expression(target.val), copy_optional_string(target.name)});
  }
  return items;
}

ast::SortItem Converter::convert_sort_item(const SortBy& node) {
  if (node.sortby_dir == SORTBY_USING) throw_unsupported("ORDER BY USING", node.location);
  const bool is_descending = node.sortby_dir == SORTBY_DESC;
  const bool nulls_first = node.sortby_nulls == SORTBY_NULLS_DEFAULT
                               ? is_descending
                               : node.sortby_nulls == SORTBY_NULLS_FIRST;
  return {convert_expression(node.node), is_descending, nulls_first};
}

// LATERAL has no effect on the only item of a FROM list.
ast::FromItem Converter::convert_from_item(const Node* node) {
  ast::FromItem item;
  const Alias* alias = nullptr;
  if (const auto* table = get_if_tagged<RangeVar>(node, T_RangeVar)) {
    item.source = reference_table(*table);
    alias = table->alias;
  } else if (const auto* subquery = get_if_tagged<RangeSubselect>(node, T_RangeSubselect)) {
    item.source = convert_nested_select(subquery->subquery);
    alias = subquery->alias;
  } else if (const auto* function = get_if_tagged<RangeFunction>(node, T_RangeFunction)) {
    if (function->ordinality) throw_unsupported("WITH ORDINALITY");
    if (function->is_rowsfrom) throw_unsupported("ROWS FROM");
    if (function->coldeflist != nullptr) throw_unsupported("a column definition list");
    item.source = convert_expression(get_cells(linitial(function->functions))[0].ptr_value);
    alias = function->alias;
  } else {
    throw_unsupported(IsA(node, JoinExpr)           ? "JOIN"
                      : IsA(node, RangeTableSample) ? "TABLESAMPLE"
                                                    : "XMLTABLE");
  }
  if (alias != nullptr) {
    item.alias = alias->aliasname;
    item.column_aliases = convert_names(alias->colnames);
  }
  return item;
}

// ONLY has no effect, because no table has descendants.
ast::TableName Converter::reference_table(const RangeVar& table) {
  return referenced_tables_.emplace_back(convert_table_name(table));
}

ast::InsertStatement Converter::convert_insert(const InsertStmt& node) {
  reject_with_clause(node.withClause);
  ast::InsertStatement insert{.table = reference_table(*node.relation),
                              .alias = get_alias_name(*node.relation)};
  insert.overrides_system_value = node.override == OVERRIDING_SYSTEM_VALUE;
  insert.overrides_user_value = node.override == OVERRIDING_USER_VALUE;
  insert.columns.reserve(list_length(node.cols));
  for (const ListCell& cell : get_cells(node.cols)) {
    insert.columns.push_back(convert_target_column(cast_node<ResTarget>(cell.ptr_value)));
  }
  if (node.selectStmt != nullptr) insert.source = convert_nested_select(node.selectStmt);
  if (node.onConflictClause != nullptr) {
    insert.on_conflict =
        std::make_shared<ast::OnConflictClause>(convert_on_conflict(*node.onConflictClause));
  }
  insert.returning = convert_select_items(node.returningList);
  return insert;
}

ast::OnConflictClause Converter::convert_on_conflict(const OnConflictClause& node) {
  ast::OnConflictClause clause;
  if (const InferClause* target = node.infer) {
    clause.constraint_name = copy_optional_string(target->conname);
    for (const ListCell& cell : get_cells(target->indexElems)) {
      const auto& element = cast_node<IndexElem>(cell.ptr_value);
      if (element.ordering != SORTBY_DEFAULT || element.nulls_ordering != SORTBY_NULLS_DEFAULT) {
        throw_at(
            SqlError(SqlState::kInvalidColumnReference, "{} is not allowed in ON CONFLICT clause",
                     element.ordering != SORTBY_DEFAULT ? "ASC/DESC" : "NULLS FIRST/LAST"),
            target->location);
      }
      if (element.name == nullptr || element.collation != nullptr || element.opclass != nullptr) {
        throw_unsupported("an expression, collation or operator class in an ON CONFLICT target",
                          target->location);
      }
      clause.columns.push_back({element.name, target->location + 1});
    }
    clause.index_predicate = convert_optional_expression(target->whereClause);
  } else if (node.action == ONCONFLICT_UPDATE) {
    throw_at(SqlError(SqlState::kSyntaxError,
                      "ON CONFLICT DO UPDATE requires inference specification or constraint name"),
             node.location);
  }
  for (const ListCell& cell : get_cells(node.targetList)) {
    clause.assignments.push_back(convert_assignment(cast_node<ResTarget>(cell.ptr_value)));
  }
  clause.where = convert_optional_expression(node.whereClause);
  return clause;
}

ast::Assignment Converter::convert_assignment(const ResTarget& target) {
  const void* value = target.val;
  if (const auto* multiple = get_if_tagged<MultiAssignRef>(value, T_MultiAssignRef)) {
    const auto* row = get_if_tagged<RowExpr>(multiple->source, T_RowExpr);
    if (row == nullptr) {
      throw_unsupported("a multiple-column assignment from anything but a row", target.location);
    }
    if (list_length(row->args) != multiple->ncolumns) {
      throw_at(
          SqlError(SqlState::kSyntaxError, "number of columns does not match number of values"),
          row->location);
    }
    value = list_nth(row->args, multiple->colno - 1);
  }
  return {convert_target_column(target), convert_expression(value)};
}

ast::UpdateStatement Converter::convert_update(const UpdateStmt& node) {
  reject_with_clause(node.withClause);
  if (node.fromClause != nullptr) throw_unsupported("UPDATE with FROM");
  ast::UpdateStatement update{.table = reference_table(*node.relation),
                              .alias = get_alias_name(*node.relation)};
  update.assignments.reserve(list_length(node.targetList));
  for (const ListCell& cell : get_cells(node.targetList)) {
    update.assignments.push_back(convert_assignment(cast_node<ResTarget>(cell.ptr_value)));
  }
  update.where = convert_optional_expression(node.whereClause);
  update.returning = convert_select_items(node.returningList);
  return update;
}

ast::DeleteStatement Converter::convert_delete(const DeleteStmt& node) {
  reject_with_clause(node.withClause);
  if (node.usingClause != nullptr) throw_unsupported("DELETE with USING");
  return {.table = reference_table(*node.relation),
          .alias = get_alias_name(*node.relation),
          .where = convert_optional_expression(node.whereClause),
          .returning = convert_select_items(node.returningList)};
}

}  // namespace tessera::raw_tree
