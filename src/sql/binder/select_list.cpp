#include "sql/binder/select_list.h"

#include "sql/binder/errors.h"
#include "sql/binder/view_binder.h"
#include "sql/plan/constant_operands.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

// Returns the name that also survives an enclosing cast or CASE, or an empty string.
std::string_view find_inherited_name(const StatementState& state, const ast::Expression& root) {
  const ast::Expression& expression = get_naming_node(root);
  switch (expression.kind) {
    case Syntax::kColumn:
    case Syntax::kField:
    case Syntax::kFunction:
    case Syntax::kValueFunction:
      return expression.text;
    case Syntax::kScalarSubquery:
      return state.subquery_column_names.at(expression.subquery.get());
    case Syntax::kExistsSubquery:
      return "exists";
    case Syntax::kArray:
    case Syntax::kArraySubquery:
      return "array";
    case Syntax::kStar:
      return expression.qualifier;
    case Syntax::kRow:
      return "row";
    case Syntax::kCoalesce:
      return "coalesce";
    case Syntax::kNullIf:
      return "nullif";
    case Syntax::kGreatest:
      return "greatest";
    case Syntax::kLeast:
      return "least";
    default:
      return {};
  }
}

// COPY TO sets `integer` in the references to its columns.
bool is_generated_copy_column(const Scope& scope, const ast::Expression& reference,
                              const Scope::Column& column) {
  const RelationDescriptor* table =
      reference.integer != 0 ? scope.get_relations()[0].table : nullptr;
  return table != nullptr && table->columns[column.index].is_generated;
}

ResultColumn describe_column(const Scope::Column& column, std::string_view name) {
  return {std::string(name), column.type, column.relation_oid, column.column_number};
}

}  // namespace

const ast::Expression& get_naming_node(const ast::Expression& expression) {
  const ast::Expression* node = &expression;
  while (true) {
    switch (node->kind) {
      case Syntax::kCast:
      case Syntax::kCollate:
      case Syntax::kSearchedCase:
      case Syntax::kSimpleCase:
        node = &node->arguments.back();
        break;
      case Syntax::kSubscript:
        node = &node->arguments.front();
        break;
      default:
        return *node;
    }
  }
}

std::string derive_column_name(const StatementState& state, const ast::Expression& expression) {
  const std::string_view name = find_inherited_name(state, expression);
  if (!name.empty()) return std::string(name);
  if (expression.kind == Syntax::kSubscript || expression.kind == Syntax::kCollate)
    return derive_column_name(state, expression.arguments[0]);
  // The cast that stands for a bit string constant has no type name in the text.
  if (expression.kind == Syntax::kCast && expression.type->position >= 0)
    return expression.type->name;
  const bool is_case =
      expression.kind == Syntax::kSearchedCase || expression.kind == Syntax::kSimpleCase;
  return is_case ? "case" : "?column?";
}

SelectList bind_select_list(StatementState& state, const Scope& scope, const ClauseRules& rules,
                            std::span<const ast::SelectItem> items) {
  ExpressionBinder binder(state, scope, rules);
  SelectList list;
  list.outputs.reserve(items.size());
  list.columns.reserve(items.size());
  UsingJoinRecorder* join_recorder = find_using_join_recorder(state);
  const size_t volatile_call_count = state.volatile_call_count;
  for (const auto& [expression, alias] : items) {
    if (expression.kind == Syntax::kStar) {
      if (join_recorder != nullptr && expression.qualifier.empty() &&
          scope.get_relations().size() > 1)
        join_recorder->is_complete = false;
      const std::vector<Scope::Column> columns =
          run_at_position(expression.position, [&] { return scope.expand_star(expression); });
      if (state.view_recorder != nullptr)
        state.view_recorder->record_star(scope, expression, columns);
      for (const Scope::Column& column : columns) {
        if (is_generated_copy_column(scope, expression, column)) continue;
        list.outputs.push_back(column.make_value());
        list.columns.push_back(describe_column(column, column.name));
      }
    } else if (is_field_expansion(expression)) {
      const ExpressionPtr record = binder.bind_expression(expression.arguments[0]);
      const ExpressionList fields = state.builder.expand_record(record);
      const std::vector<std::string> names = binder.list_operand_fields(expression, *record);
      for (size_t index = 0; index < names.size(); ++index) {
        list.outputs.push_back(fields[index]);
        list.columns.push_back({names[index], get_record_fields(record->type.id)[index].type});
      }
    } else {
      const ExpressionPtr& output = list.outputs.emplace_back(binder.bind_expression(expression));
      const std::string name = alias.empty() ? derive_column_name(state, expression) : alias;
      if (join_recorder != nullptr && alias.empty()) join_recorder->record_output(expression, name);
      const Scope::Column* column =
          expression.kind == Syntax::kColumn ? scope.find_column(expression) : nullptr;
      if (column != nullptr && is_generated_copy_column(scope, expression, *column)) {
        throw SqlError(SqlState::kInvalidColumnReference, R"(column "{}" is a generated column)",
                       name)
            .with_detail("Generated columns cannot be used in COPY.");
      }
      list.columns.push_back(column != nullptr ? describe_column(*column, name)
                                               : ResultColumn{name, output->type});
    }
    validate_output_count(list.outputs.size());
  }
  // PostgreSQL does not merge a subquery with a volatile call into the enclosing query, even if
  // binding has removed that call, as in (ROW(1, f())).f1. That query then cannot fold the outputs.
  if (state.volatile_call_count != volatile_call_count) {
    for (ExpressionPtr& output : list.outputs) {
      if (output->type.id != TypeId::kUnknown && is_planned_constant(*output))
        output = mark_runtime_result(output);
    }
  }
  return list;
}

void resolve_output_types(ExpressionBuilder& builder, ExpressionList& outputs,
                          std::vector<ResultColumn>& columns) {
  for (size_t index = 0; index < columns.size(); ++index) {
    outputs[index] = builder.resolve_unknown(std::move(outputs[index]));
    columns[index].type = outputs[index]->type;
  }
}

void validate_output_count(size_t output_count) {
  if (output_count > kMaxOutputCount) {
    throw SqlError(SqlState::kTooManyColumns, "target lists can have at most {} entries",
                   kMaxOutputCount);
  }
}

}  // namespace tessera
