#include "coordinator/commands/ddl/table_loader.h"

#include "coordinator/commands/ddl/table_storage.h"
#include "sql/fragment/plan_finalizer.h"

namespace tessera {
namespace {

// The session's transaction, with one table for which is_loading is true.
class LoadDispatcher final : public ShardDispatcher {
 public:
  LoadDispatcher(ShardDispatcher& transaction, RelationId table_id)
      : transaction_(transaction), table_id_(table_id) {}

  [[nodiscard]] bool is_loading(RelationId table_id) const override {
    return table_id == table_id_;
  }
  [[nodiscard]] uint32_t get_shard_count() const override { return transaction_.get_shard_count(); }
  [[nodiscard]] uint64_t get_lost_id_block() const override {
    return transaction_.get_lost_id_block();
  }
  Task<> acquire_snapshot(SnapshotKind kind) override {
    return transaction_.acquire_snapshot(kind);
  }
  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    return transaction_.start_request(std::move(request));
  }
  Task<> yield_if_needed() override { return transaction_.yield_if_needed(); }

 private:
  ShardDispatcher& transaction_;
  RelationId table_id_;
};

}  // namespace

std::shared_ptr<const StatementPlan> create_internal_plan(PlanNodePtr root) {
  StatementDefinition definition{.command = CommandKind::kInsert, .root = std::move(root)};
  definition.result_columns.resize(count_output_columns(*definition.root));
  return create_statement_plan(std::move(definition));
}

Task<uint64_t> count_affected_rows(std::unique_ptr<StatementExecution> execution) {
  co_await read_first_row(*execution);
  co_return execution->get_affected_row_count();
}

bool can_load_indexes(std::span<const IndexDescriptor> indexes) {
  return std::ranges::none_of(indexes, &IndexDescriptor::is_verified_later);
}

void record_rewrite_origin(const RelationDescriptor& source, RelationDescriptor& copy) {
  copy.origin = {source.id, /*is_rewrite=*/true};
}

Task<uint64_t> run_load(SessionContext& session, RelationId table_id,
                        std::span<const IndexDescriptor> written_indexes,
                        std::shared_ptr<const StatementPlan> plan, Row parameters) {
  ShardDispatcher& transaction = session.transaction.get_distributed_transaction();
  LoadDispatcher loader(transaction, table_id);
  const std::unique_ptr<StatementExecution> execution =
      session.transaction.start_execution(std::move(plan), std::move(parameters),
                                          can_load_indexes(written_indexes) ? loader : transaction);
  const SessionProgress::RowCounter counter(session.progress, *execution);
  co_await read_first_row(*execution);
  co_return execution->get_affected_row_count();
}

Task<uint64_t> load_new_table(SessionContext& session, const RelationDescriptor& table,
                              std::shared_ptr<const StatementPlan> plan, Row parameters) {
  co_await create_on_shards(session, table);
  session.progress.start_phase("copying rows");
  session.transaction.begin_statement();
  co_return co_await run_load(session, table.id, table.indexes, std::move(plan),
                              std::move(parameters));
}

}  // namespace tessera
