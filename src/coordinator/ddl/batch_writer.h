#pragma once

#include <deque>
#include <exception>
#include <memory>

#include "coordinator/session_context.h"

namespace tessera {

// Commits write requests to an unpublished table, each in a transaction of its own, under the
// protocol of staging_records.h. Batches execute one at a time, so they cannot deadlock with each
// other. The commit of one overlaps the execution of the next.
//
// The writer's tasks share its ownership, so they can outlive the statement and its session.
class BatchWriter : public std::enable_shared_from_this<BatchWriter> {
 public:
  struct Batch {
    ShardRequest request;
    // Complete once `is_executed` is set.
    std::deque<std::string> results;
    bool is_executed = false;
  };

  // `plan` owns the programs of the requests.
  BatchWriter(LoopContext& loop, RelationDescriptor table,
              std::shared_ptr<const StatementPlan> plan)
      : loop_(loop), table_(std::move(table)), plan_(std::move(plan)) {}

  // stop_writing must follow.
  void start_writing();
  // Discards the queued batches. The rows are then dropped, unless a transaction that has locked
  // the staging record by now commits its deletion.
  void stop_writing();

  void add_batch(std::shared_ptr<Batch> batch);
  // Both throw the first error of any batch, or the cancellation of the statement of `waiter`.
  Task<> wait_for_execution(const Batch& batch, SessionTransaction& waiter);
  Task<> wait_for_commits(SessionTransaction& waiter);

 private:
  struct InternalSession;

  Task<> run_load(std::shared_ptr<BatchWriter> self);
  Task<> write_batches();
  Task<> execute_batch(SessionContext& session, Batch& batch) const;
  Task<> commit_batch(std::shared_ptr<BatchWriter> self, std::unique_ptr<InternalSession> session);
  Task<> record_failure(Task<> work);

  LoopContext& loop_;
  const RelationDescriptor table_;
  const std::shared_ptr<const StatementPlan> plan_;
  // The first one can be executing.
  std::deque<std::shared_ptr<Batch>> batches_;
  bool is_committing_ = false;
  bool is_stopped_ = false;
  std::exception_ptr error_;
  WaitQueue state_changed_;
};

}  // namespace tessera
