#include "coordinator/schema/statistics/planning_statistics.h"

#include <algorithm>

#include "coordinator/schema/statistics/table_analysis.h"

namespace tessera {
namespace {

// After this time, the statement is planned without the sample, and again once that has arrived.
constexpr Duration kMaxSampleWait = 200ms;

struct UrgentSamples {
  size_t running_count = 0;
  WaitQueue waiters;
};

// `urgent_samples` is null for one that nothing waits for.
Task<> run_sample(LoopContext& loop, DescriptorPtr table,
                  std::shared_ptr<UrgentSamples> urgent_samples) {
  co_await update_statistics(loop, std::move(table), /*is_for_analyze=*/false);
  if (urgent_samples && --urgent_samples->running_count == 0) urgent_samples->waiters.notify_all();
}

}  // namespace

PlanningStatistics::PlanningStatistics(LoopContext& loop)
    : loop_(loop), map_(loop.cluster_view.share_map()) {}

uint32_t PlanningStatistics::count_worker_loops() const {
  uint32_t count = 0;
  for (const auto& [id, node] : map_->nodes)
    count += node.role == NodeRole::kWorker && node.is_alive ? node.loop_count : 0;
  return count;
}

const TableStatistics* PlanningStatistics::find_statistics(const DescriptorPtr& table) {
  for (const StatisticsCache::Lookup& lookup : lookups_) {
    if (lookup.use.table->id == table->id) return lookup.statistics.get();
  }
  return lookups_.emplace_back(loop_.statistics_cache.use_statistics(table)).statistics.get();
}

bool PlanningStatistics::has_expired_statistics() const {
  return std::ranges::any_of(lookups_, [&](const StatisticsCache::Lookup& lookup) {
    return !lookup.use.is_current(loop_.event_loop.get_time());
  });
}

Task<bool> PlanningStatistics::refresh_statistics() {
  using enum StatisticsCache::SampleNeed;
  EventLoop& event_loop = loop_.event_loop;
  const TimePoint start_time = event_loop.get_time();
  const auto urgent_samples = std::make_shared<UrgentSamples>();
  for (const StatisticsCache::Lookup& lookup : lookups_) {
    const auto need = loop_.statistics_cache.claim_sample(lookup.use.table->id, start_time);
    if (need == kNone) continue;
    urgent_samples->running_count += need == kUrgent ? 1 : 0;
    event_loop.spawn_task(
        run_sample(loop_, lookup.use.table, need == kUrgent ? urgent_samples : nullptr));
  }
  if (urgent_samples->running_count > 0)
    co_await urgent_samples->waiters.wait_for_notification(event_loop, start_time + kMaxSampleWait);
  bool has_changed = false;
  for (StatisticsCache::Lookup& lookup : lookups_) {
    if (!lookup.use.is_outdated()) continue;
    has_changed = true;
    lookup = loop_.statistics_cache.use_statistics(lookup.use.table);
  }
  co_return has_changed;
}

std::vector<StatisticsUse> PlanningStatistics::list_uses() const {
  std::vector<StatisticsUse> uses;
  uses.reserve(lookups_.size());
  for (const StatisticsCache::Lookup& lookup : lookups_) uses.push_back(lookup.use);
  return uses;
}

}  // namespace tessera
