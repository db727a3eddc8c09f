#pragma once

#include <algorithm>
#include <coroutine>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "common/sql_error.h"
#include "sql/executor/statement_execution.h"
#include "unit/executor/in_memory_spill_storage.h"

// Test doubles that run plans, with the real fragment runner, on tables in memory. They never
// suspend, and throw std::logic_error if the executor violates the contracts of ShardDispatcher or
// ShardAccess.
namespace tessera {

namespace in_memory_internal {

struct EagerCoroutine {
  struct promise_type {
    EagerCoroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

template <typename T>
EagerCoroutine store_outcome(Task<T> task, std::optional<T>& result, std::exception_ptr& error) {
  try {
    result = co_await task;
  } catch (...) {
    error = std::current_exception();
  }
}

inline void check_contract(bool is_satisfied, const char* violation) {
  if (!is_satisfied) throw std::logic_error(violation);
}

}  // namespace in_memory_internal

// Runs a task that never suspends.
template <typename T>
T run_synchronous_task(Task<T> task) {
  std::optional<T> result;
  std::exception_ptr error;
  in_memory_internal::store_outcome(std::move(task), result, error);
  if (error) std::rethrow_exception(error);
  return std::move(result.value());
}

struct StatementResult {
  std::vector<Row> rows;
  uint64_t affected_row_count = 0;
};

// What one statement did.
struct StatementTrace {
  struct Request {
    std::vector<ShardId> shards;
    bool takes_locks = false;
    bool is_whole_statement = false;
  };
  std::vector<Request> requests;
  // The argument of acquire_snapshot, if it was called.
  std::optional<SnapshotKind> snapshot_kind;
  size_t cursor_count = 0;
  size_t read_row_count = 0;
  // In the order of lock_row calls.
  std::vector<std::string> locked_keys;
  size_t max_open_stream_count = 0;
  size_t yield_count = 0;
};

// Each statement is its own transaction: its writes are applied only if it succeeds.
class InMemoryCluster final : public ShardDispatcher, public SessionServices {
 public:
  using TableId = std::pair<RelationId, ShardId>;
  // Encoded rows by key.
  using Table = std::map<std::string, std::string, std::less<>>;

  explicit InMemoryCluster(uint32_t shard_count = 8, uint32_t loop_count = 3)
      : shard_count_(shard_count), loop_count_(loop_count) {
    function_context.random_state[0] = 1;
    function_context.random_state[1] = 2;
  }

  // Reads all rows, at most `max_row_count` at a time. Throws SqlError.
  StatementResult execute_plan(std::shared_ptr<const StatementPlan> plan, Row parameters = {},
                               size_t max_row_count = kNoRowLimit) {
    trace = {};
    writes_.clear();
    has_unfinished_locking_request_ = false;
    has_committed_ = false;
    function_context.generate_random_bits();
    const std::unique_ptr<StatementExecution> execution = start_statement(
        std::move(plan), std::move(parameters), function_context, *this, *this, options);
    StatementResult result;
    RowBatch batch;
    for (bool has_more = true; has_more;) {
      has_more = run_synchronous_task(execution->read_rows(batch, max_row_count));
      check_contract(batch.get_row_count() <= max_row_count, "batch exceeds max_row_count");
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        result.rows.emplace_back(batch.get_row(index).begin(), batch.get_row(index).end());
      }
    }
    check_contract(!has_unfinished_locking_request_, "locking request was not read to its end");
    result.affected_row_count = execution->get_affected_row_count();
    apply_writes();
    return result;
  }

  [[nodiscard]] uint32_t get_shard_count() const override { return shard_count_; }

  Task<> acquire_snapshot(SnapshotKind kind) override {
    check_contract(!trace.snapshot_kind, "second snapshot");
    check_contract(trace.requests.empty(), "snapshot after a request");
    trace.snapshot_kind = kind;
    co_return;
  }

  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    if (request.shards.empty()) {
      check_contract(!request.takes_locks, "locking request without shards");
      for (ShardId id = 0; id < get_shard_count(); ++id) request.shards.push_back({.shard_id = id});
    }
    check_contract(trace.requests.empty() ||
                       !(request.is_whole_statement || trace.requests[0].is_whole_statement),
                   "is_whole_statement is set, but there are several requests");
    trace.requests.push_back({{}, request.takes_locks, request.is_whole_statement});
    for (const ShardInput& shard : request.shards) {
      trace.requests.back().shards.push_back(shard.shard_id);
    }
    return std::make_unique<Stream>(*this, std::move(request));
  }

  Task<> yield_if_needed() override {
    ++trace.yield_count;
    check_contract(!has_committed_, "a cancellation could hide the commit of a whole statement");
    co_return;
  }

