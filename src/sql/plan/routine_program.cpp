#include "sql/plan/routine_program.h"

#include "catalog/routines.h"
#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/plan/expression_codec.h"

namespace tessera {
namespace {

void encode_declared_type(DataType type, proto::ValueType& message) {
  type.id = type.get_declared_type();
  encode_type(type, message);
}

DataType decode_declared_type(const proto::ValueType& message) {
  const DataType declared = decode_type(message);
  DataType type = resolve_domain(declared.id, declared.typmod);
  type.collation = declared.collation;
  return type;
}

}  // namespace

ExpressionPtr make_routine_call(const RoutineProgram& program, const ExpressionList& inputs) {
  proto::RoutineProgram message;
  message.set_routine(encode_relation_descriptor(copy_executable_part(program.routine)));
  for (const DataType type : program.parameter_types)
    encode_declared_type(type, *message.add_parameter_types());
  encode_declared_type(program.result_type, *message.mutable_result_type());
  message.set_default_collation(static_cast<uint32_t>(program.default_collation));
  message.set_has_fixed_context(program.has_fixed_context);
  ExpressionList arguments{
      make_constant(Value::from_string(message.SerializeAsString()), TypeId::kBytea),
      make_constant(Value::from_string(program.routine.name), TypeId::kText)};
  arguments.insert(arguments.end(), inputs.begin(), inputs.end());
  const bool is_immutable = program.routine.get_routine().volatility == 'i';
  return make_call(get_function_overloads(is_immutable ? kRunRoutine : kRunStableRoutine).front(),
                   std::move(arguments), program.result_type);
}

bool is_routine_call(const Expression& node) {
  return node.kind == ExpressionKind::kCall &&
         (node.function->name == kRunRoutine || node.function->name == kRunStableRoutine);
}

RoutineProgram decode_routine_program(std::string_view bytes) {
  proto::RoutineProgram message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw SqlError(SqlState::kDataCorrupted,
                   "the call of a stored function has an invalid encoding");
  RoutineProgram program{.routine = decode_relation_descriptor(message.routine()),
                         .result_type = decode_declared_type(message.result_type()),
                         .default_collation = static_cast<Collation>(message.default_collation()),
                         .has_fixed_context = message.has_fixed_context()};
  for (const proto::ValueType& type : message.parameter_types())
    program.parameter_types.push_back(decode_declared_type(type));
  return program;
}

}  // namespace tessera
