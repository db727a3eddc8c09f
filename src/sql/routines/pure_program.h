#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "sql/executor/statement_execution.h"
#include "sql/plan/user_function.h"
#include "sql/routines/interpreter.h"

namespace tessera::procedural {

struct PureStatement : CachedStatement {
  std::shared_ptr<const StatementPlan> plan{};
  // Of `parameter_types`.
  RecordTypeReferences record_types{};
};

// A routine of a PureProgram, with its plans.
struct PureRoutine : ParsedRoutine {
  // The plans of one statement or element assignment, for different parameter types.
  struct Variants {
    std::deque<PureStatement> statements;
    size_t last_used_index = 0;
  };

  std::shared_ptr<const RelationDescriptor> entry;
  // By the address of the EmbeddedSql or the Indirection.
  absl::flat_hash_map<const void*, std::unique_ptr<Variants>> variants;
};

// A function with its RoutineLinks, which plans and runs its SQL without a catalog, a session or a
// shard. None of its tasks suspends. Not thread-safe.
class PureProgram final : SessionServices, ShardDispatcher {
 public:
  // The evaluator of one call, for as long as this object exists.
  class Frame {
   public:
    // Throws 54001 if the calls are nested too deeply.
    Frame(PureProgram& program, const PureRoutine& routine);
    Frame(const Frame&) = delete;
    Frame& operator=(const Frame&) = delete;
    ~Frame();

    [[nodiscard]] ScalarEvaluator& get_evaluator() const { return evaluator_; }

   private:
    PureProgram& program_;
    ScalarEvaluator& evaluator_;
  };

  PureProgram(const RelationDescriptor& linked, Collation default_collation);
  ~PureProgram() override;

  // Sets what the later calls read besides their arguments, and advances the random state of
  // `context`.
  void set_context(FunctionContext& context);
  // Parses the body at the first use. Throws 0A000 unless the links have the routine.
  PureRoutine& load_routine(uint32_t oid);
  Task<Value> run_routine(uint32_t oid, std::span<const DataType> parameter_types,
                          DataType result_type, std::span<const Value> inputs);
  [[nodiscard]] BindingContext create_binding_context(const PureRoutine& routine) const;
  // Throws 0A000 for another statement than a query, and for a name that the links lack.
  std::shared_ptr<const StatementPlan> plan_query(const PureRoutine& routine,
                                                  const ast::Statement& statement,
                                                  std::span<const DataType> parameter_types);
  std::unique_ptr<StatementExecution> start_query(std::shared_ptr<const StatementPlan> plan,
                                                  Row parameters);
  // Has no pool, because the caller's Computation charges all allocations.
  [[nodiscard]] const std::shared_ptr<MemoryAccount>& get_memory_account() const {
    return memory_account_;
  }

  // The SQLSTATE of the last RAISE EXCEPTION since set_context.
  std::optional<SqlState> raised_sqlstate;

 private:
  class Evaluator;

  Evaluator& push_evaluator(const PureRoutine& routine);
  Task<Value> call_builtin_function(const SessionFunction& function,
                                    std::span<const Value> arguments);

  Task<Value> call_function(const SessionFunction& function,
                            std::span<const Value> arguments) override;
  std::unique_ptr<RowSource> open_virtual_table(const RelationDescriptor& relation,
                                                std::vector<ColumnLookup> lookups) override;
  std::unique_ptr<RowSource> open_copy_source() override;
  [[nodiscard]] TimePoint get_time() const override { return {}; }
  [[nodiscard]] uint32_t get_shard_count() const override { return 1; }
  Task<> acquire_snapshot(SnapshotKind /*kind*/) override { co_return; }
  std::unique_ptr<ShardStream> start_request(ShardRequest request) override;
  Task<> yield_if_needed() override;

  const Collation default_collation_;
  // The routines, followed by the types that they can name.
  std::vector<std::shared_ptr<const RelationDescriptor>> entries_;
  // By OID.
  std::map<uint32_t, PureRoutine> routines_;
  FunctionContext context_;
  // A plan has a literal that was interpreted with `context_`.
  bool has_context_dependent_plan_ = false;
  // By the depth of the call. They keep their conversions and their regular expressions.
  std::vector<std::unique_ptr<Evaluator>> evaluators_;
  size_t depth_ = 0;
  const std::shared_ptr<MemoryAccount> memory_account_ = std::make_shared<MemoryAccount>(nullptr);
};

// Returns the result of a task of a PureProgram.
template <typename Result>
Result run_synchronously(Task<Result> task) {
  const std::coroutine_handle<> handle = task.await_suspend(std::noop_coroutine());
  handle.resume();
  if (!handle.done()) throw SqlError(SqlState::kInternalError, "a pure routine has suspended");
  return task.await_resume();
}

inline constexpr std::string_view kTableRead = "reading a table";
// Returns 0A000 for `construct`, which needs a session or the catalog.
SqlError make_impurity_error(std::string_view construct);

}  // namespace tessera::procedural
