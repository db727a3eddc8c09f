#include "runtime/descriptor_watcher.h"

#include <utility>

#include "common/check.h"

namespace tessera {

// Owned by the reactor, which calls perform() for each event and completes the operation only after
// deregister_descriptor or at shutdown.
class DescriptorWatcher::Operation : public boost::asio::detail::reactor_op {
 public:
  Operation(DescriptorWatcher& watcher, Event event)
      : reactor_op({}, &perform_operation, &delete_operation), watcher_(watcher), event_(event) {}

 private:
  static status perform_operation(reactor_op* base) {
    auto* operation = static_cast<Operation*>(base);
    operation->watcher_.record_event(operation->event_);
    return not_done;
  }
  static void delete_operation(void* /*owner*/, boost::asio::detail::operation* base,
                               const boost::system::error_code& /*error*/, size_t /*byte_count*/) {
    delete static_cast<Operation*>(base);
  }

  DescriptorWatcher& watcher_;
  Event event_;
};

void DescriptorWatcher::dispatch_events(ReadyList& ready_list) {
  while (!ready_list.empty()) {
    DescriptorWatcher& watcher = ready_list.front();
    const Event event = (watcher.pending_events_ & kReadable) != 0 ? kReadable : kWritable;
    watcher.pending_events_ &= ~event;
    // With another event pending, the watcher stays listed unless the handler destroys it.
    if (watcher.pending_events_ == 0) watcher.unlink();
    watcher.handle_event(event);
  }
}

void DescriptorWatcher::start_watching(boost::asio::io_context& context, ReadyList& ready_list,
                                       int descriptor) {
  reactor_ = &boost::asio::use_service<Reactor>(context);
  ready_list_ = &ready_list;
  descriptor_ = descriptor;
  reactor_->init_task();
  const int error_number = reactor_->register_descriptor(descriptor, reactor_data_);
  TESSERA_CHECK(error_number == 0, "epoll_ctl failed with errno {}", error_number);
  start_operation(Reactor::read_op, kReadable);
  start_operation(Reactor::except_op, kException);
  record_event(kReadable);
}

void DescriptorWatcher::watch_writable_once() {
  is_awaiting_writable_ = true;
  if (!std::exchange(has_write_operation_, true)) start_operation(Reactor::write_op, kWritable);
}

void DescriptorWatcher::stop_watching() {
  if (reactor_ == nullptr) return;
  reactor_->deregister_descriptor(descriptor_, reactor_data_, /*closing=*/false);
  reactor_->cleanup_descriptor_data(reactor_data_);
  reactor_ = nullptr;
  unlink();
  pending_events_ = 0;
  has_write_operation_ = false;
  is_awaiting_writable_ = false;
}

void DescriptorWatcher::start_operation(int operation_type, Event event) {
  reactor_->start_op(operation_type, descriptor_, reactor_data_, new Operation(*this, event),
                     /*is_continuation=*/false, /*allow_speculative=*/false);
}

void DescriptorWatcher::record_event(Event event) {
  if (event == kException) {
    has_seen_exception_ = true;
    return;
  }
  if (event == kWritable && !std::exchange(is_awaiting_writable_, false)) return;
  pending_events_ |= event;
  if (!is_linked()) ready_list_->push_back(*this);
}

}  // namespace tessera
