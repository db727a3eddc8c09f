#include "runtime/core_binding.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <utility>

#include "runtime/monotonic_clock.h"

namespace tessera {
namespace {

constexpr int kMinUtilizationPercentToBind = 60;
constexpr int kMinUtilizationPercentWhileBound = 45;
// A log thread and a compaction together take less of a core, and another busy thread more.
constexpr int kMaxQueuedPercent = 40;
constexpr int kMaxFailedSampleCount = 3;
constexpr Duration kBindingRetryDelay = 2s;
constexpr Duration kPreferenceInterval = 100ms;
// The log threads and compactions of a busy cluster need about an eighth of its cores.
constexpr int kMaxCoreCountPerUnclaimedCore = 8;

std::atomic<int> process_claim_count = 0;

// The state of prefer_unclaimed_cores for one thread.
struct CorePreference {
  TimePoint sample_time = TimePoint::min();
  // A call since the last sample has not been behind.
  bool has_kept_up = true;
  bool is_restricted = false;
};
thread_local CorePreference core_preference;

sockaddr_un make_claim_address(int core) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "tessera core {}", core);
  return address;
}

// The main thread is never bound, so it has the cores that the process was given.
cpu_set_t get_process_cores() {
  cpu_set_t cores{};
  sched_getaffinity(getpid(), sizeof(cores), &cores);
  return cores;
}

// A failure leaves the thread on its former cores, which affects only its speed.
void set_thread_cores(pid_t thread_id, const cpu_set_t& cores) {
  sched_setaffinity(thread_id, sizeof(cores), &cores);
}

std::optional<Duration> read_queued_time() {
  int64_t run_nanoseconds = 0;
  int64_t queued_nanoseconds = 0;
  if (std::ifstream("/proc/thread-self/schedstat") >> run_nanoseconds >> queued_nanoseconds)
    return Duration(queued_nanoseconds);
  return std::nullopt;
}

}  // namespace

bool CoreBindingPolicy::should_bind(TimePoint now, int utilization_percent) const {
  return utilization_percent >= kMinUtilizationPercentToBind && now >= retry_time_;
}

bool CoreBindingPolicy::add_sample(TimePoint now, int utilization_percent, Duration queued_time) {
  const bool is_contended =
      sample_time_ && queued_time - queued_time_ > (now - *sample_time_) / 100 * kMaxQueuedPercent;
  sample_time_ = now;
  queued_time_ = queued_time;
  const bool has_failed = is_contended || utilization_percent < kMinUtilizationPercentWhileBound;
  failed_sample_count_ = has_failed ? failed_sample_count_ + 1 : 0;
  if (failed_sample_count_ < kMaxFailedSampleCount) return true;
  *this = {};
  if (is_contended) delay_binding(now);
  return false;
}

void CoreBindingPolicy::delay_binding(TimePoint now) { retry_time_ = now + kBindingRetryDelay; }

bool CoreClaim::try_claim_core(int core) {
  release_core();
  const sockaddr_un address = make_claim_address(core);
  descriptor_ = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor_ < 0) return false;
  ++process_claim_count;
  if (::bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0)
    return true;
  release_core();
  return false;
}

void CoreClaim::release_core() {
  if (descriptor_ < 0) return;
  ::close(std::exchange(descriptor_, -1));
  --process_claim_count;
}

cpu_set_t find_unclaimed_cores(const cpu_set_t& cores) {
  cpu_set_t unclaimed_cores = cores;
  const int descriptor = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    const sockaddr_un address = make_claim_address(core);
    if (::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0)
      CPU_CLR(core, &unclaimed_cores);
  }
  ::close(descriptor);
  return unclaimed_cores;
}

void prefer_unclaimed_cores(bool is_behind) {
  if (process_claim_count == 0) return end_core_preference();
  core_preference.has_kept_up |= !is_behind;
  const TimePoint now = read_monotonic_clock();
  if (now < core_preference.sample_time) return;
  core_preference.sample_time = now + kPreferenceInterval;
  const bool has_kept_up = std::exchange(core_preference.has_kept_up, false);
  const cpu_set_t cores = get_process_cores();
  const cpu_set_t unclaimed_cores = has_kept_up ? find_unclaimed_cores(cores) : cpu_set_t{};
  core_preference.is_restricted =
      CPU_COUNT(&unclaimed_cores) * kMaxCoreCountPerUnclaimedCore >= CPU_COUNT(&cores);
  set_thread_cores(gettid(), core_preference.is_restricted ? unclaimed_cores : cores);
}

void end_core_preference() {
  if (std::exchange(core_preference, {}).is_restricted) CoreBinding::reset_inherited_affinity();
}

void CoreBinding::take_sample(TimePoint now, int utilization_percent) {
  sample_time_ = now + CoreBindingPolicy::kSampleInterval;
  if (is_bound()) {
    const std::optional<Duration> queued_time = read_queued_time();
    if (!queued_time || !policy_.add_sample(now, utilization_percent, *queued_time))
      release_thread();
  } else if (policy_.should_bind(now, utilization_percent)) {
    policy_ = {};
    // Without the queued time, contention for the core would go unnoticed.
    if (!read_queued_time() || !try_bind_thread()) policy_.delay_binding(now);
  }
}

bool CoreBinding::try_bind_thread() {
  if (gettid() == getpid()) return false;
  const cpu_set_t process_cores = get_process_cores();
  const int current_core = std::max(sched_getcpu(), 0);
  for (int offset = 0; offset < CPU_SETSIZE; ++offset) {
    const int core = (current_core + offset) % CPU_SETSIZE;
    if (!CPU_ISSET(core, &process_cores) || !claim_.try_claim_core(core)) continue;
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    thread_id_ = gettid();
    set_thread_cores(thread_id_, cores);
    return true;
  }
  return false;
}

void CoreBinding::release_thread() {
  if (!is_bound()) return;
  set_thread_cores(std::exchange(thread_id_, 0), get_process_cores());
  claim_.release_core();
}

void CoreBinding::reset_inherited_affinity() { set_thread_cores(gettid(), get_process_cores()); }

}  // namespace tessera
