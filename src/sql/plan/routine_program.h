#pragma once

#include "sql/plan/user_function.h"

namespace tessera {

// A call of a pure routine without its inputs: the decoded form of proto::RoutineProgram.
struct RoutineProgram {
  RelationDescriptor routine;
  std::vector<DataType> parameter_types;
  DataType result_type;
  Collation default_collation = Collation::kDefault;
  bool has_fixed_context = false;
};

// The arguments of such a call that precede the routine's inputs.
inline constexpr size_t kRoutineCallPrefixSize = 2;

// Returns a kCall, which workers can evaluate.
ExpressionPtr make_routine_call(const RoutineProgram& program, const ExpressionList& inputs);
bool is_routine_call(const Expression& node);
// `bytes` is the first argument of such a call. Throws XX001.
RoutineProgram decode_routine_program(std::string_view bytes);

}  // namespace tessera
