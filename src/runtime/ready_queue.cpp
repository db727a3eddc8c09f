#include "runtime/ready_queue.h"

#include <algorithm>
#include <array>

#include "common/prefetch.h"

namespace tessera {
namespace {

// The memory of this many coroutines fits in the second-level cache.
constexpr size_t kGroupSize = 8;
// For each frame and each object.
constexpr size_t kMaxPrefetchedSize = 2048;
constexpr size_t kMaxPrefetchedDepth = 12;

}  // namespace

void ReadyQueue::run_coroutines(const bool& is_running) {
  while (is_running && !coroutines_.empty()) {
    running_coroutines_.swap(coroutines_);
    for (std::span rest(running_coroutines_); is_running && !rest.empty();) {
      const std::span group = rest.first(std::min(rest.size(), kGroupSize));
      rest = rest.subspan(group.size());
      if (group.size() > 1) prefetch_frames(group);
      for (const auto& [handle, frame] : group) {
        if (is_running) (frame != nullptr ? frame->handle : handle).resume();
      }
    }
    running_coroutines_.clear();
  }
}

// Each frame is a cache miss that reveals the next one, so the chains are followed side by side
// (journal/cpu-per-transaction.md).
void ReadyQueue::prefetch_frames(std::span<const Coroutine> group) {
  std::array<const TaskFrame*, kGroupSize> frames{};
  std::ranges::transform(group, frames.begin(), &Coroutine::frame);
  for (size_t depth = 0; depth < kMaxPrefetchedDepth; ++depth) {
    bool has_frames = false;
    for (const TaskFrame*& next : frames) {
      if (next == nullptr) continue;
      const TaskFrame& frame = *std::exchange(next, next->awaiter_frame);
      __builtin_prefetch(next);
      has_frames = true;
      prefetch_bytes(frame.handle.address(),
                     std::min<size_t>(frame.frame_size, kMaxPrefetchedSize));
      prefetch_bytes(frame.object, std::min<size_t>(frame.object_size, kMaxPrefetchedSize));
    }
    if (!has_frames) return;
  }
}

}  // namespace tessera
