#include "transaction/participant/commit/shard_state.h"

#include "common/check.h"
#include "storage/change_index.h"
#include "transaction/participant/bulk/entry_compression.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

constexpr uint32_t kShardStateFormatVersion = 1;

}  // namespace

void ShardState::apply_entry(LogIndex index, std::string_view payload) {
  proto::ShardEntry& entry = environment_.entry_buffer;
  TESSERA_CHECK(entry.ParseFromArray(payload.data(), static_cast<int>(payload.size())),
                "malformed log entry on shard {}", shard_id_);
  if (entry.kind() == proto::ShardEntry::COMPRESSED)
    return apply_entry(index, decompress_entry(entry));
  const TransactionId id = entry.transaction_id();
  // A SPILL entry changes no table, so its writer can still skip rereading the rows that it locks.
  if (entry.kind() != proto::ShardEntry::SPILL) observe_timestamp(entry.timestamp());
  if (entry.has_id_range()) apply_id_range(entry.id_range());
  // A commit barrier can name any id that a client typed, so it does not prove that the id was
  // allocated.
  if (entry.kind() != proto::ShardEntry::COMMIT_BARRIER) {
    max_id_block_ = std::max(max_id_block_, get_id_block(id));
  }
  switch (entry.kind()) {
    case proto::ShardEntry::COMMIT:
      decisions_.record_commit({id, entry.timestamp()});
      apply_write_set(parse_write_set(entry.write_set()), id, entry.timestamp());
      break;
    case proto::ShardEntry::PREPARE:
      apply_prepare(entry);
      break;
    case proto::ShardEntry::COMMIT_PREPARED:
      apply_commit_prepared(index, id, entry.timestamp());
      break;
    case proto::ShardEntry::ABORT_PREPARED:
      if (entry.has_increments()) abort_increments(id);
      remove_prepared(id, TransactionOutcome::make_abort());
      break;
    case proto::ShardEntry::COMMIT_BARRIER:
      decisions_.record_commit_barrier(id);
      break;
    case proto::ShardEntry::EXPIRE:
      if (entry.replicated_schema_index() == schema_commit_.log_index) schema_commit_ = {};
      for (const TransactionId batch_id : entry.expired_batch_ids())
        decisions_.expire_batch(batch_id);
      for (const TransactionId last_id : entry.expired_barrier_ids())
        decisions_.expire_ids(last_id);
      if (entry.retention_nanoseconds() != 0) {
        retention_clock_.add_sample(Duration(entry.sample_interval_nanoseconds()), max_timestamp_,
                                    Duration(entry.retention_nanoseconds()));
      }
      break;
    case proto::ShardEntry::LOAD:
      unpublished_relations_.apply_load(entry);
      break;
    case proto::ShardEntry::DISCARD_LOAD:
      unpublished_relations_.apply_discard(entry);
      break;
    case proto::ShardEntry::ALLOCATE_ID_BLOCK:
      break;
    case proto::ShardEntry::SPILL:
      spills_.add_rows(entry);
      environment_.clock.observe_timestamp(spills_.get_max_timestamp());
      ++environment_.shard_generation;
      break;
    case proto::ShardEntry::MERGE_SPILL:
      spills_.merge_rows(entry.spill());
      ++environment_.shard_generation;
      break;
    case proto::ShardEntry::DROP_SPILL:
      spills_.drop_spill(entry.spill());
      ++environment_.shard_generation;
      break;
    case proto::ShardEntry::MIGRATE:
      migrated_transactions_ = std::exchange(*entry.mutable_migrated_transactions(), {});
      break;
    default:
      TESSERA_CHECK(false, "unknown log entry kind {} on shard {}", static_cast<int>(entry.kind()),
                    shard_id_);
  }
}

// Up to release 0.3, shard 0 granted whole blocks and recorded only the highest one.
void ShardState::apply_id_range(const proto::IdRangeRequest& range) {
  if (shard_id_ == 0 && id_ranges_.is_empty()) {
    id_ranges_.add_range(0, (std::max(max_id_block_, range.max_known_block()) + 1)
                                << kIdBlockBitCount);
  }
  id_ranges_.add_range(range.first_id(), range.end_id());
}

bool ShardState::is_id_reserved(uint64_t unique_id) const {
  if (shard_id_ == 0 && id_ranges_.is_empty())
    return unique_id >> kIdBlockBitCount <= max_id_block_;
  return id_ranges_.contains_id(unique_id);
}

void ShardState::record_data_loss(uint64_t lost_id_block) {
  decisions_.record_data_loss(lost_id_block);
  // The transactions can have continued after a MIGRATE entry that is lost.
  migrated_transactions_.Clear();
}

