#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

namespace tessera {

// The memory that a suspended Task uses when it resumes, so that the loop can prefetch it.
struct TaskFrame {
  std::coroutine_handle<> handle;
  // Null unless the awaiter is a Task.
  const TaskFrame* awaiter_frame = nullptr;
  // The coroutine's first argument, which is `*this` in a method. It can have been destroyed.
  const void* object = nullptr;
  uint32_t object_size = 0;
  uint32_t frame_size = 0;
};

namespace task_internal {

// Passes the size from operator new to the promise. It is stale if the allocation was elided.
inline constinit thread_local uint32_t last_frame_size = 0;

template <typename T>
struct ResultStorage {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_result() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<T> value;
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void take_result() {}
};

}  // namespace task_internal

// A lazy coroutine: it starts when it is awaited, and propagates exceptions to the awaiter.
// Reference parameters must outlive it. Never write one as a capturing lambda.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskFrame, task_internal::ResultStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    promise_type() = default;
    template <typename Object>
      requires std::is_class_v<Object> && requires { sizeof(Object); }
    explicit promise_type(const Object& first_argument, const auto&... /*other_arguments*/)
        : TaskFrame{.object = std::addressof(first_argument), .object_size = sizeof(Object)} {}

    static void* operator new(size_t size) {
      task_internal::last_frame_size = size;
      return ::operator new(size);
    }
    static void operator delete(void* frame, size_t size) { ::operator delete(frame, size); }

    Task get_return_object() {
      const auto own_handle = std::coroutine_handle<promise_type>::from_promise(*this);
      handle = own_handle;
      frame_size = task_internal::last_frame_size;
      return Task(own_handle);
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> continuation;
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> awaiter) noexcept {
    handle_.promise().continuation = awaiter;
    if constexpr (std::is_base_of_v<TaskFrame, Promise>) {
      handle_.promise().awaiter_frame = &awaiter.promise();
    }
    return handle_;
  }
  T await_resume() {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return handle_.promise().take_result();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace tessera
