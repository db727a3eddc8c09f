#include <algorithm>

#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

// A subquery uses more stack than an operator in every later phase.
constexpr int kSubqueryLevelCount = 10;
constexpr int kJoinLevelCount = 4;
// libpg_query reorders LimitOption to DEFAULT, COUNT, WITH_TIES, unlike PostgreSQL's header.
constexpr int kLimitOptionWithTies = 2;

ast::ColumnName convert_target_column(const ResTarget& target) {
  return {target.name, target.location + 1};
}

ast::LockingClause convert_locking(const List* clauses) {
  if (list_length(clauses) > 1) throw_unsupported("more than one locking clause");
  const auto& node = cast_node<LockingClause>(linitial(clauses));
  ast::LockingClause locking;
  if (node.strength == LCS_FORKEYSHARE) locking.policy.mode = kKeyShareLock;
  if (node.strength == LCS_FORSHARE) locking.policy.mode = kShareLock;
  if (node.strength == LCS_FORNOKEYUPDATE) locking.policy.mode = kNoKeyUpdateLock;
  if (node.waitPolicy == LockWaitSkip) locking.policy.wait_policy = LockWaitPolicy::kSkipLocked;
  if (node.waitPolicy == LockWaitError) locking.policy.wait_policy = LockWaitPolicy::kNoWait;
  for (const ListCell& cell : get_cells(node.lockedRels)) {
    locking.tables.push_back(convert_table_name(cast_node<RangeVar>(cell.ptr_value)));
  }
  return locking;
}

void reject_unsupported_clauses(const SelectStmt& node) {
  if (node.intoClause != nullptr) throw_unsupported("SELECT INTO");
}

// Whether `operand` is the same kind of UNION as `node`, without clauses of its own.
bool continues_union(const SelectStmt& node, const SelectStmt& operand) {
  return node.op == SETOP_UNION && operand.op == SETOP_UNION && operand.all == node.all &&
         operand.withClause == nullptr && operand.sortClause == nullptr &&
         operand.limitCount == nullptr && operand.limitOffset == nullptr &&
         operand.lockingClause == nullptr;
}

ast::FrameBound::Kind convert_bound_kind(int options, int preceding, int current_row,
                                         int following) {
  using Kind = ast::FrameBound::Kind;
  if ((options & preceding) != 0) return Kind::kPreceding;
  if ((options & following) != 0) return Kind::kFollowing;
  return (options & current_row) != 0 ? Kind::kCurrentRow : Kind::kUnbounded;
}

bool is_star_expansion(const ListCell& cell) {
  const auto* column = get_if_tagged<ColumnRef>(cell.ptr_value, T_ColumnRef);
  const auto* selection = get_if_tagged<A_Indirection>(cell.ptr_value, T_A_Indirection);
  if (column == nullptr && selection == nullptr) return false;
  return IsA(
      get_cells(column != nullptr ? column->fields : selection->indirection).back().ptr_value,
      A_Star);
}

}  // namespace

std::string get_alias_name(const RangeVar& table) {
  return table.alias != nullptr ? table.alias->aliasname : "";
}

Converter::WithScope::WithScope(Converter& converter, const WithClause* node,
                                ast::WithClause& clause)
    : names_(converter.common_table_names_), outer_name_count_(names_.size()) {
  if (node == nullptr) return;
  clause.is_recursive = node->recursive;
  for (const ListCell& cell : get_cells(node->recursive ? node->ctes : nullptr)) {
    names_.emplace_back(cast_node<CommonTableExpr>(cell.ptr_value).ctename);
  }
  const DepthGuard guard(converter, kSubqueryLevelCount);
  for (const ListCell& cell : get_cells(node->ctes)) {
    const auto& table = cast_node<CommonTableExpr>(cell.ptr_value);
    if (table.search_clause != nullptr) throw_unsupported("SEARCH", table.location);
    if (table.cycle_clause != nullptr) throw_unsupported("CYCLE", table.location);
    if (nodeTag(table.ctequery) == T_MergeStmt) throw_unsupported("MERGE in WITH", table.location);
    auto statement = std::make_shared<ast::Statement>();
    converter.convert_statement_node(table.ctequery, *statement);
    using enum ast::CommonTable::Materialization;
    clause.tables.push_back({table.ctename, convert_names(table.aliascolnames),
                             table.ctematerialized == CTEMaterializeAlways  ? kAlways
                             : table.ctematerialized == CTEMaterializeNever ? kNever
                                                                            : kDefault,
                             std::move(statement), table.location + 1});
    names_.emplace_back(table.ctename);
  }
}