void ShardState::apply_prepare(const proto::ShardEntry& entry) {
  PreparedTransaction& prepared = prepared_transactions_[entry.transaction_id()];
  if (prepared.write_sets.empty()) prepared.prepare_timestamp = entry.timestamp();
  prepared.write_sets.push_back(entry.write_set());
  if (entry.has_vote()) {
    const auto& shard_ids = entry.vote().participant_shard_ids();
    prepared.vote_timestamp = entry.timestamp();
    prepared.participant_shard_ids.assign(shard_ids.begin(), shard_ids.end());
    for (const TransactionId predecessor_id : entry.vote().predecessor_ids()) {
      TESSERA_CHECK(prepared_transactions_.contains(predecessor_id),
                    "predecessor {} is not prepared on shard {}", predecessor_id, shard_id_);
      prepared.predecessor_ids.push_back(predecessor_id);
      successor_ids_.emplace(predecessor_id, entry.transaction_id());
    }
  }
  if (!entry.has_increments()) return;
  for (const proto::RowWrite& row : parse_write_set(entry.write_set()).rows()) {
    if (row.has_increment()) {
      increments_.prepare_increment(row, entry.transaction_id(), entry.timestamp());
    }
  }
}

void ShardState::abort_increments(TransactionId id) {
  for (const std::string& bytes : prepared_transactions_.at(id).write_sets) {
    for (const proto::RowWrite& row : parse_write_set(bytes).rows()) {
      if (row.has_increment()) increments_.abort_increment(row, id);
    }
  }
}

void ShardState::apply_oldest_chunk(PreparedTransaction& prepared, TransactionId id,
                                    Timestamp commit_timestamp) {
  const proto::WriteSet& write_set = parse_write_set(prepared.write_sets.front());
  if (!write_set.changed_objects().empty()) prepared.changed_object = write_set.changed_objects(0);
  apply_write_set(write_set, id, commit_timestamp);
}

void ShardState::apply_commit_prepared(LogIndex index, TransactionId id,
                                       Timestamp commit_timestamp) {
  const auto found = prepared_transactions_.find(id);
  TESSERA_CHECK(found != prepared_transactions_.end(), "transaction {} is not prepared on shard {}",
                id, shard_id_);
  PreparedTransaction& prepared = found->second;
  if (!prepared.is_applied_early) apply_oldest_chunk(prepared, id, commit_timestamp);
  prepared.write_sets.erase(prepared.write_sets.begin());
  if (!prepared.write_sets.empty()) return;
  if (!prepared.changed_object.empty()) schema_commit_ = {index, prepared.changed_object};
  // The home shard of a parallel commit can still ask for this shard's vote.
  if (prepared.vote_timestamp != 0) decisions_.record_commit({id, commit_timestamp});
  remove_prepared(id, TransactionOutcome::make_commit(commit_timestamp));
}

void ShardState::remove_prepared(TransactionId id, TransactionOutcome outcome) {
  prepared_transactions_.erase(id);
  const auto [first, last] = successor_ids_.equal_range(id);
  for (auto link = first; link != last; ++link) {
    const auto found = prepared_transactions_.find(link->second);
    if (found == prepared_transactions_.end() || found->second.vote_timestamp == 0) continue;
    PreparedTransaction& successor = found->second;
    if (!outcome.is_commit()) {
      successor.vote_timestamp = 0;
    } else {
      successor.vote_timestamp = std::max(successor.vote_timestamp, outcome.get_commit_timestamp());
      std::erase(successor.predecessor_ids, id);
    }
  }
  successor_ids_.erase(first, last);
}

const ShardState::PreparedTransaction* ShardState::find_vote(TransactionId id) const {
  const auto found = prepared_transactions_.find(id);
  return found != prepared_transactions_.end() && found->second.vote_timestamp != 0 ? &found->second
                                                                                    : nullptr;
}

void ShardState::apply_commit_early(TransactionId id, Timestamp commit_timestamp) {
  PreparedTransaction& prepared = prepared_transactions_.at(id);
  observe_timestamp(commit_timestamp);
  apply_oldest_chunk(prepared, id, commit_timestamp);
  prepared.is_applied_early = true;
}

const proto::WriteSet& ShardState::parse_write_set(const std::string& bytes) {
  proto::WriteSet& write_set = environment_.write_set_buffer;
  TESSERA_CHECK(write_set.ParseFromString(bytes), "malformed write set on shard {}", shard_id_);
  return write_set;
}

void ShardState::apply_write_set(const proto::WriteSet& write_set, TransactionId id,
                                 Timestamp commit_timestamp) {
  for (const proto::RowWrite& row : write_set.rows()) {
    if (row.is_lock_only()) continue;
    if (row.has_increment()) {
      increments_.commit_increment(row, id, commit_timestamp);
      continue;
    }
    environment_.store.write_version({row.relation_id(), shard_id_}, row.key(), commit_timestamp,
                                     get_written_value(row), get_version_header(row));
  }
  for (const proto::RelationLock& lock : write_set.relations()) {
    if (!lock.has_new_version()) continue;
    ++environment_.shard_generation;
    unpublished_relations_.remove_relation(lock.relation_id());
    if (lock.new_version() == 0) {
      relations_.erase(lock.relation_id());
      change_capture_.drop_relation(lock.relation_id(), commit_timestamp);
    } else {
      if (lock.relation_id() == kChangeIndexId) change_capture_.set_enabled(true);
      relations_.try_emplace(lock.relation_id(), Relation{.creation_timestamp = commit_timestamp})
          .first->second.version = lock.new_version();
    }
  }
  if (write_set.spill_id() != 0) spills_.apply_write_set(write_set, commit_timestamp);
}

