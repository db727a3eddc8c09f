#pragma once

#include "coordinator/execution/statement_compiler.h"
#include "coordinator/routines/procedural/scalar_evaluator.h"
#include "coordinator/routines/procedural/simple_expression.h"
#include "coordinator/routines/procedural/trigger_analysis.h"
#include "sql/procedural/parser.h"

namespace tessera::procedural {

// A static statement or an expression of a routine.
struct CachedStatement {
  std::shared_ptr<const ParsedText> source;
  // The variable or field of each parameter.
  std::vector<Target> parameters;
  // Null until it has been compiled.
  std::shared_ptr<const CompiledStatement> compiled;
  // Those of `compiled`.
  std::vector<DataType> parameter_types;
  // Set if `compiled` only evaluates this expression.
  std::shared_ptr<const SimpleExpression> simple_expression;
};

// A parsed body. The calls of a routine on one event loop share it.
struct CompiledRoutine {
  // A statement that any call can use, under the rules of PlanCache.
  struct SharedStatement {
    std::shared_ptr<const CachedStatement> statement;
    // DescriptorCache::get_generation and SessionCatalog::get_scope_id at its compilation.
    uint64_t cache_generation = 0;
    uint64_t scope_id = 0;
    // The largest weight that the RoutineCache has counted for it.
    size_t weight = 0;
  };

  // For the context of errors.
  std::string display_name;
  Routine syntax;
  RetainedMemory memory;
  absl::flat_hash_map<const EmbeddedSql*, SharedStatement> statements;
  // Parallel to Routine::variables: the declared types that are known to be built in, or kNone.
  std::vector<DataType> builtin_types;
  std::vector<ScalarEvaluator::Conversion> builtin_conversions;
  // It has been added to the loop's RoutineCache.
  bool is_cached = false;
  // Set once a trigger has loaded it.
  std::optional<TriggerAnalysis> trigger_analysis;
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
                     std::shared_ptr<const CachedStatement> statement);

}  // namespace tessera::procedural
