#include "runtime/memory_watcher.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

constexpr Duration kRemovalInterval = 5ms;

}  // namespace

void MemoryWatcherSet::mark_used(MemoryWatcher& watcher) {
  watcher.was_used_ = true;
  if (watcher.is_linked()) return;
  watcher.set_signals_enabled(false);
  watchers_.push_back(watcher);
}

bool MemoryWatcherSet::has_event() const {
  return std::ranges::any_of(watchers_, &MemoryWatcher::has_event);
}

void MemoryWatcherSet::dispatch_events(TimePoint now) {
  if (now >= removal_time_) {
    removal_time_ = now + kRemovalInterval;
    remove_unused_watchers();
  }
  // A handler can destroy any watcher.
  List ready_watchers;
  for (auto next = watchers_.begin(); next != watchers_.end();) {
    const auto watcher = next++;
    if (watcher->has_event()) ready_watchers.splice(ready_watchers.end(), watchers_, watcher);
  }
  while (!ready_watchers.empty()) {
    MemoryWatcher& watcher = ready_watchers.front();
    watchers_.splice(watchers_.end(), ready_watchers, ready_watchers.begin());
    watcher.was_used_ = true;
    watcher.handle_event();
  }
}

void MemoryWatcherSet::set_signals_enabled(bool is_enabled) {
  for (MemoryWatcher& watcher : watchers_) watcher.set_signals_enabled(is_enabled);
}

void MemoryWatcherSet::remove_unused_watchers() {
  for (auto next = watchers_.begin(); next != watchers_.end();) {
    MemoryWatcher& watcher = *next++;
    if (std::exchange(watcher.was_used_, false)) continue;
    watcher.set_signals_enabled(true);
    if (!watcher.has_event()) watcher.unlink();
  }
}

}  // namespace tessera
