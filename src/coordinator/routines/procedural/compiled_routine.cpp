#include "coordinator/routines/procedural/compiled_routine.h"

#include "catalog/routines.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/routine_body.h"

namespace tessera::procedural {
namespace {

// Emptying a full cache also frees the bodies that have been replaced or dropped.
void add_cache_weight(RoutineCache& cache, size_t weight) {
  if (cache.total_weight + weight > PlanCache::kDefaultCapacity) cache = {};
  cache.total_weight += weight;
}

}  // namespace

Task<std::shared_ptr<CompiledRoutine>> compile_routine(SessionContext& session,
                                                       std::string display_name,
                                                       absl::FunctionRef<Routine()> parse_body) {
  auto routine = std::make_shared<CompiledRoutine>();
  routine->display_name = std::move(display_name);
  try {
    routine->memory =
        co_await run_session_computation(session, [&] { routine->syntax = parse_body(); });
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
  const auto parse_body = [&] { return parse_routine_body(entry); };
  co_return co_await compile_routine(session, format_routine_signature(entry), parse_body);
}

Task<std::shared_ptr<CompiledRoutine>> load_routine(SessionContext& session,
                                                    const RelationDescriptor& entry) {
  RoutineCache& cache = session.loop.routine_cache;
  const std::pair key(entry.oid, entry.version);
  if (const auto cached = cache.routines.find(key); cached != cache.routines.end())
    co_return cached->second;
  auto routine = co_await compile_stored_routine(session, entry);
  const size_t weight = PlanCache::kEntryWeight +
                        std::max(entry.get_routine().body.size(),
                                 routine->memory.byte_count / PlanCache::kPlanBytesPerTextByte);
  if (weight > PlanCache::kDefaultCapacity) co_return routine;
  add_cache_weight(cache, weight);
  routine->is_cached = cache.routines.emplace(key, routine).second;
  co_return routine;
}

void share_statement(SessionContext& session, CompiledRoutine& routine, const EmbeddedSql& sql,
                     std::shared_ptr<const SessionStatement> statement) {
  CompiledRoutine::SharedStatement& shared = routine.statements[&sql];
  const size_t weight = std::max(
      shared.weight, get_uncharged_size(*statement->compiled) / PlanCache::kPlanBytesPerTextByte);
  if (routine.is_cached) add_cache_weight(session.loop.routine_cache, weight - shared.weight);
  shared = {std::move(statement), session.loop.descriptor_cache.get_generation(),
            session.catalog.get_scope_id(), weight};
}

}  // namespace tessera::procedural
