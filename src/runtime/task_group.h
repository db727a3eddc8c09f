#pragma once

#include <absl/container/inlined_vector.h>

#include <coroutine>
#include <cstddef>
#include <exception>

#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace tessera {

// Runs tasks concurrently on one event loop. Declare it as a local of the parent coroutine, after
// the locals that the tasks use.
//
// The group owns its tasks, so destroying it destroys the unfinished ones. That is safe only while
// the loop is stopping: otherwise await wait_for_tasks on every path, including exceptions.
class TaskGroup {
 public:
  class [[nodiscard]] Awaiter {
   public:
    explicit Awaiter(TaskGroup& group) : group_(group) {}
    [[nodiscard]] bool await_ready() const noexcept { return group_.running_count_ == 0; }
    void await_suspend(std::coroutine_handle<> handle) noexcept { group_.waiter_ = handle; }
    void await_resume() { group_.finish_wait(); }

   private:
    TaskGroup& group_;
  };

  explicit TaskGroup(EventLoop& loop) : loop_(loop) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup();

  // Runs `task` until its first suspension. Its exception is kept for wait_for_tasks.
  void start_task(Task<> task);
  // Also stores the task's value in `result`.
  template <typename T>
  void start_task(Task<T> task, T& result) {
    start_task(store_result(std::move(task), result));
  }
  // Resumes when all tasks have ended, and rethrows the earliest exception. The group can then be
  // used again.
  Awaiter wait_for_tasks() { return Awaiter(*this); }
  [[nodiscard]] bool has_failed() const { return first_error_ != nullptr; }

 private:
  struct Child;

  template <typename T>
  static Task<> store_result(Task<T> task, T& result) {
    result = co_await task;
  }
  Child run_child(Task<> task);
  void destroy_children();
  void finish_wait();

  EventLoop& loop_;
  absl::InlinedVector<std::coroutine_handle<>, 4> children_;
  size_t running_count_ = 0;
  std::coroutine_handle<> waiter_;
  std::exception_ptr first_error_;
};

}  // namespace tessera
