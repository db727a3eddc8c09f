// The fortified longjmp rejects a jump to another stack.
#undef _FORTIFY_SOURCE

#include "runtime/loop_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>
#include <utility>

#include "common/check.h"
#include "common/stack_depth.h"
#include "runtime/background_throttle.h"
#include "runtime/blocking_thread_pool.h"
#include "runtime/thread_priority.h"

namespace tessera {
namespace {

// The sanitizers' longjmp assumes one stack per thread, so their builds never detach.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kCanSwitchStacks = false;
#else
constexpr bool kCanSwitchStacks = true;
#endif

constexpr size_t kStackSize = size_t{8} << 20;
constexpr size_t kGuardSize = size_t{64} << 10;
// Ignored by default, and used for nothing else.
constexpr int kWakeSignal = SIGURG;
// The carrier's CPU time between two checks. The kernel rounds it up to its tick of 1 to 4 ms.
constexpr timespec kCheckInterval{.tv_nsec = 2'000'000};
// Long computations often arrive together, so a new standby first checks without that delay.
constexpr int kImmediateCheckCount = 200;
// The kernel adds up the shares of threads, so many computations would together displace the loops.
constexpr size_t kMaxWeightedThreadCount = 3;

// Unlike swapcontext, this makes no system call.
[[gnu::noinline]] void switch_stack(std::jmp_buf& saved_registers, std::jmp_buf& next_registers) {
  if (_setjmp(saved_registers) == 0) _longjmp(next_registers, 1);
}

}  // namespace

void LoopThread::run_body(std::string thread_name, absl::FunctionRef<void()> body) {
  thread_name_ = std::move(thread_name);
  set_current_thread_name(thread_name_);
  carrier_id_ = gettid();
  if (!kCanSwitchStacks) return body();

  void* stack = mmap(nullptr, kStackSize, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  TESSERA_CHECK(stack != MAP_FAILED && mprotect(stack, kGuardSize, PROT_NONE) == 0,
                "could not map a stack of {} bytes", kStackSize);
  stack_ = stack;
  ucontext_t context{};
  TESSERA_CHECK(getcontext(&context) == 0, "getcontext failed");
  context.uc_stack = {.ss_sp = stack, .ss_size = kStackSize};
  // glibc passes pointer arguments on 64-bit systems.
  makecontext(&context, reinterpret_cast<void (*)()>(&enter_body), 2, this, &body);
  if (_setjmp(carrier_registers_) == 0) setcontext(&context);
  carry_loop();

  std::unique_lock lock(mutex_);
  thread_ended_.wait(lock, [this] { return thread_count_ == 0; });
  for (const pthread_t thread : std::exchange(unjoined_threads_, {})) pthread_join(thread, nullptr);
  munmap(stack, kStackSize);
}

void LoopThread::enter_body(LoopThread* self, const absl::FunctionRef<void()>* body) {
  switch_stack(self->loop_registers_, self->carrier_registers_);
  (*body)();
  self->computation_ = nullptr;
  _longjmp(self->carrier_registers_, 1);
}

bool LoopThread::start_computation(Computation& computation) {
  if (!kCanSwitchStacks) {
    computation.run_work();
    return true;
  }
  computation_ = &computation;
  has_computation_ended_ = false;
  switch_stack(loop_registers_, carrier_registers_);
  return has_computation_ended_;
}

bool LoopThread::is_runnable() const {
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", carrier_id_.load()));
  std::string fields;
  std::getline(file, fields);
  return fields.find(") R ") != std::string::npos;
}

void LoopThread::carry_loop() {
  set_alternate_stack(stack_, kStackSize);
  carrier_id_ = gettid();
  pthread_getcpuclockid(pthread_self(), &carrier_clock_);
  bool has_standby = try_start_standby();
  while (true) {
    switch_stack(carrier_registers_, loop_registers_);
    Computation* computation = computation_;
    if (computation == nullptr) break;
    // Without a standby, a long computation stalls the loop.
    if (!has_standby) {
      join_exited_threads();
      has_standby = try_start_standby();
    }
    const LoopClaim claim{&running_id_, ++computation_count_};
    claim.release_loop();
    claim.run_computation(*computation);
    if (!claim.try_acquire()) {
      return loop_.post_callback([computation] { computation->mark_ended(); });
    }
    has_computation_ended_ = true;
  }
  const std::lock_guard lock(mutex_);
  has_body_ended_ = true;
  if (standby_id_ != 0) tgkill(getpid(), standby_id_, kWakeSignal);
}

bool LoopThread::try_start_standby() {
  const std::lock_guard lock(mutex_);
  ++thread_count_;
  const auto run_thread = [](void* argument) -> void* {
    auto& self = *static_cast<LoopThread*>(argument);
    self.run_standby();
    const std::lock_guard exit_lock(self.mutex_);
    self.unjoined_threads_.push_back(pthread_self());
    if (--self.thread_count_ == 0) self.thread_ended_.notify_all();
    return nullptr;
  };
  pthread_t thread{};
  const int error_number = pthread_create(&thread, nullptr, run_thread, this);
  TESSERA_CHECK(error_number == 0 || error_number == EAGAIN, "could not start a thread: errno {}",
                error_number);
  if (error_number != 0) --thread_count_;
  return error_number == 0;
}

void LoopThread::join_exited_threads() {
  const std::lock_guard lock(mutex_);
  std::erase_if(unjoined_threads_,
                [](pthread_t thread) { return pthread_tryjoin_np(thread, nullptr) == 0; });
}

void LoopThread::run_standby() {
  set_current_thread_name("standby");
  join_exited_threads();
  const bool has_loop = watch_carrier();
  ThreadPriority priority = ThreadPriority::kComputation;
  {
    const std::lock_guard lock(mutex_);
    standby_id_ = 0;
    if (thread_count_ > kMaxWeightedThreadCount) priority = ThreadPriority::kIdle;
  }
  if (!has_loop) return;
  core_binding_.release_thread();
  set_thread_priority(carrier_id_, priority);
  set_current_thread_name(thread_name_);
  carry_loop();
}

bool LoopThread::watch_carrier() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kWakeSignal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::unique_lock lock(mutex_);
  if (has_body_ended_) return false;
  standby_id_ = gettid();
  sigevent event{.sigev_signo = kWakeSignal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = standby_id_;
  const itimerspec period{.it_interval = kCheckInterval, .it_value = kCheckInterval};
  timer_t timer{};
  TESSERA_CHECK(timer_create(carrier_clock_, &event, &timer) == 0 &&
                    timer_settime(timer, 0, &period, nullptr) == 0,
                "could not start a CPU timer: errno {}", errno);
  const absl::Cleanup delete_timer = [&] { timer_delete(timer); };

  for (int64_t check_count = 0; !has_body_ended_; ++check_count) {
    lock.unlock();
    if (check_count >= kImmediateCheckCount) {
      sigwaitinfo(&signals, nullptr);
    } else if (running_id_ == 0) {
      std::this_thread::sleep_for(kTimeSliceLength);
    }
    if (try_take_loop()) return true;
    lock.lock();
  }
  return false;
}

bool LoopThread::try_take_loop() {
  const LoopClaim claim{&running_id_, running_id_};
  if (claim.id == 0) return false;
  // CPU time, so that a short computation is not detached because the kernel has preempted it.
  const Duration start_time = read_clock(carrier_clock_);
  std::this_thread::sleep_for(kLongComputationDuration);
  return read_clock(carrier_clock_) - start_time >= kLongComputationDuration && claim.try_acquire();
}

}  // namespace tessera
