# Scheduling long statements

## Problem

An `ILIKE` join or `factorial` over a few rows held a worker's event loop for seconds, so the worker
missed heartbeats. Operators yielded between batches, and a call moved to a thread only if its arguments
were large, which says little about its cost. Every long statement also got a slice in each iteration of
the loop, so the delay of short statements grew with their number.

## Options

| Option | Assessment |
|---|---|
| A cost estimate for each function | Every new function needs one, and a wrong one stalls a node. |
| All expressions on a thread pool | Adds two thread switches to each step of a short statement. |
| Switch stacks in a signal handler | Unsafe inside the allocator, GMP and RE2. |
| Leave the computation on its thread, and move the loop | Chosen. It needs no estimate, and a short step costs two stack switches and one atomic exchange. |

Only the last option was built. Its standby thread waits on a timer of the loop's CPU clock, so an idle
node has no wakeups. The kernel's tick (4 ms at 250 Hz) bounds how early a long step is detected.

Tasks that have used 2 ms wait in one background queue, of which an iteration runs at most one slice.

After a long step, a statement's next steps go to a small thread pool. The first version had three faults:

- Steps that were each too short to be detached could add up without a yield. Every 16th step now checks
  the time slice.
- A few endless steps could fill the pool and block every other long statement. A thread for each step
  would take the cores from the loops, so a step leaves the queue after 32 times its last duration.
- SIGTERM waited for a running expression, because the stopped loop no longer canceled it.

The effect on the mix's throughput and p99 has not been measured.

## One memory budget

`work_mem` bounds one statement, so 40 of them needed 40 times as much. Sampling the resident set would
cover every allocation, but a worker with full caches is near its budget by design, so that was not built.
Statements reserve from the pool of the transactions and caches instead, in steps of 256 KiB.

The test ran each of eight statements in 40 sessions at once, on a million orders with
`--memory-mib 1024`: `IN`, `NOT IN`, a sort, a grouping, a join, a window, `string_agg`, and a `repeat`
of 200 MB. These are the peak resident sets of one run of each version.

| Counted | Coordinator | Worker |
|---|---|---|
| Operators' rows and queued batches | 1,599 MiB (`string_agg`) | Killed at 4,162 MiB (`repeat`) |
| Also each large value, before it is built | 960 MiB | 868 MiB |

A first limit for one transaction used its size on one shard, which a distributed load never reaches.
The pool now sums the parts of a transaction.

## Large `IN` subqueries

A semi-join needs little memory, but reads the whole outer table, where a value set selects key ranges.
Plans have no row estimates, so the statement starts with the set and restarts as a join when the set
grows too large. The cost is a second planning, and that the statement's small `IN` conditions become
joins too.

## Deleted and invisible rows

Scans first removed only the cached tombstones below the garbage collection horizon. That lags by 12 s,
and 10 s after a million deletions a dequeue still took 6.7 times as long as on a new table. Scans now
also remember one range of deleted rows for each table and shard, which needs no horizon.

With 200,000 index entries newer than its snapshot, `max()` over 100 rows took 370 times as long as
`sum()`. Faster steps over the entries would remain linear. An index scan that finds no first entry now
tries the table, with a row limit in proportion to the work that it has wasted.
