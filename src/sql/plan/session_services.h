#pragma once

#include <memory>
#include <optional>
#include <span>

#include "catalog/relation_descriptor.h"
#include "common/sql_error.h"
#include "runtime/event_loop.h"
#include "sql/plan/expression.h"
#include "sql/plan/row_batch.h"
#include "sql/plan/statement_events.h"

namespace tessera {

struct StatementPlan;

// Rows that the coordinator supplies to a plan.
class RowSource {
 public:
  virtual ~RowSource() = default;
  // Appends the next rows, possibly none, to `batch`, which is empty and has the right column
  // count. Every value of an appended row must be assigned. Returns false if no rows follow these.
  virtual Task<bool> read_rows(RowBatch& batch) = 0;
};

// Selects the rows whose column equals one of `values`, which are comparable with it.
struct ColumnLookup {
  uint32_t column_index = 0;
  Row values;
};

// What a statement needs from its session. All operations can throw SqlError.
class SessionServices {
 public:
  virtual ~SessionServices() = default;
  // Runs one kSessionCall. `arguments` have the types of its children, and outlive the task.
  virtual Task<Value> call_function(const SessionFunction& function,
                                    std::span<const Value> arguments) = 0;
  // The same if it needs no suspension, which is much faster. Otherwise returns nullopt.
  virtual std::optional<Value> try_call_function(const SessionFunction& /*function*/,
                                                 std::span<const Value> /*arguments*/) {
    return std::nullopt;
  }
  // Precedes the first evaluation of a `plan` with stable user calls or triggers.
  virtual Task<> prepare_function_snapshot(const StatementPlan& /*plan*/) { co_return; }
  // Copies the session's current settings to `context`.
  virtual void update_format_context(FormatContext& /*context*/) const {}
  // Returns the rows of a VirtualTableNode, with all of the relation's columns. It can omit those
  // that one of `lookups` does not select.
  virtual std::unique_ptr<RowSource> open_virtual_table(const RelationDescriptor& relation,
                                                        std::vector<ColumnLookup> lookups) = 0;
  // Returns the rows of the statement's CopySourceNode. Called at most once per execution.
  virtual std::unique_ptr<RowSource> open_copy_source() = 0;
  // Returns the ordinal (row_errors.h) of the next row that a COPY's source has returned.
  virtual int64_t take_copy_ordinal() { return 0; }
  // Returns that of the row which follows `skipped_count` others, if the source has returned it.
  [[nodiscard]] virtual std::optional<int64_t> find_copy_ordinal(size_t /*skipped_count*/) const {
    return std::nullopt;
  }
  // Follows each write of a `plan` with SpeculationRole::kCompound. `is_locked` is false if no lock
  // protects its result, because it has found no row.
  virtual void record_write(const StatementPlan& /*plan*/, bool /*is_increment*/,
                            bool /*is_locked*/) {}
  // Runs or defers `events`, before the statement returns a row. That can run other statements.
  virtual Task<> run_statement_events(StatementEvents /*events*/) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "foreign keys and deferrable constraints are not supported here");
  }
  // Locks the values of the encoded kLookUp `operations` of the exclusion constraint at `position`
  // of `table`. Returns the ordinals of those that conflict with a row, also one of this statement.
  virtual Task<std::vector<size_t>> find_excluded_rows(
      std::shared_ptr<const RelationDescriptor> /*table*/, uint32_t /*position*/,
      std::string /*operations*/) {
    throw SqlError(SqlState::kFeatureNotSupported, "exclusion constraints are not supported here");
  }
  // Returns null if the session does not fire `trigger`, which belongs to `relation`. Both outlive
  // the result.
  virtual Task<std::shared_ptr<TriggerFunction>> load_trigger(
      const RelationDescriptor& /*relation*/, const TriggerDescriptor& /*trigger*/) {
    throw SqlError(SqlState::kFeatureNotSupported, "triggers are not supported here");
  }
  // Reads the monotonic clock.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
};

}  // namespace tessera
