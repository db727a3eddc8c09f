#pragma once

#include <boost/intrusive/list.hpp>

#include <cstdint>

#include "runtime/event_loop.h"

namespace tessera {

class Poller;

// Receives the edge-triggered events of one descriptor. Private to src/runtime.
class DescriptorWatcher : public boost::intrusive::list_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  enum Event : uint8_t { kReadable = 1, kWritable = 2 };

  DescriptorWatcher() = default;
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  virtual ~DescriptorWatcher() = default;

 protected:
  // Watches kReadable, and records an initial one.
  void start_watching(Poller& poller, int descriptor);
  // Returns false if the kernel has no space for the watch. The initial event then counts as an
  // exception, and no other follows.
  [[nodiscard]] bool try_start_watching(Poller& poller, int descriptor);
  // Records the next kWritable.
  void watch_writable_once();
  // Call it before the descriptor is closed. Does nothing if the watcher has not started.
  void stop_watching();
  // It may destroy this object.
  virtual void handle_event(Event event) = 0;
  // True after an error, the end of the input or urgent data.
  [[nodiscard]] bool has_seen_exception() const { return has_seen_exception_; }

 private:
  friend class Poller;

  void record_events(uint32_t epoll_events);

  Poller* poller_ = nullptr;
  int descriptor_ = -1;
  uint8_t pending_events_ = 0;
  bool is_registered_ = false;
  bool watches_writable_ = false;
  bool is_awaiting_writable_ = false;
  bool has_seen_exception_ = false;
};

// The epoll instance of one loop (journal/runtime.md). Private to src/runtime.
class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // Records the events that have occurred. Returns whether there were any, or a wake_up.
  bool poll_events() { return receive_events(/*timeout_milliseconds=*/0); }
  // The same, after waiting for an event, a wake_up or `deadline`. It can return earlier.
  void wait_for_events(TimePoint deadline);
  // Thread-safe.
  void wake_up() const;
  [[nodiscard]] bool has_recorded_events() const { return !ready_watchers_.empty(); }
  // Handles the recorded events, until there are none.
  void dispatch_events();

 private:
  friend class DescriptorWatcher;

  // Returns false if the kernel has no space for a new watch.
  bool change_registration(int operation, int descriptor, uint32_t events, void* owner) const;
  bool receive_events(int timeout_milliseconds);

  int epoll_descriptor_;
  int wake_descriptor_;
  // Armed only before a wait, and only if it would otherwise expire too late.
  int timer_descriptor_;
  TimePoint timer_deadline_ = TimePoint::max();
  boost::intrusive::list<DescriptorWatcher, boost::intrusive::constant_time_size<false>>
      ready_watchers_;
};

}  // namespace tessera
