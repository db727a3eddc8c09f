#include "cli/backup/replay_batch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "catalog/table_indexes.h"
#include "cli/backup/backup_caller.h"
#include "cli/backup/relation_loading.h"
#include "coordinator/schema/catalog/catalog_plans.h"
#include "sql/plan/stored_text.h"
#include "types/key_codec.h"
#include "types/row_codec.h"

namespace tessera::backup {
namespace {

using proto::BackupRequest;
using EntryKey = std::pair<uint32_t, uint32_t>;

// The batch must be repeated, because StandbyTables::invalid_index_ids has grown.
struct IndexInvalidation : std::exception {};

bool uses_stored_object(std::string_view text) {
  return std::ranges::any_of(list_placeholders(text), &Placeholder::has_oid);
}

// Throws IndexInvalidation if the rows of `table` have caused `error`, and one of the indexes at
// `positions` is not invalid yet.
void invalidate_indexes(const RelationDescriptor& table, const std::vector<uint32_t>& positions,
                        const QueryError& error, StandbyTables& standby) {
  if (!is_caused_by_rows(error)) return;
  const size_t old_count = standby.invalid_index_ids.size();
  for (const uint32_t position : positions) {
    if (standby.invalid_index_ids.insert(table.indexes[position].id).second)
      standby.failures.add_failure(describe_invalid_index(table, position), error.what());
  }
  if (standby.invalid_index_ids.size() > old_count) throw IndexInvalidation();
}

// The source can have computed the entries of these indexes with an earlier function or domain.
std::vector<uint32_t> list_redefinable_indexes(const RelationDescriptor& table) {
  std::vector<uint32_t> positions;
  for (uint32_t position = 0; position < table.indexes.size(); ++position) {
    const IndexDescriptor& index = table.indexes[position];
    if (uses_stored_object(index.predicate) ||
        std::ranges::any_of(index.keys, uses_stored_object, &IndexKey::expression))
      positions.push_back(position);
  }
  return positions;
}

// Sends the changes of existing relations, in requests for one table each.
class ChangeSender {
 public:
  ChangeSender(SqlConnection& connection, StandbyTables& standby, bool is_insertion)
      : connection_(connection), standby_(standby), is_insertion_(is_insertion) {}

  // `table` is null for the state of a sequence.
  void add_change(const RelationDescriptor* table, const BlockRow& row) {
    Batch& batch = batches_[row.relation_id];
    batch.table = table;
    std::string& input = batch.inputs[row.shard_id];
    const size_t old_size = input.size();
    encode_value(Value::from_string(row.key), input);
    encode_value(row.value ? Value::from_string(*row.value) : Value(), input);
    batch.size += input.size() - old_size;
    buffered_size_ += input.size() - old_size;
    if (batch.size >= kRestoreRequestSize) send_batch(batch);
    if (buffered_size_ >= kMaxBufferedSize) send_changes();
  }

  void send_changes() {
    for (auto& [id, batch] : batches_) send_batch(batch);
  }

 private:
  static constexpr size_t kMaxBufferedSize = size_t{64} << 20;

  struct Batch {
    const RelationDescriptor* table = nullptr;
    std::map<ShardId, std::string> inputs;
    size_t size = 0;
  };

  void send_batch(Batch& batch) {
    if (batch.inputs.empty()) return;
    BackupRequest request;
    BackupRequest::ReplayRows& rows = *request.mutable_replay_rows();
    if (batch.table != nullptr) rows.set_table(encode_relation_descriptor(*batch.table));
    rows.set_is_insertion(is_insertion_);
    for (auto& [shard_id, input] : std::exchange(batch.inputs, {}))
      (*rows.mutable_inputs())[shard_id] = std::move(input);
    buffered_size_ -= std::exchange(batch.size, 0);
    try {
      send_backup_request(connection_, request);
    } catch (const QueryError& error) {
      if (batch.table != nullptr)
        invalidate_indexes(*batch.table, list_redefinable_indexes(*batch.table), error, standby_);
      throw;
    }
  }

