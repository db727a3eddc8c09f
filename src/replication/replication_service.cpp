#include <memory>
#include <vector>

#include "common/check.h"
#include "replication/log/shared_log.h"
#include "replication/replica.h"
#include "replication/replication_loop.h"

namespace tessera {
namespace {

class WorkerReplicationService final : public ReplicationService {
 public:
  WorkerReplicationService(Runtime& runtime, std::vector<ReplicationLoopContext> loop_contexts,
                           const ReplicationOptions& options)
      : shared_log_(runtime, options), copy_rate_limiter_(options.copy_bytes_per_second) {
    for (ReplicationLoopContext& context : loop_contexts) {
      loops_.push_back(std::make_unique<ReplicationLoop>(runtime, loops_.size(), std::move(context),
                                                         shared_log_, copy_rate_limiter_,
                                                         pinned_byte_count_, options));
    }
  }

  void fill_report(size_t loop_index, LoopReport& report) override {
    loops_[loop_index]->fill_report(report);
  }

 private:
  SharedLog shared_log_;
  CopyRateLimiter copy_rate_limiter_;
  std::atomic<size_t> pinned_byte_count_ = 0;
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
