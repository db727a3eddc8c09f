#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>

#include "sql/executor/shard_dispatcher.h"
#include "sql/plan/plan.h"
#include "sql/plan/row_batch.h"
#include "sql/plan/session_services.h"

namespace tessera {

inline constexpr size_t kNoRowLimit = std::numeric_limits<size_t>::max();
inline constexpr size_t kDefaultStatementMemoryLimit = size_t{2} << 30;
inline constexpr size_t kDefaultWorkMemory = size_t{256} << 20;

class SpillStorage;
struct PlanStatistics;

struct ExecutionOptions {
  // Cleared if the caller can still fail after the last row, so that no request commits by itself.
  bool allows_whole_statement = true;
  // The bytes of rows that operators can hold before 53200: on the coordinator, and separately in
  // each request on each worker event loop.
  size_t memory_limit = kDefaultStatementMemoryLimit;
  // Beyond this many bytes, operators move rows to `spill_storage`, unless that is null. A request
  // on a worker event loop has a quarter of it.
  size_t work_memory = kDefaultWorkMemory;
  SpillStorage* spill_storage = nullptr;
  // The bytes of temporary files before 53400, counted like `memory_limit`. Negative: no limit.
  int64_t temp_file_limit = -1;
  // The caller is a Computation, which charges and interrupts the steps of this execution too.
  bool is_within_computation = false;
  // See point_execution.h.
  bool allows_point_plan = true;
};

// One execution of a StatementPlan on a coordinator. Destroying it early cancels its requests; if
// the plan has `takes_locks`, the transaction must then be aborted, unless it has been read with a
// row limit (see read_rows).
class StatementExecution {
 public:
  virtual ~StatementExecution() = default;

  // Replaces `batch` with the next result rows: at most `max_row_count` (at least 1), possibly
  // none. Returns false if no rows follow these, and the statement is then complete. Throws
  // SqlError, kStalePlan included; the execution cannot continue after that.
  //
  // Pass kNoRowLimit unless the client has set a row limit. If the first call has a limit, a plan
  // that cannot be suspended runs to completion within that call and buffers its result.
  virtual Task<bool> read_rows(RowBatch& batch, size_t max_row_count) = 0;

  // The count in the command tag, once read_rows has returned false: the rows inserted, updated
  // or deleted, or the rows returned by a SELECT.
  [[nodiscard]] virtual uint64_t get_affected_row_count() const = 0;
  // For EXPLAIN ANALYZE. Call it before read_rows.
  virtual void collect_statistics(PlanStatistics& /*statistics*/) {}
  // Promises, before read_rows, that no other statement runs between its calls. A query without
  // locks then needs no buffer for a row limit.
  virtual void exclude_suspension() {}
};

// Whether other statements can run between two calls of read_rows without changing the result.
bool can_suspend_plan(const StatementPlan& plan);
// Whether `plan` can be suspended, and can send further requests afterward. They need the
// statement's original snapshot.
bool has_requests_after_suspension(const StatementPlan& plan);

// `parameters` has one value per StatementPlan::parameter_types. `context` is copied; seed its
// random state for each statement. `dispatcher` and `services` must outlive the result. Nothing is
// evaluated or sent before the first read_rows.
std::unique_ptr<StatementExecution> start_statement(std::shared_ptr<const StatementPlan> plan,
                                                    Row parameters, const FunctionContext& context,
                                                    ShardDispatcher& dispatcher,
                                                    SessionServices& services,
                                                    const ExecutionOptions& options = {});

}  // namespace tessera
