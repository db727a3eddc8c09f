#include "coordinator/schema/statistics/statistics_cache.h"

#include <algorithm>

namespace tessera {
namespace {

// The lifetime of statistics doubles with each sample that changes nothing much.
constexpr Duration kMinLifetime = 1s;
constexpr Duration kMaxLifetime = 300s;
// Bounds the share of the time in which a table is being sampled.
constexpr int kMinLifetimePerSampleTime = 100;
// A smaller table can have grown manyfold at any time.
constexpr double kMinStableRowCount = 10000;
constexpr Duration kMaxSmallTableLifetime = 16s;

}  // namespace

StatisticsCache::Entry& StatisticsCache::open_entry(RelationId table_id) {
  if (entries_.size() >= kMaxTableCount && !entries_.contains(table_id)) {
    const auto oldest = std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.state->expiry_time.load(); });
    ++oldest->second.state->version;
    entries_.erase(oldest);
  }
  return entries_[table_id];
}

StatisticsCache::Lookup StatisticsCache::use_statistics(
    std::shared_ptr<const RelationDescriptor> table) {
  const std::scoped_lock lock(mutex_);
  const Entry& entry = open_entry(table->id);
  return {{std::move(table), entry.state, entry.state->version}, entry.statistics};
}

TableStatisticsPtr StatisticsCache::find_statistics(RelationId table_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(table_id);
  return entry == entries_.end() ? nullptr : entry->second.statistics;
}

uint64_t StatisticsCache::get_last_analysis(RelationId table_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(table_id);
  return entry == entries_.end() ? 0 : entry->second.last_analysis;
}

StatisticsCache::SampleNeed StatisticsCache::claim_sample(RelationId table_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Entry& entry = open_entry(table_id);
  const TimePoint expiry_time = entry.state->expiry_time;
  if (now < expiry_time) return SampleNeed::kNone;
  entry.state->expiry_time = now + kSampleTimeout;
  // A statement that runs often finds the statistics just expired, and so never waits again.
  const bool is_urgent = expiry_time == TimePoint::min() ||
                         (entry.statistics && entry.statistics->row_count < kMinStableRowCount &&
                          now > expiry_time + kMinLifetime);
  return is_urgent ? SampleNeed::kUrgent : SampleNeed::kBackground;
}

void StatisticsCache::finish_sample(RelationId table_id, TableStatisticsPtr statistics,
                                    TimePoint start_time, TimePoint end_time, bool replans) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = open_entry(table_id);
  entry.lifetime *= 2;
  if (replans) entry.last_analysis = ++analysis_count_;
  if (statistics) {
    if (replans || !entry.planned_statistics ||
        have_changed_much(*entry.planned_statistics, *statistics)) {
      entry.planned_statistics = statistics;
      entry.lifetime = {};
      ++entry.state->version;
    }
    if (statistics->row_count < kMinStableRowCount)
      entry.lifetime = std::min(entry.lifetime, kMaxSmallTableLifetime);
    entry.statistics = std::move(statistics);
    ++sample_count_;
  }
  entry.lifetime =
      std::clamp(std::max(entry.lifetime, kMinLifetimePerSampleTime * (end_time - start_time)),
                 kMinLifetime, kMaxLifetime);
  entry.state->expiry_time = end_time + entry.lifetime;
}

}  // namespace tessera
