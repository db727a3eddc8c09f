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
- **Another coordinator does not respond.** The first version proceeded after 2 s and incremented
  `lock_revocation_count` in a new version of the table, so that the reader got 40001 at its next use of
  the table. That reader could still write what it had read into another table. `LOCK TABLE` now gives
  40001 instead, unless the process has provably exited: it is marked as dead and its port refuses.
- **A coordinator starts while the lock is held.** Asking the other coordinators failed when the holder's
  did not respond, or had a map without the new one. Announcements and the newest starting
  coordinator's map version are now catalog rows. Each side writes its own and then reads the other's.

Two designs that would keep `LOCK TABLE` available while a coordinator's machine is down were rejected
from the code:

| Design | Why not |
|---|---|
| A lease for the fast path | A pause between the check of the lease and the commit defeats it |
| An epoch on every shard, which each locking request and commit carries | Sound, but it changes the commit path and the replicated state for a rare case |

## DDL

DDL at first did not use the announcement, so that it would not stall readers. But a transaction that
read 100 and wrote 70 undid a concurrent `ALTER TYPE ... USING value * 100`, and one that counted a table
twice saw a `TRUNCATE` in between. Revoking the readers' locks in every DDL would have been five lines,
but would give 40001 to `READ COMMITTED` transactions during each `ADD COLUMN`.

`ALTER TABLE`, `TRUNCATE` and `DROP TABLE` now take the lock, before their catalog locks: a concurrent
index build holds `ACCESS SHARE` across its transactions and needs the catalog entry in each of them. The
announcement is withdrawn at commit, because polling would leave the table on the slow path for up to 1 s.

Migrations must work while a machine is down, so DDL keeps the revocation for an unreachable
coordinator.

## Revocation on every shard

With only the count in the descriptor, the revoked reader could still write or read another table. The count is now
also the version of a relation without rows on every shard, which gives replication, checkpoints and moves for free.
A transaction sends a token of OID and count for each lock that started on the fast path. A shard compares them before
a request, before each response, and before a vote or a commit. The other options were rejected from the code:

| Option | Why not |
|---|---|
| One epoch for the cluster or for each coordinator | It fails transactions that never used the table, for as long as the DDL runs |
| The timestamp of the transaction's first read in place of counts | It fails a healthy reader that has waited for the DDL |
| Real `ACCESS SHARE` locks on each participant | An entry in the lock table and the log for each table of each transaction |

A shard applies the new count when it has the DDL's request, not at its commit. Otherwise a migration could read a
table that the revoked reader then writes. A statement of a transaction with one table sends no token, because
that table's version changes with the count. Locks that start on the slow path have none either: their descriptor
is from before the wait, and its count would be stale. Beyond two tokens, a table that the transaction has created has none.

A new primary at first restored a prepared transaction's relation locks without their new versions, which only the log
had needed until then. A revoked reader could commit there until the DDL's outcome arrived. Sequences had no tokens, so
a value from before `RESTART` could be committed after it.

A revocation relation outlives its table, because nothing proves that the unreachable coordinator's readers have ended.
Each relation that is changed while a coordinator is unreachable leaves one entry in the state of every shard.

## A lock that a shard has lost

A transferred lock is in one primary's memory. After a failover, the repeated DDL got the lock, and the reader saw the
new table. Acquiring the lock again at each announcement would have missed a holder whose connection broke after its
acknowledgment. A session with any advisory lock therefore asks the locks' shards after each batch that it reads,
and before it returns the rows. A commit that is already in flight during the transfer cannot do so. The
acknowledgment reports it. DDL at first revoked the locks then, which under load happened in healthy clusters, and
`LOCK TABLE`, which changes no descriptor, did nothing. Both now repeat the announcement once they have the lock. A
reader that is still committing then has lost its own: DDL revokes the locks, and `LOCK TABLE` gives 40001. Delaying
the acknowledgment until the commit has ended would be a wait that deadlock probes cannot see.

## Privileges during an outage of the catalog

A coordinator used its cached roles during an outage of shard 0, even if it had missed a `REVOKE` just before. A longer
wait in `REVOKE` does not help, because the outage can begin during it. Writing each change to all shards would make
`REVOKE` fail whenever one is down. A change now announces a lock on `pg_authid`, and revokes it only if a coordinator
does not respond. During an outage, a loop uses its cache only if no announcement has arrived since it read the roles,
and if another shard confirms the revocation count each second.

## The order of the table lock and the catalog row

