#include "transaction/participant/commit/shard_participant.h"

#include <absl/cleanup/cleanup.h>

#include "common/check.h"
#include "transaction/participant/bulk/entry_compression.h"
#include "transaction/participant/commit/replica_barrier.h"
#include "transaction/participant/early_release/provisional_versions.h"
#include "transaction/participant/state/row_write_codec.h"
#include "transaction/real_time_order.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Bound the time for which one step of a large transaction occupies the event loop.
constexpr size_t kChunkSize = size_t{256} << 10;
constexpr size_t kChunkRowCount = 1024;
constexpr size_t kMaxChunksInFlight = 8;

// Suspends the second phase or the lock release of a large transaction. Throttling those steps
// would also throttle the requests that wait for them.
Task<> yield_between_steps(ShardParticipant& primary, const ShardTransaction& transaction) {
  const auto is_blocked = [&](const auto& entry) {
    return std::ranges::any_of(entry.second->requests.waiters, [&](const LockWaiter* waiter) {
      return waiter->is_linked() && waiter->lock.is_held_by(transaction);
    });
  };
  const bool has_waiter = transaction.is_awaited ||
                          std::ranges::any_of(primary.get_locks().get_transactions(), is_blocked);
  return primary.get_environment().loop.yield_to_foreground(
      /*used_time=*/has_waiter ? Duration::zero() : Duration::max());
}

// An entry with a smaller one is not worth compressing.
constexpr size_t kMinBulkWriteSetSize = size_t{4} << 10;

// Serializes the rows from `row_index` on until the chunk is full, and advances `row_index`.
std::string encode_chunk(const ShardTransaction& transaction, size_t& row_index,
                         proto::WriteSet& write_set) {
  write_set.Clear();
  write_set.set_has_read_ranges(!transaction.reads.ranges.empty());
  write_set.set_has_speculative_locks(transaction.requests.has_speculative_locks);
  if (transaction.spill) write_set.set_spill_id(transaction.spill->id);
  const size_t end_index = std::min(transaction.locks.rows.size(), row_index + kChunkRowCount);
  for (size_t byte_count = 0; row_index < end_index && byte_count < kChunkSize; ++row_index) {
    const auto& [row_id, entry] = *transaction.locks.rows[row_index];
    proto::RowWrite& row = *write_set.add_rows();
    row.set_relation_id(row_id.first);
    row.set_key(row_id.second);
    const bool is_written = !entry.writes.empty() && entry.is_writer(transaction);
    row.set_is_lock_only(!is_written);
    if (is_written) {
      encode_version(entry.writes, entry.successors.empty() ? nullptr : &entry.successors.back(),
                     row);
    } else if (entry.escrow) {
      entry.escrow->encode_increment(transaction.id, row);
      row.set_has_guard(entry.claims && entry.claims->has_guard(transaction.id));
    }
    row.set_lock_modes(entry.lock.get_modes(transaction));
    byte_count += row.key().size() + row.value().size() + row.increment().size() +
                  row.successor_key().size() + row.predecessor_key().size() +
                  row.write_history().size();
  }
  if (row_index == transaction.locks.rows.size()) {
    if (transaction.spill)
      transaction.spill->undone_levels.save_levels(*write_set.mutable_undone_levels());
    for (const std::string& name : transaction.changed_objects) write_set.add_changed_objects(name);
    for (const auto& held : transaction.locks.relations) {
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
    IncrementSum sum;
    const Row committed_row = merger.compute_committed_row(write.relation_id(), write.key(), sum);
    row.escrow = std::make_unique<EscrowRow>(committed_row, sum);
  }
  TESSERA_CHECK(row.escrow->add_pending_increment(transaction.id, 0, decode_row(write.increment())),
                "transaction {} has two increments of one row", transaction.id);
  if (!row.claims) row.claims = std::make_unique<ClaimSet>();
  row.claims->add_unknown_claim(transaction.id, write.has_guard());
  transaction.writes.record_increment();
}

// Such a transaction can have used a definition that the catalog has lost, and so have written to a
// relation that no table has. A primary without the latest map learns of the abandonment from its
// followers, so `replica` must have a recent quorum.
void reject_abandoned_id(const ShardEnvironment& environment, const Replica& replica,
                         TransactionId id) {
  const uint64_t lost_id_block =
      std::max(environment.lost_id_block, replica.get_peer_lost_id_block());
  if (lost_id_block == 0 || get_id_block(id) > lost_id_block) return;
  throw SqlError(SqlState::kSerializationFailure,
                 "could not commit: a worker was abandoned after the transaction had started");
}

}  // namespace

