#pragma once

#include <boost/asio/detail/epoll_reactor.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/intrusive/list.hpp>

#include <cstdint>

namespace tessera {

// Records the edge-triggered epoll events of one descriptor in a list that its loop drains.
//
// Asio's public operations cost an extra system call per request: async_wait calls epoll_ctl, and
// async_read_some first tries a read that returns EAGAIN. This class, the only user of
// boost::asio::detail, instead gives the reactor operations that never complete. See
// journal/runtime.md.
class DescriptorWatcher : public boost::intrusive::list_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using ReadyList =
      boost::intrusive::list<DescriptorWatcher, boost::intrusive::constant_time_size<false>>;
  // kException is an error, a hangup or urgent data.
  enum Event : uint8_t { kReadable = 1, kWritable = 2, kException = 4 };

  DescriptorWatcher() = default;
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  virtual ~DescriptorWatcher() = default;

  // Handles the recorded events of the watchers in `ready_list`, until it is empty.
  static void dispatch_events(ReadyList& ready_list);

 protected:
  // Watches kReadable and kException, and records an initial kReadable.
  void start_watching(boost::asio::io_context& context, ReadyList& ready_list, int descriptor);
  // Records the next kWritable.
  void watch_writable_once();
  // Call it before the descriptor is closed. Does nothing if the watcher has not started.
  void stop_watching();
  // Receives one of kReadable and kWritable. It may destroy this object.
  virtual void handle_event(Event event) = 0;
  [[nodiscard]] bool has_seen_exception() const { return has_seen_exception_; }

 private:
  using Reactor = boost::asio::detail::epoll_reactor;
  class Operation;

  void start_operation(int operation_type, Event event);
  void record_event(Event event);

  Reactor* reactor_ = nullptr;
  Reactor::per_descriptor_data reactor_data_ = nullptr;
  ReadyList* ready_list_ = nullptr;
  int descriptor_ = -1;
  uint8_t pending_events_ = 0;
  bool has_write_operation_ = false;
  bool is_awaiting_writable_ = false;
  bool has_seen_exception_ = false;
};

}  // namespace tessera
