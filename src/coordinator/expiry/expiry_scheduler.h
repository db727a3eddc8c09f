#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "coordinator/state/id_block_client.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

// Runs the expiry of this coordinator's share of the tables. It lives until the loop stops.
class ExpiryScheduler {
 public:
  ExpiryScheduler(LoopContext& loop, const IdBlockClient& id_blocks)
      : loop_(loop), id_blocks_(id_blocks) {}

  // Keeps those of `entries` that are tables with row expiry.
  void set_tables(std::span<const DescriptorPtr> entries);
  void start_due_passes();

 private:
  Task<> run_queued_passes();

  LoopContext& loop_;
  const IdBlockClient& id_blocks_;
  std::vector<DescriptorPtr> tables_;
  // By table OID. TimePoint::max() while its pass is queued or running.
  std::map<uint32_t, TimePoint> due_times_;
  std::deque<DescriptorPtr> queue_;
  size_t runner_count_ = 0;
};

}  // namespace tessera
