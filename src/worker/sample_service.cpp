#include "worker/sample_service.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "transaction/table_sample.pb.h"
#include "transaction/time_slice.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// No further shard is started after this many rows.
constexpr double kEnoughRowCount = 8192;
// A shard with at most this many rows is counted exactly.
constexpr size_t kMaxCountedRowCount = 32768;
constexpr size_t kMaxCountedByteCount = size_t{4} << 20;
constexpr size_t kScanRowCount = 1024;
// The rest of a larger shard is read at the ends of this many paths of bisections.
constexpr size_t kPathCount = 128;
constexpr size_t kMaxPathLength = 40;
constexpr size_t kProbeRowCount = 32;
constexpr size_t kMaxValueMemorySize = 160;
constexpr Duration kMaxCommitWait = 5s;
constexpr Duration kCommitPollInterval = 2ms;

// Returns a key that is about midway between `low` and the greater `high`.
std::string find_middle_key(std::string_view low, std::string_view high) {
  constexpr size_t kByteCount = 15;
  const size_t prefix_size = std::ranges::mismatch(low, high).in1 - low.begin();
  const auto read_number = [&](std::string_view key) {
    absl::uint128 number = 0;
    for (size_t index = prefix_size; index < prefix_size + kByteCount; ++index)
      number = number << 8 | (index < key.size() ? static_cast<uint8_t>(key[index]) : 0);
    return number;
  };
  const absl::uint128 middle = (read_number(low) + read_number(high) + 1) / 2;
  std::string key(low.substr(0, prefix_size));
  for (size_t index = kByteCount; index-- > 0;)
    key += static_cast<char>(absl::Uint128Low64(middle >> static_cast<int>(8 * index)));
  return key;
}

// Each row that it reads has a weight: the number of the shard's rows that it stands for.
class TableSampler {
 public:
  TableSampler(EventLoop& loop, ShardSet& shards, const proto::TableSampleRequest& request)
      : loop_(loop),
        shards_(shards),
        store_(shards.get_environment().store),
        request_(request),
        time_slice_(loop, TimeSlice::Mode::kLong) {}

  Task<proto::TableSampleResponse> sample_shards() {
    proto::TableSampleResponse response;
    for (const ShardId shard_id : request_.shard_ids()) {
      if (row_count_ >= kEnoughRowCount) break;
      const auto primary = shards_.find_primary(shard_id);
      if (!primary) continue;
      co_await wait_for_earlier_commits(*primary);
      table_ = {.relation_id = request_.relation_id(), .shard_id = shard_id};
      co_await sample_shard();
      response.set_shard_count(response.shard_count() + 1);
    }
    response.set_row_count(row_count_);
    auto& long_counts = *response.mutable_long_value_counts();
    for (SampledRow& row : rows_) {
      response.add_rows(std::move(row.stored_row));
      for (const int column : row.long_columns) {
        if (column >= long_counts.size()) long_counts.Resize(column + 1, 0);
        ++long_counts[column];
      }
    }
    co_return response;
  }

 private:
  struct SampledRow {
    double rank = 0;
    std::string stored_row{};
    std::vector<int> long_columns{};
  };

  // A load that has just been acknowledged can still be prepared, or be in a spill. ANALYZE waits
  // beyond `commit_deadline_` only for transactions whose outcome is known.
  Task<> wait_for_earlier_commits(ShardParticipant& primary) {
    const KeyRange all_keys;
    while (!primary.is_stopped()) {
      bool should_wait = false;
      for (const ShardTransactionPointer& writer :
           primary.find_undecided_writers(request_.relation_id(), {&all_keys, 1}, start_timestamp_,
                                          /*includes_increments=*/false)) {
        writer->is_awaited |= request_.is_for_analyze();
        should_wait |=
            loop_.get_time() < commit_deadline_ ||
            (request_.is_for_analyze() && writer->commit.get_phase() == CommitPhase::kApplying);
      }
      if (!should_wait) break;
      co_await loop_.sleep_for(kCommitPollInterval);
    }
    if (!primary.is_stopped())
      co_await primary.get_spill_merger().merge_range(request_.relation_id(), all_keys);
  }

