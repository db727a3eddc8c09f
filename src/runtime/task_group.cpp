#include "runtime/task_group.h"

#include <utility>

namespace tessera {

// A coroutine that starts at once and whose frame the group destroys.
struct TaskGroup::Child {
  struct promise_type {
    Child get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };

  std::coroutine_handle<> handle;
};

TaskGroup::~TaskGroup() { destroy_children(); }

void TaskGroup::start_task(Task<> task) {
  ++running_count_;
  const std::coroutine_handle<> handle = run_child(std::move(task)).handle;
  if (handle.done()) {
    handle.destroy();
  } else {
    children_.push_back(handle);
  }
}

TaskGroup::Child TaskGroup::run_child(Task<> task) {
  try {
    // The temporary releases the task's frame and its arguments as soon as it ends.
    co_await Task<>(std::move(task));
  } catch (...) {
    if (!first_error_) first_error_ = std::current_exception();
  }
  if (--running_count_ == 0 && waiter_) loop_.schedule_coroutine(std::exchange(waiter_, nullptr));
}

void TaskGroup::destroy_children() {
  for (; !children_.empty(); children_.pop_back()) children_.back().destroy();
}

void TaskGroup::finish_wait() {
  destroy_children();
  if (first_error_) std::rethrow_exception(std::exchange(first_error_, nullptr));
}

}  // namespace tessera
