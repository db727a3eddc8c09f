# LOCK TABLE and readers

## Problem

In 0.1 a plain `SELECT` took no table lock. One transaction read a balance of 100, a second one ran
`LOCK TABLE` and added 10, and the first wrote 100 - 30. PostgreSQL ends with 80, and Tessera with 70.
The fix may add nothing to autocommit reads or to the main job.

## Options

Only the third was built. The others were rejected from the code, without measurements.

1. **Reads in a transaction block lock the table on their shards.** The reader becomes a participant.
   It then needs a commit round, fails when a shard fails over, delays shard moves, and takes the id
   that `tessera_next_xact_id` has reserved for a write.
2. **Shards block new readers, and `LOCK TABLE` polls the coordinators for old ones.** A statement on
   several shards takes its snapshot before it reaches them, so the snapshot round would have to wait
   too. Neither wait would be an edge for deadlock probes, because readers have no transaction id.
3. **A fast path on the coordinator**, as PostgreSQL has in each backend. A session appends the table's
   OID to a vector. `LOCK TABLE` makes every coordinator loop transfer those entries to an advisory
   lock, and disables the fast path for that table until its transaction has ended. Queueing, timeouts,
   deadlock detection and the check at commit are those of advisory locks.

With the third, a statement pays one lookup in an empty map and one in a short vector for each table.
`LOCK TABLE` pays a call to every coordinator loop.

## Failures

- **The announcing coordinator fails.** Each loop polls the transaction's home shard, so the
  announcement needs no message to end. A lease would have let readers through during a pause.
- **Another coordinator does not respond.** Waiting for it would block `LOCK TABLE` for as long as a
  machine is down. The statement instead increments `lock_revocation_count` in a new version of the
  table. The shards reject the old plan, and the reader finds the higher count and gets 40001.
- **A coordinator starts while the lock is held.** Its readers ran before the repeated announcement
  arrived, and lost the holder's update. Each of its loops now fetches the announcements of all other
  coordinators before any session uses a table.
- **Not covered.** A reader whose lock is revoked can still commit writes to other tables. New readers on
  an unreachable coordinator are not blocked until the announcement arrives. A starting coordinator
  misses a lock if no coordinator that knows it responds within 2 s, or if the holder's coordinator
  receives no cluster maps and so never learns the new address.

DDL does not use the announcement. Its readers see a consistent old version, or get 40001, and blocking
them would stall traffic behind each migration.
