#include "coordinator/ddl/table_loader.h"

#include "coordinator/ddl/batch_writer.h"
#include "coordinator/ddl/staging_records.h"
#include "coordinator/ddl/table_storage.h"

namespace tessera {
namespace {

using BatchPointer = std::shared_ptr<BatchWriter::Batch>;

// Gives the requests that write a new table to a BatchWriter, and all others to the session's
// transaction. An INSERT starts its second chunk before it reads the results of the first. If the
// read comes first, the table has one chunk, and the session's transaction writes it too.
class StagingDispatcher final : public ShardDispatcher {
 public:
  StagingDispatcher(SessionContext& session, const RelationDescriptor& table,
                    std::shared_ptr<const StatementPlan> plan)
      : session_(session),
        transaction_(session.transaction.get_distributed_transaction()),
        table_(table),
        plan_(std::move(plan)) {}
  StagingDispatcher(const StagingDispatcher&) = delete;
  StagingDispatcher& operator=(const StagingDispatcher&) = delete;
  ~StagingDispatcher() override {
    if (writer_) writer_->stop_writing();
  }

  [[nodiscard]] uint32_t get_shard_count() const override { return transaction_.get_shard_count(); }
  Task<> acquire_snapshot(std::span<const RelationId> relations,
                          std::span<const ShardId> shard_ids) override {
    return transaction_.acquire_snapshot(relations, shard_ids);
  }
  Task<> yield_if_needed() override { return transaction_.yield_if_needed(); }

  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    if (request.relation.relation_id != table_.id)
      return transaction_.start_request(std::move(request));
    // The shards report version 0 until create_on_shards.
    request.relation.version = 0;
    request.is_whole_statement = false;
    if (has_single_chunk_) return transaction_.start_request(std::move(request));
    auto batch = std::make_shared<BatchWriter::Batch>(std::move(request));
    add_batch(batch);
    return std::make_unique<BatchStream>(*this, std::move(batch));
  }

  // Makes the staged rows, if there are any, depend on the outcome of the session's transaction.
  Task<> adopt_staged_rows() {
    if (!writer_) co_return;
    co_await writer_->wait_for_commits(session_.transaction);
    co_await share_staging_record(session_, table_.id);
    writer_->stop_writing();
    co_await delete_staging_record(session_, table_.id);
  }

 private:
  class BatchStream final : public ShardStream {
   public:
    BatchStream(StagingDispatcher& dispatcher, BatchPointer batch)
        : dispatcher_(dispatcher), batch_(std::move(batch)) {}

    Task<bool> read_batch(std::string& result) override {
      if (dispatcher_.writer_) return read_staged_result(result);
      if (!std::exchange(dispatcher_.has_single_chunk_, true))
        direct_stream_ = dispatcher_.transaction_.start_request(std::move(batch_->request));
      return direct_stream_->read_batch(result);
    }

   private:
    Task<bool> read_staged_result(std::string& result) {
      co_await dispatcher_.writer_->wait_for_execution(*batch_, dispatcher_.session_.transaction);
      if (batch_->results.empty()) co_return false;
      result = std::move(batch_->results.front());
      batch_->results.pop_front();
      co_return true;
    }

    StagingDispatcher& dispatcher_;
    BatchPointer batch_;
    std::unique_ptr<ShardStream> direct_stream_;
  };

  void add_batch(const BatchPointer& batch) {
    if (!first_batch_) {
      first_batch_ = batch;
      return;
    }
    if (!writer_) {
      writer_ = std::make_shared<BatchWriter>(session_.loop, table_, plan_);
      writer_->add_batch(first_batch_);
      writer_->start_writing();
    }
    writer_->add_batch(batch);
  }

  SessionContext& session_;
  DistributedTransaction& transaction_;
  const RelationDescriptor& table_;
  std::shared_ptr<const StatementPlan> plan_;
  BatchPointer first_batch_;
  // At most one of these two is ever set.
  bool has_single_chunk_ = false;
  std::shared_ptr<BatchWriter> writer_;
};

}  // namespace

Task<uint64_t> count_affected_rows(std::unique_ptr<StatementExecution> execution) {
  co_await read_first_row(*execution);
  co_return execution->get_affected_row_count();
}

// A transaction-wide snapshot would precede the batches' commits. Deferrable keys are verified by
// the session's transaction, which locks each of them.
bool can_stage_rows(const SessionContext& session, const RelationDescriptor& table) {
  return !session.transaction.is_repeatable_read() &&
         std::ranges::none_of(table.indexes, &IndexDescriptor::is_deferrable);
}

Task<uint64_t> load_new_table(SessionContext& session, const RelationDescriptor& table,
                              std::shared_ptr<const StatementPlan> plan, Row parameters) {
  if (!can_stage_rows(session, table)) {
    co_await create_on_shards(session, table);
    co_return co_await count_affected_rows(
        session.transaction.start_plan(plan, std::move(parameters)));
  }
  StagingDispatcher dispatcher(session, table, plan);
  session.transaction.begin_statement();
  const uint64_t row_count = co_await count_affected_rows(
      session.transaction.start_execution(plan, std::move(parameters), dispatcher));
  co_await dispatcher.adopt_staged_rows();
  // Its exclusive lock waits until each shard has applied all batches. So the table's creation
  // timestamp exceeds theirs, and a snapshot that may read the table sees all of its rows.
  co_await create_on_shards(session, table);
  co_return row_count;
}

}  // namespace tessera