ast::SelectStatement Converter::convert_select(const SelectStmt& node) {
  reject_unsupported_clauses(node);
  ast::SelectStatement select;
  const WithScope with_scope(*this, node.withClause, select.with);
  if (node.op != SETOP_NONE) select.set_operation = convert_set_operation(node);
  select.is_distinct = node.distinctClause != nullptr && linitial(node.distinctClause) == nullptr;
  if (!select.is_distinct) append_expressions(node.distinctClause, select.distinct_on);
  select.items = convert_select_items(node.targetList);
  select.values.reserve(list_length(node.valuesLists));
  for (const ListCell& row : get_cells(node.valuesLists)) {
    append_expressions(row.ptr_value, select.values.emplace_back());
  }
  select.from = convert_from_list(node.fromClause);
  select.where = convert_optional_expression(node.whereClause);
  convert_group_by(node, select);
  select.having = convert_optional_expression(node.havingClause);
  for (const ListCell& cell : get_cells(node.windowClause)) {
    select.windows.push_back(convert_window(cast_node<WindowDef>(cell.ptr_value)));
  }
  for (const ListCell& cell : get_cells(node.sortClause)) {
    select.order_by.push_back(convert_sort_item(cast_node<SortBy>(cell.ptr_value)));
  }
  select.limit = convert_optional_expression(node.limitCount);
  select.has_ties = node.limitOption == kLimitOptionWithTies;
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

// A chain of UNIONs is a left-deep tree, which is flattened so that its length has no limit.
ast::SetOperation Converter::convert_set_operation(const SelectStmt& node) {
  std::vector<const SelectStmt*> operands = {node.rarg, node.larg};
  while (continues_union(node, *operands.back())) {
    const SelectStmt& chain = *operands.back();
    operands.back() = chain.rarg;
    operands.push_back(chain.larg);
  }
  using enum ast::SetOperation::Kind;
  ast::SetOperation operation{.kind = node.op == SETOP_UNION       ? kUnion
                                      : node.op == SETOP_INTERSECT ? kIntersect
                                                                   : kExcept,
                              .is_all = node.all};
  for (auto operand = operands.rbegin(); operand != operands.rend(); ++operand) {
    operation.operands.push_back(convert_nested_select(&cast_node<Node>(*operand)));
  }
  return operation;
}

ast::WindowDefinition Converter::convert_window(const WindowDef& node) {
  const DepthGuard guard(*this, kSubqueryLevelCount);
  ast::WindowDefinition window{.name = copy_optional_string(node.name),
                               .base_name = copy_optional_string(node.refname)};
  append_expressions(node.partitionClause, window.partition_by);
  for (const ListCell& cell : get_cells(node.orderClause)) {
    window.order_by.push_back(convert_sort_item(cast_node<SortBy>(cell.ptr_value)));
  }
  const int options = node.frameOptions;
  if ((options & FRAMEOPTION_NONDEFAULT) == 0) return window;
  using Mode = ast::WindowFrame::Mode;
  using Exclusion = ast::WindowFrame::Exclusion;
  window.frame = {
      (options & FRAMEOPTION_ROWS) != 0     ? Mode::kRows
      : (options & FRAMEOPTION_GROUPS) != 0 ? Mode::kGroups
                                            : Mode::kRange,
      {convert_bound_kind(options, FRAMEOPTION_START_OFFSET_PRECEDING,
                          FRAMEOPTION_START_CURRENT_ROW, FRAMEOPTION_START_OFFSET_FOLLOWING),
       convert_optional_expression(node.startOffset)},
      {convert_bound_kind(options, FRAMEOPTION_END_OFFSET_PRECEDING, FRAMEOPTION_END_CURRENT_ROW,
                          FRAMEOPTION_END_OFFSET_FOLLOWING),
       convert_optional_expression(node.endOffset)},
      (options & FRAMEOPTION_EXCLUDE_CURRENT_ROW) != 0 ? Exclusion::kCurrentRow
      : (options & FRAMEOPTION_EXCLUDE_GROUP) != 0     ? Exclusion::kGroup
      : (options & FRAMEOPTION_EXCLUDE_TIES) != 0      ? Exclusion::kTies
                                                       : Exclusion::kNone};
  return window;
}

std::vector<ast::FromItem> Converter::convert_from_list(const List* items) {
  std::vector<ast::FromItem> result;
  for (const ListCell& cell : get_cells(items)) {
    result.push_back(convert_from_item(&cast_node<Node>(cell.ptr_value)));
  }
  return result;
}

ast::Join Converter::convert_join(const JoinExpr& node) {
  const DepthGuard guard(*this, kJoinLevelCount);
  if (node.join_using_alias != nullptr) throw_unsupported("an alias for a USING list");
  using enum ast::Join::Kind;
  return {node.jointype == JOIN_LEFT    ? kLeft
          : node.jointype == JOIN_RIGHT ? kRight
          : node.jointype == JOIN_FULL  ? kFull
                                        : kInner,
          convert_from_item(node.larg),
          convert_from_item(node.rarg),
          node.isNatural,
          convert_names(node.usingClause),
          convert_optional_expression(node.quals)};
}

ast::FromItem Converter::convert_from_item(const Node* node) {
  ast::FromItem item;
  const Alias* alias = nullptr;
  if (const auto* table = get_if_tagged<RangeVar>(node, T_RangeVar)) {
    const bool is_common_table =
        table->schemaname == nullptr && std::ranges::count(common_table_names_, table->relname) > 0;
    item.source = is_common_table ? convert_table_name(*table) : reference_table(*table);
    alias = table->alias;
  } else if (const auto* subquery = get_if_tagged<RangeSubselect>(node, T_RangeSubselect)) {
    item.source = convert_nested_select(subquery->subquery);
    alias = subquery->alias;
    item.is_lateral = subquery->lateral;
  } else if (const auto* join = get_if_tagged<JoinExpr>(node, T_JoinExpr)) {
    item.source = std::make_shared<const ast::Join>(convert_join(*join));
    alias = join->alias;
  } else if (const auto* function = get_if_tagged<RangeFunction>(node, T_RangeFunction)) {
    item.has_ordinality = function->ordinality;
    // Each element of `functions` has a call and its column definition list.
    const auto parts = get_cells(linitial(function->functions));
    if (get_cells(function->functions).size() > 1 || parts[1].ptr_value != nullptr)
      throw_unsupported("ROWS FROM with several functions or a column definition list");
    item.is_rows_from = function->is_rowsfrom;
    for (const ListCell& cell : get_cells(function->coldeflist)) {
      const auto& column = cast_node<ColumnDef>(cell.ptr_value);
      if (column.collClause != nullptr) throw_unsupported("COLLATE in a column definition list");
      item.column_aliases.emplace_back(column.colname);
      item.column_types.push_back(convert_type_name(*column.typeName));
    }
    item.source = convert_expression(parts[0].ptr_value);
    alias = function->alias;
  } else {
    throw_unsupported(IsA(node, RangeTableSample) ? "TABLESAMPLE" : "XMLTABLE");
  }
  if (alias != nullptr) {
    item.alias = alias->aliasname;
    if (item.column_types.empty()) item.column_aliases = convert_names(alias->colnames);
  }
  return item;
}

// ONLY has no effect, because no table has descendants.
ast::TableName Converter::reference_table(const RangeVar& table) {
  ast::TableName name = convert_table_name(table);
  referenced_tables_.emplace_back(name).row_name =
      table.alias != nullptr ? table.alias->aliasname : name.name;
  return name;
}

void Converter::convert_insert_columns(const List* columns, OverridingKind overriding,
                                       ast::InsertStatement& insert) {
  insert.overrides_system_value = overriding == OVERRIDING_SYSTEM_VALUE;
  insert.overrides_user_value = overriding == OVERRIDING_USER_VALUE;
  insert.columns.reserve(list_length(columns));
  for (const ListCell& cell : get_cells(columns)) {
    const auto& target = cast_node<ResTarget>(cell.ptr_value);
    insert.columns.push_back(convert_target_column(target));
    if (target.indirection == nullptr) continue;
    insert.columns.back().part = std::make_shared<ast::Expression>(
        convert_partial_assignment(target, {.kind = ast::ExpressionKind::kDefault}));
  }
}

ast::InsertStatement Converter::convert_insert(const InsertStmt& node) {
  ast::InsertStatement insert{.table = reference_table(*node.relation),
                              .alias = get_alias_name(*node.relation)};
  const WithScope with_scope(*this, node.withClause, insert.with);
  convert_insert_columns(node.cols, node.override, insert);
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
      if (element.collation != nullptr || element.opclass != nullptr) {
        throw_unsupported("a collation or operator class in an ON CONFLICT target",
                          target->location);
      }
      clause.index_keys.push_back(element.name == nullptr
                                      ? convert_expression(element.expr)
                                      : ast::Expression{.kind = ast::ExpressionKind::kColumn,
                                                        .position = target->location + 1,
                                                        .text = element.name});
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
    const auto* link = get_if_tagged<SubLink>(multiple->source, T_SubLink);
    const auto* row = get_if_tagged<RowExpr>(multiple->source, T_RowExpr);
    const bool is_subquery = link != nullptr && link->subLinkType == EXPR_SUBLINK;
    // Only the binder knows the columns of these sources.
    if (is_subquery ||
        (row != nullptr && std::ranges::any_of(get_cells(row->args), is_star_expansion))) {
      ast::Expression source = is_subquery
                                   ? convert_expression(link)
                                   : convert_unary(ast::ExpressionKind::kField, row, row->location);
      for (const int number : {multiple->colno - 1, multiple->ncolumns})
        source.arguments.push_back({.kind = ast::ExpressionKind::kInteger, .integer = number});
      return {convert_target_column(target), convert_partial_assignment(target, std::move(source))};
    }
    if (row == nullptr) {
      throw_unsupported("a multiple-column assignment from anything but a row or a subquery",
                        target.location);
    }
    if (list_length(row->args) != multiple->ncolumns) {
      throw_at(
          SqlError(SqlState::kSyntaxError, "number of columns does not match number of values"),
          row->location);
    }
    value = list_nth(row->args, multiple->colno - 1);
  }
  return {convert_target_column(target),
          convert_partial_assignment(target, convert_expression(value))};
}

