#include "sql/executor/index/global_entry_loader.h"

#include <deque>
#include <utility>

#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/shard_requests.h"

namespace tessera {
namespace {

constexpr size_t kChunkByteCount = size_t{4} << 20;
constexpr size_t kMaxRequestsInFlight = 3;

class EntryLoadingStream final : public ShardStream {
 public:
  EntryLoadingStream(std::unique_ptr<ShardStream> stream, ExecutionContext& context)
      : stream_(std::move(stream)), context_(context) {}

  Task<bool> read_batch(std::string& batch) override {
    while (co_await stream_->read_batch(batch)) {
      route_changes(batch);
      if (routed_byte_count_ >= kChunkByteCount) send_changes();
      co_await wait_for_requests(kMaxRequestsInFlight);
      co_await context_.yield_if_needed();
      if (!batch.empty()) co_return true;
    }
    send_changes();
    co_await wait_for_requests(0);
    co_return false;
  }

 private:
  void route_changes(std::string& batch) {
    std::string changes;
    take_global_entry_changes(batch, changes);
    routed_byte_count_ += changes.size();
    for (std::string_view input = changes; !input.empty();) {
      const auto operation = GlobalEntryOperation::split_operation(input);
      std::vector<std::string>& data_by_shard = data_by_index_[operation.index_id];
      data_by_shard.resize(context_.shard_count);
      data_by_shard.at(operation.entry_shard) += operation.bytes;
    }
  }

  void send_changes() {
    routed_byte_count_ = 0;
    for (auto& [index_id, data_by_shard] : std::exchange(data_by_index_, {})) {
      std::vector<ShardInput> inputs;
      for (ShardId shard_id = 0; shard_id < data_by_shard.size(); ++shard_id) {
        if (!data_by_shard[shard_id].empty())
          inputs.push_back({shard_id, std::move(data_by_shard[shard_id])});
      }
      const Fragment& fragment =
          context_.plan->global_entry_fragments.at({index_id, /*takes_locks=*/true});
      requests_.push_back(send_fragment(*context_.plan->root, fragment, std::move(inputs),
                                        /*is_last_request=*/false, context_));
    }
  }

  // The requests have no results, so one read reaches the end of each.
  Task<> wait_for_requests(size_t max_count) {
    for (std::string batch; requests_.size() > max_count; requests_.pop_front())
      co_await requests_.front()->read_batch(batch);
  }

  std::unique_ptr<ShardStream> stream_;
  ExecutionContext& context_;
  absl::btree_map<RelationId, std::vector<std::string>> data_by_index_;
  size_t routed_byte_count_ = 0;
  std::deque<std::unique_ptr<ShardStream>> requests_;
};

}  // namespace

std::unique_ptr<ShardStream> load_global_entries(std::unique_ptr<ShardStream> stream,
                                                 ExecutionContext& context) {
  return std::make_unique<EntryLoadingStream>(std::move(stream), context);
}

}  // namespace tessera
