#include "cli/backup/backup_catalog.h"

#include "coordinator/schema/catalog/catalog_plans.h"
#include "types/row_codec.h"

namespace tessera::backup {
namespace {

StoredTable describe_table(const RelationDescriptor& table) {
  if (table.is_hash_distributed()) return {table.id};
  return {table.id, table.placement.shard_id};
}

bool is_temporary_entry(const RelationDescriptor& entry) {
  return entry.persistence == RelationPersistence::kTemporary ||
         is_temporary_schema(entry.kind == RelationKind::kSchema ? entry.name : entry.schema);
}

proto::SequenceState decode_sequence_state(const Row& row) {
  proto::SequenceState state;
  state.set_id(row.at(0).get_integer());
  state.set_base(row.at(2).get_integer());
  state.set_reserved_count(row.at(3).get_integer());
  return state;
}

}  // namespace

std::vector<StoredTable> list_catalog_tables() {
  static_assert(kSequenceStateRelationId < kObjectRelationId);
  return {{kSequenceStateRelationId}, {kObjectRelationId, 0}};
}

bool is_catalog_table(RelationId id) { return id < kFirstUserRelationId; }

std::optional<StoredTable> BackupCatalog::apply_row(const BlockRow& row) {
  const std::string key(row.key);
  if (row.relation_id == kSequenceStateRelationId) {
    sequence_states_.erase(key);
    if (row.value) sequence_states_.emplace(key, decode_sequence_state(decode_row(*row.value)));
    return std::nullopt;
  }
  const auto old_entry = entries_.extract(key);
  if (!row.value) return std::nullopt;
  RelationDescriptor decoded =
      decode_relation_descriptor(decode_row(*row.value).at(2).get_string());
  if (is_temporary_entry(decoded)) return std::nullopt;
  const RelationDescriptor& entry = entries_.emplace(key, std::move(decoded)).first->second;
  if (entry.kind != RelationKind::kTable || (old_entry && old_entry.mapped().id == entry.id))
    return std::nullopt;
  return describe_table(entry);
}

void BackupCatalog::apply_blocks(BlockSource read_block) {
  for (BlockCursor cursor(std::move(read_block)); cursor.get_row() != nullptr; cursor.advance_row())
    apply_row(*cursor.get_row());
}

std::vector<StoredTable> BackupCatalog::list_tables() const {
  std::vector<StoredTable> tables;
  for (const auto& [key, entry] : entries_) {
    if (entry.kind == RelationKind::kTable) tables.push_back(describe_table(entry));
  }
  std::ranges::sort(tables, {}, &StoredTable::id);
  return tables;
}

}  // namespace tessera::backup
