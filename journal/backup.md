# Backups through SQL

The [archive](archive.md) has replaced this design.

A backup must be one snapshot of all shards, and must restore into a cluster of another size.

| Option | Why not, or why |
|---|---|
| Copy each shard's table files | Fast, and the basis for incremental backups. But the files hold unresolved prepared transactions and tie the backup to the shard count. Not built. |
| `pg_dump` alone | It lacks distributions, escrow columns and roles, and restores each table in one transaction. |
| **`COPY` at an exported snapshot, with `pg_dump` for the schema** | No change to the servers, and any cluster can load it. One table is limited to one coordinator loop. |

A restore creates indexes before the rows and loads 2 MiB per transaction, so no step needs much memory.

## A wrong step

The first version locked every table in ACCESS SHARE mode, as `pg_dump` does, and then used further
connections. An `ALTER TABLE` queued behind that lock, the backup's next connection and all writers queued
behind the `ALTER`, and no deadlock detector could see the cycle through the client. The fault suite found it
as a stall of 12 s. The backup now takes no lock for its rows. A rewritten table already refuses the old
snapshot, and a final comparison of OIDs and column numbers detects renames.

Without locks, 100 of 164 backups failed in a fault run with frequent DDL. The locks are back, with the cycle removed at
its source: a transaction that has imported a snapshot overtakes waiting DDL. A separate `READ COMMITTED` connection
takes them before the snapshot, so DDL that they waited for is not newer than it. It uses empty queries, because
`LOCK TABLE` would make it a participant that delays moves. Writers still queue behind DDL that waits, as in PostgreSQL.
In one run of 45 s with continuous DDL, a paused coordinator and killed workers, 1 of 22 backups succeeded before the
change, and 18 of 18 after it.

## Parallel parts and incremental backups

One `COPY` per table tied a large table to one coordinator loop. `COPY ... (SHARD n)` now divides it into
32 parts, each of which is repeated after a failover. A filter on `get_shard_id_for_distribution_column` would
have needed no new option, but that function runs on the coordinator, so each part would have read all shards.

| Option for incremental backups | Assessment |
|---|---|
| Read the versions newer than the base's snapshot | Saves time too, but needs every tombstone since the base, which garbage collection removes. |
| Skip unchanged files | New orders go to random keys, so nearly every file of 2 MiB changes. |
| **Compress each file with the base's file as its dictionary** | One library call, and independent of the servers' state. It still reads every row. |

With the default marketplace (967 MB as text), the full backup took 124 MB. After about 10,000 transactions
of the mix, the incremental one took 0.65 MB. A base must be a full backup, because a file can depend on
three others, and a chain would multiply that.

The exporting session at first read the sequences, which locks them. A migration that had altered a sequence and waited
for a table of the locking session then hung with the backup. The locking session reads them now, so that the server
detects the cycle, and the backup starts again.
