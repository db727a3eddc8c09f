#include "runtime/descriptor_wait.h"

#include <poll.h>

#include "runtime/epoll_loop.h"
#include "runtime/poller.h"
#include "runtime/wait_queue.h"

namespace tessera {
namespace {

class NotifyingWatcher final : private DescriptorWatcher {
 public:
  NotifyingWatcher(Poller& poller, int descriptor, bool includes_writable) {
    if (try_start_watching(poller, descriptor) && includes_writable) watch_writable_once();
  }
  ~NotifyingWatcher() override { stop_watching(); }

  WaitQueue events;

 private:
  void handle_event(Event /*event*/) override { events.notify_all(); }
};

}  // namespace

Task<bool> wait_for_descriptor(EventLoop& loop, int descriptor, bool includes_writable,
                               TimePoint deadline) {
  NotifyingWatcher watcher(dynamic_cast<EpollLoop&>(loop).get_poller(), descriptor,
                           includes_writable);
  pollfd request{descriptor, static_cast<int16_t>(includes_writable ? POLLIN | POLLOUT : POLLIN),
                 0};
  while (true) {
    // An event can be spurious.
    const bool has_event = co_await watcher.events.wait_for_notification(loop, deadline);
    const bool is_ready = ::poll(&request, 1, /*timeout=*/0) > 0;
    if (is_ready || !has_event) co_return is_ready;
  }
}

}  // namespace tessera
