#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "cli/backup/backup_files.h"

namespace tessera::backup {

// A relation whose rows a backup has.
struct StoredTable {
  RelationId id = 0;
  // Empty if every shard has it.
  std::optional<ShardId> shard_id{};
};

// Returns the built-in relations from which a restore derives the whole catalog, sorted by id.
std::vector<StoredTable> list_catalog_tables();
bool is_catalog_table(RelationId id);

// What those relations have at one timestamp, without the temporary objects of sessions.
class BackupCatalog {
 public:
  // Takes a row or a deletion of one of them. Returns the table that thereby gets a new relation.
  std::optional<StoredTable> apply_row(const BlockRow& row);
  void apply_blocks(BlockSource read_block);

  // By the key of their row.
  [[nodiscard]] const std::map<std::string, RelationDescriptor>& get_entries() const {
    return entries_;
  }
  [[nodiscard]] const std::map<std::string, proto::SequenceState>& get_sequence_states() const {
    return sequence_states_;
  }
  // Sorted by id. A restore builds their indexes anew.
  [[nodiscard]] std::vector<StoredTable> list_tables() const;

 private:
  std::map<std::string, RelationDescriptor> entries_;
  std::map<std::string, proto::SequenceState> sequence_states_;
};

}  // namespace tessera::backup
