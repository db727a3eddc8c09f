#include "transaction/participant/commit/shard_participant.h"

#include "common/check.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using State = ShardTransaction::State;

// Bound the time for which one step of a large transaction occupies the event loop.
constexpr size_t kChunkSize = size_t{256} << 10;
constexpr size_t kChunkRowCount = 2048;
constexpr size_t kMaxChunksInFlight = 8;

constexpr Duration kLeasePollInterval = 1ms;

// Serializes the rows from `row_index` on until the chunk is full, and advances `row_index`.
std::string encode_chunk(const ShardTransaction& transaction, size_t& row_index,
                         proto::WriteSet& write_set) {
  write_set.Clear();
  write_set.set_has_read_ranges(!transaction.read_ranges.empty());
  write_set.set_has_key_changes(!transaction.key_changes.get_successors().empty());
  const size_t end_index = std::min(transaction.rows.size(), row_index + kChunkRowCount);
  for (size_t byte_count = 0; row_index < end_index && byte_count < kChunkSize; ++row_index) {
    const auto& [row_id, entry] = *transaction.rows[row_index];
    proto::RowWrite& row = *write_set.add_rows();
    row.set_relation_id(row_id.first);
    row.set_key(row_id.second);
    const bool is_written = !entry.writes.empty() && entry.is_writer(transaction);
    row.set_is_lock_only(!is_written);
    if (is_written) {
      if (const auto& value = entry.writes.back().value) row.set_value(*value);
    } else if (entry.escrow) {
      entry.escrow->encode_increment(transaction.id, row);
    }
    row.set_lock_modes(entry.lock.get_modes(transaction));
    byte_count += row.key().size() + row.value().size() + row.increment().size();
  }
  if (row_index == transaction.rows.size()) {
    for (const auto& held : transaction.relation_locks) {
      proto::RelationLock& lock = *write_set.add_relations();
      lock.set_relation_id(held.relation_id);
      if (held.new_version) lock.set_new_version(*held.new_version);
      lock.set_modes(held.lock->get_modes(transaction));
    }
  }
  return write_set.SerializeAsString();
}

void restore_increment(const IncrementMerger& merger, const proto::RowWrite& write,
                       ShardTransaction& transaction, RowEntry& row) {
  if (!row.escrow) {
    row.escrow =
        std::make_unique<EscrowRow>(merger.compute_committed_row(write.relation_id(), write.key()));
  }
  TESSERA_CHECK(row.escrow->add_pending_increment(transaction.id, 0, decode_row(write.increment())),
                "transaction {} has two increments of one row", transaction.id);
  transaction.has_increments = true;
}

}  // namespace

SqlError make_unavailable_error(ShardId shard_id) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not complete the transaction: shard {} lost its primary or its locks",
                  shard_id)
      .with_hint("The transaction did not commit and can be retried.");
}

SqlError make_lost_entry_error(ShardId shard_id) {
  return {SqlState::kTransactionResolutionUnknown, "shard {} lost its primary during the commit",
          shard_id};
}

ShardParticipant::ShardParticipant(ShardEnvironment& environment, ShardState& state,
                                   Replica& replica, Epoch epoch)
    : load(environment.loop.get_time()),
      environment_(environment),
      state_(state),
      replica_(replica),
      shard_id_(state.get_shard_id()),
      epoch_(epoch) {
  key_changes_.mark_incomplete(state.get_key_change_timestamp());
  // In log order, so that each transaction follows its predecessors.
  absl::btree_multimap<Timestamp, TransactionId> ids;
  for (const auto& [id, prepared] : state.get_prepared_transactions())
    ids.emplace(prepared.prepare_timestamp, id);
  for (const auto& [timestamp, id] : ids) {
    restore_prepared(id, state.get_prepared_transactions().at(id));
  }
}

