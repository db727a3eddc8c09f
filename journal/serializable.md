# SERIALIZABLE

## Options

None but the last was built; the others fail on paper.

| Option | Problem |
|---|---|
| Range locks while reading | A reader blocks writers. Applications and tests written for PostgreSQL expect that it does not. |
| PostgreSQL's SSI | Conflict flags must outlive commits, on every shard, through failover and moves. |
| Validate the reads, then commit (Silo) | Serializable among writers, but not in timestamp order, so a read-only snapshot can see a later transaction without an earlier one. Read-only transactions would have to validate too, and long reports would never commit. |
| Prepare, validate at the commit timestamp, commit at exactly that | Needs its own commit protocol, with the home shard prepared too. |
| Validate, and keep the ranges until the outcome (chosen) | One more round, and shards that were only read log a prepare. |

## Details

- **Ranges go to the coordinator** and come back at commit. Keeping them on the worker would make
  every read a locking request, which cannot stop early for `LIMIT` and holds up moves.
- **Unvalidated writers are ignored.** Failing on any uncommitted write is simpler, but in the
  textbook write skew it aborts the first committer, where PostgreSQL aborts the second.
- **Values are compared**, by scanning at the snapshot and at the newest timestamp. That needs no
  new storage interface, and deletions need no tombstones.
- **The log has one flag**, not the ranges. A restored transaction blocks all serializable writers
  of its shard until its outcome is known, which takes about 100 ms.
- **A writer waits for a validated reader** if that cannot form a cycle. Failing instead would
  abort a blind writer that can simply commit later.

## Tests

`ConstraintFaults` has three counting workloads, in which two committed transactions must never
read the same total, and the batch and report example of the read-only anomaly. The mutations
`serializable_*` each remove one step of the validation.

## Advisory locks

A session-level lock is a transaction of its own, so it needed no new lock manager, and a dead
coordinator releases it like any other. Two additions were necessary: transactions of one session
share an id and do not conflict, and the coordinator extends a deadlock probe from a holder to the
sibling that waits.

Such a lock is lost with its primary. Acquiring it again silently would hide that another session
can have had it in between, so the session is ended, as it is in a PostgreSQL failover. Surviving a
move would need the lock in the log, with a liveness check of its coordinator.

Ending the session left a gap: a statement that was already running could commit after another session
had taken the lock. A check of the lock before the commit only shortens that gap, because the primary
can fail between the check and the commit. So the committing transaction inherits the locks: one
request per shard verifies that the holders exist and adds the transaction to their locks, which are
then prepared and restored like row locks. Sessions without such locks send nothing.

This exposed two more faults. Transactions of one session shared all locks of a shard, not only
advisory ones. And two prepared transactions with the same advisory lock would have failed the
conflict check of a restore, since the log does not say that they belong to one session.
