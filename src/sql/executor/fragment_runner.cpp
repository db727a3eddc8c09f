// The worker's entry point: runs the fragments that coordinators send.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "common/pool_charge.h"
#include "common/shared_memory_pool.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/dml/row_errors.h"
#include "sql/executor/fragment_messages.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/operator.h"
#include "sql/executor/spill/spill_storage.h"
#include "sql/fragment/fragment_codec.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/shard_access.h"
#include "types/row_codec.h"
#include "types/time_zone.h"

namespace tessera {

namespace {

// The encoded size of one generation of the cache. A decoded program is about 15 times larger.
constexpr size_t kGenerationByteCount = size_t{512} << 10;

// Decoded programs by content. Two generations approximate LRU without work on a hit: when the
// current one is full it replaces the previous one, whose entries survive only if used again.
class ProgramCache {
 public:
  // Returns null on a miss.
  std::shared_ptr<const FragmentProgram> find_program(std::string_view bytes) {
    const absl::string_view key(bytes.data(), bytes.size());
    if (const auto entry = current_.find(key); entry != current_.end()) return entry->second;
    const auto previous_entry = previous_.find(key);
    if (previous_entry == previous_.end()) return nullptr;
    std::shared_ptr<const FragmentProgram> program = previous_entry->second;
    insert_program(bytes, program);
    return program;
  }

  void insert_program(std::string_view bytes, std::shared_ptr<const FragmentProgram> program) {
    if (bytes.size() > kGenerationByteCount) return;
    if (current_byte_count_ + bytes.size() > kGenerationByteCount) {
      previous_ = std::exchange(current_, {});
      current_byte_count_ = 0;
    }
    current_byte_count_ += bytes.size();
    current_.emplace(bytes, std::move(program));
  }

 private:
  using Generation = absl::flat_hash_map<std::string, std::shared_ptr<const FragmentProgram>>;

  Generation current_;
  Generation previous_;
  size_t current_byte_count_ = 0;
};

bool has_several_sources(const PlanNode& node) {
  return node.inputs.size() > 1 ||
         (node.inputs.size() == 1 && has_several_sources(*node.inputs[0]));
}

// Whether `node` returns rows as it reads them, and locks none.
bool is_plain_scan(const PlanNode& node) {
  if (std::holds_alternative<ScanNode>(node.operation)) return true;
  return (std::holds_alternative<FilterNode>(node.operation) ||
          std::holds_alternative<ProjectNode>(node.operation) ||
          std::holds_alternative<LimitNode>(node.operation)) &&
         is_plain_scan(*node.inputs[0]);
}

// Whether `node` is like the check of a foreign key: it locks rows FOR KEY SHARE, and uses only
// their primary key. No increment can change its result.
bool locks_only_keys(const PlanNode& node) {
  if (node.inputs.size() != 1) return false;
  const auto* lock = std::get_if<LockNode>(&node.operation);
  if (lock == nullptr) return locks_only_keys(*node.inputs[0]);
  const auto* scan = std::get_if<ScanNode>(&node.inputs[0]->operation);
  const auto is_key_column = [&](uint32_t index) {
    return std::ranges::count(scan->relation->primary_key, index) > 0;
  };
  return lock->policy.mode == kKeyShareLock && scan != nullptr &&
         std::ranges::all_of(scan->filter_columns, is_key_column) &&
         std::ranges::all_of(scan->output_columns, is_key_column);
}

class FragmentExecution final : public ProgramExecution {
 public:
  FragmentExecution(ProgramCache& cache, std::string_view program, std::string_view arguments,
                    std::span<const std::string_view> inputs, ShardAccess& access,
                    SpillStorage* spill_storage)
      : cache_(cache),
        program_bytes_(program),
        arguments_(arguments),
        memory_pool_(spill_storage == nullptr ? nullptr : spill_storage->get_memory_pool()) {
    context_.access = &access;
    context_.inputs = inputs;
    context_.spill_storage = spill_storage;
  }

  Task<bool> produce_batch(std::string& batch) override {
    if (arguments_.empty()) co_return false;
    if (row_error_) std::rethrow_exception(row_error_);
    if (!root_) {
      program_ = cache_.find_program(program_bytes_);
      const bool is_cached = program_ != nullptr;
      co_await ComputationStep(
          context_, [&] { decode_request(); },
          !is_cached || arguments_.size() > kMaxShortArgumentSize);
      if (!is_cached) cache_.insert_program(program_bytes_, program_);
      if (const auto& update = program_->provisional_update) {
        context_.access->accept_provisional_versions(*update);
      }
      if (program_->limits_commit_waits) context_.access->limit_commit_waits();
      if (has_several_sources(*program_->root)) {
        co_await context_.access->fix_snapshot(context_.access->get_shards()[0],
                                               find_scan(*program_->root)->relation->id);
      }
      if (locks_only_keys(*program_->root)) context_.access->ignore_pending_increments();
      is_plain_scan_ = is_plain_scan(*program_->root);
      root_ = create_operator(*program_->root, context_);
    }
    begin_result_batch(batch);
    while (has_more_rows() &&
           batch.size() + context_.encoded_reference_changes.size() +
                   context_.global_entry_changes.size() <
               kBatchByteCount &&
           context_.affected_row_count < get_max_affected_row_count()) {
      if (batch.size() >= kSmallBatchByteCount && !try_reserve_large_batches()) break;
      if (next_index_ < rows_.get_row_count()) {
        const std::span<const Value> row = rows_.get_row(next_index_++);
        if (next_index_ == 1) batch.reserve(batch.size() + 2 * get_row_memory_size(row));
        encode_row(row, batch);
      } else {
        next_index_ = 0;
        try {
          has_more_input_ = co_await root_->read_batch(
              rows_, has_memory_for_large_batches() ? kBatchRowCount : kSmallBatchRowCount);
        } catch (const SqlError& error) {
          if (context_.global_entry_changes.empty() || !error.row_ordinal) throw;
          row_error_ = std::current_exception();
          rows_.truncate_rows(0);
          break;
        }
        if (context_.access->should_spill()) co_await context_.access->spill_rows();
      }
    }
    finish_result_batch(context_, batch);
    if (changes_global_indexes(*program_->root)) append_global_entry_changes(context_, batch);
    // The rows exist as stored, as decoded and as encoded.
    const size_t buffer_size = has_more_rows() ? 3 * batch.size() : 0;
    const size_t reserved_size = has_scan_charge_ ? std::min(buffer_size, kScanChargeSize) : 0;
    buffer_charge_.set_size(argument_byte_count_ + buffer_size - reserved_size);
    co_return has_more_rows();
  }