void ShardParticipant::restore_prepared(TransactionId id,
                                        const ShardState::PreparedTransaction& prepared) {
  ShardTransaction& transaction = *locks_.add_transaction(id, /*connection_id=*/0);
  transaction.state = State::kPrepared;
  transaction.timestamp = prepared.prepare_timestamp;
  transaction.chunk_count = prepared.write_sets.size();
  transaction.prepare_time = environment_.loop.get_time();
  transaction.has_writes = true;
  transaction.is_restored = true;
  proto::WriteSet& write_set = environment_.write_set_buffer;
  for (const std::string& bytes : prepared.write_sets) {
    TESSERA_CHECK(write_set.ParseFromString(bytes), "malformed write set on shard {}", shard_id_);
    transaction.is_validated |= write_set.has_read_ranges();
    transaction.has_unknown_key_changes |= write_set.has_key_changes();
    for (const proto::RowWrite& write : write_set.rows()) {
      const auto row = locks_.open_row(write.relation_id(), write.key());
      if (!prepared.predecessor_ids.empty() && (write.lock_modes() & RowEntry::kWriteModes) != 0) {
        restore_provisional_version(row->second);
      }
      TESSERA_CHECK(row->second.lock.restore_holder(transaction, write.lock_modes()),
                    "prepared transaction {} has a row lock conflict on shard {}", id, shard_id_);
      transaction.rows.push_back(row);
      if (write.has_increment()) {
        restore_increment(state_.get_increments(), write, transaction, row->second);
      } else if (!write.is_lock_only()) {
        // Only the existence of the write matters: the log has the value.
        row->second.writes.emplace_back();
      }
    }
    for (const proto::RelationLock& lock : write_set.relations()) {
      Lock& relation_lock = locks_.open_relation_lock(lock.relation_id());
      TESSERA_CHECK(relation_lock.restore_holder(transaction, lock.modes()),
                    "prepared transaction {} has a relation lock conflict on shard {}", id,
                    shard_id_);
      transaction.relation_locks.push_back(
          {.relation_id = lock.relation_id(), .lock = &relation_lock});
    }
  }
}

void ShardParticipant::stop_primary() {
  is_stopped_ = true;
  applied_.notify_all();
  while (!locks_.get_transactions().empty()) {
    end_transaction(*locks_.get_transactions().begin()->second);
  }
}

void ShardParticipant::report_applied(LogIndex index) {
  applied_index_ = index;
  applied_.notify_all();
}

Task<> ShardParticipant::wait_for_lease(Timestamp timestamp) {
  while (!has_lease(timestamp)) {
    if (is_stopped_) throw make_unavailable_error(shard_id_);
    co_await environment_.loop.sleep_for(kLeasePollInterval);
  }
}

LogIndex ShardParticipant::append_entry(proto::ShardEntry::Kind kind, TransactionId id,
                                        Timestamp timestamp, std::string write_set,
                                        bool has_increments, const proto::Vote* vote) {
  proto::ShardEntry& entry = environment_.entry_buffer;
  entry.Clear();
  entry.set_kind(kind);
  entry.set_transaction_id(id);
  entry.set_timestamp(timestamp);
  entry.set_write_set(std::move(write_set));
  entry.set_has_increments(has_increments);
  if (vote != nullptr) *entry.mutable_vote() = *vote;
  return replica_.append_entry(entry.SerializeAsString());
}

Task<bool> ShardParticipant::wait_until_applied(LogIndex index) {
  while (applied_index_ < index && !is_stopped_) {
    co_await applied_.wait_for_notification(environment_.loop);
  }
  co_return applied_index_ >= index;
}

Task<uint64_t> ShardParticipant::allocate_id_block(uint64_t max_known_block) {
  const auto self = shared_from_this();
  const uint64_t block =
      std::max({max_known_block, state_.get_max_id_block(), last_appended_id_block_}) + 1;
  last_appended_id_block_ = block;
  const TransactionId first_id = make_transaction_id(block << kIdBlockBitCount, shard_id_);
  if (!co_await wait_until_applied(
          append_entry(proto::ShardEntry::ALLOCATE_ID_BLOCK, first_id, 0))) {
    throw make_unavailable_error(shard_id_);
  }
  co_return block;
}

ShardTransactionPointer ShardParticipant::get_idle_transaction(TransactionId id) {
  ShardTransactionPointer transaction = locks_.find_transaction(id);
  if (!transaction || transaction->state != State::kActive ||
      transaction->running_request_count > 0) {
    throw make_unavailable_error(shard_id_);
  }
  return transaction;
}

bool ShardParticipant::fits_in_one_entry(const ShardTransaction& transaction) {
  size_t row_index = 0;
  encode_chunk(transaction, row_index, environment_.write_set_buffer);
  return row_index == transaction.rows.size();
}

