#include "transaction/participant/hot_key_sampler.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace tessera {
namespace {

constexpr uint64_t kTargetSamplesPerSecond = 250;
constexpr double kTimeConstantSeconds = 5;
// A key with fewer samples can be any of the many rare ones.
constexpr double kMinReportedSampleCount = 2.5;
constexpr double kMinTrackedSampleCount = 0.1;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

void HotKeySampler::record_sample(Access access, ShardId shard_id, RelationId relation_id,
                                  std::string_view key) {
  if (counts_.size() >= kMaxTrackedKeyCount) {
    const auto ranking = rank_keys();
    for (size_t index = kMaxTrackedKeyCount / 4; index < ranking.size(); ++index)
      counts_.erase(ranking[index]);
  }
  Counts& counts = counts_[{shard_id, relation_id, std::string(key.substr(0, kMaxKeySize))}];
  counts.access_counts[static_cast<size_t>(access)] += static_cast<double>(interval_);
  ++counts.sample_count;
  access_count_ += interval_;
  // A burst must not wait for update_rates.
  if (++sample_count_ % (2 * kTargetSamplesPerSecond) == 0) interval_ *= 8;
  restart_countdown();
}

void HotKeySampler::restart_countdown() { countdown_ = 1 + random_() % (2 * interval_ - 1); }

void HotKeySampler::update_rates(TimePoint now) {
  const double seconds = convert_to_seconds(now - std::exchange(update_time_, now));
  const double decay = std::exp(-seconds / kTimeConstantSeconds);
  weighted_seconds_ = (weighted_seconds_ + seconds) * decay;
  for (auto& [key, counts] : counts_) {
    for (double& access_count : counts.access_counts) access_count *= decay;
    counts.sample_count *= decay;
  }
  absl::erase_if(counts_, [](const auto& entry) {
    return entry.second.sample_count < kMinTrackedSampleCount;
  });
  interval_ = std::max<uint64_t>(std::exchange(access_count_, 0) / kTargetSamplesPerSecond, 1);
  sample_count_ = 0;
  if (countdown_ >= 2 * interval_) restart_countdown();
}

std::vector<HotKeySampler::CountMap::const_iterator> HotKeySampler::rank_keys() const {
  std::vector<CountMap::const_iterator> ranking;
  ranking.reserve(counts_.size());
  for (auto entry = counts_.begin(); entry != counts_.end(); ++entry) ranking.push_back(entry);
  std::ranges::sort(ranking, std::greater(), [](CountMap::const_iterator entry) {
    const AccessCounts& counts = entry->second.access_counts;
    return std::accumulate(counts.begin(), counts.end(), 0.0);
  });
  return ranking;
}

std::vector<HotKeySampler::HotKey> HotKeySampler::list_hot_keys(size_t max_count,
                                                                TimePoint now) const {
  const double seconds = std::max(weighted_seconds_ + convert_to_seconds(now - update_time_), 1.0);
  std::vector<HotKey> hot_keys;
  for (const auto entry : rank_keys()) {
    const auto& [shard_id, relation_id, key] = entry->first;
    const Counts& counts = entry->second;
    if (counts.sample_count < kMinReportedSampleCount || hot_keys.size() == max_count) continue;
    hot_keys.push_back({shard_id, relation_id, key, counts.access_counts});
    for (double& rate : hot_keys.back().rates) rate /= seconds;
  }
  return hot_keys;
}

}  // namespace tessera
