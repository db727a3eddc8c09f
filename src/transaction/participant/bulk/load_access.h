#pragma once

#include <deque>

#include "transaction/participant/access/execution.h"

namespace tessera {

// Other transactions' entries wait behind these bytes, on the disk and the network.
inline constexpr size_t kMaxPendingLoadSize = size_t{1} << 20;

// Returns when the store has no write backlog, or the request is canceled.
Task<> wait_for_write_backlog(RequestContext& context);

// The ShardAccess of a request with RunProgram::is_load. Its program writes only relations that the
// transaction is creating. No other transaction can use those, so it takes no row locks, and its
// writes go to the log at once. A rollback does not undo them, except by undoing the creation.
class LoadAccess final : public ShardAccess {
 public:
  explicit LoadAccess(Execution& execution)
      : execution_(execution), context_(execution.get_context()) {}

  // Returns when all of the request's writes have been applied.
  Task<> finish_writes();

  [[nodiscard]] std::span<const ShardId> get_shards() const override {
    return execution_.get_shards();
  }
  Task<> fix_snapshot(ShardId shard_id, RelationId relation_id) override {
    return execution_.fix_snapshot(shard_id, relation_id);
  }
  std::unique_ptr<RowCursor> open_cursor(ShardId shard_id, RelationId relation_id,
                                         std::vector<KeyRange> ranges) override {
    return execution_.open_cursor(shard_id, relation_id, std::move(ranges));
  }
  std::string generate_row_key(ShardId shard_id) override {
    return execution_.generate_row_key(shard_id);
  }
  [[nodiscard]] TimePoint get_time() const override { return execution_.get_time(); }
  [[nodiscard]] const EventLoop* get_event_loop() const override {
    return execution_.get_event_loop();
  }
  // Also waits while the log or the store is behind.
  Task<> yield_if_needed() override;

  Task<LockedRow> lock_row(ShardId /*shard_id*/, RelationId /*relation_id*/,
                           std::string_view /*key*/, RowLockPolicy /*policy*/) override {
    co_return LockedRow{};
  }
  void release_unused_lock(ShardId /*shard_id*/, RelationId /*relation_id*/,
                           std::string_view /*key*/) override {}
  void write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                 std::optional<std::string> value) override;
  Task<bool> insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                        std::string value) override;
  Task<> overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                       std::optional<std::string> value) override;
  Task<std::optional<std::string>> lock_newest_row(ShardId shard_id, RelationId relation_id,
                                                   std::string_view key) override;
  // These two throw XX000: no load has ON CONFLICT or updates a key.
  Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id, RelationId relation_id,
                                                           std::string_view key,
                                                           bool locks_existing_row) override;
  Task<bool> move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                      std::string_view new_key, std::string value) override;

 private:
  struct PendingEntry {
    const RequestTarget* target;
    LogIndex index;
    size_t byte_count;
  };

  // Flushes the writes to the previous shard if `shard_id` is another one.
  RelationLoader& select_loader(ShardId shard_id, RelationId relation_id);
  void flush_writes();
  Task<> wait_for_entries(size_t max_pending_byte_count);
  Task<> wait_until_applied(const RequestTarget& target, LogIndex index);

  Execution& execution_;
  RequestContext& context_;
  // The shard of the last operation, and its loader. Null before the first.
  const RequestTarget* target_ = nullptr;
  RelationLoader* loader_ = nullptr;
  // The writes of this request since its last flush.
  size_t buffered_byte_count_ = 0;
  std::deque<PendingEntry> pending_entries_;
  size_t pending_byte_count_ = 0;
};

}  // namespace tessera
