#include "coordinator/state/session_computation.h"

#include "common/allocation_tracking.h"
#include "runtime/computation.h"
#include "types/large_value_scope.h"

namespace tessera {
namespace {

constexpr Duration kCancellationCheckInterval = 10ms;

// Claimed by the pool's thread that starts the work, or by a cancellation before that.
struct QueuedWork {
  bool try_claim() { return !is_claimed.exchange(true); }

  std::atomic<bool> is_claimed = false;
  // Used only on the event loop.
  bool is_withdrawn = false;
};

}  // namespace

Task<RetainedMemory> run_session_computation(SessionContext& session,
                                             absl::FunctionRef<void()> work,
                                             ComputationOptions options) {
  EventLoop& loop = session.loop.event_loop;
  PoolCharge charge(session.loop.get_memory_pool());
  std::atomic<bool> is_canceled = false;
  size_t byte_count = 0;
  const auto compute_charge = [&](size_t size) {
    return size - std::min(size, options.uncharged_size);
  };
  const auto run_tracked_work = [&] {
    // A value is charged before it is built. check_allocations follows each call.
    size_t max_value_size = 0;
    const auto record_size = [&](size_t size) { max_value_size = std::max(max_value_size, size); };
    const LargeValueScope scope(record_size);
    byte_count = track_allocations(work, [&](size_t current_byte_count) {
      if (is_canceled) throw SqlError(SqlState::kQueryCanceled, "canceling statement");
      charge.grow_to(compute_charge(std::max(current_byte_count, max_value_size)));
    });
  };
  Computation computation(run_tracked_work);
  std::shared_ptr<QueuedWork> queued_work;
  if (options.starts_on_pool) {
    queued_work = std::make_shared<QueuedWork>();
    loop.submit_blocking(
        BlockingPool::kBackground,
        [&computation, queued_work] {
          if (queued_work->try_claim()) computation.run_work();
        },
        [&computation, queued_work] {
          if (!queued_work->is_withdrawn) computation.mark_ended();
        });
  }
  if (options.starts_on_pool || !loop.start_computation(computation)) {
    while (!co_await computation.wait_for_end(loop, loop.get_time() + kCancellationCheckInterval)) {
      if (!options.is_cancelable || !session.transaction.is_canceled()) continue;
      is_canceled = true;
      if (queued_work && queued_work->try_claim()) {
        queued_work->is_withdrawn = true;
        break;
      }
      computation.request_interrupt();
    }
  }
  if (is_canceled) session.transaction.throw_if_canceled();
  computation.rethrow_error();
  if (compute_charge(byte_count) <= kMaxSmallChargeSize)
    co_return RetainedMemory{byte_count, nullptr};
  charge.shrink_to(0);
  const auto retained_charge = std::make_shared<PoolCharge>(session.loop.get_memory_pool());
  retained_charge->grow_to(compute_charge(byte_count));
  co_return RetainedMemory{byte_count, retained_charge};
}

Task<> run_unauthorized_binding(SessionContext& session,
                                absl::FunctionRef<void(const BindingContext&)> work,
                                std::span<const DescriptorPtr> tables,
                                std::vector<RelationUse>* relation_uses) {
  const BindingContext context = session.create_binding_context(tables, relation_uses);
  co_await run_session_computation(session, [&] { work(context); });
}

}  // namespace tessera
