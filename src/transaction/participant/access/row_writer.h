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
                       std::optional<std::string> value);
  Task<std::optional<std::string>> lock_newest_row(ShardId shard_id, RelationId relation_id,
                                                   std::string_view key);
  Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId shard_id, RelationId relation_id,
                                                           std::string_view key,
                                                           bool locks_existing_row);
  void release_unused_lock(ShardId shard_id, RelationId relation_id, std::string_view key);
  std::string generate_row_key(ShardId shard_id);

  // Replaces a locked row by a RowEntry::Write with these members.
  void write_incremented_row(const RequestTarget& target, RowTable::iterator row, std::string value,
                             std::string snapshot_value);

 private:
  // Sets RowEntry::prior_deletion for a locked key whose newest version is a deletion.
  Task<> classify_deletion(const RequestTarget& target, RelationId relation_id,
                           std::string_view key, Timestamp deletion_timestamp, RowEntry& row);
  void buffer_write(const RequestTarget& target, RowEntry& row, RowIdView row_id,
                    std::optional<std::string> value);

  RequestContext& context_;
  Locker& locker_;
  ReadValidator& validator_;
};

}  // namespace tessera
