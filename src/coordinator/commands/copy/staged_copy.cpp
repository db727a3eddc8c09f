#include "coordinator/commands/copy/staged_copy.h"

#include <absl/cleanup/cleanup.h>

#include "common/shared_memory_pool.h"
#include "coordinator/commands/copy/prefetched_rows.h"
#include "coordinator/commands/copy/restore_mode.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/session/portal_table.h"

namespace tessera {
namespace {

// An input is large if it exceeds one of these: 65,536 rows, or 16 MiB of memory.
constexpr size_t kMaxPrefetchedBatchCount = 64;
constexpr size_t kMaxPrefetchedByteCount = size_t{16} << 20;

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
    if (can_replace_table() && co_await is_input_large() && co_await is_table_empty())
      co_return co_await replace_table();
    co_return co_await insert_directly();
  }

 private:
  // Cursors, portals and deferred checks can refer to the old relation.
  [[nodiscard]] bool can_replace_table() const {
    return session_.catalog.has_created_relation(table_->id) && !table_->is_partition() &&
           can_load_indexes(table_->indexes) && table_->foreign_keys.empty() &&
           table_->triggers.empty() && session_.cursors.is_empty() &&
           (session_.portals == nullptr || !session_.portals->has_open_query()) &&
           !session_.deferred_events.has_events();
  }

  bool try_charge_rows(PoolCharge& charge) const {
    const SharedMemoryPool* pool = session_.loop.get_memory_pool();
    return pool == nullptr || rows_.get_byte_count() <= kMaxSmallChargeSize ||
           charge.try_grow_to(rows_.get_byte_count(), pool->capacity / 3 * 2);
  }

  Task<bool> is_input_large() {
    PoolCharge charge(session_.loop.get_memory_pool());
    while (rows_.get_batch_count() < kMaxPrefetchedBatchCount &&
           rows_.get_byte_count() < kMaxPrefetchedByteCount && try_charge_rows(charge)) {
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

  Task<uint64_t> insert_directly() {
    session_.copy_source = rows_.open_reader();
    return count_affected_rows(session_.transaction.start_plan(plan_, {}));
  }

  Task<uint64_t> replace_table() {
    RelationDescriptor loaded = *table_;
    assign_relation_id(session_, loaded);
    loaded.origin = {.predecessor_id = table_->id};
    const std::vector<DescriptorPtr> tables{std::make_shared<RelationDescriptor>(loaded)};
    std::shared_ptr<const StatementPlan> plan;
    const bool is_restore = is_restore_copy(statement_, session_.settings);
    co_await run_binding(
        session_,
        [&](BindingContext context) {
          // The plan of copy_from_client has refused a restricted table.
          context.row_security = nullptr;
          plan = plan_copy_from(statement_, context, is_restore).plan;
        },
        tables);
    session_.copy_source = rows_.open_reader();
    const uint64_t row_count = co_await load_new_table(session_, loaded, plan);
    co_await drop_from_shards(session_, *table_);
    co_await session_.catalog.replace_entry(*table_, std::move(loaded));
    co_return row_count;
  }

  SessionContext& session_;
  const ast::CopyStatement& statement_;
  const std::shared_ptr<const StatementPlan> plan_;
  const DescriptorPtr table_;
  PrefetchedRows rows_;
};

}  // namespace

Task<uint64_t> insert_copy_rows(SessionContext& session, const ast::CopyStatement& statement,
                                const PlannedCopy& copy, RowSource& input) {
  CopyInsertion insertion(session, statement, copy, input);
  const absl::Cleanup destroy_source = [&session] { session.copy_source.reset(); };
  co_return co_await insertion.insert_rows();
}

}  // namespace tessera
