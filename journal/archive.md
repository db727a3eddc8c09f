# Physical backups and the archive

[Backups through SQL](backup.md) passed every row as text through one client, blocked DDL, and lost everything after their snapshot.
[The manual](../docs/internals/backups.md) describes what replaced them.

## What is stored

| Option | Result |
|---|---|
| RocksDB's table files | They hold old versions and pending rows of many shards, and tie the backup to the shard count and the storage format. |
| Log entries | A restore would repeat the resolution of increments, spills and loads, and traps 21 to 25 of the resolved timestamp with it. |
| **Stored rows at a resolved timestamp** | The change stream has already resolved all of that. One block format serves snapshots, changes and loads. |

Indexes are rebuilt instead of stored. Global entries depend on the shard count, and their changes would multiply the archive's reads. An index whose
build fails is left invalid. That path was first removed as unreachable, but `CREATE OR REPLACE FUNCTION` changes what an existing index computes, and one such
index made every later backup impossible to restore.

## Where the files are written

Writing from the workers would add up over machines, but each would need the credentials or the shared directory, and `tessera backup` must work from a client.
So workers scan and compress, and one process stores the blocks. That process's network limits a backup, and the client limits a restore.
Neither limit has been measured on several machines.

Files have about 8 MiB, so each is one `PUT` that a failure repeats, and there are no multipart uploads.

## Replaying changes

The first design replayed changes in commit order into the load. That is wrong for another shard count: a deletion has no distribution value, and an update in
place can move a row between two new shards. The restore instead sorts the changes by source shard and key, and merges them with the snapshot. Each row is then loaded once,
in key order, and a hot row costs one write however often it changed.

A table's transaction would have been the unit of resumption, and hours long. Relations are created per shard, so the unit is a range of shards with all tables.

## Traps found by reading

- A slot that ends during a scan lets the worker delete a dropped table's rows under it. Reads now check the change index afterwards too.
- Without time leases, a row could commit below the reservation of its sequence value, and a restore between the two would repeat the value. The old backup read sequences
  later than its snapshot. Now the transaction observes the reservation's timestamp. No test produces that order yet.
- Keys of tables without a primary key were once unique only within a shard. A restore to another shard count renumbers them.
- A new cluster's coordinators can have reserved OIDs. They discard them when the restore skips the source's ids.

## Found by testing

- An archive was bound to its cluster's name, which is `tessera` by default. A second cluster could continue it, replace its latest point and expire its files.
  The head now has a random id, which is a record that backups omit.
- `archive stop` exited with 0 although the latest commits were not stored.
- With `T` as the `now()` of a transaction of 1.5 ms, 13 of 14 restores ended exactly before it, and one included it. Across kills of all nodes, of the
  controllers and of two workers, none of 36 restores had a transaction on the wrong side of `T`.

## Figures

`bench/run maintenance/recovery`, development builds, 3 workers, 256 shards and all clients on 4 shared cores. 1 million orders, 195 MB of stored rows.

| | SQL text | Physical |
|---|---|---|
| Backup | 3.6 to 5.1 s | 1.5 to 1.9 s, of which about 0.6 s create the slot |
| Size | 32 MiB | 46 MiB |
| Restore, to 3 replicas | 6.7 s | 3.1 to 4.4 s, of which 1 s waits for caches to expire |

The cost for the mix is unresolved: on those cores, runs alone took 153 to 257 µs per transaction, and runs with an archive 153 to 186 µs.
A profile of the uniform mix at 15,000 tps on 2,048 shards attributes about 4.5% of the nodes' samples to the archive, without the compaction of the
change index: 1.8% scan that index, 1.1% read versions, 0.5% resolve shards and 0.4% write files.

Each new relation of a distributed table costs a request per shard, even if it is empty. Creating and distributing 60 tables in 10 s on 2,048 shards
therefore raised the lag to 7 s. One request per worker loop would remove that.

Killing all nodes under load lost 0.4 and 1.1 s of commits.
