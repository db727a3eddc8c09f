#pragma once

#include "coordinator/execution/statement_compiler.h"
#include "coordinator/routines/procedural/trigger_analysis.h"
#include "sql/procedural/parser.h"
#include "sql/routines/interpreter.h"

namespace tessera::procedural {

struct SessionStatement : CachedStatement {
  // Null without `is_compiled`.
  std::shared_ptr<const CompiledStatement> compiled{};
  // The transition tables that the statement has named at its compilation.
  std::vector<DescriptorPtr> transition_tables{};
};

// A parsed body with its plans. The calls of a routine on one event loop share it.
struct CompiledRoutine : ParsedRoutine {
  // A statement that any call can use, under the rules of PlanCache.
  struct SharedStatement {
    std::shared_ptr<const SessionStatement> statement;
    // DescriptorCache::get_generation and SessionCatalog::get_scope_id at its compilation.
    uint64_t cache_generation = 0;
    uint64_t scope_id = 0;
    // The largest weight that the RoutineCache has counted for it.
    size_t weight = 0;
  };

  RetainedMemory memory;
  absl::flat_hash_map<const EmbeddedSql*, SharedStatement> statements;
  // It has been added to the loop's RoutineCache.
  bool is_cached = false;
  // Set once a trigger has loaded it.
  std::optional<TriggerAnalysis> trigger_analysis;
  // For the constructor of TransitionTables.
  std::vector<DescriptorPtr> transition_tables;
};

Task<std::shared_ptr<CompiledRoutine>> compile_routine(SessionContext& session,
                                                       std::string display_name,
                                                       absl::FunctionRef<Routine()> parse_body);
Task<std::shared_ptr<CompiledRoutine>> compile_stored_routine(SessionContext& session,
                                                              const RelationDescriptor& entry);
// The same for a stored entry, through the loop's RoutineCache.
Task<std::shared_ptr<CompiledRoutine>> load_routine(SessionContext& session,
                                                    const RelationDescriptor& entry);
// Lets the later calls of `routine` use `statement`, which has just been compiled for `sql`.
void share_statement(SessionContext& session, CompiledRoutine& routine, const EmbeddedSql& sql,
                     std::shared_ptr<const SessionStatement> statement);

}  // namespace tessera::procedural
