#include "storage/shard_partitioner.h"

#include <algorithm>
#include <utility>

#include "storage/key_format.h"

namespace tessera {
namespace {

class ShardPartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit ShardPartitioner(const RangeSizeEstimator& estimate_size)
      : estimate_size_(estimate_size) {}

  [[nodiscard]] const char* Name() const override { return "TesseraShardPartitioner"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    const uint64_t file_size = request.current_output_file_size;
    // RocksDB has ended a file within the run.
    if (file_size < previous_file_size_) run_offset_ -= static_cast<int64_t>(previous_file_size_);
    previous_file_size_ = file_size;
    if (get_run_prefix(request.prev_user_key->ToStringView()) ==
        get_run_prefix(request.current_user_key->ToStringView())) {
      return rocksdb::kNotRequired;
    }
    if (min_run_size_ == 0) min_run_size_ = compute_min_run_size(estimate_size_("", kKeySpaceEnd));
    const auto offset = static_cast<int64_t>(file_size);
    const bool is_large_run =
        std::cmp_greater_equal(offset - std::exchange(run_offset_, offset), min_run_size_);
    // The next shard's few records must not tie the next run to the older rows that lie between.
    const bool is_large_gap =
        !is_large_run && expects_gap_ &&
        estimate_size_(request.prev_user_key->ToStringView(),
                       request.current_user_key->ToStringView()) >= min_run_size_;
    if (!is_large_run && !is_large_gap) {
      expects_gap_ &= file_size < min_run_size_;
      return rocksdb::kNotRequired;
    }
    expects_gap_ = is_large_run;
    run_offset_ = 0;
    previous_file_size_ = 0;
    return rocksdb::kRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice& /*smallest_key*/,
                        const rocksdb::Slice& /*largest_key*/) override {
    return true;
  }

 private:
  const RangeSizeEstimator& estimate_size_;
  // Computed on demand, because RocksDB also creates partitioners while it holds its mutex.
  uint64_t min_run_size_ = 0;
  uint64_t previous_file_size_ = 0;
  // Where the current run starts in the current file. Negative if it started in an earlier one.
  int64_t run_offset_ = 0;
  // The current file is small, and is the first one or follows a large run.
  bool expects_gap_ = true;
};

class ShardPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  explicit ShardPartitionerFactory(RangeSizeEstimator estimate_size)
      : estimate_size_(std::move(estimate_size)) {}

  [[nodiscard]] const char* Name() const override { return "TesseraShardPartitionerFactory"; }
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<ShardPartitioner>(estimate_size_);
  }

 private:
  const RangeSizeEstimator estimate_size_;
};

}  // namespace

// Moved files are never merged, so the size grows with the store to bound their number.
uint64_t compute_min_run_size(uint64_t store_size) {
  constexpr uint64_t kMaxRunCount = 4096;
  return std::max(kMinRunSize, store_size / kMaxRunCount);
}

std::shared_ptr<rocksdb::SstPartitionerFactory> create_shard_partitioner(
    RangeSizeEstimator estimate_size) {
  return std::make_shared<ShardPartitionerFactory>(std::move(estimate_size));
}

}  // namespace tessera