SqlError make_unavailable_error(ShardId shard_id) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not complete the transaction: shard {} lost its primary or its locks",
                  shard_id)
      .with_detail("A REVOKE or another command may also have aborted the transaction.")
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
  if (shard_id_ >= environment.undecided_counts.size())
    environment.undecided_counts.resize(shard_id_ + 1);
  environment.undecided_counts[shard_id_] = 0;
  environment.max_start_timestamp = start_timestamp_;
  // The predecessor's locks are gone, and so is the round of its last release.
  record_release();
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
  count_undecided(transaction);
  transaction.commit.restore_prepared(prepared.prepare_timestamp, prepared.write_sets.size(),
                                      environment_.loop.get_time());
  transaction.writes.record_write(0);
  proto::WriteSet& write_set = environment_.write_set_buffer;
  for (const std::string& bytes : prepared.write_sets) {
    TESSERA_CHECK(write_set.ParseFromString(bytes), "malformed write set on shard {}", shard_id_);
    transaction.reads.is_validated |= write_set.has_read_ranges();
    transaction.requests.has_speculative_locks |= write_set.has_speculative_locks();
    transaction.changed_objects.assign(write_set.changed_objects().begin(),
                                       write_set.changed_objects().end());
    if (write_set.spill_id() != 0) {
      transaction.spill = std::make_unique<TransactionSpill>(TransactionSpill{
          .id = write_set.spill_id(), .undone_levels = UndoneLevels(write_set.undone_levels())});
    }
    for (const proto::RowWrite& write : write_set.rows()) {
      const auto row = locks_.open_row(write.relation_id(), write.key());
      if (!prepared.predecessor_ids.empty() && (write.lock_modes() & RowEntry::kWriteModes) != 0) {
        restore_provisional_version(row->second);
      }
      TESSERA_CHECK(row->second.lock.restore_holder(transaction, write.lock_modes()),
                    "prepared transaction {} has a row lock conflict on shard {}", id, shard_id_);
      transaction.locks.rows.push_back(row);
      if (write_set.has_speculative_locks())
        transaction.requests.add_speculative_lock(row->second.lock);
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
      transaction.locks.relations.push_back(
          {.relation_id = lock.relation_id(), .lock = &relation_lock});
      if (lock.has_new_version())
        transaction.locks.relations.back().new_version = lock.new_version();
    }
  }
}

void ShardParticipant::count_undecided(const ShardTransaction& transaction) {
  if (transaction.commit.is_active()) ++environment_.undecided_counts[shard_id_];
}

