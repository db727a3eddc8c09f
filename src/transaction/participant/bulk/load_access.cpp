#include "transaction/participant/bulk/load_access.h"

namespace tessera {
namespace {

// Also makes an empty write count as buffered.
constexpr size_t kRowOverhead = 2;

}  // namespace

Task<> wait_for_write_backlog(RequestContext& context) {
  while (context.environment.store.has_write_backlog() && !context.is_canceled())
    co_await context.environment.loop.sleep_for(kOverloadPollInterval);
}

RelationLoader& LoadAccess::select_loader(ShardId shard_id, RelationId relation_id) {
  if (target_ == nullptr || target_->primary->get_shard_id() != shard_id) {
    flush_writes();
    target_ = &context_.get_target(shard_id);
    context_.check_target(*target_);
    loader_ = &target_->primary->get_loaders().open_loader(target_->transaction->id);
    // The transaction's later statements read at this snapshot too.
    loader_->set_timestamp(context_.is_repeatable_read() ? context_.get_snapshot() : 0);
  }
  context_.check_target(*target_);
  const auto* lock = target_->transaction->locks.find_relation_lock(relation_id);
  if (lock == nullptr || !lock->new_version ||
      target_->primary->get_relation(relation_id).version != 0) {
    throw SqlError(SqlState::kInternalError, "transaction {} is not creating relation {}",
                   target_->transaction->id, relation_id);
  }
  return *loader_;
}

void LoadAccess::flush_writes() {
  if (buffered_byte_count_ == 0) return;
  context_.check_target(*target_);
  pending_byte_count_ += buffered_byte_count_;
  pending_entries_.push_back(
      {target_, loader_->flush_buffer(), std::exchange(buffered_byte_count_, 0)});
}

Task<> LoadAccess::wait_until_applied(const RequestTarget& target, LogIndex index) {
  co_await target.primary->wait_until_applied(index);
  context_.check_target(target);
}

Task<> LoadAccess::wait_for_entries(size_t max_pending_byte_count) {
  for (; pending_byte_count_ > max_pending_byte_count; pending_entries_.pop_front()) {
    const PendingEntry& entry = pending_entries_.front();
    co_await wait_until_applied(*entry.target, entry.index);
    pending_byte_count_ -= entry.byte_count;
  }
}

Task<> LoadAccess::finish_writes() {
  flush_writes();
  return wait_for_entries(0);
}

Task<> LoadAccess::yield_if_needed() {
  co_await wait_for_entries(kMaxPendingLoadSize);
  co_await wait_for_write_backlog(context_);
  co_await context_.yield_if_needed();
}

void LoadAccess::write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           std::optional<std::string> value) {
  const size_t row_size = key.size() + (value ? value->size() : 0);
  check_write_size(key.size(), row_size);
  if (value) RequestContext::check_disk_space(context_.get_target(shard_id), relation_id);
  RelationLoader& loader = select_loader(shard_id, relation_id);
  loader.write_row(relation_id, key, value);
  buffered_byte_count_ += row_size + kRowOverhead;
  if (loader.is_buffer_full()) flush_writes();
}

Task<bool> LoadAccess::insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                  std::string value) {
  if (select_loader(shard_id, relation_id).find_last_write(relation_id, key) != 0 &&
      co_await lock_newest_row(shard_id, relation_id, key)) {
    co_return false;
  }
  write_row(shard_id, relation_id, key, std::move(value));
  co_return true;
}

Task<> LoadAccess::overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                 std::optional<std::string> value) {
  write_row(shard_id, relation_id, key, std::move(value));
  co_return;
}

// A pipelined request of the same transaction can write the key during the read.
Task<std::optional<std::string>> LoadAccess::lock_newest_row(ShardId shard_id,
                                                             RelationId relation_id,
                                                             std::string_view key) {
  RowVersion version;
  for (LogIndex read_index = 0;;) {
    const LogIndex index = select_loader(shard_id, relation_id).find_last_write(relation_id, key);
    if (index == std::exchange(read_index, index)) co_return std::move(version.value);
    co_await wait_until_applied(*target_, index);
    version = co_await context_.read_newest_version(*target_, relation_id, key);
  }
}

Task<std::optional<ConflictingRow>> LoadAccess::find_conflicting_row(ShardId /*shard_id*/,
                                                                     RelationId relation_id,
                                                                     std::string_view /*key*/,
                                                                     bool /*locks_existing_row*/) {
  throw SqlError(SqlState::kInternalError, "the load of relation {} has ON CONFLICT", relation_id);
}

Task<bool> LoadAccess::move_row(ShardId /*shard_id*/, RelationId relation_id,
                                std::string_view /*old_key*/, std::string_view /*new_key*/,
                                std::string /*value*/) {
  throw SqlError(SqlState::kInternalError, "the load of relation {} updates a key", relation_id);
}

}  // namespace tessera
