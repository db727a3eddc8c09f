#include <algorithm>

#include "sql/parser/parser.h"
// Last, because of PostgreSQL's macros.
#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

using Kind = ast::ExpressionKind;

ast::Expression convert_constant(const A_Const& node) {
  const int position = node.location + 1;
  if (node.isnull) return {.kind = Kind::kNull, .position = position};
  switch (nodeTag(&node.val)) {
    case T_Integer:
      return {.kind = Kind::kInteger, .position = position, .integer = node.val.ival.ival};
    case T_Boolean:
      return {.kind = Kind::kBoolean, .position = position, .integer = node.val.boolval.boolval};
    case T_Float:
      return {.kind = Kind::kNumber, .position = position, .text = node.val.fval.fval};
    case T_String:
      return {.kind = Kind::kString, .position = position, .text = node.val.sval.sval};
    default:
      // The text of a bit string starts with b or x.
      return {
          .kind = Kind::kCast,
          .position = position,
          .arguments = {{.kind = Kind::kString,
                         .position = position,
                         .text = node.val.bsval.bsval}},
          .type = std::make_shared<ast::TypeName>(ast::TypeName{.name = "bit", .position = -1})};
  }
}

ast::Expression convert_parameter(const ParamRef& node, const VariableResolver* resolver) {
  int number = node.number;
  // A name tells the binder that the parameter is a variable of a routine.
  std::string name;
  if (resolver != nullptr) {
    name = fmt::format("${}", number);
    number = (*resolver)({&name, 1}).value_or(VariableMatch{}).parameter_number;
  }
  if (number < 1 || number > kMaxParameterCount) {
    throw_at(SqlError(SqlState::kUndefinedParameter, "there is no parameter ${}", node.number),
             node.location);
  }
  return {.kind = Kind::kParameter, .position = node.location + 1, .integer = number, .text = name};
}

// `column` has the dotted name `fields`.
void attach_variable(ast::Expression& column, std::span<const ListCell> fields,
                     const VariableResolver& resolver) {
  std::vector<std::string> names;
  for (const ListCell& field : fields)
    names.emplace_back(IsA(field.ptr_value, String) ? get_string(field) : "*");
  const std::optional<VariableMatch> match = resolver(names);
  if (!match || match->is_positional_only) return;
  if (column.kind == Kind::kStar) names.back().clear();
  ast::Expression value{.kind = Kind::kParameter,
                        .position = column.position,
                        .integer = match->parameter_number,
                        .text = names.front()};
  for (const std::string& name : std::span(names).subspan(match->name_count)) {
    value = {.kind = Kind::kField, .position = column.position, .text = name, .arguments = {value}};
    if (match->conflict != VariableConflict::kUseColumn) value.integer = ast::kVariableField;
  }
  if (column.kind == Kind::kColumn) {
    column.variable = std::make_shared<ast::VariableReference>(std::move(value), match->conflict);
  } else if (match->conflict == VariableConflict::kUseColumn) {
    throw_unsupported("expanding a record variable under use_column", column.position - 1);
  } else {
    column = std::move(value);
  }
}

ast::Expression convert_column(const ColumnRef& node, const VariableResolver* resolver) {
  const auto fields = get_cells(node.fields);
  if (fields.size() > 3) throw_unsupported("a database-qualified name", node.location);
  ast::Expression column{.kind = Kind::kStar, .position = node.location + 1};
  if (fields.size() == 3)
    column.arguments = {{.kind = Kind::kString, .text = std::string(get_string(fields[0]))}};
  if (fields.size() > 1) column.qualifier = get_string(fields[fields.size() - 2]);
  if (IsA(fields.back().ptr_value, String)) {
    column.kind = Kind::kColumn;
    column.text = get_string(fields.back());
  }
  if (resolver != nullptr) attach_variable(column, fields, *resolver);
  return column;
}