  Task<> sample_shard() {
    KeyRange range;
    const double first_row_count = row_count_;
    byte_count_ = 0;
    for (size_t scan_count = 0; scan_count < kPathCount && byte_count_ < kMaxCountedByteCount &&
                                row_count_ - first_row_count < kMaxCountedRowCount;
         ++scan_count) {
      if (!co_await read_rows(range, kScanRowCount, /*weight=*/1)) co_return;
    }
    co_await sample_range(std::move(range), kPathCount, /*weight=*/1, /*path_length=*/0);
  }

  // Knuth's estimator of a tree's size: once `path_count` allows only one half of a range to be
  // read, a random half stands for both.
  Task<> sample_range(KeyRange range, size_t path_count, double weight, size_t path_length) {
    if (!co_await read_rows(range, kProbeRowCount, weight) || path_length == kMaxPathLength)
      co_return;
    const std::string last_key = co_await store_.find_tail_start(table_, range, 1);
    if (last_key <= range.start) co_return;
    KeyRange upper_half{.start = find_middle_key(range.start, last_key), .end = range.end};
    range.end = upper_half.start;
    if (path_count > 1) {
      co_await sample_range(std::move(range), path_count / 2, weight, path_length + 1);
      co_await sample_range(std::move(upper_half), path_count / 2, weight, path_length + 1);
    } else {
      KeyRange half = std::move(random_() % 2 == 0 ? range : upper_half);
      co_await sample_range(std::move(half), 1, 2 * weight, path_length + 1);
    }
  }

  // Removes the rows from `range`. Returns whether it has more.
  Task<bool> read_rows(KeyRange& range, size_t max_row_count, double weight) {
    co_await time_slice_.yield_if_expired();
    if (!shards_.find_primary(table_.shard_id) || (!range.end.empty() && range.start >= range.end))
      co_return false;
    RowBuffer rows;
    std::optional<std::string> remainder = co_await store_.scan_uncached_rows(
        table_, range, shards_.get_environment().generate_snapshot(), max_row_count, rows);
    for (size_t index = 0; index < rows.get_row_count(); ++index)
      offer_row(rows.get_value(index), weight);
    byte_count_ += rows.get_byte_count();
    if (!remainder) co_return false;
    range.start = std::move(*remainder);
    co_return true;
  }

  // Efraimidis and Spirakis's weighted reservoir keeps the rows with the least ranks.
  void offer_row(std::string_view stored_row, double weight) {
    row_count_ += weight;
    SampledRow sampled{.rank = std::exponential_distribution(weight)(random_)};
    if (!rows_.empty() && rows_.size() >= request_.max_row_count()) {
      if (sampled.rank >= rows_.front().rank) return;
      std::ranges::pop_heap(rows_, {}, &SampledRow::rank);
      rows_.pop_back();
    }
    Row row = decode_row(stored_row);
    for (int column = 0; column < std::ssize(row); ++column) {
      if (row[column].get_memory_size() <= kMaxValueMemorySize) continue;
      row[column] = Value();
      sampled.long_columns.push_back(column);
    }
    encode_row(row, sampled.stored_row);
    rows_.push_back(std::move(sampled));
    std::ranges::push_heap(rows_, {}, &SampledRow::rank);
  }

  EventLoop& loop_;
  ShardSet& shards_;
  MvccStore& store_;
  const proto::TableSampleRequest& request_;
  TimeSlice time_slice_;
  const Timestamp start_timestamp_ = shards_.get_environment().generate_snapshot();
  const TimePoint commit_deadline_ = loop_.get_time() + kMaxCommitWait;
  // The same rows give the same sample, and so the same plans.
  std::mt19937_64 random_{request_.relation_id()};
  TableShard table_;
  // The sum of the weights.
  double row_count_ = 0;
  // Of the current shard.
  size_t byte_count_ = 0;
  // A heap.
  std::vector<SampledRow> rows_;
};

Task<proto::TableSampleResponse> sample_table(ShardSet& shards, proto::TableSampleRequest request) {
  TableSampler sampler(shards.get_environment().loop, shards, request);
  co_return co_await sampler.sample_shards();
}

}  // namespace

void register_sample_service(RpcNode& rpc_node, DiskWatchdog& watchdog, ShardSet& shards) {
  rpc_node.register_handler<proto::TableSampleRequest>(
      [&](proto::TableSampleRequest request, RpcCaller caller) {
        watchdog.start_request(sample_table(shards, std::move(request)), caller);
      });
}

}  // namespace tessera
