#include "runtime/poller.h"

#include <absl/time/time.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <span>
#include <utility>

#include "common/check.h"
#include "runtime/monotonic_clock.h"

namespace tessera {
namespace {

constexpr uint32_t kExceptionEvents = EPOLLERR | EPOLLHUP | EPOLLRDHUP | EPOLLPRI;
constexpr uint32_t kReadEvents = EPOLLIN | kExceptionEvents;
// Further events wait for the next poll.
constexpr int kMaxEventsPerPoll = 1024;

}  // namespace

void DescriptorWatcher::start_watching(Poller& poller, int descriptor) {
  const bool is_watching = try_start_watching(poller, descriptor);
  TESSERA_CHECK(is_watching, "epoll has no space for descriptor {}", descriptor);
}

bool DescriptorWatcher::try_start_watching(Poller& poller, int descriptor) {
  poller_ = &poller;
  descriptor_ = descriptor;
  is_registered_ = poller.change_registration(EPOLL_CTL_ADD, descriptor, kReadEvents, this);
  record_events(is_registered_ ? EPOLLIN : EPOLLERR);
  return is_registered_;
}

void DescriptorWatcher::watch_writable_once() {
  is_awaiting_writable_ = true;
  if (!is_registered_ || std::exchange(watches_writable_, true)) return;
  poller_->change_registration(EPOLL_CTL_MOD, descriptor_, kReadEvents | EPOLLOUT, this);
}

void DescriptorWatcher::stop_watching() {
  if (poller_ == nullptr) return;
  if (is_registered_) poller_->change_registration(EPOLL_CTL_DEL, descriptor_, 0, nullptr);
  poller_ = nullptr;
  unlink();
  pending_events_ = 0;
  watches_writable_ = false;
  is_awaiting_writable_ = false;
}

void DescriptorWatcher::record_events(uint32_t epoll_events) {
  has_seen_exception_ |= (epoll_events & kExceptionEvents) != 0;
  if ((epoll_events & kReadEvents) != 0) pending_events_ |= kReadable;
  if ((epoll_events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0 &&
      std::exchange(is_awaiting_writable_, false)) {
    pending_events_ |= kWritable;
  }
  if (pending_events_ != 0 && !is_linked()) poller_->ready_watchers_.push_back(*this);
}

// Each write or expiration is an edge, so neither of the two descriptors is ever read.
Poller::Poller()
    : epoll_descriptor_(::epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(::eventfd(0, EFD_CLOEXEC)),
      timer_descriptor_(::timerfd_create(kMonotonicClockId, TFD_CLOEXEC)) {
  for (int* descriptor : {&wake_descriptor_, &timer_descriptor_}) {
    const bool is_registered = change_registration(EPOLL_CTL_ADD, *descriptor, EPOLLIN, descriptor);
    TESSERA_CHECK(is_registered, "epoll has no space for descriptor {}", *descriptor);
  }
}

Poller::~Poller() {
  for (const int descriptor : {epoll_descriptor_, wake_descriptor_, timer_descriptor_}) {
    ::close(descriptor);
  }
}

bool Poller::change_registration(int operation, int descriptor, uint32_t events,
                                 void* owner) const {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = owner}};
  if (::epoll_ctl(epoll_descriptor_, operation, descriptor, &event) == 0) return true;
  TESSERA_CHECK(operation == EPOLL_CTL_ADD && (errno == ENOSPC || errno == ENOMEM),
                "epoll_ctl operation {} on descriptor {} failed with errno {}", operation,
                descriptor, errno);
  return false;
}

void Poller::wait_for_events(TimePoint deadline) {
  if (deadline < timer_deadline_) {
    timer_deadline_ = deadline;
    const itimerspec setting{.it_value =
                                 absl::ToTimespec(absl::FromChrono(deadline.time_since_epoch()))};
    TESSERA_CHECK(::timerfd_settime(timer_descriptor_, TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
                  "timerfd_settime failed with errno {}", errno);
  }
  receive_events(/*timeout_milliseconds=*/-1);
}

void Poller::wake_up() const { ::eventfd_write(wake_descriptor_, 1); }

bool Poller::receive_events(int timeout_milliseconds) {
  std::array<epoll_event, kMaxEventsPerPoll> buffer;
  const int event_count =
      ::epoll_wait(epoll_descriptor_, buffer.data(), kMaxEventsPerPoll, timeout_milliseconds);
  if (event_count < 0 && errno == EINTR) return receive_events(/*timeout_milliseconds=*/0);
  TESSERA_CHECK(event_count >= 0, "epoll_wait failed with errno {}", errno);
  const std::span events = std::span(buffer).first(event_count);
  for (const epoll_event& event : events) __builtin_prefetch(event.data.ptr);
  for (const epoll_event& event : events) {
    if (event.data.ptr == &timer_descriptor_) {
      timer_deadline_ = TimePoint::max();
    } else if (event.data.ptr != &wake_descriptor_) {
      static_cast<DescriptorWatcher*>(event.data.ptr)->record_events(event.events);
    }
  }
  return !events.empty();
}

void Poller::dispatch_events() {
  while (!ready_watchers_.empty()) {
    DescriptorWatcher& watcher = ready_watchers_.front();
    const DescriptorWatcher::Event event =
        (watcher.pending_events_ & DescriptorWatcher::kReadable) != 0
            ? DescriptorWatcher::kReadable
            : DescriptorWatcher::kWritable;
    watcher.pending_events_ &= ~event;
    // With another event pending, the watcher stays listed unless the handler destroys it.
    if (watcher.pending_events_ == 0) watcher.unlink();
    watcher.handle_event(event);
  }
}

}  // namespace tessera
