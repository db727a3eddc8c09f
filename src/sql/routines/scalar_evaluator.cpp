#include "sql/routines/scalar_evaluator.h"

#include "sql/binder/expression_builder.h"
#include "sql/executor/computation_step.h"
#include "sql/functions/casts.h"
#include "types/array.h"
#include "types/defined_types.h"

namespace tessera::procedural {
namespace {

// EXECUTE can return any number of type modifiers.
constexpr size_t kMaxConversionCount = 64;

bool is_builtin_type(DataType type) {
  return !is_defined_type(type.id) && type.domain == TypeId::kNone;
}

// The cast between versions of a composite type matches attributes, whose positions can differ.
bool has_version_cast(TypeId source, TypeId target) {
  return is_composite_type(target) && get_type_oid(source) == get_type_oid(target) &&
         find_cast(source, target, CastContext::kImplicit);
}

}  // namespace

bool ScalarEvaluator::needs_conversion(const TypedValue& source, DataType target) {
  return (source.type != target && DataType(source.type.id) != target) ||
         (target.domain != TypeId::kNone && target.domain != source.type.domain);
}

Task<Value> ScalarEvaluator::convert_value(TypedValue source, DataType target) {
  if (!needs_conversion(source, target)) co_return std::move(source.value);
  if (is_record_type(target.id) && source.value.is_null()) {
    source.type = target.get_base_type();
  } else if (is_record_type(target.id) && is_record_type(source.type.id) &&
             !has_version_cast(source.type.id, target.id)) {
    std::vector<DataType> types;
    for (const RecordField& field : get_record_fields(source.type.id)) types.push_back(field.type);
    Row fields = ArrayView(source.value).list_elements();
    source.value = co_await convert_fields(std::move(fields), types, target.id);
    source.type = target.get_base_type();
  }
  if (!needs_conversion(source, target)) co_return std::move(source.value);
  ExpressionPtr conversion = find_or_bind_conversion(source.type, target);
  if (!conversion) {
    // A cast to text would differ from the output function for Booleans and padded strings.
    if (!source.value.is_null()) source.value = Value::from_string(co_await format_text(source));
    conversion = find_or_bind_conversion(TypeId::kText, target);
  }
  if (target.domain != TypeId::kNone) co_await authorize_domain(target.domain);
  context_.parameters.assign(1, source.value);
  co_return co_await evaluate_expression(*conversion);
}

Task<Value> ScalarEvaluator::convert_fields(Row fields, std::span<const DataType> types,
                                            TypeId target) {
  const std::span<const RecordField> target_fields = get_record_fields(target);
  fields.resize(target_fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    // The domain of a field that the source lacks can forbid its NULL.
    const DataType type = index < types.size() ? types[index] : TypeId::kText;
    fields[index] = co_await convert_value({fields[index], type}, target_fields[index].type);
  }
  co_return make_array(fields);
}

ExpressionPtr ScalarEvaluator::find_or_bind_conversion(DataType source, DataType target) {
  std::vector<Conversion>& conversions =
      builtin_conversions_ != nullptr && is_builtin_type(source) && is_builtin_type(target)
          ? *builtin_conversions_
          : conversions_;
  for (const Conversion& conversion : conversions) {
    if (is_same_type(conversion.source, source) && is_same_type(conversion.target, target))
      return conversion.expression;
  }
  const BindingContext context = create_binding_context();
  ExpressionBuilder builder(context, {&source, 1},
                            /*allows_undeclared_parameters=*/false);
  const ExpressionPtr operand = builder.build_parameter(/*number=*/1, /*position=*/0);
  ExpressionPtr expression = builder.try_coerce(operand, target, CastContext::kAssignment);
  if (!expression && source.id == TypeId::kText) {
    // An explicit cast to `target` itself would truncate a string that is too long.
    expression = builder.coerce(builder.coerce(operand, target.id, CastContext::kExplicit), target,
                                CastContext::kAssignment);
  }
  if (conversions.size() == kMaxConversionCount) conversions.clear();
  conversions.push_back({source, target, expression});
  return expression;
}

Task<std::string> ScalarEvaluator::format_text(const TypedValue& source) {
  std::string text;
  const auto step = [&] { text = format_value(source.value, source.type.id, context_.functions); };
  co_await ComputationStep(context_, step);
  co_return text;
}

}  // namespace tessera::procedural
