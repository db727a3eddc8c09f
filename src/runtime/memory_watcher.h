#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/event_loop.h"

namespace tessera {

// A source of events in memory that another process writes. Private to src/runtime.
//
// Its loop polls it while the loop is awake. Otherwise the other process must send a signal, which
// costs both sides a system call.
class MemoryWatcher : public boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~MemoryWatcher() = default;

  [[nodiscard]] virtual bool has_event() const = 0;
  // Handles one event. It may destroy this object.
  virtual void handle_event() = 0;
  // An event that has_event does not report after enabling causes a signal.
  virtual void set_signals_enabled(bool is_enabled) = 0;

 private:
  friend class MemoryWatcherSet;
  bool was_used_ = false;
};

// The recently used MemoryWatchers of one loop. The others have their signals enabled, so the cost
// of a poll does not grow with the number of idle connections.
class MemoryWatcherSet {
 public:
  // Polls `watcher` until it has been unused for a while, or is unlinked.
  void mark_used(MemoryWatcher& watcher);
  [[nodiscard]] bool has_event() const;
  // Handles at most one event of each watcher.
  void dispatch_events(TimePoint now);
  // The loop enables the signals before it sleeps, and then calls has_event.
  void set_signals_enabled(bool is_enabled);

 private:
  using List = boost::intrusive::list<MemoryWatcher, boost::intrusive::constant_time_size<false>>;

  void remove_unused_watchers();

  List watchers_;
  TimePoint removal_time_;
};

}  // namespace tessera