ast::Expression Converter::convert_partial_assignment(const ResTarget& target,
                                                      ast::Expression value) {
  using Kind = ast::ExpressionKind;
  ast::Expression part = convert_indirection({.position = target.location + 1}, target.indirection);
  while (part.kind != Kind::kNull) {
    ast::Expression container = std::exchange(part.arguments[0], {});
    if (part.text.empty()) throw_unsupported(R"(assignment to "*")", target.location);
    if (part.kind == Kind::kField) part.arguments.clear();
    part.kind = part.kind == Kind::kField ? Kind::kFieldAssignment : Kind::kSubscriptAssignment;
    part.arguments.push_back(std::move(value));
    value = std::exchange(part, std::move(container));
  }
  return value;
}

ast::UpdateStatement Converter::convert_update(const UpdateStmt& node) {
  ast::UpdateStatement update{.table = reference_table(*node.relation),
                              .alias = get_alias_name(*node.relation)};
  const WithScope with_scope(*this, node.withClause, update.with);
  update.from = convert_from_list(node.fromClause);
  update.assignments.reserve(list_length(node.targetList));
  for (const ListCell& cell : get_cells(node.targetList)) {
    update.assignments.push_back(convert_assignment(cast_node<ResTarget>(cell.ptr_value)));
  }
  update.where = convert_optional_expression(node.whereClause);
  update.returning = convert_select_items(node.returningList);
  return update;
}

ast::DeleteStatement Converter::convert_delete(const DeleteStmt& node) {
  ast::DeleteStatement deletion{.table = reference_table(*node.relation),
                                .alias = get_alias_name(*node.relation)};
  const WithScope with_scope(*this, node.withClause, deletion.with);
  deletion.from = convert_from_list(node.usingClause);
  deletion.where = convert_optional_expression(node.whereClause);
  deletion.returning = convert_select_items(node.returningList);
  return deletion;
}

}  // namespace tessera::raw_tree