Task<ShardTransactionPointer> ShardParticipant::wait_until_loggable(TransactionId id) {
  const ShardTransactionPointer transaction = get_idle_transaction(id);
  if (transaction->predecessors.empty()) co_return transaction;
  // A predecessor whose COMMIT entry is in this log needs no wait: if that entry is lost, so is
  // every later one.
  if (!co_await wait_for_predecessors(*transaction)) throw make_predecessor_error(shard_id_);
  co_return get_idle_transaction(id);
}

Task<Timestamp> ShardParticipant::prepare_transaction(TransactionId id) {
  const auto self = shared_from_this();
  const ShardTransactionPointer transaction = co_await wait_until_loggable(id);
  if (!transaction->has_state_to_prepare()) {
    end_transaction(*transaction);
    co_return 0;
  }
  co_return co_await log_prepare(*transaction);
}

void ShardParticipant::abort_if_fenced(ShardTransaction& transaction) {
  const TransactionId id = transaction.id;
  if (fencing_ids_.contains(id) || state_.get_decisions().is_fenced(id)) {
    finish_transaction(transaction, 0);
    throw SqlError(SqlState::kSerializationFailure,
                   "could not commit: transaction {} has been resolved as aborted", id);
  }
}

// A transaction that loses its primary between two PREPARE entries has not voted, so the next
// primary, which takes it for prepared, learns that it aborted.
Task<Timestamp> ShardParticipant::log_prepare(ShardTransaction& transaction,
                                              const proto::Vote* vote) {
  transaction.state = State::kPreparing;
  transaction.ended.notify_all();
  Timestamp timestamp = 0;
  size_t row_index = 0;
  do {
    // Other increments of a chunk's rows can have committed since the previous chunk.
    timestamp = environment_.clock.generate_timestamp();
    if (transaction.chunk_count == 0) transaction.timestamp = timestamp;
    std::string chunk = encode_chunk(transaction, row_index, environment_.write_set_buffer);
    if (vote != nullptr && row_index == transaction.rows.size()) {
      abort_if_fenced(transaction);
      transaction.has_voted = true;
      if (transaction.chunk_count == 0) release_rows_early(transaction);
    }
    ++transaction.chunk_count;
    co_await wait_until_applied(append_entry(proto::ShardEntry::PREPARE, transaction.id, timestamp,
                                             std::move(chunk), transaction.has_increments,
                                             transaction.has_voted ? vote : nullptr));
    if (transaction.state != State::kPreparing) {
      throw transaction.has_voted ? make_lost_entry_error(shard_id_)
                                  : make_unavailable_error(shard_id_);
    }
  } while (row_index < transaction.rows.size());
  transaction.state = State::kPrepared;
  transaction.prepare_time = environment_.loop.get_time();
  co_return timestamp;
}

Task<Timestamp> ShardParticipant::commit_transaction(TransactionId id, bool must_log) {
  const auto self = shared_from_this();
  const ShardTransactionPointer transaction = co_await wait_until_loggable(id);
  if (!transaction->has_writes && !must_log) {
    end_transaction(*transaction);
    co_await wait_for_lease(0);
    co_return 0;
  }

  size_t row_index = 0;
  std::string write_set = encode_chunk(*transaction, row_index, environment_.write_set_buffer);
  const bool is_chunked = row_index < transaction->rows.size();
  if (is_chunked) {
    write_set.clear();
    co_await log_prepare(*transaction);
  }
  abort_if_fenced(*transaction);

  const Timestamp commit_timestamp = environment_.clock.generate_timestamp();
  transaction->state = State::kCommitting;
  if (!is_chunked) {
    transaction->timestamp = commit_timestamp;
    record_commit(*transaction, commit_timestamp);
    release_rows_early(*transaction);
  }
  if (!co_await wait_until_applied(
          append_entry(proto::ShardEntry::COMMIT, id, commit_timestamp, std::move(write_set)))) {
    throw make_lost_entry_error(shard_id_);
  }
  if (is_stopped_) co_return commit_timestamp;
  if (is_chunked) {
    environment_.loop.spawn_task(apply_chunks(transaction, commit_timestamp));
  } else {
    end_committed_transaction(*transaction, commit_timestamp);
  }
  co_return commit_timestamp;
}