const char* get_value_function_keyword(SQLValueFunctionOp function) {
  switch (function) {
    case SVFOP_CURRENT_DATE:
      return "current_date";
    case SVFOP_CURRENT_TIME:
    case SVFOP_CURRENT_TIME_N:
      return "current_time";
    case SVFOP_CURRENT_TIMESTAMP:
    case SVFOP_CURRENT_TIMESTAMP_N:
      return "current_timestamp";
    case SVFOP_LOCALTIME:
    case SVFOP_LOCALTIME_N:
      return "localtime";
    case SVFOP_LOCALTIMESTAMP:
    case SVFOP_LOCALTIMESTAMP_N:
      return "localtimestamp";
    case SVFOP_CURRENT_ROLE:
      return "current_role";
    case SVFOP_CURRENT_USER:
      return "current_user";
    case SVFOP_USER:
      return "user";
    case SVFOP_SESSION_USER:
      return "session_user";
    case SVFOP_CURRENT_CATALOG:
      return "current_catalog";
    case SVFOP_CURRENT_SCHEMA:
      return "current_schema";
  }
  throw_unsupported("this SQL value function");
}

// f(a, VARIADIC ARRAY[b, c]) is f(a, b, c), with the number of elements in `integer`. The binder
// converts those to their common type. Any other argument stays, and sets `is_negated`.
void expand_variadic_argument(ast::Expression& call) {
  if (const ast::Expression& last = call.arguments.back();
      last.kind != Kind::kArray ||
      std::ranges::count(last.arguments, Kind::kArray, &ast::Expression::kind) > 0) {
    call.is_negated = true;
    return;
  }
  ast::Expression array = std::move(call.arguments.back());
  call.arguments.pop_back();
  call.integer = static_cast<int32_t>(array.arguments.size());
  std::ranges::move(array.arguments, std::back_inserter(call.arguments));
}

[[noreturn]] void reject_expression(const void* node) {
  switch (nodeTag(node)) {
    case T_CurrentOfExpr:
      throw_unsupported("WHERE CURRENT OF");
    case T_XmlExpr:
    case T_XmlSerialize:
      throw_unsupported("XML");
    default:
      throw_unsupported(fmt::format("expression node type {}", static_cast<int>(nodeTag(node))));
  }
}

// Makes '{90}'::interval minute[] read the literal as an interval[] first, as PostgreSQL does. In a
// single cast, the modifier selects the unit, on which definitions and backups of 0.2 depend.
void separate_interval_array_modifier(ast::Expression& cast) {
  if (cast.arguments[0].kind != ast::ExpressionKind::kString || !cast.type->is_array ||
      cast.type->name != "interval" || cast.type->modifiers.empty())
    return;
  const auto plain_type = std::make_shared<ast::TypeName>(*cast.type);
  plain_type->modifiers.clear();
  ast::Expression plain_cast = cast;
  plain_cast.type = plain_type;
  cast.arguments[0] = std::move(plain_cast);
}

}  // namespace

