#include "transaction/participant/decision_log.h"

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
  if (const auto timestamp = find_in_batch(recent_decisions_, id)) co_return timestamp;

  MvccStore& store = store_;
  const ShardId shard_id = shard_id_;
  const uint64_t next_block = get_id_block(id) + 1;
  KeyRange range{.start = encode_batch_key(id),
                 .end = encode_batch_key(make_transaction_id(next_block << kIdBlockBitCount, 0))};
  while (true) {
    RowBuffer records;
    auto remainder =
        co_await store.scan_records(RecordSpace::kShardState, shard_id, range, records);
    for (size_t index = 0; index < records.get_row_count(); ++index) {
      proto::DecisionBatch batch;
      TESSERA_CHECK(batch.ParseFromString(std::string(records.get_value(index))),
                    "malformed decision batch on shard {}", shard_id);
      if (const auto timestamp = find_in_batch(decode_batch(batch), id)) co_return timestamp;
    }
    if (!remainder) co_return std::nullopt;
    range.start = std::move(*remainder);
  }
}

void DecisionLog::save_state(proto::SavedShardState& state) const {
  *state.mutable_recent_decisions() = encode_batch(recent_decisions_);
  state.mutable_fenced_transaction_ids()->Assign(fenced_ids_.begin(), fenced_ids_.end());
}

void DecisionLog::restore_state(const proto::SavedShardState& state) {
  recent_decisions_ = decode_batch(state.recent_decisions());
  fenced_ids_ = {state.fenced_transaction_ids().begin(), state.fenced_transaction_ids().end()};
}

}  // namespace tessera
