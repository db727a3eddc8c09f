// The parts of ShardReplica that replace its durable state: checkpoints, recovery, copy, deletion.
//
// A copy or a deletion is durable through a ReplicaReplacement in the log, so it needs no flush of
// the write buffer that the loop's shards share. Recovery starts from the last replacement, or from
// the store's checkpoint if that is as recent. Invariants:
// - The store keeps a prefix of its ordinary writes, and each replacement writes a checkpoint to
// it.
//   A store with an older checkpoint therefore has no ordinary write from after the replacement.
// - No row is deleted or imported before a replacement that marks the data as missing is durable.
//   This covers the changes that bypass the write buffer.
// - Earlier replacements are never replayed: they would delete the rows that bypassed it.

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <vector>

#include "common/corruption_error.h"
#include "replication/consensus/shard_replica.h"
#include "replication/log/log_format.h"
#include "storage/import_id.h"

namespace tessera {
namespace {

constexpr uint32_t kCheckpointVersion = 1;
constexpr char kCheckpointKey[] = "checkpoint";
// A larger checkpoint is worth a flush, and its sync would delay the commits of all shards.
constexpr size_t kMaxLoggedCheckpointSize = size_t{4} << 20;

proto::ReplicaCheckpoint parse_checkpoint(const std::string& encoded) {
  proto::ReplicaCheckpoint checkpoint;
  if (!checkpoint.ParseFromString(encoded)) throw CorruptionError("malformed checkpoint");
  if (checkpoint.version() != kCheckpointVersion) {
    throw std::runtime_error(fmt::format("checkpoint version is {}; expected {}",
                                         checkpoint.version(), kCheckpointVersion));
  }
  return checkpoint;
}

Task<> wait_until_durable(ReplicaContext& context) {
  struct Sync {
    bool is_finished = false;
    WaitQueue finished;
  };
  const auto sync = std::make_shared<Sync>();
  context.log_writer.call_when_durable([sync] {
    sync->is_finished = true;
    sync->finished.notify_all();
  });
  while (!sync->is_finished) co_await sync->finished.wait_for_notification(context.event_loop);
}

bool has_local_flag(const ClusterView& view, bool NodeInfo::* flag) {
  const auto node = view.get_map().nodes.find(view.get_local_node_id());
  return node != view.get_map().nodes.end() && node->second.*flag;
}

}  // namespace

Task<std::optional<std::string>> read_checkpoint(MvccStore& store, ShardId shard_id) {
  const KeyRange range{.start = kCheckpointKey, .is_single_key = true};
  RowBuffer records;
  co_await store.scan_records(RecordSpace::kReplicaState, shard_id, range, records);
  if (records.get_row_count() == 0) co_return std::nullopt;
  co_return std::string(records.get_value(0));
}

// A checkpoint holds the unapplied entries and the epoch too, so no earlier record is needed. The
// store keeps a prefix of its writes, so a checkpoint implies the writes of the entries in `state`.
std::string ShardReplica::encode_checkpoint() {
  proto::ReplicaCheckpoint checkpoint;
  checkpoint.set_version(kCheckpointVersion);
  checkpoint.set_sequence(record_sequence_);
  checkpoint.set_epoch(epoch_);
  checkpoint.set_voted_takeover_id(voted_takeover_id_);
  checkpoint.set_is_incomplete(is_incomplete_);
  checkpoint.set_is_data_missing(data_status_.is_missing());
  if (!data_status_.is_missing()) checkpoint.set_state(state_machine_->save_state());
  *checkpoint.mutable_base() = log_.describe_applied_entry();
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index)
    *checkpoint.add_entries() = make_entry_message(log_.get_entry(index));
  std::string encoded = checkpoint.SerializeAsString();
  if (encoded.empty()) {
    context_.runtime.terminate_process(
        fmt::format("the checkpoint of shard {} exceeds the size limit of 2 GiB", shard_id_));
  }
  return encoded;
}

void ShardReplica::write_checkpoint() {
  if (needs_checkpoint_) store_checkpoint(encode_checkpoint());
}

bool ShardReplica::is_proven_current() const {
  if (log_status_ != LogStatus::kCurrentAtStop) return is_current(log_status_);
  return has_local_flag(context_.view, &NodeInfo::has_verified_log);
}

void ShardReplica::update_restart_proof() {
  if (context_.restart_proof == nullptr) return;
  context_.restart_proof->set_record_sequence(shard_id_,
                                              is_proven_current() ? record_sequence_ : 0);
}

void ShardReplica::write_stop_record() {
  proto::LogRecord record = create_state_record();
  record.set_is_current_at_stop(is_proven_current());
  context_.log_writer.write_record(shard_id_, record);
  needs_checkpoint_ = true;
}