ast::Expression Converter::convert_expression(const void* node) {
  const DepthGuard guard(*this, 1);
  switch (nodeTag(node)) {
    case T_A_Const:
      return convert_constant(cast_node<A_Const>(node));
    case T_ParamRef:
      return convert_parameter(cast_node<ParamRef>(node), resolver_);
    case T_ColumnRef: {
      ast::Expression column = convert_column(cast_node<ColumnRef>(node), resolver_);
      if (column.kind == Kind::kColumn && !column.qualifier.empty() &&
          (!column.variable || column.variable->value.integer != ast::kVariableField))
        reference_field(column);
      return column;
    }
    case T_SetToDefault:
      return {.kind = Kind::kDefault, .position = cast_node<SetToDefault>(node).location + 1};
    case T_A_Expr:
      return convert_operator(cast_node<A_Expr>(node));
    case T_FuncCall:
      return convert_function(cast_node<FuncCall>(node));
    case T_NamedArgExpr: {
      const auto& argument = cast_node<NamedArgExpr>(node);
      auto result = convert_unary(Kind::kNamedArgument, argument.arg, argument.location);
      result.text = argument.name;
      return result;
    }
    case T_SQLValueFunction: {
      const auto& function = cast_node<SQLValueFunction>(node);
      return {.kind = Kind::kValueFunction,
              .position = function.location + 1,
              .integer = function.typmod,
              .text = get_value_function_keyword(function.op)};
    }
    case T_TypeCast: {
      const auto& cast = cast_node<TypeCast>(node);
      // libpg_query extends the grammar with a parameter in place of the string of `type 'string'`.
      if (const auto* parameter = get_if_tagged<ParamRef>(cast.arg, T_ParamRef);
          parameter != nullptr && cast.location < 0) {
        throw_at(
            SqlError(SqlState::kSyntaxError, R"(syntax error at or near "${}")", parameter->number),
            parameter->location);
      }
      auto result = convert_unary(Kind::kCast, cast.arg, cast.location);
      result.type = std::make_shared<ast::TypeName>(convert_type_name(*cast.typeName));
      // The keyword INTERVAL gives a qualified name, and stored text has an unqualified one.
      if (get_cells(cast.typeName->names).size() == 2) separate_interval_array_modifier(result);
      return result;
    }
    case T_BoolExpr: {
      const auto& logic = cast_node<BoolExpr>(node);
      const Kind kind = logic.boolop == AND_EXPR  ? Kind::kAnd
                        : logic.boolop == OR_EXPR ? Kind::kOr
                                                  : Kind::kNot;
      return convert_call(kind, logic.args, logic.location);
    }
    case T_NullTest: {
      const auto& test = cast_node<NullTest>(node);
      auto result = convert_unary(Kind::kIsNull, test.arg, test.location);
      result.is_negated = test.nulltesttype == IS_NOT_NULL;
      return result;
    }
    case T_BooleanTest:
      return convert_boolean_test(cast_node<BooleanTest>(node));
    case T_CaseExpr:
      return convert_case(cast_node<CaseExpr>(node));
    case T_CoalesceExpr: {
      const auto& call = cast_node<CoalesceExpr>(node);
      return convert_call(Kind::kCoalesce, call.args, call.location);
    }
    case T_GroupingFunc: {
      const auto& call = cast_node<GroupingFunc>(node);
      auto result = convert_call(Kind::kFunction, call.args, call.location);
      result.text = "grouping";
      return result;
    }
    case T_MinMaxExpr: {
      const auto& call = cast_node<MinMaxExpr>(node);
      return convert_call(call.op == IS_GREATEST ? Kind::kGreatest : Kind::kLeast, call.args,
                          call.location);
    }
    case T_RowExpr: {
      const auto& row = cast_node<RowExpr>(node);
      auto result = convert_call(Kind::kRow, row.args, row.location);
      result.integer = row.row_format == COERCE_EXPLICIT_CALL;
      return result;
    }
    case T_A_ArrayExpr: {
      const auto& array = cast_node<A_ArrayExpr>(node);
      return convert_call(Kind::kArray, array.elements, array.location);
    }
    case T_A_Indirection: {
      const auto& indirection = cast_node<A_Indirection>(node);
      return convert_indirection(convert_expression(indirection.arg), indirection.indirection);
    }
    case T_CollateClause: {
      const auto& clause = cast_node<CollateClause>(node);
      ast::Expression result{.kind = Kind::kCollate,
                             .position = clause.location + 1,
                             .text = get_builtin_name(clause.collname, clause.location)};
      result.arguments.push_back(convert_expression(clause.arg));
      return result;
    }
    case T_SubLink:
      return convert_subquery(cast_node<SubLink>(node));
    default:
      reject_expression(node);
  }
}

void Converter::append_expressions(const void* list, std::vector<ast::Expression>& expressions) {
  const auto cells = get_cells(list);
  expressions.reserve(expressions.size() + cells.size());
  for (const ListCell& cell : cells) expressions.push_back(convert_expression(cell.ptr_value));
}

std::optional<ast::Expression> Converter::convert_optional_expression(const Node* node) {
  if (node == nullptr) return std::nullopt;
  return convert_expression(node);
}

