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
- **Not covered.** That reader can still commit writes to other tables. New readers on an unreachable
  coordinator, or on one that has just started, are not blocked until the announcement arrives.

DDL does not use the announcement. Its readers see a consistent old version, or get 40001, and blocking
them would stall traffic behind each migration.