void ShardReplica::store_checkpoint(std::string_view encoded) {
  needs_checkpoint_ = false;
  update_restart_proof();
  // Recovery would skip a stop record that a checkpoint covers.
  if (encoded.empty() || context_.log_writer.is_closed()) return;
  context_.store.write_record(RecordSpace::kReplicaState, shard_id_, kCheckpointKey, encoded);
}

Task<> ShardReplica::write_replacement(proto::ReplicaReplacement replacement) {
  proto::LogRecord record = create_state_record();
  replacement.set_checkpoint(encode_checkpoint());
  replacement.set_garbage_collection_horizon(context_.store.get_garbage_collection_horizon());
  store_checkpoint(replacement.checkpoint());
  const bool is_logged = replacement.checkpoint().size() <= kMaxLoggedCheckpointSize;
  if (is_logged) *record.mutable_replacement() = std::move(replacement);
  context_.log_writer.write_record(shard_id_, record);
  await_record_sync(/*entry_count=*/1);
  if (!is_logged) co_await context_.store.flush_writes();
}

Task<> ShardReplica::recover_state(std::optional<std::string> encoded_checkpoint,
                                   std::string records, uint64_t last_sequence) {
  proto::ReplicaCheckpoint checkpoint;
  if (encoded_checkpoint) checkpoint = parse_checkpoint(*encoded_checkpoint);
  std::optional<proto::ReplicaReplacement> replacement;
  std::vector<proto::LogRecord> later_records;
  split_records(records, [&](ShardId, std::string_view encoded_record) {
    proto::LogRecord record = parse_record(encoded_record);
    if (record.sequence() <= checkpoint.sequence()) return;
    if (!record.has_replacement()) return later_records.push_back(std::move(record));
    replacement = std::move(*record.mutable_replacement());
    later_records.clear();
  });
  if (replacement) {
    co_await replay_replacement(*replacement);
  } else if (encoded_checkpoint) {
    co_await restore_checkpoint(std::move(checkpoint));
  }
  for (proto::LogRecord& record : later_records) replay_record(std::move(record));
  if (record_sequence_ < last_sequence) {
    throw CorruptionError(fmt::format("records {} to {} are in neither the log nor the store",
                                      record_sequence_ + 1, last_sequence));
  }
  // After a crash, the last record can be the stop record of an earlier process.
  if (has_local_flag(context_.view, &NodeInfo::has_restart_proof) &&
      !context_.restart_proof->is_stop_record_valid(shard_id_)) {
    log_status_ = context_.restart_proof->was_replica_current(shard_id_, record_sequence_)
                      ? LogStatus::kCurrentAtStop
                      : LogStatus::kUnverified;
  }
  update_restart_proof();
  used_epoch_ = epoch_;
  // The first map can be outdated.
  lease_history_.record_grant(epoch_, {});
  // Releases 0.1 and 0.2 did not store the flag.
  is_incomplete_ = is_incomplete();
}

Task<> ShardReplica::restore_checkpoint(proto::ReplicaCheckpoint checkpoint) {
  if (checkpoint.is_data_missing()) data_status_.mark_missing();
  record_sequence_ = checkpoint.sequence();
  epoch_ = checkpoint.epoch();
  voted_takeover_id_ = checkpoint.voted_takeover_id();
  is_incomplete_ = checkpoint.is_incomplete();
  log_.install_base(checkpoint.base());
  commit_index_ = log_.get_applied_index();
  for (proto::LogEntry& entry : *checkpoint.mutable_entries())
    log_.append_entry(make_log_entry(std::move(entry)));
  // An empty store is the valid state of an empty log.
  if (data_status_.is_missing() && log_.get_last_index() == 0) {
    co_await context_.store.clear_shard(shard_id_);
    data_status_.mark_valid();
  }
  state_machine_->restore_state(checkpoint.state());
}

Task<> ShardReplica::replay_replacement(const proto::ReplicaReplacement& replacement) {
  MvccStore& store = context_.store;
  // The store can be older than the log, or empty, if only one of them was restored or lost.
  if (!replacement.import_id().empty() &&
      replacement.import_id() != co_await read_import_id(store, shard_id_)) {
    throw CorruptionError("the log records a copy whose rows are not in the store");
  }
  store.raise_garbage_collection_horizon(replacement.garbage_collection_horizon());
  if (replacement.clears_store()) co_await store.clear_shard(shard_id_);
  for (const std::string& chunk : replacement.chunks())
    co_await store.replay_shard_chunk(shard_id_, chunk);
  co_await restore_checkpoint(parse_checkpoint(replacement.checkpoint()));
  store_checkpoint(encode_checkpoint());
}

