#include "coordinator/ddl/batch_writer.h"

#include "coordinator/ddl/staging_records.h"
#include "pgwire/null_client.h"

namespace tessera {

struct BatchWriter::InternalSession {
  explicit InternalSession(LoopContext& loop) : context(loop, {}, client) {}

  NullClient client;
  SessionContext context;
};

void BatchWriter::start_writing() { loop_.event_loop.spawn_task(run_load(shared_from_this())); }

void BatchWriter::stop_writing() {
  is_stopped_ = true;
  state_changed_.notify_all();
}

void BatchWriter::add_batch(std::shared_ptr<Batch> batch) {
  batches_.push_back(std::move(batch));
  state_changed_.notify_all();
}

Task<> BatchWriter::wait_for_execution(const Batch& batch, SessionTransaction& waiter) {
  while (!error_ && !batch.is_executed) co_await waiter.wait_on_queue(state_changed_);
  if (error_) std::rethrow_exception(error_);
}

Task<> BatchWriter::wait_for_commits(SessionTransaction& waiter) {
  while (!error_ && (!batches_.empty() || is_committing_))
    co_await waiter.wait_on_queue(state_changed_);
  if (error_) std::rethrow_exception(error_);
}

Task<> BatchWriter::run_load([[maybe_unused]] std::shared_ptr<BatchWriter> self) {
  co_await record_failure(write_batches());
  loop_.event_loop.spawn_task(clean_up_staged_table(loop_, table_.id));
}

Task<> BatchWriter::write_batches() {
  // Its lock keeps the cleanup from removing the table between two batches.
  InternalSession lock_holder(loop_);
  co_await insert_staging_record(lock_holder.context, table_);
  co_await lock_holder.context.transaction.commit_transaction();
  co_await share_staging_record(lock_holder.context, table_.id);
  while (!is_stopped_) {
    if (batches_.empty()) {
      co_await state_changed_.wait_for_notification(loop_.event_loop);
      continue;
    }
    auto session = std::make_unique<InternalSession>(loop_);
    co_await execute_batch(session->context, *batches_.front());
    state_changed_.notify_all();
    while (is_committing_) co_await state_changed_.wait_for_notification(loop_.event_loop);
    batches_.pop_front();
    is_committing_ = true;
    loop_.event_loop.spawn_task(commit_batch(shared_from_this(), std::move(session)));
  }
}

Task<> BatchWriter::execute_batch(SessionContext& session, Batch& batch) const {
  co_await share_staging_record(session, table_.id);
  session.transaction.begin_statement();
  const std::unique_ptr<ShardStream> stream =
      session.transaction.get_distributed_transaction().start_request(std::move(batch.request));
  std::string result;
  while (co_await stream->read_batch(result)) batch.results.push_back(std::exchange(result, {}));
  batch.is_executed = true;
}

Task<> BatchWriter::commit_batch([[maybe_unused]] std::shared_ptr<BatchWriter> self,
                                 std::unique_ptr<InternalSession> session) {
  co_await record_failure(session->context.transaction.commit_transaction());
  is_committing_ = false;
  state_changed_.notify_all();
}

Task<> BatchWriter::record_failure(Task<> work) {
  try {
    co_await work;
  } catch (const SqlError& error) {
    if (error_) co_return;
    // The unknown outcome is not that of the client's transaction.
    error_ =
        error.sqlstate != SqlState::kTransactionResolutionUnknown
            ? std::current_exception()
            : std::make_exception_ptr(
                  SqlError(SqlState::kSerializationFailure,
                           R"(could not write a batch of table "{}": a shard lost its primary)",
                           table_.name)
                      .with_hint("The transaction did not commit and can be retried."));
    stop_writing();
  }
}

}  // namespace tessera