void ShardParticipant::finish_transaction(ShardTransaction& transaction,
                                          Timestamp commit_timestamp) {
  if (commit_timestamp == 0) {
    if (transaction.state > State::kPrepared) return;
    if (transaction.chunk_count > 0 && transaction.has_increments) {
      transaction.state = State::kApplying;
      environment_.loop.spawn_task(apply_outcome(transaction.shared_from_this(), 0));
      return;
    }
    if (transaction.chunk_count > 0) {
      append_entry(proto::ShardEntry::ABORT_PREPARED, transaction.id, 0);
    }
    end_transaction(transaction);
  } else if (transaction.state != State::kPrepared || has_restored_predecessor(transaction)) {
    return;
  } else if (transaction.chunk_count > 1) {
    environment_.loop.spawn_task(apply_chunks(transaction.shared_from_this(), commit_timestamp));
  } else if (transaction.has_increments) {
    transaction.state = State::kApplying;
    environment_.loop.spawn_task(apply_outcome(transaction.shared_from_this(), commit_timestamp));
  } else {
    // If this entry is lost, so is every later one, and the next primary asks the home shard.
    append_entry(proto::ShardEntry::COMMIT_PREPARED, transaction.id, commit_timestamp);
    state_.apply_commit_early(transaction.id, commit_timestamp);
    end_committed_transaction(transaction, commit_timestamp);
  }
}

void ShardParticipant::record_commit(const ShardTransaction& transaction,
                                     Timestamp commit_timestamp) {
  if (!transaction.has_increments) return;
  environment_.clock.observe_timestamp(commit_timestamp);
  for (const auto& row : transaction.rows) {
    if (row->second.escrow) row->second.escrow->record_commit(transaction.id);
  }
}

Task<> ShardParticipant::apply_outcome(ShardTransactionPointer transaction,
                                       Timestamp commit_timestamp) {
  const auto self = shared_from_this();
  const bool is_committed = commit_timestamp != 0;
  if (is_committed) record_commit(*transaction, commit_timestamp);
  co_await wait_until_applied(append_entry(
      is_committed ? proto::ShardEntry::COMMIT_PREPARED : proto::ShardEntry::ABORT_PREPARED,
      transaction->id, commit_timestamp, {}, /*has_increments=*/true));
  if (is_stopped_) co_return;
  if (is_committed) {
    end_committed_transaction(*transaction, commit_timestamp);
  } else {
    end_transaction(*transaction);
  }
}

// A few entries at a time, so that a large transaction neither floods the store nor stalls a loop.
Task<> ShardParticipant::apply_chunks(ShardTransactionPointer transaction,
                                      Timestamp commit_timestamp) {
  const auto self = shared_from_this();
  transaction->state = State::kApplying;
  record_commit(*transaction, commit_timestamp);
  for (uint32_t index = 0; index < transaction->chunk_count; ++index) {
    while (environment_.chunk_count >= kMaxChunksInFlight || environment_.store.is_overloaded()) {
      co_await environment_.chunk_finished.wait_for_notification(
          environment_.loop, environment_.loop.get_time() + kOverloadPollInterval);
    }
    if (is_stopped_) co_return;
    ++environment_.chunk_count;
    co_await wait_until_applied(
        append_entry(proto::ShardEntry::COMMIT_PREPARED, transaction->id, commit_timestamp));
    --environment_.chunk_count;
    environment_.chunk_finished.notify_all();
    if (is_stopped_) co_return;
  }
  end_committed_transaction(*transaction, commit_timestamp);
}

void ShardParticipant::disconnect_transaction(ShardTransaction& transaction) {
  transaction.connection_id = 0;
  if (transaction.can_abort_locally()) finish_transaction(transaction, 0);
}

void ShardParticipant::end_committed_transaction(ShardTransaction& transaction,
                                                 Timestamp commit_timestamp) {
  if (transaction.has_unknown_key_changes) key_changes_.mark_incomplete(commit_timestamp);
  key_changes_.add_changes(transaction.key_changes, commit_timestamp);
  transaction.commit_timestamp = commit_timestamp;
  end_transaction(transaction);
}

void ShardParticipant::end_transaction(ShardTransaction& transaction) {
  ShardTransactionPointer owner = transaction.shared_from_this();
  locks_.remove_transaction(transaction);
  transaction.predecessors.clear();
  if (!locks_.release_locks(transaction, kChunkRowCount)) {
    environment_.loop.spawn_task(release_remaining_locks(std::move(owner)));
  }
}

Task<> ShardParticipant::release_remaining_locks(ShardTransactionPointer transaction) {
  const auto self = shared_from_this();
  do {
    co_await environment_.loop.yield_thread();
  } while (!locks_.release_locks(*transaction, kChunkRowCount));
}

}  // namespace tessera
