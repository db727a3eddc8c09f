#include "coordinator/routines/procedural/compiled_routine.h"

#include "catalog/routines.h"
#include "coordinator/state/session_computation.h"

namespace tessera::procedural {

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

Task<std::shared_ptr<CompiledRoutine>> compile_procedure(SessionContext& session,
                                                         const RelationDescriptor& procedure) {
  const RoutineDefinition& definition = procedure.get_routine();
  Signature signature{.name = procedure.name, .kind = Signature::Kind::kProcedure};
  for (const ColumnDescriptor& parameter : procedure.columns) {
    signature.parameters.push_back(
        {parameter.name, definition.is_output(signature.parameters.size()),
         is_record_type(parameter.type.id) ? TypeClass::kRow : TypeClass::kScalar});
  }
  auto routine = co_await compile_routine(session, definition.body, signature);
  routine->display_name = format_routine_signature(procedure);
  co_return routine;
}

Task<std::shared_ptr<CompiledRoutine>> load_procedure(SessionContext& session,
                                                      const RelationDescriptor& procedure) {
  RoutineCache& cache = session.loop.routine_cache;
  const std::pair key(procedure.oid, procedure.version);
  if (const auto cached = cache.routines.find(key); cached != cache.routines.end())
    co_return cached->second;
  auto routine = co_await compile_procedure(session, procedure);
  const size_t byte_count = procedure.get_routine().body.size() + PlanCache::kEntryWeight;
  if (byte_count > PlanCache::kDefaultCapacity) co_return routine;
  // Emptying a full cache also frees the bodies that have been replaced or dropped.
  if (cache.body_byte_count + byte_count > PlanCache::kDefaultCapacity) cache = {};
  if (cache.routines.emplace(key, routine).second) cache.body_byte_count += byte_count;
  co_return routine;
}

}  // namespace tessera::procedural
