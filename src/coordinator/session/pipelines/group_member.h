#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "coordinator/state/session_transaction.h"

namespace tessera {

// The execution of one statement of a group. It withholds its requests until the group releases
// them, and keeps its first results until the client's Execute reads them.
class GroupMember final : public StatementExecution, private ShardDispatcher {
 public:
  GroupMember(EventLoop& loop, SessionTransaction& transaction,
              std::shared_ptr<const StatementPlan> plan, Row parameters);

  // Runs a write to its end, and a read to its first batch. Throws no SqlError.
  Task<> prefetch_rows();
  // Returns when prefetch_rows waits for the release, or has ended.
  Task<> wait_until_blocked();
  // Until the release: adds the shards of the withheld requests.
  void list_shards(std::vector<ShardId>& shard_ids) const;
  // Until the release: returns null unless exactly one request is withheld.
  [[nodiscard]] const ShardRequest* find_only_request() const;
  // Call one of these two once.
  void release_requests();
  void discard_requests();
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override;
  [[nodiscard]] uint64_t get_affected_row_count() const override {
    return execution_->get_affected_row_count();
  }

 private:
  class WithheldStream;

  [[nodiscard]] uint32_t get_shard_count() const override { return inner_.get_shard_count(); }
  [[nodiscard]] uint64_t get_lost_id_block() const override { return inner_.get_lost_id_block(); }
  // The group takes one snapshot for all of its reads.
  Task<> acquire_snapshot(SnapshotKind /*kind*/) override { co_return; }
  std::unique_ptr<ShardStream> start_request(ShardRequest request) override;
  Task<> yield_if_needed() override { return inner_.yield_if_needed(); }

  EventLoop& loop_;
  ShardDispatcher& inner_;
  const bool takes_locks_;
  bool is_withholding_ = true;
  bool is_blocked_ = false;
  bool has_failed_ = false;
  bool has_more_rows_ = true;
  // Notified when `is_withholding_` or `is_blocked_` changes.
  WaitQueue changed_;
  std::vector<WithheldStream*> withheld_streams_;
  std::deque<RowBatch> batches_;
  std::unique_ptr<StatementExecution> execution_;
};

}  // namespace tessera
