#pragma once

#include "transaction/participant/access/locker.h"
#include "transaction/participant/access/read_validator.h"
#include "transaction/participant/access/request_context.h"

namespace tessera {

// Buffers the writes of a request under their row locks. ShardAccess describes the public methods.
class RowWriter {
 public:
  RowWriter(RequestContext& context, Locker& locker, ReadValidator& validator)
      : context_(context), locker_(locker), validator_(validator) {}

  void write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                 std::optional<std::string> value);
  Task<bool> insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                        std::string value);
  Task<bool> move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                      std::string_view new_key, std::string value);
  void delete_relocated_row(ShardId shard_id, RelationId relation_id, std::string_view key);
  Task<> overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                       std::optional<std::string> value, bool is_absent = false);
  Task<std::optional<std::string>> lock_newest_row(ShardId shard_id, RelationId relation_id,
                                                   std::string_view key);
  Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id, RelationId relation_id,
                                                           std::string_view key,
                                                           bool locks_existing_row);
  void release_unused_lock(ShardId shard_id, RelationId relation_id, std::string_view key);
  Task<> wait_for_entry_owner(ShardId shard_id, RelationId index_id, std::string_view entry_key);
  std::string generate_row_key(ShardId shard_id);

  // Replaces a locked row by a RowEntry::Write with these members.
  void write_incremented_row(const RequestTarget& target, RowTable::iterator row, std::string value,
                             std::string snapshot_value);

 private:
  // For a locked key whose newest version is a deletion: sets Deletion::kAfterSnapshot if it
  // applies.
  Task<> classify_deletion(const RequestTarget& target, RelationId relation_id,
                           std::string_view key, Timestamp deletion_timestamp, RowEntry& row);
  // Updates or deletes the row that has the key, or inserts one if there is none.
  void buffer_write(const RequestTarget& target, RowEntry& row, RowIdView row_id,
                    std::optional<std::string> value);
  // Removes the locked row `row_id` from its key, because it gets `new_key`. Returns the key
  // that the row had before the transaction, or nothing if the transaction has inserted it.
  std::optional<std::string> vacate_key(const RequestTarget& target, RowIdView row_id,
                                        std::string_view new_key);
  // Adds a RowEntry::Successor to `original_row_id`.
  void record_successor(const RequestTarget& target, RowIdView original_row_id,
                        std::optional<std::string_view> successor_key);

  RequestContext& context_;
  Locker& locker_;
  ReadValidator& validator_;
};

}  // namespace tessera
