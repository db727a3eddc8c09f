#include "coordinator/routines/procedural/compiled_routine.h"

#include "catalog/routines.h"
#include "coordinator/state/session_computation.h"
#include "sql/functions/polymorphism.h"

namespace tessera::procedural {
namespace {

TypeClass classify_parameter_type(TypeId type) {
  if (type == TypeId::kRecord || is_record_type(type)) return TypeClass::kRow;
  if (type == TypeId::kRefcursor) return TypeClass::kCursor;
  return is_polymorphic_type(type) ? TypeClass::kUnknown : TypeClass::kScalar;
}

}  // namespace

Task<std::shared_ptr<CompiledRoutine>> compile_routine(SessionContext& session,
                                                       std::string_view body,
                                                       const Signature& signature) {
  auto routine = std::make_shared<CompiledRoutine>();
  routine->display_name = signature.name;
  try {
    routine->memory = co_await run_session_computation(
        session, [&] { routine->syntax = parse_routine(body, signature); });
  } catch (SqlError& error) {
    // It is relative to the body. The context has the line number.
    error.position = 0;
    throw;
  }
  routine->builtin_types.assign(routine->syntax.variables.size(), TypeId::kNone);
  co_return routine;
}

Task<std::shared_ptr<CompiledRoutine>> compile_stored_routine(SessionContext& session,
                                                              const RelationDescriptor& entry) {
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
    signature.parameters.push_back({parameter.name,
                                    definition.is_output(signature.parameters.size()),
                                    classify_parameter_type(parameter.type.id)});
  }
  auto routine = co_await compile_routine(session, definition.body, signature);
  routine->display_name = format_routine_signature(entry);
  co_return routine;
}

Task<std::shared_ptr<CompiledRoutine>> load_routine(SessionContext& session,
                                                    const RelationDescriptor& entry) {
  RoutineCache& cache = session.loop.routine_cache;
  const std::pair key(entry.oid, entry.version);
  if (const auto cached = cache.routines.find(key); cached != cache.routines.end())
    co_return cached->second;
  auto routine = co_await compile_stored_routine(session, entry);
  const size_t byte_count = entry.get_routine().body.size() + PlanCache::kEntryWeight;
  if (byte_count > PlanCache::kDefaultCapacity) co_return routine;
  // Emptying a full cache also frees the bodies that have been replaced or dropped.
  if (cache.body_byte_count + byte_count > PlanCache::kDefaultCapacity) cache = {};
  if (cache.routines.emplace(key, routine).second) cache.body_byte_count += byte_count;
  co_return routine;
}

}  // namespace tessera::procedural