  SqlConnection& connection_;
  StandbyTables& standby_;
  const bool is_insertion_;
  absl::flat_hash_map<RelationId, Batch> batches_;
  size_t buffered_size_ = 0;
};

EntryKey decode_entry_key(std::string_view row_key) {
  const int64_t database_oid = decode_key_value(row_key, ValueKind::kInteger).value().get_integer();
  return {database_oid, decode_key_value(row_key, ValueKind::kInteger).value().get_integer()};
}

// Readers wait only during the last part, which changes the catalog.
class BatchReplay {
 public:
  BatchReplay(SqlConnection& connection, const RestoreSource& source, uint32_t shard_count,
              StandbyTables& standby)
      : connection_(connection), source_(source), shard_count_(shard_count), standby_(standby) {
    collect_entry_changes();
    mark_invalid_indexes();
    for (const auto& [key, table] : standby.tables) {
      if (!changed_entries_.contains(key)) add_target(table, /*is_new=*/false);
    }
    for (const auto& [key, entry] : changed_entries_) {
      if (entry && entry->kind == RelationKind::kTable)
        add_target(*entry, !has_stored_relation(key, entry->id));
    }
  }

  void write_rows() {
    for (const auto& [id, target] : targets_) {
      const RelationDescriptor& table = *target.table;
      const RelationId attachment_id = table.partitioning.get_tree().attachment_id;
      if (target.is_new) {
        create_relation(connection_, table, 0, shard_count_);
      } else if (attachment_id != 0 &&
                 !has_stored_relation({table.database_oid, table.oid}, attachment_id)) {
        create_relation(connection_,
                        {.id = attachment_id,
                         .version = kValidIndexVersion,
                         .columns = table.columns,
                         .placement = table.placement},
                        0, shard_count_);
      }
    }
    RangeLoader loader(connection_, {shard_count_, shard_count_}, 0, shard_count_,
                       /*progress=*/nullptr, /*renumbers_rows=*/false);
    ChangeSender changes(connection_, standby_, /*is_insertion=*/false);
    bool has_insertions = false;
    source_.read_shards(0, shard_count_, [&](const BlockRow& row) {
      if (row.relation_id == kSequenceStateRelationId) return changes.add_change(nullptr, row);
      const auto found = targets_.find(row.relation_id);
      if (found == targets_.end()) return;
      const Target& target = found->second;
      if (!target.is_new) {
        changes.add_change(target.table, row);
        has_insertions |= target.needs_insertions;
      } else if (row.value) {
        loader.add_row(*target.table, row);
      }
    });
    loader.send_rows();
    changes.send_changes();
    if (has_insertions) write_insertions();
  }

  void build_new_indexes() {
    for (const auto& [key, table] : changed_entries_) {
      if (!table || table->kind != RelationKind::kTable) continue;
      if (has_global_primary_key(*table) && !has_stored_relation(key, table->primary_key_index_id))
        load_index(connection_, *table, std::nullopt);
      for (uint32_t position = 0; position < table->indexes.size(); ++position) {
        if (has_stored_relation(key, table->indexes[position].id)) continue;
        try {
          load_index(connection_, *table, position);
        } catch (const QueryError& error) {
          invalidate_indexes(*table, {position}, error, standby_);
          throw;
        }
      }
    }
  }

  void write_entries() {
    std::map<uint32_t, BackupRequest> requests;
    for (auto& [key, entry] : changed_entries_) {
      BackupRequest::ReplayEntries& entries = *requests[key.first].mutable_replay_entries();
      entries.set_database_oid(key.first);
      standby_.tables.erase(key);
      if (!entry) {
        entries.add_deleted_oids(key.second);
        continue;
      }
      entries.add_descriptors(encode_relation_descriptor(*entry));
      if (entry->kind == RelationKind::kTable) standby_.tables.emplace(key, std::move(*entry));
    }
    for (const auto& [oid, request] : requests) send_backup_request(connection_, request);
  }

 private:
  // A table as it is at the end of the batch.
  struct Target {
    const RelationDescriptor* table = nullptr;
    // The batch creates its relation.
    bool is_new = false;
    // See IndexTaskNode::Kind::kReplayInsertions.
    bool needs_insertions = false;
  };