void ShardParticipant::stop_primary() {
  is_stopped_ = true;
  loaders_.clear_loaders();
  applied_.notify_all();
  while (!locks_.get_transactions().empty()) {
    end_transaction(*locks_.get_transactions().begin()->second, std::nullopt);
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

Task<> ShardParticipant::confirm_primary() {
  const auto self = shared_from_this();
  RealTimeOrder order(environment_.loop, environment_.quorum);
  order.reveal_timestamp(start_timestamp_);
  const QuorumValues bound = co_await order.wait_for_bound(order.request_round());
  co_await order.wait_until_stable();
  co_await wait_for_lease(bound.timestamp);
}

Timestamp ShardParticipant::get_revealed_timestamp(Timestamp limit) const {
  const Timestamp max_commit_timestamp = std::max(get_max_timestamp(), max_increment_timestamp_);
  return std::max(start_timestamp_, std::min(limit, max_commit_timestamp));
}

bool ShardParticipant::try_observe_release_bound() {
  if (release_round_ == 0) return true;
  const std::optional<QuorumValues> bound = environment_.quorum.find_bound(release_round_);
  if (!bound) return false;
  environment_.clock.observe_timestamp(bound->timestamp);
  release_round_ = 0;
  return true;
}

// The transaction has had its locks since before any later release.
Task<> ShardParticipant::wait_for_release_bound(ShardTransaction& transaction) {
  // A cutover waits for a running request, instead of refusing its commit.
  ++transaction.requests.running_count;
  const absl::Cleanup end_request = [&] { --transaction.requests.running_count; };
  RealTimeOrder order(environment_.loop, environment_.quorum);
  environment_.clock.observe_timestamp((co_await order.wait_for_bound(release_round_)).timestamp);
}

LogIndex ShardParticipant::append_entry(proto::ShardEntry::Kind kind, TransactionId id,
                                        Timestamp timestamp, std::string write_set,
                                        bool has_increments, const proto::CommitVote* vote) {
  proto::ShardEntry& entry = environment_.entry_buffer;
  entry.Clear();
  entry.set_kind(kind);
  entry.set_transaction_id(id);
  entry.set_timestamp(timestamp);
  entry.set_write_set(std::move(write_set));
  entry.set_has_increments(has_increments);
  if (vote != nullptr) *entry.mutable_vote() = *vote;
  return entry.write_set().size() >= kMinBulkWriteSetSize ? append_bulk_entry(entry)
                                                          : append_entry(entry);
}

LogIndex ShardParticipant::append_bulk_entry(const proto::ShardEntry& entry) {
  environment_.loop.record_indirect_work();
  return replica_.append_entry(serialize_bulk_entry(entry));
}

Task<bool> ShardParticipant::wait_until_applied(LogIndex index) {
  while (applied_index_ < index && !is_stopped_) {
    co_await applied_.wait_for_notification(environment_.loop);
  }
  co_return applied_index_ >= index;
}

Task<proto::IdRangeResponse> ShardParticipant::record_id_range(proto::IdRangeRequest request) {
  const auto self = shared_from_this();
  const uint64_t block = request.first_id() >> kIdBlockBitCount;
  proto::IdRangeResponse response;
  response.set_max_block(std::max({state_.get_max_id_block(), last_appended_id_block_,
                                   state_.get_decisions().get_lost_id_block()}));
  if (request.is_new_block() && (block <= response.max_block() || !state_.can_grant_id_blocks()))
    co_return response;
  last_appended_id_block_ = std::max(last_appended_id_block_, block);
  proto::ShardEntry entry;
  entry.set_kind(proto::ShardEntry::ALLOCATE_ID_BLOCK);
  entry.set_transaction_id(make_transaction_id(request.first_id(), shard_id_));
  *entry.mutable_id_range() = request;
  if (!co_await wait_until_applied(append_entry(entry))) throw make_unavailable_error(shard_id_);
  // No former primary may report these ids as unreserved.
  co_await confirm_primary();
  response.set_is_recorded(true);
  co_return response;
}

ShardTransactionPointer ShardParticipant::get_idle_transaction(TransactionId id) {
  ShardTransactionPointer transaction = locks_.find_transaction(id);
  if (!transaction || !transaction->commit.is_active() || transaction->requests.running_count > 0 ||
      migration_.is_logged()) {
    throw make_unavailable_error(shard_id_);
  }
  return transaction;
}

bool ShardParticipant::fits_in_one_entry(const ShardTransaction& transaction) {
  size_t row_index = 0;
  encode_chunk(transaction, row_index, environment_.write_set_buffer);
  return row_index == transaction.locks.rows.size();
}

Task<ShardTransactionPointer> ShardParticipant::wait_until_loggable(TransactionId id) {
  const ShardTransactionPointer transaction = get_idle_transaction(id);
  if (!try_observe_release_bound()) co_await wait_for_release_bound(*transaction);
  // A predecessor whose COMMIT entry is in this log needs no wait: if that entry is lost, so is
  // every later one.
  if (!transaction->dependencies.is_empty() &&
      !co_await transaction->dependencies.wait_for_predecessors(environment_.loop)) {
    throw make_predecessor_error(shard_id_);
  }
  // For reject_abandoned_id.
  while (!is_stopped_ && !replica_.has_recent_quorum())
    co_await environment_.loop.sleep_for(kLeasePollInterval);
  if (is_stopped_) throw make_unavailable_error(shard_id_);
  co_return get_idle_transaction(id);
}

Task<Timestamp> ShardParticipant::prepare_transaction(TransactionId id) {
  const auto self = shared_from_this();
  const ShardTransactionPointer transaction = co_await wait_until_loggable(id);
  if (!transaction->has_state_to_prepare()) {
    end_transaction(*transaction, std::nullopt);
    co_return 0;
  }
  co_return co_await log_prepare(*transaction);
}

// The vote is logged at once if possible, so that the syncs of successive holders of a lock
// overlap. Only the response then waits for the predecessors.
Task<Timestamp> ShardParticipant::vote_for_transaction(
    TransactionId id, proto::CommitVote vote, absl::Span<const TransactionId> predecessor_ids,
    absl::Span<const LockToken> lock_tokens) {
  const auto self = shared_from_this();
  const ShardTransactionPointer transaction = get_idle_transaction(id);
  if (!try_observe_release_bound()) {
    co_await wait_for_release_bound(*transaction);
    get_idle_transaction(id);
  }
  DependencySet& dependencies = transaction->dependencies;
  if (!replica_.has_recent_quorum() ||
      (!dependencies.is_empty() &&
       (!dependencies.allows_conditional_vote() || !fits_in_one_entry(*transaction)))) {
    co_await wait_until_loggable(id);
  }
  check_lock_tokens(lock_tokens);
  reject_abandoned_id(environment_, replica_, id);
  dependencies.inherit_predecessor_ids(predecessor_ids);
  for (const TransactionId condition_id : dependencies.list_vote_conditions()) {
    vote.add_predecessor_ids(condition_id);
  }
  const Timestamp timestamp = co_await log_prepare(*transaction, &vote);
  if (vote.predecessor_ids().empty()) co_return timestamp;
  // A deposed primary can be wrong about a predecessor, so this is no refusal.
  if (!co_await dependencies.wait_for_predecessors(environment_.loop) ||
      !transaction->commit.is_prepared()) {
    throw make_lost_entry_error(shard_id_);
  }
  const Timestamp predecessor_timestamp = dependencies.find_max_commit_timestamp();
  if (predecessor_timestamp <= timestamp) co_return timestamp;
  // No durable entry has this timestamp yet, so only the lease keeps the next primary's clock above
  // it.
  while (!has_lease(predecessor_timestamp)) {
    if (is_stopped_) throw make_lost_entry_error(shard_id_);
    co_await environment_.loop.sleep_for(kLeasePollInterval);
  }
  co_return predecessor_timestamp;
}

void ShardParticipant::check_lock_tokens(absl::Span<const LockToken> tokens,
                                         SqlState sqlstate) const {
  for (const LockToken token : tokens) {
    const RelationId id = make_revocation_relation_id(get_token_table_oid(token));
    if (locks_.find_new_version(id).value_or(get_relation(id).version) >
        get_token_revocation_count(token)) {
      throw SqlError(
          sqlstate,
          "could not serialize access: the transaction lost its lock on the table with OID {}",
          get_token_table_oid(token))
          .with_detail("DDL in another session could not reach this coordinator.");
    }
  }
}

void ShardParticipant::check_commit_barrier(ShardTransaction& transaction) {
  const TransactionId id = transaction.id;
  if (state_.get_decisions().is_expired(id)) {
    abort_transaction(transaction);
    throw SqlError(SqlState::kSerializationFailure,
                   "could not commit: transaction {} is older than the retention period", id);
  }
  if (pending_barrier_ids_.contains(id) || state_.get_decisions().has_commit_barrier(id)) {
    abort_transaction(transaction);
    throw SqlError(SqlState::kSerializationFailure,
                   "could not commit: transaction {} has been resolved as aborted", id);
  }
}

// A transaction that loses its primary between two PREPARE entries has not voted, so the next
// primary, which takes it for prepared, learns that it aborted.
Task<Timestamp> ShardParticipant::log_prepare(ShardTransaction& transaction,
                                              const proto::CommitVote* vote) {
  count_undecided(transaction);
  transaction.commit.start_preparing();
  transaction.progress.notify_all();
  Timestamp timestamp = 0;
  size_t row_index = 0;
  do {
    // Other increments of a chunk's rows can have committed since the previous chunk.
    timestamp = environment_.clock.generate_timestamp();
    std::string chunk = encode_chunk(transaction, row_index, environment_.write_set_buffer);
    if (vote != nullptr && row_index == transaction.locks.rows.size()) {
      check_commit_barrier(transaction);
      transaction.commit.record_commit_vote();
      transaction.commit.set_prepare_time(environment_.loop.get_time());
    }
    transaction.commit.add_chunk(timestamp);
    if (transaction.commit.has_commit_vote() && transaction.commit.get_chunk_count() == 1) {
      release_rows_early(transaction);
    }
    co_await wait_until_applied(
        append_entry(proto::ShardEntry::PREPARE, transaction.id, timestamp, std::move(chunk),
                     transaction.writes.has_increments(),
                     transaction.commit.has_commit_vote() ? vote : nullptr));
    if (row_index < transaction.locks.rows.size()) co_await environment_.loop.yield_to_foreground();
    if (transaction.commit.get_phase() != CommitPhase::kPreparing) {
      throw transaction.commit.has_commit_vote() ? make_lost_entry_error(shard_id_)
                                                 : make_unavailable_error(shard_id_);
    }
  } while (row_index < transaction.locks.rows.size());
  transaction.commit.finish_preparing(environment_.loop.get_time());
  co_return timestamp;
}

Task<Timestamp> ShardParticipant::commit_transaction(TransactionId id, bool must_log,
                                                     absl::Span<const LockToken> lock_tokens) {
  const auto self = shared_from_this();
  const ShardTransactionPointer transaction = co_await wait_until_loggable(id);
  check_lock_tokens(lock_tokens);
  if (!transaction->writes.has_changes() && !must_log) {
    // The clock has passed the request's bound, which the ceiling of a former primary has not.
    ++transaction->requests.running_count;
    co_await wait_for_lease(environment_.clock.generate_timestamp());
    --transaction->requests.running_count;
    end_transaction(*get_idle_transaction(id), std::nullopt);
    co_return 0;
  }
  reject_abandoned_id(environment_, replica_, id);

  size_t row_index = 0;
  std::string write_set = encode_chunk(*transaction, row_index, environment_.write_set_buffer);
  // The decision of a schema change has no writes, so that it reveals nothing by itself.
  const bool is_schema_change = !transaction->changed_objects.empty();
  const bool is_chunked = is_schema_change || row_index < transaction->locks.rows.size();
  if (is_chunked) {
    write_set.clear();
    co_await log_prepare(*transaction);
  }
  if (is_schema_change)
    co_await environment_.replica_barrier->wait_for_home_vote(*this, *transaction);
  check_commit_barrier(*transaction);

  const Timestamp commit_timestamp = environment_.clock.generate_timestamp();
  count_undecided(*transaction);
  transaction->commit.start_committing(commit_timestamp);
  transaction->commit.set_prepare_time(environment_.loop.get_time());
  if (!is_chunked) {
    mark_commit_visible(*transaction, commit_timestamp);
    record_commit(*transaction, commit_timestamp);
    release_rows_early(*transaction);
  }
  if (!co_await wait_until_applied(
          append_entry(proto::ShardEntry::COMMIT, id, commit_timestamp, std::move(write_set)))) {
    throw make_lost_entry_error(shard_id_);
  }
  if (is_schema_change &&
      !co_await environment_.replica_barrier->wait_for_decision(*this, *transaction)) {
    throw make_lost_entry_error(shard_id_);
  }
  if (is_stopped_) co_return commit_timestamp;
  if (is_chunked) {
    apply_commit(*transaction, TransactionOutcome::make_commit(commit_timestamp));
  } else {
    end_transaction(*transaction, TransactionOutcome::make_commit(commit_timestamp));
  }
  co_return commit_timestamp;
}

bool ShardParticipant::has_restored_predecessor(const ShardTransaction& transaction) const {
  return transaction.commit.is_restored() &&
         std::ranges::any_of(
             state_.get_prepared_transactions().at(transaction.id).predecessor_ids,
             [this](TransactionId id) { return locks_.find_transaction(id) != nullptr; });
}

void ShardParticipant::abort_transaction(ShardTransaction& transaction) {
  if (!transaction.commit.accepts_abort()) return;
  const auto outcome = TransactionOutcome::make_abort();
  if (transaction.commit.get_chunk_count() > 0) {
    if (transaction.writes.has_increments()) return start_applying(transaction, outcome);
    append_entry(proto::ShardEntry::ABORT_PREPARED, transaction.id, 0);
  }
  end_transaction(transaction, outcome);
}

void ShardParticipant::finish_transaction(ShardTransaction& transaction,
                                          TransactionOutcome outcome) {
  if (!outcome.is_commit()) return abort_transaction(transaction);
  if (!transaction.commit.is_prepared() || has_restored_predecessor(transaction)) return;
  apply_commit(transaction, outcome);
}

void ShardParticipant::apply_commit(ShardTransaction& transaction, TransactionOutcome outcome) {
  if (transaction.commit.get_chunk_count() > 1 || transaction.writes.has_increments() ||
      transaction.spill) {
    return start_applying(transaction, outcome);
  }
  // If this entry is lost, so is every later one, and the next primary asks the home shard.
  proto::ShardEntry& entry = environment_.entry_buffer;
  entry.Clear();
  entry.set_kind(proto::ShardEntry::COMMIT_PREPARED);
  entry.set_transaction_id(transaction.id);
  entry.set_timestamp(outcome.get_commit_timestamp());
  replica_.defer_entry(entry.SerializeAsString());
  environment_.loop.record_indirect_work();
  state_.apply_commit_early(transaction.id, outcome.get_commit_timestamp());
  end_transaction(transaction, outcome);
}

void ShardParticipant::start_applying(ShardTransaction& transaction, TransactionOutcome outcome) {
  transaction.commit.start_applying(outcome);
  ShardTransactionPointer owner = transaction.shared_from_this();
  environment_.loop.spawn_task(outcome.is_commit() && transaction.commit.get_chunk_count() > 1
                                   ? apply_chunks(std::move(owner), outcome.get_commit_timestamp())
                                   : apply_outcome(std::move(owner), outcome));
}

void ShardParticipant::record_commit(const ShardTransaction& transaction,
                                     Timestamp commit_timestamp) {
  if (!transaction.writes.has_increments()) return;
  environment_.clock.observe_timestamp(commit_timestamp);
  max_increment_timestamp_ = std::max(max_increment_timestamp_, commit_timestamp);
  for (const auto& row : transaction.locks.rows) {
    if (row->second.escrow) row->second.escrow->record_commit(transaction.id, commit_timestamp);
  }
}

Task<> ShardParticipant::apply_outcome(ShardTransactionPointer transaction,
                                       TransactionOutcome outcome) {
  const auto self = shared_from_this();
  const bool is_committed = outcome.is_commit();
  const Timestamp commit_timestamp = is_committed ? outcome.get_commit_timestamp() : 0;
  if (is_committed) record_commit(*transaction, commit_timestamp);
  co_await wait_until_applied(append_entry(
      is_committed ? proto::ShardEntry::COMMIT_PREPARED : proto::ShardEntry::ABORT_PREPARED,
      transaction->id, commit_timestamp, {}, /*has_increments=*/true));
  if (!is_stopped_) end_transaction(*transaction, outcome);
}

// A few entries at a time, so that a large transaction neither floods the store nor stalls a loop.
Task<> ShardParticipant::apply_chunks(ShardTransactionPointer transaction,
                                      Timestamp commit_timestamp) {
  const auto self = shared_from_this();
  record_commit(*transaction, commit_timestamp);
  for (uint32_t index = 0; index < transaction->commit.get_chunk_count(); ++index) {
    co_await yield_between_steps(*this, *transaction);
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
  end_transaction(*transaction, TransactionOutcome::make_commit(commit_timestamp));
}

void ShardParticipant::disconnect_transaction(ShardTransaction& transaction) {
  transaction.connection_id = 0;
  if (transaction.commit.can_abort_locally()) abort_transaction(transaction);
}

void ShardParticipant::end_transaction(ShardTransaction& transaction,
                                       std::optional<TransactionOutcome> outcome) {
  if (transaction.commit.is_undecided()) --environment_.undecided_counts[shard_id_];
  if (outcome) {
    if (!outcome->is_commit() && transaction.has_disclosed_locks()) record_release();
    transaction.commit.end_with_outcome(*outcome);
  } else {
    transaction.commit.end_without_outcome();
  }
  if (const auto commit_timestamp = transaction.commit.find_commit_timestamp()) {
    for (auto& [id, tracker] : change_trackers_)
      tracker.record_commit(transaction, *commit_timestamp);
  }
  change_trackers_.erase(transaction.id);
  loaders_.end_transaction(transaction.id);
  ShardTransactionPointer owner = transaction.shared_from_this();
  locks_.remove_transaction(transaction);
  transaction.dependencies.clear_predecessors();
  if (transaction.spill && !is_stopped_) spill_merger_.release_spill(transaction.spill->id);
  if (!locks_.release_locks(transaction, kChunkRowCount)) {
    environment_.loop.spawn_task(release_remaining_locks(std::move(owner)));
  }
}

Task<> ShardParticipant::release_remaining_locks(ShardTransactionPointer transaction) {
  const auto self = shared_from_this();
  do {
    co_await yield_between_steps(*this, *transaction);
  } while (!locks_.release_locks(*transaction, kChunkRowCount));
  transaction->progress.notify_all();
}

}  // namespace tessera
