# Backups through SQL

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
