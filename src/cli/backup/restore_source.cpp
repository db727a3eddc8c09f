#include "cli/backup/restore_source.h"

#include <deque>

namespace tessera::backup {

RestoreSource::RestoreSource(const RestorePlan& plan, size_t thread_count, Use use,
                             RelationId relation_id)
    : plan_(plan), thread_count_(thread_count), use_(use), relation_id_(relation_id) {
  if (use != Use::kReplay) progress_.emplace(use <= Use::kCluster ? "Verified" : "Read", 0);
  if (use != Use::kVerification && use != Use::kCatalog)
    changes_.emplace(plan.base.shard_count(), thread_count);
  const proto::BackupManifest& backup = plan.incremental ? *plan.incremental : plan.base;
  catalog_.apply_blocks(BlockSetReader(*plan.files, backup.catalog()).open_blocks(std::nullopt));
  for (const proto::TableSnapshot& snapshot : plan.base.snapshots())
    snapshots_.push_back({plan.base_files.get(), snapshot});
  apply_changes(backup.changes(), 0, kMaxTimestamp);
  apply_segments();
  const std::vector<StoredTable> tables = catalog_.list_tables();
  std::erase_if(snapshots_, [&](const Snapshot& snapshot) {
    return std::ranges::none_of(snapshot.tables.relation_ids(), [&](RelationId id) {
      return use == Use::kTable ? id == relation_id
                                : std::ranges::binary_search(tables, id, {}, &StoredTable::id);
    });
  });
  for (const Snapshot& snapshot : snapshots_) byte_count_ += snapshot.tables.rows().byte_count();
  if (use > Use::kCluster) return;
  verify_snapshots();
  progress_->print_progress();
}

void RestoreSource::apply_segments() {
  const Timestamp last = plan_.point.timestamp();
  for (std::span segments(plan_.segments); !segments.empty();) {
    std::vector<proto::BackupManifest> manifests(std::min(2 * thread_count_, segments.size()));
    run_parallel_jobs(manifests.size(), thread_count_, [&](size_t index, size_t /*thread_index*/) {
      manifests[index] = plan_.files->read_file<proto::BackupManifest>(segments[index].name);
    });
    for (proto::BackupManifest& manifest : manifests) {
      transaction_id_ = std::max(transaction_id_, manifest.transaction_id());
      const Timestamp first = segments.front().start_timestamp + 1;
      for (proto::TableSnapshot& snapshot : *manifest.mutable_snapshots()) {
        if (snapshot.timestamp() >= first && snapshot.timestamp() <= last)
          snapshots_.push_back({plan_.files.get(), std::move(snapshot)});
      }
      apply_changes(manifest.changes(), first, last);
      segments = segments.subspan(1);
    }
  }
}

void RestoreSource::apply_changes(const proto::BlockSet& changes, Timestamp first, Timestamp last) {
  BlockSetReader reader(*plan_.files, changes);
  for (BlockCursor rows(reader.open_blocks(std::nullopt)); const BlockRow* row = rows.get_row();
       rows.advance_row()) {
    if (row->timestamp < first || row->timestamp > last) continue;
    const bool is_catalog_row = is_catalog_table(row->relation_id);
    if (is_catalog_row) catalog_.apply_row(*row);
    if (use_ == Use::kReplay || (use_ == Use::kCluster && !is_catalog_row) ||
        (use_ == Use::kTable && row->relation_id == relation_id_))
      changes_->add_change(*row);
  }
  byte_count_ += changes.byte_count();
  if (progress_) progress_->add_bytes(changes.byte_count());
}

void RestoreSource::verify_snapshots() {
  std::vector<std::pair<const Snapshot*, int>> files;
  for (const Snapshot& snapshot : snapshots_) {
    const proto::BlockSet& rows = snapshot.tables.rows();
    if (rows.files().empty()) progress_->add_bytes(rows.byte_count());
    for (int index = 0; index < rows.files_size(); ++index) files.emplace_back(&snapshot, index);
  }
  run_parallel_jobs(files.size(), thread_count_, [&](size_t job_index, size_t /*thread_index*/) {
    const auto& [snapshot, index] = files[job_index];
    const proto::BlockSet& rows = snapshot->tables.rows();
    std::ignore = snapshot->files->read_file<proto::BlockSet>(rows.files(index).name());
    progress_->add_bytes(rows.byte_count() / rows.files_size());
  });
}

void RestoreSource::read_shards(ShardId first_id, ShardId end_id,
                                absl::FunctionRef<void(const BlockRow&)> consume) const {
  std::deque<BlockSetReader> readers;
  for (const Snapshot& snapshot : snapshots_)
    readers.emplace_back(*snapshot.files, snapshot.tables.rows(), relation_id_);
  for (ShardId shard_id = first_id; shard_id < end_id; ++shard_id) {
    std::vector<BlockSource> runs;
    runs.reserve(readers.size());
    for (BlockSetReader& reader : readers) runs.push_back(reader.open_blocks(shard_id));
    changes_.value().open_runs(shard_id, runs);
    merge_runs(std::move(runs), consume, /*keeps_deletions=*/use_ == Use::kReplay);
  }
}

}  // namespace tessera::backup
