#include "runtime/core_binding.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "runtime/blocking_thread_pool.h"

namespace tessera {
namespace {

class CoreBindingPolicyTest : public testing::Test {
 protected:
  // Returns the number of samples after which the thread is still bound.
  int add_samples(int sample_count, int utilization_percent, int queued_percent) {
    for (int index = 0; index < sample_count; ++index) {
      now_ += CoreBindingPolicy::kSampleInterval;
      queued_time_ += CoreBindingPolicy::kSampleInterval / 100 * queued_percent;
      if (!policy_.add_sample(now_, utilization_percent, queued_time_)) return index;
    }
    return sample_count;
  }

  CoreBindingPolicy policy_;
  TimePoint now_{1h};
  Duration queued_time_ = 1min;
};

int count_thread_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

TEST_F(CoreBindingPolicyTest, BindsOnlyBusyLoop) {
  EXPECT_FALSE(policy_.should_bind(now_, 50));
  EXPECT_TRUE(policy_.should_bind(now_, 70));
}

TEST_F(CoreBindingPolicyTest, KeepsCoreBesideCompactionAndAfterShortContention) {
  EXPECT_EQ(add_samples(100, 50, 30), 100);
  EXPECT_EQ(add_samples(2, 100, 90), 2);
  EXPECT_EQ(add_samples(100, 100, 0), 100);
}

TEST_F(CoreBindingPolicyTest, ReleasesAtLowLoadAndBindsAgainAtOnce) {
  EXPECT_EQ(add_samples(10, 30, 0), 2);
  EXPECT_TRUE(policy_.should_bind(now_, 100));
}

TEST_F(CoreBindingPolicyTest, ReleasesContendedCoreAndDelaysNextBinding) {
  EXPECT_EQ(add_samples(10, 100, 50), 3);
  EXPECT_FALSE(policy_.should_bind(now_ + 1s, 100));
  EXPECT_TRUE(policy_.should_bind(now_ + 3s, 100));
}

TEST(CoreClaimTest, ExcludesOtherClaimUntilRelease) {
  // No machine has this core, so concurrent processes do not claim it.
  const int core = CPU_SETSIZE + getpid();
  CoreClaim first;
  CoreClaim second;
  ASSERT_TRUE(first.try_claim_core(core));
  EXPECT_FALSE(second.try_claim_core(core));
  first.release_core();
  EXPECT_TRUE(second.try_claim_core(core));
}

// Claims one of the process's cores, and returns it. Returns -1 if all are claimed.
int claim_any_core(CoreClaim& claim) {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && claim.try_claim_core(core)) return core;
  }
  return -1;
}

TEST(CoreClaimTest, IsVisibleToOtherThreads) {
  CoreClaim claim;
  const int core = claim_any_core(claim);
  if (core < 0) GTEST_SKIP() << "other processes have claimed all cores";
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  // No machine that runs the tests has this core.
  CPU_SET(CPU_SETSIZE - 1, &cores);
  const cpu_set_t unclaimed_cores = find_unclaimed_cores(cores);
  EXPECT_EQ(CPU_COUNT(&unclaimed_cores), 1);
  EXPECT_TRUE(CPU_ISSET(CPU_SETSIZE - 1, &unclaimed_cores));
}

TEST(CorePreferenceTest, ExcludesClaimedCoreUntilThreadIsBehindOrClaimEnds) {
  const int core_count = count_thread_cores();
  std::jthread([&] {
    CoreClaim claim;
    const int core = claim_any_core(claim);
    prefer_unclaimed_cores();
    if (core < 0 || count_thread_cores() == core_count)
      GTEST_SKIP() << "other processes have claimed too many cores";
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof(cores), &cores);
    EXPECT_FALSE(CPU_ISSET(core, &cores));

    std::this_thread::sleep_for(150ms);
    prefer_unclaimed_cores(/*is_behind=*/true);
    EXPECT_EQ(count_thread_cores(), core_count);

    std::this_thread::sleep_for(150ms);
    prefer_unclaimed_cores();
    claim.release_core();
    prefer_unclaimed_cores();
    EXPECT_EQ(count_thread_cores(), core_count);
  }).join();
}

TEST(CoreBindingTest, BindsOnlyLoopThreadUntilLoadFalls) {
  const int core_count = count_thread_cores();
  std::jthread([&] {
    CoreBinding binding;
    TimePoint now{1h};
    binding.update_binding(now, 100);
    if (!binding.is_bound()) GTEST_SKIP() << "other processes have claimed all cores";
    EXPECT_EQ(count_thread_cores(), 1);

    std::promise<int> pool_core_count;
    BlockingThreadPool pool("test", 1, ThreadPriority::kNormal);
    pool.submit_callback([&] { pool_core_count.set_value(count_thread_cores()); });
    EXPECT_EQ(pool_core_count.get_future().get(), core_count);

    for (int index = 0; index < 3; ++index)
      binding.update_binding(now += CoreBindingPolicy::kSampleInterval, 0);
    EXPECT_EQ(count_thread_cores(), core_count);
  }).join();
}

}  // namespace
}  // namespace tessera
