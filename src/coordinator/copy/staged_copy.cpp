#include "coordinator/copy/staged_copy.h"

#include <deque>

#include "coordinator/ddl/table_loader.h"
#include "coordinator/ddl/table_storage.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

// At most 65,536 rows, or about 16 MiB.
constexpr size_t kMaxPrefetchedBatchCount = 64;

class PrefetchingRowSource final : public RowSource {
 public:
  explicit PrefetchingRowSource(std::unique_ptr<RowSource> input) : input_(std::move(input)) {}

  // Returns false at the end of the input.
  Task<bool> prefetch_batch(size_t column_count) {
    batches_.emplace_back().reset_rows(column_count);
    has_more_input_ = co_await input_->read_rows(batches_.back());
    co_return has_more_input_;
  }

  Task<bool> read_rows(RowBatch& batch) override {
    if (batches_.empty()) co_return co_await input_->read_rows(batch);
    batch = std::move(batches_.front());
    batches_.pop_front();
    co_return has_more_input_ || !batches_.empty();
  }

 private:
  std::unique_ptr<RowSource> input_;
  std::deque<RowBatch> batches_;
  bool has_more_input_ = true;
};

Task<bool> is_table_empty(SessionContext& session, DescriptorPtr table) {
  std::string query =
      fmt::format("SELECT FROM {} LIMIT 1", format_qualified_name(table->get_qualified_name()));
  std::vector<DescriptorPtr> tables{table};
  const auto plan = co_await plan_definition_query(session, std::move(query), std::move(tables));
  co_return !co_await session.transaction.run_plan(plan);
}

}  // namespace

Task<bool> should_stage_copy(SessionContext& session, DescriptorPtr table, size_t column_count) {
  // Cursors and deferred checks can refer to the relation that would be replaced.
  if (!session.catalog.has_created_relation(table->id) || !can_stage_rows(session, *table) ||
      !table->foreign_keys.empty() || !session.cursors.is_empty() ||
      session.foreign_keys.get_deferred_checks().has_checks()) {
    co_return false;
  }
  auto owner = std::make_unique<PrefetchingRowSource>(std::move(session.copy_source));
  PrefetchingRowSource& source = *owner;
  session.copy_source = std::move(owner);
  for (size_t batch_count = 0; batch_count < kMaxPrefetchedBatchCount; ++batch_count) {
    if (!co_await source.prefetch_batch(column_count)) co_return false;
    co_await session.transaction.yield_thread();
  }
  co_return co_await is_table_empty(session, table);
}

Task<uint64_t> run_staged_copy(SessionContext& session, DescriptorPtr table,
                               const ast::CopyStatement& statement) {
  RelationDescriptor loaded = *table;
  assign_relation_id(session, loaded);
  const std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(loaded)};
  const auto plan = plan_copy_from(statement, session.create_binding_context(tables)).plan;
  const uint64_t row_count = co_await load_new_table(session, loaded, plan);
  co_await drop_from_shards(session, *table);
  co_await session.catalog.replace_entry(*table, std::move(loaded));
  co_return row_count;
}

}  // namespace tessera
