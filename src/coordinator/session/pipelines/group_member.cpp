#include "coordinator/session/pipelines/group_member.h"

#include <utility>

namespace tessera {

class GroupMember::WithheldStream final : public ShardStream {
 public:
  WithheldStream(GroupMember& owner, ShardRequest withheld_request)
      : request(std::move(withheld_request)), owner_(owner) {
    owner.withheld_streams_.push_back(this);
  }
  WithheldStream(const WithheldStream&) = delete;
  WithheldStream& operator=(const WithheldStream&) = delete;
  ~WithheldStream() override { std::erase(owner_.withheld_streams_, this); }

  Task<bool> read_batch(std::string& batch) override {
    while (owner_.is_withholding_) {
      if (!std::exchange(owner_.is_blocked_, true)) owner_.changed_.notify_all();
      co_await owner_.changed_.wait_for_notification(owner_.loop_);
    }
    if (!stream) throw SqlError(SqlState::kQueryCanceled, "the statement has left its group");
    co_return co_await stream->read_batch(batch);
  }
  [[nodiscard]] size_t count_open_calls() const override {
    return stream ? stream->count_open_calls() : 0;
  }

  ShardRequest request;
  // Set by the release.
  std::unique_ptr<ShardStream> stream;

 private:
  GroupMember& owner_;
};

GroupMember::GroupMember(EventLoop& loop, SessionTransaction& transaction,
                         std::shared_ptr<const StatementPlan> plan, Row parameters)
    : loop_(loop),
      inner_(transaction.get_distributed_transaction()),
      takes_locks_(plan->takes_locks),
      execution_(transaction.start_execution(std::move(plan), std::move(parameters), *this)) {}

Task<> GroupMember::prefetch_rows() {
  try {
    do {
      has_more_rows_ = co_await execution_->read_rows(batches_.emplace_back(), kNoRowLimit);
    } while (has_more_rows_ && takes_locks_);
  } catch (const SqlError&) {
    // The statement raises the error again when it runs alone.
    has_failed_ = true;
  }
  is_blocked_ = true;
  changed_.notify_all();
}

Task<> GroupMember::wait_until_blocked() {
  while (!is_blocked_) co_await changed_.wait_for_notification(loop_);
}

void GroupMember::list_shards(std::vector<ShardId>& shard_ids) const {
  for (const WithheldStream* withheld : withheld_streams_) {
    for (const ShardInput& input : withheld->request.shards) shard_ids.push_back(input.shard_id);
  }
}

const ShardRequest* GroupMember::find_only_request() const {
  return withheld_streams_.size() == 1 ? &withheld_streams_.front()->request : nullptr;
}

void GroupMember::release_requests() {
  for (WithheldStream* withheld : withheld_streams_) {
    withheld->stream = inner_.start_request(std::move(withheld->request));
  }
  discard_requests();
}

void GroupMember::discard_requests() {
  is_withholding_ = false;
  changed_.notify_all();
}

std::unique_ptr<ShardStream> GroupMember::start_request(ShardRequest request) {
  // Its shards then keep an undo mark.
  request.is_whole_statement = false;
  if (!is_withholding_) return inner_.start_request(std::move(request));
  return std::make_unique<WithheldStream>(*this, std::move(request));
}

// A member's Execute has no row limit.
Task<bool> GroupMember::read_rows(RowBatch& batch, size_t max_row_count) {
  if (batches_.empty()) co_return co_await execution_->read_rows(batch, max_row_count);
  batch = std::move(batches_.front());
  batches_.pop_front();
  co_return has_more_rows_ || !batches_.empty();
}

}  // namespace tessera
