// Assignments to a field or an element of a value.

#include "sql/binder/expression_binder.h"
#include "sql/functions/internal_functions.h"
#include "types/array.h"

namespace tessera {

ExpressionPtr ExpressionBinder::bind_partial_assignment(const ast::Expression& assignment,
                                                        const ExpressionPtr& container,
                                                        const ExpressionPtr& value) {
  if (assignment.kind == ast::ExpressionKind::kSubscriptAssignment)
    return bind_subscript_assignment(assignment, container, value);
  const DataType type = container->type.get_base_type();
  if (!is_record_type(type.id)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(cannot assign to field "{}" because type {} is not a composite type)",
                   assignment.text, format_type_name(type.id));
  }
  const std::span<const RecordField> fields = get_record_fields(type.id);
  const auto field = std::ranges::find(fields, assignment.text, &RecordField::name);
  if (field == fields.end()) {
    throw SqlError(SqlState::kUndefinedColumn,
                   R"(cannot assign to field "{}" because there is no such column in data type {})",
                   assignment.text, format_type_name(type.id));
  }
  const int64_t index = field - fields.begin();
  const ExpressionPtr part =
      bind_assigned_part(assignment, builder_.build_field(container, index), value);
  const ExpressionPtr null_fields = make_constant(make_array(Row(fields.size())), type);
  return builder_.build_internal_call(
      kSetArrayElement, type,
      {make_expression(ExpressionKind::kCoalesce, type, {container, null_fields}), part,
       make_constant(Value::from_integer(index + 1), TypeId::kInt4)});
}

ExpressionPtr ExpressionBinder::bind_assigned_part(const ast::Expression& assignment,
                                                   const ExpressionPtr& old_part,
                                                   ExpressionPtr value) {
  const ast::Expression& source = assignment.arguments.back();
  if (ast::is_partial_assignment(source)) {
    if (old_part->volatility == Volatility::kVolatile) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a volatile function is not supported before or in the target of a nested "
                     "assignment");
    }
    value = bind_partial_assignment(source, old_part, value);
  } else if (value == nullptr && source.kind == ast::ExpressionKind::kDefault) {
    throw SqlError(SqlState::kFeatureNotSupported, "cannot set {} to DEFAULT",
                   assignment.kind == ast::ExpressionKind::kFieldAssignment ? "a subfield"
                                                                            : "an array element");
  } else if (value == nullptr) {
    value = bind_expression(source);
  }
  if (auto result = builder_.try_coerce(value, old_part->type, CastContext::kAssignment))
    return result;
  throw SqlError(SqlState::kDatatypeMismatch,
                 "assignment requires type {} but expression is of type {}",
                 format_type_name(old_part->type.get_declared_type()),
                 format_type_name(value->type.get_declared_type()));
}

}  // namespace tessera
