#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <random>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// Estimates which rows of one worker event loop are accessed most often, over about the last 10 s.
// Time and memory are bounded: the sampling interval grows with the rate of accesses, and the
// least frequent keys are dropped when the table is full.
class HotKeySampler {
 public:
  enum class Access : uint8_t {
    kRead,
    kLock,
    // A kLock that waits.
    kWait,
    // One that the table option speculative_increments would speed up.
    kQueuedUpdate,
    // An update of a row that its transaction has locked earlier, while others wait for it.
    kLateUpdate,
  };
  // Indexed by Access.
  using AccessCounts = std::array<double, static_cast<size_t>(Access::kLateUpdate) + 1>;

  struct HotKey {
    ShardId shard_id = 0;
    RelationId relation_id = 0;
    // At most kMaxKeySize bytes.
    std::string key;
    AccessCounts rates{};

    // Returns the accesses per second.
    [[nodiscard]] double get_rate(Access access) const {
      return rates[static_cast<size_t>(access)];
    }
  };

  static constexpr size_t kMaxKeySize = 256;
  static constexpr size_t kMaxTrackedKeyCount = 1024;

  explicit HotKeySampler(TimePoint now) : update_time_(now) {}

  void count_access(Access access, ShardId shard_id, RelationId relation_id, std::string_view key) {
    if (--countdown_ == 0) record_sample(access, shard_id, relation_id, key);
  }
  // Call it about once a second.
  void update_rates(TimePoint now);
  // Returns up to `max_count` keys that have several samples, the most frequent first.
  [[nodiscard]] std::vector<HotKey> list_hot_keys(size_t max_count, TimePoint now) const;
  [[nodiscard]] size_t get_tracked_key_count() const { return counts_.size(); }

 private:
  using Key = std::tuple<ShardId, RelationId, std::string>;
  // These decay with time.
  struct Counts {
    AccessCounts access_counts{};
    double sample_count = 0;
  };
  using CountMap = absl::flat_hash_map<Key, Counts>;

  void record_sample(Access access, ShardId shard_id, RelationId relation_id, std::string_view key);
  // Returns the entries of `counts_`, the most frequent first.
  [[nodiscard]] std::vector<CountMap::const_iterator> rank_keys() const;
  void restart_countdown();

  CountMap counts_;
  // The mean number of accesses for each sample.
  uint64_t interval_ = 1;
  uint64_t countdown_ = 1;
  // These two count since the last update_rates.
  uint64_t sample_count_ = 0;
  uint64_t access_count_ = 0;
  TimePoint update_time_;
  double weighted_seconds_ = 0;
  // Random intervals cannot resonate with a periodic workload.
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

}  // namespace tessera
