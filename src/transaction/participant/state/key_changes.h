#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "common/ids.h"

// An UPDATE of a primary key is stored as a deletion and an insertion. These classes connect the
// two, so that a READ COMMITTED statement with an older snapshot can follow the row. They also
// tell it that a row with the key of a deleted one is another row.
namespace tessera {

// The new key of a row that has moved to another shard. No stored row has it.
inline constexpr std::string_view kRelocatedKey;

// The net effect of one transaction's primary key updates on one shard.
class PendingKeyChanges {
 public:
  using Key = std::pair<RelationId, std::string>;
  // For each key that an update has left or reached, or that was reinserted: the present key of the
  // row that had this key before the transaction, or nothing if that row has been deleted or never
  // existed.
  using Successors = std::map<Key, std::optional<std::string>>;
  // A key, with its new key unless the row was deleted. A reinsertion has the same key twice.
  using Operation = std::pair<Key, std::optional<std::string>>;

  void record_move(RelationId relation_id, std::string_view old_key, std::string_view new_key);
  // A new row takes the key of a deleted one.
  void record_reinsertion(RelationId relation_id, std::string_view key);
  void record_deletion(RelationId relation_id, std::string_view key);
  // For a transaction of the log, which records only the relations with changes. Empty means all.
  void mark_unknown(std::span<const RelationId> relation_ids);
  [[nodiscard]] std::set<RelationId> list_relations() const;
  [[nodiscard]] bool is_unknown() const { return is_unknown_; }
  // If there are more operations than a KeyChangeHistory holds, keeps only their relations.
  void limit_operations();
  [[nodiscard]] const std::set<RelationId>& get_unknown_relations() const {
    return unknown_relations_;
  }
  [[nodiscard]] bool is_empty() const { return get_operation_count() == 0 && !is_unknown_; }
  [[nodiscard]] const Successors& get_successors() const { return successors_; }
  [[nodiscard]] size_t get_operation_count() const { return discarded_count_ + operations_.size(); }
  [[nodiscard]] const std::vector<Operation>& get_operations() const { return operations_; }
  void replay_operation(const Operation& operation);
  // Undoes the operations after the first `operation_count`.
  void truncate_operations(size_t operation_count);

 private:
  std::vector<Operation> operations_;
  Successors successors_;
  // The inverse of `successors_`.
  std::map<Key, std::string> original_keys_;
  bool is_unknown_ = false;
  // The relations and the number of the operations that limit_operations has discarded.
  std::set<RelationId> unknown_relations_;
  size_t discarded_count_ = 0;
};

// For each relation, the timestamp at or below which a history can lack entries.
class HistoryHorizons {
 public:
  void raise_all_horizons(Timestamp timestamp);
  void raise_horizon(RelationId relation_id, Timestamp timestamp);
  [[nodiscard]] Timestamp get_horizon(RelationId relation_id) const;

 private:
  Timestamp common_horizon_ = 0;
  // Separate, so that the changes of one table fail no statement on another.
  std::map<RelationId, Timestamp> relation_horizons_;
};

// The most recent committed key changes of one primary, in memory.
class KeyChangeHistory {
 public:
  struct Change {
    Timestamp commit_timestamp = 0;
    // Empty if the row no longer exists.
    std::optional<std::string> new_key;
  };

  void add_changes(const PendingKeyChanges& changes, Timestamp commit_timestamp);
  // Declares that changes at or below `timestamp` can be missing.
  void mark_incomplete(Timestamp timestamp);
  void mark_relation_incomplete(RelationId relation_id, Timestamp timestamp);
  [[nodiscard]] bool is_complete_after(RelationId relation_id, Timestamp timestamp) const;
  // Returns the first change after `timestamp` of the row that had `key` at that time.
  [[nodiscard]] std::optional<Change> find_change(RelationId relation_id, std::string_view key,
                                                  Timestamp timestamp) const;

  // For a row that was written under kUpdateLock, which FOR KEY SHARE treats like a key change.
  void add_exclusive_write(RelationId relation_id, std::string_view key,
                           Timestamp commit_timestamp);
  // These two declare that such writes at or below `timestamp` can be missing.
  void mark_exclusive_writes_unknown(Timestamp timestamp);
  void mark_exclusive_writes_unknown(RelationId relation_id, Timestamp timestamp);
  [[nodiscard]] bool knows_exclusive_writes_after(RelationId relation_id,
                                                  Timestamp timestamp) const;
  // False if the entry is missing.
  [[nodiscard]] bool has_exclusive_write_after(RelationId relation_id, std::string_view key,
                                               Timestamp timestamp) const;

 private:
  using Changes =
      std::map<std::tuple<RelationId, std::string, Timestamp>, std::optional<std::string>>;

  struct ExclusiveWrite {
    RelationId relation_id;
    std::string key;
    Timestamp commit_timestamp;
  };

  static size_t get_entry_size(const Changes::value_type& entry);

  Changes changes_;
  // Oldest first.
  std::list<Changes::iterator> eviction_order_;
  size_t byte_count_ = 0;
  HistoryHorizons change_horizons_;
  // Oldest first.
  std::list<ExclusiveWrite> exclusive_writes_;
  size_t exclusive_write_byte_count_ = 0;
  HistoryHorizons exclusive_write_horizons_;
};

}  // namespace tessera