void ShardState::observe_timestamp(Timestamp timestamp) {
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  environment_.max_shard_timestamp = std::max(environment_.max_shard_timestamp, timestamp);
  environment_.clock.observe_timestamp(timestamp);
}

size_t ShardState::count_prepared_bytes() const {
  size_t byte_count = 0;
  for (const auto& [id, prepared] : prepared_transactions_) {
    for (const std::string& write_set : prepared.write_sets) byte_count += write_set.size();
  }
  return byte_count;
}

std::string ShardState::save_state() const {
  proto::SavedShardState state;
  state.set_format_version(kShardStateFormatVersion);
  state.set_max_timestamp(max_timestamp_);
  state.set_max_id_block(max_id_block_);
  state.set_schema_commit_index(schema_commit_.log_index);
  state.set_schema_commit_object(schema_commit_.object_name);
  id_ranges_.save_state(state);
  for (const auto& [relation_id, relation] : relations_) {
    auto& saved = *state.add_relations();
    saved.set_relation_id(relation_id);
    saved.set_version(relation.version);
    saved.set_creation_timestamp(relation.creation_timestamp);
  }
  for (const auto& [id, prepared] : prepared_transactions_) {
    auto& saved = *state.add_prepared_transactions();
    saved.set_transaction_id(id);
    saved.set_prepare_timestamp(prepared.prepare_timestamp);
    saved.mutable_write_sets()->Assign(prepared.write_sets.begin(), prepared.write_sets.end());
    saved.set_vote_timestamp(prepared.vote_timestamp);
    saved.mutable_predecessor_ids()->Assign(prepared.predecessor_ids.begin(),
                                            prepared.predecessor_ids.end());
    saved.mutable_participant_shard_ids()->Assign(prepared.participant_shard_ids.begin(),
                                                  prepared.participant_shard_ids.end());
  }
  *state.mutable_migrated_transactions() = migrated_transactions_;
  unpublished_relations_.save_state(state);
  decisions_.save_state(state);
  retention_clock_.save_state(state);
  increments_.save_state(state);
  spills_.save_state(state);
  change_capture_.save_state(state);
  return state.SerializeAsString();
}

void ShardState::restore_state(std::string_view bytes) {
  proto::SavedShardState state;
  TESSERA_CHECK(state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
                "malformed saved state of shard {}", shard_id_);
  TESSERA_CHECK(bytes.empty() || state.format_version() == kShardStateFormatVersion,
                "shard {} has state format version {}, expected {}", shard_id_,
                state.format_version(), kShardStateFormatVersion);
  observe_timestamp(state.max_timestamp());
  max_id_block_ = state.max_id_block();
  schema_commit_ = {state.schema_commit_index(), state.schema_commit_object()};
  id_ranges_.restore_state(state);
  relations_.clear();
  for (const auto& saved : state.relations()) {
    relations_[saved.relation_id()] = {saved.version(), saved.creation_timestamp()};
  }
  prepared_transactions_.clear();
  successor_ids_.clear();
  for (const auto& saved : state.prepared_transactions()) {
    prepared_transactions_[saved.transaction_id()] = {
        .prepare_timestamp = saved.prepare_timestamp(),
        .write_sets = {saved.write_sets().begin(), saved.write_sets().end()},
        .vote_timestamp = saved.vote_timestamp(),
        .participant_shard_ids = {saved.participant_shard_ids().begin(),
                                  saved.participant_shard_ids().end()},
        .predecessor_ids = {saved.predecessor_ids().begin(), saved.predecessor_ids().end()}};
    if (saved.vote_timestamp() == 0) continue;
    for (const TransactionId predecessor_id : saved.predecessor_ids())
      successor_ids_.emplace(predecessor_id, saved.transaction_id());
  }
  migrated_transactions_ = state.migrated_transactions();
  unpublished_relations_.restore_state(state);
  decisions_.restore_state(state);
  retention_clock_.restore_state(state);
  increments_.restore_state(state);
  spills_.restore_state(state);
  change_capture_.restore_state(state);
  environment_.clock.observe_timestamp(spills_.get_max_timestamp());
  // New spill ids come from the clock.
  for (const auto& [id, spill] : spills_.get_spills())
    environment_.clock.observe_timestamp(id - make_spill_id(0));
}

}  // namespace tessera