  void collect_entry_changes() {
    source_.read_shards(0, 1, [&](const BlockRow& row) {
      if (row.relation_id == kObjectRelationId && !row.value)
        changed_entries_[decode_entry_key(row.key)] = std::nullopt;
    });
    for (const auto& [row_key, source_entry] : source_.get_catalog().get_entries()) {
      if (source_entry.kind == RelationKind::kIndex) continue;
      // The root's entry implies this one, which can replace a table that has been attached.
      if (source_entry.kind == RelationKind::kPartition) {
        changed_entries_[decode_entry_key(row_key)] = std::nullopt;
        continue;
      }
      const EntryKey key = decode_entry_key(row_key);
      // The standby's entries are as outdated, until the source's rebuild replaces the relation.
      for (const IndexDescriptor& index : source_entry.indexes) {
        if (index.has_outdated_entries && has_stored_relation(key, index.id))
          standby_.invalid_index_ids.insert(index.id);
      }
      remove_unfinished_indexes(changed_entries_[key].emplace(source_entry));
    }
  }

  // Adds the tables that change only by the invalidation of an index.
  void mark_invalid_indexes() {
    const auto needs_mark = [&](const IndexDescriptor& index) {
      return index.state == IndexState::kValid && standby_.invalid_index_ids.contains(index.id);
    };
    for (const auto& [key, table] : standby_.tables) {
      if (std::ranges::any_of(table.indexes, needs_mark)) changed_entries_.try_emplace(key, table);
    }
    for (auto& [key, entry] : changed_entries_) {
      if (!entry) continue;
      for (IndexDescriptor& index : entry->indexes) {
        if (needs_mark(index)) index.state = IndexState::kDeleteOnly;
      }
    }
  }

  void add_target(const RelationDescriptor& table, bool is_new) {
    const bool has_unique_index =
        has_global_primary_key(table) ||
        std::ranges::any_of(table.indexes, &IndexDescriptor::has_unique_entries);
    targets_[table.id] = {&table, is_new, !is_new && has_unique_index};
  }

  // Whether the standby's table `key`, or one of its indexes, has the relation `id`.
  [[nodiscard]] bool has_stored_relation(EntryKey key, RelationId id) const {
    const auto stored = standby_.tables.find(key);
    return stored != standby_.tables.end() &&
           (stored->second.id == id || std::ranges::count(list_index_storage(stored->second), id,
                                                          &RelationVersion::relation_id) > 0);
  }

  void write_insertions() {
    ChangeSender insertions(connection_, standby_, /*is_insertion=*/true);
    source_.read_shards(0, shard_count_, [&](const BlockRow& row) {
      const auto target = targets_.find(row.relation_id);
      if (row.value && target != targets_.end() && target->second.needs_insertions)
        insertions.add_change(target->second.table, row);
    });
    insertions.send_changes();
  }

  SqlConnection& connection_;
  const RestoreSource& source_;
  const uint32_t shard_count_;
  StandbyTables& standby_;
  // Empty for a deletion.
  std::map<EntryKey, std::optional<RelationDescriptor>> changed_entries_;
  absl::flat_hash_map<RelationId, Target> targets_;
};

}  // namespace

std::set<uint32_t> remove_unfinished_indexes(RelationDescriptor& entry) {
  std::set<uint32_t> oids;
  for (IndexDescriptor& index : entry.indexes) {
    index.has_outdated_entries = false;
    if (index.state != IndexState::kValid) oids.insert(index.oid);
  }
  std::erase_if(entry.indexes,
                [&](const IndexDescriptor& index) { return oids.contains(index.oid); });
  return oids;
}

bool replay_batch(SqlConnection& connection, const RestoreSource& source, uint32_t shard_count,
                  StandbyTables& standby) try {
  BatchReplay replay(connection, source, shard_count, standby);
  replay.write_rows();
  replay.build_new_indexes();
  replay.write_entries();
  return true;
} catch (const IndexInvalidation&) {
  return false;
}

}  // namespace tessera::backup