void ShardReplica::replay_record(proto::LogRecord record) {
  if (record.sequence() != ++record_sequence_) {
    throw CorruptionError(
        fmt::format("found log record {}; expected {}", record.sequence(), record_sequence_));
  }
  needs_checkpoint_ = true;
  epoch_ = record.epoch();
  is_incomplete_ = record.is_incomplete();
  log_status_ = record.is_current_at_stop() ? LogStatus::kCurrentAtStop : LogStatus::kUnverified;
  if (record.first_index() == 0) {
    voted_takeover_id_ = record.voted_takeover_id();
    return;
  }
  if (record.first_index() <= commit_index_ || record.first_index() > log_.get_last_index() + 1) {
    throw CorruptionError(fmt::format("log record {} starts at index {}; expected {} to {}",
                                      record.sequence(), record.first_index(), commit_index_ + 1,
                                      log_.get_last_index() + 1));
  }
  log_.truncate_entries(record.first_index());
  for (proto::LogEntry& entry : *record.mutable_entries())
    log_.append_entry(make_log_entry(std::move(entry)));
  raise_commit_index(std::min(record.commit_index(), log_.get_last_index()));
}

std::optional<std::pair<proto::LogBase, std::string>> ShardReplica::save_state_for_copy(
    LogIndex commit_index, Epoch commit_epoch) {
  if (data_status_.is_missing() || is_copying()) return std::nullopt;
  if (log_.contains_entry(commit_index, commit_epoch)) raise_commit_index(commit_index);
  if (log_.get_applied_index() < commit_index) return std::nullopt;
  return std::pair(log_.describe_applied_entry(), state_machine_->save_state());
}

Task<> ShardReplica::mark_data_missing() {
  if (data_status_.is_missing()) co_return;
  co_await state_machine_->detach_readers();
  data_status_.mark_missing();
  state_machine_->restore_state({});
  co_await write_replacement({});
  co_await wait_until_durable(context_);
}

void ShardReplica::start_copy(PeerLink& source) {
  if (is_copying()) return;
  data_status_.start_replacement();
  context_.event_loop.spawn_task(copy_shard(source));
}

// Discarding the data loses nothing. A copy starts only if a committed entry is missing here, so a
// majority without this replica has that entry and every earlier one. The copy includes this
// replica's committed entries, and install_base keeps the matching entries after it.
Task<> ShardReplica::copy_shard(PeerLink& source) {
  const Epoch epoch = epoch_;
  ShardCopier& copier = context_.copier;
  co_await mark_data_missing();
  co_await copier.acquire_import_slot();
  std::optional<ImportedShard> copy;
  // In a later epoch the source is likely to be unreachable.
  if (epoch == epoch_) {
    copy = co_await copier.import_shard(source, *this);
  }
  copier.release_import_slot();
  if (copy) {
    log_.install_base(copy->base);
    commit_index_ = log_.get_applied_index();
    state_machine_->restore_state(std::exchange(copy->state, {}));
    data_status_.mark_valid();
    co_await write_replacement(std::move(copy->replacement));
  }
  data_status_.finish_replacement();
  if (takeover_ != nullptr) takeover_->handle_copy_end(source);
  advance_takeover();
}

// A request since the query can come from a primary that is adding this replica again, and that
// counts on what the replica has acknowledged.
void ShardReplica::handle_removal(const proto::ReplicaRemoval& removal, uint64_t request_count) {
  if (removal.epoch() != epoch_ || request_count != request_count_ || is_appointed() ||
      is_copying() || contains_node(get_placement().replicas, context_.view.get_local_node_id())) {
    return;
  }
  context_.event_loop.spawn_task(delete_data(removal.index()));
}

Task<> ShardReplica::delete_data(LogIndex removal_index) {
  data_status_.start_replacement();
  log_status_ = LogStatus::kUnverified;
  update_restart_proof();
  is_incomplete_ = true;
  removal_index_ = removal_index;
  co_await mark_data_missing();
  // A log that starts at index 1 matches the empty base, which would keep its entries.
  log_.truncate_entries(log_.get_applied_index() + 1);
  log_.install_base({});
  commit_index_ = 0;
  co_await context_.store.clear_shard(shard_id_);
  data_status_.mark_valid();
  proto::ReplicaReplacement deletion;
  deletion.set_clears_store(true);
  co_await write_replacement(std::move(deletion));
  data_status_.finish_replacement();
  advance_takeover();
}

}  // namespace tessera
