#pragma once

#include "transaction/participant/shard_transaction.h"

namespace tessera {

// After this long without receipts, a successor waits for its predecessor's outcome.
inline constexpr std::chrono::milliseconds kReceiptTimeout{50};

// Whether `writer` has updated the row, without inserting, deleting, moving or incrementing it.
// Only such a write can become a provisional version.
bool is_overwritten_by(const RowEntry& row, const ShardTransaction& writer);
// If the row's writer allows it, turns its write into a provisional version and lets others lock
// the row.
void release_row_early(RowEntry& row);
// Call it once the transaction's only entry before its outcome has been encoded.
void release_rows_early(ShardTransaction& transaction);
// Makes the write of a restored transaction to `row`, if there is one, provisional.
void restore_provisional_version(RowEntry& row);
// Only a fault can still abort `transaction`, and no statement whose snapshot is at least
// `commit_timestamp` can miss its commit.
void mark_commit_visible(ShardTransaction& transaction, Timestamp commit_timestamp);

}  // namespace tessera
