#include "sql/binder/routine_body.h"

#include "catalog/routines.h"
#include "sql/functions/polymorphism.h"
#include "sql/plan/stored_text.h"
#include "sql/procedural/parser.h"

namespace tessera {
namespace {

procedural::TypeClass classify_parameter_type(TypeId type) {
  using procedural::TypeClass;
  if (type == TypeId::kRecord || is_record_type(type)) return TypeClass::kRow;
  if (type == TypeId::kRefcursor) return TypeClass::kCursor;
  return is_polymorphic_type(type) ? TypeClass::kUnknown : TypeClass::kScalar;
}

}  // namespace

procedural::Routine parse_routine_body(const RelationDescriptor& entry) {
  using procedural::Signature;
  const RoutineDefinition& definition = entry.get_routine();
  const TypeId result_type = get_result_type(entry).id;
  Signature signature{
      .name = entry.name,
      .kind = !definition.is_function()         ? Signature::Kind::kProcedure
              : result_type == TypeId::kTrigger ? Signature::Kind::kTrigger
                                                : Signature::Kind::kFunction,
      .result = definition.returns_set         ? Signature::Result::kSet
                : result_type == TypeId::kVoid ? Signature::Result::kVoid
                                               : Signature::Result::kValue,
      .has_polymorphic_result = is_polymorphic_type(result_type) && result_type != TypeId::kRecord};
  for (const ColumnDescriptor& parameter : get_parameters(entry)) {
    const size_t index = signature.parameters.size();
    signature.parameters.push_back({parameter.name, definition.is_output(index),
                                    classify_parameter_type(parameter.type.id),
                                    definition.is_input(index)});
  }
  if (result_type == TypeId::kVoid && definition.language == RoutineDefinition::Language::kSql)
    signature.result = Signature::Result::kVoid;
  if (definition.has_bound_body) {
    return parse_sql_routine(expand_stored_text(entry, definition.body), signature,
                             std::make_shared<RelationDescriptor>(entry));
  }
  return definition.language == RoutineDefinition::Language::kSql
             ? parse_sql_routine(definition.body, signature)
             : parse_routine(definition.body, signature);
}

}  // namespace tessera
