// The parts of ShardReplica that replace its durable state: checkpoints, recovery, copy, deletion.

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <stdexcept>

#include "common/corruption_error.h"
#include "replication/consensus/shard_replica.h"
#include "replication/log/log_format.h"
#include "replication/replication_loop.h"

namespace tessera {
namespace {

constexpr uint32_t kCheckpointVersion = 1;
constexpr char kCheckpointKey[] = "checkpoint";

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
void ShardReplica::write_checkpoint() {
  if (!std::exchange(needs_checkpoint_, false)) return;
  proto::ReplicaCheckpoint checkpoint;
  checkpoint.set_version(kCheckpointVersion);
  checkpoint.set_sequence(record_sequence_);
  checkpoint.set_epoch(epoch_);
  checkpoint.set_is_data_missing(is_data_missing_);
  if (!is_data_missing_) checkpoint.set_state(state_machine_->save_state());
  *checkpoint.mutable_base() = log_.describe_applied_entry();
  log_.lend_entries(log_.get_applied_index() + 1, std::numeric_limits<size_t>::max(),
                    *checkpoint.mutable_entries());
  const std::string encoded = checkpoint.SerializeAsString();
  ShardLog::reclaim_entries(*checkpoint.mutable_entries());
  if (encoded.empty()) {
    return loop_.terminate_process(
        fmt::format("the checkpoint of shard {} exceeds the size limit of 2 GiB", shard_id_));
  }
  loop_.get_store().write_record(RecordSpace::kReplicaState, shard_id_, kCheckpointKey, encoded);
}

Task<> ShardReplica::recover_state(std::optional<std::string> encoded_checkpoint,
                                   std::string records) {
  if (encoded_checkpoint) {
    proto::ReplicaCheckpoint checkpoint;
    if (!checkpoint.ParseFromString(*encoded_checkpoint)) {
      throw CorruptionError("malformed checkpoint");
    }
    if (checkpoint.version() != kCheckpointVersion) {
      throw std::runtime_error(fmt::format("checkpoint version is {}; expected {}",
                                           checkpoint.version(), kCheckpointVersion));
    }
    is_data_missing_ = checkpoint.is_data_missing();
    record_sequence_ = checkpoint.sequence();
    epoch_ = checkpoint.epoch();
    log_.install_base(checkpoint.base());
    commit_index_ = log_.get_applied_index();
    for (proto::LogEntry& entry : *checkpoint.mutable_entries()) {
      log_.append_entry(std::move(entry));
    }
    // An empty store is the valid state of an empty log.
    if (is_data_missing_ && log_.get_last_index() == 0) {
      co_await loop_.get_store().clear_shard(shard_id_);
      // A worker without other writes would never flush the deletion.
      co_await loop_.get_copier().flush_store();
      is_data_missing_ = false;
    }
    state_machine_->restore_state(checkpoint.state());
  }
  split_records(records, [this](ShardId, std::string_view encoded_record) {
    replay_record(parse_record(encoded_record));
  });
  used_epoch_ = epoch_;
}

void ShardReplica::replay_record(proto::LogRecord record) {
  if (record.sequence() <= record_sequence_) return;
  if (record.sequence() != ++record_sequence_) {
    throw CorruptionError(
        fmt::format("found log record {}; expected {}", record.sequence(), record_sequence_));
  }
  needs_checkpoint_ = true;
  epoch_ = record.epoch();
  if (record.first_index() == 0) return;
  if (record.first_index() <= commit_index_ || record.first_index() > log_.get_last_index() + 1) {
    throw CorruptionError(fmt::format("log record {} starts at index {}; expected {} to {}",
                                      record.sequence(), record.first_index(), commit_index_ + 1,
                                      log_.get_last_index() + 1));
  }
  log_.truncate_entries(record.first_index());
  for (proto::LogEntry& entry : *record.mutable_entries()) log_.append_entry(std::move(entry));
  raise_commit_index(std::min(record.commit_index(), log_.get_last_index()));
}

std::optional<std::pair<proto::LogBase, std::string>> ShardReplica::save_state_for_copy(
    LogIndex commit_index, Epoch commit_epoch) {
  if (is_data_missing_ || is_copying_) return std::nullopt;
  if (log_.contains_entry(commit_index, commit_epoch)) raise_commit_index(commit_index);
  if (log_.get_applied_index() < commit_index) return std::nullopt;
  return std::pair(log_.describe_applied_entry(), state_machine_->save_state());
}

// The store keeps a prefix of its writes, so the checkpoint is durable before any later deletion.
Task<> ShardReplica::mark_data_missing() {
  if (is_data_missing_) co_return;
  co_await state_machine_->detach_readers();
  is_data_missing_ = true;
  state_machine_->restore_state({});
  needs_checkpoint_ = true;
  write_checkpoint();
}

void ShardReplica::start_copy(PeerLink& source) {
  if (!std::exchange(is_copying_, true)) loop_.get_event_loop().spawn_task(copy_shard(source));
}

// Discarding the data loses nothing. A copy starts only if a committed entry is missing here, so a
// majority without this replica has that entry and every earlier one. The copy includes this
// replica's committed entries, and install_base keeps the matching entries after it.
Task<> ShardReplica::copy_shard(PeerLink& source) {
  const Epoch epoch = epoch_;
  ShardCopier& copier = loop_.get_copier();
  co_await mark_data_missing();
  co_await copier.acquire_import_slot();
  std::optional<std::pair<proto::LogBase, std::string>> copy;
  // In a later epoch the source is likely to be unreachable.
  if (epoch == epoch_) {
    copy = co_await copier.import_shard(source, *this);
  }
  copier.release_import_slot();
  if (copy) {
    log_.install_base(copy->first);
    commit_index_ = log_.get_applied_index();
    state_machine_->restore_state(copy->second);
    copy.reset();
    is_data_missing_ = false;
    needs_checkpoint_ = true;
    write_checkpoint();
    co_await copier.flush_store(/*can_wait=*/!is_appointed());
  }
  is_copying_ = false;
  if (takeover_ != nullptr) takeover_->handle_copy_end(source);
  advance_takeover();
}

// A request since the query can come from a primary that is adding this replica again, and that
// counts on what the replica has acknowledged.
void ShardReplica::handle_removal(const proto::ReplicaRemoval& removal, uint64_t request_count) {
  if (removal.epoch() != epoch_ || request_count != request_count_ || is_appointed() ||
      is_copying_ || contains_node(get_placement().replicas, loop_.get_local_node_id())) {
    return;
  }
  loop_.get_event_loop().spawn_task(delete_data(removal.index()));
}

Task<> ShardReplica::delete_data(LogIndex removal_index) {
  is_copying_ = true;
  is_current_ = false;
  removal_index_ = removal_index;
  co_await mark_data_missing();
  // A log that starts at index 1 matches the empty base, which would keep its entries.
  log_.truncate_entries(log_.get_applied_index() + 1);
  log_.install_base({});
  commit_index_ = 0;
  needs_checkpoint_ = true;
  write_checkpoint();
  co_await loop_.get_store().clear_shard(shard_id_);
  is_data_missing_ = false;
  needs_checkpoint_ = true;
  write_checkpoint();
  co_await loop_.get_copier().flush_store(/*can_wait=*/true);
  is_copying_ = false;
  advance_takeover();
}

}  // namespace tessera
