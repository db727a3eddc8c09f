#include "runtime/event_loop.h"

#include <boost/intrusive/list.hpp>

#include <exception>

#include "common/check.h"
#include "runtime/computation.h"

namespace tessera {
namespace {

// A coroutine that destroys itself when it ends.
struct SpawnedTask {
  struct promise_type : boost::intrusive::list_base_hook<
                            boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    SpawnedTask get_return_object() { return {this}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() {
      try {
        throw;
      } catch (const std::exception& error) {
        TESSERA_CHECK(false, "exception escaped from a spawned task: {}", error.what());
      }
    }
    std::coroutine_handle<> get_handle() {
      return std::coroutine_handle<promise_type>::from_promise(*this);
    }
  };

  promise_type* promise;
};

SpawnedTask run_spawned_task(Task<> task) { co_await task; }

// Suspends a coroutine and passes `start` a callback that wakes it.
template <typename Start>
struct CallbackAwaiter : std::suspend_always {
  CallbackAwaiter(EventLoop& loop, Start start) : loop(loop), start(std::move(start)) {}
  void await_suspend(std::coroutine_handle<> handle) {
    start([&loop = loop, handle] { loop.schedule_coroutine(handle); });
  }

  EventLoop& loop;
  Start start;
};

}  // namespace

struct EventLoop::SpawnedTasks {
  boost::intrusive::list<SpawnedTask::promise_type, boost::intrusive::constant_time_size<false>>
      promises;
  bool is_spawning_enabled = true;
};

EventLoop::EventLoop() : spawned_tasks_(std::make_unique<SpawnedTasks>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::spawn_task(Task<> task) {
  if (!spawned_tasks_->is_spawning_enabled) return;
  SpawnedTask::promise_type& promise = *run_spawned_task(std::move(task)).promise;
  spawned_tasks_->promises.push_back(promise);
  promise.get_handle().resume();
}

void EventLoop::destroy_spawned_tasks() {
  spawned_tasks_->is_spawning_enabled = false;
  while (!spawned_tasks_->promises.empty()) spawned_tasks_->promises.back().get_handle().destroy();
}

void EventLoop::enable_spawning() { spawned_tasks_->is_spawning_enabled = true; }

Task<> EventLoop::sleep_for(Duration duration) {
  co_await CallbackAwaiter(*this, [&](Callback wake) {
    start_timer(add_saturating(get_time(), duration), std::move(wake));
  });
}

Task<> EventLoop::yield_thread() {
  co_await CallbackAwaiter(*this, [&](Callback wake) { post_callback(std::move(wake)); });
}

Task<> EventLoop::yield_to_foreground(Duration used_time) {
  co_await CallbackAwaiter(*this,
                           [&](Callback wake) { post_background(used_time, std::move(wake)); });
}

bool EventLoop::start_computation(Computation& computation) {
  computation.run_work();
  return true;
}

Task<> EventLoop::run_blocking(BlockingPool pool, Callback work) {
  std::exception_ptr exception;
  const auto run_work = [&] {
    try {
      work();
    } catch (...) {
      exception = std::current_exception();
    }
  };
  co_await CallbackAwaiter(
      *this, [&](Callback wake) { submit_blocking(pool, run_work, std::move(wake)); });
  if (exception) std::rethrow_exception(exception);
}

}  // namespace tessera
