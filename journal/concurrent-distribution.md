# Distributing a table that is in use

## The problem

`create_distributed_table` blocks writers for the whole copy. The concurrent form must learn which rows
change meanwhile, without slowing transactions on other tables.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Writers maintain the copy like a global index | Every write becomes multi-shard, increments bypass indexes, and the copy's own global indexes need a second level |
| A hidden index of changed keys | Disables escrow, needs catalog states and their cleanup after a crash |
| Compare two snapshots | Scans the table under the final lock |
| The primary collects the keys that commits have locked | Costs nothing without a tracker, and covers increments and key changes |

## The design

One transaction does everything, so a crash, a failover or a cancellation needs no cleanup of its own, and the
catalog entry's lock makes other DDL wait. It starts the tracker, and [loads](staged-rewrites.md) the rows of one
snapshot. Each round then takes a new snapshot and the changed keys. It reads those rows at the old snapshot to find
their shards in the copy, deletes them all, and inserts their new versions. Deleting first lets a unique value pass
between rows. Rows keep their keys, so the table needs no primary key, unlike in Citus.

The tracker forgets a key only if its last commit is at or below the round's snapshot. The rounds end at 256 keys
or when they stop shrinking, and one more runs under the exclusive lock.

## Limits

The tracker is in one primary's memory, and the transaction is open on all shards. A failover or a move therefore
gives 40001 instead of resuming, and too many changed keys give 53200. Keeping the keys in a replicated relation
would remove the second limit, but not the first.

## Tests

The simulation alternates the table between one shard and all, under transfers, key changes, faults and moves. A lost
transfer keeps the sum of the balances, so each one also increments a counter. 200 further seeds found no defect.
