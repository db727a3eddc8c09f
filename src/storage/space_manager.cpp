#include "storage/space_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "common/metrics.h"
#include "runtime/disk_ballast.h"
#include "runtime/disk_space_wait.h"
#include "storage/key_format.h"
#include "storage/write_pipeline.h"

namespace tessera {
namespace {

constexpr Duration kReclaimInterval = 10s;
constexpr Duration kMinFileAge = 30s;
constexpr Duration kReclaimPollInterval = 50ms;
// The free space is measured more often once less than kLowSpaceSize is left above the reserve.
constexpr Duration kMeasurementInterval = 1s;
constexpr Duration kLowSpaceMeasurementInterval = 50ms;
constexpr uint64_t kLowSpaceSize = uint64_t{2} << 30;
// For the writes between two measurements, and for the transactions that have already written.
constexpr uint64_t kFixedReserveSize = uint64_t{32} << 20;
// A full disk accepts writes again with this much above the reserve.
constexpr uint64_t kHysteresisSize = uint64_t{16} << 20;
constexpr Duration kMeasurementIntervalPerSpill = 1ms;
constexpr uint64_t kMaxBallastSize = uint64_t{256} << 20;

// The write buffers need not be flushed for this: the horizon is the maximum of all engine records.
Task<> persist_horizon(EngineContext& context, EventLoop& loop) {
  return loop.run_blocking(BlockingPool::kBackground, [&context, horizon = context.horizon.load()] {
    context.access_store([&] {
      const auto batch = context.key_value_store.create_batch(/*writer_id=*/0);
      write_engine_record(*batch, std::numeric_limits<uint32_t>::max(), horizon);
      batch->commit_batch();
      context.key_value_store.raise_garbage_collection_horizon(horizon);
    });
  });
}

Task<> reclaim_periodically(EngineContext& context, EventLoop& loop) {
  while (true) {
    co_await loop.sleep_for(kReclaimInterval);
    co_await reclaim_space(context, loop,
                           {.min_file_age = context.is_disk_full ? 0s : kMinFileAge});
  }
}

Task<> measure_spills(EngineContext& context, EventLoop& loop, std::vector<TableShard> spills) {
  if (spills.empty()) {
    context.spill_size = 0;
    co_return;
  }
  co_await loop.run_blocking(BlockingPool::kRead, [&context, spills = std::move(spills)] {
    uint64_t size = 0;
    for (const TableShard spill : spills) {
      const std::string prefix = make_table_prefix(spill);
      size += context.access_store(
          [&] { return context.key_value_store.estimate_size(prefix, get_prefix_end(prefix)); });
    }
    context.spill_size = size;
  });
}

Task<> measure_free_space(EngineContext& context, EventLoop& loop,
                          std::function<uint64_t()> count_pending_bytes,
                          std::function<std::vector<TableShard>()> list_spills) {
  prometheus::Gauge& full_gauge =
      get_gauge("disk_full", "1 while the worker refuses writes for lack of disk space.");
  co_await loop.yield_thread();
  uint64_t ballast_size = 0;
  TimePoint next_spill_time = loop.get_time();
  while (true) {
    if (loop.get_time() >= next_spill_time) {
      std::vector<TableShard> spills = list_spills();
      next_spill_time = loop.get_time() + std::ssize(spills) * kMeasurementIntervalPerSpill;
      co_await measure_spills(context, loop, std::move(spills));
    }
    const auto free_size = std::make_shared<uint64_t>();
    const uint64_t pending_size = count_pending_bytes() + context.spill_size;
    co_await loop.run_blocking(
        BlockingPool::kRead, [&context, free_size, ballast_size, pending_size] {
          if (!context.is_disk_full && !has_recent_disk_space_wait())
            resize_disk_ballast(ballast_size);
          const uint64_t byte_count = context.runtime.get_file_system().get_free_byte_count();
          // The sum wraps around if `byte_count` is unknown.
          *free_size = std::max(byte_count, byte_count + get_disk_ballast_size());
          context.is_spill_space_exhausted =
              context.spill_size > 0 && *free_size < pending_size &&
              *free_size + context.key_value_store.measure_transient_size() < pending_size;
        });
    const bool was_full = context.is_disk_full;
    const uint64_t reserve_size = kFixedReserveSize + pending_size +
                                  context.key_value_store.get_compaction_space() +
                                  (was_full ? kHysteresisSize : 0);
    // Only table files can be freed, so a worker without any needs no ballast.
    ballast_size = std::min(
        {reserve_size / 4, context.key_value_store.get_compaction_space(), kMaxBallastSize});
    const bool is_full = *free_size < reserve_size || has_recent_disk_space_wait();
    context.is_disk_space_low = is_full || *free_size < 2 * reserve_size;
    if (is_full != was_full) {
      context.is_disk_full = is_full;
      full_gauge.Set(is_full ? 1 : 0);
      spdlog::log(is_full ? spdlog::level::err : spdlog::level::info,
                  "the disk {} full: {} MiB are free, and the reserve is {} MiB",
                  is_full ? "is" : "is no longer", *free_size >> 20, reserve_size >> 20);
    }
    co_await loop.sleep_for(*free_size < reserve_size + kLowSpaceSize ? kLowSpaceMeasurementInterval
                                                                      : kMeasurementInterval);
  }
}

}  // namespace

Task<Timestamp> reclaim_space(EngineContext& context, EventLoop& loop, ReclaimOptions options) {
  while (true) {
    std::future<Timestamp> result = context.key_value_store.reclaim_space(options);
    while (result.wait_for(0s) != std::future_status::ready) {
      co_await loop.sleep_for(kReclaimPollInterval);
    }
    const Timestamp awaited_horizon = context.access_store([&] { return result.get(); });
    if (awaited_horizon > context.horizon || awaited_horizon == kMaxTimestamp) {
      co_return awaited_horizon;
    }
    co_await persist_horizon(context, loop);
    options.rewritten_ranges.clear();
  }
}

void start_space_manager(EngineContext& context, std::function<uint64_t()> count_pending_bytes,
                         std::function<std::vector<TableShard>()> list_spills) {
  EventLoop& loop = context.runtime.get_loop(0);
  loop.spawn_task(reclaim_periodically(context, loop));
  loop.spawn_task(
      measure_free_space(context, loop, std::move(count_pending_bytes), std::move(list_spills)));
}

}  // namespace tessera
