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

## Throttling by the measured delay

At 60% of the peak, one heavy statement raised the mix's p99 from under 10 ms to 1.0 s, and 40 to 4.4 s.
Two instruments found the causes, because they do not depend on an idle machine: each thread's time on a core
and in a run queue (`bench/run maintenance/interference`), and a temporary log of the loop iterations that used over
0.7 ms of CPU, joined by time with `perf` samples.

| Cause | Evidence | Change |
|---|---|---|
| Huge page faults on the loops | 67 to 90% of the time in long iterations, in most bulk writes and in the mix alone. A fault took 1 or 8 ms, on a virtual machine that returns free pages to its host | A resident reserve, below |
| Detached computations had no limit, and each node had its own autogroup, so their low priority counted only within it | 40 statements left 5.7 worker threads in run queues, against 0.1 | They pause between function calls. Nodes stay in the caller's session |
| A fixed fifth of a loop, and all of its idle time | The mix at 60% keeps a loop about 90% awake | A share that follows the loop's lag |
| Bulk work counted as foreground work: each chunk of a `COPY` is a new request, and commits and spills only yielded | Read in the code | Requests carry `is_long`. Large prepares, commits, spills and merges use the background queue |
| Recovery finished all shards of a slow large commit in one iteration | Read in the code | It skips shards whose outcome is queued |
| A coordinator encoded 1,024 rows at a time, and freed large sets at once | Iterations of up to 4 ms in a backup, and 10 ms after a sort | Batches follow their duration. A thread frees large sets |
| Each of many equal heavy statements was detached, which stalls the loop and starts a thread | p99 1,057 ms, and 28 ms with the change (4,000 transactions/s on 4 busy cores, one run each) | After a detachment, requests for many shards start on the pool |

**The signal.** Utilization says little, because batches shrink until a loop is always awake. The lag is the mean
time until the next poll, the sum of the squared iteration lengths divided by twice the window. It needs no timer
and no baseline, and includes preemption. A slice that appends to a log counts four times, for the followers and
the stores. That factor replaces the pause of [loads](staged-rewrites.md).

**The minimum share** is 3%, and rises to 100% as short requests fall from 1,000 to 100 per second and loop. So bulk
work does not throttle itself on an idle cluster, and a long task that blocks all clients soon runs at full speed.
The first version averaged that rate over 200 ms, which is a positive feedback: delayed clients send less. The rate now
decays over 10 s while any requests arrive.

**The reserve.** Every 10 ms a thread allocates four blocks of 2 MiB from a busy loop's arena, touches those that
are not resident, and frees them. Three things defeated it at first:

- jemalloc does not split a free extent for a request under 1/64 of its size (`lg_extent_max_active_fit`).
- Write buffers grew geometrically, so their blocks were larger than the reserve.
- jemalloc purges a free extent of 8 MiB at once. The thread refilled it continuously, with 20% of a lightly loaded
  cluster's CPU time. With the arena's threshold at 64 MiB it takes 3%.

In the mix alone, the longest iteration fell from 20 to 1.5 ms of CPU time. Not built: small pages that are collapsed
later, because the collapse blocks the same range for as long, and extent hooks, which would need their own
allocator of address ranges.

Of 66 statements that put an expensive expression or a large value in one clause each, three had an iteration over
9 ms: a window frame's offset, which is now a step, and two DDL statements, at 15 and 17 ms.

Followers report their share in replication responses, and long writes use the lowest. Otherwise a load into
one shard would be paced only by its primary, whose lag falls while the clients wait for a follower.

### The target lag

`bench/run maintenance/interference --seconds 4 --rows 400000 --buyers 300000` on an idle machine with 16 server cores,
without ThinLTO, at 60% of the peak (79,000 to 89,000 transactions/s). Each cell is the p99 in ms of one run, and a
second figure is from a second cluster. At least 99% of the mix was served, without a retry.

| Beside | 150 µs | 100 µs | **60 µs** | Seconds per operation at 60 µs, and alone |
|---|---|---|---|---|
| Nothing | 10.4, 11.1 | 11.5 | 9.8, 17.9 | |
| One heavy statement | 25.7 | 9.7 | 9.4 | |
| 40 heavy statements | 167.9 | 118.3 | 43.0 | |
| Reports | 20.4 | 28.3 | 9.7 | 1.37, 0.12 |
| `COPY` | 27.1 | 10.4 | 13.2 | 4.47 (it outlasted the mix), 0.54 |
| A global index | 38.1 | | 13.5 | 2.08, 0.20 |
| A rewrite | 110.6 | | 9.4 | 2.33, 0.28 |
| `create_distributed_table` | 8.9 | | 7.9 | 0.40 |
| `DELETE` | 9.5 | | 37.9 | 0.28 |

The last two rows include their setup, a `CREATE TABLE AS` and an `INSERT ... SELECT`, which took most of the run.
The times alone are from a build with 150 µs, which has no effect without short requests.

40 statements still miss twice the healthy p99, and so did one run with `DELETE`. Neither cause is known. `UPDATE`,
a local index and a backup were not measured on the idle machine.
