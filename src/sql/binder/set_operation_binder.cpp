#include "sql/binder/set_operation_binder.h"

#include "sql/binder/select_binder.h"
#include "sql/binder/with_binder.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

std::vector<ResultColumn> describe_operand(const BoundSelect& operand) {
  std::vector<ResultColumn> columns;
  columns.reserve(operand.columns.size());
  for (size_t index = 0; index < operand.columns.size(); ++index) {
    columns.push_back({operand.columns[index].name, operand.outputs[index]->type});
  }
  return columns;
}

// Gives `columns`, which began as those of `first`, the common types of themselves and `operand`.
void unify_columns(std::vector<ResultColumn>& columns, const BoundSelect& operand,
                   std::string_view construct) {
  if (operand.columns.size() != columns.size()) {
    throw SqlError(SqlState::kSyntaxError, "each {} query must have the same number of columns",
                   construct);
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    const DataType types[] = {columns[index].type, operand.outputs[index]->type};
    columns[index].type = select_common_type(types, construct);
  }
}

// Casts are applied after the operand's own DISTINCT and ORDER BY.
void coerce_operand(ExpressionBuilder& builder, const std::vector<ResultColumn>& columns,
                    BoundSelect& operand) {
  ExpressionList outputs;
  bool has_cast = false;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    ExpressionPtr& output = operand.outputs[index];
    if (output->type.id == TypeId::kUnknown) output = builder.coerce(output, columns[index].type);
    outputs.push_back(builder.coerce(make_column(index, output->type), columns[index].type));
    has_cast |= outputs.back()->kind != ExpressionKind::kColumn;
  }
  if (has_cast) operand = project_select(std::move(operand), std::move(outputs));
  operand.columns = columns;
}

// `operands` are those of `select`, before their conversion to the types of `columns`.
bool is_simple_union_all(const ast::SelectStatement& select, const ast::SetOperation& operation,
                         std::span<const BoundSelect> operands,
                         const std::vector<ResultColumn>& columns) {
  const auto get_type = [](const ResultColumn& column) { return column.type.get_declared_type(); };
  return operation.kind == ast::SetOperation::Kind::kUnion && operation.is_all &&
         select.with.tables.empty() && select.order_by.empty() && !select.limit && !select.offset &&
         std::ranges::none_of(
             operation.operands,
             [](const auto& syntax) { return syntax->set_operation.has_value(); }) &&
         std::ranges::all_of(operands, [&](const BoundSelect& operand) {
           return std::ranges::equal(describe_operand(operand), columns, {}, get_type, get_type);
         });
}

void start_recursive_term(StatementState& state, CommonTableName& name,
                          std::vector<ResultColumn> columns) {
  for (ResultColumn& column : columns) {
    if (column.type.id == TypeId::kUnknown) column.type = TypeId::kText;
    column.type.id = remove_field_domains(column.type.id);
  }
  set_common_table_columns(name, std::move(columns));
  name.state = CommonTableName::State::kInRecursiveTerm;
  name.index = state.work_table_count++;
}

// `construct` is empty, or names the enclosing one whose result can shrink when its input grows.
void validate_work_table_use(const BoundSource& source, const CommonTableName& name,
                             std::string_view construct) {
  if (const auto* table = std::get_if<WorkTableNode>(&source)) {
    if (table->work_table_index != name.index || construct.empty()) return;
    throw SqlError(SqlState::kInvalidRecursion,
                   "recursive reference to query \"{}\" must not appear within {}",
                   name.syntax->name, construct);
  }
  if (const auto* select = std::get_if<std::unique_ptr<BoundSelect>>(&source)) {
    validate_work_table_use((*select)->source, name, construct);
  } else if (const auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source)) {
    const auto validate_side = [&](const BoundFromItem& item, JoinKind extending_kind) {
      const bool is_nullable = (*join)->kind == extending_kind || (*join)->kind == JoinKind::kFull;
      validate_work_table_use(item.source, name, is_nullable ? "an outer join" : construct);
    };
    validate_side((*join)->left, JoinKind::kRight);
    validate_side((*join)->right, JoinKind::kLeft);
  } else if (const auto* operation = std::get_if<std::unique_ptr<BoundSetOperation>>(&source)) {
    const auto [kind, is_all] = (*operation)->operation;
    for (const BoundSelect& operand : (*operation)->operands) {
      const bool is_subtracted =
          kind == SetOperationKind::kExcept && &operand == &(*operation)->operands.back();
      const bool is_invalid = is_subtracted || (is_all && kind != SetOperationKind::kUnion);
      validate_work_table_use(operand.source, name, is_invalid ? "INTERSECT or EXCEPT" : construct);
    }
  }
}

void validate_recursion(const CommonTableName& name, const ast::SelectStatement& select,
                        const BoundSelect& recursive_term,
                        const std::vector<ResultColumn>& columns) {
  if (!select.order_by.empty() || select.limit || select.offset) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "ORDER BY, LIMIT or OFFSET in a recursive query is not implemented");
  }
  validate_work_table_use(recursive_term.source, name, {});
  if (recursive_term.grouping && !recursive_term.grouping->aggregates.empty()) {
    throw SqlError(SqlState::kInvalidRecursion,
                   "aggregate functions are not allowed in a recursive query's recursive term");
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    const DataType type = columns[index].type;
    if (DataType(remove_field_domains(type.id), type.typmod) == name.columns[index].type) continue;
    throw SqlError(SqlState::kDatatypeMismatch,
                   "recursive query \"{}\" column {} has type {} in non-recursive term but type {} "
                   "overall",
                   name.syntax->name, index + 1, format_type_name(name.columns[index].type),
                   format_type_name(columns[index].type))
        .with_hint("Cast the output of the non-recursive term to the correct type.");
  }
}

}  // namespace

BoundSetOperation bind_set_operation(StatementState& state, const ast::SelectStatement& select,
                                     const ast::SetOperation& operation, const Scope* outer_scope) {
  constexpr std::string_view kNames[] = {"UNION", "INTERSECT", "EXCEPT"};
  const auto recursion = state.recursive_unions.extract(&select);
  CommonTableName* name = recursion.empty() || operation.kind != ast::SetOperation::Kind::kUnion
                              ? nullptr
                              : recursion.mapped();
  BoundSetOperation bound{
      .operation = {static_cast<SetOperationKind>(operation.kind), operation.is_all}};
  std::vector<ResultColumn> columns;
  for (const auto& syntax : operation.operands) {
    if (syntax->locking) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT");
    }
    if (name != nullptr && syntax == operation.operands.back()) {
      start_recursive_term(state, *name, columns);
    }
    const BoundSelect& operand =
        bound.operands.emplace_back(bind_untyped_select(state, *syntax, outer_scope));
    if (bound.operands.size() == 1) {
      columns = describe_operand(operand);
    } else {
      unify_columns(columns, operand, kNames[static_cast<size_t>(operation.kind)]);
    }
  }
  if (!operation.is_all || operation.kind != ast::SetOperation::Kind::kUnion) {
    for (const ResultColumn& column : columns) require_comparable_type(column.type.id);
  }
  if (name != nullptr && name->has_recursive_reference) {
    validate_recursion(*name, select, bound.operands.back(), columns);
    bound.work_table_index = name->index;
  }
  bound.is_simple_union_all = is_simple_union_all(select, operation, bound.operands, columns);
  for (BoundSelect& operand : bound.operands) coerce_operand(state.builder, columns, operand);
  return bound;
}

}  // namespace tessera
