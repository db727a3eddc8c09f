# Job queues

## Problem

`ORDER BY ... LIMIT 1 FOR UPDATE SKIP LOCKED` on a distributed table read a page of 128 rows from all shards, and then tried to lock
one row for each round trip. All consumers tried the same rows, and each failed attempt made its shard a participant of the commit. With
32 consumers, a job and its replacement cost 5.3 ms of CPU time, against 0.25 ms in PostgreSQL.

The result must be one that PostgreSQL could give: the first row in order that nobody else has had locked during the statement.

## Options

| Option | Result |
|---|---|
| Each loop locks its first rows, and the coordinator releases the surplus | Rejected on paper. Others skip rows that nobody takes, and can find a queue empty that is not. |
| Lock on one loop, in approximate order | Rejected on paper. One consumer would see another order than `ORDER BY`. |
| Workers omit locked rows from the page | Rejected on paper. A row that is released between two pages would come out of order. |
| The page has each row's lock state (`RowProbe`) | Built. It removes the requests for rows that were locked before the read. |
| The consumers of a coordinator loop share their attempts (`LockAttempts`) | Built. Without it, k consumers that have read the same page make k²/2 requests. |
| The page size follows the rows that recent statements have skipped | Built. One consumer reads 5 rows from each loop instead of 32. |

## Why a skipped row was locked

- A holder counts if it is active, or has a timestamp above the snapshot. Any other may be known to have ended, so the row gets a request.
- A row that has changed since the snapshot was locked by a transaction that had not been acknowledged when the statement started.
- Another statement's attempt gets the lock or finds a holder. It counts only if it started after the skipping statement, and that statement
  waits for its response. Otherwise a later statement could still get the row first.
- Attempts name a row by its commit timestamp too. By key alone, an attempt on a deleted row would hide a new one with that key.

All of this needs a snapshot from the statement's start, and no pause between the read and its use. So it applies only under READ COMMITTED,
without a cursor's snapshot, and to the first rows that the parent requests.

The first version also skipped a changed row after the statement had waited for its writer, as in `WITH q AS (UPDATE queues ...) SELECT ... SKIP LOCKED`.
It then returned the second job, or none, where PostgreSQL returns the first. A changed row now gets a request if the statement has
already requested locks or returned rows.

That left a race: after an early release, the awaited transaction still held the job with a timestamp above the snapshot, which a probe reports as
locked. A statement that can have waited now uses neither probes nor the attempts of others.

An uncorrelated subquery ran before its statement, so `UPDATE queues ... RETURNING (SELECT ... SKIP LOCKED)` skipped the job of the transaction
that the `UPDATE` then waited for. In an output clause, a subquery with `SKIP LOCKED` or `NOWAIT` now runs at its first use. An assignment keeps
the early run unless a wait precedes it, because PostgreSQL computes it before the row lock too. PostgreSQL evaluates the locking query's own select list
before each lock attempt, also for the rows that it skips, and again for a changed row. Copying that needs the unlocked row and a request for each
candidate on the coordinator. No queue library that we run has a side effect there, so it gives 0A000, with a hint to use an outer query.

## Measurements

`bench/run sql/application_operations`, `-O2` builds, 4 workers and one coordinator with one loop each, 32 clients, on four cores of a machine with a
load of 30 to 60. The figures are single runs, and the CPU time includes all replicas and the insertion of a new job.

| Version | Lock requests for a job | CPU, µs |
|---|---|---|
| Before | Not counted | 5,300 |
| Probes of active holders, and shared attempts | 1 to 8 | 2,150 |
| Committing holders too | 1 | 810 |

## What remains

Consumers on different coordinator loops still try the same rows, at most once for each loop. The page waits for committing deletions at the head of
the queue, which adds about one log sync to the latency. Each consumer reads the rows that all others hold.