  [[nodiscard]] TimePoint get_time() const override { return {}; }
  Task<Value> call_function(const SessionFunction& function,
                            std::span<const Value> arguments) override {
    co_return function_handler(function, arguments);
  }
  std::unique_ptr<RowSource> open_virtual_table(const RelationDescriptor& /*relation*/,
                                                std::vector<ColumnLookup> /*lookups*/) override {
    return std::make_unique<Source>(source_rows);
  }
  std::unique_ptr<RowSource> open_copy_source() override {
    return std::make_unique<Source>(source_rows);
  }

  FunctionContext function_context;
  ExecutionOptions options;
  InMemorySpillStorage spill_storage;
  std::map<TableId, Table> tables;
  // A request for another version of a relation listed here throws kStalePlan.
  std::map<RelationId, uint64_t> relation_versions;
  // If set, returns the result of lock_row, to simulate a concurrent transaction.
  std::function<LockedRow(std::string_view key, LockWaitPolicy wait_policy)> lock_handler;
  std::function<Value(const SessionFunction&, std::span<const Value>)> function_handler;
  // The rows of every virtual table and of COPY.
  std::vector<Row> source_rows;
  // Of the last statement.
  StatementTrace trace;

 private:
  static constexpr auto check_contract = in_memory_internal::check_contract;

  class Source final : public RowSource {
   public:
    explicit Source(const std::vector<Row>& rows) : rows_(rows) {}

    Task<bool> read_rows(RowBatch& batch) override {
      while (next_index_ < rows_.size() && batch.get_row_count() < kBatchRowCount) {
        std::ranges::copy(rows_[next_index_++], batch.append_row().begin());
      }
      co_return next_index_ < rows_.size();
    }

   private:
    const std::vector<Row>& rows_;
    size_t next_index_ = 0;
  };

  class Cursor final : public RowCursor {
   public:
    Cursor(const Table& table, std::vector<KeyRange> ranges, StatementTrace& trace)
        : table_(table),
          ranges_(std::move(ranges)),
          trace_(trace),
          next_row_(table.lower_bound(ranges_.at(0).start)) {}

    Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
      rows.clear_rows();
      while (true) {
        if (next_row_ == table_.end() || !ranges_[range_index_].contains_key(next_row_->first)) {
          if (++range_index_ == ranges_.size()) co_return false;
          next_row_ = table_.lower_bound(ranges_[range_index_].start);
          continue;
        }
        if (rows.get_row_count() == max_row_count) co_return true;
        rows.append_row(next_row_->first, next_row_->second);
        ++next_row_;
        ++trace_.read_row_count;
      }
    }

   private:
    const Table& table_;
    std::vector<KeyRange> ranges_;
    StatementTrace& trace_;
    size_t range_index_ = 0;
    Table::const_iterator next_row_;
  };

  // One event loop's part of a request.
  class Access final : public ShardAccess {
   public:
    Access(InMemoryCluster& cluster, bool takes_locks)
        : cluster_(cluster), takes_locks_(takes_locks) {}

    [[nodiscard]] std::span<const ShardId> get_shards() const override { return shards; }

    std::unique_ptr<RowCursor> open_cursor(ShardId shard_id, RelationId relation_id,
                                           std::vector<KeyRange> ranges) override {
      StatementTrace& trace = cluster_.trace;
      const bool is_first_cursor = ++trace.cursor_count == 1;
      check_contract(trace.snapshot_kind || is_first_cursor || has_own_snapshot_,
                     "cursor is not covered by a snapshot");
      for (size_t index = 1; index < ranges.size(); ++index) {
        check_contract(ranges[index - 1].start < ranges[index].start &&
                           !ranges[index - 1].contains_key(ranges[index].start),
                       "key ranges are not sorted and disjoint");
      }
      return std::make_unique<Cursor>(cluster_.tables[{relation_id, shard_id}], std::move(ranges),
                                      trace);
    }

    Task<> fix_snapshot(ShardId /*shard_id*/, RelationId /*relation_id*/) override {
      has_own_snapshot_ |= cluster_.trace.cursor_count == 0 && shards.size() == 1;
      co_return;
    }
    Task<> overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                         std::optional<std::string> value) override {
      co_return write_row(shard_id, relation_id, key, std::move(value));
    }
    Task<std::optional<std::string>> lock_newest_row(ShardId /*shard_id*/,
                                                     RelationId /*relation_id*/,
                                                     std::string_view /*key*/) override {
      check_contract(false, "concurrent index build");
      co_return std::nullopt;
    }
    void release_unused_lock(ShardId /*shard_id*/, RelationId /*relation_id*/,
                             std::string_view /*key*/) override {}

    Task<LockedRow> lock_row(ShardId /*shard_id*/, RelationId /*relation_id*/, std::string_view key,
                             RowLockPolicy policy) override {
      check_contract(takes_locks_, "lock without takes_locks");
      cluster_.trace.locked_keys.emplace_back(key);
      co_return cluster_.lock_handler ? cluster_.lock_handler(key, policy.wait_policy)
                                      : LockedRow{};
    }

