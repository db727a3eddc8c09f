#pragma once

#include <vector>

#include "coordinator/schema/statistics/statistics_cache.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

// The table statistics that the planning of one statement has requested. Planning can run on
// another thread.
class PlanningStatistics final : public StatisticsSource {
 public:
  explicit PlanningStatistics(LoopContext& loop);

  [[nodiscard]] uint32_t get_shard_count() const override { return map_->shards.size(); }
  [[nodiscard]] uint32_t count_worker_loops() const override;
  const TableStatistics* find_statistics(const DescriptorPtr& table) override;
  void record_parameter_dependence() override { has_parameter_dependence_ = true; }

  [[nodiscard]] bool has_expired_statistics() const;
  // Starts to sample the requested tables that are due, and waits a short time for those that have
  // no usable statistics. Returns whether any statistics have changed much since their request.
  Task<bool> refresh_statistics();
  [[nodiscard]] std::vector<StatisticsUse> list_uses() const;
  [[nodiscard]] bool has_parameter_dependence() const { return has_parameter_dependence_; }

 private:
  LoopContext& loop_;
  std::shared_ptr<const ClusterMap> map_;
  std::vector<StatisticsCache::Lookup> lookups_;
  bool has_parameter_dependence_ = false;
};

}  // namespace tessera
