#include "coordinator/copy/staged_copy.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/copy/replayable_rows.h"
#include "coordinator/ddl/table_loader.h"
#include "coordinator/ddl/table_storage.h"
#include "coordinator/sequences/sequence_value_log.h"

namespace tessera {
namespace {

// An input is large if it exceeds this: 65,536 rows, or about 16 MiB of memory.
constexpr size_t kMaxPrefetchedBatchCount = 64;

class CopyInsertion {
 public:
  CopyInsertion(SessionContext& session, const ast::CopyStatement& statement,
                const PlannedCopy& copy, RowSource& input)
      : session_(session),
        statement_(statement),
        plan_(copy.plan),
        table_(copy.relation),
        rows_(input, copy.column_indexes.size()) {}

  Task<uint64_t> insert_rows() {
    if (!can_replace_table() || !co_await is_input_large() || !co_await is_table_empty())
      co_return co_await insert_directly();
    if (session_.catalog.has_created_relation(table_->id)) co_return co_await replace_table();
    if (session_.transaction.is_repeatable_read()) co_return co_await insert_directly();

    const SettingValues& settings = session_.settings.get_values();
    rows_.start_recording(
        session_.loop.spill_storage->create_file(create_spill_quota(settings.temp_file_limit)),
        settings.work_memory);
    SequenceValueLog sequence_log;
    session_.sequence_values.log = &sequence_log;
    const absl::Cleanup detach_log = [this] { session_.sequence_values.log = nullptr; };
    DistributedTransaction& transaction = session_.transaction.get_distributed_transaction();
    const uint32_t savepoint_id = transaction.get_savepoint_id();
    std::exception_ptr memory_error;
    try {
      co_return co_await insert_directly();
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kOutOfMemory || !rows_.can_replay()) throw;
      memory_error = std::current_exception();
    }
    transaction.start_rollback(savepoint_id);
    co_await transaction.finish_rollback();
    if (!co_await lock_unchanged_table() || !co_await is_table_empty())
      std::rethrow_exception(memory_error);
    rows_.start_replay();
    sequence_log.start_replay();
    co_return co_await replace_table();
  }

 private:
  // Cursors and deferred checks can refer to the old relation.
  [[nodiscard]] bool can_replace_table() const {
    return table_->id >= kFirstUserRelationId && can_load_indexes(table_->indexes) &&
           table_->foreign_keys.empty() && session_.cursors.is_empty() &&
           !session_.foreign_keys.get_deferred_checks().has_checks();
  }

  Task<bool> is_input_large() {
    for (size_t batch_count = 0; batch_count < kMaxPrefetchedBatchCount; ++batch_count) {
      if (!co_await rows_.prefetch_batch()) co_return false;
      co_await session_.transaction.yield_thread();
    }
    co_return true;
  }

  Task<bool> is_table_empty() {
    std::string query =
        fmt::format("SELECT FROM {} LIMIT 1", format_qualified_name(table_->get_qualified_name()));
    std::vector<DescriptorPtr> tables{table_};
    const auto plan = co_await plan_definition_query(session_, std::move(query), std::move(tables));
    co_return !co_await session_.transaction.run_plan(plan);
  }

  // Returns false if DDL has changed the table since the COPY was planned.
  Task<bool> lock_unchanged_table() {
    const DescriptorPtr locked = co_await session_.catalog.lock_entry(get_catalog_key(*table_));
    if (!locked || locked->id != table_->id || locked->version != table_->version) co_return false;
    table_ = locked;
    co_await lock_on_shards(session_, *table_);
    co_return true;
  }

  Task<uint64_t> insert_directly() {
    session_.copy_source = rows_.open_reader();
    return count_affected_rows(session_.transaction.start_plan(plan_, {}));
  }

  Task<uint64_t> replace_table() {
    RelationDescriptor loaded = *table_;
    assign_relation_id(session_, loaded);
    const std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(loaded)};
    const auto plan = plan_copy_from(statement_, session_.create_binding_context(tables)).plan;
    session_.copy_source = rows_.open_reader();
    const uint64_t row_count = co_await load_new_table(session_, loaded, plan);
    co_await drop_from_shards(session_, *table_);
    co_await session_.catalog.replace_entry(*table_, std::move(loaded));
    co_return row_count;
  }

  SessionContext& session_;
  const ast::CopyStatement& statement_;
  const std::shared_ptr<const StatementPlan> plan_;
  DescriptorPtr table_;
  ReplayableRows rows_;
};

}  // namespace

Task<uint64_t> insert_copy_rows(SessionContext& session, const ast::CopyStatement& statement,
                                const PlannedCopy& copy, RowSource& input) {
  CopyInsertion insertion(session, statement, copy, input);
  const absl::Cleanup destroy_source = [&session] { session.copy_source.reset(); };
  co_return co_await insertion.insert_rows();
}

}  // namespace tessera
