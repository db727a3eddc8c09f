#include <memory>
#include <vector>

#include "common/check.h"
#include "replication/log/shared_log.h"
#include "replication/replica.h"
#include "replication/replication_loop.h"

namespace tessera {
namespace {

constexpr Duration kCloseTimeout = 500ms;
constexpr Duration kClosePollInterval = 1ms;

class WorkerReplicationService final : public ReplicationService {
 public:
  WorkerReplicationService(Runtime& runtime, std::vector<ReplicationLoopContext> loop_contexts,
                           const ReplicationOptions& options)
      : runtime_(runtime),
        shared_log_(runtime, options),
        copy_rate_limiter_(options.copy_bytes_per_second) {
    for (ReplicationLoopContext& context : loop_contexts) {
      loops_.push_back(std::make_unique<ReplicationLoop>(runtime, loops_.size(), std::move(context),
                                                         shared_log_, copy_rate_limiter_,
                                                         pinned_byte_count_, options));
    }
  }

  void fill_report(size_t loop_index, LoopReport& report) override {
    loops_[loop_index]->fill_report(report);
  }

  [[nodiscard]] Duration get_log_stall_duration(size_t loop_index) const override {
    return loops_[loop_index]->get_log_stall_duration();
  }

  Task<uint64_t> close_log() override {
    for (size_t index = 0; index < loops_.size(); ++index) {
      runtime_.get_loop(index).post_callback(
          [this, index] { loops_[index]->close_log([this] { ++closed_loop_count_; }); });
    }
    EventLoop& loop = runtime_.get_loop(0);
    for (const TimePoint deadline = loop.get_time() + kCloseTimeout; loop.get_time() < deadline;) {
      co_await loop.sleep_for(kClosePollInterval);
      if (closed_loop_count_ == loops_.size()) co_return shared_log_.get_log_id();
    }
    co_return 0;
  }

 private:
  Runtime& runtime_;
  SharedLog shared_log_;
  CopyRateLimiter copy_rate_limiter_;
  std::atomic<size_t> pinned_byte_count_ = 0;
  std::atomic<size_t> closed_loop_count_ = 0;
  std::vector<std::unique_ptr<ReplicationLoop>> loops_;
};

}  // namespace

std::unique_ptr<ReplicationService> create_replication_service(
    Runtime& runtime, std::vector<ReplicationLoopContext> loop_contexts,
    const ReplicationOptions& options) {
  TESSERA_CHECK(loop_contexts.size() == runtime.get_loop_count(), "{} loop contexts for {} loops",
                loop_contexts.size(), runtime.get_loop_count());
  return std::make_unique<WorkerReplicationService>(runtime, std::move(loop_contexts), options);
}

}  // namespace tessera