ast::Expression Converter::convert_call(Kind kind, const List* arguments, int location) {
  ast::Expression result{.kind = kind, .position = location + 1};
  append_expressions(arguments, result.arguments);
  return result;
}

ast::Expression Converter::convert_unary(Kind kind, const void* argument, int location) {
  ast::Expression result{.kind = kind, .position = location + 1};
  result.arguments.push_back(convert_expression(argument));
  return result;
}

ast::Expression Converter::convert_operator(const A_Expr& node) {
  ast::Expression result{.kind = Kind::kOperator, .position = node.location + 1};
  switch (node.kind) {
    case AEXPR_OP:
    case AEXPR_LIKE:
    case AEXPR_ILIKE:
    case AEXPR_SIMILAR:
      result.text = get_builtin_name(node.name, node.location);
      break;
    case AEXPR_DISTINCT:
    case AEXPR_NOT_DISTINCT:
      result.kind = Kind::kIsDistinctFrom;
      result.is_negated = node.kind == AEXPR_NOT_DISTINCT;
      break;
    case AEXPR_NULLIF:
      result.kind = Kind::kNullIf;
      break;
    case AEXPR_IN:
      result.kind = Kind::kInList;
      result.is_negated = get_builtin_name(node.name, node.location) == "<>";
      break;
    case AEXPR_BETWEEN:
    case AEXPR_NOT_BETWEEN:
    case AEXPR_BETWEEN_SYM:
    case AEXPR_NOT_BETWEEN_SYM:
      result.kind = Kind::kBetween;
      result.is_negated = node.kind == AEXPR_NOT_BETWEEN || node.kind == AEXPR_NOT_BETWEEN_SYM;
      result.integer = node.kind == AEXPR_BETWEEN_SYM || node.kind == AEXPR_NOT_BETWEEN_SYM;
      break;
    case AEXPR_OP_ANY:
    case AEXPR_OP_ALL:
      result.kind = Kind::kArrayComparison;
      result.text = get_builtin_name(node.name, node.location);
      result.integer = node.kind == AEXPR_OP_ALL;
  }
  result.arguments.reserve(2);
  if (node.lexpr != nullptr) result.arguments.push_back(convert_expression(node.lexpr));
  if (IsA(node.rexpr, List)) {
    append_expressions(node.rexpr, result.arguments);
  } else {
    result.arguments.push_back(convert_expression(node.rexpr));
  }
  return result;
}

ast::Expression Converter::convert_function(const FuncCall& node) {
  auto result = convert_call(Kind::kFunction, node.args, node.location);
  ast::TableName name = convert_qualified_name(get_cells(node.funcname));
  result.text = name.name;
  if (name.schema != "pg_catalog" && name.schema != "information_schema") {
    result.qualifier = name.schema;
    name.position = result.position;
    name.is_function = true;
    referenced_tables_.push_back(std::move(name));
  }
  result.is_at_time_zone = node.funcformat == COERCE_SQL_SYNTAX && result.text == "timezone";
  if (node.func_variadic) expand_variadic_argument(result);
  if (node.agg_star || node.agg_distinct || node.agg_filter != nullptr || node.over != nullptr ||
      node.agg_order != nullptr) {
    auto clauses = std::make_shared<ast::AggregateClauses>();
    clauses->is_star = node.agg_star;
    clauses->is_within_group = node.agg_within_group;
    for (const ListCell& cell : get_cells(node.agg_order))
      clauses->order_by.push_back(convert_sort_item(cast_node<SortBy>(cell.ptr_value)));
    clauses->is_distinct = node.agg_distinct;
    clauses->filter = convert_optional_expression(node.agg_filter);
    if (node.over != nullptr) {
      clauses->window = std::make_shared<ast::WindowDefinition>(convert_window(*node.over));
    }
    result.call = std::move(clauses);
  }
  return result;
}

// Adjacent subscripts form one node.
void Converter::reference_field(const ast::Expression& selection) {
  referenced_tables_.push_back({.name = selection.text,
                                .is_function = true,
                                .is_field = true,
                                .row_name = selection.qualifier});
}

