#include "coordinator/expiry/expiry_scheduler.h"

#include <spdlog/spdlog.h>

#include "catalog/row_expiry.h"
#include "coordinator/commands/partitions/retired_rows.h"
#include "coordinator/expiry/expiry_pass.h"

namespace tessera {
namespace {

constexpr Duration kMinPassInterval = 8s;
constexpr size_t kMaxConcurrentPassCount = 4;
// The work that each pass over a table repeats takes at most this fraction of the time.
constexpr int kInverseScanShare = 20;

// The coordinators that are alive divide the tables. An overlap is harmless.
bool is_assigned_here(const ClusterView& view, uint32_t table_oid) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : view.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive) ids.push_back(id);
  }
  return !ids.empty() && ids[table_oid / kOidStride % ids.size()] == view.get_local_node_id();
}

bool has_retired_rows(const RelationDescriptor& table) {
  return !table.partitioning.get_tree().retired_rows.empty();
}

}  // namespace

void ExpiryScheduler::set_tables(std::span<const DescriptorPtr> entries) {
  tables_.clear();
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind == RelationKind::kTable &&
        (parse_row_expiry(*entry) || has_retired_rows(*entry)))
      tables_.push_back(entry);
  }
}

void ExpiryScheduler::start_due_passes() {
  std::erase_if(due_times_,
                [&](const auto& entry) { return entry.second <= loop_.event_loop.get_time(); });
  for (const DescriptorPtr& table : tables_) {
    if (is_assigned_here(loop_.cluster_view, table->oid) &&
        due_times_.emplace(table->oid, TimePoint::max()).second)
      queue_.push_back(table);
  }
  while (!queue_.empty() && runner_count_ < kMaxConcurrentPassCount) {
    ++runner_count_;
    loop_.event_loop.spawn_task(run_queued_passes());
  }
}

Task<> ExpiryScheduler::run_queued_passes() {
  while (!queue_.empty()) {
    const DescriptorPtr table = std::move(queue_.front());
    queue_.pop_front();
    Duration repeated_time{};
    try {
      if (has_retired_rows(*table)) {
        co_await delete_retired_rows_gradually(loop_, table->database_oid, table->oid);
      } else {
        repeated_time = co_await delete_expired_rows(loop_, id_blocks_, table);
      }
    } catch (const SqlError& error) {
      spdlog::info(R"(will try again to delete the expired rows of table "{}": {})", table->name,
                   error.message);
    }
    due_times_[table->oid] =
        loop_.event_loop.get_time() + std::max(kMinPassInterval, kInverseScanShare * repeated_time);
  }
  --runner_count_;
}

}  // namespace tessera
