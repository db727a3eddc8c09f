#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include <memory>
#include "sql/executor/shard_dispatcher.h"
#include "sql/executor/statement_charge.h"
#include "sql/plan/evaluator.h"
#include "sql/plan/plan.h"
#include "sql/plan/reference_changes.h"
#include "sql/plan/session_services.h"

namespace tessera {

class CteStore;
class FirstRowError;
class PendingKeys;
class RowBatch;
class SpillStorage;
class UniqueKeyChanges;
struct PlanStatistics;
struct SpillQuota;

// The state that the operators of one statement (on a coordinator) or one request (on a worker)
// share.
struct ExecutionContext : EvaluationContext {
  uint32_t shard_count = 0;
  // As in ExecutionOptions.
  size_t memory_limit = 0;
  size_t work_memory = 0;
  SpillStorage* spill_storage = nullptr;
  // Null without a temp_file_limit.
  std::shared_ptr<SpillQuota> spill_quota;
  // Each partitioning of spilled rows needs another hash function.
  uint64_t partitioning_count = 0;
  size_t reserved_byte_count = 0;
  // Follows `reserved_byte_count`.
  StatementCharge charge{*this};
  // As in ExecutionOptions.
  bool is_within_computation = false;
  // The ComputationSteps so far.
  uint32_t step_count = 0;
  // This many further ComputationSteps start on a thread pool instead of the event loop.
  uint32_t pooled_step_count = 0;
  Duration last_long_step_duration{};
  // On a worker: since the last batch. On a coordinator: the sum of the batches received.
  uint64_t affected_row_count = 0;

  // Encoded GlobalEntryOperations that have not been sent on.
  std::string global_entry_changes;

  // Workers only.
  ShardAccess* access = nullptr;
  std::span<const std::string_view> inputs;
  // Since the last batch.
  std::string encoded_reference_changes;

  // Coordinators only.
  const StatementPlan* plan = nullptr;
  ShardDispatcher* dispatcher = nullptr;
  SessionServices* services = nullptr;
  CteStore* ctes = nullptr;
  PendingKeys* pending_keys = nullptr;
  UniqueKeyChanges* unique_key_changes = nullptr;
  // Set while a COPY inserts its rows. Its requests then give their rows' errors to this object.
  FirstRowError* first_row_error = nullptr;
  PlanStatistics* statistics = nullptr;
  // The rows of each WorkTableNode, which its recursive union sets.
  std::vector<const RowBatch*> work_tables;
  // Encoded GlobalEntryOperations of the kinds kRetryRow and kRelocateRow.
  std::string upsert_operations;
  // A trigger or a function can read tables, so each row is written before the next one is
  // computed. See RowByRowScope.
  bool writes_row_by_row = false;
  // The client can stop reading before the last row.
  bool has_row_limit = false;
  // With `has_row_limit`, if the plan writes nothing: the fragments that have been sent.
  std::vector<const Fragment*> sent_fragments;
  // Cleared by the first request.
  bool allows_whole_statement = false;
  // That request had ShardRequest::is_whole_statement, so it can have committed.
  bool has_sent_whole_statement = false;
  // The statement has requested locks, called a function or trigger, or returned rows, so it can
  // have waited for a commit that its snapshot lacks.
  bool can_have_waited = false;

  [[nodiscard]] TimePoint get_time() const {
    return access != nullptr ? access->get_time() : services->get_time();
  }
  [[nodiscard]] Task<> yield_if_needed() const {
    return access != nullptr ? access->yield_if_needed() : dispatcher->yield_if_needed();
  }
};

inline size_t get_row_memory_size(std::span<const Value> row) {
  size_t byte_count = 0;
  for (const Value& value : row) byte_count += value.get_memory_size();
  return byte_count;
}

// The part of ExecutionContext::memory_limit that one data structure uses.
class MemoryReservation {
 public:
  explicit MemoryReservation(ExecutionContext& context) : context_(context) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { release_bytes(byte_count_); }

  // Throws 53200 beyond the limit or the node's budget.
  void reserve_bytes(size_t byte_count) {
    byte_count_ += byte_count;
    context_.reserved_byte_count += byte_count;
    if (context_.reserved_byte_count > context_.memory_limit) {
      throw SqlError(SqlState::kOutOfMemory, "out of memory")
          .with_detail(fmt::format("The statement holds more than {} bytes of rows in memory.",
                                   context_.memory_limit))
          .with_hint("Sort, group or return fewer rows, or add a LIMIT.");
    }
    context_.charge.grow_to(context_.reserved_byte_count);
  }
  void release_bytes(size_t byte_count) {
    byte_count_ -= byte_count;
    context_.reserved_byte_count -= byte_count;
    context_.charge.shrink_to(context_.reserved_byte_count);
  }
  void release_all_bytes() { release_bytes(byte_count_); }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }
  // Whether the statement or its node is over budget, and this structure is large enough to matter.
  [[nodiscard]] bool should_spill() const {
    constexpr size_t kMinSpilledByteCount = size_t{1} << 20;
    if (byte_count_ > kMinSpilledByteCount && context_.charge.is_memory_low()) return true;
    return context_.reserved_byte_count > context_.work_memory &&
           byte_count_ > context_.work_memory / 16 && context_.spill_storage != nullptr;
  }

 private:
  ExecutionContext& context_;
  size_t byte_count_ = 0;
};

}  // namespace tessera