    void write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                   std::optional<std::string> value) override {
      check_contract(takes_locks_, "write without takes_locks");
      cluster_.writes_[{relation_id, shard_id}][std::string(key)] = std::move(value);
    }

    Task<bool> insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                          std::string value) override {
      const auto& writes = cluster_.writes_[{relation_id, shard_id}];
      const auto write = writes.find(key);
      if (write != writes.end() ? write->second.has_value()
                                : cluster_.tables[{relation_id, shard_id}].contains(key)) {
        co_return false;
      }
      write_row(shard_id, relation_id, key, std::move(value));
      co_return true;
    }

    Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id,
                                                             RelationId relation_id,
                                                             std::string_view key,
                                                             bool /*locks_existing_row*/) override {
      const auto& writes = cluster_.writes_[{relation_id, shard_id}];
      if (const auto write = writes.find(key); write != writes.end()) {
        if (const auto& value = write->second) co_return ConflictingRow{*value, true};
        co_return std::nullopt;
      }
      const auto& rows = cluster_.tables[{relation_id, shard_id}];
      if (const auto row = rows.find(key); row != rows.end()) co_return ConflictingRow{row->second};
      co_return std::nullopt;
    }

    Task<bool> move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                        std::string_view new_key, std::string value) override {
      write_row(shard_id, relation_id, old_key, std::nullopt);
      return insert_row(shard_id, relation_id, new_key, std::move(value));
    }

    std::string generate_row_key(ShardId /*shard_id*/) override {
      return fmt::format("{:016x}", ++cluster_.row_key_count_);
    }
    Task<> yield_if_needed() override { return cluster_.yield_if_needed(); }
    [[nodiscard]] TimePoint get_time() const override { return {}; }

    std::vector<ShardId> shards;
    std::vector<std::string_view> inputs;
    std::unique_ptr<ProgramExecution> execution;

   private:
    InMemoryCluster& cluster_;
    bool takes_locks_;
    // It covers only the cursors of this request.
    bool has_own_snapshot_ = false;
  };

  // Runs the request while it is read, one event loop after the other.
  class Stream final : public ShardStream {
   public:
    Stream(InMemoryCluster& cluster, ShardRequest request)
        : cluster_(cluster), request_(std::move(request)) {
      cluster.trace.max_open_stream_count =
          std::max(cluster.trace.max_open_stream_count, ++cluster.open_stream_count_);
      for (const ShardInput& shard : request_.shards) {
        const uint32_t loop_index = shard.shard_id % cluster.loop_count_;
        Access& access =
            loops_.try_emplace(loop_index, cluster, request_.takes_locks).first->second;
        access.shards.push_back(shard.shard_id);
        access.inputs.push_back(shard.data);
      }
    }
    ~Stream() override {
      --cluster_.open_stream_count_;
      cluster_.has_unfinished_locking_request_ |= request_.takes_locks && !has_ended_;
    }

    Task<bool> read_batch(std::string& batch) override {
      check_version(request_.relation);
      for (const RelationVersion& relation : request_.joined_relations) check_version(relation);
      batch.clear();
      while (batch.empty() && !loops_.empty()) {
        Access& access = loops_.begin()->second;
        if (!access.execution) {
          access.execution = cluster_.runner_->start_program(request_.program, request_.arguments,
                                                             access.inputs, access);
        }
        if (!co_await access.execution->produce_batch(batch)) loops_.erase(loops_.begin());
      }
      has_ended_ = batch.empty();
      cluster_.has_committed_ |=
          request_.is_whole_statement && request_.takes_locks && loops_.empty();
      co_return !has_ended_;
    }

   private:
    void check_version(const RelationVersion& relation) const {
      const auto version = cluster_.relation_versions.find(relation.relation_id);
      if (version != cluster_.relation_versions.end() && version->second != relation.version) {
        throw SqlError(SqlState::kStalePlan, "relation has version {}", version->second);
      }
    }

    InMemoryCluster& cluster_;
    ShardRequest request_;
    std::map<uint32_t, Access> loops_;
    bool has_ended_ = false;
  };

  void apply_writes() {
    for (auto& [table_id, writes] : writes_) {
      Table& table = tables[table_id];
      for (auto& [key, value] : writes) {
        if (value) {
          table[key] = std::move(*value);
        } else {
          table.erase(key);
        }
      }
    }
    writes_.clear();
  }

  uint32_t shard_count_;
  uint32_t loop_count_;
  std::unique_ptr<ProgramRunner> runner_ = create_fragment_runner(&spill_storage);
  // The current statement's writes; nullopt is a deletion.
  std::map<TableId, std::map<std::string, std::optional<std::string>, std::less<>>> writes_;
  uint64_t row_key_count_ = 0;
  size_t open_stream_count_ = 0;
  bool has_unfinished_locking_request_ = false;
  bool has_committed_ = false;
};

}  // namespace tessera
