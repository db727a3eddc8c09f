#include "cli/backup/snapshot_export.h"

#include <algorithm>

#include "cli/parallel_jobs.h"

namespace tessera::backup {
namespace {

// A restore keeps the manifests' blocks in memory.
constexpr size_t kMaxInlineSnapshotSize = size_t{16} << 10;
// Evens out the threads' work.
constexpr size_t kRangeCountPerThread = 4;

// The blocks of one shard, as its primary compresses them.
class ShardExport {
 public:
  ShardExport(const SnapshotExport& snapshot, ShardId shard_id, std::span<const StoredTable> tables)
      : snapshot_(snapshot) {
    proto::RowExportRequest& position = *request_.mutable_export_rows();
    position.set_shard_id(shard_id);
    position.set_timestamp(snapshot.timestamp);
    for (const StoredTable& table : tables) {
      if (table.shard_id.value_or(shard_id) == shard_id) position.add_relation_ids(table.id);
    }
  }

  // Returns the block, and its size without compression.
  std::optional<std::pair<proto::BlockSet::Block, uint64_t>> read_block() {
    proto::RowExportRequest& position = *request_.mutable_export_rows();
    for (auto& ids = *position.mutable_relation_ids(); !ids.empty();) {
      proto::RowExport rows = std::move(*snapshot_.send_request(request_).mutable_rows());
      proto::BlockSet::Block block;
      block.set_shard_id(position.shard_id());
      block.set_frame(std::move(*rows.mutable_block()));
      const int finished_count = static_cast<int>(rows.finished_count());
      block.mutable_relations()->set_first_id(ids[0]);
      block.mutable_relations()->set_last_id(
          ids[rows.resume_key().empty() ? std::max(finished_count - 1, 0) : finished_count]);
      ids.erase(ids.begin(), ids.begin() + finished_count);
      position.set_start_key(rows.resume_key());
      snapshot_.record_progress(rows.byte_count());
      if (!block.frame().empty()) return std::pair(std::move(block), rows.byte_count());
    }
    return std::nullopt;
  }

 private:
  const SnapshotExport& snapshot_;
  proto::BackupRequest request_;
};

using RangeWriter = std::function<void(ShardId, ShardId, BlockSetWriter&)>;

// Calls `write_range` in parallel, for ranges of shard ids without their ends.
proto::BlockSet save_shard_ranges(const SnapshotExport& snapshot, const RangeWriter& write_range) {
  std::vector<proto::BlockSet> parts(
      std::min<size_t>(snapshot.shard_count, kRangeCountPerThread * snapshot.thread_count));
  run_parallel_jobs(parts.size(), snapshot.thread_count, [&](size_t index, size_t /*thread*/) {
    BlockSetWriter writer(snapshot.files, snapshot.name_prefix);
    write_range(index * snapshot.shard_count / parts.size(),
                (index + 1) * snapshot.shard_count / parts.size(), writer);
    parts[index] = writer.finish_blocks(kMaxInlineSnapshotSize);
  });
  proto::BlockSet blocks;
  for (proto::BlockSet& part : parts) merge_block_sets(std::move(part), blocks);
  return blocks;
}

void write_differences(BlockCursor& old_rows, BlockCursor& new_rows,
                       std::span<const StoredTable> tables, BlockSetWriter& writer) {
  while (old_rows.get_row() != nullptr || new_rows.get_row() != nullptr) {
    const BlockRow* old_row = old_rows.get_row();
    const BlockRow* new_row = new_rows.get_row();
    const std::strong_ordering order = old_row == nullptr   ? std::strong_ordering::greater
                                       : new_row == nullptr ? std::strong_ordering::less
                                                            : compare_row_keys(*old_row, *new_row);
    if (std::is_lt(order)) {
      // A restore ignores the rows of a dropped relation anyway.
      if (std::ranges::binary_search(tables, old_row->relation_id, {}, &StoredTable::id))
        writer.add_row({old_row->relation_id, old_row->shard_id, 0, old_row->key});
    } else if (std::is_gt(order) || old_row->value != new_row->value) {
      writer.add_row(*new_row);
    }
    if (std::is_lteq(order)) old_rows.advance_row();
    if (std::is_gteq(order)) new_rows.advance_row();
  }
}

}  // namespace

BlockSource SnapshotExport::open_shard(ShardId shard_id,
                                       std::span<const StoredTable> tables) const {
  return [shard = ShardExport(*this, shard_id, tables)]() mutable {
    const auto block = shard.read_block();
    return block ? std::optional(decompress_row_block(block->first.frame())) : std::nullopt;
  };
}

proto::TableSnapshot SnapshotExport::save_tables(std::span<const StoredTable> tables) const {
  proto::TableSnapshot snapshot;
  snapshot.set_timestamp(timestamp);
  for (const StoredTable& table : tables) snapshot.add_relation_ids(table.id);
  // An archive saves each new relation, which is usually empty.
  proto::BackupRequest request;
  request.mutable_find_nonempty_shards()->set_timestamp(timestamp);
  *request.mutable_find_nonempty_shards()->mutable_relation_ids() = snapshot.relation_ids();
  const proto::NonemptyShards nonempty = send_request(request).nonempty_shards();
  *snapshot.mutable_rows() =
      save_shard_ranges(*this, [&](ShardId shard_id, ShardId end_id, BlockSetWriter& writer) {
        for (; shard_id < end_id; ++shard_id) {
          if (!std::ranges::binary_search(nonempty.shard_ids(), shard_id)) continue;
          for (ShardExport shard(*this, shard_id, tables); auto block = shard.read_block();)
            writer.add_block(std::move(block->first), block->second);
        }
      });
  return snapshot;
}

std::vector<StoredTable> SnapshotExport::save_catalog(proto::BackupManifest& manifest) const {
  *manifest.mutable_catalog() = save_tables(list_catalog_tables()).rows();
  BackupCatalog catalog;
  catalog.apply_blocks(BlockSetReader(files, manifest.catalog()).open_blocks(std::nullopt));
  return catalog.list_tables();
}

proto::BlockSet SnapshotExport::save_differences(std::span<const StoredTable> tables,
                                                 const BackupFiles& base_files,
                                                 const proto::BlockSet& base) const {
  return save_shard_ranges(*this, [&](ShardId shard_id, ShardId end_id, BlockSetWriter& writer) {
    for (BlockSetReader base_reader(base_files, base); shard_id < end_id; ++shard_id) {
      BlockCursor old_rows(base_reader.open_blocks(shard_id));
      BlockCursor new_rows(open_shard(shard_id, tables));
      write_differences(old_rows, new_rows, tables, writer);
    }
  });
}

proto::BackupManifest make_manifest(const proto::BackupResponse& cluster, uint64_t source_id,
                                    const proto::ClockSample& start,
                                    const proto::ClockSample& end) {
  proto::BackupManifest manifest;
  manifest.set_source_id(source_id);
  manifest.set_cluster_name(cluster.cluster_name());
  manifest.set_shard_count(cluster.shard_count());
  manifest.set_transaction_id(cluster.transaction_id());
  *manifest.mutable_start() = start;
  *manifest.mutable_end() = end;
  return manifest;
}

}  // namespace tessera::backup