`ALTER TABLE` took `ACCESS EXCLUSIVE` and then the table's catalog row, while `CREATE INDEX` took the row and
then `ACCESS SHARE`. An index build that arrived while an `ALTER TABLE` waited for a reader always ended in 40P01.
Taking `ACCESS SHARE` before the row only moves the cycle: a transaction that holds the row and goes on to
`ALTER TABLE` would wait for the one that queues for the row. `lock_entry` therefore locks the row, requests
`ACCESS SHARE` without waiting, and undoes the row lock if it has to wait. The second attempt keeps
`ACCESS SHARE`, so that a series of `ALTER TABLE` statements cannot starve it.

A query locks its views before its tables, as in PostgreSQL. The other order would deadlock with the usual
migration that drops a view, alters its table and creates the view again. `DROP SCHEMA` lists its relations and
waits for their readers before it locks any catalog row. Other dependents are only known under those row locks.

`DROP COLUMN` and `DROP INDEX` locked all views of their table to find those that they affect, while
`CREATE OR REPLACE VIEW` held its view and waited for the table. They now read the views without locks, which the
table's own lock makes safe, and replacing a view locks its tables first, as in PostgreSQL.

`DROP VIEW` and a view's rename held the view while they waited for its table, whose rename needs the view. Locking the
table first would deadlock two migrations that each drop the view and alter the table. They lock the view, request its
sources without waiting, and release the view if they have to wait. The first version then kept the source while it waited
for the view again, and locked the sources of a view that had been created anew without holding that view. With four clients
that each dropped the view, altered the table and created the view, 308 of 808 transactions got 40P01. After a wait for a
source, the view is now requested without waiting, and a replaced view starts the procedure again.

`DROP SCHEMA` announced each relation separately, with a catalog row, a broadcast and a polling task on every loop.
One announcement now lists all relations of a statement, and its catalog row stands for all tables. Dropping 1,000
tables with their sequences took 4.5 to 4.8 s before, and 0.45 to 0.61 s after (three runs each, on a loaded machine).

## Locks after their transaction's acknowledgment

A commit on several shards is acknowledged before its outcome reaches them, and `ROLLBACK` did not wait for them at all.
A request that does not wait could then find the locks. Delaying the acknowledgment would cost every commit a round
trip, so such a request waits for a prepared holder instead, until 200 ms after its vote. A shard cannot know that an
abort is on its way, so every abort is a call, and `ROLLBACK` and an error wait for the session's unanswered ones. Those
include the holders of transferred locks. A former or dead primary is not awaited, because that would delay the retries
after each failover.

## A write's snapshot and the modes that block only writers

PostgreSQL locks a statement's tables before its snapshot. Here a shard takes `ROW EXCLUSIVE` with the first locking request,
which follows the snapshot if the statement reads several shards or has a subquery. A `DELETE` that waited for `SHARE` thus missed
the holder's new rows. Only the last option was built.

| Option | Result |
|---|---|
| Always lock the table before such a snapshot | A round trip and a participant more for each of these statements |
| A shard rejects a snapshot from before the release of such a lock | A statement that has returned rows cannot run again, and one that finds no rows sends no locking request |
| An advisory lock in PostgreSQL's modes, held until the transaction ends | Each path that locks on a shard, `COPY` and DDL included, would have to take it, or deadlock with a queued `LOCK TABLE` |
| `SHARE` and stronger modes announce themselves (`TargetLocks`) | No message unless a lock is announced. These modes now need every coordinator too |

Under an announcement, such a statement first locks the table's first shard, which every `LOCK TABLE` needs. A statement that was
already running gets a shared advisory lock until it ends, and `LOCK TABLE` waits for that before it locks any shard. The key
contains the announcing transaction's id, so that two requests for `SHARE` do not conflict. `DECLARE` with a locking clause
always locks the first shard, because its snapshot outlives the statement.

A statement that holds the first shard can need another one that a queued `LOCK TABLE` already holds. `LOCK TABLE` therefore
locks tentatively at first, as DDL does, and the statement overtakes it. It also locks the first shard before the others. Without that,
a second `SHARE` got the other shards, overtook the queued write on the first, and blocked the `INSERT` of the first `SHARE`'s holder.

The cases that this design missed are in [bugs/evaluation-before-table-lock.md](bugs/evaluation-before-table-lock.md),
[bugs/lost-statement-lock.md](bugs/lost-statement-lock.md) and [bugs/table-lock-deadlocks.md](bugs/table-lock-deadlocks.md).