 private:
  // Keeps a batch's count within its 32-bit field.
  static constexpr uint64_t kMaxAffectedRowCount = uint64_t{1} << 31;
  static constexpr uint64_t kProgressRowCount = 16384;
  static constexpr size_t kMaxShortArgumentSize = 4096;

  // Hundreds of scans can wait for their clients at once. Each reserves the memory for its rows as
  // stored, decoded, encoded and in transit, or else returns small batches.
  static constexpr size_t kScanChargeSize = 8 * kBatchByteCount;
  static constexpr size_t kSmallBatchByteCount = kBatchByteCount / 32;
  static constexpr size_t kSmallBatchRowCount = kBatchRowCount / 32;

  // Returns null if the batches are large without a reservation.
  [[nodiscard]] const SharedMemoryPool* find_limiting_pool() const {
    return is_plain_scan_ && !has_scan_charge_ ? memory_pool_ : nullptr;
  }
  // Sorts and transactions spill while half of the pool is in use, so they alone slow no scan.
  static size_t get_scan_headroom(const SharedMemoryPool& pool) { return pool.capacity / 8 * 3; }

  [[nodiscard]] bool has_memory_for_large_batches() const {
    const SharedMemoryPool* pool = find_limiting_pool();
    return pool == nullptr ||
           pool->get_unreserved_size() >= kScanChargeSize + get_scan_headroom(*pool);
  }

  bool try_reserve_large_batches() {
    const SharedMemoryPool* pool = find_limiting_pool();
    if (pool == nullptr) return true;
    has_scan_charge_ = scan_charge_.try_grow_to(kScanChargeSize, get_scan_headroom(*pool));
    return has_scan_charge_;
  }

  void decode_request() {
    if (!program_)
      program_ = std::make_shared<const FragmentProgram>(decode_fragment(program_bytes_));
    decode_arguments(arguments_, *program_, context_);
    argument_byte_count_ = arguments_.size();
    for (const SubqueryResult& result : context_.subqueries) {
      argument_byte_count_ += get_row_memory_size(result.values);
    }
    buffer_charge_.set_size(argument_byte_count_);
  }

  // An index build has no other output that would report its progress.
  [[nodiscard]] uint64_t get_max_affected_row_count() const {
    return std::holds_alternative<IndexTaskNode>(program_->root->operation) ? kProgressRowCount
                                                                            : kMaxAffectedRowCount;
  }

  [[nodiscard]] bool has_more_rows() const {
    return has_more_input_ || next_index_ < rows_.get_row_count();
  }

  ProgramCache& cache_;
  std::string_view program_bytes_;
  std::string_view arguments_;
  SharedMemoryPool* const memory_pool_;
  std::shared_ptr<const FragmentProgram> program_;
  ExecutionContext context_;
  size_t argument_byte_count_ = 0;
  // For the arguments, and for the rows that wait for the coordinator.
  StatementCharge buffer_charge_{context_};
  PoolCharge scan_charge_{memory_pool_, "worker"};
  bool is_plain_scan_ = false;
  bool has_scan_charge_ = false;
  OperatorPtr root_;
  RowBatch rows_;
  size_t next_index_ = 0;
  bool has_more_input_ = true;
  // It follows the global entries of the earlier rows, one of which can have the first error.
  std::exception_ptr row_error_;
};

class FragmentRunner final : public ProgramRunner {
 public:
  explicit FragmentRunner(SpillStorage* spill_storage) : spill_storage_(spill_storage) {}

  std::unique_ptr<ProgramExecution> start_program(std::string_view program,
                                                  std::string_view arguments,
                                                  std::span<const std::string_view> inputs,
                                                  ShardAccess& access) override {
    return std::make_unique<FragmentExecution>(cache_, program, arguments, inputs, access,
                                               spill_storage_);
  }

 private:
  ProgramCache cache_;
  SpillStorage* spill_storage_;
};

}  // namespace

std::unique_ptr<ProgramRunner> create_fragment_runner(SpillStorage* spill_storage) {
  load_time_zone_names();
  return std::make_unique<FragmentRunner>(spill_storage);
}

}  // namespace tessera