ast::Expression Converter::convert_indirection(ast::Expression operand, const List* indirection) {
  const DepthGuard guard(*this, list_length(indirection));
  bool is_in_subscript = false;
  for (const ListCell& cell : get_cells(indirection)) {
    const auto* subscript = get_if_tagged<A_Indices>(cell.ptr_value, T_A_Indices);
    if (subscript == nullptr || !is_in_subscript) {
      ast::Expression outer{.kind = subscript != nullptr ? Kind::kSubscript : Kind::kField,
                            .position = operand.position};
      outer.arguments.push_back(std::move(operand));
      operand = std::move(outer);
    }
    is_in_subscript = subscript != nullptr;
    if (IsA(cell.ptr_value, String)) {
      operand.text = get_string(cell);
      reference_field(operand);
    }
    if (subscript == nullptr) continue;
    operand.text += subscript->is_slice ? static_cast<char>(ast::kSliceSubscript +
                                                            (subscript->lidx != nullptr ? 1 : 0) +
                                                            (subscript->uidx != nullptr ? 2 : 0))
                                        : ast::kPlainSubscript;
    for (const Node* bound : {subscript->lidx, subscript->uidx}) {
      if (bound != nullptr) operand.arguments.push_back(convert_expression(bound));
    }
  }
  return operand;
}

ast::Expression Converter::convert_boolean_test(const BooleanTest& node) {
  const BoolTestType test = node.booltesttype;
  const Kind kind = test == IS_TRUE || test == IS_NOT_TRUE     ? Kind::kIsTrue
                    : test == IS_FALSE || test == IS_NOT_FALSE ? Kind::kIsFalse
                                                               : Kind::kIsUnknown;
  auto result = convert_unary(kind, node.arg, node.location);
  result.is_negated = test == IS_NOT_TRUE || test == IS_NOT_FALSE || test == IS_NOT_UNKNOWN;
  return result;
}

ast::Expression Converter::convert_case(const CaseExpr& node) {
  ast::Expression result{.kind = Kind::kSearchedCase, .position = node.location + 1};
  if (node.arg != nullptr) {
    result.kind = Kind::kSimpleCase;
    result.arguments.push_back(convert_expression(node.arg));
  }
  for (const ListCell& cell : get_cells(node.args)) {
    const auto& branch = cast_node<CaseWhen>(cell.ptr_value);
    result.arguments.push_back(convert_expression(branch.expr));
    result.arguments.push_back(convert_expression(branch.result));
  }
  result.arguments.push_back(node.defresult != nullptr ? convert_expression(node.defresult)
                                                       : ast::Expression{.kind = Kind::kNull});
  return result;
}

ast::Expression Converter::convert_subquery(const SubLink& node) {
  ast::Expression result{.position = node.location + 1};
  const std::string operator_name =
      node.operName != nullptr ? get_builtin_name(node.operName, node.location) : "=";
  if (node.subLinkType == EXPR_SUBLINK) {
    result.kind = Kind::kScalarSubquery;
  } else if (node.subLinkType == EXISTS_SUBLINK) {
    result.kind = Kind::kExistsSubquery;
  } else if (node.subLinkType == ARRAY_SUBLINK) {
    result.kind = Kind::kArraySubquery;
  } else if ((node.subLinkType == ANY_SUBLINK && operator_name == "=") ||
             (node.subLinkType == ALL_SUBLINK && operator_name == "<>")) {
    result.kind = Kind::kInSubquery;
    result.is_negated = node.subLinkType == ALL_SUBLINK;
    result.arguments.push_back(convert_expression(node.testexpr));
  } else {
    result.kind = Kind::kQuantifiedSubquery;
    result.text = operator_name;
    result.integer = node.subLinkType == ALL_SUBLINK;
    result.arguments.push_back(convert_expression(node.testexpr));
  }
  result.subquery = convert_nested_select(node.subselect);
  return result;
}

}  // namespace tessera::raw_tree
