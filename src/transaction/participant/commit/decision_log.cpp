#include "transaction/participant/commit/decision_log.h"

#include <absl/functional/function_ref.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <span>

#include "common/check.h"

namespace tessera {
namespace {

constexpr size_t kRecentDecisionLimit = 128;
constexpr char kBatchKeyPrefix = 'd';

std::string encode_batch_key(TransactionId max_transaction_id) {
  std::string key(1 + sizeof(TransactionId), kBatchKeyPrefix);
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]), max_transaction_id);
  return key;
}

proto::DecisionBatch encode_batch(std::span<const Decision> decisions) {
  proto::DecisionBatch batch;
  Decision previous;
  for (const Decision& decision : decisions) {
    batch.add_transaction_id_deltas(
        static_cast<int64_t>(decision.transaction_id - previous.transaction_id));
    batch.add_commit_timestamp_deltas(
        static_cast<int64_t>(decision.commit_timestamp - previous.commit_timestamp));
    previous = decision;
  }
  return batch;
}

std::vector<Decision> decode_batch(const proto::DecisionBatch& batch) {
  std::vector<Decision> decisions;
  Decision decision;
  for (int index = 0; index < batch.transaction_id_deltas_size(); ++index) {
    decision.transaction_id += batch.transaction_id_deltas(index);
    decision.commit_timestamp += batch.commit_timestamp_deltas(index);
    decisions.push_back(decision);
  }
  return decisions;
}

std::optional<Timestamp> find_in_batch(std::span<const Decision> decisions, TransactionId id) {
  const auto found = std::ranges::find(decisions, id, &Decision::transaction_id);
  if (found == decisions.end()) return std::nullopt;
  return found->commit_timestamp;
}

TransactionId get_first_id(uint64_t block) {
  return make_transaction_id(block << kIdBlockBitCount, 0);
}

// Passes the batches with ids from `first_id` to `end_id` to `visitor` until it returns false.
Task<> visit_batches(MvccStore& store, ShardId shard_id, TransactionId first_id,
                     TransactionId end_id,
                     absl::FunctionRef<bool(std::span<const Decision>)> visitor) {
  KeyRange range{.start = encode_batch_key(first_id), .end = encode_batch_key(end_id)};
  while (true) {
    RowBuffer records;
    auto remainder =
        co_await store.scan_records(RecordSpace::kShardState, shard_id, range, records);
    for (size_t index = 0; index < records.get_row_count(); ++index) {
      proto::DecisionBatch batch;
      TESSERA_CHECK(batch.ParseFromString(std::string(records.get_value(index))),
                    "malformed decision batch on shard {}", shard_id);
      if (!visitor(decode_batch(batch))) co_return;
    }
    if (!remainder) co_return;
    range.start = std::move(*remainder);
  }
}

}  // namespace

void DecisionLog::record_commit(Decision decision) {
  recent_decisions_.push_back(decision);
  if (recent_decisions_.size() >= kRecentDecisionLimit) write_batches();
}

// The ids of one block are allocated in ascending order, so with one batch per block a lookup
// nearly always ends at the first batch whose key is at or above the id.
void DecisionLog::write_batches() {
  std::ranges::sort(recent_decisions_, {}, &Decision::transaction_id);
  for (auto first = recent_decisions_.begin(); first != recent_decisions_.end();) {
    const uint64_t block = get_id_block(first->transaction_id);
    const auto last = std::find_if(first, recent_decisions_.end(), [block](const Decision& other) {
      return get_id_block(other.transaction_id) != block;
    });
    store_.write_record(RecordSpace::kShardState, shard_id_,
                        encode_batch_key(std::prev(last)->transaction_id),
                        encode_batch({first, last}).SerializeAsString());
    first = last;
  }
  recent_decisions_.clear();
}

Task<std::optional<Timestamp>> DecisionLog::find_commit(TransactionId id) const {
  std::optional<Timestamp> timestamp = find_in_batch(recent_decisions_, id);
  if (timestamp) co_return timestamp;
  const auto search_batch = [&](std::span<const Decision> decisions) {
    timestamp = find_in_batch(decisions, id);
    return !timestamp;
  };
  co_await visit_batches(store_, shard_id_, id, get_first_id(get_id_block(id) + 1), search_batch);
  co_return timestamp;
}

// Within a block, the search ends at the first batch that must stay, so it reads little else.
Task<std::vector<TransactionId>> DecisionLog::find_expired_batches(Timestamp cutoff) const {
  MvccStore& store = store_;
  const ShardId shard_id = shard_id_;
  std::vector<TransactionId> batch_ids;
  std::optional<TransactionId> next_id = 0;
  const auto collect_batch = [&](std::span<const Decision> decisions) {
    const TransactionId batch_id = decisions.back().transaction_id;
    if (std::ranges::max(decisions, {}, &Decision::commit_timestamp).commit_timestamp >= cutoff) {
      next_id = get_first_id(get_id_block(batch_id) + 1);
      return false;
    }
    batch_ids.push_back(batch_id);
    return true;
  };
  while (const auto first_id = std::exchange(next_id, std::nullopt)) {
    co_await visit_batches(store, shard_id, *first_id, std::numeric_limits<TransactionId>::max(),
                           collect_batch);
  }
  co_return batch_ids;
}

void DecisionLog::expire_batch(TransactionId batch_id) {
  store_.write_record(RecordSpace::kShardState, shard_id_, encode_batch_key(batch_id),
                      std::nullopt);
  expire_ids(batch_id);
}

std::vector<TransactionId> DecisionLog::list_last_barrier_ids() const {
  std::vector<TransactionId> ids;
  for (auto end = barrier_ids_.end(); end != barrier_ids_.begin();) {
    ids.push_back(*std::prev(end));
    end = barrier_ids_.lower_bound(get_first_id(get_id_block(ids.back())));
  }
  return ids;
}

void DecisionLog::expire_ids(TransactionId last_id) {
  TransactionId& mark = expiry_marks_[get_id_block(last_id)];
  mark = std::max(mark, last_id);
  barrier_ids_.erase(barrier_ids_.lower_bound(get_first_id(get_id_block(last_id))),
                     barrier_ids_.upper_bound(mark));
}

bool DecisionLog::is_expired(TransactionId id) const {
  const auto mark = expiry_marks_.find(get_id_block(id));
  return mark != expiry_marks_.end() && id <= mark->second;
}

void DecisionLog::save_state(proto::SavedShardState& state) const {
  *state.mutable_recent_decisions() = encode_batch(recent_decisions_);
  state.mutable_commit_barrier_ids()->Assign(barrier_ids_.begin(), barrier_ids_.end());
  for (const auto& [block, mark] : expiry_marks_) state.add_expiry_marks(mark);
  state.set_lost_id_block(lost_id_block_);
}

void DecisionLog::restore_state(const proto::SavedShardState& state) {
  recent_decisions_ = decode_batch(state.recent_decisions());
  barrier_ids_ = {state.commit_barrier_ids().begin(), state.commit_barrier_ids().end()};
  lost_id_block_ = state.lost_id_block();
  expiry_marks_.clear();
  for (const TransactionId mark : state.expiry_marks()) expiry_marks_[get_id_block(mark)] = mark;
}

}  // namespace tessera
